package shedding

import (
	"reflect"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func FuzzParseOffer(f *testing.F) {
	largest := buildLargestOffer()
	f.Add(largest.Append(nil, firstTestSlot))
	f.Add([]byte{1, 5, 2})
	f.Fuzz(func(t *testing.T, data []byte) {
		offer, _, ok := ParseOffer(data, firstTestSlot, model.MaxControllers)
		if !ok {
			return
		}
		encoded := offer.Append(nil, firstTestSlot)
		if again, rest, ok := ParseOffer(encoded, firstTestSlot, model.MaxControllers); !ok || len(rest) > 0 || len(encoded) > MaxOfferBytes || !reflect.DeepEqual(again, offer) {
			t.Fatalf("ok=%t length=%d parsed=%+v, expected %+v", ok, len(encoded), again, offer)
		}
	})
}

// FuzzDecide checks that any base and any offer give a bounded, readable and canonical state.
func FuzzDecide(f *testing.F) {
	policy := model.Policy{MinHold: time.Second, RestoreStepKilowatts: 10, RestoreInterval: time.Second}
	g := newTestGrid(f, 120, policy)
	for id := range model.NodeID(120) {
		g.writeRegister(id, 100+uint32(id))
		if id%10 == 9 {
			g.submitCommand(id, model.Command{Kind: model.CommandRelease + 1 + model.CommandKind(id%3), Target: id / 2, Kilowatts: 5})
		}
		if id == 3 {
			g.submitCommand(id, releaseCommand)
		}
		base := g.base.Value
		if g.runSlot(); id < 10 || id%10 == 9 {
			f.Add(base.Output.Encoded, base.Output.Kilowatts, g.lastOffer.Append(nil, g.base.Slot), uint8(0), uint32(0))
		}
	}
	f.Fuzz(func(t *testing.T, encoded string, kilowatts uint32, offerData []byte, confirmationCount uint8, gap uint32) {
		cluster := *g.cluster
		cluster.Policy.ConfirmationCount = int(confirmationCount % (model.MaxConfirmationCount + 1))
		slot := firstTestSlot + 1 + model.Slot(gap)
		base := Base{firstTestSlot, model.Value{Proposal: model.Proposal{Kilowatts: kilowatts, Proposer: 1, Present: true},
			Output: model.OutputState{Present: true, Kilowatts: kilowatts, Encoded: encoded}}}
		Describe(base.Slot, base.Value)
		proposer := NewProposer(&cluster, 1)
		proposer.Withdraw(getRelaySource(1), slot)
		proposer.Observe(base.Slot, base.Value)
		offer, _, _ := ParseOffer(offerData, slot, cluster.GetSize())
		own := proposer.BuildOffer(slot)
		offer.Merge(&own, &cluster)

		setpoint, output := Decide(&cluster, slot, base, &offer)
		if len(output.Encoded) > model.MaxOutputStateBytes || output.Kilowatts < setpoint.Kilowatts {
			t.Fatalf("setpoint=%+v output=%d length=%d", setpoint, output.Kilowatts, len(output.Encoded))
		}
		decoded := decodeState(slot, &model.Value{Proposal: setpoint, Output: output}, nil)
		decoded.holds.normalize()
		if again := decoded.encode(slot, setpoint); again != output {
			t.Fatalf("state=%x after decoding, expected %x", again.Encoded, output.Encoded)
		}
	})
}
