package knowledge

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

const (
	testAnchor model.Slot   = 1000
	holderID   model.NodeID = 7
	// maskRadius is how many slots on each side of testAnchor a mask describes.
	maskRadius = 4
)

var (
	referenceRules = LeaseRules{Duration: 400 * time.Millisecond, Chain: 1, ClockError: 39 * time.Millisecond}
	allRules       = []LeaseRules{
		referenceRules,
		{Duration: 400 * time.Millisecond, Chain: 1, ClockError: 50 * time.Millisecond},
		{Duration: 400 * time.Millisecond, Chain: 1, ClockError: 50*time.Millisecond + 1},
		{Duration: 700 * time.Millisecond, Chain: 3, ClockError: 130 * time.Millisecond},
	}
)

func isSet(mask int, slot model.Slot) bool {
	return slot >= testAnchor-maskRadius && mask>>(slot-testAnchor+maskRadius)&1 == 1
}

// newSource unlists holderID in the slots of unlistedMask, and lacks the rosters of unknownMask.
func newSource(unlistedMask, unknownMask int) RosterSource {
	return func(slot model.Slot) *roster.Roster {
		switch {
		case isSet(unknownMask, slot):
			return nil
		case isSet(unlistedMask, slot):
			return &roster.Roster{Unlisted: roster.Set{holderID}}
		default:
			return &roster.Roster{}
		}
	}
}

func TestNoLeaseOverlapsACertificateThatCountsItsHolderOut(t *testing.T) {
	for _, rules := range allRules {
		for unlistedMask := range 1 << (2*maskRadius + 1) {
			for unknownMask := 0; unknownMask < 1<<maskRadius && isSet(unlistedMask, testAnchor); unknownMask++ {
				// The interval of use, as the holder's clock can read it.
				from := rules.GetMaturity(testAnchor, roster.Set{holderID}, newSource(unlistedMask, unknownMask)) - 2*rules.ClockError
				until := rules.GetExpiry(testAnchor) + 2*rules.ClockError
				for slot := testAnchor - 2*maskRadius; slot <= testAnchor+2*maskRadius; slot++ {
					if end, isGranted := rules.GetLeaseEnd(holderID, slot, newSource(unlistedMask, 0)); isGranted && end > from && slot.GetStart() < until {
						t.Fatalf("rules=%+v unlisted=%b unknown=%b: the lease of slot=%d overlaps [%v, %v)", rules, unlistedMask, unknownMask, slot, from, until)
					}
				}
			}
		}
	}
}

func TestFirstLeaseFollowsEveryCertificateFromBeforeTheStart(t *testing.T) {
	for _, rules := range allRules {
		for verifiedAt := testAnchor.GetStart(); verifiedAt < (testAnchor + 1).GetStart(); verifiedAt += time.Millisecond {
			// An acceptor's clock is up to two errors ahead, and it votes one error early.
			newestAnchor := model.GetSlot(verifiedAt + 3*rules.ClockError)
			if first := rules.GetFirstLeaseSlot(verifiedAt); first.GetStart() < rules.GetExpiry(newestAnchor)+2*rules.ClockError {
				t.Fatalf("rules=%+v verifiedAt=%v: firstSlot=%d starts before the certificate of anchor=%d expires", rules, verifiedAt, first, newestAnchor)
			}
		}
	}
}

func TestLeaseTimesOnTheReferenceLink(t *testing.T) {
	const anchorBit, previousBit = 1 << maskRadius, 1 << (maskRadius - 1)
	rules, start, excluded := referenceRules, testAnchor.GetStart(), roster.Set{holderID}
	end, _ := rules.GetLeaseEnd(holderID, testAnchor, newSource(0, 0))
	for name, test := range map[string]struct {
		actual     time.Duration
		expectedMs int64
	}{
		"lease end":                         {end, 400},
		"expiry":                            {rules.GetExpiry(testAnchor), 422},
		"maturity without exclusions":       {rules.GetMaturity(testAnchor, nil, newSource(0, previousBit)), 0},
		"maturity of a new exclusion":       {rules.GetMaturity(testAnchor, excluded, newSource(anchorBit, 0)), 228},
		"maturity of an earlier exclusion":  {rules.GetMaturity(testAnchor, excluded, newSource(anchorBit|previousBit, 0)), 0},
		"maturity without the prior roster": {rules.GetMaturity(testAnchor, excluded, newSource(anchorBit|previousBit, previousBit)), 228},
	} {
		if test.actual-start != time.Duration(test.expectedMs)*time.Millisecond {
			t.Errorf("%s=%v, expected %d ms", name, test.actual-start, test.expectedMs)
		}
	}
	for _, mask := range []int{anchorBit, previousBit} {
		if _, isGranted := rules.GetLeaseEnd(holderID, testAnchor, newSource(0, mask)); isGranted {
			t.Errorf("unknown=%b: a lease is granted without a roster", mask)
		}
	}
}
