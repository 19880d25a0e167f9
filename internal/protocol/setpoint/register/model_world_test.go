package register_test

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// The world runs the real Site, Replica and SelectReference over a network that loses, delays, duplicates and reorders.
// It takes consensus and the output chain for correct. This file has its faults and its invariants.

const (
	siteCount, feederCount   = 2, 3
	nodeCount, committeeSize = 6, 3
	majority                 = committeeSize/2 + 1

	faultyStepCount, recoveryStepCount = 4000, 40_000
)

type counts struct{ confirmations, checkedEnds, commands, diskLosses, committeeChanges, moves, resets int }

// decision is the state of one slot. It is immutable.
type decision struct {
	slot      model.Slot
	epoch     model.EpochState
	table     *register.Table
	owners    [feederCount]model.NodeID
	committee []int
	reference register.Reference
}

type world struct {
	random   *rand.Rand
	weakened weakening
	counts   *counts
	decided  *decision
	tables   []*register.Table
	drafts   []register.Draft
	sites    []*site
	nodes    []*node
	// messages are delivered in any order, and delayedMessages much later or never.
	messages, delayedMessages []func()

	// isProtected holds for a feeder, and isSiteProtected for a site,
	// from the confirmation of an inhibit to a command to end it.
	isProtected     [feederCount]bool
	isSiteProtected [siteCount]bool
	// isEnded holds from the confirmation of the end of a feeder's inhibit to the next command to set it.
	// A backup can revive that inhibit after a reset or a move, or if the site has twice set one before a read.
	// That clears checksEnds.
	isEnded    [feederCount]bool
	checksEnds bool
	hasTag     [siteCount]bool

	isFaulty, allowsResets, isChanging bool
	hasReset                           bool
	// lossCount counts the acceptors' disks that were lost since the committee has last repaired them.
	lossCount    int
	lastLossSlot model.Slot
	// These differ between seeds, so that rare combinations occur.
	faults                                  []func()
	faultPercent, delayPercent, syncPercent int
	restartOdds                             int
}

func newWorld(seed uint64, weakened weakening, total *counts) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), weakened: weakened, counts: total, isFaulty: true,
		checksEnds: true}
	w.allowsResets, w.faultPercent, w.delayPercent = w.random.IntN(2) == 0, 5+w.random.IntN(30), w.random.IntN(30)
	w.restartOdds, w.syncPercent = 2<<w.random.IntN(7), 1<<w.random.IntN(7)
	for _, fault := range []func(){w.restartSite, w.restartNode, w.changeCommittee, w.moveFeeder, w.resetRegister} {
		w.faults = append(w.faults, slices.Repeat([]func(){fault}, 1<<w.random.IntN(5)/2)...)
	}
	w.decided = &decision{slot: 1, committee: []int{0, 1, 2}, reference: register.Reference{Kind: register.KindInitial}}
	w.assignOwners(w.decided, [feederCount]model.NodeID{0, 0, 1})
	for id := range model.NodeID(siteCount) {
		w.sites = append(w.sites, &site{id: id, isRunning: true, Site: register.NewSite(id, nil, false)})
	}
	for range nodeCount {
		w.nodes = append(w.nodes, &node{isRunning: true, Replica: register.NewReplica(nil)})
	}
	return w
}

func getFeederID(feeder int) model.FeederID { return model.ComputeFeederID(fmt.Sprint("F", feeder)) }

var feederIDs = [feederCount]model.FeederID{getFeederID(0), getFeederID(1), getFeederID(2)}

func (w *world) assignOwners(next *decision, owners [feederCount]model.NodeID) {
	var rows model.FeederTable
	for feeder, owner := range owners {
		rows = append(rows, model.Feeder{Site: owner, Point: uint8(feeder), CustomID: feederIDs[feeder]})
	}
	slices.SortFunc(rows, model.CompareFeeders)
	next.owners, next.table = owners, register.NewTable(rows)
	w.tables = append(w.tables, next.table)
}

func (w *world) findTable(digest uint64) *register.Table {
	return w.tables[slices.IndexFunc(w.tables, func(table *register.Table) bool { return table.Digest == digest })]
}

func (w *world) sendMessage(deliver func()) {
	if w.isFaulty && w.random.IntN(100) < w.delayPercent {
		w.delayedMessages = append(w.delayedMessages, deliver)
	}
	if !w.isFaulty || w.random.IntN(100) >= w.delayPercent {
		w.messages = append(w.messages, deliver)
	}
}

// deliverMessage selects one of the newest maxAge messages of queue.
func (w *world) deliverMessage(queue *[]func(), maxAge int) {
	if count := len(*queue); count > 0 {
		index := count - 1 - w.random.IntN(min(count, maxAge))
		deliver := (*queue)[index]
		*queue = slices.Delete(*queue, index, index+1)
		deliver()
	}
}

// decideSlot is the coordinators' part. edit, unless nil, begins a new epoch.
func (w *world) decideSlot(edit func(next *decision)) {
	next, base := *w.decided, register.Predecessor{Reference: w.decided.reference, Epoch: w.decided.epoch}
	for index := range w.drafts {
		if w.weakened == ignoresDraftBase {
			w.drafts[index].Base = base.Reference
		}
		if w.weakened == ignoresDraftEpoch {
			w.drafts[index].Epoch = base.Epoch
		}
	}
	next.slot++
	next.reference = register.SelectReference(next.slot, base, w.drafts)
	if edit != nil {
		next.epoch.ChangeCount++
		edit(&next)
	}
	w.decided, w.drafts = &next, nil
}

func (w *world) changeCommittee() {
	if !w.isChanging {
		w.decideSlot(func(next *decision) { next.committee = w.random.Perm(nodeCount)[:committeeSize] })
		w.isChanging = true
		w.counts.committeeChanges++
	}
}

func (w *world) moveFeeder() {
	if w.isChanging {
		return
	}
	feeder, owners := w.random.IntN(feederCount), w.decided.owners
	w.isProtected[feeder] = w.isProtected[feeder] || w.isSiteProtected[owners[feeder]]
	previousOwner := owners[feeder]
	owners[feeder] = 1 - previousOwner
	// A reset drops the state of a site without feeders, which then has only its own file.
	if w.allowsResets && !slices.Contains(owners[:], previousOwner) {
		w.isSiteProtected[previousOwner] = false
	}
	w.decideSlot(func(next *decision) { w.assignOwners(next, owners) })
	w.isChanging, w.checksEnds = true, false
	w.counts.moves++
}

// resetRegister stands for a resume, a restore or an upgrade, whose state lacks a reference.
func (w *world) resetRegister() {
	if !w.allowsResets {
		return
	}
	next := *w.decided
	next.slot++
	next.reference = register.SelectReference(next.slot,
		register.Predecessor{HadNoFeeders: w.weakened == resetsToClear}, nil)
	w.decided, w.hasReset, w.checksEnds = &next, true, false
	w.counts.resets++
}

// finishChange ends a change once a majority of the new committee has synced the snapshot, converted to the new table.
func (w *world) finishChange() {
	readyCount := 0
	for _, id := range w.decided.committee {
		n := w.nodes[id]
		snapshot := n.FindSnapshot(w.decided.reference, w.decided.table)
		if snapshot != nil && snapshot.AppliesTo(w.decided.table) && n.IsSynced(w.decided.reference, n.syncedVersion) {
			readyCount++
		}
	}
	if readyCount == committeeSize && w.decided.slot > w.lastLossSlot+register.DraftLifetimeSlots {
		w.lossCount = 0
	}
	if !w.isChanging || readyCount < majority && w.weakened != skipsHandover {
		return
	}
	for id, n := range w.nodes {
		if !slices.Contains(w.decided.committee, id) {
			n.DropSnapshots()
			n.syncFile()
		}
	}
	w.isChanging = false
}

func (w *world) runStep() {
	s, nodeID := w.sites[w.random.IntN(siteCount)], w.random.IntN(nodeCount)
	switch choice := w.random.IntN(100); {
	case choice < 40:
		w.deliverMessage(&w.messages, 1000)
		// The model has no backoff, so the queue needs more capacity to drain.
		for !w.isFaulty && len(w.messages) > 20 {
			w.deliverMessage(&w.messages, 1000)
		}
	case choice < 43:
		w.deliverMessage(&w.delayedMessages, 1<<w.random.IntN(9))
	case choice < 48:
		w.decideSlot(nil)
		w.observeAtNodes()
		w.finishChange()
	case choice < 58:
		w.observeAtSite(s)
	case choice < 66:
		w.sendRequest(s)
	case choice < 72:
		w.runKeeper(w.selectKeeper(w.decided))
	case choice < 84:
		w.repairNode(nodeID)
	case choice < 92:
		w.nodes[nodeID].syncFile()
		if !w.isFaulty || w.random.IntN(100) < w.syncPercent {
			s.syncFile()
		}
	case !w.isFaulty:
	case choice < 94:
		w.applyCommand(s)
	case len(w.faults) > 0 && w.random.IntN(100) < w.faultPercent:
		w.faults[w.random.IntN(len(w.faults))]()
	}
	w.collectConfirmations(s)
}

// checkSafety lets each site with a lease command every feeder that its states permit.
func (w *world) checkSafety() string {
	for _, s := range w.sites {
		if !w.hasLease(s) || !s.HasRead(s.observedEpoch) && w.weakened != commandsBeforeRead {
			continue
		}
		rows := register.SelectSiteRows(w.decided.table.Rows, s.id)
		states := s.GetStates(rows)
		for index, row := range rows {
			if w.checksEnds && w.isEnded[row.Point] {
				w.counts.checkedEnds++
				if states.GetFeeder(index) != register.Clear {
					return "an ended inhibit has returned"
				}
			}
			if states.Site != register.Clear || states.GetFeeder(index) != register.Clear {
				continue
			}
			w.counts.commands++
			if w.isProtected[row.Point] || w.isSiteProtected[s.id] {
				return "a command to an inhibited feeder"
			}
		}
	}
	if !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.IsSynced(w.decided.reference, n.syncedVersion) }) {
		return "a decided snapshot without a copy"
	}
	return ""
}

// isConverged requires that no site needs an operator's confirmation, unless the history has had a reset.
func (w *world) isConverged() bool {
	for _, s := range w.sites {
		rows := register.SelectSiteRows(w.decided.table.Rows, s.id)
		states := s.GetStates(rows)
		isUnknown := len(rows) > 0 &&
			(states.Site == register.Unknown || slices.Contains(states.Feeders, register.Unknown))
		if !w.hasLease(s) || s.NeedsAnswer() || len(s.commands) > 0 || isUnknown && !w.hasReset {
			return false
		}
	}
	return !w.isChanging && w.lossCount == 0
}

// runFaultySteps returns the violated invariant, or "".
func (w *world) runFaultySteps() (violation string) {
	for step := 0; step < faultyStepCount && violation == ""; step++ {
		w.runStep()
		violation = w.checkSafety()
	}
	return violation
}

// runHistory is runFaultySteps, followed by steps without faults until all sites are served.
func (w *world) runHistory() string {
	violation := w.runFaultySteps()
	w.isFaulty = false
	for step := 0; violation == "" && !w.isConverged(); step++ {
		if step == recoveryStepCount {
			return "no convergence"
		}
		w.runStep()
		violation = w.checkSafety()
	}
	return violation
}
