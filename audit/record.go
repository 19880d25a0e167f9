package main

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Instant is the host's wall clock as an offset from the Unix epoch. A controller shares that clock, except during a faultClock.
type Instant = time.Duration

// Slot is Unix milliseconds divided by 250.
type Slot int64

const (
	slotLength     = 250 * time.Millisecond
	knowledgeDepth = 2
	recordVersion  = 8
	never          = Instant(math.MaxInt64 / 2) // Halved so that adding a duration cannot overflow.
	noProcess      = -1
)

func getNow() Instant              { return Instant(time.Now().UnixNano()) }
func getSlot(at Instant) Slot      { return Slot(at / slotLength) }
func (s Slot) getStart() Instant   { return Instant(s) * slotLength }
func sleepUntil(deadline Instant)  { time.Sleep(deadline - getNow()) }
func formatTime(at Instant) string { return time.Unix(0, int64(at)).UTC().Format("15:04:05.000000") }

// Record holds what the audit did and what the controllers replied. The checks read nothing else.
type Record struct {
	Version int
	Seed    uint64
	// ControllerCount includes the AddedCount sites that changes have added, and the removed ones.
	ControllerCount, AddedCount int
	// The next five fields describe epoch 1.
	InitialCluster    model.Cluster
	MaxFaults         int
	ConfirmationCount int
	Acceptors         []int
	// SlowControllers have a declared slow link throughout.
	SlowControllers []int
	// Start and End bound the time under load. Start is the instant at which every controller was first live.
	Start, End Instant
	Steps      []Step
	Processes  []*Process
	Faults     []Fault
	// Absences are planned. Each exempts its controller as a fault does, but leaves the slot fault-free for all others.
	Absences    []Fault
	Commands    []Command
	Changes     []Change
	LaterEpochs []Epoch
	// ExcludedLists has each distinct list of excluded or uncounted controllers.
	ExcludedLists [][]int
	// Traffic has the datagrams that the kernel sent, by slot and by the controller that owns the source port.
	Traffic map[Slot]map[int]Traffic
	// BoundaryOffsets has, by slot and by sender, the time from the slot's start to the nearest datagram that the kernel sent within half a slot of it.
	BoundaryOffsets map[Slot]map[int]time.Duration
	// Coordinators has the holders of that role in each slot, as one controller reported them.
	Coordinators map[Slot][]int
	// HostLag is the longest timer delay that the audit itself had in each slot.
	HostLag map[Slot]time.Duration
	// Errors lists the reasons for which the record is incomplete.
	Errors []string
}

func (r *Record) getInitialCount() int { return r.ControllerCount - r.AddedCount }

// getMaxExcluded returns the value that init writes, which no step changes.
func (r *Record) getMaxExcluded() int { return min(2*r.MaxFaults, (r.getInitialCount()-1)/2) }

// Step is one executed entry of the fault schedule.
type Step struct {
	Name  string
	Start Instant
}

// Disk is the state of the data directory with which a process started.
type Disk string

const (
	diskKept    Disk = "kept"
	diskEmpty   Disk = "empty"
	diskOld     Disk = "old"
	diskCorrupt Disk = "corrupt"
)

// Process is one run of one controller.
type Process struct {
	Controller int
	Disk       Disk
	// Parent indexes the process that last wrote the data directory, or is noProcess.
	Parent int
	// Started precedes the start, Killed precedes the SIGKILL, and Exited follows the exit. The last two are never while the process runs.
	Started, Killed, Exited Instant
	Events                  []Event
	Statuses                []Status
	Reads                   []Read
	// RefusedProposals were answered with "nothing changed", and Proposals are all others.
	Proposals, RefusedProposals []Proposal
	// BadRequests, Resumptions, Mistakes and Operations have the requests whose replies the documentation fixes.
	BadRequests, Resumptions, Mistakes, Operations, Revocations []Probe
}

// getLastEventTime returns Started if the process sent no event.
func (p *Process) getLastEventTime() Instant {
	if len(p.Events) == 0 {
		return p.Started
	}
	return p.Events[len(p.Events)-1].At
}

// Outcome is the result of a slot. The zero value is pending.
type Outcome struct {
	Decided, Refused  bool
	SetpointKilowatts int64
	Proposer          int
}

func (o Outcome) isKnown() bool { return o.Decided || o.Refused }

// EventType is the type of a server-sent event.
type EventType uint8

const (
	eventOutcome EventType = iota
	eventKnown
	eventApplied
	eventLive
	eventFenced
	eventCertified
)

// Event is a server-sent event. Excluded indexes Record.ExcludedLists.
type Event struct {
	Type                   EventType
	At                     Instant
	Slot                   Slot
	Outcome                Outcome
	Round, Depth, Excluded int
	// MissingCount belongs to eventCertified, which has depth 1.
	MissingCount int
}

// Source is the request that a Status answers.
type Source string

const (
	sourceStatus Source = "/v1/status"
	sourceModbus Source = "Modbus"
	sourceHealth Source = "/healthz"
)

// Status is a controller's state, computed between Earliest and Received.
type Status struct {
	Source             Source
	Earliest, Received Instant
	AfterPause, Live   bool
	// sourceHealth does not report these fields, and sourceModbus reports Slot only if HasOutput.
	Armed, Valid, HasOutput bool
	Slot, OutputSlot        Slot
	SetpointKilowatts       int64
	OutputDepth             int
	// Only sourceStatus reports these fields.
	HasReason bool
	Epoch     int
	// IsSlowed means that the cluster schedules the controller's link as slower than declared.
	IsSlowed    bool
	ActionDelay Slot
	// Advance is by how much action_time_ms is shorter than ActionDelay.
	Advance       time.Duration
	Stride        Slot
	NewestDecided Slot
	ValidUntil    Instant
	SentDatagrams int64
	// IsStrideDeclared is set if stride_reason says that the declared links need Stride.
	IsStrideDeclared bool
}

func (s Status) getPeriod() interval { return interval{s.Earliest, s.Received} }

// Probe is a request with a known correct reply.
type Probe struct {
	Sent                      Instant
	Request, Expected, Actual string
}

// Counts is the cluster-wide cost of a slot.
type Counts struct {
	Datagrams, Bytes, Calls, Rounds, Hops int64
	Complete                              bool
}

// Read is one slot in a reply to GET /v1/slots or /v1/slots/{slot}. Final marks the last read of the audit.
type Read struct {
	Sent, Received                Instant
	Final, HasSetpoint, IsApplied bool
	Slot                          Slot
	Outcome                       Outcome
	HasOutput                     bool
	OutputKilowatts               int64
	Depth, Excluded, Uncounted    int
	// MissingCount is nil unless the only mark of the slot names nobody.
	MissingCount *int
	Epoch        int
	Counts       Counts
}

// Proposal is a PUT or DELETE of /v1/proposal, or a Modbus write. A process gets one at a time, and none after an unanswered one.
type Proposal struct {
	Sent, Received               Instant
	Withdrawal, Modbus, Answered bool
	SetpointKilowatts            int64
	SlotCount                    int
	// Unconfirmed adds to Answered that the reply was 504 or Modbus exception 11: the write is in force, but a crash can lose it.
	Unconfirmed bool
	// Such a reply, like any Modbus reply, names no slots, so these count from Sent.
	FirstSlot, LastSlot Slot
}

func (p *Proposal) isConfirmed() bool { return p.Answered && !p.Unconfirmed }

// FaultKind is what the audit did to a controller.
type FaultKind string

const (
	faultKill  FaultKind = "kill"
	faultPause FaultKind = "pause"
	// faultCut keeps a controller's datagrams from more controllers than a mark may count out, and usually theirs from it.
	faultCut FaultKind = "cut"
	// faultInboundCut drops only theirs, so the controller's proposals still arrive.
	faultInboundCut FaultKind = "inbound cut"
	faultSlow       FaultKind = "slow"
	// faultStride is the part of an overload from the repair of the links until the end of its stride.
	faultStride FaultKind = "stride"
	// faultClock is an offset above clockAllowance.
	faultClock     FaultKind = "clock"
	faultDuplicate FaultKind = "duplicate"
)

// Fault lasts from before its injection until its repair, such as the restart or SIGCONT.
type Fault struct {
	Controller int
	Kind       FaultKind
	Start, End Instant
	// The fault is certainly in force from InjectionDuration after Start until RepairDuration before End.
	InjectionDuration, RepairDuration time.Duration
	// IsClusterWide means that the cut separates every controller from every other.
	IsClusterWide bool
}

// newFault takes the periods within which the fault began and ended.
func newFault(controller int, kind FaultKind, injection, repair interval) Fault {
	return Fault{
		Controller: controller, Kind: kind, Start: injection.start, End: repair.end,
		InjectionDuration: injection.end - injection.start, RepairDuration: repair.end - repair.start,
	}
}

func (f Fault) isInForceThroughout(period interval) bool {
	return f.Start+f.InjectionDuration <= period.start && period.end <= f.End-f.RepairDuration
}

// Traffic is a number of UDP datagrams, and their size with the IP and UDP headers.
type Traffic struct{ Datagrams, Bytes int64 }

func addTraffic(a, b Traffic) Traffic { return Traffic{a.Datagrams + b.Datagrams, a.Bytes + b.Bytes} }

func (t Traffic) isAtMost(limit Traffic) bool {
	return t.Datagrams <= limit.Datagrams && t.Bytes <= limit.Bytes
}

func (c Counts) getTraffic() Traffic { return Traffic{c.Datagrams, c.Bytes} }

func writeRecord(path string, record *Record) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	return errors.Join(gob.NewEncoder(compressor).Encode(record), compressor.Close(), file.Close())
}

func readRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	record := &Record{}
	if err := gob.NewDecoder(decompressor).Decode(record); err != nil {
		return nil, err
	}
	if record.Version != recordVersion {
		return nil, fmt.Errorf("%s: version=%d, expected %d", path, record.Version, recordVersion)
	}
	return record, nil
}
