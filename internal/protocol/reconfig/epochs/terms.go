package epochs

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/succession"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
)

// This file holds what differs for a configuration that begins a term. The old committee commits it in advance; see package sealing.

// GetTimelyState returns the epoch state of the newest timely slot.
func (t *Tracker) GetTimelyState() model.EpochState { return t.newest }

// IsSynced reports whether the disk holds every configuration of the catalog.
func (t *Tracker) IsSynced() bool { return t.syncedSequence == t.writtenSequence }

// FindSynced returns the configuration with hash, or nil unless the disk holds it.
func (t *Tracker) FindSynced(hash model.ConfigurationHash) *model.Configuration {
	if item := t.Catalog.FindByHash(hash); item != nil && t.IsSynced() {
		return item.Configuration
	}
	return nil
}

// AwaitsMembership reports whether the controller holds a committed configuration, but none that has added it.
func (t *Tracker) AwaitsMembership() bool {
	return t.IsFileRefuted() && t.Catalog.GetNewestCommitted() != nil
}

// CommitSuccessor commits the chosen configuration, and fetches it first if necessary.
func (t *Tracker) CommitSuccessor(chosen model.Successor) {
	if chosen.Epoch > t.successor.Epoch {
		t.successor, t.HasUnhandledChange = chosen, true
		t.commitPending()
	}
}

func (t *Tracker) deferNewest() {
	slot := model.GetSlot(t.ctx.Now)
	if newest := t.Catalog.GetNewestCommitted(); newest != nil && newest.StartSlot < slot+terms.MaxNoticeSlots {
		t.Catalog.DeferNewest(slot)
	}
}

// ActivateScheduled brings a scheduled configuration into force if no decision has done that in time, or if it is in force at a peer.
func (t *Tracker) ActivateScheduled(isStalled bool) {
	if scheduled := t.Catalog.GetScheduled(); scheduled != nil && (isStalled && model.GetSlot(t.ctx.Now) > scheduled.StartSlot || t.GetKnownEpoch() >= scheduled.Epoch) {
		t.AddItem(scheduled)
	}
}

// sealedFetchTimeoutSlots is for how many slots nobody must serve the configuration of a sealed change until it counts as lost.
// Nearly all acceptors have synced it before the sealing, so that follows only a resume from a state that names the change.
const sealedFetchTimeoutSlots = 40

func isSealedStage(state model.EpochState) bool {
	return state.Stage == model.StageSealing || state.Stage == model.StageScheduled
}

// lacksSealedChange reports whether state is in a sealed stage, and the controller does not hold the configuration that it names.
func (t *Tracker) lacksSealedChange(state model.EpochState) bool {
	return isSealedStage(state) && t.Catalog.FindByHash(state.Hash) == nil
}

// isSealedFetchOverdue reports whether the newest state has lasted for sealedFetchTimeoutSlots in slot. A scheduled stage
// counts from its start slot, after which a committee that has kept its seals decides nothing.
func (t *Tracker) isSealedFetchOverdue(slot model.Slot) bool {
	return slot >= max(t.stateChangeSlot, t.newest.Since)+sealedFetchTimeoutSlots
}

// concludeScheduledRound is ConcludeRound for a draft for target, which leads the anchor by leadSlots.
func (t *Transitions) concludeScheduledRound(state model.EpochState, current *model.Cluster, target, leadSlots model.Slot, draft *roster.Roster) model.EpochState {
	scheduled := t.tracker.Catalog.GetScheduled()
	if next := t.tracker.FindTopologyOf(scheduled); next != nil && target >= state.Since {
		*draft = *next.ConvertRoster(current, draft)
		return getStartingState(scheduled)
	}
	// Removed members must neither certify the round that drafts the first roster, nor have a role in the first slot.
	if scheduled != nil && target >= state.Since-leadSlots-1 {
		draft.UnlistForTransition(listRemoved(current, &scheduled.Cluster))
	}
	return state
}

// selectScheduledEpoch returns the selection for a slot that begins the scheduled epoch, whether or not draft is its first roster.
func (t *Transitions) selectScheduledEpoch(slot model.Slot, previous *model.Cluster, draft *wire.Draft) Selection {
	scheduled := t.tracker.Catalog.GetScheduled()
	next := t.tracker.FindTopologyOf(scheduled)
	if next == nil {
		return Selection{}
	}
	state, cluster := getStartingState(scheduled), &next.Cluster
	// If the start slot stays open, a later one is the first to be decided. Removed members must not count in that.
	if slot == scheduled.StartSlot {
		cluster = getTransitionCluster(previous, cluster)
	}
	return Selection{State: state, Topology: next, Cluster: cluster, IsDraftUsable: draft.NextEpoch == state}
}

// checkAcceptors returns an error if too few acceptors of current or of next can confirm a change of the committee
// under the roster members of current, or if a new one has never run.
func checkAcceptors(current, next *model.Cluster, members *roster.Roster) error {
	isReady := func(id model.NodeID) bool { return current.IsMember(id) && members.Lists(id) }
	listAbsent := func(cluster *model.Cluster) []model.NodeID {
		return slices.DeleteFunc(slices.Sorted(slices.Values(cluster.Committee)), isReady)
	}
	if !succession.CanHandOver(current, isReady) {
		return fmt.Errorf("acceptors %v of the present committee are down, "+
			"expected fewer than half of its %d: start them", listAbsent(current), len(current.Committee))
	}
	if !succession.CanTakeOver(current, next, isReady) {
		return fmt.Errorf("acceptors %v of the new committee are down or no members yet, "+
			"expected at most its max_faults=%d: start those that are down, "+
			"and add new sites in an earlier change, even if they already run", listAbsent(next), next.MaxFaults)
	}
	// A site that has never run has no vote log. As an acceptor it would count as a lost disk, beside max_faults real ones.
	neverListed := slices.DeleteFunc(members.ListAbsent(roster.DefectInTransition), func(id model.NodeID) bool {
		return !slices.Contains(next.Committee, id) || slices.Contains(current.Committee, id)
	})
	if len(neverListed) > 0 {
		return fmt.Errorf("the sites %v would become acceptors, and have not run since they were added: "+
			"start them, or name other sites in committee", neverListed)
	}
	return nil
}

// describeFailedCheck returns the result of a change from current to next that too few acceptors have confirmed.
func describeFailedCheck(current, next *model.Cluster) error {
	cause := "most acceptors of the present committee, or more than max_faults acceptors of the new one, " +
		"were down, or had no working disk or no verified clock"
	if added := slices.DeleteFunc(slices.Sorted(slices.Values(next.Committee)), current.IsMember); len(added) > 0 {
		cause = fmt.Sprintf("not all of the new sites %v, which become acceptors, were running: start them with the new cluster file, and repeat the change. If they were running, %s", added, cause)
	}
	return fmt.Errorf("%w: the change was abandoned, because %s", model.ErrCommandExpired, cause)
}
