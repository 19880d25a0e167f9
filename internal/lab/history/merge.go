package history

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ErrUnrelated is the error of histories that cannot be merged.
var ErrUnrelated = errors.New("the histories are not from the hosts of one run")

// Merger reads the histories of the hosts of one run as one history. It keeps
// the order within each, so a single history passes through unchanged.
type Merger struct {
	Header Header
	// Resources is complete once ReadRecord has returned io.EOF.
	Resources Resources

	sources []*source
	// readerByController holds the history with each controller's engine events.
	readerByController []*Reader
	// firstSlot is 0 until a history has named it.
	firstSlot model.Slot
	// pendingReadBackCount counts the histories whose read-back is not yet done.
	pendingReadBackCount int
}

type source struct {
	reader *Reader
	next   Record
}

// NewMerger requires at least one reader. clockTolerance bounds the difference between any two hosts' clocks.
func NewMerger(readers []*Reader, clockTolerance time.Duration) (*Merger, error) {
	first := readers[0]
	merger := &Merger{Header: first.Header, readerByController: make([]*Reader, first.Header.CountControllers()), pendingReadBackCount: len(readers)}
	merger.Header.ClockTolerance = max(first.Header.ClockTolerance, clockTolerance)
	for _, reader := range readers {
		if !reflect.DeepEqual(reader.Header, first.Header) {
			return nil, fmt.Errorf("%w: %s and %s differ in name, seed, slot count or cluster", ErrUnrelated, first.name, reader.name)
		}
		merger.sources = append(merger.sources, &source{reader: reader})
		if err := merger.advanceSource(len(merger.sources) - 1); err != nil {
			return nil, err
		}
	}
	return merger, merger.Header.Validate()
}

// ReadRecord returns the oldest unread record, or io.EOF.
func (m *Merger) ReadRecord(record *Record) error {
	for len(m.sources) > 0 {
		oldest := 0
		for index, candidate := range m.sources {
			if candidate.next.At < m.sources[oldest].next.At {
				oldest = index
			}
		}
		*record = m.sources[oldest].next
		if err := m.checkOrigin(record, m.sources[oldest].reader); err != nil {
			return err
		}
		if err := m.advanceSource(oldest); err != nil {
			return err
		}
		if record.Kind == KindReadBackDone {
			if m.pendingReadBackCount--; m.pendingReadBackCount > 0 {
				continue
			}
		}
		return nil
	}
	return io.EOF
}

func (m *Merger) checkOrigin(record *Record, reader *Reader) error {
	if record.Kind == KindMeasurementStarted {
		if m.firstSlot != 0 && m.firstSlot != record.Slot {
			return fmt.Errorf("%w: %s has first measured slot=%d, expected %d", ErrUnrelated, reader.name, record.Slot, m.firstSlot)
		}
		m.firstSlot = record.Slot
	}
	if record.Kind.IsEngineEvent() {
		if host := m.readerByController[record.Controller]; host != nil && host != reader {
			return fmt.Errorf("%w: %s and %s both have events of controller %d", ErrUnrelated, host.name, reader.name, record.Controller)
		}
		m.readerByController[record.Controller] = reader
	}
	return nil
}

func (m *Merger) advanceSource(index int) error {
	reader := m.sources[index].reader
	err := reader.ReadRecord(&m.sources[index].next)
	if !errors.Is(err, io.EOF) {
		return err
	}
	m.Resources.UDPDatagramsTotal += reader.Resources.UDPDatagramsTotal
	m.Resources.CPUCores += reader.Resources.CPUCores
	m.Resources.MemoryMBPerController = max(m.Resources.MemoryMBPerController, reader.Resources.MemoryMBPerController)
	m.sources = slices.Delete(m.sources, index, index+1)
	return nil
}

// VisitRecords calls visit with each unread record, until visit returns an error.
func (m *Merger) VisitRecords(visit func(*Record) error) error {
	var record Record
	for {
		if err := m.ReadRecord(&record); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(&record); err != nil {
			return err
		}
	}
}
