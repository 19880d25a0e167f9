package certification_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/certification"
)

// groupLevels is what every group acknowledges.
var groupLevels = knowledge.Levels{1, 2}

type certifierFixture struct {
	*componenttest.Fixture
	*certification.Certifier
	log    *votelog.Log
	layout *overlay.Layout
}

// newCertifier returns a certifier of slot, which has just received the decision. unlisted has been so since before the previous slot.
func newCertifier(unlisted []model.NodeID, change func(*wire.Decide)) *certifierFixture {
	return newCertifierWithRoster(roster.Roster{Unlisted: unlisted}, 1, change)
}

func newCertifierWithRoster(content roster.Roster, actionDelay model.Slot, change func(*wire.Decide)) *certifierFixture {
	return newCertifierInTopology(componenttest.NewTopology(), content, actionDelay, change)
}

func newCertifierInTopology(topology *overlay.Topology, content roster.Roster, actionDelay model.Slot, change func(*wire.Decide)) *certifierFixture {
	members := componenttest.New(topology, 0).NewRoster(slot-5, actionDelay, content)
	if name, timing := members.GetName(), &topology.GetTree(slot, members).Timing; actionDelay == timing.ActionDelay {
		name.Advance = timing.GetAdvance()
		members.ID = name.GetID()
	}
	f := &certifierFixture{Fixture: componenttest.New(topology, topology.GetRoles(slot+1, members).GetCertifiers()[0]), layout: topology.GetLayout(slot, members)}
	f.log = f.NewLog()
	f.Certifier = certification.NewCertifier(f.Context, f.Schedule, f.log, f.Stubs.CertifyCensus, f.Stubs.ConcludeRound)
	f.Decisions.RememberRoster(members)
	f.Learn(componenttest.NewDecide(slot-1, 100, members))
	f.SetTime(slot.GetStart() + f.layout.Timing.Announce + f.layout.GetPosition(f.ID).Arrival)
	decide := componenttest.NewDecide(slot, 200, members)
	if change != nil {
		change(decide)
	}
	f.StartRound(f.Learn(decide))
	return f
}

// acknowledgeGroups sends the acknowledgement of each group from firstGroup on, which covers all but missing.
func (f *certifierFixture) acknowledgeGroups(firstGroup int, missing ...model.NodeID) {
	for group := firstGroup; group < len(f.layout.Heads); group++ {
		ack, head := newAck(), f.layout.Heads[group]
		ack.ForGroup, ack.Group, ack.Levels = true, group, groupLevels
		for index := head + 1; index < f.layout.Positions[head].End; index++ {
			if slices.Contains(missing, f.layout.GetOccupant(index)) {
				ack.Missing = append(ack.Missing, uint16(index-head))
			}
		}
		f.HandleAck(f.Schedule.GetHead(slot, group), ack)
	}
}

// takeCertificates returns the verdicts with a certificate that were sent up to end.
func (f *certifierFixture) takeCertificates(end time.Duration) []*wire.Verdict {
	f.RunUntil(end, f)
	return slices.DeleteFunc(componenttest.TakeSent[*wire.Verdict](f.Fixture).Messages, func(verdict *wire.Verdict) bool { return verdict.Certificate.Anchor == 0 })
}

// takeDraft returns the roster that the certifier drafts for the next slot, or nil.
func (f *certifierFixture) takeDraft() *roster.Roster {
	f.RunUntil((slot+1).GetStart()+f.layout.Timing.Collect, f)
	if sent := componenttest.TakeSent[*wire.Roster](f.Fixture); len(sent.To) > 0 {
		return f.layout.Roster.ApplyDelta(sent.Messages[0].ID, sent.Messages[0].Delta)
	}
	return nil
}

func findLeafID() model.NodeID { return componenttest.FindLeaf(componenttest.NewTopology()) }

func TestCertificateFollowsTheLastGroupAndNothingElseIsSent(t *testing.T) {
	f := newCertifier(nil, nil)
	if f.acknowledgeGroups(1); len(f.Outbox) > 0 {
		t.Fatal("a message was sent before the last group had acknowledged")
	}
	f.acknowledgeGroups(0)
	f.RunUntil((slot + 3).GetStart(), f)
	sent := componenttest.TakeSent[wire.Message](f.Fixture)
	expected := &wire.Verdict{Slot: slot, ToHead: true, Certificate: wire.Certificate{Anchor: slot, Levels: groupLevels},
		Totals: []wire.Total{{Slot: slot - 1, Counts: model.Counts{Datagrams: uint32(len(f.layout.Heads)), Rounds: 2}}}}
	if !slices.Equal(sent.To, f.Schedule.GetRoles(slot).Heads) || fmt.Sprint(sent.Messages[0]) != fmt.Sprint(expected) {
		t.Errorf("messages=%v to %v, expected %+v to each head", sent.Messages, sent.To, expected)
	}
}

func TestAnswerToAPollCompletesTheCertificate(t *testing.T) {
	f, silent := newCertifier(nil, nil), findLeafID()
	f.acknowledgeGroups(0, silent)
	f.HandleAck(silent, newAck())
	if certificates := f.takeCertificates(f.Now); len(certificates) == 0 || len(certificates[0].Certificate.Toggles) > 0 {
		t.Errorf("certificates=%+v, expected one without an exclusion", certificates)
	}
}

func TestControllerThatReturnsUnlistedAddsNoLateness(t *testing.T) {
	measureLateness := func(unlisted []model.NodeID) wire.Lateness {
		f, returning, crashed := newCertifier(unlisted, nil), findLeafID(), model.NodeID(199)
		f.acknowledgeGroups(0, returning, crashed)
		f.RunUntil(slot.GetStart()+f.layout.Timing.GetLastAckTime()+100*time.Millisecond, f)
		f.HandleAck(returning, newAck())
		f.RunUntil((slot+1).GetStart()+f.layout.Timing.Announce, f)
		f.StartRound(f.Learn(componenttest.NewDecide(slot+1, 200, f.layout.Roster)))
		return f.takeCertificates((slot + 2).GetStart())[0].Certificate.Lateness
	}
	listed, unlisted := measureLateness(nil), measureLateness([]model.NodeID{findLeafID()})
	if listed != wire.NewLateness(100*time.Millisecond) || unlisted != wire.NewLateness(0) {
		t.Errorf("lateness=%v if listed and %v if unlisted, expected 100 ms and 0", listed, unlisted)
	}
}

func TestUnlistedControllersAreCountedOutUpToMaxExcluded(t *testing.T) {
	limit := componenttest.NewTopology().Cluster.MaxExcluded
	for count, isCertified := range map[int]bool{1: true, limit: true, limit + 1: false} {
		var unlisted []model.NodeID
		for index := range model.NodeID(count) {
			unlisted = append(unlisted, 5+10*index)
		}
		f := newCertifier(unlisted, nil)
		f.acknowledgeGroups(0, unlisted...)
		if certificates := f.takeCertificates(f.Now); len(certificates) > 0 != isCertified || isCertified && len(certificates[0].Certificate.Toggles) > 0 {
			t.Errorf("count=%d: certificates=%+v, expected isCertified=%t, without toggles", count, certificates, isCertified)
		}
	}
}

func TestNextRosterLetsTheNextVerdictCountOutAfterTheLastLease(t *testing.T) {
	f, silent := newCertifier(nil, nil), findLeafID()
	f.acknowledgeGroups(0, silent)
	f.RunUntil((slot+1).GetStart()+f.layout.Timing.Announce, f)
	f.StartRound(f.Learn(componenttest.NewDecide(slot+1, 200, f.NewRoster(slot, 1, roster.Roster{Unlisted: roster.Set{silent}}))))
	if certificates := f.takeCertificates(f.getPauseEnd(silent)); len(certificates) > 0 {
		t.Fatalf("certificate=%+v, expected none while the controller may only be paused", certificates[0])
	}
	certificates, leaseEnd := f.takeCertificates(f.layout.Timing.GetVerdictEnd((slot + 2).GetStart())), model.SlotDuration+f.layout.Timing.ActionTime-f.layout.Timing.GetLeaseMargin()
	if len(certificates) == 0 || certificates[0].Slot != slot+1 || !slices.Equal(certificates[0].Certificate.Toggles, roster.Set{silent}) || certificates[0].Certificate.NotBefore < leaseEnd ||
		certificates[0].Certificate.Levels != groupLevels {
		t.Errorf("certificates=%+v, expected one for the next verdict, without controller=%d, from %v", certificates, silent, leaseEnd)
	}
}

func TestSupersededAnchorHasNoCertificateAndASteadyOneUsesTheNextVerdict(t *testing.T) {
	late := newCertifier(nil, func(decide *wire.Decide) { decide.IsTimely = false })
	if late.acknowledgeGroups(0); len(late.takeCertificates((slot + 3).GetStart())) > 0 {
		t.Error("a superseded anchor has a certificate")
	}
	steady := newCertifier(nil, func(decide *wire.Decide) { decide.IsSteady = true })
	steady.acknowledgeGroups(0)
	if certificates := steady.takeCertificates(steady.Now); len(certificates) == 0 || certificates[0].Slot != slot+1 {
		t.Errorf("certificates=%+v, expected one for the next slot's verdict", certificates)
	}
}

func TestDraftDemotesASilentControllerAndListsOneThatAnswers(t *testing.T) {
	const returnedID = 5
	f, silent := newCertifier(roster.Set{returnedID}, nil), findLeafID()
	f.acknowledgeGroups(0, silent)
	if draft := f.takeDraft(); draft == nil || !slices.Equal(draft.Unlisted, roster.Set{silent}) || draft.GetName().Anchor != slot {
		t.Errorf("draft=%+v, expected only controller=%d as unlisted", draft, silent)
	}
}

func TestDraftWaitsForABudgetThatReachesAllCoordinators(t *testing.T) {
	f := newCertifier(roster.Set{5}, nil)
	f.acknowledgeGroups(0)
	for f.Governor.GetRemaining(budget.Current) > 0 {
		f.Governor.Admit(budget.Current)
	}
	f.RunUntil((slot + 1).GetStart(), f)
	sent := componenttest.TakeSent[*wire.Draft](f.Fixture)
	for _, id := range f.Schedule.GetRoles(slot + 1).Coordinators {
		if !slices.Contains(sent.To, id) {
			t.Errorf("drafts to %v, expected one to coordinator=%d", sent.To, id)
		}
	}
}

func TestRestartedCertifierDraftsNothingAtOrBelowItsFloor(t *testing.T) {
	f := newCertifier(nil, nil)
	f.log.ExcludeThrough(slot)
	if f.acknowledgeGroups(0, findLeafID()); f.takeDraft() != nil {
		t.Error("the certifier has drafted, although an earlier process can have used the same roster ID")
	}
}

func TestCertifierContradictsADraftThatLeavesOutAControllerItHeard(t *testing.T) {
	f := newCertifier(nil, nil)
	if f.acknowledgeGroups(0); f.takeDraft() != nil {
		t.Fatal("an unchanged roster was sent")
	}
	f.HandleDraft(&wire.Draft{Slot: slot + 1, Anchor: slot, ID: f.NewRoster(slot-1, 1, roster.Roster{Unlisted: roster.Set{5}}).ID})
	if draft := f.takeDraft(); draft == nil || draft.CountMissing() > 0 {
		t.Errorf("draft=%+v, expected one that lists everyone", draft)
	}
}

func TestDraftThatLowersTheNetworkDelayDoesNotWaitForItsTimeouts(t *testing.T) {
	f := newCertifierWithRoster(roster.Roster{Network: roster.Slowdown{Delay: 400}}, roster.MaxActionDelay, nil)
	for group, head := range f.layout.Heads {
		ack := newAck()
		ack.ForGroup, ack.Group, ack.Levels = true, group, groupLevels
		ack.Votes.Delay.Faster.Count = uint32(f.layout.Positions[head].End - head - 1)
		f.HandleAck(f.Schedule.GetHead(slot, group), ack)
	}
	f.RunUntil(f.Now+f.layout.Timing.AckTimeout/2, f)
	if sent := componenttest.TakeSent[*wire.Roster](f.Fixture).Messages; len(sent) == 0 || sent[0].Network.Delay != 0 {
		t.Errorf("rosters=%+v within half of AckTimeout, expected a draft without the delay", sent)
	}
}

func TestPollsOfASilentClusterStayWithinTheBudget(t *testing.T) {
	f := newCertifier(nil, nil)
	f.RunUntil((slot+1).GetStart()-1, f)
	to := componenttest.TakeSent[*wire.Decide](f.Fixture).To
	if len(to) == 0 || f.layout.GetPosition(to[0]).IsLeaf() || f.Governor.GetRemaining(budget.Current) < len(f.layout.Heads)+f.Topology.PreparedSetSize {
		t.Errorf("polls to %v leave %d datagrams, expected relays first, and room for a certificate and a draft", to, f.Governor.GetRemaining(budget.Current))
	}
}

func TestPollsInALaterSlotLeaveIngressToTheHeadsThatStillReport(t *testing.T) {
	const ingressRemaining, missingPerGroup = 40, 6
	f := newCertifier(nil, nil)
	var missing []model.NodeID
	for _, head := range f.layout.Heads {
		for offset := range missingPerGroup {
			missing = append(missing, f.layout.GetOccupant(f.layout.Positions[head].End-1-offset))
		}
	}
	for f.SetTime((slot + 1).GetStart()); f.Governor.GetIngressRemaining() > ingressRemaining; {
		f.Governor.CountReceived()
	}
	f.acknowledgeGroups(0, missing...)
	f.acknowledgeGroups(0, missing...)
	f.RunUntil((slot+2).GetStart()-1, f)
	limit := ingressRemaining - 2*len(f.layout.Heads) - f.layout.Timing.Core.Budget/16
	if pollCount := len(componenttest.TakeSent[*wire.Decide](f.Fixture).To); pollCount == 0 || pollCount > limit {
		t.Errorf("%d polls, expected 1 to %d", pollCount, limit)
	}
}

func TestOnlyACertifierOfItsOwnScheduleCertifies(t *testing.T) {
	for name, change := range map[string]func(*certifierFixture){
		"not a certifier":  func(f *certifierFixture) { f.ID = findLeafID() },
		"another schedule": func(f *certifierFixture) { f.Decisions.GetDecidedRoster(slot).Digest++ },
	} {
		f := newCertifier(nil, nil)
		change(f)
		f.Certifier = certification.NewCertifier(f.Context, f.Schedule, f.log, f.Stubs.CertifyCensus, f.Stubs.ConcludeRound)
		f.StartRound(f.Decisions.Load(slot))
		f.acknowledgeGroups(0)
		if f.RunUntil((slot + 3).GetStart(), f); len(f.Outbox) > 0 {
			t.Errorf("%s: %d datagrams, expected none", name, len(f.Outbox))
		}
	}
}

func TestAcknowledgementsBeforeTheDecisionAreKept(t *testing.T) {
	f := newCertifier(nil, nil)
	f.Certifier = certification.NewCertifier(f.Context, f.Schedule, f.log, f.Stubs.CertifyCensus, f.Stubs.ConcludeRound)
	f.acknowledgeGroups(0)
	if f.StartRound(f.Decisions.Load(slot)); len(f.takeCertificates(f.Now)) == 0 {
		t.Error("no certificate follows the decision")
	}
}

func TestSupersededNextSlotLeavesOnlyATimeoutCertificate(t *testing.T) {
	f, silent := newCertifier(nil, nil), findLeafID()
	f.acknowledgeGroups(0, silent)
	f.RunUntil((slot + 1).GetStart(), f)
	next := componenttest.NewDecide(slot+1, 200, f.NewRoster(slot, 1, roster.Roster{Unlisted: roster.Set{silent}}))
	next.IsTimely = false
	f.StartRound(f.Learn(next))
	if certificates := f.takeCertificates((slot + 4).GetStart()); certificates[0].Certificate.Levels != (knowledge.Levels{1}) {
		t.Error("a certificate relies on the roster of a slot from which later ones need not derive")
	}
}

func TestCertificateThatMissesBothVerdictsIsNotSent(t *testing.T) {
	f, silent := newCertifier(nil, nil), findLeafID()
	f.acknowledgeGroups(0, silent)
	f.SetTime((slot + 2).GetStart() - f.layout.Timing.VerdictSpread)
	if f.HandleAck(silent, newAck()); len(f.takeCertificates(f.Now)) > 0 {
		t.Error("a certificate was sent that cannot arrive everywhere before the boundary")
	}
}

func TestSlowerLinkRaisesTheDraftsActionDelayAndLookback(t *testing.T) {
	f, id := newCertifier(nil, nil), findLeafID()
	request := newAck()
	request.Requests = roster.Entries{{ID: id, Condition: roster.Condition{Slowdown: roster.Slowdown{Delay: 80}}}}
	f.acknowledgeGroups(0, id)
	f.HandleAck(id, request)
	if draft := f.takeDraft(); draft == nil || !slices.Equal(draft.Conditions, request.Requests) || draft.GetName().ActionDelay < 2 || draft.GetName().Lookback != draft.GetName().ActionDelay {
		t.Errorf("draft=%+v, expected the condition, and a longer action delay with its lookback", draft)
	}
}

// Without the previous roster, the excluded controller can hold a lease up to the anchor's boundary.
func TestCertificateThatIsUsableOnlyAfterTheBoundaryWaitsForTheNextVerdict(t *testing.T) {
	const unlistedID = 5
	f := newCertifier(roster.Set{unlistedID}, nil)
	f.Decisions.Load(slot - 1).Roster = nil
	f.acknowledgeGroups(0, unlistedID)
	if certificates := f.takeCertificates((slot + 3).GetStart()); len(certificates) == 0 || certificates[0].Slot != slot+1 || certificates[0].Certificate.NotBefore != model.SlotDuration {
		t.Errorf("certificates=%+v, expected one for the next slot's verdict, from the anchor's boundary", certificates)
	}
}

// restartUnder makes the fixture a certifier of a round whose anchor changes the roster to members.
func (f *certifierFixture) restartUnder(members *roster.Roster) {
	f.Fixture, f.layout = componenttest.New(f.Topology, f.Topology.GetRoles(slot+1, members).GetCertifiers()[0]), f.Topology.GetLayout(slot, members)
	f.Certifier = certification.NewCertifier(f.Context, f.Schedule, f.NewLog(), f.Stubs.CertifyCensus, f.Stubs.ConcludeRound)
	f.Decide(slot-2, 100)
	f.Decide(slot-1, 100)
	f.Decisions.RememberRoster(members)
	f.StartRound(f.Learn(componenttest.NewDecide(slot, 200, members)))
}

func TestNarrowLinkGetsHalfOfTheScheduledPolls(t *testing.T) {
	for serialization, pollsPerAttempt := range map[uint16]int{0: 2, 72: 1} {
		f, silent := newCertifier(nil, nil), findLeafID()
		members := f.NewRoster(slot-1, 2, roster.Roster{Conditions: roster.Entries{{ID: silent, Condition: roster.Condition{Slowdown: roster.Slowdown{Delay: 1, Serialization: serialization}}}}})
		f.restartUnder(members)
		f.acknowledgeGroups(0, silent)
		f.RunUntil(f.getPauseEnd(silent)-2*f.layout.GetPosition(silent).Hop, f)
		if pollCount, expected := len(componenttest.TakeSent[*wire.Decide](f.Fixture).To), pollsPerAttempt*f.layout.Timing.RepairAttempts; pollCount != expected {
			t.Errorf("pollCount=%d with serialization=%d, expected %d", pollCount, serialization, expected)
		}
	}
}

func TestSilentControllerStaysListedWhileTheRosterGainsSlowLinks(t *testing.T) {
	f, silent := newCertifier(nil, nil), findLeafID()
	var content roster.Roster
	for id := silent + 1; id <= silent+3; id++ {
		content.Conditions = append(content.Conditions, roster.Entry{ID: id, Condition: roster.Condition{Slowdown: roster.Slowdown{Delay: 10}}})
	}
	f.restartUnder(f.NewRoster(slot-1, 1, content))
	f.acknowledgeGroups(0, silent)
	if draft := f.takeDraft(); draft != nil && !draft.Lists(silent) {
		t.Errorf("draft=%+v, expected controller=%d to stay listed", draft, silent)
	}
}

func TestAnchorBeforeTheStartOfItsEpochHasNoTotal(t *testing.T) {
	for since, expectedCount := range map[model.Slot]int{slot: 1, slot + 4: 0} {
		f := newCertifier(nil, func(decide *wire.Decide) {
			decide.Value.Epoch = model.EpochState{Stage: model.StageStarting, Since: since}
		})
		f.acknowledgeGroups(0)
		if certificates := f.takeCertificates(f.Now); len(certificates) == 0 || len(certificates[0].Totals) != expectedCount {
			t.Errorf("since=%d: certificates=%+v, expected one with %d totals", since, certificates, expectedCount)
		}
	}
}
