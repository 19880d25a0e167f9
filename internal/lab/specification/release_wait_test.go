package specification

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestWaitOfAnEarlierPolicyOutlastsARiseButNotARelease(t *testing.T) {
	// A later reply leaves the slot of the release uncertain.
	for replyDelaySlots := range model.Slot(3) {
		t.Logf("replyDelaySlots=%d", replyDelaySlots)
		f := newFixture(t, model.Policy{RestoresOnlyOnRelease: true})
		f.decideOneSlotProposals(1, 50_000, 50_000)
		f.decideOneSlotProposals(responseSlots, 10_000, 50_000)
		f.changeConfiguration(func(next *model.Cluster) { next.Policy.RestoresOnlyOnRelease = false })
		f.decideOneSlotProposals(responseSlots, 60_000, 60_000)
		f.decideOneSlotProposals(responseSlots, 10_000, 60_000)
		release := f.sendCommand(model.Command{Kind: model.CommandRelease})
		f.model.AddCommandSuccess(new(history.NewCommandSuccessRecord(&release, f.slot+replyDelaySlots)))
		f.decideOneSlotProposals(responseSlots, 10_000, 10_000)
		f.decideOneSlotProposals(responseSlots, 70_000, 70_000)
		f.requireBounds(f.decideOneSlotProposals(1, 10_000, 10_000), 10_000, 10_000)
	}
}
