// Package inhibits runs the register of inhibits, whose rules package register holds. A write takes this path:
//
//	site -> any acceptor (requests.go) -> the keeper (keeper.go) -> a majority of the acceptors (relay.go)
//	     -> the coordinators of a slot -> the decision -> that acceptor's answer -> site (site.go)
//
// Only acceptors talk to each other. In a cluster without a feeder table, or without writes, nothing is sent.
package inhibits

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

const (
	// timerBackground is due once in each slot with pending work,
	// at a time at which the slot's own messages have passed.
	timerBackground step.TimerKind = iota
	// timerCommands is due commandWindow after an operator's command.
	timerCommands
)

// fileRetrySlots is the period at which a file is offered to the driver again, until it is synced.
const fileRetrySlots = 8

// Configurations gives access to the epochs that the controller holds.
type Configurations interface {
	// GetConfiguration returns the one in force.
	GetConfiguration() *model.Configuration
	// GetPendingConfiguration returns the one that is being prepared,
	// or nil if there is none or the controller lacks it.
	GetPendingConfiguration() *model.Configuration
	// ListConfigurations returns the committed ones in ascending order.
	ListConfigurations() []*model.Configuration
}

// Stored is what the data directory has of the register.
type Stored struct {
	// Files has the last synced model.FileWrite.Contents of each file, or nil if that is missing or unreadable.
	Files [model.FileCount][]byte
	// IsCopied is set if the data directory is known to be a copy, such as a restored backup.
	IsCopied bool
}

// fileState holds the versions of one file that the driver has been given, and has synced.
type fileState struct {
	offeredVersion, syncedVersion uint64
	offeredSlot                   model.Slot
}

// decidedState is the part of the newest timely decision that concerns the register. It is of the epoch in force.
type decidedState struct {
	slot      model.Slot
	epoch     model.EpochState
	reference register.Reference
}

// Inhibits belongs to one controller.
type Inhibits struct {
	step.Timers
	ctx            *step.Context
	schedule       *schedule.Schedule
	configurations Configurations
	decided        decidedState
	files          [model.FileCount]fileState
	// tables caches the results of getTable.
	tables map[model.ConfigurationHash]*register.Table

	client   siteClient
	replica  *register.Replica
	server   requestServer
	keeper   keeper
	listRows RowSource
	relay    relay
	fetcher  fetcher
	dropped  droppedRows
	// drafts holds those that keepers have offered to this coordinator.
	drafts step.SlotStates[[]register.Draft]
}

// New returns the component. publish gets the inhibits in force at once, and after each change.
func New(
	ctx *step.Context, slots *schedule.Schedule, configurations Configurations, stored Stored,
	publish func(model.FeederInhibits), listRows RowSource,
) *Inhibits {
	i := &Inhibits{
		ctx: ctx, schedule: slots, configurations: configurations, listRows: listRows,
		client: siteClient{
			site: register.NewSite(ctx.ID, stored.Files[model.FileInhibits], stored.IsCopied), publish: publish,
		},
		replica: register.NewReplica(stored.Files[model.FileRegister]),
	}
	i.AdoptConfiguration()
	return i
}

// ObserveDecision takes a decided slot whose roster is known.
// isAfterStart is set if no earlier process can have seen it.
func (i *Inhibits) ObserveDecision(entry *decisions.Entry, isAfterStart bool) {
	slot, value, current := entry.GetSlot(), &entry.Value, i.configurations.GetConfiguration()
	if !entry.IsTimely || !value.Output.Present || slot <= i.decided.slot || value.Epoch.GetEpoch() != current.Epoch {
		return
	}
	var reference register.Reference
	if len(current.Cluster.Policy.Feeders) > 0 {
		state := i.schedule.Decisions.States.DecodeState(slot, *value)
		reference = state.GetRegister()
		// Only a value that an earlier release has voted for lacks a reference.
		if reference.Kind == register.KindAbsent {
			return
		}
	}
	i.decided = decidedState{slot, value.Epoch, reference}
	i.replica.ObserveDecision(slot, reference)
	if !i.needsSnapshot() && value.Epoch.Stage == model.StageStable {
		i.replica.DropSnapshots()
	}
	if isAfterStart {
		i.observeAtSite()
	}
	i.dropOutdatedDraft()
	i.answerRequests()
	i.offerFiles()
}

// StartSlot schedules the slot's background work.
func (i *Inhibits) StartSlot() {
	i.drafts.Retain(i.schedule.IsActive)
	i.offerFiles()
	if i.client.site.NeedsAnswer() || i.needsSnapshot() && i.decided.reference.Kind != register.KindAbsent {
		i.SetTimer(timerBackground, 0, i.schedule.DrawQuietTime())
	}
}

// HandleTimer repeats what has had no answer, and sends what has waited for its turn.
func (i *Inhibits) HandleTimer(timer step.Timer) {
	if timer.Kind == timerCommands {
		i.sendOperatorWrite()
		return
	}
	i.sendDueRequest()
	if !i.needsSnapshot() || i.schedule.IsStalled() {
		return
	}
	i.continueFetch()
	if i.isAcceptor() {
		i.flushAck()
		i.answerRequests()
		i.continueDraft()
		i.passWrites()
	}
	i.offerFiles()
}

// HandleMessage ignores a message of another component.
func (i *Inhibits) HandleMessage(from model.NodeID, message wire.Message) {
	switch m := message.(type) {
	case *wire.InhibitRequest:
		i.handleRequest(from, register.Request(*m))
	case *wire.RegisterWrites:
		i.handleWrites(m.Epoch, m.Writes...)
	case *wire.RegisterUpdate:
		i.handleUpdate(from, m)
	case *wire.RegisterAck:
		i.handleAck(m)
	case *wire.RegisterDraft:
		i.handleDraft(m)
	case *wire.InhibitAnswer:
		i.handleAnswer(register.Answer(*m))
	case *wire.RegisterFetch:
		i.handleFetch(from, m)
	case *wire.RegisterChunk:
		i.handleChunk(from, m)
	}
	i.offerFiles()
}

// offerFiles passes each file that has changed to the driver.
func (i *Inhibits) offerFiles() {
	i.offerFile(model.FileInhibits, i.client.site.GetFileVersion(), i.client.site.EncodeFile)
	i.offerFile(model.FileRegister, i.replica.GetFileVersion(), i.replica.EncodeFile)
}

func (i *Inhibits) offerFile(file model.File, version uint64, encode func() []byte) {
	state := &i.files[file]
	isRecent := state.offeredSlot <= i.ctx.Slot && i.ctx.Slot < state.offeredSlot+fileRetrySlots
	if version == state.syncedVersion || version == state.offeredVersion && isRecent {
		return
	}
	state.offeredVersion, state.offeredSlot = version, i.ctx.Slot
	i.ctx.Effects.Files = append(i.ctx.Effects.Files, model.FileWrite{File: file, Version: version, Contents: encode()})
}

// HandleFileSync takes the Version of a model.FileWrite that is durable.
func (i *Inhibits) HandleFileSync(file model.File, version uint64) {
	i.files[file].syncedVersion = max(i.files[file].syncedVersion, version)
	i.advanceRelay()
}

func (i *Inhibits) isSynced(reference register.Reference) bool {
	return i.replica.IsSynced(reference, i.files[model.FileRegister].syncedVersion)
}

func (i *Inhibits) isAcceptor() bool { return i.schedule.Topology.IsAcceptor(i.ctx.ID) }

// getTable returns the feeder table of configuration.
func (i *Inhibits) getTable(configuration *model.Configuration) *register.Table {
	table := i.tables[configuration.Hash]
	if table == nil {
		if i.tables == nil || len(i.tables) > model.MinRecentEpochs {
			i.tables = map[model.ConfigurationHash]*register.Table{}
		}
		table = register.NewTable(configuration.Cluster.Policy.Feeders)
		i.tables[configuration.Hash] = table
	}
	return table
}

func (i *Inhibits) getCurrentTable() *register.Table {
	return i.getTable(i.configurations.GetConfiguration())
}

// findTable implements register.TableFinder.
func (i *Inhibits) findTable(digest uint64) *register.Table {
	if table := i.getCurrentTable(); table.Digest == digest {
		return table
	}
	for _, configuration := range slices.Backward(i.configurations.ListConfigurations()) {
		if table := i.getTable(configuration); table.Digest == digest {
			return table
		}
	}
	return nil
}

// findDecided returns the snapshot of the newest decision,
// or nil if the controller lacks that or a decision of its epoch.
func (i *Inhibits) findDecided() *register.Snapshot {
	if i.decided.slot == 0 || i.decided.epoch.GetEpoch() != i.configurations.GetConfiguration().Epoch {
		return nil
	}
	return i.replica.FindSnapshot(i.decided.reference, i.getCurrentTable())
}

// findReadable is findDecided for a snapshot that applies to the table in force.
func (i *Inhibits) findReadable() *register.Snapshot {
	if snapshot := i.findDecided(); snapshot != nil && snapshot.AppliesTo(i.getCurrentTable()) {
		return snapshot
	}
	return nil
}

// copyToSet leaves the order of ids as it is.
func copyToSet(ids []model.NodeID) roster.Set { return roster.NewSet(slices.Clone(ids)) }

// listAcceptors returns the listed ones. The first preferredCount have no defect and no slow link, unless all have.
func (i *Inhibits) listAcceptors() (acceptors []model.NodeID, preferredCount int) {
	members, _ := i.schedule.Decisions.GetNewestRoster()
	return sortAcceptors(i.schedule.Topology.Committee, members)
}

// sortAcceptors is listAcceptors for any roster.
func sortAcceptors(committee []model.NodeID, members *roster.Roster) (acceptors []model.NodeID, preferredCount int) {
	var others []model.NodeID
	for _, id := range committee {
		if members.IsPreferred(id) {
			acceptors = append(acceptors, id)
		} else if members.Lists(id) {
			others = append(others, id)
		}
	}
	switch {
	case len(acceptors) > 0:
		return append(acceptors, others...), len(acceptors)
	case len(others) > 0:
		return others, len(others)
	default:
		return slices.Clone(committee), len(committee)
	}
}
