package decisions_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRiseIsLastingIfAHoldOrThePolicyKeepsIt(t *testing.T) {
	newBounds := func(kilowatts uint32) bounds.Table {
		return bounds.NewUniformTable(bounds.Bound{Kilowatts: kilowatts, Last: shedding.Forever})
	}
	first := shedding.Summary{OutputKilowatts: 200, FloorKilowatts: 100, Bounds: newBounds(100)}
	for name, test := range map[string]struct {
		edit     func(*shedding.Summary)
		policy   model.Policy
		expected model.CheckpointChange
	}{
		"no change":      {func(*shedding.Summary) {}, model.Policy{}, model.ChangeNone},
		"higher output":  {func(s *shedding.Summary) { s.OutputKilowatts++ }, model.Policy{}, model.ChangeTransient},
		"lower floor":    {func(s *shedding.Summary) { s.FloorKilowatts-- }, model.Policy{}, model.ChangeTransient},
		"higher floor":   {func(s *shedding.Summary) { s.FloorKilowatts++ }, model.Policy{}, model.ChangeHold},
		"higher bound":   {func(s *shedding.Summary) { s.Bounds = newBounds(200) }, model.Policy{}, model.ChangeHold},
		"rise in policy": {func(s *shedding.Summary) { s.OutputKilowatts++ }, model.Policy{MinHold: time.Minute}, model.ChangeHold},
		"fall in policy": {func(s *shedding.Summary) { s.OutputKilowatts-- }, model.Policy{MinHold: time.Minute}, model.ChangeTransient},
	} {
		f, second := newFixture(), first
		f.Topology.Cluster.Policy = test.policy
		test.edit(&second)
		for index, expected := range []model.CheckpointChange{model.ChangeCommand, test.expected} {
			decide := componenttest.NewDecide(slot+model.Slot(index), 0, f.Topology.Initial)
			decide.Value.Output = shedding.ConvertState(decide.Slot, decide.Value.Proposal, []shedding.Summary{first, second}[index])
			f.Effects.Records = nil
			f.Learn(decide)
			change := model.ChangeNone
			for _, record := range f.Effects.Records {
				change = max(change, record.CheckpointChange)
			}
			testutil.RequireEqual(t, fmt.Sprintf("%s: change of decision %d", name, index), change, expected)
		}
	}
}
