package dashboard

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"html"
	"io"
	"strings"
	"sync"
)

//go:embed assets
var assets embed.FS

// The live page and the report are the same document, with all assets inline.
// The report differs only in its data element.
var (
	styleFiles  = []string{"uplot/uPlot.min.css", "style.css"}
	scriptFiles = []string{"uplot/uPlot.iife.min.js", "format.js", "charts.js", "grid.js", "controls.js", "main.js"}
)

// page is the document's text before and after its JSON data, and its content security policy.
type page struct {
	head, tail, policy string
}

type pageData struct {
	HasControls bool `json:"has_controls"`
	// Report is nil on the live page.
	Report *Snapshot `json:"report"`
}

var getPage = sync.OnceValue(func() page {
	style := readAssets(styleFiles...)
	script := "/* uPlot\n" + readAssets("uplot/LICENSE") + "*/\n" + readAssets(scriptFiles...)
	policy := fmt.Sprintf("default-src 'none'; script-src %s; style-src %s; img-src data:; connect-src 'self'; base-uri 'none'; form-action 'none'",
		getSourceHash(script), getSourceHash(style))
	head, tail, _ := strings.Cut(readAssets("index.html"), "{{data}}")
	replacer := strings.NewReplacer("{{policy}}", html.EscapeString(policy), "{{style}}", style, "{{script}}", script)
	return page{head: replacer.Replace(head), tail: replacer.Replace(tail), policy: policy}
})

func readAssets(names ...string) string {
	var text strings.Builder
	for _, name := range names {
		content, err := assets.ReadFile("assets/" + name)
		if err != nil {
			panic(err)
		}
		text.Write(content)
		text.WriteByte('\n')
	}
	return text.String()
}

func getSourceHash(source string) string {
	digest := sha256.Sum256([]byte(source))
	return "'sha256-" + base64.StdEncoding.EncodeToString(digest[:]) + "'"
}

// WriteReport writes one HTML file that shows a finished run and makes no requests.
func WriteReport(output io.Writer, snapshot *Snapshot) error {
	return writePage(output, pageData{Report: snapshot})
}

func writePage(output io.Writer, data pageData) error {
	// Marshal escapes "<", so no string can end the data element.
	encoded, err := json.Marshal(data)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "%s%s%s", getPage().head, encoded, getPage().tail)
	return err
}
