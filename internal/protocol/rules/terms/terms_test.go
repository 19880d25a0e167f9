package terms_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newConfiguration returns an epoch that starts in the slot 1000 times its number.
func newConfiguration(epoch uint32, term model.TermID) *model.Configuration {
	configuration := &model.Configuration{Epoch: epoch, Term: term, StartSlot: model.Slot(1000 * epoch)}
	if configuration.Cluster = model.NewCluster(9, 1, 1); term != 0 && !configuration.BeginsTerm() {
		configuration.TermFirstSlot = model.Slot(1000*(term+1) + 1)
	}
	configuration.Cluster.Committee = []model.NodeID{0, 1, 2, 3, 4}
	return configuration
}

func TestSlotsThatAMissingTermCanHaveBelongToNone(t *testing.T) {
	table := terms.NewTable(newConfiguration(2, 1), newConfiguration(4, 2), newConfiguration(7, 5))
	for slot, expected := range map[model.Slot]int{2000: -1, 2001: 1, 3000: 1, 3001: -1, 6000: -1, 6001: 5} {
		actual := -1
		if term := table.Find(slot); term != nil {
			actual = int(term.ID)
		}
		if actual != expected {
			t.Errorf("slot=%d has term=%d, expected %d", slot, actual, expected)
		}
	}
}

func TestTagBindsOnlyTheTermFromItsLeadOn(t *testing.T) {
	const changeSlot = 2001 - terms.LeadSlots
	stale := terms.NewTable(newConfiguration(1, 0))
	informed := terms.NewTable(newConfiguration(1, 0), newConfiguration(2, 1))
	testutil.RequireEqual(t, "equal before the lead", stale.GetTagContext(changeSlot-1) == informed.GetTagContext(changeSlot-1), true)
	testutil.RequireEqual(t, "equal from the lead on", stale.GetTagContext(changeSlot) == informed.GetTagContext(changeSlot), false)
	testutil.RequireEqual(t, "context under a later epoch", terms.NewTable(newConfiguration(3, 1)).GetTagContext(3000), informed.GetTagContext(3000))
	for name, test := range map[string]struct {
		edit    func(*model.Cluster)
		isEqual bool
	}{
		"committee":  {func(c *model.Cluster) { c.Committee[0] = 8 }, false},
		"max_faults": {func(c *model.Cluster) { c.MaxFaults-- }, false},
		"members":    {func(c *model.Cluster) { c.Zones = append(c.Zones, 0) }, true},
		"policy":     {func(c *model.Cluster) { c.Policy.IsShadow = true }, true},
	} {
		file := newConfiguration(1, 0)
		test.edit(&file.Cluster)
		testutil.RequireEqual(t, "equal with other "+name, terms.NewTable(file).GetTagContext(1) == stale.GetTagContext(1), test.isEqual)
	}
}

func TestCurrentTermFollowsTheTimeAndNeverGoesBack(t *testing.T) {
	table := terms.NewTable(newConfiguration(1, 0), newConfiguration(2, 1))
	for _, step := range []struct {
		slot     model.Slot
		expected model.TermID
	}{{2000 - terms.LeadSlots, 0}, {2001 - terms.LeadSlots, 1}, {1990, 1}} {
		table.EnterSlot(step.slot)
		testutil.RequireEqual(t, "current term", table.GetCurrent().ID, step.expected)
	}
	table = terms.NewTable(newConfiguration(1, 0), newConfiguration(2, 1))
	table.EnterSlot(1)
	testutil.RequireEqual(t, "current term under a clock that is not set", table.GetCurrent().ID, 1)
}
