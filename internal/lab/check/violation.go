package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// Promise numbers one of the guarantees.
type Promise int

// The promises.
const (
	PromiseAgreement Promise = iota + 1
	PromiseValidity
	PromiseRounds
	PromiseKnowledge
	PromiseCost
	// PromiseFeeders covers the invariants of feeder allocation.
	PromiseFeeders
)

// MaxViolations bounds the violations that a Result lists for each promise.
const MaxViolations = 20

// Violation is one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	// Slot counts from the first measured slot, and is negative before it. If
	// the measurement never started, it equals AbsoluteSlot.
	Slot         int64          `json:"slot"`
	AbsoluteSlot model.Slot     `json:"absolute_slot"`
	Controllers  []model.NodeID `json:"controllers"`
	Evidence     string         `json:"evidence"`
}

func (v Violation) String() string {
	return fmt.Sprintf("promise %d, slot %d: %s", v.Promise, v.Slot, v.Evidence)
}

// Coverage says how much was checked, so that a run that checked nothing is evident.
type Coverage struct {
	Decisions int64 `json:"decisions"`
	Marks     int64 `json:"marks"`
	// ActionMarks are those of Marks that name no controller.
	ActionMarks int64 `json:"action_marks"`
	// RoundBoundSlots met the conditions of the round bound.
	RoundBoundSlots int64 `json:"round_bound_slots"`
	// ExactCountSlots had an in-band total, and the link records of all its counted controllers.
	ExactCountSlots int64 `json:"exact_count_slots"`
	// LinearCostSlots had no fault, and were held to the near-linear limit.
	LinearCostSlots int64 `json:"linear_cost_slots"`
	ReadBackSlots   int64 `json:"read_back_slots"`
	// ValidReads are sampled reads of a valid output.
	ValidReads int64 `json:"valid_reads"`
	// OutputSlots had an output, which was compared with its bounds. In ExactOutputSlots
	// the two bounds were equal, and in HeldSlots the lower one was above the slot's setpoint.
	OutputSlots      int64 `json:"output_slots"`
	ExactOutputSlots int64 `json:"exact_output_slots"`
	HeldSlots        int64 `json:"held_slots"`
	// FeederCommands were compared with their windows, and WindowChanges with the load that was off.
	FeederCommands int64 `json:"feeder_commands,omitempty"`
	WindowChanges  int64 `json:"window_changes,omitempty"`
	// Unverifiable counts the claims whose evidence a kill may have lost, or that outlived the checker's window,
	// and the outputs that can result from history.Header.HasEarlierPolicyRules.
	Unverifiable int64 `json:"unverifiable"`
	// LateRecords arrived after newer records had been checked.
	LateRecords int64 `json:"late_records"`
}

// Result is the outcome of a check.
type Result struct {
	// Violations is never nil. ViolationCount includes those that it omits.
	Violations     []Violation `json:"violations"`
	ViolationCount int64       `json:"violation_count"`
	Coverage       Coverage    `json:"checked"`
}

func newViolation(promise Promise, slot model.Slot, controllers []model.NodeID, format string, arguments ...any) Violation {
	return Violation{Promise: promise, AbsoluteSlot: slot, Controllers: slices.Compact(controllers), Evidence: fmt.Sprintf(format, arguments...)}
}

func (c *Checker) addViolation(violation Violation) {
	c.result.ViolationCount++
	if c.listedByPromise[violation.Promise] < MaxViolations {
		c.listedByPromise[violation.Promise]++
		c.result.Violations = append(c.result.Violations, violation)
	}
}

func listIDs(ids ...model.NodeID) []model.NodeID { return append([]model.NodeID{}, ids...) }

// formatOffset returns a time as the offset from the slot's start.
func formatOffset(at time.Duration, slot model.Slot) string {
	return fmt.Sprintf("%+.3f ms", timeutil.ConvertToMilliseconds(at-slot.GetStart()))
}

func formatProposal(proposal model.Proposal) string {
	if !proposal.Present {
		return "refused"
	}
	return fmt.Sprintf("%d kW from controller %d", proposal.Kilowatts, proposal.Proposer)
}
