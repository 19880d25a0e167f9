package main

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const outputBufferBytes = 64 << 10

type slotSequence = iter.Seq2[client.Slot, error]

// The writers stream, so an export of any length takes constant memory.
var slotWritersByFormat = map[string]func(io.Writer, slotSequence) error{"table": writeSlotTable, "csv": writeSlotCSV, "json": writeSlotJSON}

var (
	siteOutputColumns = []string{"site_state", "site_output_kw", "site_armed", "site_valid", "site_shadow", "site_time_unverified"}
	// New columns go last, because scripts select columns by index.
	slotRecordColumns = slices.Concat([]string{
		"slot", "start_time", "state", "setpoint_kw", "proposer", "proposer_name", "round", "known_depth", "excluded",
		"applied_at", "datagrams", "bytes", "calls", "rounds", "hops", "complete", "uncounted", "output_kw", "decided_at",
	}, siteOutputColumns, []string{"missing_count", "site_levels"})
)

func formatInteger(value int64) string { return strconv.FormatInt(value, 10) }

// formatOptionalInteger returns "" for nil.
func formatOptionalInteger[Integer int | int64](value *Integer) string {
	if value == nil {
		return ""
	}
	return formatInteger(int64(*value))
}

// slotFormatter caches the cells that repeat from slot to slot, which would take most of the time of an export.
type slotFormatter struct {
	escapeText          func(string) string
	escapedTexts        map[string]string
	excluded, uncounted listCell
	cells               []string
}

type listCell struct {
	ids  []int
	text string
}

func (c *listCell) formatList(ids []int) string {
	if !slices.Equal(ids, c.ids) {
		c.ids, c.text = ids, formatIDList(ids)
	}
	return c.text
}

func (f *slotFormatter) formatText(text string) string {
	escaped, found := f.escapedTexts[text]
	if !found {
		if f.escapedTexts == nil || len(f.escapedTexts) > model.MaxControllers {
			f.escapedTexts = map[string]string{}
		}
		escaped = f.escapeText(text)
		f.escapedTexts[text] = escaped
	}
	return escaped
}

// formatSlot returns one cell for each of slotRecordColumns, valid until the next call. The cell of an unknown value is empty.
func (f *slotFormatter) formatSlot(slot *client.Slot) []string {
	round := ""
	if slot.State != client.StatePending {
		round = strconv.Itoa(slot.Round)
	}
	cells := append(f.cells[:0],
		formatInteger(slot.Slot), formatOptionalTime(&slot.StartTime), string(slot.State),
		formatOptionalInteger(slot.SetpointKilowatts), formatOptionalInteger(slot.Proposer), f.formatText(slot.ProposerName),
		round, strconv.Itoa(slot.KnownDepth), f.excluded.formatList(slot.Excluded), formatOptionalTime(slot.AppliedAt))
	counts := &slot.Counts
	for _, count := range []int64{counts.Datagrams, counts.Bytes, counts.Calls, int64(counts.Rounds), int64(counts.Hops)} {
		if !counts.IsKnown() {
			cells = append(cells, "")
		} else {
			cells = append(cells, formatInteger(count))
		}
	}
	cells = append(cells, strconv.FormatBool(counts.Complete), f.uncounted.formatList(counts.Uncounted), formatOptionalInteger(slot.OutputKilowatts), formatOptionalTime(slot.DecidedAt))
	f.cells = append(f.appendSiteOutput(cells, slot.SiteOutput), formatOptionalInteger(slot.MissingCount),
		f.formatText(formatSiteLevels(slot.SiteOutput)))
	return f.cells
}

// appendSiteOutput appends one cell for each of siteOutputColumns.
func (f *slotFormatter) appendSiteOutput(cells []string, output *client.SiteOutput) []string {
	switch {
	case output == nil:
		return append(cells, "", "", "", "", "", "")
	case output.State != client.RunStateRunning:
		return append(cells, f.formatText(string(output.State)), "", "", "", "", strconv.FormatBool(output.IsTimeUnverified))
	}
	kilowatts := ""
	if output.AppliedSlot != 0 {
		kilowatts = formatInteger(output.Kilowatts)
	}
	return append(cells, string(output.State), kilowatts, strconv.FormatBool(output.Armed), strconv.FormatBool(output.Valid), strconv.FormatBool(output.IsShadow), strconv.FormatBool(output.IsTimeUnverified))
}

func writeSlotCSV(output io.Writer, slots slotSequence) error {
	writer, formatter := csv.NewWriter(bufio.NewWriterSize(output, outputBufferBytes)), slotFormatter{escapeText: escapeForSpreadsheet}
	_ = writer.Write(slotRecordColumns) // A write error persists, so a later call reports it.
	for slot, err := range slots {
		if err == nil {
			err = writer.Write(formatter.formatSlot(&slot))
		}
		if err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}

// writeSlotTable aligns each page of rows by itself.
func writeSlotTable(output io.Writer, slots slotSequence) error {
	buffered := bufio.NewWriterSize(output, outputBufferBytes)
	writer := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	rowCount, formatter := 0, slotFormatter{escapeText: escapeForTerminal}
	for slot, err := range slots {
		if err != nil {
			return err
		}
		if rowCount%client.MaxRangeSlots == 0 {
			if err := writer.Flush(); err != nil {
				return err
			}
			fmt.Fprintln(writer, strings.ToUpper(strings.Join(slotRecordColumns, "\t")))
		}
		cells := formatter.formatSlot(&slot)
		for index := range cells {
			cells[index] = cmp.Or(cells[index], "-")
		}
		fmt.Fprintln(writer, strings.Join(cells, "\t"))
		rowCount++
	}
	return cmp.Or(writer.Flush(), buffered.Flush())
}

// writeSlotJSON writes one array, with one slot per line.
func writeSlotJSON(output io.Writer, slots slotSequence) error {
	writer := bufio.NewWriterSize(output, outputBufferBytes)
	_ = writer.WriteByte('[') // A write error persists, so a later call reports it.
	separator := ""
	for slot, err := range slots {
		if err != nil {
			return err
		}
		content, err := json.Marshal(slot)
		if err == nil {
			_, err = fmt.Fprintf(writer, "%s\n%s", separator, content)
		}
		if err != nil {
			return err
		}
		separator = ","
	}
	_, _ = writer.WriteString("\n]\n")
	return writer.Flush()
}
