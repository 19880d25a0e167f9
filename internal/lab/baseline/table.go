package baseline

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/lab/texttable"
)

// Table is the outcome of one experiment. The last result is the engine's.
type Table struct {
	Title, Setting string
	Results        []Result
	columns        []column
}

type column struct {
	title, format string
	getValue      func(*Result) any
}

var (
	callColumn        = column{"Calls per slot", "%.0f", func(r *Result) any { return r.Calls }}
	datagramColumn    = column{"Datagrams per slot", "%.0f", func(r *Result) any { return r.Datagrams }}
	kilobyteColumn    = column{"kB per slot", "%.0f", func(r *Result) any { return r.Bytes / 1000 }}
	busiestLinkColumn = column{"Busiest link", "%d", func(r *Result) any { return r.BusiestLink }}

	chainColumns = []column{
		{"Rounds of the attacked slot", "%d", func(r *Result) any { return r.FaultSlotRounds }},
		{"Later slots: mean rounds", "%.2f", func(r *Result) any { return r.MeanRounds }},
		{"Most rounds", "%d", func(r *Result) any { return r.MaxRounds }},
		{"Within 150 ms", "%.1f%%", func(r *Result) any { return 100 * r.OnTimeFraction }},
	}
	pauseColumns = []column{
		{"Split slots", "%d", func(r *Result) any { return r.SplitSlots }},
		{"Slots acted on without a paused controller", "%d", func(r *Result) any { return r.CountedOutSlots }},
		{"Acted on at the slot's end", "%.1f%%", func(r *Result) any { return 100 * r.AppliedFraction }},
	}
)

func newLatencyColumn(title string) column {
	return column{title + ", p50", "%v", func(r *Result) any { return r.Latency }}
}

func newStragglerColumn(title string) column {
	return column{title, "%.4g", func(r *Result) any { return r.Stragglers }}
}

// FormatMarkdown returns the title, the setting and the results.
func (t *Table) FormatMarkdown() string {
	header := []string{"Protocol", "Slots"}
	for _, shown := range t.columns {
		header = append(header, shown.title)
	}
	var rows [][]string
	for _, result := range t.Results {
		row := []string{result.Protocol, fmt.Sprint(result.SlotCount)}
		for _, shown := range t.columns {
			row = append(row, fmt.Sprintf(shown.format, shown.getValue(&result)))
		}
		rows = append(rows, row)
	}
	return fmt.Sprintf("### %s\n\n%s\n\n%s", t.Title, t.Setting, texttable.FormatMarkdown(header, rows))
}
