// Package backoff is the one retry policy of rounds, pulls, polls and probes. Its level rises while slots are late
// and falls only with slots that complete on time, so lateness lowers the load on the links instead of raising it.
package backoff

import (
	"math/bits"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// MaxLevel stretches a timeout of the reference link as far as a link with a sixteenth of its rate, 64 kbit/s, needs.
	MaxLevel = 4
	// MaxDelay bounds how far GetDelay stretches a timeout. No answer arrives later, because receivers drop datagrams of that age.
	MaxDelay = 2 * time.Second
	// maxStretch covers the four hops of a gathered ballot on the slowest link that a roster can state.
	maxStretch = 2 * model.SlotDuration
	// lateSlotsPerLevel exceeds the slots that crashes make late until the roster has unlisted them. A backoff would only prolong that.
	lateSlotsPerLevel = 4
	// lastLevelWithoutDrain lets an outage of under 3 s end without a wait for the next attempt.
	lastLevelWithoutDrain = 2
)

// Backoff belongs to one controller. The zero value is at level 0.
type Backoff struct {
	// lateCount rises by 1 with each late slot, and is halved by each slot that is on time.
	lateCount int
	// roundLevel rises by 1 with each SlotLateOnSlowLinks, is halved by each SlotOnTime, and is reset by a SlotLate.
	roundLevel int
}

// Outcome is how a slot has ended.
type Outcome uint8

const (
	// SlotOnTime was decided in time for its certificate.
	SlotOnTime Outcome = iota
	// SlotLate was not, although the links are fast enough for the rounds. Crashes or losses are the likely cause.
	SlotLate
	// SlotLateOnSlowLinks was late on links where one round can still be under way when the next starts.
	SlotLateOnSlowLinks
)

// ObserveSlot takes the outcome of one slot.
func (b *Backoff) ObserveSlot(outcome Outcome) {
	if outcome == SlotOnTime {
		*b = Backoff{lateCount: b.lateCount / 2, roundLevel: b.roundLevel / 2}
		return
	}
	if b.lateCount = min(b.lateCount+1, MaxLevel*lateSlotsPerLevel); outcome == SlotLateOnSlowLinks {
		b.roundLevel = min(b.roundLevel+1, MaxLevel)
	} else {
		b.roundLevel = 0
	}
}

// StretchRoundTimeout returns a timeout of the rounds under the backoff. It grows only on
// slow links, because a longer wait for a crashed coordinator gains nothing.
func (b *Backoff) StretchRoundTimeout(timeout time.Duration) time.Duration {
	return min(timeout<<b.roundLevel, timeout+maxStretch)
}

// GetRoundStride returns the distance between the rounds that timeouts start, if a window has roundLength. It is
// a power of two, so acceptors at different levels have the rounds of the highest in common.
func (b *Backoff) GetRoundStride(roundLength time.Duration) int {
	return 1 << bits.Len(uint((b.StretchRoundTimeout(roundLength)-1)/roundLength))
}

// GetLevel returns the exponent of the backoff.
func (b *Backoff) GetLevel() int { return max(b.lateCount/lateSlotsPerLevel, b.roundLevel) }

// GetDelay returns how long to wait for an answer before the next attempt: timeout,
// doubled for each level and for each of the retryCount retries so far, up to MaxDelay.
func (b *Backoff) GetDelay(timeout time.Duration, retryCount int) time.Duration {
	delay := timeout
	for doublings := b.GetLevel() + retryCount; doublings > 0 && delay < MaxDelay; doublings-- {
		delay = min(2*delay, MaxDelay)
	}
	return delay
}

// LimitCount returns how many of count requests to send at once. It halves count for each level, and rounds up.
func (b *Backoff) LimitCount(count int) int { return (count + 1<<b.GetLevel() - 1) >> b.GetLevel() }

// GetPeriod returns the distance between the slots in which attempts start. It is a
// power of two, so controllers at different levels have both attempts and drain intervals in common.
func (b *Backoff) GetPeriod() model.Slot {
	return 1 << max(0, min(b.roundLevel, b.lateCount/lateSlotsPerLevel)-lastLevelWithoutDrain)
}

// IsDraining reports whether slot starts no attempt, so that the queues of all links empty at the same time.
func (b *Backoff) IsDraining(slot model.Slot) bool { return slot%b.GetPeriod() != 0 }
