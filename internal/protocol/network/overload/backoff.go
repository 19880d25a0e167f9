package overload

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// maxLateCount allows timeconst.ReactionSlots for each level. Crashes make that many slots late, and a backoff would only prolong that.
const maxLateCount = timeconst.MaxBackoffLevel * timeconst.ReactionSlots

// Outcome is how a slot has ended.
type Outcome uint8

const (
	// SlotOnTime was decided in time for its certificate.
	SlotOnTime Outcome = iota
	// SlotLate was not, although the links are fast enough for the rounds. Crashes or losses are the likely cause.
	SlotLate
	// SlotLateOnSlowLinks was late on links or hosts where one round can still be under way when the next starts.
	SlotLateOnSlowLinks
)

// Backoff is one controller's retry policy for rounds, pulls, polls and probes. Its level rises while slots are late
// and falls only with slots that complete on time, so lateness lowers the load on the links. The zero value is at level 0.
type Backoff struct {
	// lateCount counts the late slots, and slowCount the last ones in a row on slow links. Each slot on time halves both.
	lateCount, slowCount int
}

// ObserveSlot takes the outcome of one slot.
func (b *Backoff) ObserveSlot(outcome Outcome) {
	switch lateCount := min(b.lateCount+1, maxLateCount); outcome {
	case SlotOnTime:
		*b = Backoff{b.lateCount / 2, b.slowCount / 2}
	case SlotLate:
		*b = Backoff{lateCount: lateCount}
	case SlotLateOnSlowLinks:
		*b = Backoff{lateCount, min(b.slowCount+1, maxLateCount)}
	}
}

// GetLevel returns the exponent of the backoff.
func (b *Backoff) GetLevel() int {
	return max(b.lateCount/timeconst.ReactionSlots, min(b.slowCount, timeconst.MaxBackoffLevel))
}

// StretchesRounds reports whether recent slots were late on slow links.
func (b *Backoff) StretchesRounds() bool { return b.slowCount > 0 }

// IsCongested reports whether slow links have raised the level to its limit.
func (b *Backoff) IsCongested() bool { return b.slowCount >= timeconst.MaxBackoffLevel }

// GetDelay returns how long to wait for an answer before the next attempt: timeout,
// doubled for each level and for each of the retryCount retries so far, up to timeconst.MaxRetryDelay.
func (b *Backoff) GetDelay(timeout time.Duration, retryCount int) time.Duration {
	delay := timeout
	for doublings := b.GetLevel() + retryCount; doublings > 0 && delay < timeconst.MaxRetryDelay; doublings-- {
		delay = min(2*delay, timeconst.MaxRetryDelay)
	}
	return delay
}

// LimitCount returns how many of count requests to send at once. It halves count for each level, and rounds up.
func (b *Backoff) LimitCount(count int) int { return (count + 1<<b.GetLevel() - 1) >> b.GetLevel() }

// StretchRoundTimeout returns a timeout of the rounds under the backoff. It grows only on
// slow links, because a longer wait for a crashed coordinator gains nothing.
func (b *Backoff) StretchRoundTimeout(timeout time.Duration) time.Duration {
	return min(timeout<<min(b.slowCount, timeconst.MaxBackoffLevel), timeout+timeconst.MaxRoundStretch)
}
