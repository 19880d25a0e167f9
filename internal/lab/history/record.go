// Package history defines the records that the simulator and real controllers
// emit, and stores them in a compact file that is sufficient to check a run.
package history

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Resolution is the precision with which times are stored and checked.
const Resolution = time.Microsecond

// MinStallDuration is the host delay from which a controller counts as disturbed by its host.
const MinStallDuration = 20 * time.Millisecond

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
	// Fault is FaultDisk or FaultEmptyDisk if it starts with an old or an empty disk in place of its own.
	KindStarted
	// KindExited: a controller process ended although no fault demanded it.
	// The controller still counts as healthy. Omit it at the end of a run.
	KindExited
	// KindFaultStarted: Fault hits the controller. Until is At plus the
	// scheduled duration, or model.Never. A partition has one record per target.
	// ClockStep, also in KindFaultEnded, is the size of a clock step. It is 0 for drift, and before format 4.
	// ClockDriftPPM is the magnitude of a drift, rounded up, or 0 if only Header.ClockDriftPPM bounds it.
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
	// KindOutputChanged is the engine event: from At on, a read returns Decision.OutputKilowatts, from Slot, with Armed and Valid.
	KindOutputChanged
	// KindConflict is the engine event: Peer stated Decision for Slot.
	KindConflict
	// KindCommandDone is the engine event: the decision of Slot reflects a command that this controller took.
	KindCommandDone
	// KindOutputRead: a client's read returned the fields of KindOutputChanged.
	KindOutputRead
	// KindRequested: the controller accepted a request; see NewProposalRecord and NewWithdrawalRecord.
	KindRequested
	// KindCommandRequested: the controller was given a command; see NewCommandRecord. It precedes the KindCommandDone record.
	KindCommandRequested
	// KindLinkChanged: the controller's real link has the limits Link from At on.
	KindLinkChanged
	// KindProposalRefused: the controller could not deliver a client's proposal for Slot; see NewRefusalRecord.
	KindProposalRefused
	// KindCommandSucceeded: the controller told its client that the decision of Slot reflects a command; see NewCommandSuccessRecord.
	KindCommandSucceeded
	// KindConfigurationRequested: an operator is about to apply the cluster file ClusterDigest at the controller.
	KindConfigurationRequested
	// KindConfigurationCommitted: the controller has learned that Epoch begins with Slot, and has ConfigurationHash and the cluster file ClusterDigest.
	// Excluded is empty, or the committee if that has substitutes.
	KindConfigurationCommitted
	// KindConfigurationChanged adds to KindConfigurationCommitted that the epoch is now in force at the controller.
	KindConfigurationChanged
	// KindRequestConfirmed: the controller told its client that a request has succeeded; see NewConfirmationRecord. Formats before 5 lack it.
	KindRequestConfirmed
	// KindRequestProtected is KindRequestConfirmed for a reply by Modbus or IEC 104, which promises only that no fault
	// loses the new value. Formats before 6 lack it.
	KindRequestProtected
	// KindFeederCommand is the engine event: Feeder has a new command, under the applied Slot. Formats before 6 lack it.
	KindFeederCommand
	// KindFeederState: from At on, Feeder is the state of the equipment. Formats before 6 lack it. Until is model.Never
	// while the controller cannot act on the site's feeders, because its gateway is silent or it lacks its inhibits.
	KindFeederState
	// KindHostStall: the host delays the controller; see NewHostStallRecord. Formats before 7 lack it.
	KindHostStall
	// KindActionMark is the engine event: Slot has depth 1, by a certificate that names no controller and lacks
	// MissingCount acknowledgements. Until is the instant from which it is applied. Formats before 7 lack it.
	KindActionMark

	kindCount
)

// IsEngineEvent reports whether the kind comes from the engine. One
// controller's engine events must reach a recorder in the order of emission.
func (k Kind) IsEngineEvent() bool {
	return k >= KindProposed && k <= KindCounts || k >= KindOutputChanged && k <= KindCommandDone ||
		k == KindConfigurationCommitted || k == KindConfigurationChanged || k == KindFeederCommand || k == KindActionMark
}

// Fault classifies an executed fault. The values are part of the file format.
type Fault uint8

// Faults.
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
	// FaultPlannedAbsence is maintenance, or the time from SIGTERM to the exit, which is a FaultKill.
	FaultPlannedAbsence
	// FaultEmptyDisk occurs only in KindStarted. Formats before 5 have FaultDisk instead.
	FaultEmptyDisk

	// FaultLimit is greater than every Fault.
	FaultLimit
)

// AffectsHealth reports whether the fault makes its target unhealthy.
func (f Fault) AffectsHealth() bool {
	return f >= FaultKill && f <= FaultClock || f == FaultPlannedAbsence
}

// Traffic is measured below the engine, at one controller's link. A sent
// datagram belongs to the slot of the Instant of the engine call that emitted it.
type Traffic struct {
	// SentDatagrams and SentBytes were offered to the egress, dropped ones
	// included. SentBytes includes model.HeaderOverheadBytes per datagram.
	SentDatagrams uint32 `json:"sent_datagrams"`
	SentBytes     uint32 `json:"sent_bytes"`
	// SentOffers are those of SentDatagrams that carry proposals toward the coordinators. Formats 2 and 3 lack them.
	SentOffers uint32 `json:"sent_offers"`
	// IngressDatagrams and IngressBytes are the same for the ingress. Format 2 has no IngressBytes.
	IngressDatagrams uint32 `json:"ingress_datagrams"`
	IngressBytes     uint32 `json:"ingress_bytes"`
	// LostDatagrams were dropped in either direction by loss, a cut, a full
	// queue or the budget. Datagrams to a dead controller do not count.
	LostDatagrams uint32 `json:"lost_datagrams"`
	// HostDelay is the longest delay that a real host added: a late timer or
	// datagram, or an fsync. The simulator has only the delays that its scenario models.
	HostDelay time.Duration `json:"host_delay_ns"`
	// QueueDelay is the longest time that a datagram spent in the egress or in the ingress. Formats 2 and 3 lack it.
	QueueDelay time.Duration `json:"queue_delay_ns"`
}

// AddSent counts a datagram that was offered to the egress.
func (t *Traffic) AddSent(payload []byte) {
	t.SentDatagrams++
	t.SentBytes += uint32(len(payload) + model.HeaderOverheadBytes)
	if wire.IsOffer(payload) {
		t.SentOffers++
	}
}

// Record is one fact about a run. At and Until are true host times since the
// Unix epoch, free of any clock fault that the lab injected.
type Record struct {
	Kind             Kind
	Fault            Fault
	Command          model.CommandKind
	Depth            uint8
	Hops             uint8
	Armed, Valid     bool
	Controller, Peer model.NodeID
	ClockDriftPPM    uint32
	At               time.Duration
	Until            time.Duration
	Slot             model.Slot
	SlotCount        int64
	Decision         model.Decision
	Counts           model.Counts
	Traffic          Traffic
	StealTime        time.Duration
	ClockStep        time.Duration
	Link             LinkLimits
	Feeder           Feeder
	// Window is that of KindApplied.
	Window model.FeederWindow
	// SourceIndex tells the sources of a controller's requests apart. It is 0 before format 6.
	SourceIndex uint8
	// MissingCount is that of KindActionMark.
	MissingCount uint16
	// Epoch is that of the event; see model.Event. It is 0 if that is unknown, and before format 4.
	Epoch, ClusterDigest uint32
	ConfigurationHash    model.ConfigurationHash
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
	model.EventOutputChanged: KindOutputChanged,
	model.EventConflict:      KindConflict,
	model.EventCommandDone:   KindCommandDone,
	model.EventFeederCommand: KindFeederCommand,
	model.EventActionMark:    KindActionMark,

	model.EventConfigurationChanged: KindConfigurationChanged,
	model.EventConfigurationStored:  KindConfigurationCommitted,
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
		Depth: event.Depth, Hops: event.Hops, Decision: event.Decision, Counts: event.Counts, Excluded: event.Excluded, Epoch: event.Epoch,
	}
	switch record.Kind {
	case KindLease, KindOutputCurrent:
		record.Until = event.Until + offset
	case KindDecided, KindApplied:
		// Until is the agreed due time, which no clock fault shifts. Formats before 6 lack it.
		record.Until, record.Window = event.DueAt, event.Window
	case KindActionMark:
		record.Depth, record.Until, record.MissingCount = 0, event.DueAt, event.MissingCount
	case KindFeederCommand:
		change := event.Feeder
		record.Feeder = Feeder{Point: change.Point, Command: change.Command, Kilowatts: int32(change.Kilowatts)}
	case KindOutputChanged:
		record.SetOutput(&event.Output)
	case KindConflict:
		record.Peer = event.Peer
	case KindCommandDone:
		return record, event.Configuration == nil
	case KindConfigurationCommitted, KindConfigurationChanged:
		configuration := event.Configuration
		if !configuration.IsCommitted {
			return Record{}, false
		}
		record.Epoch, record.Slot, record.ConfigurationHash = configuration.Epoch, configuration.StartSlot, configuration.Hash
		record.ClusterDigest = getClusterDigest(configuration)
		if len(configuration.Cluster.Substitutions) > 0 {
			record.Excluded = slices.Sorted(slices.Values(configuration.Cluster.Committee))
		}
	default:
	}
	return record, true
}

// GetMarkedDepth returns the depth of a mark of either kind, and 0 for any other record.
func (r *Record) GetMarkedDepth() int {
	switch r.Kind {
	case KindKnown:
		return int(r.Depth)
	case KindActionMark:
		return 1
	default:
		return 0
	}
}

// SetOutput sets the fields of KindOutputChanged and KindOutputRead.
func (r *Record) SetOutput(output *model.Actuation) {
	r.Slot, r.Decision.OutputKilowatts, r.Armed, r.Valid = output.Slot, output.Kilowatts, output.Armed, output.Valid
}

// NewProposalRecord returns the KindRequested record of a proposal that stands from firstSlot, without At and
// Controller. SlotCount is its lifetime, or 0 if format 3 has not stored that. Until is the end of its hold.
// A run whose holds all last one slot need not record its proposals.
func NewProposalRecord(request *model.ProposalRequest, firstSlot, lastSlot model.Slot) Record {
	record := Record{Kind: KindRequested, Slot: firstSlot, SlotCount: int64(lastSlot-firstSlot) + 1, Until: (lastSlot + 1).GetStart()}
	record.Decision.Proposal = model.Proposal{Kilowatts: request.Kilowatts, Present: true}
	if request.HoldsUntilLowered {
		record.Until = model.Never
	}
	return record
}

// NewRefusalRecord returns a KindProposalRefused record without At and Controller. The client's request stands for
// slotCount slots, unless it writes again. Formats before 7 lack kilowatts and slotCount.
func NewRefusalRecord(slot model.Slot, kilowatts uint32, slotCount int64) Record {
	proposal := model.Proposal{Kilowatts: kilowatts, Present: true}
	return Record{Kind: KindProposalRefused, Slot: slot, SlotCount: slotCount, Decision: model.Decision{Proposal: proposal}}
}

// NewHostStallRecord returns the KindHostStall record, without At, of a delay of at least MinStallDuration.
// The simulator records each stall at its start. A real host records only the first of each slot, at its end.
func NewHostStallRecord(controller model.NodeID, end, delay time.Duration) Record {
	return Record{Kind: KindHostStall, Controller: controller, Until: end, Traffic: Traffic{HostDelay: delay}}
}

// NewCommandRecord returns the KindCommandRequested record of a command, without At and Controller.
// Slot is the command's, or 0. Peer is the target of a block or unblock. Decision.Kilowatts and SlotCount are those of an order.
func NewCommandRecord(command *model.Command) Record {
	record := Record{Kind: KindCommandRequested, Command: command.Kind, Slot: command.Slot, Peer: command.Target, SlotCount: command.SlotCount}
	record.Decision.Proposal = model.Proposal{Kilowatts: command.Kilowatts, Present: command.Kind == model.CommandOrder}
	return record
}

// NewCommandSuccessRecord returns a KindCommandSucceeded record without At. It has the fields of request, whose At is its Until.
func NewCommandSuccessRecord(request *Record, slot model.Slot) Record {
	record := *request
	record.Kind, record.Slot, record.At, record.Until = KindCommandSucceeded, slot, 0, request.At
	return record
}

// IsSuccessOf reports whether a KindCommandSucceeded record belongs to a KindCommandRequested record.
func (r *Record) IsSuccessOf(request *Record) bool {
	return r.Controller == request.Controller && r.Until.Truncate(Resolution) == request.At.Truncate(Resolution) &&
		r.Command == request.Command && r.Peer == request.Peer && r.Decision == request.Decision && r.SlotCount == request.SlotCount
}

// NewWithdrawalRecord returns the KindRequested record that ends a controller's proposal after lastSlot.
func NewWithdrawalRecord(lastSlot model.Slot) Record {
	return Record{Kind: KindRequested, Slot: lastSlot + 1}
}

// NewConfirmationRecord returns the KindRequestConfirmed record of request, without At. Its Until is the At of request.
func NewConfirmationRecord(request *Record) Record {
	return Record{Kind: KindRequestConfirmed, Controller: request.Controller, SourceIndex: request.SourceIndex, Until: request.At}
}
