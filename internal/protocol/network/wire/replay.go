package wire

import (
	"encoding/binary"
	"time"
)

// Freshness is the largest accepted distance between a timestamp and the receiver's clock.
const Freshness = 2 * time.Second

// replayFilter refuses a datagram that is stale, or whose tag it has seen. It
// remembers a tag for at least 2*Freshness, after which the datagram is stale.
// Only authentic tags are stored, so the senders' budgets bound its size.
type replayFilter struct {
	// notBefore is the monotonic time before which an earlier run may have received a datagram.
	notBefore         time.Duration
	rotatedAt         time.Duration
	current, previous map[uint64]struct{}
}

func newReplayFilter(notBefore time.Duration) replayFilter {
	return replayFilter{notBefore: notBefore, rotatedAt: notBefore, current: map[uint64]struct{}{}, previous: map[uint64]struct{}{}}
}

func (f *replayFilter) isFresh(monotonic, age time.Duration) bool {
	return age.Abs() < Freshness && monotonic-age >= f.notBefore
}

// insert reports whether tag is new.
func (f *replayFilter) insert(monotonic time.Duration, tag Tag) bool {
	if monotonic-f.rotatedAt >= 2*Freshness {
		clear(f.previous)
		f.current, f.previous, f.rotatedAt = f.previous, f.current, monotonic
	}
	key := binary.LittleEndian.Uint64(tag[:])
	if _, found := f.previous[key]; found {
		return false
	}
	count := len(f.current)
	f.current[key] = struct{}{}
	return len(f.current) > count
}
