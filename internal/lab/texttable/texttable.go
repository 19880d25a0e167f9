// Package texttable formats the result tables of the lab's commands.
package texttable

import (
	"slices"
	"strings"
	"text/tabwriter"
)

// FormatMarkdown returns a Markdown table whose columns also line up in a terminal.
func FormatMarkdown(header []string, rows [][]string) string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
	for _, row := range append([][]string{header, slices.Repeat([]string{"---"}, len(header))}, rows...) {
		_, _ = writer.Write([]byte("| " + strings.Join(row, "\t| ") + "\t|\n")) // A strings.Builder does not fail.
	}
	_ = writer.Flush()
	return text.String()
}
