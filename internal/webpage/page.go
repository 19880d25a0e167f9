// Package webpage holds what the live pages and the report share: a self-contained
// HTML document, the elements that it displays, and the charts of a timeline of slots.
package webpage

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"html"
	"io"
	"io/fs"
	"net/http"
	"strings"
)

//go:embed assets
var sharedAssets embed.FS

// Page is a document with all of its assets inline.
type Page struct {
	// Policy is the content security policy, which permits only the inline assets and requests to the page's origin.
	Policy string
	// head and tail enclose the JSON data.
	head, tail string
}

// New combines the shared assets with body.html, style.css and the named scripts in the directory "assets" of pageAssets.
// It panics if one is missing.
func New(pageAssets fs.FS, scriptNames ...string) *Page {
	style := readAssets(sharedAssets, "uplot/uPlot.min.css", "style.css") + readAssets(pageAssets, "style.css")
	script := "/* uPlot\n" + readAssets(sharedAssets, "uplot/LICENSE") + "*/\n" +
		readAssets(sharedAssets, "uplot/uPlot.iife.min.js", "format.js", "elements.js", "polling.js", "paths.js", "chart.js", "chart_definitions.js", "timeline.js") +
		readAssets(pageAssets, scriptNames...)
	policy := fmt.Sprintf("default-src 'none'; script-src %s; style-src %s; img-src data:; connect-src 'self'; base-uri 'none'; form-action 'none'",
		getSourceHash(script), getSourceHash(style))
	head, tail, _ := strings.Cut(readAssets(sharedAssets, "document.html"), "{{data}}")
	replacer := strings.NewReplacer("{{policy}}", html.EscapeString(policy), "{{style}}", style, "{{body}}", readAssets(pageAssets, "body.html"), "{{script}}", script)
	return &Page{Policy: policy, head: replacer.Replace(head), tail: replacer.Replace(tail)}
}

func readAssets(assets fs.FS, names ...string) string {
	var text strings.Builder
	for _, name := range names {
		content, err := fs.ReadFile(assets, "assets/"+name)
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

// WriteDocument writes the page with data, which its scripts get from readPageData.
func (p *Page) WriteDocument(output io.Writer, data any) error {
	// Marshal escapes "<", so no string can end the data element.
	encoded, err := json.Marshal(data)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "%s%s%s", p.head, encoded, p.tail)
	return err
}

// ServeDocument is WriteDocument for an HTTP response.
func (p *Page) ServeDocument(response http.ResponseWriter, data any) {
	response.Header().Set("Content-Type", "text/html; charset=utf-8")
	response.Header().Set("Content-Security-Policy", p.Policy+"; frame-ancestors 'none'")
	response.Header().Set("X-Content-Type-Options", "nosniff")
	// A write fails only if the client has disconnected.
	_ = p.WriteDocument(response, data)
}
