package epochs

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
)

// A cluster that continues from older data loses the epochs that only absent controllers hold, so a higher number does not
// prove that an epoch is in force. The epochs of timely slots never fall otherwise. So an epoch is lost if a lower one was in force after it.

// lostEpochMarginSlots allows for the start slot of a term, which the previous committee decides.
const lostEpochMarginSlots = 4

// confirmation states that epoch was in force in slot. The slot is 0 if that is unknown.
type confirmation struct {
	epoch uint32
	slot  model.Slot
}

// newConfirmation returns what the decision of slot proves. A scheduled epoch that has not begun by its start slot is overdue, and not lost.
func newConfirmation(state model.EpochState, slot model.Slot) confirmation {
	if state.Stage == model.StageScheduled {
		slot = min(slot, state.Since)
	}
	return confirmation{state.GetEpoch(), slot}
}

func (c confirmation) supersedes(other confirmation) bool {
	return c.epoch != 0 && c.epoch < other.epoch && other.slot != 0 && other.slot+lostEpochMarginSlots < c.slot
}

// lineageState holds the evidence about lost epochs.
type lineageState struct {
	// decided is that of the newest timely slot, or else of the checkpoint.
	decided confirmation
	// statedSlot is the newest slot in which statedID, which the controller lacks, is known to have been in force.
	statedID   wire.ConfigurationID
	statedSlot model.Slot
	// continuedEpoch, unless it is 0, is an epoch of the cluster that does not descend from the controller's.
	continuedEpoch uint32
	// dissenters holds the acceptors that have named another configuration under the same epoch since the last compatible statement.
	dissenters []model.NodeID
}

// RecordAgreement takes the result of ObserveConfigurationID for a statement of sender.
func (t *Tracker) RecordAgreement(sender model.NodeID, isCompatible bool) {
	if dissenters := &t.lineage.dissenters; isCompatible {
		*dissenters = nil
	} else if slices.Contains(t.Catalog.GetCurrent().Cluster.Committee, sender) && !slices.Contains(*dissenters, sender) {
		*dissenters = append(*dissenters, sender)
	}
}

// IsEpochDisputed reports whether most acceptors hold another configuration under the controller's epoch. Fewer can have a lost epoch themselves.
func (t *Tracker) IsEpochDisputed() bool {
	return 2*len(t.lineage.dissenters) > len(t.Catalog.GetCurrent().Cluster.Committee) && t.getCommittedEpoch() > 1
}

// RestoreCheckpoint takes the stored decision of an earlier process.
func (t *Tracker) RestoreCheckpoint(checkpoint model.Checkpoint) {
	// A rewind has moved a checkpoint with a ballot.
	if epoch := checkpoint.Value.Epoch.GetEpoch(); checkpoint.Ballot == 0 && epoch == t.getCommittedEpoch() {
		t.lineage.decided = newConfirmation(checkpoint.Value.Epoch, checkpoint.Slot)
	}
}

// GetContinuedEpoch returns 0 unless the cluster has continued without the controller's newest epoch. It then returns one of the cluster's.
func (t *Tracker) GetContinuedEpoch() uint32 { return t.lineage.continuedEpoch }

// FindSlotWithoutChange returns the newest timely slot if that is of no outdated epoch and does not name hash, and else 0.
func (t *Tracker) FindSlotWithoutChange(hash model.ConfigurationHash) model.Slot {
	if t.newest.Hash == hash || t.newest.GetEpoch() < t.getCommittedEpoch() {
		return 0
	}
	return t.newestSlot
}

// IsLostSuccessor reports whether the cluster has continued without successor, whose start slot can be 0.
func (t *Tracker) IsLostSuccessor(successor model.Successor) bool {
	if held := t.Catalog.FindCommitted(successor.Epoch); held != nil {
		return held.Hash != successor.Hash
	}
	return t.isLost(confirmation{successor.Epoch, successor.StartSlot})
}

// ObserveLostSeal takes the proof that the cluster has continued without the change for which the acceptor is sealed.
func (t *Tracker) ObserveLostSeal() { t.lineage.continuedEpoch = t.newest.GetEpoch() }

func (t *Tracker) getHeldConfirmation() (held confirmation) {
	if committed := t.Catalog.GetNewestCommitted(); committed != nil {
		held = confirmation{committed.Epoch, committed.StartSlot}
	}
	if decided := t.lineage.decided; decided.epoch == held.epoch {
		held.slot = max(held.slot, decided.slot)
	}
	return held
}

// GetConfirmedSlot returns the newest slot in which the result of GetConfigurationID is known to have been in force, or 0.
func (t *Tracker) GetConfirmedSlot() model.Slot { return t.findConfirmedSlot(t.GetConfigurationID()) }

// IsAheadOfDecisions reports whether GetConfigurationID names a later epoch than the newest timely slot. That epoch can
// be lost, which a peer can tell only from its confirmed slot.
func (t *Tracker) IsAheadOfDecisions() bool {
	return t.GetConfigurationID().Epoch > t.newest.GetEpoch()
}

func (t *Tracker) findConfirmedSlot(id wire.ConfigurationID) model.Slot {
	switch id {
	case t.getCommittedID():
		return t.getHeldConfirmation().slot
	case t.lineage.statedID:
		return t.lineage.statedSlot
	default:
		return 0
	}
}

func (t *Tracker) isLost(stated confirmation) bool {
	return t.lineage.decided.supersedes(stated) || t.getHeldConfirmation().supersedes(stated)
}

// observeConfirmation drops a known epoch that observed supersedes, and notes if it supersedes the held one.
func (t *Tracker) observeConfirmation(observed confirmation) {
	if t.known.Epoch > t.getCommittedEpoch() && observed.supersedes(confirmation{t.known.Epoch, t.findConfirmedSlot(t.known)}) {
		t.known, t.HasUnhandledChange = t.getCommittedID(), true
	}
	if observed.supersedes(t.getHeldConfirmation()) {
		t.lineage.continuedEpoch = observed.epoch
	}
}

// CheckStatement precedes ObserveConfigurationID, and reports false if the sender or this controller has a lost epoch.
// confirmedSlot is the sender's result of GetConfirmedSlot, or 0.
func (t *Tracker) CheckStatement(stated wire.ConfigurationID, confirmedSlot model.Slot) (isValid bool) {
	lineage := &t.lineage
	if stated == lineage.statedID {
		confirmedSlot = max(confirmedSlot, lineage.statedSlot)
	}
	// Slots that were decided under clocks that ran ahead prove no order.
	observed := confirmation{stated.Epoch, confirmedSlot}
	if confirmedSlot <= t.ctx.Slot+lostEpochMarginSlots {
		t.observeConfirmation(observed)
	}
	if t.isLost(observed) {
		return false
	}
	if stated.Epoch > t.getCommittedEpoch() && stated.Epoch >= t.known.Epoch {
		// A lost epoch can have the number of the one to fetch, and is stated less often.
		if lineage.statedID, lineage.statedSlot = stated, confirmedSlot; stated.Epoch == t.known.Epoch && stated.Epoch > 1 {
			t.known = stated
		}
	}
	return lineage.continuedEpoch == 0
}

// LacksEpoch reports whether epoch is later than all that the controller has committed.
func (t *Tracker) LacksEpoch(epoch uint32) bool { return epoch > t.getCommittedEpoch() }

// checkLineage reports false if item or a held epoch is lost.
func (t *Tracker) checkLineage(item *catalog.Item) (isValid bool) {
	previous, next := t.Catalog.FindCommitted(item.Epoch-1), t.Catalog.FindCommitted(item.Epoch+1)
	switch {
	case !t.checkLaterEpoch(item) || next != nil && next.HasOtherBase(item.Hash):
		return false
	case previous != nil && item.HasOtherBase(previous.Hash):
		// The item is not stored, so the next process fetches it and finds the same.
		if t.Catalog.FindCommitted(item.Epoch) == nil {
			t.lineage.continuedEpoch = max(item.Epoch, t.getCommittedEpoch())
		}
		return false
	default:
		return true
	}
}

// checkLaterEpoch reports false if item is a later committed epoch, and it or the newest held one is lost.
func (t *Tracker) checkLaterEpoch(item *catalog.Item) (isValid bool) {
	held := t.Catalog.GetNewestCommitted()
	switch {
	case !item.IsCommitted || item.Epoch <= t.getCommittedEpoch() || item.Hash == t.newest.Hash || item.Hash == t.successor.Hash:
		return true
	case t.isLost(confirmation{item.Epoch, item.StartSlot}):
		if t.known == getID(item) {
			t.lineage.statedID, t.lineage.statedSlot = t.known, item.StartSlot
			t.known, t.HasUnhandledChange = t.getCommittedID(), true
		}
		return false
	case item.Epoch == t.known.Epoch && t.known != getID(item):
		return false
	case held != nil && !canDescendFrom(item.Configuration, held.Configuration):
		t.lineage.continuedEpoch = item.Epoch
		return false
	default:
		return true
	}
}

// canDescendFrom reports whether any sequence of changes leads from earlier to later.
func canDescendFrom(later, earlier *model.Configuration) bool {
	keepsTerm := later.Term == earlier.Term && later.GetTermFirstSlot() == earlier.GetTermFirstSlot()
	return (keepsTerm || uint32(later.Term) >= earlier.Epoch) &&
		later.Cluster.GetSize() >= earlier.Cluster.GetSize() && !slices.ContainsFunc(earlier.Cluster.Removed, later.Cluster.IsMember)
}
