package report

import (
	"errors"
	"os"

	"github.com/mistral-grid/gridpact/internal/lab/history"
)

// ReplayHistory checks and measures a stored history, in its stored order.
// If outputDirectory is not empty, it receives a copy and the results.
func ReplayHistory(source *history.Merger, outputDirectory string) (*Summary, error) {
	recorder, err := NewRecorder(Options{Header: source.Header, OutputDirectory: outputDirectory})
	if err != nil {
		return nil, err
	}
	err = source.VisitRecords(func(record *history.Record) error {
		recorder.processRecord(record)
		return nil
	})
	if err == nil {
		return recorder.Close(source.Resources)
	}
	if recorder.file != nil {
		err = errors.Join(err, recorder.file.Close(), os.Remove(recorder.file.Name()))
	}
	return nil, err
}
