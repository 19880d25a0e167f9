package shedding

import (
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func decodeTestState(encoded string) State {
	return DecodeState(testSlot, model.Value{Output: model.OutputState{Present: true, Encoded: encoded}})
}

func TestStateStaysShortWhileTheMostSitesAreBlockedAndUnblocked(t *testing.T) {
	const maxLength = 33
	for unblockedCount := range model.NodeID(MaxBlockedControllers + 1) {
		s := decodeTestState("")
		for site := range model.NodeID(MaxBlockedControllers) {
			if site < unblockedCount {
				s.unblocked = append(s.unblocked, unblock{site, testSlot - 200 + 2*model.Slot(site)})
			} else {
				s.blocked = append(s.blocked, site)
			}
		}
		if length := len(s.encode().Encoded); length > maxLength {
			t.Errorf("unblockedCount=%d: length=%d, expected at most %d", unblockedCount, length, maxLength)
		}
	}
}

func TestListsOfAnyDensitySurviveTheEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		s, site, maxGap, ageLimit := decodeTestState(""), model.NodeID(0), 1<<random.IntN(9), int64(maxUnblockAge)>>random.IntN(28)
		for range random.IntN(MaxBlockedControllers + 1) {
			if site += model.NodeID(random.IntN(maxGap)); random.IntN(3) == 0 {
				s.blocked = append(s.blocked, site)
			} else {
				s.unblocked = append(s.unblocked, unblock{site, testSlot - model.Slot(random.Int64N(ageLimit))})
			}
			s.waived, site = append(s.waived, site), site+1
		}
		if count := len(s.unblocked); count > 0 && random.IntN(2) == 0 {
			s.unblocked[random.IntN(count)].through = testSlot - maxUnblockAge + 1
		}
		testutil.RequireEqual(t, "state", decodeTestState(s.encode().Encoded), s)
	}
}

func TestUnpackedListsOfEarlierFormatsAreRead(t *testing.T) {
	s := decodeTestState(string(appendVarint(nil, formatMarker|flagBlocked|flagUnblocked)) + "\x06\x00\x01\x01\x01\x01\x01\x02\x07\x09\x08\x00")
	testutil.RequireEqual(t, "blocked", s.blocked, []model.NodeID{0, 1, 2, 3, 4, 5})
	testutil.RequireEqual(t, "unblocked", s.unblocked, []unblock{{7, testSlot - 9}, {8, testSlot}})
}
