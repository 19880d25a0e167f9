// Package history defines the records that the simulator and real controllers
// emit, and stores them in a compact file that is sufficient to check a run.
package history

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Resolution is the precision with which times are stored and checked.
const Resolution = time.Microsecond

// Kind selects the fields of a Record. The values are part of the file format.
type Kind uint8

// Record kinds, with the fields that each sets besides At and Controller.
const (
	// KindProposed to KindCounts are the engine events of the same names; see ConvertEvent.
	KindProposed Kind = iota + 1
	KindDecided
	KindKnown
	KindApplied
	KindOutputCurrent
	KindLease
	KindFenced
	KindCounts
	// KindTraffic: Traffic is what the controller's link carried in Slot. A
	// driver emits one per running controller soon after each slot's end, and
	// the simulator also at a kill. Records of one controller and slot add up.
	KindTraffic
	// KindStarted: a controller process starts, for the first time or after a
	// kill, whose fault this ends. It precedes the process's other records.
	KindStarted
	// KindExited: a controller process ended although no fault demanded it.
	// The controller still counts as healthy. Omit it at the end of a run.
	KindExited
	// KindFaultStarted: Fault hits the controller. Until is At plus the
	// scheduled duration, or model.Never. A partition has one record per target.
	KindFaultStarted
	// KindFaultEnded: one earlier Fault of the controller was undone. It is optional for FaultKill.
	KindFaultEnded
	// KindMeasurementStarted: Slot is measured slot 0. At is not after the slot's start.
	KindMeasurementStarted
	// KindReadBack: after the run, the controller's store holds Decision for Slot.
	KindReadBack
	// KindReadBackDone: every measured slot that any running controller holds
	// has at least one KindReadBack record. A reported decision without one is lost.
	KindReadBackDone
	// KindStealTime: StealTime is the CPU time, summed over all cores, that the
	// hypervisor withheld from the controller's host in Slot. Each launcher emits one per slot.
	KindStealTime

	kindCount
)

// IsEngineEvent reports whether the kind comes from the engine. One
// controller's engine events must reach a recorder in the order of emission.
func (k Kind) IsEngineEvent() bool { return k >= KindProposed && k <= KindCounts }

// Fault classifies an executed fault. The values are part of the file format.
type Fault uint8

// Faults. Those up to FaultClock make a controller unhealthy.
const (
	// FaultKill includes power loss and each kill of a coordinator chain.
	FaultKill Fault = iota + 1
	FaultPause
	FaultIsolate
	FaultPartition
	// FaultClock is a clock step, or drift beyond the clock error bound.
	FaultClock
	// FaultDisk is a slow, failing, full or corrupted disk. It lasts as long as its effect.
	FaultDisk
	// FaultLink is a loss burst, reordering or other extra delay.
	FaultLink

	// FaultLimit is greater than every Fault.
	FaultLimit
)

// AffectsHealth reports whether the fault makes its target unhealthy.
func (f Fault) AffectsHealth() bool { return f >= FaultKill && f <= FaultClock }

// Traffic is measured below the engine, at one controller's link. A sent
// datagram belongs to the slot of the Instant of the engine call that emitted it.
type Traffic struct {
	// SentDatagrams and SentBytes were offered to the egress, dropped ones
	// included. SentBytes includes model.HeaderOverheadBytes per datagram.
	SentDatagrams uint32 `json:"sent_datagrams"`
	SentBytes     uint32 `json:"sent_bytes"`
	// IngressDatagrams were offered to the ingress, dropped ones included.
	IngressDatagrams uint32 `json:"ingress_datagrams"`
	// LostDatagrams were dropped in either direction by loss, a cut, a full
	// queue or the budget. Datagrams to a dead controller do not count.
	LostDatagrams uint32 `json:"lost_datagrams"`
	// HostDelay is the longest delay that a real host added: a late timer or
	// datagram, or an fsync. It is 0 in the simulator.
	HostDelay time.Duration `json:"host_delay_ns"`
}

// Record is one fact about a run. At and Until are true host times since the
// Unix epoch, free of any clock fault that the lab injected.
type Record struct {
	Kind       Kind
	Fault      Fault
	Depth      uint8
	Hops       uint8
	Controller model.NodeID
	At         time.Duration
	Until      time.Duration
	Slot       model.Slot
	Decision   model.Decision
	Counts     model.Counts
	Traffic    Traffic
	StealTime  time.Duration
	// Excluded is ascending and immutable. Records share it.
	Excluded []model.NodeID
}

var kindsByEvent = [...]Kind{
	model.EventProposed:      KindProposed,
	model.EventDecided:       KindDecided,
	model.EventKnown:         KindKnown,
	model.EventApplied:       KindApplied,
	model.EventOutputCurrent: KindOutputCurrent,
	model.EventLease:         KindLease,
	model.EventFenced:        KindFenced,
	model.EventCounts:        KindCounts,
}

// ConvertEvent returns the record of an engine event, or false for an event
// that histories omit. trueNow holds the engine's monotonic time and the true
// host time of one instant, without any injected clock step.
func ConvertEvent(controller model.NodeID, event *model.Event, trueNow model.Instant) (Record, bool) {
	if int(event.Kind) >= len(kindsByEvent) || kindsByEvent[event.Kind] == 0 {
		return Record{}, false
	}
	offset := trueNow.Wall - trueNow.Monotonic
	record := Record{
		Kind: kindsByEvent[event.Kind], Controller: controller, At: event.At + offset, Slot: event.Slot,
		Depth: event.Depth, Hops: event.Hops, Decision: event.Decision, Counts: event.Counts, Excluded: event.Excluded,
	}
	if record.Kind == KindLease || record.Kind == KindOutputCurrent {
		record.Until = event.Until + offset
	}
	return record, true
}
