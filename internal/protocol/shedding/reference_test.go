package shedding

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type referenceKey struct {
	controller  model.NodeID
	sourceIndex int
}

// referenceProposal is a request, or the hold that it has left.
type referenceProposal struct {
	referenceKey
	kilowatts             uint32
	first, last, holdLast model.Slot
}

func (p referenceProposal) covers(other referenceProposal) bool {
	return p.kilowatts >= other.kilowatts && p.holdLast >= other.holdLast
}

// referenceGrid states the rules with unbounded tables and global knowledge: no offers, notices or encodings.
type referenceGrid struct {
	*testGrid
	requests    map[referenceKey]referenceProposal
	holds       []referenceProposal
	blocked     map[model.NodeID]bool
	order       referenceProposal
	output      uint32
	releaseSlot model.Slot
	// isExact is cleared by a fault or a merge. From then on, output is a lower bound.
	isExact bool
}

var referenceSources = []model.Source{operator, getRelaySource(1), getRelaySource(2)}

func (r *referenceGrid) replaceRequest(next referenceProposal) {
	isLowered := !next.covers(r.requests[next.referenceKey])
	r.requests[next.referenceKey] = next
	r.holds = slices.DeleteFunc(r.holds, func(h referenceProposal) bool {
		return h.referenceKey == next.referenceKey && (!next.covers(h) || isLowered && !r.isExact)
	})
}

// listHighest returns the highest proposal of each controller, in descending order, for at most count controllers.
func listHighest(proposals []referenceProposal, count int) (highest []referenceProposal) {
	slices.SortFunc(proposals, func(a, b referenceProposal) int { return cmp.Compare(b.kilowatts, a.kilowatts) })
	for _, p := range proposals {
		if len(highest) < count && !slices.ContainsFunc(highest, func(h referenceProposal) bool { return h.controller == p.controller }) {
			highest = append(highest, p)
		}
	}
	return highest
}

// decideSlot returns the setpoint of the next slot, in which command, if it has a kind, is applied.
func (r *referenceGrid) decideSlot(command model.Command) (setpoint model.Proposal) {
	count := max(r.cluster.Policy.ConfirmationCount, 1)
	// A controller that has missed a release offers a released proposal, which masks its other sources.
	offered := listHighest(slices.DeleteFunc(slices.Collect(maps.Values(r.requests)), func(p referenceProposal) bool {
		return p.last < r.slot || r.dropsOffers[p.controller] || r.blocked[p.controller]
	}), len(r.proposers))
	offered = listHighest(slices.DeleteFunc(offered, func(p referenceProposal) bool { return p.first <= r.releaseSlot }), count)
	switch command.Kind {
	case model.CommandRelease:
		r.holds, r.order, r.releaseSlot = nil, referenceProposal{}, r.slot
		offered = slices.DeleteFunc(offered, func(p referenceProposal) bool { return p.first < r.slot || p.holdLast > r.slot })
	case model.CommandOrder:
		r.order = referenceProposal{kilowatts: command.Kilowatts, last: r.slot + model.Slot(command.SlotCount) - 1}
	case model.CommandBlock, model.CommandUnblock:
		r.blocked[command.Target] = command.Kind == model.CommandBlock
	}
	isOver := func(p referenceProposal) bool { return r.blocked[p.controller] || p.holdLast < r.slot }
	r.holds = slices.DeleteFunc(r.holds, isOver)
	maps.DeleteFunc(r.requests, func(key referenceKey, p referenceProposal) bool {
		return (r.blocked[key.controller] || p.first <= r.releaseSlot) && !r.dropsDecisions[key.controller]
	})
	if offered = slices.DeleteFunc(offered, isOver); len(offered) == count {
		setpoint = model.Proposal{Kilowatts: offered[count-1].kilowatts, Proposer: offered[count-1].controller, Present: true}
	} else if offered = nil; command.Kind != model.CommandRelease && command.Kind != model.CommandOrder {
		return setpoint
	}
	r.output = 0
	if highest := listHighest(slices.Concat(r.holds, offered), count); len(highest) == count {
		r.output = highest[count-1].kilowatts
	}
	for _, p := range offered {
		p.kilowatts = min(p.kilowatts, r.output)
		r.holds = append(slices.DeleteFunc(r.holds, func(h referenceProposal) bool { return h.referenceKey == p.referenceKey && p.covers(h) }), p)
	}
	if r.order.last >= r.slot {
		r.output = max(r.output, r.order.kilowatts)
	}
	return setpoint
}

// makeRandomRequest changes one source's proposal. No two sources use one value, so there are no ties.
func (r *referenceGrid) makeRandomRequest(t *rapid.T, id model.NodeID, isRising bool) {
	key := referenceKey{id, rapid.IntRange(0, len(referenceSources)-1).Draw(t, "source")}
	step := rapid.Uint32Range(0, 12).Draw(t, "step")
	if step == 0 {
		r.proposers[id].Withdraw(referenceSources[key.sourceIndex], r.slot)
		r.replaceRequest(referenceProposal{referenceKey: key})
		return
	}
	if isRising {
		step += uint32(r.slot-firstTestSlot) * 4
	}
	request := model.ProposalRequest{Source: referenceSources[key.sourceIndex], Kilowatts: step*100 + uint32(id)*3 + uint32(key.sourceIndex),
		SlotCount: rapid.Int64Range(1, 40).Draw(t, "slotCount"), HoldsUntilLowered: key.sourceIndex > 0}
	if r.setRequest(id, request) != nil {
		return
	}
	next := referenceProposal{key, request.Kilowatts, r.slot, r.slot + model.Slot(request.SlotCount) - 1, Forever}
	if !request.HoldsUntilLowered {
		next.holdLast = next.last
	}
	r.replaceRequest(next)
}

func (r *referenceGrid) injectRandomFault(t *rapid.T, id model.NodeID) {
	switch rapid.IntRange(0, 5).Draw(t, "fault") {
	case 0:
		r.restartController(id)
		maps.DeleteFunc(r.requests, func(key referenceKey, _ referenceProposal) bool { return key.controller == id })
	case 1:
		r.dropsOffers[id] = !r.dropsOffers[id]
	case 2:
		r.dropsDecisions[id] = !r.dropsDecisions[id]
	}
}

func TestOutputMatchesReference(t *testing.T) {
	const size = 12
	var exactSlotCount, mergedSlotCount int
	rapid.Check(t, func(t *rapid.T) {
		hasFaults, isRising := rapid.Bool().Draw(t, "hasFaults"), rapid.Bool().Draw(t, "isRising")
		r := &referenceGrid{testGrid: newTestGrid(t, size, model.Policy{ConfirmationCount: rapid.IntRange(0, 3).Draw(t, "k")}),
			requests: map[referenceKey]referenceProposal{}, blocked: map[model.NodeID]bool{}, isExact: !hasFaults}
		r.relay = r.proposers[0]
		drawID := func() model.NodeID { return model.NodeID(rapid.IntRange(1, size-1).Draw(t, "id")) }
		for range 80 {
			// One request per slot, since a hold survives a lower value that is replaced before the cut-off.
			r.makeRandomRequest(t, drawID(), isRising)
			if hasFaults {
				r.injectRandomFault(t, drawID())
			}
			var command model.Command
			if kind := rapid.IntRange(0, 60).Draw(t, "command") - 20; kind >= 1 && kind <= int(model.CommandUnblock) {
				command = model.Command{Kind: model.CommandKind(kind), Target: drawID(), Kilowatts: 650, SlotCount: 5}
				r.submitCommand(0, command)
			}
			expectedSetpoint := r.decideSlot(command)
			value := r.runSlot()
			if value.Proposal != expectedSetpoint || value.Output.Kilowatts < r.output || r.isExact && value.Output.Kilowatts != r.output {
				t.Fatalf("value=%+v, expected setpoint=%+v output=%d isExact=%t\nstate=%+v\nreference=%+v", value, expectedSetpoint, r.output, r.isExact, r.getStatus(), r.holds)
			}
			if slices.ContainsFunc(r.relay.observed.holds, func(h hold) bool { return h.isMerged }) {
				r.isExact = false
				mergedSlotCount++
			}
			if r.isExact {
				exactSlotCount++
			}
		}
		requireHoldsEndOnWithdrawal(r.testGrid)
	})
	if exactSlotCount < 500 || mergedSlotCount < 500 {
		t.Fatalf("exactSlotCount=%d mergedSlotCount=%d, expected at least 500 of each", exactSlotCount, mergedSlotCount)
	}
}

// requireHoldsEndOnWithdrawal ends the faults. The notices must stop, and withdrawing every source must empty the table.
func requireHoldsEndOnWithdrawal(g *testGrid) {
	clear(g.dropsOffers)
	clear(g.dropsDecisions)
	if g.runSlots(50); g.lastOffer.HasNotices() {
		g.t.Fatalf("notices=%+v without a request in 50 slots; state=%+v", g.lastOffer.notices, g.getStatus())
	}
	for _, proposer := range g.proposers {
		for _, source := range referenceSources {
			proposer.Withdraw(source, g.slot)
		}
	}
	if g.runSlots(3); len(g.getStatus().Holds) > 0 {
		g.t.Fatalf("holds=%+v after every source has withdrawn", g.getStatus().Holds)
	}
}
