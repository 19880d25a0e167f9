package report

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/specification"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// standingRequest is a client's request, accepted or refused, which stands from firstSlot until before endSlot.
type standingRequest struct {
	kilowatts          uint32
	firstSlot, endSlot model.Slot
}

// requestRise is a slot in which the confirmed request rose above the output.
type requestRise struct {
	kilowatts uint32
	// endSlot is the first later slot with a lower confirmed request, or 0.
	slot, endSlot model.Slot
	// waiting holds the healthy controllers that have not applied kilowatts.
	waiting *bitset.BitSet
	// latency is that of the last one to apply it, and interruptedWait the longest wait that a fault has ended.
	latency, interruptedWait Milliseconds
	// isUndisturbed is set if the rise leaves out each controller that has a host stall while it waits.
	isUndisturbed bool
}

// shedMeter measures shed_ms. It takes the requests from the clients' records, so that a request counts although the engine never offers it.
type shedMeter struct {
	// requests holds, for each controller, the request of the present slot and those of later slots.
	requests [][]standingRequest
	// confirmedKilowatts is the confirmed request of the previous slot.
	confirmedKilowatts uint32
	rises              []*requestRise
	// samples holds the results of the rises, and undisturbedSamples those of the ones with isUndisturbed.
	samples, undisturbedSamples []Milliseconds
	newestImpliedSlot           model.Slot
}

// getRequestSlot returns the slot from which a KindRequested record counts. Under a stride, that includes the wait for the next instance.
func (m *shedMeter) getRequestSlot(request *history.Record) model.Slot {
	if m.newestImpliedSlot != 0 && request.Slot-m.newestImpliedSlot <= roster.MaxActionDelay {
		return min(request.Slot, model.GetSlot(request.At)+1)
	}
	return request.Slot
}

func (m *shedMeter) stopWaitingForControllers(ids []model.NodeID) {
	for _, rise := range m.rises {
		for _, id := range ids {
			rise.waiting.Clear(uint(id))
		}
	}
}

func (m *shedMeter) addStall(id model.NodeID) {
	for _, rise := range m.rises {
		// The wait of an unserved controller has ended with the request.
		if rise.isUndisturbed && rise.endSlot == 0 {
			rise.waiting.Clear(uint(id))
		}
	}
}

func (m *shedMeter) addRecord(record *history.Record) {
	id := record.Controller
	switch {
	// The KindProposed records show the requests of a second source.
	case record.Kind == history.KindRequested && record.SourceIndex == 0,
		record.Kind == history.KindProposalRefused && record.SlotCount > 1:
		m.requests[id] = append(m.requests[id], standingRequest{record.Decision.Kilowatts, m.getRequestSlot(record), record.Slot + model.Slot(record.SlotCount)})
	case record.Kind == history.KindDecided && record.Decision.IsImplied():
		m.newestImpliedSlot = max(m.newestImpliedSlot, record.Slot)
	case check.IsCrash(record):
		m.requests[id] = nil
	// If a command fails, the KindProposed records show the requests that still stand.
	case record.Kind == history.KindCommandRequested && record.Command == model.CommandRelease:
		clear(m.requests)
	case record.Kind == history.KindCommandRequested && record.Command == model.CommandBlock:
		m.requests[record.Peer] = nil
	}
	if record.Kind == history.KindApplied || record.Kind == history.KindFaultStarted && record.Fault.AffectsHealth() {
		for _, rise := range m.rises {
			rise.addRecord(record)
		}
	}
}

// addRecord takes an applied output, or a fault that makes the controller unhealthy.
func (r *requestRise) addRecord(record *history.Record) {
	isServed := record.Decision.OutputKilowatts >= r.kilowatts && record.Slot >= r.slot && (r.endSlot == 0 || record.Slot < r.endSlot)
	id, wait := uint(record.Controller), convertDuration(record.At-r.slot.GetStart())
	switch {
	case !r.waiting.Test(id):
	case record.Kind == history.KindFaultStarted:
		r.waiting.Clear(id)
		r.interruptedWait = max(r.interruptedWait, wait)
	case isServed:
		r.waiting.Clear(id)
		r.latency = max(r.latency, wait)
	}
}

// getSample counts a controller that was not served until its fault or the request's end, whichever came first.
func (r *requestRise) getSample() Milliseconds {
	unservedWait := r.interruptedWait
	if r.waiting.Any() {
		unservedWait = never
	}
	if r.endSlot != 0 {
		unservedWait = min(unservedWait, convertDuration(r.endSlot.GetStart()-r.slot.GetStart()))
	}
	return max(r.latency, unservedWait)
}

// endSlot reports whether the confirmed request has risen in the slot. records holds the slot's KindProposed
// records, which are the only ones of a workload of one-slot proposals, and its KindProposalRefused records.
func (m *shedMeter) endSlot(slot model.Slot, epoch *check.Epoch, healthy *bitset.BitSet, records []history.Record) (hasRisen bool) {
	levels := make([]uint32, len(m.requests))
	for id, requests := range m.requests {
		for len(requests) > 1 && requests[1].firstSlot <= slot {
			requests = requests[1:]
		}
		if m.requests[id] = requests; len(requests) > 0 && requests[0].firstSlot <= slot && slot < requests[0].endSlot && healthy.Test(uint(id)) {
			levels[id] = requests[0].kilowatts
		}
	}
	for index := range records {
		record := &records[index]
		isRequest := record.Kind == history.KindProposed || record.Kind == history.KindProposalRefused
		if isRequest && healthy.Test(uint(record.Controller)) {
			levels[record.Controller] = max(levels[record.Controller], record.Decision.Kilowatts)
		}
	}
	var confirmed specification.Ranking
	for id, level := range levels {
		if level <= epoch.GetProposalCap(model.NodeID(id)) {
			confirmed.AddSite(level)
		}
	}
	previous := m.confirmedKilowatts
	m.confirmedKilowatts = confirmed.GetKilowatts(epoch.GetConfirmationCount())
	for _, rise := range m.rises {
		if rise.endSlot == 0 && m.confirmedKilowatts < rise.kilowatts {
			rise.endSlot = slot
		}
	}
	m.closeRises(func(rise *requestRise) bool {
		return rise.waiting.None() || rise.endSlot != 0 && slot-rise.endSlot > minOpenSlots
	})
	return m.confirmedKilowatts > previous
}

// closeRises replaces each final rise by its sample.
func (m *shedMeter) closeRises(isFinal func(*requestRise) bool) {
	m.rises = slices.DeleteFunc(m.rises, func(rise *requestRise) bool {
		if !isFinal(rise) {
			return false
		}
		sample := rise.getSample()
		if !rise.isUndisturbed {
			m.samples = append(m.samples, sample)
		} else if sample > 0 {
			// With a sample of 0, every controller has stalled.
			m.undisturbedSamples = append(m.undisturbedSamples, sample)
		}
		return true
	})
}

// measureShedding runs at the end of the present slot, before that slot joins m.open.
func (m *meter) measureShedding(healthy *bitset.BitSet, records []history.Record) {
	shed, epoch := &m.shed, m.epochs.GetDecidingEpoch(m.presentSlot)
	if !shed.endSlot(m.presentSlot, epoch, healthy, records) || !m.header.IsMeasured(m.firstSlot, m.presentSlot) || shed.confirmedKilowatts <= m.getDecidedOutput() {
		return
	}
	shed.startRise(m.presentSlot, healthy.Clone(), records)
	if m.header.HasHostStalls {
		rise := shed.startRise(m.presentSlot, healthy.Difference(m.disturbed), records)
		rise.isUndisturbed = true
		// A controller can have stalled after it applied this slot with a lower output.
		rise.waiting.InPlaceDifference(m.listStalledControllers(m.presentSlot))
	}
}

// startRise takes the records of slot, and owns waiting.
func (m *shedMeter) startRise(slot model.Slot, waiting *bitset.BitSet, records []history.Record) *requestRise {
	rise := &requestRise{kilowatts: m.confirmedKilowatts, slot: slot, waiting: waiting}
	for index := range records {
		if records[index].Kind == history.KindApplied {
			rise.addRecord(&records[index])
		}
	}
	m.rises = append(m.rises, rise)
	return rise
}

// getDecidedOutput returns the output of the newest slot that has ended and has one.
func (m *meter) getDecidedOutput() uint32 {
	for _, slot := range slices.Backward(m.open) {
		if slot.result.HasOutput {
			return slot.result.OutputKilowatts
		}
	}
	for index := len(m.rows) - 1; index >= 0; index-- {
		if m.rows[index].HasOutput {
			return m.rows[index].OutputKilowatts
		}
	}
	return m.initialOutput.Decision.OutputKilowatts
}
