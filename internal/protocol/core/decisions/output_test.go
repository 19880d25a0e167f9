package decisions_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestDecisionFromCatchUpCanChangeTheLevelOfAGroup(t *testing.T) {
	for _, groups := range [][]model.Group{nil, {{ID: 1, Name: "North"}}} {
		f := newFixture()
		f.Decisions.Topology.Cluster.Policy.Groups = groups
		f.Decisions.LearnOutcome(1, slot-1, model.Decision{HasOutput: true, OutputKilowatts: 5})
		hasOutput := f.Decisions.HasOutput(f.Decisions.FindDecided(slot-1), model.Output{Kilowatts: 5})
		testutil.RequireEqual(t, "the output is known", hasOutput, groups == nil)
	}
}
