package schedule

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// A stride means that the links are near their capacity. A timeout that expires while a long value is still being
// transmitted then starts a prepare phase and a pull at every site, and these make the next instance late too.
// So under a stride, the timeouts follow the size of the newest decision. See journal/long-value-timeouts.md.

// maxUnqueuedStateBytes is the expected size above which an instance can fill its stride. Its datagrams then queue
// behind those of the previous instance, so round 1 and the first pull allow for the transmission of both.
const maxUnqueuedStateBytes = 64

// getExpectedStateBytes returns the size of the output state for which the timeouts allow.
// It is 0 in a stall, because the acceptors can then hold different decisions, and their rounds must overlap.
func (s *Schedule) getExpectedStateBytes() int {
	if s.newest.GetName().Stride == model.Stride1 || s.IsStalled() {
		return 0
	}
	// A delta can double from one instance to the next, up to the size of the whole state.
	newest := s.Decisions.GetPredecessor(s.ctx.Slot + 1)
	return min(2*s.Decisions.GetNewestStateBytes(), len(newest.Value.Output.Encoded))
}

// GetDecisionSizeDelay returns what the expected size of a value adds to the timeouts of round 1 and of the first pull.
func (s *Schedule) GetDecisionSizeDelay() time.Duration {
	stateBytes := s.getExpectedStateBytes()
	if stateBytes > maxUnqueuedStateBytes {
		stateBytes *= 2
	}
	return min(s.timing.GetAnnounceDelay(stateBytes), timeconst.MaxRoundStretch)
}

// GetRoundSizeDelay returns what the expected size of a value adds to the length of each later round.
func (s *Schedule) GetRoundSizeDelay() time.Duration {
	return min(s.timing.GetRoundDelay(len(s.Topology.Committee), s.getExpectedStateBytes()), timeconst.MaxRoundStretch)
}
