package epochs

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/distribution"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	// A change is abandoned after preparationSlots without a new chunk, or after holderTimeoutSlots without one if no controller that acknowledges
	// has synced its configuration, or if too few have and no other is still working on it.
	preparationSlots, holderTimeoutSlots = 480, 16
	// checkSlots is how long a change of the committee waits for the acceptors to confirm that they are ready.
	checkSlots = 80
	// minStartingSlots outlasts every lease of the previous epoch (see lease.GetLastLeaseEnd), except those
	// under a longer action delay, during which no certifier concludes a round.
	minStartingSlots = roster.MaxShortActionDelay + 1
	// maxDraftsPerSlot covers the certifiers of several rounds, and a few rival origins.
	maxDraftsPerSlot = 16
)

// Transitions holds the rules by which certifiers and coordinators move the epoch state.
type Transitions struct {
	tracker *Tracker
	// drafts holds those of each slot that have an epoch state other than the zero value.
	drafts step.SlotStates[[]*wire.Draft]
}

// NewTransitions returns the transitions among the configurations of tracker.
func NewTransitions(tracker *Tracker) *Transitions { return &Transitions{tracker: tracker} }

// RetainDrafts drops the drafts of the slots for which isActive is false.
func (t *Transitions) RetainDrafts(isActive func(model.Slot) bool) { t.drafts.Retain(isActive) }

// ConcludeRound returns the state that should follow that of anchor, whose round ackCount controllers have acknowledged with readiness.
// It adapts draft, the successor of the roster base for the slot target, to that state. The result's Since is not set.
func (t *Transitions) ConcludeRound(anchor *decisions.Entry, target model.Slot, readiness knowledge.Readiness, ackCount int, base, draft *roster.Roster) model.EpochState {
	state := anchor.Value.Epoch
	topology, age := t.tracker.FindTopology(state), anchor.GetSlot()-state.Since
	if next := t.tracker.Catalog.FindByHash(state.Hash); next != nil && state.Stage.IsPending() {
		draft.LimitMaintenance(base, next.Configuration)
	}
	// A majority of the committee's size exceeds max_faults, so some holder of the configuration stays reachable.
	if state.Stage == model.StageStable || !anchor.IsTimely || topology == nil || ackCount < topology.Quorums.Majority {
		return state
	}
	// Once the votes name an epoch, no slot is decided without its configuration, so that must survive max_faults absent disks.
	isDurable := len(readiness.SyncedHolders) > topology.Cluster.MaxFaults
	// A round can miss the acknowledgement of the only holder, whose chunks then show that it runs.
	lacksHolders := !readiness.HasRecentChunk && (len(readiness.SyncedHolders) == 0 || !isDurable && !readiness.HasUnready)
	// The age is negative after the time has gone back.
	isPreparationOverdue := age < 0 || age >= preparationSlots && !readiness.HasRecentChunk
	switch isReady := isDurable && !readiness.HasUnready; {
	case t.tracker.lacksSealedChange(state) && t.tracker.isSealedFetchOverdue(anchor.GetSlot()) && len(readiness.SyncedHolders) == 0 && !readiness.HasRecentChunk:
		return model.EpochState{ChangeCount: state.ChangeCount}
	case state.Stage == model.StageScheduled:
		return t.concludeScheduledRound(state, &topology.Cluster, target, target-anchor.GetSlot(), draft)
	case state.Stage == model.StagePreparing && isReady:
		switch next := t.tracker.Catalog.FindByHash(state.Hash); {
		case isPreparationOverdue && (next == nil || !next.BeginsTerm() && !t.canStartEpoch(&topology.Cluster, next, base)):
			return model.EpochState{ChangeCount: state.ChangeCount}
		case next == nil:
		case checkAbsences(&topology.Cluster, next.Configuration, draft) != nil,
			checkRestoration(&topology.Cluster, &next.Cluster, consensus.Predecessor{Slot: anchor.GetSlot(), Value: anchor.Value}) != nil:
			return model.EpochState{ChangeCount: state.ChangeCount}
		case next.BeginsTerm():
			state.Stage = model.StageChecking
		case t.adaptRoster(&topology.Cluster, next, base, draft):
			return model.EpochState{ChangeCount: state.ChangeCount + 1, Stage: model.StageStarting, Hash: state.Hash, Origin: state.Origin}
		}
	case state.Stage == model.StageChecking && (age < 0 || age >= checkSlots),
		state.Stage == model.StagePreparing && (isPreparationOverdue || readiness.HasOutdatedBuild || readiness.HasRefusal || age >= holderTimeoutSlots && lacksHolders),
		state.Stage == model.StageStarting && isReady && (age < 0 || age >= minStartingSlots):
		return model.EpochState{ChangeCount: state.ChangeCount}
	}
	return state
}

// ExtendsPreparation reports whether a download with progress keeps the change in state from being abandoned in slot.
// A controller that begins its download again and again can extend it only by twice the time of the slowest link.
func ExtendsPreparation(state model.EpochState, slot model.Slot, progress distribution.Progress) bool {
	if isSealedStage(state) {
		return progress.Hash == state.Hash && slot >= state.Since+sealedFetchTimeoutSlots && slot < progress.Slot+sealedFetchTimeoutSlots
	}
	age, timeoutSlots := slot-state.Since, model.Slot(holderTimeoutSlots)
	if age >= preparationSlots {
		timeoutSlots = preparationSlots
	}
	return state.Stage == model.StagePreparing && progress.Hash == state.Hash && slot < progress.Slot+timeoutSlots &&
		age >= holderTimeoutSlots && age < preparationSlots+2*model.Slot(progress.ChunkCount)
}

// adaptRoster makes draft the first roster of next, in which the new members are unlisted. If base still lists a member that next
// removes, it only unlists those and reports false, because the roles of an epoch's first slot follow the roster before it.
func (t *Transitions) adaptRoster(current *model.Cluster, next *catalog.Item, base, draft *roster.Roster) (isFirstRoster bool) {
	if !t.canStartEpoch(current, next, base) {
		draft.UnlistForTransition(listRemoved(current, &next.Cluster))
		return false
	}
	*draft = *t.tracker.FindTopologyOf(next).ConvertRoster(current, draft)
	return true
}

func (t *Transitions) canStartEpoch(current *model.Cluster, next *catalog.Item, base *roster.Roster) bool {
	// A certifier that next removes has no topology, and all certifiers can be such.
	return t.tracker.FindTopologyOf(next) != nil && !slices.ContainsFunc(listRemoved(current, &next.Cluster), base.Lists)
}

func listRemoved(current, next *model.Cluster) roster.Set {
	return slices.DeleteFunc(current.ListMembers(), next.IsMember)
}

// getStartingState returns the state of the first slot of a committed configuration.
func getStartingState(item *catalog.Item) model.EpochState {
	return model.EpochState{ChangeCount: item.Epoch - 1, Stage: model.StageStarting, Hash: item.Hash, Origin: item.Origin, Since: item.StartSlot}
}

// HandleDraft takes a certifier's draft, or a request for the next stage, for an active slot.
func (t *Transitions) HandleDraft(draft *wire.Draft) {
	if draft.BaseEpoch == (model.EpochState{}) && draft.NextEpoch == draft.BaseEpoch {
		return
	}
	if drafts := t.drafts.Get(draft.Slot); len(*drafts) < maxDraftsPerSlot {
		*drafts = append(*drafts, draft)
		// Coordinators that have the same requests must select the same one.
		slices.SortFunc(*drafts, func(a, b *wire.Draft) int { return cmp.Compare(a.NextEpoch.Hash, b.NextEpoch.Hash) })
	}
}

// Selection is what a coordinator needs of the configurations to compute a slot's value.
type Selection struct {
	State model.EpochState
	// Topology is that of State. It is nil if the controller cannot coordinate, because it lacks the configuration.
	Topology *overlay.Topology
	// Cluster is the argument for shedding.Decide.
	Cluster *model.Cluster
	// IsDraftUsable is set if the coordinator's draft is a roster of Topology.
	IsDraftUsable bool
	// PredecessorCluster is that of the predecessor's epoch. It is nil if the controller lacks it, or if State skips an epoch.
	PredecessorCluster *model.Cluster
}

// SelectOfferCluster returns the cluster under which offers are merged. Any slot can be the first of the
// pending epoch, so its offers must keep enough proposals for the higher of the two confirmation counts.
func (t *Transitions) SelectOfferCluster(current *model.Cluster) *model.Cluster {
	pending := t.tracker.GetPending()
	if pending != nil && pending.Cluster.GetConfirmationCount() > current.GetConfirmationCount() {
		return &pending.Cluster
	}
	return current
}

// SelectEpoch is the one transition of the epoch state. predecessor is the value from which slot derives. draftID is the roster that the coordinator would propose, or roster.UnknownID.
func (t *Transitions) SelectEpoch(slot model.Slot, predecessor consensus.Predecessor, draftID model.RosterID) Selection {
	base, selection := predecessor.Value.Epoch, t.selectState(slot, predecessor, draftID)
	if item := t.tracker.findItem(base); item != nil && selection.State.GetEpoch() <= base.GetEpoch()+1 {
		selection.PredecessorCluster = &item.Cluster
	}
	return selection
}

func (t *Transitions) selectState(slot model.Slot, predecessor consensus.Predecessor, draftID model.RosterID) Selection {
	tracker, base := t.tracker, predecessor.Value.Epoch
	// An older base than a committed epoch belongs to a slot that cannot be timely, or stems from a last output after the loss of all votes.
	if committed := tracker.Catalog.GetNewestCommitted(); committed != nil && base.GetEpoch() <= committed.Epoch && tracker.findItem(base) != committed &&
		(!committed.BeginsTerm() || slot >= committed.StartSlot) {
		base = getStartingState(committed)
	}
	topology := tracker.FindTopology(base)
	if topology == nil || base.GetEpoch() < tracker.GetKnownEpoch() {
		tracker.required, tracker.requiredSlot = base, slot
		return Selection{}
	}
	selection, draft := Selection{State: base, Topology: topology, Cluster: &topology.Cluster}, &wire.Draft{}
	for _, offered := range slices.Backward(*t.drafts.Get(slot)) {
		if offered.ID == roster.UnknownID && offered.BaseEpoch == base && offered.NextEpoch.ChangeCount == base.ChangeCount && offered.NextEpoch.Stage.IsPending() {
			if selection.State = offered.NextEpoch; selection.State.Stage != model.StageScheduled {
				selection.State.Since = slot
			}
		} else if offered.ID != roster.UnknownID && offered.ID == draftID {
			draft = offered
		}
	}
	if scheduled := tracker.Catalog.GetScheduled(); scheduled != nil && slot >= scheduled.StartSlot && base.GetEpoch() < scheduled.Epoch {
		return t.selectScheduledEpoch(slot, &topology.Cluster, draft)
	}
	drafted := tracker.FindTopology(draft.NextEpoch)
	abandonsHeldChange := isSealedStage(base) && draft.NextEpoch.Stage == model.StageStable && !tracker.lacksSealedChange(base)
	if draft.BaseEpoch == base && draft.NextEpoch != base && drafted != nil && !abandonsHeldChange &&
		checkRestoration(&topology.Cluster, &drafted.Cluster, predecessor) == nil {
		selection = Selection{State: draft.NextEpoch, Topology: drafted, Cluster: getTransitionCluster(&topology.Cluster, &drafted.Cluster)}
		if selection.State.Stage != model.StageStable {
			selection.State.Since = slot
		}
	}
	selection.IsDraftUsable = draftID != roster.UnknownID && drafted == selection.Topology
	return selection
}

// getTransitionCluster returns the parameters of an epoch's first slot. Its offers were made and merged under previous,
// so its members and caps still apply. Otherwise an offer that has just become inadmissible would hide all others.
// The slot needs the higher of the two confirmation counts.
func getTransitionCluster(previous, next *model.Cluster) *model.Cluster {
	cluster := *previous
	cluster.Policy, cluster.CommandSites = next.Policy, next.CommandSites
	cluster.Policy.ConfirmationCount, cluster.Policy.ProposalCaps = max(previous.Policy.ConfirmationCount, next.Policy.ConfirmationCount), previous.Policy.ProposalCaps
	return &cluster
}
