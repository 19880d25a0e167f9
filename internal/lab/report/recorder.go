package report

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Names of the result files, beside history.FileName.
const (
	SummaryFileName = "summary.json"
	SlotsFileName   = "slots.csv"
	ReportFileName  = "report.html"
	// FeedersFileName exists only for a run with feeders.
	FeedersFileName = "feeders.csv"
)

const defaultReorderWindow = time.Second

// Options configures a Recorder.
type Options struct {
	Header history.Header
	// OutputDirectory receives the history and the results, and is created if
	// necessary. If it is empty, nothing is written.
	OutputDirectory string
	// ReorderWindow is how long a record waits for older ones; the default is
	// 1 s. A record that comes later still is checked as far as possible.
	ReorderWindow time.Duration
	// OnSlot, if set, receives each measured slot in order, as it stands one
	// slot plus ReorderWindow after its end. It must not call the Recorder.
	OnSlot func(SlotResult)
}

// Recorder writes, checks and measures the records of one run as a stream. It is safe for concurrent use.
type Recorder struct {
	mutex     sync.Mutex
	options   Options
	reorderer *history.Reorderer
	checker   *check.Checker
	meter     *meter
	missLog   dashboard.MissLog
	// file and writer are nil without an output directory.
	file   *os.File
	writer *history.Writer
	// invalidRecord describes the first record that was discarded.
	invalidRecord error
	isClosed      bool
	// isCheckSuspended is set once the cluster has controllers whose records are missing.
	isCheckSuspended bool
}

// NewRecorder validates the header and creates the history file. It removes
// the results of an earlier run, so that they cannot pass for this run's.
func NewRecorder(options Options) (*Recorder, error) {
	if err := options.Header.Validate(); err != nil {
		return nil, err
	}
	recorder := &Recorder{options: options, checker: check.NewChecker(&options.Header)}
	recorder.meter = newMeter(&options.Header, recorder.publishSlot)
	recorder.reorderer = history.NewReorderer(cmp.Or(options.ReorderWindow, defaultReorderWindow), recorder.processRecord)
	if options.OutputDirectory == "" {
		return recorder, nil
	}
	return recorder, recorder.createHistory()
}

func (r *Recorder) getPath(name string) string { return filepath.Join(r.options.OutputDirectory, name) }

func (r *Recorder) createHistory() (err error) {
	if err := os.MkdirAll(r.options.OutputDirectory, 0o750); err != nil {
		return err
	}
	for _, name := range []string{SummaryFileName, SlotsFileName, ReportFileName, FeedersFileName} {
		if err := os.Remove(r.getPath(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	if r.file, err = os.Create(r.getPath(history.FileName)); err != nil {
		return err
	}
	if r.writer, err = history.NewWriter(r.file, &r.options.Header); err != nil {
		return errors.Join(err, r.file.Close())
	}
	return nil
}

// Add takes records in any order within the reorder window. Close reports any error.
func (r *Recorder) Add(records ...history.Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range records {
		if err := r.options.Header.ValidateRecord(&records[index]); err != nil {
			r.invalidRecord = cmp.Or(r.invalidRecord, err)
		} else if !r.isClosed {
			r.reorderer.AddRecord(&records[index])
		}
	}
}

func (r *Recorder) processRecord(record *history.Record) {
	if r.writer != nil {
		r.writer.WriteRecord(record)
	}
	if !r.isCheckSuspended {
		r.checker.CheckRecord(record)
	}
	r.meter.addRecord(record)
}

// AddClusterFile precedes the records that name an unplanned file by digest. If the
// file adds controllers, the checks end, and only the other controllers are measured.
func (r *Recorder) AddClusterFile(file model.Cluster, digest uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if size := len(r.meter.controllers); file.GetSize() > size {
		r.isCheckSuspended = true
		file.Zones, file.Removed = file.Zones[:size], slices.DeleteFunc(slices.Clone(file.Removed), func(id model.NodeID) bool { return int(id) >= size })
	}
	r.checker.AddClusterFile(&file, digest)
	r.meter.epochs.AddClusterFile(&file, digest)
	r.meter.changes = append(r.meter.changes, Change{InForceMs: never})
}

// Advance states that the true time is now, so that results flow while no records arrive.
func (r *Recorder) Advance(now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isClosed {
		r.reorderer.Advance(now)
		r.meter.advanceTime(r.reorderer.GetReleasedTime())
	}
}

// GetViolationCount returns the number of violations found so far.
func (r *Recorder) GetViolationCount() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.checker.GetResult().ViolationCount
}

// Close writes the results, and must be called once. A violation is no error:
// see Summary.ViolationCount. The run should continue for about 2 s after the
// last measured slot, so that its marks and counts are recorded.
func (r *Recorder) Close(resources history.Resources) (*Summary, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	r.reorderer.Flush()
	rows := r.meter.finishRows()
	summary := r.meter.summarizeRows(rows)
	summary.Result, summary.Resources = r.checker.Finish(), resources
	summary.setVerdict()
	if r.writer == nil {
		return summary, r.invalidRecord
	}
	var feedersError error
	if summary.Feeders != nil {
		feedersError = r.writeFile(FeedersFileName, summary.Feeders.writeCSV)
	}
	return summary, errors.Join(r.invalidRecord, feedersError, r.writer.Close(resources), r.file.Close(),
		r.writeFile(SummaryFileName, summary.WriteJSON),
		r.writeFile(SlotsFileName, func(output io.Writer) error { return writeCSV(output, rows, &r.options.Header) }),
		r.writeFile(ReportFileName, r.meter.newPage(summary, rows).WriteDocument))
}

func (r *Recorder) writeFile(name string, writeContent func(io.Writer) error) error {
	file, err := os.Create(r.getPath(name))
	if err != nil {
		return err
	}
	return errors.Join(writeContent(file), file.Close())
}
