package shedding

import (
	"flag"
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// TestMain fixes the seed of the property tests. The flag -rapid.seed overrides it.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}

const firstTestSlot model.Slot = 7_000_000_000

var operator = model.Source{Interface: model.InterfaceHTTP, Name: "operator"}

func getRelaySource(id model.NodeID) model.Source {
	return model.Source{Interface: model.InterfaceModbus, Name: fmt.Sprintf("10.%d.%d.7", id/256, id%256)}
}

// failer is the part of testing.T and rapid.T that the fixture uses.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// testGrid runs proposers and Decide in lockstep, and passes every offer through its encoding.
type testGrid struct {
	t         failer
	cluster   *model.Cluster
	proposers []*Proposer
	// dropsOffers and dropsDecisions cut one direction of a controller's link.
	dropsOffers, dropsDecisions map[model.NodeID]bool
	// relay, if set, filters the offers.
	relay *Proposer
	// slot is the next slot.
	slot      model.Slot
	base      Base
	lastOffer Offer
	doneIDs   map[model.NodeID][]uint64
}

func newTestGrid(t failer, size int, policy model.Policy) *testGrid {
	cluster := model.NewCluster(size, 1, 1)
	cluster.Policy = policy
	g := &testGrid{t: t, cluster: &cluster, slot: firstTestSlot,
		dropsOffers: map[model.NodeID]bool{}, dropsDecisions: map[model.NodeID]bool{}, doneIDs: map[model.NodeID][]uint64{}}
	for id := range size {
		g.proposers = append(g.proposers, NewProposer(g.cluster, model.NodeID(id)))
	}
	return g
}

func (g *testGrid) setPaused(id model.NodeID, isPaused bool) {
	g.dropsOffers[id], g.dropsDecisions[id] = isPaused, isPaused
}

func (g *testGrid) restartController(id model.NodeID) { g.proposers[id] = NewProposer(g.cluster, id) }

func (g *testGrid) setRequest(id model.NodeID, request model.ProposalRequest) error {
	return g.proposers[id].Set(request, g.slot, g.slot+model.Slot(request.SlotCount)-1)
}

func (g *testGrid) requireNoError(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatalf("slot=%d: %v", g.slot-firstTestSlot, err)
	}
}

// proposeLoad makes the operator's proposal on a controller.
func (g *testGrid) proposeLoad(id model.NodeID, kilowatts uint32, slotCount int64) {
	g.t.Helper()
	g.requireNoError(g.setRequest(id, model.ProposalRequest{Source: operator, Kilowatts: kilowatts, SlotCount: slotCount}))
}

// writeRegister makes the proposal of a controller's Modbus master, which stands for 2 s.
func (g *testGrid) writeRegister(id model.NodeID, kilowatts uint32) {
	g.t.Helper()
	g.requireNoError(g.setRequest(id, model.ProposalRequest{Source: getRelaySource(id), Kilowatts: kilowatts, SlotCount: 8, HoldsUntilLowered: true}))
}

func (g *testGrid) submitCommand(id model.NodeID, command model.Command) uint64 {
	g.t.Helper()
	commandID, err := g.proposers[id].Submit(command, g.slot)
	g.requireNoError(err)
	return commandID
}

// runSlot decides one slot and returns its value.
func (g *testGrid) runSlot() model.Value {
	g.t.Helper()
	g.lastOffer = Offer{}
	for _, proposer := range g.proposers {
		built := proposer.BuildOffer(g.slot)
		if g.dropsOffers[proposer.id] || built.IsEmpty() {
			continue
		}
		offer, rest, ok := ParseOffer(built.Append(nil, g.slot), g.slot, g.cluster.GetSize())
		if !ok || len(rest) > 0 {
			g.t.Fatalf("offer=%+v: ok=%t with %d bytes left", built, ok, len(rest))
		}
		if g.relay != nil {
			g.relay.RemoveInadmissible(&offer)
		}
		g.lastOffer.Merge(&offer, g.cluster)
	}
	var value model.Value
	value.Proposal, value.Output = Decide(g.cluster, g.slot, g.base, &g.lastOffer)
	if length := len(value.Output.Encoded); length > model.MaxOutputStateBytes {
		g.t.Fatalf("state has %d bytes, expected at most %d", length, model.MaxOutputStateBytes)
	}
	for _, proposer := range g.proposers {
		if !g.dropsDecisions[proposer.id] {
			if doneIDs := proposer.Observe(g.slot, value); len(doneIDs) > 0 {
				g.doneIDs[proposer.id] = append(g.doneIDs[proposer.id], doneIDs...)
			}
		}
	}
	g.base = Base{g.slot, value}
	g.slot++
	return value
}

func (g *testGrid) runSlots(count int) (last model.Value) {
	g.t.Helper()
	for range count {
		last = g.runSlot()
	}
	return last
}

// requireOutput runs slotCount slots, each of which must have the expected output.
func (g *testGrid) requireOutput(slotCount int, expected uint32) {
	g.t.Helper()
	for range slotCount {
		if actual := g.runSlot().Output.Kilowatts; actual != expected {
			g.t.Fatalf("slot=%d: output=%d, expected %d; state=%+v", g.base.Slot-firstTestSlot, actual, expected, g.getStatus())
		}
	}
}

func (g *testGrid) getStatus() model.SheddingStatus { return Describe(g.base.Slot, g.base.Value) }
