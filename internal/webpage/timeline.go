package webpage

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Outcome is a slot's part in the service target. The page draws it, and never derives it from the latency.
type Outcome uint8

// Outcomes. The scripts use the same numbers.
const (
	// OutcomeUnknown: the source cannot tell whether the slot was on time.
	OutcomeUnknown Outcome = iota
	OutcomeOnTime
	OutcomeMiss
	// OutcomeNoProposal: the slot does not count, because nothing was proposed.
	OutcomeNoProposal
	// OutcomeLateWithoutProposal: nothing was proposed, but a proposal would have been late.
	OutcomeLateWithoutProposal
)

// IsLate reports whether the slot counts against the target.
func (o Outcome) IsLate() bool { return o == OutcomeMiss || o == OutcomeLateWithoutProposal }

// Cause explains a slot's outcome or latency.
type Cause struct {
	// Summary is equal for slots with the same kind of cause. Detail has the slot's own numbers.
	Summary, Detail string
}

func (c Cause) String() string {
	if c.Detail == "" {
		return c.Summary
	}
	return c.Summary + ": " + c.Detail
}

// Slot is one slot's result. A nil pointer and a zero count are unknown.
type Slot struct {
	Outcome Outcome
	// SetpointKilowatts is the decided proposal. OutputKilowatts is the output in the middle of the slot, which an earlier slot set.
	SetpointKilowatts, OutputKilowatts *int64
	DecisionMs                         *float64
	KnownDepth, Rounds                 int
	Calls, Datagrams                   int64
	// LinkDatagrams is the load of the link that used the highest share of its budget, LinkBudget.
	LinkDatagrams, LinkBudget int64
	Cause                     Cause
	// FaultCounts is empty, or holds the number of controllers with each fault of Timeline.FaultNames.
	FaultCounts []int32
}

// MarshalJSON encodes an array, which is a third of the size of an object.
func (s Slot) MarshalJSON() ([]byte, error) {
	values := []any{s.Outcome, s.SetpointKilowatts, s.OutputKilowatts, s.DecisionMs, s.KnownDepth, s.Rounds, s.Calls, s.Datagrams, s.LinkDatagrams, s.LinkBudget, s.Cause.String()}
	if len(s.FaultCounts) > 0 {
		values = append(values, s.FaultCounts)
	}
	return json.Marshal(values)
}

// Limits are the parameters of a configuration that the charts show.
type Limits struct {
	Depth     int `json:"depth"`
	MaxFaults int `json:"max_faults"`
	CallBound int `json:"call_bound"`
}

// EarlierLimits end before Timeline.Slots[EndIndex].
type EarlierLimits struct {
	Limits
	EndIndex int `json:"end_index"`
}

// Timeline holds consecutive slots, and the limits with which the charts compare them.
type Timeline struct {
	// FirstSlot is the absolute number of Slots[0].
	FirstSlot model.Slot `json:"first_slot"`
	Slots     []Slot     `json:"slots,omitempty"`
	// ClusterWide is true if latency and depth are those of the last healthy
	// controller, and false if they are the serving controller's own.
	ClusterWide bool `json:"cluster_wide"`
	// Limits apply to the slots after those of EarlierLimits, which is ascending.
	Limits
	EarlierLimits []EarlierLimits `json:"earlier_limits,omitempty"`
	// FaultNames is set only if ClusterWide.
	FaultNames []string `json:"fault_names,omitempty"`
}

// MissRun is a sequence of consecutive misses with one kind of cause. Cause is that of the first.
type MissRun struct {
	FirstSlot, LastSlot model.Slot
	Cause               Cause
}

// GetLength returns the number of slots.
func (r MissRun) GetLength() int64 { return int64(r.LastSlot-r.FirstSlot) + 1 }

// GetDuration returns the time from the start of FirstSlot to the end of LastSlot.
func (r MissRun) GetDuration() time.Duration {
	return time.Duration(r.GetLength()) * model.SlotDuration
}

// FormatLength returns the number of slots, with their duration if there are several.
func (r MissRun) FormatLength() string {
	if r.GetLength() == 1 {
		return "1"
	}
	return fmt.Sprintf("%s (%s)", FormatNumber(r.GetLength()), FormatDuration(r.GetDuration()))
}

// FormatInterval returns the start and the end of the run. If it reaches endSlot, the first slot without data, the end is openEnd.
func (r MissRun) FormatInterval(formatTime func(time.Duration) string, endSlot model.Slot, openEnd string) string {
	switch start := formatTime(r.FirstSlot.GetStart()); {
	case r.LastSlot+1 == endSlot:
		return start + " to " + openEnd
	case r.GetLength() == 1:
		return start
	default:
		return start + " to " + formatTime((r.LastSlot + 1).GetStart())
	}
}

// AppendMiss extends the last of runs, or appends a new one. Slots must be passed in ascending order.
func AppendMiss(runs []MissRun, slot model.Slot, cause Cause) []MissRun {
	if last := len(runs) - 1; last >= 0 && runs[last].LastSlot == slot-1 && runs[last].Cause.Summary == cause.Summary {
		runs[last].LastSlot = slot
		return runs
	}
	return append(runs, MissRun{FirstSlot: slot, LastSlot: slot, Cause: cause})
}
