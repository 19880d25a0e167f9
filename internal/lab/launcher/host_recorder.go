package launcher

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// hostReorderWindow is short, because the records within it are lost with the launcher.
const hostReorderWindow = 2 * model.SlotDuration

// hostRecorder writes the history of one of several hosts, and syncs it in each slot.
// It checks nothing, because the promises concern all hosts. It is not safe for concurrent use.
type hostRecorder struct {
	*historyFile
	reorderer *history.Reorderer
	// earlierResources are those of an earlier launcher of this run that was interrupted.
	earlierResources history.Resources
	err              error

	onSlot               func(report.SlotResult)
	firstSlot            model.Slot
	nextIndex, slotCount int64
}

// openHostRecorder continues the history in the output directory if there is one.
func openHostRecorder(options *Options, header *history.Header, localIDs []model.NodeID) (*hostRecorder, error) {
	path := filepath.Join(options.OutputDirectory, history.FileName)
	file, err := createHistoryFile(path, header)
	if err != nil {
		return nil, err
	}
	created := &hostRecorder{
		historyFile: file, reorderer: history.NewReorderer(hostReorderWindow, file.writer.WriteRecord),
		onSlot: options.OnSlot, firstSlot: options.getFirstSlot(), slotCount: header.SlotCount,
	}
	if err := created.continueHistory(path, header, localIDs); err != nil {
		return nil, errors.Join(InputError{err}, file.discardFile())
	}
	return created, file.publishFile()
}

func (h *hostRecorder) continueHistory(path string, header *history.Header, localIDs []model.NodeID) error {
	now := timeutil.GetUnixTime()
	input, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		start := min(now, h.firstSlot.GetStart())
		h.writer.WriteRecord(&history.Record{Kind: history.KindMeasurementStarted, Controller: localIDs[0], At: start, Slot: h.firstSlot})
		if start < now {
			visitFaultRecords(localIDs, history.KindFaultStarted, history.FaultKill, start, model.Never, h.writer.WriteRecord)
		}
		return nil
	}
	if err != nil {
		return err
	}
	defer input.Close()
	earlier, err := replayHostHistory(input, now, h.writer.WriteRecord)
	if err != nil {
		return err
	}
	if !reflect.DeepEqual(earlier.header, *header) || earlier.firstSlot != h.firstSlot {
		return fmt.Errorf("%s is the history of a run with another scenario, seed or --start-at: choose another --out", path)
	}
	h.earlierResources = earlier.resources
	return nil
}

func (h *hostRecorder) Add(records ...history.Record) {
	for index := range records {
		h.reorderer.AddRecord(&records[index])
	}
}

func (h *hostRecorder) Advance(now time.Duration) {
	h.reorderer.Advance(now)
	h.err = cmp.Or(h.err, h.syncFile())
	for ; h.onSlot != nil && h.nextIndex < min(h.slotCount, int64(model.GetSlot(now)-h.firstSlot)); h.nextIndex++ {
		h.onSlot(report.SlotResult{Index: h.nextIndex})
	}
}

// Close returns no summary.
func (h *hostRecorder) Close(resources history.Resources) (*report.Summary, error) {
	h.reorderer.Flush()
	resources.UDPDatagramsTotal += h.earlierResources.UDPDatagramsTotal
	resources.MemoryMBPerController = max(resources.MemoryMBPerController, h.earlierResources.MemoryMBPerController)
	return nil, errors.Join(h.err, h.close(resources))
}
