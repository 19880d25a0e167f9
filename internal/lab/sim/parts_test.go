package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestQueueMatchesStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue eventQueue
	var reference []event
	for index := range uint32(5000) {
		if len(reference) == 0 || random.IntN(5) < 3 {
			added := event{at: time.Duration(random.IntN(50)), reference: index}
			queue.push(added)
			reference = append(reference, added)
			continue
		}
		slices.SortStableFunc(reference, func(a, b event) int { return cmp.Compare(a.at, b.at) })
		if popped := queue.pop(); popped.reference != reference[0].reference {
			t.Fatalf("popped=%+v, expected %+v", popped, reference[0])
		}
		reference = reference[1:]
	}
}

func TestDriftingClockWakesJustAfterTheDeadline(t *testing.T) {
	start := baseSlot.GetStart()
	for _, drift := range []float64{0, 1e-4, -1e-4, 0.1, -0.1} {
		tested := newClock(start, time.Hour, time.Millisecond)
		tested.setDrift(start+time.Second, drift)
		for deadline := time.Hour + time.Second; deadline < 3*time.Hour; deadline += 1_234_567_891 {
			if lateness := tested.getInstant(tested.getTrueTime(deadline)).Monotonic - deadline; lateness < 0 || lateness > 3 {
				t.Fatalf("drift=%g deadline=%v: lateness=%v, expected 0 to 3 ns", drift, deadline, lateness)
			}
		}
		end := start + 11*time.Second
		before := tested.getInstant(end)
		tested.correctWall(end)
		after := tested.getInstant(end)
		if gain := before.Wall - after.Wall; after.Monotonic != before.Monotonic || after.Wall != end+time.Millisecond || (gain-time.Duration(drift*1e10)).Abs() > 1 {
			t.Errorf("drift=%g: before=%+v after=%+v, expected only the wall clock to step back to its offset", drift, before, after)
		}
	}
}

func TestVoteAuditRejectsTwoValuesInOneBallot(t *testing.T) {
	var audit voteAudit
	vote := model.Vote{Slot: 5, Accepted: 1, Value: model.Value{Roster: 1}}
	otherValue := model.Vote{Slot: 5, Accepted: 1, Value: model.Value{Roster: 2}}
	otherBallot := model.Vote{Slot: 5, Accepted: 2, Value: model.Value{Roster: 2}}
	audit.add(0, vote)
	audit.expire(voteMemorySlots)
	if _, isConsistent := audit.add(0, otherBallot); !isConsistent {
		t.Error("a new ballot was rejected")
	}
	if _, isConsistent := audit.add(1, otherValue); !isConsistent {
		t.Error("another acceptor was rejected")
	}
	if earlier, isConsistent := audit.add(0, otherValue); isConsistent || earlier != vote.Value {
		t.Errorf("second value: earlier=%+v consistent=%t, expected a contradiction", earlier, isConsistent)
	}
}

func TestStatusAuditRejectsDisagreement(t *testing.T) {
	var claimed claims
	claimed.addEvent(&model.Event{Kind: model.EventLease, Until: 400})
	claimed.addEvent(&model.Event{Kind: model.EventApplied, Decision: model.Decision{Proposal: model.Proposal{Kilowatts: 7}}})
	claimed.addEvent(&model.Event{Kind: model.EventOutputCurrent, Until: 250})
	for _, test := range []struct {
		at                   time.Duration
		live, valid, matches bool
		kilowatts            uint32
	}{
		{100, true, true, true, 7}, {100, true, true, false, 8}, {100, true, false, false, 7}, {100, false, false, false, 7},
		{250, true, false, true, 7}, {250, true, true, false, 7}, {400, false, false, true, 7}, {400, true, false, false, 7},
	} {
		status := model.Status{Live: test.live, Output: model.Actuation{Valid: test.valid, Kilowatts: test.kilowatts}}
		if claimed.matchesStatus(&status, test.at) != test.matches {
			t.Errorf("%+v: got the opposite", test)
		}
	}
}

func TestStatusMayOnlyExpireEarlierAfterAClockFault(t *testing.T) {
	claimed := claims{liveUntil: 400, currentUntil: 250, upperBoundUntil: 500}
	if !claimed.matchesStatus(&model.Status{}, 100) || !claimed.matchesStatus(&model.Status{Live: true}, 100) {
		t.Error("an earlier expiry was rejected")
	}
	if claimed.matchesStatus(&model.Status{Live: true}, 400) || claimed.matchesStatus(&model.Status{Live: true, Output: model.Actuation{Valid: true}}, 250) {
		t.Error("a later expiry was accepted")
	}
}

func TestAuthenticatorRejectsOtherKeysConfigurationsAndMessages(t *testing.T) {
	signer, message := &checksumAuthenticator{}, []byte("message")
	tag := signer.Sign(message)
	if !signer.Verify(message, tag) || signer.Verify([]byte("massage"), tag) ||
		(&checksumAuthenticator{key: 1}).Verify(message, tag) || (&checksumAuthenticator{configuration: 1}).Verify(message, tag) {
		t.Error("expected the tag to verify only with the same key, configuration and message")
	}
}
