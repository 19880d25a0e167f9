package report

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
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
	links       *history.LinkClasses
	onSlot      func(SlotResult)
	now         time.Duration
	presentSlot model.Slot
	// firstSlot is measured slot 0, or 0 until the measurement starts.
	firstSlot model.Slot

	epochs *check.EpochTable
	// epoch is that of the newest slot that has ended.
	epoch   *check.Epoch
	changes []Change
	// replacementSlots is Summary.ReplacementSlots.
	replacementSlots []int64

	controllers  []controller
	outputs      outputMeter
	shed         shedMeter
	outputSample outputSample
	faults       faultLog
	recovery     Recovery
	exitCount    int64
	// feeders is nil in a run without feeders.
	feeders *feederMeter
	// initialOutput is the newest decision with an output before the measured slots.
	initialOutput history.Record
	// repairAt is the time of the present slot's first repair, or 0.
	repairAt time.Duration
	// commandSlot is the slot that decided the last command.
	commandSlot model.Slot

	// waitingRecords holds the records of slots that have not ended, by slot modulo its length.
	waitingRecords [maxLeadSlots][]history.Record
	// waitingUninformed holds openSlot.uninformed for the same slots.
	waitingUninformed [maxLeadSlots]*bitset.BitSet
	// newestAppliedSlot is the newest slot that any controller has applied.
	newestAppliedSlot model.Slot
	// disturbed holds the controllers that have had a host stall in the present slot before they applied it.
	disturbed *bitset.BitSet
	// open holds consecutive ended slots, and rows the final results before them.
	open []*openSlot
	rows []SlotResult
	// finalControllers is the state at the end of the last measured slot, once that has come.
	finalControllers []dashboard.Controller
}

func newMeter(header *history.Header, onSlot func(SlotResult)) *meter {
	size := header.CountControllers()
	created := &meter{header: header, links: header.GetLinkClasses(), onSlot: onSlot, controllers: make([]controller, size), outputs: newOutputMeter(size)}
	created.epochs, created.changes = check.NewEpochTable(header), slices.Repeat([]Change{{InForceMs: never}}, len(header.Changes))
	created.shed.requests = make([][]standingRequest, size)
	created.disturbed = bitset.New(uint(size))
	created.faults.targets = make([]faultTarget, size)
	for id := range model.NodeID(size) {
		created.controllers[id].budgetPerSlot = uint32(created.links.GetProfile(id).BudgetPerSlot)
		if !header.Cluster.IsMember(id) {
			created.controllers[id].joinedAt = model.Never
		}
	}
	if len(header.Cluster.Policy.Feeders) > 0 {
		created.feeders = &feederMeter{feeders: map[feederKey]meteredFeeder{}}
	}
	return created
}

func (m *meter) addRecord(record *history.Record) {
	m.advanceTime(record.At)
	if m.now >= m.presentSlot.GetStart()+model.SlotDuration/2 {
		m.sampleOutput()
	}
	m.updateController(record)
	m.faults.addRecord(record)
	m.shed.addRecord(record)
	if m.feeders != nil {
		m.addFeederRecord(record)
	}
	if check.AffectsOutput(record) {
		m.outputs.addRecord(record)
	}
	if record.Kind == history.KindDecided && record.Decision.HasOutput && record.Slot > m.initialOutput.Slot && (m.firstSlot == 0 || record.Slot < m.firstSlot) {
		m.initialOutput = *record
	}
	if record.Kind == history.KindApplied {
		m.addAction(record)
		m.addAdoption(record)
	}
	switch record.Kind {
	case history.KindCommandDone:
		m.commandSlot = record.Slot
		for _, slot := range []*openSlot{m.findOpenSlot(record.Slot), m.findOpenSlot(record.Slot + 1)} {
			if slot != nil {
				slot.result.followsCommand = true
			}
		}
	case history.KindConfigurationRequested, history.KindConfigurationCommitted, history.KindConfigurationChanged:
		m.addConfigurationRecord(record)
	case history.KindHostStall:
		m.addStall(record)
	case history.KindMeasurementStarted:
		m.firstSlot = record.Slot
	case history.KindProposed, history.KindProposalRefused, history.KindDecided, history.KindKnown, history.KindActionMark,
		history.KindApplied, history.KindCounts, history.KindTraffic, history.KindStealTime:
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
		clear(m.waitingUninformed[:])
	}
	for m.presentSlot < target {
		m.endSlot()
		m.presentSlot++
		if slot := m.findOpenSlot(m.presentSlot - publicationDelay); slot != nil {
			m.onSlot(slot.getResult())
		}
		if slot := m.findOpenSlot(m.presentSlot - minOpenSlots); slot != nil {
			slot.closeDetails()
		}
		m.closeSlots(maxOpenSlots)
	}
}

func (m *meter) endSlot() {
	waiting := &m.waitingRecords[m.presentSlot%maxLeadSlots]
	healthy := bitset.New(uint(len(m.controllers)))
	isMeasured := m.header.IsMeasured(m.firstSlot, m.presentSlot)
	epoch := m.advanceEpoch()
	if !epoch.Policy.IsShadow && m.epochs.GetDecidingEpoch(m.presentSlot).Policy.IsShadow {
		// Leaving shadow mode ends all proposals, as a release does.
		m.commandSlot = max(m.commandSlot, m.presentSlot)
	}
	for id := range epoch.Members.EachSet() {
		healthy.SetTo(id, max(m.controllers[id].unhealthyUntil, m.controllers[id].joinedAt) <= m.presentSlot.GetStart())
	}
	if m.measureShedding(healthy, *waiting); !isMeasured {
		healthy.ClearAll()
	}
	mismatchTime := m.outputs.endSlot(m.presentSlot, healthy)
	m.sampleOutput()
	peakCounts := m.faults.takePeakCounts()
	if isMeasured {
		slot := newOpenSlot(m.presentSlot, epoch, healthy, m.links)
		slot.result.Index, slot.result.repairAt = int64(m.presentSlot-m.firstSlot), m.repairAt
		var validTime time.Duration
		for id := range healthy.EachSet() {
			validTime += m.outputs.validTimes[id]
			slot.getClass(model.NodeID(id)).validTime += m.outputs.validTimes[id]
		}
		slot.result.ValidMs, slot.result.MismatchMs = convertDuration(validTime), convertDuration(mismatchTime)
		slot.result.sampledKilowatts, slot.result.faultCounts = m.outputSample.kilowatts, peakCounts
		slot.result.followsCommand = m.presentSlot <= m.commandSlot+1
		slot.uninformed = m.waitingUninformed[m.presentSlot%maxLeadSlots]
		if m.header.HasHostStalls {
			slot.undisturbed = newUndisturbedProgress(healthy.Difference(m.disturbed), m.outputs.validTimes)
		}
		m.open = append(m.open, slot)
		for index := range *waiting {
			m.addSlotRecord(slot, &(*waiting)[index])
		}
		if slot.result.Index == m.header.SlotCount-1 {
			m.finalControllers = m.listControllers()
		}
	}
	clear(m.outputs.validTimes)
	*waiting, m.repairAt = (*waiting)[:0], 0
	m.waitingUninformed[m.presentSlot%maxLeadSlots], m.disturbed = nil, m.listStalledControllers(m.presentSlot+1)
}

// closeSlots turns the oldest slots into rows: those that are final, and as many as exceed limit.
func (m *meter) closeSlots(limit int) {
	for len(m.open) > limit || len(m.open) > minOpenSlots && m.open[0].levels[0].waiting.None() {
		m.rows = append(m.rows, m.open[0].getResult())
		m.open[0], m.open = nil, m.open[1:]
	}
	if m.header.SlotCount == 0 {
		m.rows, m.shed.samples = m.rows[max(0, len(m.rows)-maxEndlessRows):], m.shed.samples[max(0, len(m.shed.samples)-maxEndlessRows):]
	}
}

func (m *meter) addSlotRecord(slot *openSlot, record *history.Record) {
	switch record.Kind {
	case history.KindProposed:
		controller := &m.controllers[record.Controller]
		slot.addProposal(record, controller.proposalSlot == record.Slot-1 && controller.proposalKilowatts == record.Decision.Kilowatts)
		controller.proposalSlot, controller.proposalKilowatts = record.Slot, record.Decision.Kilowatts
	case history.KindProposalRefused:
		slot.result.hasRefusedProposal = slot.result.hasRefusedProposal || slot.healthy.Test(uint(record.Controller))
	case history.KindKnown:
		for _, id := range roster.Set(record.Excluded).Subtract(slot.lastExcluded) {
			if controller := &m.controllers[id]; max(controller.excludableUntil, controller.joinedAt) <= record.Slot.GetStart() && !m.epochs.IsRemovalRequested(id) {
				slot.result.HealthyExcluded = true
			}
		}
		slot.lastExcluded = record.Excluded
		slot.addMark(record)
	case history.KindActionMark:
		slot.addMark(record)
	case history.KindDecided:
		if result := &slot.result; result.State == StatePending && record.Decision.Round > roundsWithoutCrash {
			result.failedCount = m.faults.countControllersHit(record.Slot.GetStart(), record.At)
			result.faultCountsAtDecision = m.faults.counts
		}
		slot.addDecision(record)
	case history.KindApplied:
		slot.addAction(record)
		// A certificate can name a later boundary, although it arrived within the slot.
		if record.At <= (record.Slot+1).GetStart()+check.TimingError+m.header.ClockTolerance {
			slot.unapplied.Clear(uint(record.Controller))
		}
	case history.KindCounts:
		slot.addCounts(record)
	case history.KindStealTime:
		slot.result.host.addStealTime(record.StealTime)
	default:
		slot.addTraffic(record, m.controllers[record.Controller].budgetPerSlot)
	}
}

// finishRows returns the rows of all measured slots that have ended.
func (m *meter) finishRows() []SlotResult {
	for _, slot := range m.open {
		if slot.result.Slot > m.presentSlot-publicationDelay {
			m.onSlot(slot.getResult())
		}
	}
	m.closeSlots(0)
	m.shed.closeRises(func(*requestRise) bool { return true })
	for id := range m.controllers {
		m.endRecovery(&m.controllers[id], m.now)
	}
	previous := m.initialOutput.Decision.OutputKilowatts
	for index := range m.rows {
		if row := &m.rows[index]; row.HasOutput {
			row.ChangesOutput, previous = row.OutputKilowatts != previous, row.OutputKilowatts
		}
	}
	return m.rows
}
