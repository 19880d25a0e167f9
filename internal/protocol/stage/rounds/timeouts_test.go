package rounds_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overload"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// listReportedRounds runs until end, and returns the rounds of slot in which the acceptor has reported.
func (f *acceptorFixture) listReportedRounds(end time.Duration) (reported []int) {
	for f.Now < end {
		for _, report := range f.takeReports(f.Now + time.Millisecond).Messages {
			if report.Slot == slot {
				reported = append(reported, report.Round)
			}
		}
	}
	return slices.Compact(reported)
}

func TestBackoffLengthensRoundsAndSkipsNone(t *testing.T) {
	const end = 2*model.SlotDuration - time.Millisecond
	unstretchedCount := len(newAcceptor(false).listReportedRounds(slot.GetStart() + end))
	f := newAcceptor(false)
	f.Schedule.Backoff.ObserveSlot(overload.SlotLateOnSlowLinks)
	if actual := f.listReportedRounds(slot.GetStart() + end); len(actual) < 2 || len(actual) >= unstretchedCount || actual[len(actual)-1] != len(actual) {
		t.Errorf("rounds=%v, expected consecutive ones from 1, and fewer than %d", actual, unstretchedCount)
	}
}

func TestSlotAfterALateDecisionContinuesWithRound2(t *testing.T) {
	f := newAcceptor(true)
	decidedAt := f.Schedule.GetRoundEnd(slot, 3)
	f.Decisions.Load(slot - 1).Record.DecidedAt = decidedAt
	if early := f.listReportedRounds(decidedAt); len(early) > 0 {
		t.Errorf("rounds=%v before the prepared ballot could start, expected none", early)
	}
	if actual := f.listReportedRounds(decidedAt + model.SlotDuration); len(actual) == 0 || actual[0] != 2 {
		t.Errorf("rounds=%v, expected round 2 first", actual)
	}
}

func TestAcceptorJoinsALaterRoundExceptAnEarlyRound2(t *testing.T) {
	for round, expected := range map[int][]int{2: nil, 4: {4}} {
		f := newAcceptor(true)
		f.ObserveReport(&wire.Report{Slot: slot, Report: consensus.Report{Round: round, Binding: true}})
		if actual := f.listReportedRounds(f.Now + time.Millisecond); !slices.Equal(actual, expected) {
			t.Errorf("round=%d: rounds=%v, expected %v", round, actual, expected)
		}
	}
}
