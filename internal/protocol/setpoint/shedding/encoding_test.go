package shedding

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

const encodingSlot model.Slot = 7_200_000_000

// generateWrite returns one site's offer of a new hold for slot, and that hold.
func generateWrite(random *rand.Rand, cluster *model.Cluster, site model.NodeID, slot model.Slot) (offer Offer, hold bounds.Bound) {
	hold = bounds.Bound{Kilowatts: 1 + random.Uint32N(model.MaxKilowatts), Last: Forever}
	if random.IntN(2) == 0 {
		hold.Last = slot + 100 + model.Slot(random.IntN(MaxStandingSlots-100))
	}
	checkedSlot := slot - 1 - model.Slot(random.IntN(2))
	offer.AddStandingRequest(cluster, &State{}, slot, Request{Site: site, Kilowatts: hold.Kilowatts, CheckedSlot: checkedSlot})
	hold = hold.SelectSources(1 << random.IntN(model.MaxSourceCount+1))
	for range random.IntN(2) * random.IntN(2*bounds.MaxSteps) {
		hold = hold.Join(bounds.NewBound(bounds.Step{
			Kilowatts: 1 + random.Uint32N(hold.Kilowatts), Sources: 1 << random.IntN(model.MaxSourceCount+1),
			Last: slot + 100 + model.Slot(random.IntN(MaxStandingSlots-100)),
		}))
	}
	offer.AddRaise(site, hold, checkedSlot, 0)
	if random.IntN(4) == 0 {
		offer.lowerings = lowerings{anchor: checkedSlot, table: newCorrection(site, hold.LimitSteps(bounds.MaxSteps))}
	}
	return offer, hold
}

func newRandomCluster(random *rand.Rand, size int) *model.Cluster {
	cluster := model.NewCluster(size, 1, 1)
	cluster.MaxSetpointKilowatts, cluster.Policy = model.MaxKilowatts, model.Policy{
		ConfirmationCount: 1 + random.IntN(model.MaxConfirmationCount), MinHold: time.Hour, AbsentHoldTimeout: time.Hour,
		RestoreStepKilowatts: 1, RestoreInterval: time.Second,
	}
	return &cluster
}

func TestOffersAndCensusesMergeAlikeInAnyOrderAndSurviveTheirEncodings(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		cluster := newRandomCluster(random, 60)
		var offers []Offer
		var censuses []Census
		for _, site := range random.Perm(60)[:1+random.IntN(40)] {
			offer, hold := generateWrite(random, cluster, model.NodeID(site), encodingSlot)
			if offer.raises.numberingVersion = random.Uint64N(1 + seed%2); random.IntN(8) == 0 {
				offer.raises.table = bounds.NewUniformTable(hold)
			}
			stated := Statement{Site: model.NodeID(site), Holds: hold, IsUncounted: random.IntN(3) == 0}
			stated.Highest = Request{Site: stated.Site, Kilowatts: hold.Kilowatts, Last: hold.Last}
			offers, censuses = append(offers, offer), append(censuses, NewCensus(cluster, &State{slot: encodingSlot}, &stated))
		}
		encodeMerged := func() []byte {
			var offer Offer
			var census Census
			for _, index := range slices.Concat(random.Perm(len(offers)), random.Perm(len(offers))[1:]) {
				offer.Merge(&offers[index], cluster)
				census.Merge(&censuses[index])
			}
			return census.Append(offer.Append(nil, encodingSlot), encodingSlot)
		}
		expected := encodeMerged()
		offer, rest, _ := ParseOffer(expected, encodingSlot, cluster.GetSize())
		census, _, ok := ParseCensus(rest, encodingSlot, cluster.GetSize())
		for _, actual := range [][]byte{encodeMerged(), census.Append(offer.Append(nil, encodingSlot), encodingSlot)} {
			if !ok || !bytes.Equal(actual, expected) {
				t.Fatalf("seed=%d: ok=%t encoding=%x, expected %x", seed, ok, actual, expected)
			}
		}
	}
}

// Decide panics if a state exceeds model.MaxOutputStateBytes.
func TestLargestStatesFitAndKeepEachAdmittedHoldUnderItsOwnSources(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		cluster, base := newRandomCluster(random, model.MaxControllers), Base{}
		var absent []model.NodeID
		offered, admitted := map[model.NodeID]bounds.Bound{}, map[model.NodeID]bounds.Bound{}
		for slot := encodingSlot; slot < encodingSlot+80; slot++ {
			index := int(slot - encodingSlot)
			offer := Offer{commands: []command{{
				receipt: receipt{9999, slot}, kind: []model.CommandKind{model.CommandBlock, model.CommandUnblock, model.CommandOrder}[index/32],
				target: model.NodeID(9000 + index%32), kilowatts: model.MaxKilowatts, sourceName: strings.Repeat("x", maxSourceNameBytes),
			}}}
			holds := map[model.NodeID]bounds.Bound{}
			for range random.IntN(1 + int(seed*seed)) {
				absent = mergeSites(absent, []model.NodeID{model.NodeID(2*random.IntN(4500) + 1)})
				site := model.NodeID(2 * random.IntN(4500))
				write, hold := generateWrite(random, cluster, site, slot)
				offer.Merge(&write, cluster)
				holds[site], offered[site] = hold, offered[site].Join(hold)
			}
			evidence := Evidence{MarkedSlot: slot - 3, Unlisted: absent, Anchor: slot - 3, Census: Census{limit: 1, isIncomplete: true}, Excluded: absent}
			base.Value.Proposal, base.Value.Output = Decide(cluster, slot, base, offer, &evidence)
			base.Slot = slot
			DetachState(slot, base.Value, 1000)
			state := DecodeState(slot, base.Value)
			stepped := state
			stepped.applyClockStep(slot+1<<32, 1<<32)
			stepped.advanceTo(slot + 1<<32)
			stepped.encode()
			for site, hold := range holds {
				if delete(admitted, site); state.GetBound(site).Covers(hold) {
					admitted[site] = hold
				} else if len(base.Value.Output.Encoded) < maxHoldersBytes/2 {
					t.Fatalf("seed=%d slot=%d site=%d: a raise waits in a state of %d bytes", seed, index, site, len(base.Value.Output.Encoded))
				}
			}
			for site := range model.NodeID(cluster.GetSize()) {
				if bound := state.GetBound(site); bound.GetSources()&^offered[site].GetSources() != 0 {
					t.Fatalf("seed=%d slot=%d site=%d: bound=%+v, expected only the sources of %+v", seed, index, site, bound, offered[site])
				}
			}
			for site, hold := range admitted {
				if bound := state.GetBound(site); !bound.Covers(hold) {
					t.Fatalf("seed=%d slot=%d site=%d: bound=%+v, expected it to cover %+v", seed, index, site, bound, hold)
				}
			}
			if actual := state.encode(); actual != base.Value.Output {
				t.Fatalf("seed=%d slot=%d: encoding=%x, expected %x", seed, index, actual.Encoded, base.Value.Output.Encoded)
			}
		}
	}
}

func TestUnreadableStateKeepsItsOutput(t *testing.T) {
	base := Base{Slot: encodingSlot, Value: model.Value{Output: model.OutputState{Present: true, Kilowatts: 500, Encoded: "\x04"}}}
	zero := NewOffer(model.Proposal{Present: true})
	if _, output := Decide(new(model.NewCluster(3, 1, 1)), encodingSlot+1, base, zero, &Evidence{MarkedSlot: encodingSlot}); output.Kilowatts != 500 {
		t.Errorf("output=%d kW, expected 500", output.Kilowatts)
	}
}

func FuzzDecideOnDecodedInput(f *testing.F) {
	cluster := newRandomCluster(rand.New(rand.NewPCG(1, 0)), 60)
	offer, _ := generateWrite(rand.New(rand.NewPCG(1, 0)), cluster, 7, encodingSlot)
	_, output := Decide(cluster, encodingSlot, Base{}, offer, &Evidence{})
	f.Add(output.Encoded, offer.Append(nil, encodingSlot), []byte("\x05\x31\x64\x00\xe1"))
	f.Fuzz(func(t *testing.T, state string, encodedOffer, encodedCensus []byte) {
		base := Base{Slot: encodingSlot - 1, Value: model.Value{Output: model.OutputState{Present: true, Kilowatts: 500, Encoded: state}}}
		offer, _, _ := ParseOffer(encodedOffer, encodingSlot, model.MaxControllers)
		evidence := Evidence{MarkedSlot: base.Slot, Anchor: base.Slot, Excluded: []model.NodeID{3}}
		evidence.Census, _, _ = ParseCensus(encodedCensus, base.Slot, model.MaxControllers)
		var value model.Value
		value.Proposal, value.Output = Decide(cluster, encodingSlot, base, offer, &evidence)
		decided := DecodeState(encodingSlot, value)
		if decided.Describe(cluster, &evidence.Census, evidence.Excluded); !decided.IsSuspended() && value.Output.Kilowatts < value.Kilowatts {
			t.Errorf("output=%d kW, expected at least the setpoint, %d kW", value.Output.Kilowatts, value.Kilowatts)
		}
	})
}
