package broadcast_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

const actionTime = 240 * time.Millisecond

func TestHeadPrefersAnEarlyCertificateThatArrivesSecond(t *testing.T) {
	for _, hasEarlyCertificate := range []bool{true, false} {
		f := newFixture(findHead)
		entry := f.DecideWithActionTime(slot, 200, actionTime)
		f.Forward(0, entry)
		f.HandleCandidate(newVerdict(slot))
		second := newVerdict(slot)
		second.Certificate.ActsEarly = hasEarlyCertificate
		f.HandleCandidate(second)
		f.RunUntil(f.layout.Timing.GetEarlyVerdictEnd(entry.GetDueTime())+f.layout.Timing.CertificateHop, f)
		issued := componenttest.TakeSent[*wire.Verdict](f.Fixture)
		if !slices.Equal(issued.To, f.listChildren(f.layout.Heads[1])) || issued.Messages[0].Certificate.ActsEarly != hasEarlyCertificate {
			t.Errorf("verdicts=%+v to %v, expected one with ActsEarly=%t to each child", issued.Messages, issued.To, hasEarlyCertificate)
		}
	}
}

func TestHeadForwardsAPostponementOnlyFromAllCertifiers(t *testing.T) {
	f := newFixture(findHead)
	f.Forward(0, f.DecideWithActionTime(slot, 200, actionTime))
	for step, certifierIndex := range []int{0, 2, 2, 1, 1} {
		f.HandlePostponement(&wire.Postponement{Slot: slot, ToHead: true, Index: certifierIndex})
		if sent := componenttest.TakeSent[*wire.Postponement](f.Fixture); len(sent.To) > 0 != (step == 3) {
			t.Errorf("step=%d: postponements to %v, expected them once, after the third certifier's", step, sent.To)
		}
	}
}

func TestCoordinatorAsksForAnEarlyVerdictBeforeItsProposals(t *testing.T) {
	coordinatorID := componenttest.GetRoles(componenttest.NewTopology(), slot+1).Coordinators[0]
	for id, expectedCount := range map[model.NodeID]int{coordinatorID: 2, componenttest.FindLeaf(componenttest.NewTopology()): 0} {
		f := newFixture(func(*overlay.Topology) model.NodeID { return id })
		f.Forward(0, f.DecideWithActionTime(slot, 200, model.SlotDuration+80*time.Millisecond))
		if pulls := f.takePulls((slot + 1).GetStart(), wire.ItemVerdict); len(pulls.To) != expectedCount {
			t.Errorf("controller=%d: pulls to %v by the start of the next slot, expected %d", id, pulls.To, expectedCount)
		}
	}
}

func TestPostponementLeavesTheBudgetToTheVerdict(t *testing.T) {
	f := newFixture(componenttest.FindRelay)
	f.DecideWithActionTime(slot, 200, actionTime)
	f.Governor.SetBudget(2 * len(f.layout.GetPosition(f.ID).Children))
	f.Governor.StartSlot(0)
	if !f.HandlePostponement(&wire.Postponement{Slot: slot}) || len(f.Outbox) > 0 {
		t.Errorf("outbox=%v, expected a postponement that is accepted, but not forwarded", f.Outbox)
	}
}
