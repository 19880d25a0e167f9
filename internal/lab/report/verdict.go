package report

import (
	"fmt"
	"math"
	"sort"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Verdict is the overall result of a run.
type Verdict string

// Verdicts. The first that applies is the run's.
const (
	// VerdictViolated: a promise was broken.
	VerdictViolated Verdict = "violated"
	// VerdictIncomplete: the run ended before its planned number of slots.
	VerdictIncomplete Verdict = "incomplete"
	// VerdictMissed: the on-time fraction is below the target.
	VerdictMissed Verdict = "missed"
	// VerdictInconclusive: the on-time fraction reaches the target, but the run is too short to support that.
	VerdictInconclusive Verdict = "inconclusive"
	// VerdictMet: the run supports the target with 95% confidence.
	VerdictMet Verdict = "met"
)

const significanceLevel = 0.05

// getRequiredSlots returns the smallest number of slots in which missCount misses support the target: at a miss
// probability of exactly the target's, so few misses occur with a probability of at most significanceLevel.
// This is the one-sided exact binomial test, which assumes independent slots.
func getRequiredSlots(missCount int64) int64 {
	const missProbability = 1.0 / model.SlotsPerAllowedMiss
	return int64(sort.Search(int(min((missCount+1)*4*model.SlotsPerAllowedMiss, math.MaxInt32)), func(slotCount int) bool {
		logTerm := float64(slotCount) * math.Log1p(-missProbability)
		probability := math.Exp(logTerm)
		for count := range min(missCount, int64(slotCount)) {
			logTerm += math.Log(float64(int64(slotCount)-count) / float64(count+1) * missProbability / (1 - missProbability))
			probability += math.Exp(logTerm)
		}
		return probability <= significanceLevel
	}))
}

func (s *Summary) getCountedSlots() int64 { return s.Slots - s.SlotsWithoutProposal }

// setVerdict requires all other fields. A late slot without a proposal is left out of the
// fractions, but counts here, because an outage can be the reason why nobody proposed.
func (s *Summary) setVerdict() {
	missCount, slotCount := s.MissedSlots+s.LateSlotsWithoutProposal, s.getCountedSlots()+s.LateSlotsWithoutProposal
	isBelowTarget := missCount*model.SlotsPerAllowedMiss > slotCount
	if !isBelowTarget {
		s.RequiredSlots = getRequiredSlots(missCount)
	}
	switch {
	case s.ViolationCount > 0:
		s.Verdict = VerdictViolated
	case s.Slots < s.PlannedSlots:
		s.Verdict = VerdictIncomplete
	case isBelowTarget:
		s.Verdict = VerdictMissed
	case slotCount < s.RequiredSlots:
		s.Verdict = VerdictInconclusive
	default:
		s.Verdict = VerdictMet
	}
}

// describeVerdict returns the verdict in a few words, and the evidence for it.
func (s *Summary) describeVerdict() (headline, evidence string) {
	evidence = fmt.Sprintf("%d of %d slots missed 150 ms", s.MissedSlots, s.getCountedSlots())
	if s.SlotsWithoutHealthyController > 0 {
		evidence += fmt.Sprintf(", %d of them without a healthy controller", s.SlotsWithoutHealthyController)
	}
	if s.LateSlotsWithoutProposal > 0 {
		evidence += fmt.Sprintf(", and so did %d slots without a proposal", s.LateSlotsWithoutProposal)
	}
	switch s.Verdict {
	case VerdictViolated:
		return "Promise broken", fmt.Sprintf("%d violations; %s", s.ViolationCount, evidence)
	case VerdictIncomplete:
		return "Incomplete run", fmt.Sprintf("it ended after %d of %d planned slots; %s", s.Slots, s.PlannedSlots, evidence)
	case VerdictMissed:
		return "Target of 99.9% missed", evidence
	case VerdictInconclusive:
		return "Too short to confirm the target of 99.9%", fmt.Sprintf("%s; 95%% confidence needs %d slots with no further miss", evidence, s.RequiredSlots)
	default:
		return "Target of 99.9% met", fmt.Sprintf("%s; %d slots suffice for 95%% confidence", evidence, s.RequiredSlots)
	}
}
