package launcher

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/inputfile"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Outage is a fault that hit a whole host from outside the scenario.
type Outage struct {
	Fault history.Fault
	From  time.Time
	// Until is zero for an outage that lasted to the end of the run.
	Until time.Time
}

// DeclareOutages copies the history of one host from inputDirectory to
// outputDirectory, with a fault record of each outage for each of the host's
// controllers. It also completes the history of a launcher that never finished.
// It subtracts clockOffset, by which the host's clock was ahead, from every
// recorded time. It returns the number of controllers.
func DeclareOutages(inputDirectory, outputDirectory string, outages []Outage, clockOffset time.Duration) (int, error) {
	input, err := inputfile.Open(filepath.Join(inputDirectory, history.FileName))
	if err != nil {
		return 0, InputError{err}
	}
	defer input.Close()
	source, err := replayHostHistory(input, model.Never, func(*history.Record) {})
	if err != nil {
		return 0, InputError{err}
	}
	pending, err := source.convertOutages(outages)
	if err != nil {
		return 0, InputError{err}
	}
	path := filepath.Join(outputDirectory, history.FileName)
	if _, err := os.Stat(path); err == nil {
		return 0, InputError{fmt.Errorf("%s exists: choose another --out", path)}
	}
	if err := os.MkdirAll(outputDirectory, 0o750); err != nil {
		return 0, InputError{fmt.Errorf("--out: %w", err)}
	}
	output, err := createHistoryFile(path, &source.header)
	if err != nil {
		return 0, err
	}
	writePendingUntil := func(at time.Duration) {
		for ; len(pending) > 0 && pending[0].At <= at; pending = pending[1:] {
			output.writer.WriteRecord(&pending[0])
		}
	}
	if _, err := replayHostHistory(input, model.Never, func(record *history.Record) {
		corrected := *record
		corrected.At -= clockOffset
		if corrected.Until != 0 && corrected.Until != model.Never {
			corrected.Until -= clockOffset
		}
		writePendingUntil(corrected.At)
		output.writer.WriteRecord(&corrected)
	}); err != nil {
		return 0, errors.Join(err, output.discardFile())
	}
	writePendingUntil(model.Never)
	return len(source.faults), errors.Join(output.publishFile(), output.close(source.resources))
}

// convertOutages returns the fault records in time order.
func (h *hostHistory) convertOutages(outages []Outage) (records []history.Record, err error) {
	addRecord := func(record *history.Record) { records = append(records, *record) }
	// The margin admits an outage in the start or settle period, and rejects a wrong date or time zone.
	const margin = 10 * time.Minute
	runStart, runEnd := time.Unix(0, int64(h.firstSlot.GetStart())), time.Unix(0, int64((h.firstSlot+model.Slot(h.header.SlotCount)).GetStart()))
	for _, outage := range outages {
		if outage.From.Before(runStart.Add(-margin)) || outage.From.After(runEnd.Add(margin)) || !outage.Until.IsZero() && !outage.Until.After(outage.From) {
			return nil, fmt.Errorf("outage from %s: expected a start near the run (%s to %s), and an end after the start",
				outage.From.Format(time.RFC3339Nano), runStart.Format(time.RFC3339Nano), runEnd.Format(time.RFC3339Nano))
		}
		until := model.Never
		if !outage.Until.IsZero() && outage.Until.Before(runEnd.Add(margin)) {
			until = time.Duration(outage.Until.UnixNano())
			visitFaultRecords(h.listIDs(), history.KindFaultEnded, outage.Fault, until, 0, addRecord)
		}
		visitFaultRecords(h.listIDs(), history.KindFaultStarted, outage.Fault, time.Duration(outage.From.UnixNano()), until, addRecord)
	}
	slices.SortStableFunc(records, func(a, b history.Record) int { return cmp.Compare(a.At, b.At) })
	return records, nil
}
