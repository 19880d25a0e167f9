package shedding

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// addLargeGroups gives cluster a group for each possible order, each with the highest load.
func addLargeGroups(cluster *model.Cluster) {
	cluster.Policy.SheddableKilowatts = make([]uint32, cluster.GetSize())
	cluster.Policy.SheddableKilowatts[0] = model.MaxGroupKilowatts
	for id := model.GroupID(1); id <= model.MaxGroupOrders; id++ {
		cluster.Policy.Groups = append(cluster.Policy.Groups, model.Group{ID: id, Name: fmt.Sprint(id), Sites: []model.NodeID{0}})
	}
}

// addLargestOrders adds the commands that fill the table of orders to the offer for the slot after base.
func addLargestOrders(t *testing.T, cluster *model.Cluster, base *Base, offer *Offer) {
	t.Helper()
	var queue CommandQueue
	observed := DecodeState(base.Slot, base.Value)
	// Neighbouring orders differ in each field, so that the encoding omits none.
	var requests [4]model.GroupRequest
	for id := model.GroupID(1); id <= model.MaxGroupOrders; id++ {
		request := &requests[2+id%2]
		if id <= model.MaxTimedGroupOrders {
			request = &requests[id%2]
			request.StartSlot, request.EndSlot = base.Slot+1000, base.Slot+2000+model.Slot(id%2)
		}
		request.Amount.Value = model.MaxGroupKilowatts - uint32(id%2)
		request.Groups.Add(id)
	}
	for index, request := range requests {
		command := model.Command{Kind: model.CommandGroupOrder, Group: request, Slot: base.Slot - model.Slot(index)}
		_, err := queue.Submit(cluster, &observed, 0, base.Slot, command)
		testutil.RequireNoError(t, err)
	}
	var own Offer
	queue.AddOldest(cluster, &observed, base.Slot+1, &own)
	parsed, _, ok := ParseOffer(own.Append(nil, base.Slot+1), base.Slot+1, cluster.GetSize())
	testutil.RequireEqual(t, "the offer is well-formed", ok, true)
	offer.Merge(&parsed, cluster)
}

// Decide panics if a state exceeds model.MaxOutputStateBytes.
func TestAllOrdersFitBesideTheMostHoldsAndBlocks(t *testing.T) {
	largestBytes := 0
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 1))
		cluster, base := newRandomCluster(random, model.MaxControllers), Base{}
		addLargeGroups(cluster)
		var absent []model.NodeID
		admitted, orderIndex := map[model.NodeID]bounds.Bound{}, []int{1, 40, 70}[seed%3]
		for index := range 80 {
			slot := encodingSlot + model.Slot(index)
			offer := Offer{commands: []command{{
				receipt: receipt{9999, slot}, kind: []model.CommandKind{model.CommandBlock, model.CommandUnblock, model.CommandOrder}[index/32],
				target: model.NodeID(9000 + index%32), kilowatts: model.MaxKilowatts, sourceName: strings.Repeat("x", maxSourceNameBytes),
			}}}
			if index == orderIndex {
				addLargestOrders(t, cluster, &base, &offer)
			}
			holds := map[model.NodeID]bounds.Bound{}
			for range random.IntN(8 + int(seed*seed)) {
				absent = mergeSites(absent, []model.NodeID{model.NodeID(2*random.IntN(4500) + 1)})
				site := model.NodeID(2 * random.IntN(4500))
				write, hold := generateWrite(random, cluster, site, slot)
				offer.Merge(&write, cluster)
				holds[site] = hold
			}
			evidence := Evidence{MarkedSlot: slot - 3, Unlisted: absent, Anchor: slot - 3, Census: Census{limit: 1, isIncomplete: true}, Excluded: absent}
			base.Value.Proposal, base.Value.Output = Decide(cluster, slot, base, offer, &evidence)
			base.Slot, largestBytes = slot, max(largestBytes, len(base.Value.Output.Encoded))
			DetachState(slot, base.Value, 1000)
			RecoverState(base, slot+1, model.MaxKilowatts)
			state := DecodeState(slot, base.Value)
			state.EncodeCheckpoint(0)
			if count := len(state.groups.GetOrders()); index >= orderIndex && count != model.MaxGroupOrders {
				t.Fatalf("seed=%d slot=%d: %d orders, expected %d", seed, index, count, model.MaxGroupOrders)
			}
			for site, hold := range holds {
				if delete(admitted, site); state.GetBound(site).Covers(hold) {
					admitted[site] = hold
				}
			}
			for site, hold := range admitted {
				if bound := state.GetBound(site); !bound.Covers(hold) {
					t.Fatalf("seed=%d slot=%d site=%d: bound=%+v, expected it to cover %+v", seed, index, site, bound, hold)
				}
			}
		}
	}
	if t.Logf("the largest state has %d bytes", largestBytes); largestBytes < 1024 {
		t.Errorf("the largest state has %d bytes, expected one near the limit of %d", largestBytes, model.MaxOutputStateBytes)
	}
}

func TestScheduleOutlastsAReleaseAResumeARewindAndAClockStep(t *testing.T) {
	cluster := new(model.NewCluster(5, 1, 1))
	addLargeGroups(cluster)
	decide := func(base Base, slot model.Slot, offer Offer, skippedSlots model.Slot) Base {
		evidence := &Evidence{MarkedSlot: slot - 1, TotalSkippedSlots: skippedSlots}
		base.Value.Proposal, base.Value.Output = Decide(cluster, slot, base, offer, evidence)
		return Base{Slot: slot, Value: base.Value}
	}
	var offer Offer
	base := decide(Base{}, encodingSlot, Offer{}, 0)
	addLargestOrders(t, cluster, &base, &offer)
	base = decide(base, encodingSlot+1, offer, 0)
	release := Offer{commands: []command{{receipt: receipt{0, encodingSlot + 2}, kind: model.CommandRelease}}}
	for name, test := range map[string]struct {
		base          Base
		expectedStart model.Slot
	}{
		"release":    {decide(base, encodingSlot+2, release, 0), encodingSlot + 1000},
		"resume":     {Base{Slot: encodingSlot + 500, Value: model.Value{Output: RecoverState(base, encodingSlot+500, 7)}}, encodingSlot + 1000},
		"rewind":     {Base{Slot: 5001, Value: model.Value{Output: DetachState(base.Slot, base.Value, 5001)}}, 6000},
		"clock step": {decide(base, encodingSlot+9002, Offer{}, 9000), encodingSlot + 10_000},
	} {
		for slot, expected := range map[model.Slot]uint32{test.expectedStart - 1: 0, test.expectedStart: model.MaxGroupKilowatts} {
			state := DecodeState(slot, decide(test.base, slot, Offer{}, 0).Value)
			levels := state.GetOutput().Levels
			testutil.RequireEqual(t, name+": scheduled level", levels.GetKilowatts(2), expected)
			testutil.RequireEqual(t, name+": standing level", levels.GetKilowatts(model.MaxGroupOrders), model.MaxGroupKilowatts)
		}
	}
}

func TestEndOfShadowModeEndsTheOrdersOfGroups(t *testing.T) {
	cluster := new(model.NewCluster(5, 1, 1))
	addLargeGroups(cluster)
	cluster.Policy.IsShadow = true
	base, offer := Base{Slot: encodingSlot, Value: model.Value{Output: model.OutputState{Present: true}}}, Offer{}
	addLargestOrders(t, cluster, &base, &offer)
	for _, expectedCount := range []int{model.MaxGroupOrders, 0} {
		base.Value.Proposal, base.Value.Output = Decide(cluster, base.Slot+1, base, offer, &Evidence{MarkedSlot: base.Slot})
		base.Slot++
		state := DecodeState(base.Slot, base.Value)
		testutil.RequireEqual(t, "order count", len(state.groups.GetOrders()), expectedCount)
		cluster.Policy.IsShadow = false
	}
}
