package certification_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/certification"
)

// newSlowCertifier is newCertifier under a slowdown of all links, after unmarkedCount decisions without a mark.
func newSlowCertifier(size int, network roster.Slowdown, unmarkedCount model.Slot) *certifierFixture {
	topology := overlay.NewTopology(model.NewCluster(size, 6, 5))
	return newCertifierWithActionDelay(topology, network, topology.GetTree(slot, &roster.Roster{Network: network}).Timing.ActionDelay, unmarkedCount)
}

func newCertifierWithActionDelay(topology *overlay.Topology, network roster.Slowdown, actionDelay, unmarkedCount model.Slot) *certifierFixture {
	members := componenttest.New(topology, 0).NewRoster(slot-50, actionDelay, roster.Roster{Network: network})
	f := &certifierFixture{Fixture: componenttest.New(topology, topology.GetRoles(slot+1, members).GetCertifiers()[0]), layout: topology.GetLayout(slot, members)}
	f.log = f.NewLog()
	f.Certifier = certification.NewCertifier(f.Context, f.Schedule, f.log, f.Stubs.CertifyCensus, f.Stubs.ConcludeRound)
	f.Decisions.RememberRoster(members)
	for earlier := slot - unmarkedCount; earlier < slot; earlier++ {
		f.Learn(componenttest.NewDecide(earlier, 100, members))
	}
	f.SetTime(slot.GetStart() + f.layout.Timing.Announce + f.layout.GetPosition(f.ID).Arrival)
	f.StartRound(f.Learn(componenttest.NewDecide(slot, 200, members)))
	return f
}

func TestActionDelayRisesWhileMarksOnTightLinksStayLate(t *testing.T) {
	for unmarkedCount, isRaised := range map[model.Slot]bool{8: false, 40: true} {
		f := newSlowCertifier(200, roster.Slowdown{Serialization: 72}, unmarkedCount)
		f.acknowledgeGroups(0)
		f.RunUntil((slot + f.layout.Timing.ActionDelay + 1).GetStart(), f)
		drafts := componenttest.TakeSent[*wire.Draft](f.Fixture).Messages
		if actual := len(drafts) > 0 && roster.ParseID(drafts[0].ID).ActionDelay > f.layout.Timing.ActionDelay; actual != isRaised {
			t.Errorf("unmarkedCount=%d: isRaised=%t, expected %t", unmarkedCount, actual, isRaised)
		}
	}
}

func TestRosterIsDraftedOnTheSlowestLinks(t *testing.T) {
	f := newSlowCertifier(1000, roster.Slowdown{Delay: 137, Serialization: 72}, 1)
	ack := newAck()
	ack.Requests = roster.Entries{{ID: findLeafID(), Condition: roster.Condition{Defects: roster.DefectLoss}}}
	f.HandleAck(findLeafID(), ack)
	f.acknowledgeGroups(0, findLeafID())
	if f.RunUntil((slot + 2*roster.MaxActionDelay).GetStart(), f); len(componenttest.TakeSent[*wire.Draft](f.Fixture).To) == 0 {
		t.Error("no draft was sent, expected one with the requested condition")
	}
}

func TestAnswersOfACrashedRelaysChildrenDoNotMakeTheRoundSlow(t *testing.T) {
	f := newSlowCertifier(200, roster.Slowdown{Delay: 45}, 1)
	relay := f.layout.Positions[f.layout.Heads[0]].Children[0]
	var missing []model.NodeID
	for index := relay; index < f.layout.Positions[relay].End; index++ {
		missing = append(missing, f.layout.GetOccupant(index))
	}
	f.acknowledgeGroups(0, missing...)
	timing, hasCertified := &f.layout.Timing, false
	// The children are polled after the end of the verdict.
	f.SetTime(timing.GetVerdictEnd((slot + timing.ActionDelay).GetStart()) - timing.Hop)
	for end := timing.GetVerdictEnd((slot + timing.ActionDelay + 1).GetStart()); f.Now < end+timing.RoundTrip; {
		f.RunUntil(f.Now+timing.Hop, f)
		sent := componenttest.TakeSent[wire.Message](f.Fixture)
		for index, message := range sent.Messages {
			if verdict, isVerdict := message.(*wire.Verdict); isVerdict && verdict.Certificate.Anchor == slot {
				hasCertified = !verdict.IsUrgent
			} else if _, isPoll := message.(*wire.Decide); isPoll && sent.To[index] != missing[0] {
				f.HandleAck(sent.To[index], newAck())
			}
		}
	}
	if !hasCertified {
		t.Errorf("no certificate counts out relay=%d with %d descendants, expected one that is not urgent", missing[0], len(missing)-1)
	}
}
