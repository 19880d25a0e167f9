package certification_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/certification"
)

// getPauseEnd returns when the acknowledgement of id arrives if a tolerated pause begins just before the decision reaches it.
func (f *certifierFixture) getPauseEnd(id model.NodeID) time.Duration {
	position := f.layout.GetPosition(id)
	return slot.GetStart() + f.layout.Timing.Announce + position.Arrival + model.DefaultPauseAllowance + position.Hop
}

func TestTimeoutCertificateFollowsThePauseAndStatesOnlyDepth1OfItsAnchor(t *testing.T) {
	f, silent := newCertifier(nil, nil), findLeafID()
	f.acknowledgeGroups(0, silent)
	f.RunUntil(f.Now+f.layout.Timing.AckTimeout, f)
	if to := componenttest.TakeSent[*wire.Decide](f.Fixture).To; !slices.Equal(roster.NewSet(to), roster.Set{silent}) {
		t.Errorf("polls to %v, expected only to controller=%d", to, silent)
	}
	if certificates := f.takeCertificates(f.getPauseEnd(silent)); len(certificates) > 0 {
		t.Fatalf("certificate=%+v, expected none while the controller may only be paused", certificates[0])
	}
	certificates, leaseEnd := f.takeCertificates(f.layout.Timing.GetVerdictEnd((slot + 2).GetStart())), f.layout.Timing.ActionTime-f.layout.Timing.GetLeaseMargin()
	if len(certificates) == 0 {
		t.Fatal("no certificate by the end of the next verdict")
	}
	if actual := certificates[0].Certificate; actual.Levels != (knowledge.Levels{1}) || !slices.Equal(actual.Toggles, roster.Set{silent}) || actual.NotBefore < leaseEnd {
		t.Errorf("certificate=%+v, expected only depth 1 of the anchor, without controller=%d, from %v", actual, silent, leaseEnd)
	}
}

func TestLastPollFollowsAnOutageOfTheToleratedLength(t *testing.T) {
	f, silent := newCertifier(nil, nil), findLeafID()
	f.acknowledgeGroups(0, silent)
	f.takeCertificates(f.getPauseEnd(silent) - 2*f.layout.Timing.Hop)
	f.RunUntil(f.getPauseEnd(silent), f)
	if to := componenttest.TakeSent[*wire.Decide](f.Fixture).To; !slices.Equal(to, []model.NodeID{silent}) {
		t.Errorf("polls to %v, expected one to controller=%d", to, silent)
	}
}

func TestTimeoutIsSentToTheCertifiersOfTheNextRound(t *testing.T) {
	f, silent := newCertifier(nil, nil), findLeafID()
	f.acknowledgeGroups(0, silent)
	f.RunUntil((slot+1).GetStart()+f.layout.Timing.Announce, f)
	f.StartRound(f.Learn(componenttest.NewDecide(slot+1, 200, f.layout.Roster)))
	f.RunUntil(f.layout.Timing.GetVerdictEnd((slot+2).GetStart())-f.layout.Timing.Hop, f)
	sent := componenttest.TakeSent[*wire.Timeout](f.Fixture)
	if !roster.NewSet(sent.To).Includes(f.Schedule.GetRoles(slot+2).GetCertifiers()) || sent.Messages[0].Anchor != slot+1 || !slices.Equal(sent.Messages[0].IDs, roster.Set{silent}) {
		t.Errorf("timeouts=%+v to %v, expected controller=%d for the next round", sent.Messages, sent.To, silent)
	}
}

func TestInheritedTimeoutLetsTheAnchorsOwnVerdictCountOut(t *testing.T) {
	f, silent := newCertifier(nil, nil), findLeafID()
	f.acknowledgeGroups(0, silent)
	f.HandleTimeout(&wire.Timeout{Anchor: slot, IDs: roster.Set{silent}})
	if certificates := f.takeCertificates(f.Now); len(certificates) == 0 || certificates[0].Slot != slot || certificates[0].Certificate.Levels != (knowledge.Levels{1}) {
		t.Errorf("certificates=%+v, expected a timeout certificate for the anchor's verdict", certificates)
	}
}

// pollBelowSilentRelay reports a relay and its children as missing, runs until two of the children are polled, and returns the children.
func (f *certifierFixture) pollBelowSilentRelay(t *testing.T) []model.NodeID {
	t.Helper()
	relay := componenttest.FindRelay(f.Topology)
	children := componenttest.ListOccupants(f.Topology, f.layout.GetPosition(relay).Children...)
	f.acknowledgeGroups(0, append([]model.NodeID{relay}, children...)...)
	for polled := (roster.Set{}); !polled.Includes(roster.NewSet([]model.NodeID{children[0], children[1]})); polled = polled.Union(roster.NewSet(componenttest.TakeSent[*wire.Decide](f.Fixture).To)) {
		if f.RunUntil(f.Now+time.Millisecond, f); f.Slot > slot {
			t.Fatalf("polls to %v, expected to the children of the relay", polled)
		}
	}
	return children
}

func TestBypassThatCrossesAPollDoesNotDelayTheTimeoutsOfItsSiblings(t *testing.T) {
	f, bypass := newCertifier(nil, nil), newAck()
	bypass.IsBypass = true
	for _, id := range f.pollBelowSilentRelay(t)[1:] {
		f.HandleAck(id, bypass)
	}
	if len(f.takeCertificates(f.Now+model.DefaultPauseAllowance)) == 0 {
		t.Error("no certificate within DefaultPauseAllowance of the poll, expected the timeout to start with the pull")
	}
}

func TestAnswerBelowABypassedRelayDoesNotDelayTheTimeoutsOfItsSiblings(t *testing.T) {
	f, bypass := newCertifier(nil, nil), newAck()
	bypass.IsBypass = true
	children := f.pollBelowSilentRelay(t)
	f.HandleAck(children[1], newAck())
	for _, id := range children[2:] {
		f.HandleAck(id, bypass)
	}
	if len(f.takeCertificates(f.Now+model.DefaultPauseAllowance)) == 0 {
		t.Error("no certificate within DefaultPauseAllowance of the poll, expected the timeout to start with the pull")
	}
}

func TestEarlyReportOfALateSlotShortensNoTimeout(t *testing.T) {
	const lateness = 15 * time.Millisecond
	f, silent := newCertifier(nil, nil), findLeafID()
	announcedAt := slot.GetStart() + f.layout.Timing.Announce + lateness
	f.Certifier = certification.NewCertifier(f.Context, f.Schedule, f.log, f.Stubs.CertifyCensus, f.Stubs.ConcludeRound)
	f.SetTime(announcedAt + f.layout.GetPosition(f.ID).Arrival)
	f.StartRound(f.Decisions.Load(slot))
	f.SetTime(announcedAt + f.layout.Timing.AckTime)
	f.acknowledgeGroups(0, silent)
	if certificates := f.takeCertificates(f.getPauseEnd(silent) + lateness); len(certificates) > 0 {
		t.Errorf("certificate=%+v, expected none while the controller may only be paused", certificates[0])
	}
}

func TestRepairedDecisionDoesNotMakeTheTimeoutCertificateMissTheNextVerdict(t *testing.T) {
	f, silent := newCertifier(nil, nil), findLeafID()
	timing := &f.layout.Timing
	f.Certifier = certification.NewCertifier(f.Context, f.Schedule, f.log, f.Stubs.CertifyCensus, f.Stubs.ConcludeRound)
	f.SetTime(slot.GetStart() + timing.Announce + timing.AckTimeout)
	f.StartRound(f.Decisions.Load(slot))
	f.acknowledgeGroups(0, silent)
	if certificates := f.takeCertificates(f.getPauseEnd(silent)); len(certificates) > 0 {
		t.Fatalf("certificate=%+v, expected none while the controller may only be paused", certificates[0])
	}
	if len(f.takeCertificates(timing.GetVerdictEnd((slot+2).GetStart())-timing.CertificateHop)) == 0 {
		t.Error("no certificate by the end of the next verdict")
	}
}

func TestTimeoutStartsWithThePollBelowARelayThatLostAcknowledgements(t *testing.T) {
	f := newCertifier(nil, nil)
	children := f.pollBelowSilentRelay(t)
	for _, id := range children[1:] {
		f.HandleAck(id, newAck())
	}
	if certificates := f.takeCertificates(f.Now + f.layout.Timing.RoundTrip + model.DefaultPauseAllowance - 2*time.Millisecond); len(certificates) > 0 {
		t.Errorf("certificate=%+v, expected none while controller=%d may have paused just before its poll", certificates[0], children[0])
	}
}

func TestPausedCertifierReadsQueuedAcknowledgementsBeforeATimeoutExpires(t *testing.T) {
	f := newCertifier(nil, nil)
	late := componenttest.ListOccupants(f.Topology, f.layout.GetPosition(componenttest.FindRelay(f.Topology)).Children[:2]...)
	f.acknowledgeGroups(0, late...)
	f.SetTime(f.layout.Timing.GetVerdictEnd((slot + 2).GetStart()))
	for _, id := range late {
		f.HandleAck(id, newAck())
	}
	if certificates := f.takeCertificates(f.Now); len(certificates) == 0 || len(certificates[0].Certificate.Toggles) > 0 {
		t.Errorf("certificates=%+v, expected one without an exclusion", certificates)
	}
}

func TestCertificateFollowsInTheNextVerdictIfAnUrgentOneTookItsOwn(t *testing.T) {
	f := newCertifier(nil, nil)
	f.HandleCandidate(&wire.Verdict{Slot: slot, ToHead: true, IsUrgent: true, Certificate: wire.Certificate{Anchor: slot - 1}})
	f.acknowledgeGroups(0)
	if certificates := f.takeCertificates(f.Now); len(certificates) == 0 || certificates[0].Slot != slot+1 || certificates[0].IsUrgent {
		t.Errorf("certificates=%+v, expected one for the next verdict that is not urgent", certificates)
	}
}

func TestCertifierThatHearsNobodyReportsNoTimeout(t *testing.T) {
	f := newCertifier(nil, nil)
	if f.RunUntil((slot + 4).GetStart(), f); len(componenttest.TakeSent[*wire.Timeout](f.Fixture).To) > 0 {
		t.Error("a certifier that is cut off has reported timeouts")
	}
}

func TestRoundThatMissesAQuarterOfTheControllersChangesNoRoster(t *testing.T) {
	f := newCertifier(nil, nil)
	f.acknowledgeGroups(len(f.layout.Heads) / 2)
	if draft := f.takeDraft(); draft != nil {
		t.Errorf("draft=%+v, expected the same action time, with every controller listed", draft)
	}
}

func TestTimeoutIsNotPassedOnOnceALaterCertificateIncludesItsController(t *testing.T) {
	f := newCertifier(nil, nil)
	f.acknowledgeGroups(0, findLeafID())
	f.RunUntil((slot+2).GetStart()+f.layout.Timing.Announce, f)
	f.Learn(componenttest.NewDecide(slot+1, 200, f.layout.Roster))
	f.Decisions.Mark(&wire.Certificate{Anchor: slot + 1, Levels: knowledge.Levels{1}}, nil, (slot + 2).GetStart())
	f.StartRound(f.Learn(componenttest.NewDecide(slot+2, 200, f.layout.Roster)))
	if sent := componenttest.TakeSent[*wire.Timeout](f.Fixture); len(sent.To) > 0 {
		t.Errorf("timeout=%+v, expected none", sent.Messages[0])
	}
}
