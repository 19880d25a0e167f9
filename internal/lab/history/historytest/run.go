// Package historytest builds synthetic histories that keep every promise, for tests to alter.
package historytest

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The schedule of a synthetic slot. Controller i acts i*Stagger after each offset.
const (
	// FirstSlot is measured slot 0.
	FirstSlot = model.Slot(7_000_000_000)
	// MarginSlots precede and follow the measured slots.
	MarginSlots = 8

	DecisionOffset = 80 * time.Millisecond
	Depth1Offset   = 170 * time.Millisecond
	Depth2Offset   = 420 * time.Millisecond
	LeaseOffset    = 400 * time.Millisecond
	Stagger        = 10 * time.Microsecond

	// SentDatagrams is each controller's traffic in each slot.
	SentDatagrams = 4
	datagramBytes = 60
)

// Run is a header and its records, in any order.
type Run struct {
	Header  history.Header
	Records []history.Record
}

// GetTime returns the time at an offset from the start of a measured slot.
func GetTime(slotIndex int, offset time.Duration) time.Duration {
	return (FirstSlot + model.Slot(slotIndex)).GetStart() + offset
}

// GetProposal returns a controller's proposal for a measured slot. The highest ID wins.
func GetProposal(slotIndex int, id model.NodeID) model.Proposal {
	return model.Proposal{Kilowatts: uint32(1000*(slotIndex+MarginSlots+1) + int(id)), Proposer: id, Present: true}
}

// NewRun returns a simulated run of depth 2 without faults.
func NewRun(controllerCount, maxFaults, slotCount int) *Run {
	run := &Run{Header: history.Header{
		Name: "synthetic", Cluster: model.NewCluster(controllerCount, maxFaults, 1), SlotCount: int64(slotCount), Simulated: true,
	}}
	run.Add(history.Record{Kind: history.KindMeasurementStarted, At: GetTime(-1, 0), Slot: FirstSlot})
	for id := range model.NodeID(controllerCount) {
		run.Add(history.Record{Kind: history.KindStarted, Controller: id, At: GetTime(-MarginSlots-1, 0)})
	}
	for index := -MarginSlots; index < slotCount+MarginSlots; index++ {
		for id := range model.NodeID(controllerCount) {
			run.addSlot(index, id)
		}
	}
	return run
}

func (r *Run) addSlot(index int, id model.NodeID) {
	size := uint32(r.Header.Cluster.GetSize())
	decision := model.Decision{Proposal: GetProposal(index, model.NodeID(size-1)), Round: 2, HasOutput: true}
	decision.OutputKilowatts = decision.Kilowatts
	counts := model.Counts{Datagrams: size * SentDatagrams, Bytes: size * SentDatagrams * datagramBytes, Calls: size * 3, Rounds: 2, Hops: 5, Complete: true}
	traffic := history.Traffic{SentDatagrams: SentDatagrams, SentBytes: SentDatagrams * datagramBytes, IngressDatagrams: SentDatagrams, IngressBytes: SentDatagrams * datagramBytes}
	delay := time.Duration(id) * Stagger
	for _, record := range []history.Record{
		{Kind: history.KindProposed, Decision: model.Decision{Proposal: GetProposal(index, id)}},
		{Kind: history.KindDecided, At: DecisionOffset + delay, Decision: decision, Hops: 5},
		{Kind: history.KindLease, At: DecisionOffset + delay, Until: GetTime(index, LeaseOffset)},
		{Kind: history.KindKnown, At: Depth1Offset + delay, Depth: 1},
		{Kind: history.KindApplied, At: model.SlotDuration, Decision: decision},
		{Kind: history.KindOutputCurrent, At: model.SlotDuration, Until: GetTime(index+2, 0)},
		{Kind: history.KindTraffic, At: model.SlotDuration, Traffic: traffic},
		{Kind: history.KindKnown, At: Depth2Offset + delay, Depth: 2},
		{Kind: history.KindCounts, At: Depth2Offset + delay, Counts: counts},
	} {
		record.Controller, record.Slot, record.At = id, FirstSlot+model.Slot(index), GetTime(index, record.At)
		r.Add(record)
	}
}

// Add appends records.
func (r *Run) Add(records ...history.Record) { r.Records = append(r.Records, records...) }

// Filter selects records.
type Filter func(*history.Record) bool

// Match selects the records of one kind and measured slot, of the given controllers or else of all.
func Match(kind history.Kind, slotIndex int, ids ...model.NodeID) Filter {
	return func(record *history.Record) bool {
		return record.Kind == kind && record.Slot == FirstSlot+model.Slot(slotIndex) && (len(ids) == 0 || slices.Contains(ids, record.Controller))
	}
}

// MatchMarks is Match for the marks of one depth.
func MatchMarks(depth uint8, slotIndex int, ids ...model.NodeID) Filter {
	isKnown := Match(history.KindKnown, slotIndex, ids...)
	return func(record *history.Record) bool { return isKnown(record) && record.Depth == depth }
}

// MatchPeriod selects what a controller's process emits after start and before end.
func MatchPeriod(id model.NodeID, start, end time.Duration) Filter {
	return func(record *history.Record) bool {
		return record.Controller == id && record.Kind <= history.KindTraffic && record.At > start && record.At < end
	}
}

// Edit changes the selected records. It panics if there are none, which would make a test vacuous.
func (r *Run) Edit(isSelected Filter, edit func(*history.Record)) {
	editCount := 0
	for index := range r.Records {
		if isSelected(&r.Records[index]) {
			edit(&r.Records[index])
			editCount++
		}
	}
	if editCount == 0 {
		panic("historytest: the filter selects no record")
	}
}

// Remove deletes the selected records.
func (r *Run) Remove(filters ...Filter) {
	for _, isSelected := range filters {
		r.Edit(isSelected, func(record *history.Record) { record.Kind = 0 })
	}
	r.Records = slices.DeleteFunc(r.Records, func(record history.Record) bool { return record.Kind == 0 })
}

// SetTime moves the selected records to one instant.
func (r *Run) SetTime(isSelected Filter, at time.Duration) {
	r.Edit(isSelected, func(record *history.Record) { record.At = at })
}

// ReplaceWithActionMarks turns the slot's marks of depth 1 into action marks for the slot's end.
func (r *Run) ReplaceWithActionMarks(slotIndex int, missingCount uint16) {
	r.Edit(MatchMarks(1, slotIndex), func(record *history.Record) {
		record.Kind, record.Depth, record.Excluded = history.KindActionMark, 0, nil
		record.MissingCount, record.Until = missingCount, GetTime(slotIndex+1, 0)
	})
}

// AddFault records a fault from start to end, which can be model.Never. It changes no other record.
func (r *Run) AddFault(fault history.Fault, id model.NodeID, start, end time.Duration) {
	r.Add(history.Record{Kind: history.KindFaultStarted, Fault: fault, Controller: id, At: start, Until: end})
	switch {
	case end == model.Never:
	case fault == history.FaultKill:
		r.Add(history.Record{Kind: history.KindStarted, Controller: id, At: end})
	default:
		r.Add(history.Record{Kind: history.KindFaultEnded, Fault: fault, Controller: id, At: end})
	}
}

// Kill ends a controller permanently. Later marks and the rosters of later slots count it out, and later counts leave it out.
// The winning proposer must stay up.
func (r *Run) Kill(id model.NodeID, at time.Duration) {
	r.Remove(MatchPeriod(id, at, model.Never))
	r.AddFault(history.FaultKill, id, at, model.Never)
	r.Edit(func(record *history.Record) bool { return record.At > at }, func(record *history.Record) {
		isUncounted := record.Kind == history.KindCounts
		if isUncounted {
			record.Counts.Complete = false
			record.Counts.Datagrams -= SentDatagrams
			record.Counts.Bytes -= SentDatagrams * datagramBytes
		}
		if isUncounted || record.Kind == history.KindKnown || record.Kind == history.KindDecided && record.Slot > model.GetSlot(at) {
			record.Excluded = slices.Sorted(slices.Values(append([]model.NodeID{id}, record.Excluded...)))
		}
	})
}

// GetSorted returns the records in time order.
func (r *Run) GetSorted() []history.Record {
	return slices.SortedStableFunc(slices.Values(r.Records), func(a, b history.Record) int { return cmp.Compare(a.At, b.At) })
}

// GetInterleaved returns the records as separate streams deliver them: each
// controller's in order, and delayed by its own random time up to maxDelay.
func (r *Run) GetInterleaved(seed uint64, maxDelay time.Duration) []history.Record {
	random, delays := rand.New(rand.NewPCG(seed, 0)), make([]time.Duration, r.Header.Cluster.GetSize())
	for id := range delays {
		delays[id] = time.Duration(random.Int64N(int64(maxDelay)))
	}
	records := r.GetSorted()
	slices.SortStableFunc(records, func(a, b history.Record) int {
		return cmp.Compare(a.At+delays[a.Controller], b.At+delays[b.Controller])
	})
	return records
}
