package catchup

import (
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// One request covers a window of consensus.MaxRecoverySlots. If the newest window of a gap stays open, as after a long outage,
// it takes turns with the oldest, which has the decisions from just before the outage, and with the one at the gap's cursor.
const (
	newestWindow = iota
	oldestWindow
	cursorWindow
	windowCount
)

// GetFetchCount returns how many of the gap's newest slots one request covers.
func (g *Gap) GetFetchCount() int { return int(min(g.Last-g.First+1, consensus.MaxRecoverySlots)) }

// countWindows returns how many windows take turns.
func (g *Gap) countWindows() int {
	if g.Last-g.First < consensus.MaxRecoverySlots && !g.isMerged {
		return 1
	}
	return windowCount
}

func (g *Gap) countAttemptsPerCycle() int { return minOpenAttempts * g.countWindows() }

// cutAtWindow returns the part of the gap that ends with window.
func (g *Gap) cutAtWindow(window int) Gap {
	switch {
	case window == oldestWindow:
		return Gap{First: g.First, Last: min(g.Last, g.First+consensus.MaxRecoverySlots-1)}
	case window == newestWindow || g.cursor < g.First:
		return Gap{First: g.First, Last: g.Last}
	default:
		return Gap{First: g.First, Last: min(g.Last, g.cursor)}
	}
}

// ListOpenGaps returns the gaps that peers could not fill, cut at each of their windows. They can include stored slots.
func (c *CatchUp) ListOpenGaps() (open []Gap) {
	for _, g := range c.gaps {
		for window := 0; g.isOpen() && window < g.countWindows(); window++ {
			open = append(open, g.cutAtWindow(window))
		}
	}
	return open
}

// FindMissingRun returns the newest consecutive missing slots of g that fit one request. It returns false if one step finds none.
func (c *CatchUp) FindMissingRun(g Gap) (Gap, bool) {
	run, _ := c.scanGap(g, consensus.MaxRecoverySlots)
	return Gap{First: run.first, Last: run.last}, run.isMissing
}

// chooseAnyListedPeer draws a controller whatever its link, which can be the only holder of a gap. It returns fallback for an unsuitable draw.
func (c *CatchUp) chooseAnyListedPeer(fallback model.NodeID) model.NodeID {
	cluster := &c.schedule.Topology.Cluster
	members, _ := c.decisions.GetNewestRoster()
	if peer := model.NodeID(c.ctx.Random.IntN(cluster.GetSize())); peer != c.ctx.ID && cluster.IsMember(peer) && members.Lists(peer) {
		return peer
	}
	return fallback
}

// mayAskAcceptor draws a sample of the other controllers whose fetches take at most a quarter of the committee's budgets.
func (c *CatchUp) mayAskAcceptor() bool {
	topology := c.schedule.Topology
	budgetPerSlot := c.schedule.GetTiming().Core.Budget
	for _, id := range topology.Committee {
		budgetPerSlot = min(budgetPerSlot, topology.Cluster.GetLink(id).BudgetPerSlot)
	}
	size, capacity := topology.Cluster.CountMembers(), len(topology.Committee)*budgetPerSlot/4
	// Under tight budgets, the duties of most acceptors leave no room, so the fetches meet at the others.
	if c.schedule.HasTightBudget() {
		capacity /= 4
	}
	return topology.IsAcceptor(c.ctx.ID) || size <= capacity || c.ctx.Random.IntN(size) < capacity
}

// chooseGap returns the index of the due gap that has waited longest, the newest first among equals, or -1.
// For every second fetch it prefers those that are not open, so that many open gaps do not delay a new one.
func (c *CatchUp) chooseGap() int {
	getRank := func(g *Gap) model.Slot {
		if g.isOpen() && c.fetchTimerCount%2 == 0 {
			return g.retryAt + c.slotCount + 1
		}
		return g.retryAt
	}
	index := -1
	for candidate := range c.gaps {
		if g := &c.gaps[candidate]; g.retryAt <= c.slotCount && (index < 0 || getRank(g) <= getRank(&c.gaps[index])) {
			index = candidate
		}
	}
	return index
}

// HandleTimer asks one peer for one run of missing slots.
func (c *CatchUp) HandleTimer(step.Timer) {
	c.fetchTimerCount++
	for range 4 {
		index := c.chooseGap()
		if index < 0 {
			return
		}
		if g := c.narrowGap(index); g != nil && c.fetchNextWindow(g) {
			return
		}
	}
}

// fetchNextWindow reports whether the window had a missing slot.
func (c *CatchUp) fetchNextWindow(g *Gap) bool {
	window, isRepeated := g.attempts%g.countAttemptsPerCycle()/minOpenAttempts, g.attempts%2 == 1
	run, isRead := c.scanGap(g.cutAtWindow(window), consensus.MaxRecoverySlots)
	if !isRead {
		g.retryAt = c.slotCount + 1
		return false
	}
	found := run.isMissing
	if found {
		c.closeImpliedSlots(run)
		// Acceptors are the first to hold a slot that was closed. While the gap grows, they need their links for the rounds.
		peer := c.schedule.ChooseIdlePeer()
		if isRepeated && g.Last < c.trackedThrough && c.mayAskAcceptor() {
			peer = c.schedule.ChooseAcceptor()
		} else if g.attempts >= timeconst.FetchAttemptsPerStep && c.schedule.Topology.IsAcceptor(c.ctx.ID) && c.schedule.HasRecentMark() {
			peer = c.chooseAnyListedPeer(peer)
		}
		// An acceptor starts the recovery of a gap that its peers lack, so it must ask all zones.
		if !c.schedule.Topology.IsAcceptor(c.ctx.ID) {
			peer = c.schedule.LimitTrunkRequest(peer)
		}
		if g.attempts == 0 && !c.decisions.IsInWindow(run.last) {
			run.first = c.findOldestNearbyMissing(run)
		}
		if !c.ctx.Send(peer, budget.CatchUp, &wire.Fetch{Last: run.last, Count: int(run.last - run.first + 1)}) {
			return true
		}
		// The period grows with the attempts per window.
		stepCount := model.Slot(g.attempts+1) / timeconst.FetchAttemptsPerStep / (1 + (g.Last-g.First)/consensus.MaxRecoverySlots)
		g.retryAt = c.slotCount + 1 + min(stepCount, timeconst.MaxFetchPeriod)
	}
	if window == cursorWindow && (isRepeated || !found) {
		g.cursor = run.first - 1
	}
	if found || window != cursorWindow {
		g.attempts++
	}
	return found
}
