package report

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// A slot is final after minOpenSlots if every healthy controller has decided it, else after maxOpenSlots.
	minOpenSlots = 128
	maxOpenSlots = 1 << 15
	// maxLeadSlots is how far ahead of true time a slot's records are kept.
	maxLeadSlots = 8
	// maxEndlessRows bounds the rows of a run without a planned end; its results cover the newest.
	maxEndlessRows = 1 << 18
	// publicationDelay is the number of slots from a slot's start to its callback.
	publicationDelay = 2
)

// meter measures the records of a run, in time order. A controller's health in
// a slot is known only at the slot's end, so the slot's records wait until then.
type meter struct {
	header      *history.Header
	onSlot      func(SlotResult)
	now         time.Duration
	presentSlot model.Slot
	// firstSlot is measured slot 0, or 0 until the measurement starts.
	firstSlot model.Slot

	controllers []controller
	outputs     outputMeter
	recovery    Recovery
	exitCount   int64
	// repairAt is the time of the present slot's first repair, or 0.
	repairAt time.Duration

	// waitingRecords holds the records of slots that have not ended, by slot modulo its length.
	waitingRecords [maxLeadSlots][]history.Record
	// open holds consecutive ended slots, and rows the final results before them.
	open []*openSlot
	rows []SlotResult
	// finalControllers is the state at the end of the last measured slot, once that has come.
	finalControllers []dashboard.Controller
}

func newMeter(header *history.Header, onSlot func(SlotResult)) *meter {
	size := header.Cluster.GetSize()
	return &meter{header: header, onSlot: onSlot, controllers: make([]controller, size), outputs: newOutputMeter(size)}
}

func (m *meter) addRecord(record *history.Record) {
	m.advanceTime(record.At)
	m.updateController(record)
	if check.AffectsOutput(record) {
		m.outputs.addRecord(record)
	}
	switch record.Kind {
	case history.KindMeasurementStarted:
		m.firstSlot = record.Slot
	case history.KindProposed, history.KindDecided, history.KindKnown, history.KindApplied, history.KindCounts, history.KindTraffic, history.KindStealTime:
		if slot := m.findOpenSlot(record.Slot); slot != nil {
			m.addSlotRecord(slot, record)
		} else if record.Slot >= m.presentSlot && record.Slot < m.presentSlot+maxLeadSlots {
			waiting := &m.waitingRecords[record.Slot%maxLeadSlots]
			*waiting = append(*waiting, *record)
		}
	default:
	}
}

func (m *meter) findOpenSlot(slot model.Slot) *openSlot {
	if len(m.open) == 0 {
		return nil
	}
	if index := slot - m.open[0].result.Slot; index >= 0 && index < model.Slot(len(m.open)) {
		return m.open[index]
	}
	return nil
}

func (m *meter) advanceTime(now time.Duration) {
	m.now = max(m.now, now)
	target := model.GetSlot(m.now)
	if target-m.presentSlot > maxEndlessRows {
		// The first record, or a jump of the host clock, after which the open slots are not consecutive.
		m.closeSlots(0)
		m.presentSlot, m.waitingRecords = target, [maxLeadSlots][]history.Record{}
	}
	for m.presentSlot < target {
		m.endSlot()
		m.presentSlot++
		if slot := m.findOpenSlot(m.presentSlot - publicationDelay); slot != nil && m.onSlot != nil {
			m.onSlot(slot.getResult())
		}
		m.closeSlots(maxOpenSlots)
	}
}

func (m *meter) endSlot() {
	waiting := &m.waitingRecords[m.presentSlot%maxLeadSlots]
	healthy := bitset.New(uint(len(m.controllers)))
	isMeasured := m.header.IsMeasured(m.firstSlot, m.presentSlot)
	for id := range m.controllers {
		healthy.SetTo(uint(id), isMeasured && m.controllers[id].unhealthyUntil <= m.presentSlot.GetStart())
	}
	validTime, mismatchTime := m.outputs.endSlot(m.presentSlot, healthy)
	if isMeasured {
		slot := newOpenSlot(m.presentSlot, m.header.Cluster.Depth, healthy)
		slot.result.Index, slot.result.repairAt = int64(m.presentSlot-m.firstSlot), m.repairAt
		slot.result.ValidMs, slot.result.MismatchMs = convertDuration(validTime), convertDuration(mismatchTime)
		m.open = append(m.open, slot)
		for index := range *waiting {
			m.addSlotRecord(slot, &(*waiting)[index])
		}
		if slot.result.Index == m.header.SlotCount-1 {
			m.finalControllers = m.listControllers()
		}
	}
	*waiting, m.repairAt = (*waiting)[:0], 0
}

// closeSlots turns the oldest slots into rows: those that are final, and as many as exceed limit.
func (m *meter) closeSlots(limit int) {
	for len(m.open) > limit || len(m.open) > minOpenSlots && m.open[0].levels[0].waiting.None() {
		m.rows = append(m.rows, m.open[0].getResult())
		m.open[0], m.open = nil, m.open[1:]
	}
	if m.header.SlotCount == 0 && len(m.rows) > maxEndlessRows {
		m.rows = m.rows[len(m.rows)-maxEndlessRows:]
	}
}

func (m *meter) addSlotRecord(slot *openSlot, record *history.Record) {
	switch record.Kind {
	case history.KindProposed:
		controller := &m.controllers[record.Controller]
		slot.addProposal(record, controller.proposalSlot == record.Slot-1 && controller.proposalKilowatts == record.Decision.Kilowatts)
		controller.proposalSlot, controller.proposalKilowatts = record.Slot, record.Decision.Kilowatts
	case history.KindKnown:
		for _, id := range record.Excluded {
			if m.controllers[id].excludableUntil <= record.Slot.GetStart() {
				slot.result.HealthyExcluded = true
			}
		}
		slot.addMark(record)
	case history.KindDecided:
		slot.addDecision(record)
	case history.KindApplied:
		// A certificate can name a later boundary, although it arrived within the slot.
		if record.At <= (record.Slot+1).GetStart()+check.TimingError+m.header.ClockTolerance {
			slot.unapplied.Clear(uint(record.Controller))
		}
	case history.KindCounts:
		slot.result.Calls, slot.result.hasCounts = max(slot.result.Calls, int64(record.Counts.Calls)), true
	case history.KindStealTime:
		slot.result.host.addStealTime(record.StealTime)
	default:
		slot.addTraffic(record)
	}
}

// finishRows returns the rows of all measured slots that have ended.
func (m *meter) finishRows() []SlotResult {
	for _, slot := range m.open {
		if m.onSlot != nil && slot.result.Slot > m.presentSlot-publicationDelay {
			m.onSlot(slot.getResult())
		}
	}
	m.closeSlots(0)
	for id := range m.controllers {
		m.endRecovery(&m.controllers[id], m.now)
	}
	return m.rows
}
