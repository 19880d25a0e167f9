package history

import (
	"encoding/json"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var kindNames = [kindCount]string{
	KindProposed: "proposed", KindDecided: "decided", KindKnown: "known", KindApplied: "applied",
	KindOutputCurrent: "output_current", KindLease: "lease", KindFenced: "fenced", KindCounts: "counts",
	KindTraffic: "traffic", KindStarted: "started", KindExited: "exited",
	KindFaultStarted: "fault_started", KindFaultEnded: "fault_ended",
	KindMeasurementStarted: "measurement_started", KindReadBack: "read_back", KindReadBackDone: "read_back_done",
	KindStealTime: "steal_time", KindOutputChanged: "output_changed", KindConflict: "conflict", KindCommandDone: "command_done",
	KindOutputRead: "output_read", KindRequested: "requested", KindCommandRequested: "command_requested", KindLinkChanged: "link_changed",
	KindProposalRefused: "proposal_refused", KindCommandSucceeded: "command_succeeded", KindRequestConfirmed: "request_confirmed",
	KindConfigurationRequested: "configuration_requested", KindConfigurationCommitted: "configuration_committed", KindConfigurationChanged: "configuration_changed",
	KindRequestProtected: "request_protected", KindFeederCommand: "feeder_command", KindFeederState: "feeder_state",
	KindHostStall: "host_stall", KindActionMark: "action_mark",
}

var faultNames = [FaultLimit]string{
	FaultKill: "kill", FaultPause: "pause", FaultIsolate: "isolate", FaultPartition: "partition",
	FaultClock: "clock", FaultDisk: "disk", FaultLink: "link", FaultPlannedAbsence: "planned_absence", FaultEmptyDisk: "empty_disk",
}

var commandNames = [...]string{
	model.CommandRelease: "release", model.CommandOrder: "order", model.CommandBlock: "block",
	model.CommandUnblock: "unblock", model.CommandReleaseAbsent: "release_absent",
}

func getName(names []string, index int) string {
	if index < len(names) {
		return names[index]
	}
	return strconv.Itoa(index)
}

func (k Kind) String() string { return getName(kindNames[:], int(k)) }

func (f Fault) String() string { return getName(faultNames[:], int(f)) }

type countsJSON struct {
	Datagrams uint32 `json:"datagrams"`
	Bytes     uint32 `json:"bytes"`
	Calls     uint32 `json:"calls"`
	Rounds    uint8  `json:"rounds"`
	Hops      uint8  `json:"hops"`
	Complete  bool   `json:"complete"`
}

type recordJSON struct {
	Kind       string         `json:"kind"`
	At         int64          `json:"at_us"`
	Controller model.NodeID   `json:"controller"`
	Slot       model.Slot     `json:"slot,omitzero"`
	SlotCount  int64          `json:"slot_count,omitzero"`
	Command    string         `json:"command,omitzero"`
	Until      int64          `json:"until_us,omitzero"`
	Fault      string         `json:"fault,omitzero"`
	Kilowatts  *uint32        `json:"setpoint_kw,omitzero"`
	Proposer   *model.NodeID  `json:"proposer,omitzero"`
	Output     *uint32        `json:"output_kw,omitzero"`
	Armed      bool           `json:"armed,omitzero"`
	Valid      bool           `json:"valid,omitzero"`
	Peer       *model.NodeID  `json:"peer,omitzero"`
	Link       LinkLimits     `json:"link,omitzero"`
	Round      uint8          `json:"round,omitzero"`
	Hops       uint8          `json:"hops,omitzero"`
	Depth      uint8          `json:"depth,omitzero"`
	Excluded   []model.NodeID `json:"excluded,omitempty"`
	Counts     countsJSON     `json:"counts,omitzero"`
	Traffic    Traffic        `json:"traffic,omitzero"`
	ClockStep  int64          `json:"clock_step_us,omitzero"`
	DriftPPM   uint32         `json:"clock_drift_ppm,omitzero"`
	StealTime  int64          `json:"steal_time_us,omitzero"`

	Feeder            *Feeder                 `json:"feeder,omitzero"`
	MissingCount      *uint16                 `json:"missing_count,omitzero"`
	WindowOffset      int                     `json:"window_offset,omitzero"`
	WindowCount       int                     `json:"window_count,omitzero"`
	SourceIndex       uint8                   `json:"source_index,omitzero"`
	Epoch             uint32                  `json:"epoch,omitzero"`
	ClusterDigest     uint32                  `json:"cluster_digest,omitzero"`
	ConfigurationHash model.ConfigurationHash `json:"configuration_hash,omitzero,string"`
}

// EncodeJSON returns the record as one JSON object, without its unset fields.
func (r *Record) EncodeJSON() ([]byte, error) {
	encoded := recordJSON{
		Kind: r.Kind.String(), At: r.At.Microseconds(), Controller: r.Controller, Slot: r.Slot, Fault: r.Fault.String(),
		Round: r.Decision.Round, Hops: r.Hops, Depth: r.Depth, Excluded: r.Excluded, Counts: countsJSON(r.Counts), Traffic: r.Traffic,
		StealTime: r.StealTime.Microseconds(), Armed: r.Armed, Valid: r.Valid, Link: r.Link,
		ClockStep: r.ClockStep.Microseconds(), DriftPPM: r.ClockDriftPPM, SlotCount: r.SlotCount, Command: getName(commandNames[:], int(r.Command)),
		Epoch: r.Epoch, ClusterDigest: r.ClusterDigest, ConfigurationHash: r.ConfigurationHash, SourceIndex: r.SourceIndex,
		WindowOffset: r.Window.Offset, WindowCount: r.Window.Count,
	}
	if r.Kind == KindFeederCommand || r.Kind == KindFeederState {
		encoded.Feeder = &r.Feeder
	}
	if r.Kind == KindActionMark {
		encoded.MissingCount = &r.MissingCount
	}
	if r.Until != model.Never {
		encoded.Until = r.Until.Microseconds()
	}
	if r.Decision.Present {
		encoded.Kilowatts, encoded.Proposer = &r.Decision.Kilowatts, &r.Decision.Proposer
	}
	if r.Decision.HasOutput || r.Kind == KindOutputChanged || r.Kind == KindOutputRead {
		encoded.Output = &r.Decision.OutputKilowatts
	}
	if r.Kind == KindConflict || r.Command == model.CommandBlock || r.Command == model.CommandUnblock {
		encoded.Peer = &r.Peer
	}
	return json.Marshal(encoded)
}
