// Package htmlreport writes report.html: one file that shows a finished run, makes no requests, and prints whole.
package htmlreport

import (
	"embed"
	"io"

	"github.com/mistral-grid/gridpact/internal/webpage"
)

//go:embed assets
var assets embed.FS

// Report is all that the page shows.
type Report struct {
	webpage.Content
	// VerdictTables precede the charts, and Content.Tables follow them.
	VerdictTables []webpage.Table `json:"verdict_tables"`
}

// WriteDocument writes the HTML file.
func (r *Report) WriteDocument(output io.Writer) error {
	return webpage.New(assets, "main.js").WriteDocument(output, r)
}
