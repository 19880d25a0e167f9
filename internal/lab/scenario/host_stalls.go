package scenario

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// minStallMs is the shortest of the random stalls.
const minStallMs = 5

// HostStalls stalls random processes. Unlike a pause, a stall leaves its controller healthy.
type HostStalls struct {
	// Percent is the probability that a process stalls in a slot.
	Percent float64 `yaml:"percent" required:"true"`
	// MaxMs bounds the durations, which are log-uniform from minStallMs.
	MaxMs float64 `yaml:"max_ms" required:"true"`
	// UntilSlot is the last measured slot in which a stall begins, or nil for no limit.
	UntilSlot *int `yaml:"until_slot,omitempty"`
}

func (h *HostStalls) drawDelay(random *rand.Rand, slotIndex int) time.Duration {
	if slotIndex < 0 || h.UntilSlot != nil && slotIndex > *h.UntilSlot || 100*random.Float64() >= h.Percent {
		return 0
	}
	return ConvertMilliseconds(minStallMs * math.Pow(h.MaxMs/minStallMs, random.Float64()))
}

// DrawStall returns the longest delay of controller id in the measured slot slotIndex.
// It requires HostTrace or HostStalls.
func (s *Scenario) DrawStall(random *rand.Rand, slotIndex int, id model.NodeID) time.Duration {
	if trace := s.Simulator.HostTrace; trace != nil {
		return trace.drawDelay(random, slotIndex, id, s.Controllers)
	}
	return s.Simulator.HostStalls.drawDelay(random, slotIndex)
}

// HasHostDelays reports whether the simulated hosts wake their processes late.
func (s *Simulator) HasHostDelays() bool {
	return s.HostDelayMs > 0 || s.HostTrace != nil || s.HostStalls != nil
}

func (s *Simulator) validateHostDelays() error {
	if err := checkRange("simulator.late_timestamp_percent", s.LateTimestampPercent, 0, 100); err != nil {
		return err
	}
	switch trace, stalls := s.HostTrace, s.HostStalls; {
	case trace != nil && stalls != nil, s.HostDelayMs != 0 && (trace != nil || stalls != nil):
		return errors.New("simulator has several of host_delay_ms, host_trace and host_stalls, expected at most one")
	case trace != nil:
		return checkRange("simulator.host_trace.first_slot", trace.FirstSlot, 0, MaxSlots)
	case stalls != nil:
		return addPrefix("simulator.host_stalls.", cmp.Or(checkRange("percent", stalls.Percent, 0, 100),
			checkRange("max_ms", stalls.MaxMs, minStallMs, maxHostDelayMs),
			checkOptionalRange("until_slot", stalls.UntilSlot, 0, MaxSlots)))
	default:
		return checkRange("simulator.host_delay_ms", s.HostDelayMs, 0, 100)
	}
}
