package certification_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// certifyCounts returns the complete total of a certifier to which one leaf states leafCounts, and another one round 5.
func certifyCounts(t *testing.T, leafCounts model.Counts) model.Counts {
	f := newCertifier(nil, nil)
	leaves := []model.NodeID{findLeafID(), f.layout.GetOccupant(len(f.layout.Positions) - 1)}
	f.acknowledgeGroups(0, leaves...)
	for index, counts := range []model.Counts{leafCounts, {Datagrams: 1, Rounds: 5}} {
		ack := newAck()
		ack.Counts = counts
		f.HandleAck(leaves[index], ack)
	}
	certificates := f.takeCertificates(f.Now)
	if len(certificates) == 0 || len(certificates[0].Totals) != 1 || len(certificates[0].Totals[0].Toggles) > 0 {
		t.Fatalf("certificates=%+v, expected one with a complete total", certificates)
	}
	return certificates[0].Totals[0].Counts
}

// A leaf learns the decision of the counted slot between the polls of two certifiers.
func TestCompleteTotalsOfOneSlotAreEqual(t *testing.T) {
	leaf := newAcknowledger(componenttest.FindLeaf)
	leaf.SetTime((slot + 1).GetStart())
	anchor := leaf.Decide(slot+1, 200)
	leaf.AnswerPoll(0, anchor)
	late := componenttest.NewDecide(slot, 100, anchor.Roster)
	late.Round = 8
	leaf.Learn(late)
	leaf.AnswerPoll(1, anchor)
	acks := leaf.takeAcks().Messages
	testutil.RequireEqual(t, "acknowledgement count", len(acks), 2)
	first, second := certifyCounts(t, acks[0].Counts), certifyCounts(t, acks[1].Counts)
	testutil.RequireEqual(t, "second total", second, first)
}

func TestTotalWithoutARoundIsNotComplete(t *testing.T) {
	f := newCertifier(nil, nil)
	for group, head := range f.Schedule.GetRoles(slot).Heads {
		ack := newAck()
		ack.ForGroup, ack.Group, ack.Counts.Rounds = true, group, 0
		f.HandleAck(head, ack)
	}
	if certificates := f.takeCertificates(f.Now); len(certificates) == 0 || len(certificates[0].Totals) > 0 {
		t.Errorf("certificates=%+v, expected one without a total", certificates)
	}
}
