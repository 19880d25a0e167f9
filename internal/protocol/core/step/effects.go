package step

import (
	"net/netip"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Datagram is one authenticated UDP payload. The receiver of an Effects owns Payload.
type Datagram struct {
	To model.NodeID
	// Address is where the datagram goes if To is an edge site with a flow. Otherwise it is zero, and the driver chooses.
	Address netip.AddrPort
	// Slot is the slot whose budget and counts include the datagram.
	Slot    model.Slot
	Payload []byte
	// IsReply is set if the datagram starts no call.
	IsReply bool
	// QueueTime is how long after the engine call the timestamp assumes that the datagram leaves.
	QueueTime time.Duration
}

// Turn reports that the Datagrams of an Effects include a coordinator's broadcast.
type Turn struct {
	Slot model.Slot
	// Ordinal counts the slot's coordinators from 0, through round 1, round 2 and so on.
	Ordinal int
}

// Effects lists the effects of engine calls. Calls append to it.
type Effects struct {
	// Datagrams can be sent at once, in order: the engine withholds each
	// message that depends on a vote until HandleSync confirms the vote.
	Datagrams []Datagram
	// If SyncSequence is not 0, the caller appends Horizon and Votes to the
	// vote log, syncs it, and then passes SyncSequence to HandleSync. It may
	// merge consecutive writes and confirm only the last.
	SyncSequence uint64
	Horizon      model.Slot
	Votes        []model.Vote
	// Seal, if it is present, is part of that write, and replaces the stored one.
	Seal model.Seal
	// RecoveryState is part of that write too.
	RecoveryState model.RecoveryState
	// If ConfigurationSequence is not 0, the caller stores Configurations in order, each atomically, syncs them, and then passes
	// ConfigurationSequence to HandleConfigurationSync. It may confirm only the last of several. No vote's sync may wait for this one.
	ConfigurationSequence uint64
	Configurations        []model.ConfigurationRecord

	// Records must be written to the history before Events are published and
	// before the next engine call. They are synced in the background.
	Records []model.SlotRecord
	Events  []model.Event
	Turns   []Turn
	// The caller runs each of Tasks in the background, and then passes it to HandleTask.
	Tasks []Task
	// PrunedEnd, unless 0, is a peer's History.GetPrunedEnd. The caller raises that of its history to it.
	PrunedEnd model.Slot
	// Transitions, unless nil, replaces the stored one. It is synced in the background.
	Transitions *model.Transitions
	// OpenFeeders, unless nil, replaces the stored list in the same way.
	OpenFeeders *[]model.OpenFeeder
	// The caller stores each of Files in the background, in order, and passes its version to HandleFileSync. It may
	// skip all but the last write of a file. The engine repeats a write that is not confirmed.
	Files []model.FileWrite
	// EmptyVoteLog, unless 0, is the model.RecoveryState.LostThrough of a vote log without votes. The caller creates that in the background.
	EmptyVoteLog model.Slot
	// Replacement, unless nil, asks the caller to submit the result of replacement.BuildChange. It may be dropped.
	Replacement *model.ReplacementRequest
}

// Reset empties the output and keeps its buffers.
func (o *Effects) Reset() {
	*o = Effects{Datagrams: o.Datagrams[:0], Votes: o.Votes[:0], Records: o.Records[:0], Events: o.Events[:0], Turns: o.Turns[:0]}
}
