package migration

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// stateVector is a line of testdata/states.jsonl: a state from the tests of 1fb2fd03, as its decoder read it.
type stateVector struct {
	Slot, OrderLast, RewoundSlots                     model.Slot
	Setpoint, Output, Floor, Retained, OrderKilowatts uint32
	Encoded                                           string
	IsPinned, IsShadow, IsAwaitingRelease             bool
	// Holders is nil if any site can have a hold.
	Blocked, Holders []model.NodeID
}

func (v *stateVector) getValue() model.Value {
	encoded, _ := hex.DecodeString(v.Encoded)
	return model.Value{
		Proposal: model.Proposal{Kilowatts: v.Setpoint, Present: v.Setpoint > 0},
		Output:   model.OutputState{Present: true, Kilowatts: v.Output, Encoded: string(encoded)},
	}
}

func readStateVectors(t testing.TB) (vectors []stateVector) {
	file, err := os.Open("testdata/states.jsonl")
	testutil.RequireNoError(t, err)
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		vectors = append(vectors, stateVector{})
		testutil.RequireNoError(t, decoder.Decode(&vectors[len(vectors)-1]))
	}
	return vectors
}

func TestConvertedStateHasWhatTheReleasedDecoderRead(t *testing.T) {
	for _, v := range readStateVectors(t) {
		state := shedding.DecodeState(v.Slot, valueConverter{}.convertVote(v.Slot, v.getValue()))
		if v.IsPinned {
			v.Floor = max(v.Floor, v.Retained)
		}
		s := state.GetSummary()
		testutil.RequireEqual(t, "state "+v.Encoded,
			[]any{s.OutputKilowatts, s.FloorKilowatts, s.RetainedKilowatts, s.Order.Kilowatts, s.Order.Last, s.Blocked, s.IsShadow, s.RewoundSlots},
			[]any{v.Output, v.Floor, v.Retained, v.OrderKilowatts, v.OrderLast, v.Blocked, v.IsShadow, v.RewoundSlots})
		testutil.RequireEqual(t, "needs a command "+v.Encoded, s.NeedsCommand, v.IsAwaitingRelease && s.LatchKilowatts > 0)
		for _, site := range v.Holders {
			if next := decideNextSlot(v.Slot, v.getValue(), 1); !slices.Contains(v.Blocked, site) && next.GetBound(site).Kilowatts < v.Floor {
				t.Fatalf("state=%s site=%d: bound=%+v, expected at least the floor=%d", v.Encoded, site, next.GetBound(site), v.Floor)
			}
		}
	}
}

// decideNextSlot returns the first state after the upgrade from value.
func decideNextSlot(slot model.Slot, value model.Value, confirmationCount int) shedding.State {
	cluster := model.NewCluster(model.MaxControllers, 1, 1)
	cluster.Policy.ConfirmationCount, cluster.Policy.IsShadow = confirmationCount, readState(slot, value).IsShadow
	base := shedding.Base{Slot: slot, Value: valueConverter{}.convertVote(slot, value)}
	_, output := shedding.Decide(&cluster, slot+1, base, shedding.Offer{}, &shedding.Evidence{})
	return shedding.DecodeState(slot+1, model.Value{Output: output})
}

func TestBoundsAfterTheUpgradeCoverEveryPossibleHold(t *testing.T) {
	const unlimited = 1<<32 - 1
	for name, test := range map[string]struct {
		encoded           string
		confirmationCount int
		changeCount       uint32
		// expected has the floor, and the bounds of the sites 3 and 4.
		expected [3]uint32
	}{
		"no hold":                           {"", 1, 0, [3]uint32{0, 0, 0}},
		"no hold after a change":            {"", 1, 1, [3]uint32{0, 0, 0}},
		"no hold, k=2":                      {"0300", 2, 0, [3]uint32{0, 0, 0}},
		"listed holder":                     {"070103", 1, 0, [3]uint32{700, 700, 0}},
		"unknown holders":                   {"07", 1, 0, [3]uint32{700, 700, 700}},
		"unknown holders after a change":    {"07", 1, 1, [3]uint32{700, unlimited, unlimited}},
		"lone holder, k=2":                  {"030103", 2, 0, [3]uint32{0, unlimited, 0}},
		"listed holders, k=2":               {"17020305", 2, 0, [3]uint32{700, unlimited, 0}},
		"unknown holders, k=2":              {"17", 2, 0, [3]uint32{700, unlimited, unlimited}},
		"format 2":                          {"0202ac0200900300000002060101030101", 1, 0, [3]uint32{700, 300, 700}},
		"format 2, k=2":                     {"0202ac0200900300000002060101030101", 2, 0, [3]uint32{300, 300, 700}},
		"format 2, timer and authorization": {"a1040101000a", 1, 0, [3]uint32{700, 0, 0}},
		"format 3, stale replicas":          {"87808018023141", 1, 0, [3]uint32{700, 700, 700}},
		"retained setpoint, k=2":            {"", 2, 0, [3]uint32{700, unlimited, unlimited}},
	} {
		value := (&stateVector{Setpoint: 700, Output: 700, Encoded: test.encoded}).getValue()
		value.Epoch.ChangeCount = test.changeCount
		s := decideNextSlot(1000, value, test.confirmationCount)
		testutil.RequireEqual(t, name, [3]uint32{s.GetFloor(), s.GetBound(3).Kilowatts, s.GetBound(4).Kilowatts}, test.expected)
	}
}

func TestConvertedHoldsBelongToTheMigratedSource(t *testing.T) {
	for _, v := range slices.DeleteFunc(readStateVectors(t), func(v stateVector) bool { return v.Floor == 0 }) {
		vote, checkpoint := valueConverter{}.convertVote(v.Slot, v.getValue()), valueConverter{}.convertCheckpoint(v.Slot, v.getValue())
		resumed := model.Value{Output: shedding.RecoverState(shedding.Base{Slot: v.Slot, Value: checkpoint}, v.Slot, v.Output)}
		output := model.Value{Output: shedding.RecoverState(shedding.Base{}, v.Slot, v.Output)}
		for name, value := range map[string]model.Value{"vote": vote, "checkpoint": checkpoint, "resume": resumed, "output": output} {
			state := shedding.DecodeState(v.Slot, value)
			testutil.RequireEqual(t, name+" "+v.Encoded, state.GetUsedSources()&model.MigratedSource, model.MigratedSource)
		}
	}
}

func TestUpgradeKeepsEarlierFloorsAndVerifiesUnappliedRises(t *testing.T) {
	const heldFlags = format3Marker | flagStanding
	for name, test := range map[string]struct {
		varints               []uint64
		expectedUnverified    uint32
		expectedEarlierFloors shedding.EarlierFloors
	}{
		"no hold":                {varints: []uint64{format3Marker}},
		"no policy":              {varints: []uint64{heldFlags}, expectedUnverified: 700},
		"applied under a policy": {varints: []uint64{heldFlags | flagMinHoldStart, 2}},
		"partly applied":         {varints: []uint64{heldFlags | flagUnapplied, 200, 1}, expectedUnverified: 200},
		"withheld without hold":  {varints: []uint64{format3Marker | flagUnapplied | flagWithheld, 200, 1, 0, 0, 0}, expectedUnverified: 200},
		"earlier floor":          {[]uint64{heldFlags | 2<<confirmationShift | flagEarlierFloor, 300*8 + 1}, 700, shedding.EarlierFloors{0, 300}},
	} {
		value, encoded := (&stateVector{Setpoint: 700, Output: 700}).getValue(), []byte(nil)
		for _, varint := range test.varints {
			encoded = binary.AppendUvarint(encoded, varint)
		}
		value.Output.Encoded = string(encoded)
		state := shedding.DecodeState(1000, valueConverter{}.convertVote(1000, value))
		testutil.RequireEqual(t, name+": unverified kW", state.GetSummary().Verification.UnverifiedKilowatts, test.expectedUnverified)
		testutil.RequireEqual(t, name+": earlier floors", state.GetSummary().EarlierFloors, test.expectedEarlierFloors)
	}
}

func FuzzConvertVote(f *testing.F) {
	for _, v := range readStateVectors(f) {
		f.Add(v.Setpoint, v.Output, v.getValue().Output.Encoded)
	}
	f.Fuzz(func(t *testing.T, setpoint, output uint32, encoded string) {
		value := (&stateVector{Setpoint: setpoint, Output: output}).getValue()
		value.Output.Encoded = encoded
		next := decideNextSlot(7_000_000_000, value, 2)
		testutil.RequireEqual(t, "output", next.GetSummary().OutputKilowatts, output)
	})
}
