package catchup

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// scan is the result of one step of the search for missing slots.
type scan struct {
	// If isMissing, first and last delimit the newest run of missing slots, and otherwise the stored slots that the step has read.
	first, last model.Slot
	isMissing   bool
	// followsStored is set if the slot before the run is stored.
	followsStored bool
}

// scanGap searches g from its end for a run of at most maxCount missing slots. It returns false if the disk has not answered in time.
func (c *CatchUp) scanGap(g Gap, maxCount model.Slot) (scan, bool) {
	history, result := c.decisions.History, scan{first: max(g.First, g.Last-scanSlots+1), last: g.Last}
	if !history.TryRead(func() {
		if newest, found := history.FindNewestMissing(result.first, g.Last); found {
			result = scan{first: max(g.First, newest-maxCount+1), last: newest, isMissing: true}
			if stored, isStored := history.FindNewestStored(result.first, newest-1); isStored {
				result.first, result.followsStored = stored+1, true
			}
		}
	}) {
		return scan{}, false
	}
	return result, true
}

// nearbySlots is the range in which one request covers several runs of missing slots.
const nearbySlots = 64

// findOldestNearbyMissing returns the first slot of a request that covers run and the missing slots shortly before it.
// A vote log restores only the slots in which its acceptor has voted, which leaves a short run every few slots.
func (c *CatchUp) findOldestNearbyMissing(run scan) model.Slot {
	history, oldest := c.decisions.History, max(c.origin, run.last-nearbySlots+1)
	if !history.TryRead(func() {
		for ; oldest < run.first; oldest++ {
			if _, isStored := history.GetDecision(oldest); !isStored {
				return
			}
		}
	}) {
		return run.first
	}
	return min(oldest, run.first)
}
