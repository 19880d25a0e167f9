package decisions

import (
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

const (
	// maxInferenceSlots, 3 days, bounds how long InferTransitions delays a start.
	maxInferenceSlots = 1 << 20
	// maxUnmarkedSlots, 10 s, is the longest run of slots without a mark in which InferTransitions assumes that no site has joined and left.
	maxUnmarkedSlots = 40
)

// RestoreTransitions takes those that an earlier process has stored.
func (w *Writer) RestoreTransitions(stored model.Transitions) { w.transitions = stored }

// storeTransitions follows each change of the newest roster. The ID of one without transitions says so itself.
func (w *Writer) storeTransitions() {
	if !w.newest.GetName().HasTransitions {
		return
	}
	if current := w.newest.GetTransitions(); current.Digest != w.transitions.Digest ||
		!slices.Equal(current.IDs, w.transitions.IDs) || !slices.Equal(current.InMaintenance, w.transitions.InMaintenance) {
		w.transitions = current
		w.ctx.Effects.Transitions = new(w.transitions)
	}
}

// FindTransitions returns the stored transitions if they are those of the roster id.
func (t *Table) FindTransitions(id model.RosterID) (transitions model.Transitions, found bool) {
	if roster.ParseID(id).MatchesTransitions(t.transitions) {
		return t.transitions, true
	}
	return model.Transitions{}, false
}

// hasSameTransitions reports whether the IDs show that their rosters have the same transitions.
func hasSameTransitions(a, b model.RosterID) bool {
	first, second := roster.ParseID(a), roster.ParseID(b)
	if !first.HasTransitions || !second.HasTransitions {
		return first.HasTransitions == second.HasTransitions
	}
	return a == b || !first.IsInitial() && !second.IsInitial() && first.TransitionsHash == second.TransitionsHash
}

// InferTransitions finds the added sites that every mark since their epoch has counted out, if the history is that of bdbd3e2,
// which stored neither them nor a checkpoint. configurations holds the committed ones in ascending order.
func (w *Writer) InferTransitions(configurations []*model.Configuration) {
	if len(configurations) < 2 || w.History.GetCheckpoint().Slot != 0 {
		return
	}
	last, _ := w.History.FindNewestStored(0, math.MaxInt64-1)
	var ids roster.Set
	var markedSlot model.Slot
	for index := 1; index < len(configurations); index++ {
		previous, added := configurations[index-1], configurations[index]
		if added.Epoch != previous.Epoch+1 || last-added.StartSlot > maxInferenceSlots {
			continue
		}
		end := last + 1
		if index+1 < len(configurations) {
			end = min(end, configurations[index+1].StartSlot)
		}
		if len(ids) == 0 {
			markedSlot = added.StartSlot
		}
		ids = ids.Union(slices.DeleteFunc(added.Cluster.ListMembers(), previous.Cluster.IsMember))
		for slot := added.StartSlot; slot < end && len(ids) > 0; slot++ {
			if record, _ := w.History.GetRecord(slot); record.KnownDepth > 0 {
				isUnknown := slot-markedSlot > maxUnmarkedSlots
				ids, markedSlot = slices.DeleteFunc(ids, func(id model.NodeID) bool { return isUnknown || !roster.Set(record.Excluded).Contains(id) }), slot
			}
		}
	}
	w.inferredIDs, w.inferredThrough = ids, markedSlot+maxUnmarkedSlots
}

// FindInferredTransitions returns the result of InferTransitions if it still holds in slot, and else nil.
func (t *Table) FindInferredTransitions(slot model.Slot) roster.Set {
	if slot > t.inferredThrough {
		return nil
	}
	return t.inferredIDs
}
