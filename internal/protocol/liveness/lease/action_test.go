package lease

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// decideActionTimes decides one slot for each of actionTimes, the last of them componenttest.Slot.
func decideActionTimes(f *componenttest.Fixture, actionTimes ...time.Duration) (entries []*decisions.Entry) {
	var previous roster.Name
	for index, actionTime := range actionTimes {
		slot, delay := componenttest.Slot-model.Slot(len(actionTimes)-1-index), model.GetSlot(actionTime+model.SlotDuration-1)
		name := roster.Name{Anchor: slot - 1, ActionDelay: delay, Advance: delay.GetStart() - actionTime, Lookback: max(delay, previous.GetMinLookback())}
		members := &roster.Roster{ID: name.GetID(), Digest: f.Topology.Initial.Digest}
		f.Decisions.RememberRoster(members)
		entries, previous = append(entries, f.Learn(componenttest.NewDecide(slot, 100, members))), name
	}
	return entries
}

func TestActionCertificateAwaitsTheLeasesOfAllEarlierSlots(t *testing.T) {
	actionTimes := []time.Duration{130 * time.Millisecond, model.SlotDuration, 299 * time.Millisecond, 740 * time.Millisecond}
	for _, oldest := range actionTimes {
		for _, previous := range actionTimes {
			for _, own := range actionTimes {
				f := componenttest.New(topology, holderID)
				entries := decideActionTimes(f, 130*time.Millisecond, 130*time.Millisecond, oldest, previous, own)
				table, anchor := f.Decisions.Table, entries[4]
				expected := max(getLeaseEnd(table, entries[2]), getLeaseEnd(table, entries[3]))
				end, actAt := GetEarlierLeaseEnd(table, anchor)
				if actAt < max(end, table.GetEarliestApplyTime(anchor)) || own >= max(oldest, previous) && actAt != anchor.GetDueTime() {
					t.Errorf("action times %v, %v, %v: the instant is %v after the due time", oldest, previous, own, actAt-anchor.GetDueTime())
				}
				if end != expected {
					t.Errorf("action times %v, %v, %v: the leases end %v after the due time, expected %v",
						oldest, previous, own, end-anchor.GetDueTime(), expected-anchor.GetDueTime())
				}
			}
		}
	}
}

func TestActionCertificateAwaitsTheLookbackAfterAnUnknownSlot(t *testing.T) {
	f := componenttest.New(topology, holderID)
	anchor := decideActionTimes(f, 200*time.Millisecond)[0]
	if end, _ := GetEarlierLeaseEnd(f.Decisions.Table, anchor); end != anchor.GetDueBoundary() {
		t.Errorf("the leases end %v after the boundary, expected 0", end-anchor.GetDueBoundary())
	}
}
