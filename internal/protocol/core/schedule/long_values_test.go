package schedule_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// newFixtureWithState returns a controller that has learned a decision with stride and an incompressible output state.
func newFixtureWithState(stride model.Stride, stateBytes int) *componenttest.Fixture {
	f, state := componenttest.New(componenttest.NewTopology(), 0), make([]byte, stateBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(state)
	name := roster.Name{Anchor: componenttest.Slot - 1, ActionDelay: 4, Lookback: 4, Stride: stride}
	members := &roster.Roster{ID: name.GetID(), Digest: f.Topology.Initial.Digest}
	f.Decisions.RememberRoster(members)
	decide := componenttest.NewDecide(componenttest.Slot, 100, members)
	decide.Value.Output.Encoded = string(state)
	f.Learn(decide)
	return f
}

func TestTimeoutsFollowTheStateSizeOnlyUnderAStrideWithoutAStall(t *testing.T) {
	for _, test := range []struct {
		stride     model.Stride
		age        model.Slot
		isExpected bool
	}{{model.MaxStride, 1, true}, {model.Stride1, 1, false}, {model.MaxStride, 40, false}} {
		slot := componenttest.Slot + test.age
		getTimeouts := func(stateBytes int) (firstRoundEnd, roundDelay time.Duration) {
			f := newFixtureWithState(test.stride, stateBytes)
			f.SetTime(slot.GetStart())
			return f.Schedule.GetRoundEnd(slot, 1), f.Schedule.GetRoundSizeDelay()
		}
		shortEnd, shortDelay := getTimeouts(0)
		longEnd, longDelay := getTimeouts(120)
		if longEnd > shortEnd != test.isExpected || longDelay > shortDelay != test.isExpected {
			t.Errorf("%+v: 120 bytes add %v to round 1 and %v to later rounds", test, longEnd-shortEnd, longDelay-shortDelay)
		}
	}
}

func TestFirstRoundAllowsForTwoInstancesOfALongState(t *testing.T) {
	for stateBytes, expectedBytes := range map[int]int{64: 64, 65: 130} {
		f := newFixtureWithState(model.MaxStride, stateBytes)
		f.SetTime((componenttest.Slot + 1).GetStart())
		if actual, expected := f.Schedule.GetDecisionSizeDelay(), f.Schedule.GetTiming().GetAnnounceDelay(expectedBytes); actual != expected {
			t.Errorf("stateBytes=%d: GetDecisionSizeDelay()=%v, expected %v", stateBytes, actual, expected)
		}
	}
}
