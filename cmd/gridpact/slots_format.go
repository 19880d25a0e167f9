package main

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/mistral-grid/gridpact/client"
)

type slotSequence = iter.Seq2[client.Slot, error]

// The writers stream, so an export of any length takes constant memory.
var slotWritersByFormat = map[string]func(io.Writer, slotSequence) error{"table": writeSlotTable, "csv": writeSlotCSV, "json": writeSlotJSON}

var slotRecordColumns = []string{
	"slot", "start_time", "state", "setpoint_kw", "proposer", "proposer_name", "round", "known_depth", "excluded",
	"applied_at", "datagrams", "bytes", "calls", "rounds", "hops", "complete",
}

// formatSlotRecord returns one cell for each of slotRecordColumns. The cell of an unknown value is empty.
func formatSlotRecord(slot client.Slot, escapeName func(string) string) []string {
	round := ""
	if slot.State != client.StatePending {
		round = strconv.Itoa(slot.Round)
	}
	cells := []string{
		fmt.Sprint(slot.Slot), formatOptionalTime(&slot.StartTime), escapeName(string(slot.State)),
		formatOptionalValue(slot.SetpointKilowatts), formatOptionalValue(slot.Proposer), escapeName(slot.ProposerName),
		round, strconv.Itoa(slot.KnownDepth), formatIDList(slot.Excluded), formatOptionalTime(slot.AppliedAt),
	}
	counts := slot.Counts
	for _, count := range []int64{counts.Datagrams, counts.Bytes, counts.Calls, int64(counts.Rounds), int64(counts.Hops)} {
		if counts.Datagrams == 0 {
			cells = append(cells, "")
		} else {
			cells = append(cells, strconv.FormatInt(count, 10))
		}
	}
	return append(cells, strconv.FormatBool(counts.Complete))
}

func writeSlotCSV(output io.Writer, slots slotSequence) error {
	writer := csv.NewWriter(output)
	_ = writer.Write(slotRecordColumns) // A write error persists, so a later call reports it.
	for slot, err := range slots {
		if err == nil {
			err = writer.Write(formatSlotRecord(slot, escapeForSpreadsheet))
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
	buffered := bufio.NewWriter(output)
	writer := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	rowCount := 0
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
		cells := formatSlotRecord(slot, escapeForTerminal)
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
	writer := bufio.NewWriter(output)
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
