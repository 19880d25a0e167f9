package roster

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// convertMask returns the set of the bits of mask.
func convertMask(mask int) (set Set) {
	for id := range model.NodeID(16) {
		if mask>>id&1 == 1 {
			set = append(set, id)
		}
	}
	return set
}

func TestSetOperationsMatchBitMasks(t *testing.T) {
	for first := range 64 {
		for second := range 64 {
			a, b := convertMask(first), convertMask(second)
			if !slices.Equal(a.Union(b), convertMask(first|second)) || !slices.Equal(a.Toggle(b), convertMask(first^second)) ||
				a.Includes(b) != (first&second == second) || !slices.Equal(NewSet(slices.Concat(b, a)), convertMask(first|second)) {
				t.Fatalf("a=%v b=%v: union=%v toggle=%v includes=%t", a, b, a.Union(b), a.Toggle(b), a.Includes(b))
			}
			if !slices.Equal(a, convertMask(first)) || !slices.Equal(b, convertMask(second)) {
				t.Fatalf("masks=%b,%b: an operation changed its operand", first, second)
			}
		}
	}
}

func TestDeltaTurnsAnyRosterIntoAnyOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawRoster := func() *Roster {
		drawSlowdown := func() Slowdown { return Slowdown{uint16(10 * random.IntN(3)), uint16(10 * random.IntN(3))} }
		drawn := &Roster{ID: 9, Digest: 7, Unlisted: convertMask(random.IntN(256)), Network: drawSlowdown()}
		for _, id := range convertMask(random.IntN(256)) {
			drawn.Conditions = append(drawn.Conditions, Entry{id, Condition{drawSlowdown(), Defects(random.IntN(3))}})
		}
		drawn.Conditions = drawn.Conditions.normalize(drawn.Network)
		return drawn
	}
	for range 2000 {
		base, target := drawRoster(), drawRoster()
		if actual := base.ApplyDelta(12, target.GetDelta(base)); actual.ID != 12 || actual.Digest != base.Digest || !actual.HasSameContent(target) {
			t.Fatalf("base=%+v: roster=%+v, expected %+v with ID 12", base, actual, target)
		}
	}
}

func TestDraft(t *testing.T) {
	cluster := model.NewCluster(12, 2, 1)
	const neverAsked = 10
	lossy, slow := Condition{Defects: DefectLoss}, Slowdown{Delay: 20}
	listEntries := func(condition Condition, ids ...model.NodeID) (entries Entries) {
		for _, id := range ids {
			entries = append(entries, Entry{id, condition})
		}
		return entries
	}
	reportDelay := func(votes ComponentVotes) LinkReports { return LinkReports{Votes: Votes{Delay: votes}} }
	for name, test := range map[string]struct {
		base        Roster
		observation Observation
		expected    Roster
	}{
		"nobody is missing":               {},
		"a failed one is unlisted":        {observation: Observation{Missing: Set{1}, Failed: Set{1}}, expected: Roster{Unlisted: Set{1}}},
		"a dead relay hides its children": {observation: Observation{Missing: Set{neverAsked}}},
		"absent stays unlisted":           {Roster{Unlisted: Set{neverAsked}}, Observation{Missing: Set{neverAsked}}, Roster{Unlisted: Set{neverAsked}}},
		"acknowledging lists again":       {base: Roster{Unlisted: Set{1}}},
		"damping keeps out":               {Roster{Unlisted: Set{1}}, Observation{Damped: Set{1, 2}}, Roster{Unlisted: Set{1}}},
		"damping ends above t":            {base: Roster{Unlisted: Set{1, 2, 3}}, observation: Observation{Damped: Set{1, 2, 3}}},
		"requests change conditions":      {Roster{Conditions: listEntries(lossy, 1, 2)}, Observation{LinkReports: LinkReports{Requests: Entries{{ID: 2}, {3, lossy}}}}, Roster{Conditions: listEntries(lossy, 1, 3)}},
		"half cannot slow the network":    {observation: Observation{LinkReports: reportDelay(ComponentVotes{Slower: VoteGroup{6, 120}})}},
		"a slower network covers conditions and unlists nobody": {
			Roster{Conditions: listEntries(Condition{Slowdown: slow}, 1)},
			Observation{LinkReports: reportDelay(ComponentVotes{Slower: VoteGroup{7, 140}}), Missing: Set{1}, Failed: Set{1}}, Roster{Network: slow}},
		"a bare majority cannot speed the network up": {Roster{Network: slow}, Observation{LinkReports: reportDelay(ComponentVotes{Faster: VoteGroup{Count: 7}})}, Roster{Network: slow}},
		"two thirds speed the network up":             {base: Roster{Network: slow}, observation: Observation{LinkReports: reportDelay(ComponentVotes{Faster: VoteGroup{Count: 8}})}},
		"a majority of the committee lowers the rate": {
			observation: Observation{LinkReports: LinkReports{Votes: Votes{Serialization: ComponentVotes{Slower: VoteGroup{2, 10}}}, Committee: Set{0, 1, 2}}},
			expected:    Roster{Network: Slowdown{Serialization: 5}}},
	} {
		test.base.Digest = 7
		if actual := Draft(&test.base, &cluster, &test.observation); !actual.HasSameContent(&test.expected) || actual.Digest != test.base.Digest {
			t.Errorf("%s: draft=%+v, expected %+v with the digest of the base", name, actual, test.expected)
		}
	}
}

func TestDraftCoversAnyNumberOfSlowLinksWithinOneDatagram(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, size := range []int{5, 1000, 3000} {
		cluster, observation := model.NewCluster(size, 1, 1), Observation{}
		for id := range model.NodeID(size * 4 / 5) {
			observation.Requests = append(observation.Requests, Entry{id, Condition{Slowdown: Slowdown{uint16(1 + 12*random.IntN(10)), uint16(15 * random.IntN(3))}}})
		}
		draft := Draft(&Roster{}, &cluster, &observation)
		if byteCount := draft.Conditions.boundBytes(size); byteCount > maxConditionBytes {
			t.Errorf("size=%d: byteCount=%d, expected at most %d", size, byteCount, maxConditionBytes)
		}
		for _, request := range observation.Requests {
			if _, isNeeded := draft.GetRequest(request.ID, request.Condition, size, false); isNeeded || request.Slowdown.Exceeds(draft.GetSlowdown(request.ID)) {
				t.Fatalf("size=%d: slowdown=%v, expected one that covers request=%+v", size, draft.GetSlowdown(request.ID), request)
			}
		}
	}
}

func TestIDHoldsEveryPartOfAName(t *testing.T) {
	for _, anchor := range []model.Slot{1, math.MaxUint32, 1 << 36} {
		for parts := range model.Slot(1 << 10) {
			name := Name{Anchor: anchor, Author: int(parts % 4), ActionDelay: parts / 4 % 16, Lookback: parts / 64}
			if actual := ParseID(name.GetID()); actual != name || name.GetID() == UnknownID {
				t.Fatalf("name=%+v, expected %+v", actual, name)
			}
		}
	}
}

func TestMinLookbackCoversEveryEarlierActionDelay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var previous Name
	var lastDueSlot model.Slot
	for slot := range model.Slot(10_000) {
		name := Name{ActionDelay: 1 + model.Slot(random.IntN(1+random.IntN(MaxActionDelay))), Lookback: previous.GetMinLookback()}
		if slot > 0 && slot+name.Lookback != lastDueSlot+1 {
			t.Fatalf("slot=%d: lookback=%d, expected the least that passes lastDueSlot=%d", slot, name.Lookback, lastDueSlot)
		}
		previous, lastDueSlot = name, max(lastDueSlot, slot+name.ActionDelay)
	}
}

func TestOnlyFrequentRemovalsAreDampedAndOnlyForAWhile(t *testing.T) {
	for period, shouldDamp := range map[model.Slot]bool{2: true, timeconst.FlapWindowSlots/(timeconst.FlapCount-1) - 1: true, timeconst.FlapWindowSlots / (timeconst.FlapCount - 1): false} {
		var tracker FlapTracker
		listed, unlisted, lastSlot := &Roster{ID: 4}, &Roster{ID: 8, Unlisted: Set{3}}, period*timeconst.FlapCount
		for slot := period; slot <= lastSlot; slot += period {
			if flapping := tracker.Observe(slot, listed, unlisted); (len(flapping) == 1) != (shouldDamp && slot == lastSlot) {
				t.Errorf("period=%d slot=%d: flapping=%v", period, slot, flapping)
			}
		}
		if tracker.Observe(lastSlot+timeconst.DampingSlots-1, unlisted, unlisted); tracker.ListDamped().Contains(3) != shouldDamp {
			t.Errorf("period=%d: damped=%v, expected damping=%t", period, tracker.ListDamped(), shouldDamp)
		}
		if tracker.Observe(lastSlot+timeconst.DampingSlots, unlisted, unlisted); len(tracker.ListDamped()) > 0 {
			t.Errorf("period=%d: damped=%v after %d slots, expected none", period, tracker.ListDamped(), timeconst.DampingSlots)
		}
	}
}

func TestSlowAcceptorKeepsItsDelayWhenTheNetworkIsLowered(t *testing.T) {
	const size, acceptorID = 12, 1
	cluster, slow := model.NewCluster(size, 2, 1), Slowdown{Delay: 100}
	base := &Roster{Network: slow}
	request, isNeeded := base.GetRequest(acceptorID, Condition{Slowdown: slow}, size, true)
	observation := Observation{LinkReports: LinkReports{Requests: Entries{{acceptorID, request}}}}
	if draft := Draft(base, &cluster, &observation); !isNeeded || !draft.HasSameContent(base) {
		t.Errorf("isNeeded=%t draft=%+v without votes, expected a request that leaves the roster unchanged", isNeeded, draft)
	}
	observation.Votes.Delay.Faster.Count = size - 1
	if draft := Draft(base, &cluster, &observation); draft.Network != (Slowdown{}) || draft.GetSlowdown(acceptorID) != slow {
		t.Errorf("draft=%+v, expected the slowdown %v for id=%d alone", draft, slow, acceptorID)
	}
}

func TestEntriesStateNarrowLinksWhileFastOnesRemain(t *testing.T) {
	cluster, narrow, committee := model.NewCluster(12, 1, 1), Slowdown{Serialization: 72}, Set{0, 1, 2, 3, 4}
	getDraft := func(network Slowdown, votes ComponentVotes) *Roster {
		return Draft(&Roster{Network: network}, &cluster, &Observation{LinkReports: LinkReports{Votes: Votes{Serialization: votes}, Committee: committee}})
	}
	for count, expected := range map[uint32]Slowdown{4: {}, 5: narrow} {
		if actual := getDraft(Slowdown{}, ComponentVotes{Slower: VoteGroup{count, count * uint32(narrow.Serialization)}}).Network; actual != expected {
			t.Errorf("count=%d: network=%v, expected %v", count, actual, expected)
		}
	}
	if draft := getDraft(narrow, ComponentVotes{Faster: VoteGroup{Count: 2}}); draft.Network != (Slowdown{}) || !slices.Equal(draft.ListWeak(), committee) || draft.GetSlowdown(0) != narrow {
		t.Errorf("draft=%+v, expected the slowdown %v as an entry of each acceptor", draft, narrow)
	}
}
