package inhibits

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// The keeper turns writes into drafts, one at a time. Safety does not depend on there being only one keeper.

// maxDraftsPerSlot bounds those that a coordinator keeps. Two keepers compete only around a rotation.
const maxDraftsPerSlot = 4

// keeper is the zero value without a draft.
type keeper struct {
	draft register.Draft
	// update derives draft.Next. It is nil for a reset.
	update  *register.Update
	holders roster.Set
	// retrySlot is the first slot for repeating update, and offeredSlot the last slot for which draft was offered.
	retrySlot, offeredSlot model.Slot
}

func (k *keeper) hasDraft() bool { return k.draft.Version != 0 }

// needsKeeper reports whether the decided snapshot needs a successor even without a write.
func (i *Inhibits) needsKeeper() bool {
	return i.findDecided() != nil && i.findReadable() == nil || i.isSnapshotLost() || !i.selectRowChanges(0).IsEmpty()
}

// startDraft reports whether it has started one.
func (i *Inhibits) startDraft() bool {
	if i.keeper.hasDraft() || i.schedule.IsStalled() {
		return false
	}
	draft := register.Draft{Base: i.decided.reference, Version: i.decided.slot + 1, Epoch: i.decided.epoch}
	if i.isSnapshotLost() {
		draft.Next = register.NewReset(draft.Version)
		i.keeper = keeper{draft: draft}
		i.offerDraft()
		return true
	}
	writes := slices.DeleteFunc(slices.Clone(i.server.writes), func(write register.Write) bool {
		return write.Slot > draft.Version || i.isWithheld(write)
	})
	if i.findDecided() == nil || len(writes) == 0 && !i.needsKeeper() {
		return false
	}
	update := &register.Update{
		Base: draft.Base, Version: draft.Version, TableDigest: i.getCurrentTable().Digest,
		Writes: i.selectBatch(writes),
	}
	remainingBytes := i.getBatchBytes()
	for _, write := range update.Writes {
		remainingBytes -= wire.EstimateWriteBytes(write)
	}
	// An operator waits for a write, so the rows take only the remaining room.
	update.Rows = i.selectRowChanges(remainingBytes)
	if len(update.Writes) > 0 && update.Rows.EstimateBytes() > remainingBytes {
		update.Rows = register.RowChanges{}
	}
	next := i.replica.AddDraft(update, i.findTable)
	if next == nil {
		return false
	}
	draft.Next = next.GetReference()
	i.keeper = keeper{draft: draft, update: update}
	i.spreadUpdate()
	return true
}

// spreadUpdate sends the update to the acceptors that have not confirmed it. Each repetition takes other relays.
func (i *Inhibits) spreadUpdate() {
	k := &i.keeper
	receivers := i.listAcceptorsFromKeeper()
	if k.retrySlot != 0 {
		i.ctx.Random.Shuffle(len(receivers), func(a, b int) { receivers[a], receivers[b] = receivers[b], receivers[a] })
		// The roster can omit acceptors that run, and a majority can need them. They come last,
		// so they relay for no listed one.
		receivers = append(receivers, copyToSet(i.schedule.Topology.Committee).Subtract(copyToSet(receivers))...)
	}
	receivers = slices.DeleteFunc(receivers, func(id model.NodeID) bool {
		return id == i.ctx.ID || k.holders.Contains(id)
	})
	k.retrySlot = i.ctx.Slot + 1 + i.schedule.Decisions.GetActionDelay()
	i.relayUpdate(i.ctx.ID, &wire.RegisterUpdate{Update: *k.update, Hash: k.draft.Next.Hash, Delegates: receivers},
		k.draft.Next)
}

// recordHolders takes the acceptors that have synced the snapshot with hash.
func (i *Inhibits) recordHolders(hash uint64, holders roster.Set) {
	if k := &i.keeper; k.update != nil && k.draft.Next.Hash == hash {
		k.holders = k.holders.Union(holders.Intersect(copyToSet(i.schedule.Topology.Committee)))
		i.offerDraft()
	}
}

func (i *Inhibits) isDraftDurable() bool {
	return i.keeper.update == nil || len(i.keeper.holders) >= i.schedule.Topology.Quorums.Majority
}

// offerDraft sends a durable draft to the next slot's coordinators, unless only some would get it before they propose.
func (i *Inhibits) offerDraft() {
	k, slot, timing := &i.keeper, i.ctx.Slot+1, i.schedule.GetTiming()
	isInTime := i.ctx.Now+timing.Hop+timeconst.SkewAllowance <= slot.GetStart()+timing.GetDraftEnd()
	if !i.isDraftDurable() || k.offeredSlot == slot || !isInTime {
		return
	}
	k.offeredSlot = slot
	i.ctx.SendToAll(i.schedule.GetRoles(slot).Coordinators, budget.Current,
		&wire.RegisterDraft{Slot: slot, Draft: k.draft})
}

func (i *Inhibits) continueDraft() {
	switch k := &i.keeper; {
	case !k.hasDraft():
	case i.isDraftDurable():
		i.offerDraft()
	case i.ctx.Slot >= k.retrySlot:
		i.spreadUpdate()
	}
}

// dropOutdatedDraft drops a draft that is decided, or that no later slot can take.
func (i *Inhibits) dropOutdatedDraft() {
	draft := &i.keeper.draft
	if draft.Base != i.decided.reference || draft.Epoch != i.decided.epoch ||
		draft.Version+register.DraftLifetimeSlots <= i.ctx.Slot {
		i.keeper = keeper{}
	}
}

func (i *Inhibits) handleDraft(message *wire.RegisterDraft) {
	if !i.schedule.IsActive(message.Slot) {
		return
	}
	if drafts := i.drafts.Get(message.Slot); len(*drafts) < maxDraftsPerSlot {
		*drafts = append(*drafts, message.Draft)
		// Coordinators that have the same drafts must select the same one.
		slices.SortFunc(*drafts, func(a, b register.Draft) int { return cmp.Compare(a.Next.Hash, b.Next.Hash) })
	}
}

// ListDrafts returns those that keepers have offered for slot.
func (i *Inhibits) ListDrafts(slot model.Slot) []register.Draft {
	if drafts := i.drafts.Find(slot); drafts != nil {
		return *drafts
	}
	return nil
}
