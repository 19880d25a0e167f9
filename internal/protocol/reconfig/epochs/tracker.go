// Package epochs changes the configuration of a running cluster. Each value carries a model.EpochState, which a slot inherits from its
// predecessor. An origin requests a change, every controller prepares it, and a certifier that finds all of them ready drafts the first roster of the new epoch.
//
// Two branches of the output chain can start different configurations under one epoch, but only one can be timely. That one is committed.
// Values name its hash until a timely slot's round shows that the controllers have stored this, so an epoch without a hash is always the committed one.
package epochs

import (
	"maps"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
)

const (
	// syncTimeout is how long a change waits for a controller's disk. Without the record, that controller fetches it again after a restart.
	syncTimeout = 2 * time.Second
	// requiredSlots is for how long a controller fetches the configuration of a vote from which it had to continue.
	requiredSlots = 32
)

// Tracker follows the epochs of the timely decisions, and is the only writer of a controller's catalog.
type Tracker struct {
	Catalog *catalog.Catalog
	// MaxProtocolVersion is the newest protocol version that the controller implements.
	MaxProtocolVersion int
	// HasUnhandledChange is set when the result of FindTopology or GetPending may have changed. The caller resets it.
	HasUnhandledChange bool
	// HasContradiction is set once ObserveConfigurationID has reported false.
	HasContradiction bool
	// NeedsPreviousTerm is set by the caller while the controller must read the output state from the previous committee.
	NeedsPreviousTerm bool
	// IsOwnKeyChange is that of protocol.Config.
	IsOwnKeyChange func(current, next *model.Configuration) bool
	// GetNewestRoster is set by the caller. It returns the roster for which a new topology gets its first tree.
	GetNewestRoster func() (*roster.Roster, model.Slot)

	ctx *step.Context
	// newest is the state of newestSlot, the newest timely slot.
	newest     model.EpochState
	newestSlot model.Slot
	// stateChangeSlot is the first timely slot in which this process has seen newest.
	stateChangeSlot model.Slot
	// known is the newest committed configuration of which the controller has heard, held or not.
	known   wire.ConfigurationID
	fetch   fetchState
	lineage lineageState
	// required is the last state for which the controller could not coordinate, in requiredSlot.
	required     model.EpochState
	requiredSlot model.Slot
	// refused is the last state whose configuration was forbidden.
	refused model.EpochState
	// pendingSlot is the slot in which this process has stored or loaded the pending configuration.
	pendingSlot model.Slot
	// successor is the last configuration that is known to be chosen as the first of a term.
	successor  model.Successor
	topologies map[model.ConfigurationHash]*overlay.Topology
	// preparing is the pending configuration whose topology a task builds, or 0.
	preparing model.ConfigurationHash
	// writtenAt is the monotonic time of the last write.
	writtenSequence, syncedSequence uint64
	writtenAt                       time.Duration
}

// NewTracker returns a tracker that has seen no decision.
func NewTracker(ctx *step.Context, items *catalog.Catalog, maxProtocolVersion int) *Tracker {
	t := &Tracker{Catalog: items, MaxProtocolVersion: maxProtocolVersion, ctx: ctx, topologies: map[model.ConfigurationHash]*overlay.Topology{}}
	t.pendingSlot = model.GetSlot(ctx.Now)
	t.deferNewest()
	t.known = t.getCommittedID()
	return t
}

func getID(item *catalog.Item) wire.ConfigurationID {
	if !item.IsCommitted {
		return wire.ConfigurationID{ShortHash: uint32(item.Hash)}
	}
	return wire.ConfigurationID{Epoch: item.Epoch, ShortHash: uint32(item.Hash)}
}

func (t *Tracker) getCommittedEpoch() uint32 {
	if committed := t.Catalog.GetNewestCommitted(); committed != nil {
		return committed.Epoch
	}
	return 0
}

// IsRemoved reports whether the configuration in force has removed the controller.
func (t *Tracker) IsRemoved() bool { return !t.Catalog.GetCurrent().Cluster.IsMember(t.ctx.ID) }

// IsFileRefuted reports whether the controller runs on a cluster file that is known not to be in force.
func (t *Tracker) IsFileRefuted() bool {
	return t.known.Epoch != 0 && !t.Catalog.GetCurrent().IsCommitted
}

// GetPending returns the configuration that the newest timely slot prepares, or nil unless the controller holds it.
func (t *Tracker) GetPending() *model.Configuration {
	if pending := t.Catalog.GetPending(); pending != nil && pending.Hash == t.newest.Hash && !pending.IsAbandoned {
		return pending.Configuration
	}
	return nil
}

// GetStatus returns what the controller knows of the configurations.
func (t *Tracker) GetStatus() model.ConfigurationStatus {
	status := model.ConfigurationStatus{
		Current: t.Catalog.GetCurrent().Configuration, Pending: t.GetPending(), Stage: t.newest.Stage,
		IsFetching: !t.IsRemoved() && t.GetNeed(false).Key.Epoch > t.getCommittedEpoch(), IsRemoved: t.IsRemoved(),
		MaxProtocolVersion: t.MaxProtocolVersion,
	}
	// Until an epoch adds the controller, Current is the cluster file, which no slot belongs to.
	if t.Catalog.GetCurrent() == t.Catalog.GetNewestCommitted() {
		status.ConfirmedSlot = t.getHeldConfirmation().slot
	}
	return status
}

// GetKnownEpoch returns the newest epoch that is known to be committed, or 0.
func (t *Tracker) GetKnownEpoch() uint32 {
	if t.newest.ChangeCount > 0 {
		return max(t.known.Epoch, t.newest.GetEpoch())
	}
	return t.known.Epoch
}

// findItem returns the configuration of a slot with state, or nil.
func (t *Tracker) findItem(state model.EpochState) *catalog.Item {
	switch {
	case state.Stage == model.StageStarting:
		return t.Catalog.FindByHash(state.Hash)
	case state.GetEpoch() == 1 && t.known.Epoch == 0:
		return t.Catalog.GetCurrent()
	default:
		return t.Catalog.FindCommitted(state.GetEpoch())
	}
}

// ObserveTimely takes the state of a timely slot. hasFloor proves that a majority of the acceptors has the controller's cluster file, unless one has stated an epoch.
func (t *Tracker) ObserveTimely(slot model.Slot, state model.EpochState, hasFloor bool) {
	// The second condition holds after the time has gone back.
	if slot > t.newestSlot || t.newestSlot > t.ctx.Slot+1 {
		if state != t.newest || slot < t.stateChangeSlot {
			t.HasUnhandledChange, t.stateChangeSlot = true, slot
		}
		t.newest, t.newestSlot, t.fetch.unavailable = state, slot, wire.ConfigurationID{}
		t.observeConfirmation(newConfirmation(state, slot))
		t.lineage.decided = newConfirmation(state, slot)
		if t.IsLostSuccessor(t.successor) {
			t.successor = model.Successor{}
		}
		t.updateAbandonment()
	}
	if hasFloor {
		t.ObserveFloor()
	}
	t.commitPending()
}

// updateAbandonment stores whether the change to the pending configuration has ended. The same change can begin again.
func (t *Tracker) updateAbandonment() {
	switch pending := t.Catalog.GetPending(); {
	case pending == nil || pending.IsCommitted:
	case pending.Hash == t.newest.Hash:
		if pending.IsAbandoned && !t.isRefused(t.newest) {
			t.AddItem(pending.BuildUncommitted(false))
		}
	case !pending.IsAbandoned && t.newest.GetEpoch() < pending.Epoch && t.newestSlot > t.pendingSlot:
		// An earlier slot than pendingSlot can precede the change.
		t.AddItem(pending.BuildUncommitted(true))
	}
}

// ObserveFloor commits the cluster file as epoch 1 if a slot has been timely, and no acceptor has stated an epoch.
func (t *Tracker) ObserveFloor() {
	if t.GetKnownEpoch() == 0 && t.newestSlot != 0 {
		t.AddItem(t.Catalog.GetCurrent().BuildCommitted(0))
	}
}

func (t *Tracker) commitPending() {
	if t.newest.Stage == model.StageStarting && t.GetPending() != nil {
		t.AddItem(t.Catalog.GetPending().BuildCommitted(t.newest.Since))
	} else if pending := t.Catalog.GetPending(); pending != nil && !pending.IsCommitted && pending.Hash == t.successor.Hash && t.getCommittedEpoch() == pending.Epoch-1 {
		// Without its predecessor, the configuration would be in force before its start.
		t.AddItem(pending.BuildCommitted(t.successor.StartSlot))
	}
}

// GetConfigurationID returns what the controller states in a probe reply.
// A removed controller gets no later epoch, so it must not make others wait for one.
func (t *Tracker) GetConfigurationID() wire.ConfigurationID {
	if t.known.Epoch == 0 || t.IsRemoved() {
		return getID(t.Catalog.GetCurrent())
	}
	return t.known
}

// ObserveConfigurationID takes what an acceptor states, and reports false if that contradicts what the controller would state.
// Such a reply counts for no frame and no floor, so only the cluster file of a majority of the acceptors can become epoch 1.
func (t *Tracker) ObserveConfigurationID(stated wire.ConfigurationID) (isCompatible bool) {
	if stated.Epoch <= t.known.Epoch {
		isCompatible = stated.Epoch < t.known.Epoch || stated == t.known || stated == t.GetConfigurationID()
		t.HasContradiction = t.HasContradiction || !isCompatible
		return isCompatible
	}
	if stated == t.fetch.unavailable && t.fetch.ignoredSlots > 0 {
		// The sender does not confirm a cluster file.
		return t.known.Epoch != 0
	}
	// A peer whose clock is ahead brings a scheduled configuration into force too early.
	if scheduled := t.Catalog.GetScheduled(); scheduled != nil && stated == getID(scheduled) && t.ctx.Slot < scheduled.StartSlot && t.ctx.Slot+terms.MaxNoticeSlots > scheduled.StartSlot {
		return true
	}
	t.known, t.HasUnhandledChange = stated, true
	if file := t.Catalog.GetCurrent(); stated.Epoch == 1 && stated.ShortHash == uint32(file.Hash) {
		t.AddItem(file.BuildCommitted(0))
	}
	return true
}

// AddItem stores a configuration, unless the catalog already has it, it is lost, or its origin may not make the change.
func (t *Tracker) AddItem(item *catalog.Item) {
	if t.isForbidden(item) {
		t.refused = t.newest
		return
	}
	if !t.checkLineage(item) || !t.Catalog.AddItem(item) {
		return
	}
	if !item.IsCommitted {
		t.pendingSlot = t.ctx.Slot
	}
	if item == t.Catalog.GetNewestCommitted() && item.Epoch > t.GetKnownEpoch() {
		t.deferNewest()
	}
	if item.IsCommitted && item.Epoch >= t.known.Epoch && item != t.Catalog.GetScheduled() {
		t.known = getID(item)
	}
	t.writtenSequence, t.writtenAt, t.HasUnhandledChange = t.writtenSequence+1, t.ctx.Instant.Monotonic, true
	effects := t.ctx.Effects
	effects.ConfigurationSequence, effects.Configurations = t.writtenSequence, append(effects.Configurations, model.ConfigurationRecord{Epoch: item.Epoch, Encoded: item.Record})
	event := model.Event{Kind: model.EventConfigurationStored, Slot: item.StartSlot, Configuration: item.Configuration}
	if item == t.Catalog.GetCurrent() {
		event.Kind = model.EventConfigurationChanged
	}
	t.ctx.Emit(event)
	maps.DeleteFunc(t.topologies, func(hash model.ConfigurationHash, _ *overlay.Topology) bool {
		held := t.Catalog.FindByHash(hash)
		return held == nil || held.Epoch+1 < t.getCommittedEpoch()
	})
	t.commitPending()
}

// HandleSync confirms the writes up to an Effects.ConfigurationSequence.
func (t *Tracker) HandleSync(sequence uint64) { t.syncedSequence = max(t.syncedSequence, sequence) }

// GetReadiness returns what the controller states about the change in its acknowledgement of a slot with state.
func (t *Tracker) GetReadiness(state model.EpochState) knowledge.Readiness {
	if state.Stage == model.StageStable {
		return knowledge.Readiness{}
	}
	if t.isRefused(state) {
		return knowledge.Readiness{HasUnready: true, HasRefusal: true}
	}
	item, isSynced := t.Catalog.FindByHash(state.Hash), t.syncedSequence == t.writtenSequence
	if item != nil && item.ProtocolVersion > t.MaxProtocolVersion {
		return knowledge.Readiness{HasUnready: true, HasOutdatedBuild: true}
	}
	if item == nil || item.IsAbandoned || state.Stage == model.StageStarting && !item.IsCommitted {
		return knowledge.Readiness{HasUnready: true}
	}
	isPreparing := state.Stage == model.StagePreparing && t.preparing == state.Hash
	if isSynced {
		return knowledge.Readiness{SyncedHolders: roster.Set{t.ctx.ID}, HasUnready: isPreparing}
	}
	return knowledge.Readiness{HasUnready: isPreparing || t.ctx.Instant.Monotonic < t.writtenAt+syncTimeout}
}
