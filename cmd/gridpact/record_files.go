package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/record"
)

var (
	outputSpanColumns = slices.Concat([]string{"from", "until"}, siteOutputColumns, []string{"site_levels"})
	summaryColumns    = []string{
		"slot", "start_time", "state", "setpoint_kw", "proposer", "output_kw", "round", "first_decided_ms", "last_decided_ms", "last_site",
		"late_sites", "down_sites", "problem",
	}
)

// csvFile keeps its first write error for closeFile.
type csvFile struct {
	file   *os.File
	writer *csv.Writer
}

func createCSVFile(directory, name string, columns []string) (*csvFile, error) {
	file, err := os.Create(filepath.Join(directory, name))
	if err != nil {
		return nil, err
	}
	created := &csvFile{file, csv.NewWriter(file)}
	created.writeRow(columns)
	return created, nil
}

func (f *csvFile) writeRow(cells []string) { _ = f.writer.Write(cells) }

func (f *csvFile) closeFile() error {
	f.writer.Flush()
	return errors.Join(f.writer.Error(), f.file.Close())
}

// siteFiles is one site's part of a gathered record.
type siteFiles struct {
	slots, outputs *csvFile
	formatter      slotFormatter
	// lastSpan is not written yet, because the next page can continue it.
	lastSpan client.OutputSpan
}

func createSiteFiles(directory string, id int) (*siteFiles, error) {
	slots, err := createCSVFile(directory, fmt.Sprintf("site-%d-slots.csv", id), slotRecordColumns)
	if err != nil {
		return nil, err
	}
	outputs, err := createCSVFile(directory, fmt.Sprintf("site-%d-outputs.csv", id), outputSpanColumns)
	if err != nil {
		return nil, errors.Join(err, slots.closeFile())
	}
	return &siteFiles{slots: slots, outputs: outputs, formatter: slotFormatter{escapeText: escapeForSpreadsheet}}, nil
}

func (f *siteFiles) writeHistory(history *client.History) {
	for slot := range history.IterateSlots() {
		f.slots.writeRow(f.formatter.formatSlot(&slot))
	}
	for _, span := range history.Outputs {
		if reflect.DeepEqual(span.SiteOutput, f.lastSpan.SiteOutput) && span.From == f.lastSpan.Until {
			f.lastSpan.Until = span.Until
		} else {
			f.writeLastSpan()
			f.lastSpan = span
		}
	}
}

func (f *siteFiles) writeLastSpan() {
	if span := &f.lastSpan; span.State != "" {
		from, until := time.UnixMicro(span.From).UTC(), time.UnixMicro(span.Until).UTC()
		cells := f.formatter.appendSiteOutput([]string{formatOptionalTime(&from), formatOptionalTime(&until)}, &span.SiteOutput)
		f.outputs.writeRow(append(cells, f.formatter.formatText(formatSiteLevels(&span.SiteOutput))))
	}
}

func (f *siteFiles) closeFiles() error {
	f.writeLastSpan()
	return errors.Join(f.slots.closeFile(), f.outputs.closeFile())
}

func writeSummaryFile(directory string, first int64, summaries []record.SlotSummary) error {
	file, err := createCSVFile(directory, "slots.csv", summaryColumns)
	if err != nil {
		return err
	}
	for offset := range summaries {
		summary, slot := &summaries[offset], first+int64(offset)
		timing := make([]string, 4)
		if summary.TimedCount > 0 {
			timing = []string{
				strconv.Itoa(summary.First.Round), formatInteger(summary.First.Latency.Milliseconds()), formatInteger(summary.Last.Latency.Milliseconds()), strconv.Itoa(summary.Last.SiteID),
			}
		}
		state := summary.State
		if state == "" && summary.SiteCount > 0 {
			state = client.StatePending
		}
		cells := append([]string{
			formatInteger(slot), formatSlotStart(slot), string(state),
			formatOptionalInteger(summary.SetpointKilowatts), formatOptionalInteger(summary.Proposer), formatOptionalInteger(summary.OutputKilowatts),
		}, timing...)
		file.writeRow(append(cells, strconv.Itoa(summary.LateCount), strconv.Itoa(summary.DownCount), summary.DescribeProblem()))
	}
	return file.closeFile()
}
