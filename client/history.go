package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"time"
)

// MaxHistorySlots is the most slots in one reply of GET /v1/history.
const MaxHistorySlots = 4096

// MaxCrashDelay is the longest time from a process's last stored activity to its end: the intervals of the journal's entries and of its syncs.
const MaxCrashDelay = 35 * time.Second

const slotDuration = 250 * time.Millisecond

// RunState says whether a controller's process ran.
type RunState string

// Run states.
const (
	RunStateRunning RunState = "running"
	// RunStateStopped follows a clean stop.
	RunStateStopped RunState = "stopped"
	// RunStateCrashed follows the last evidence that a process ran which did not stop cleanly.
	RunStateCrashed RunState = "crashed"
)

// OutputSpan is an interval [From, Until) of Unix microseconds, by the controller's clock, in which its output did not change.
type OutputSpan struct {
	From  int64 `json:"from_us"`
	Until int64 `json:"until_us"`
	SiteOutput
}

// SiteOutput is what a controller showed to its equipment. Only State and LastActivity are set unless it is RunStateRunning.
type SiteOutput struct {
	State RunState `json:"state"`
	// AppliedSlot is the slot that was applied when the output or a flag last changed. It is 0 if the controller showed no output.
	AppliedSlot int64 `json:"applied_slot,omitzero"`
	// Kilowatts is the decided output. Equipment saw 0 instead if IsShadow.
	Kilowatts int64 `json:"output_kw"`
	Armed     bool  `json:"armed"`
	Valid     bool  `json:"valid"`
	IsShadow  bool  `json:"shadow,omitzero"`
	// Levels completes Kilowatts, or KeptKilowatts unless the controller ran.
	Levels []GroupLevel `json:"levels,omitempty"`
	// GroupKilowatts is what the levels add to that output.
	GroupKilowatts int64 `json:"group_kw,omitzero"`
	// AreLevelsUnknown is set if there can have been levels, which the record lacks.
	AreLevelsUnknown bool `json:"levels_unknown,omitzero"`
	// IsTimeUnverified is set if a clock that was never verified has dated this state, which can then belong to another time.
	IsTimeUnverified bool `json:"time_unverified,omitzero"`
	// Unless the controller ran, KeptKilowatts is the last output that its equipment saw, and KeptSlot its applied slot, or 0.
	KeptKilowatts int64 `json:"kept_output_kw,omitzero"`
	KeptSlot      int64 `json:"kept_slot,omitzero"`
	// LastActivity is when RunStateCrashed began, in Unix microseconds. The process can have run for up to MaxCrashDelay longer.
	LastActivity int64 `json:"last_activity_us,omitzero"`
}

// Indexes of a HistoryRow. Times are Unix microseconds, and an absent value is -1.
const (
	ColumnSlot = iota
	ColumnSetpointKilowatts
	ColumnProposer
	ColumnOutputKilowatts
	ColumnRound
	ColumnKnownDepth
	// ColumnExcluded and ColumnUncounted are indexes of History.Lists.
	ColumnExcluded
	ColumnDecidedAt
	ColumnAppliedAt
	ColumnDatagrams
	ColumnBytes
	ColumnCalls
	ColumnRounds
	ColumnHops
	ColumnComplete
	ColumnUncounted
	// ColumnMissingCount is Slot.MissingCount plus 1, or 0 without one.
	ColumnMissingCount
	columnCount
)

// HistoryRow is a decided or refused slot. It takes a quarter of the bytes of a Slot's JSON.
type HistoryRow [columnCount]int64

// HistoryEpoch describes the rows of a History from FirstSlot until the next HistoryEpoch.
type HistoryEpoch struct {
	FirstSlot int64 `json:"first_slot"`
	// Number is Slot.Epoch.
	Number int64 `json:"epoch"`
	// FormerNames holds the proposers' names that differ from History.ProposerNames.
	FormerNames map[int]string `json:"former_names,omitempty"`
}

// History is one controller's record of consecutive slots: the outcomes, and what it output meanwhile.
type History struct {
	Controller Site  `json:"controller"`
	FirstSlot  int64 `json:"first_slot"`
	LastSlot   int64 `json:"last_slot"`
	// A slot without a row was deleted if it precedes PrunedEnd, and is otherwise pending.
	PrunedEnd int64 `json:"pruned_end,omitzero"`
	// Rows is ascending by slot.
	Rows  []HistoryRow `json:"rows"`
	Lists [][]int      `json:"lists"`
	// ProposerNames holds the last name under which each proposer appears in Rows.
	ProposerNames map[int]string `json:"proposer_names"`
	// Epochs is ascending, and covers Rows.
	Epochs []HistoryEpoch `json:"epochs"`
	// Outputs is in order of recording. The output is unknown at a time that no span covers.
	// Spans overlap if the controller's clock stepped back; the later one then counts.
	Outputs []OutputSpan `json:"outputs"`
}

// GetHistory returns the slots from first to last, inclusive and at most MaxHistorySlots,
// without those past retention. If all are past retention, it fails as GetSlot does.
func (c *Client) GetHistory(ctx context.Context, first, last int64) (*History, error) {
	history, err := requestJSON[History](ctx, c, http.MethodGet, fmt.Sprintf("/v1/history?from=%d&to=%d", first, last), nil)
	if err != nil {
		return nil, err
	}
	if history.FirstSlot < first || history.FirstSlot > last || history.LastSlot != last {
		return nil, fmt.Errorf("history of slots %d to %d, expected slots %d to %d", history.FirstSlot, history.LastSlot, first, last)
	}
	for index := range history.Rows {
		row := &history.Rows[index]
		if min(row[ColumnExcluded], row[ColumnUncounted]) < 0 || max(row[ColumnExcluded], row[ColumnUncounted]) >= int64(len(history.Lists)) {
			return nil, fmt.Errorf("history row of slot=%d refers to a list that is not among the %d sent", row[ColumnSlot], len(history.Lists))
		}
	}
	return &history, nil
}

// FindOutput returns the output at instant, or nil if it is unknown.
func (h *History) FindOutput(instant time.Time) *SiteOutput {
	for index := len(h.Outputs) - 1; index >= 0; index-- {
		if span := &h.Outputs[index]; span.From <= instant.UnixMicro() && instant.UnixMicro() < span.Until {
			return &span.SiteOutput
		}
	}
	return nil
}

// listMidpointOutputs returns FindOutput of the midpoint of each slot. The output changes at boundaries, so the start would be ambiguous.
func (h *History) listMidpointOutputs() []*SiteOutput {
	outputs := make([]*SiteOutput, h.LastSlot-h.FirstSlot+1)
	origin := getSlotStart(h.FirstSlot).Add(slotDuration / 2)
	countEarlierMidpoints := func(unixMicroseconds int64) int {
		elapsed := min(max(time.UnixMicro(unixMicroseconds).Sub(origin), 0), time.Duration(len(outputs))*slotDuration)
		return int((elapsed + slotDuration - 1) / slotDuration)
	}
	for index := range h.Outputs {
		span := &h.Outputs[index]
		for offset, end := countEarlierMidpoints(span.From), countEarlierMidpoints(span.Until); offset < end; offset++ {
			outputs[offset] = &span.SiteOutput
		}
	}
	return outputs
}

func getSlotStart(slot int64) time.Time {
	return time.UnixMilli(slot * slotDuration.Milliseconds()).UTC()
}

// IterateSlots yields every slot from FirstSlot to LastSlot that was not deleted, with its SiteOutput. The slots share their lists.
func (h *History) IterateSlots() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		rows, emptyList := h.Rows, []int{}
		for offset, output := range h.listMidpointOutputs() {
			number := h.FirstSlot + int64(offset)
			slot := Slot{Slot: number, StartTime: getSlotStart(number), State: StatePending, Excluded: emptyList, Counts: Counts{Uncounted: emptyList}, SiteOutput: output}
			if len(rows) > 0 && rows[0][ColumnSlot] == number {
				h.expandRow(&rows[0], &slot)
				rows = rows[1:]
			} else if number < h.PrunedEnd {
				continue
			}
			if !yield(slot) {
				return
			}
		}
	}
}

func (h *History) expandRow(row *HistoryRow, slot *Slot) {
	epoch := h.findEpoch(slot.Slot)
	slot.Epoch = epoch.Number
	slot.State, slot.Round, slot.KnownDepth, slot.Excluded = StateRefused, int(row[ColumnRound]), int(row[ColumnKnownDepth]), h.Lists[row[ColumnExcluded]]
	slot.DecidedAt, slot.AppliedAt = convertOptionalTime(row[ColumnDecidedAt]), convertOptionalTime(row[ColumnAppliedAt])
	if row[ColumnMissingCount] > 0 {
		slot.MissingCount = new(int(row[ColumnMissingCount] - 1))
	}
	if row[ColumnDatagrams] >= 0 {
		slot.Counts = Counts{
			Datagrams: row[ColumnDatagrams], Bytes: row[ColumnBytes], Calls: row[ColumnCalls], Rounds: int(row[ColumnRounds]), Hops: int(row[ColumnHops]),
			Complete: row[ColumnComplete] != 0, Uncounted: h.Lists[row[ColumnUncounted]],
		}
	}
	if row[ColumnOutputKilowatts] >= 0 {
		slot.OutputKilowatts = &row[ColumnOutputKilowatts]
	}
	if row[ColumnSetpointKilowatts] >= 0 {
		proposer := int(row[ColumnProposer])
		slot.State, slot.SetpointKilowatts, slot.Proposer, slot.ProposerName = StateDecided, &row[ColumnSetpointKilowatts], &proposer, cmp.Or(epoch.FormerNames[proposer], h.ProposerNames[proposer])
	}
}

// findEpoch returns the zero value for a slot before the first row.
func (h *History) findEpoch(slot int64) HistoryEpoch {
	for _, epoch := range slices.Backward(h.Epochs) {
		if epoch.FirstSlot <= slot {
			return epoch
		}
	}
	return HistoryEpoch{}
}

func convertOptionalTime(unixMicroseconds int64) *time.Time {
	if unixMicroseconds < 0 {
		return nil
	}
	return new(time.UnixMicro(unixMicroseconds).UTC())
}
