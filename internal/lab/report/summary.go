// Package report turns the records of a run into its results: the history,
// summary.json, slots.csv and report.html.
package report

import (
	"encoding/json"
	"io"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Percentiles are nearest-rank percentiles over slots.
type Percentiles struct {
	P50  Milliseconds `json:"p50"`
	P99  Milliseconds `json:"p99"`
	P999 Milliseconds `json:"p999"`
	Max  Milliseconds `json:"max"`
}

// MeanAndMax summarizes a count over the measured slots.
type MeanAndMax struct {
	Mean float64 `json:"mean"`
	Max  int64   `json:"max"`
}

// Mismatch is the time in which two healthy controllers' outputs differed.
type Mismatch struct {
	Total   Milliseconds `json:"total"`
	Longest Milliseconds `json:"longest"`
	// LongestAtEquipment counts a site without an output with the last one that it has shown, instead of 0 kW.
	LongestAtEquipment Milliseconds `json:"longest_at_equipment"`
	// LongestWithOutput leaves out the sites without an output.
	LongestWithOutput Milliseconds `json:"longest_with_output"`
}

// Summary is the content of summary.json. docs/results.md defines each key.
type Summary struct {
	Name        string  `json:"name"`
	Seed        int64   `json:"seed"`
	Simulated   bool    `json:"simulated"`
	Controllers int     `json:"controllers"`
	Verdict     Verdict `json:"verdict"`
	// PlannedSlots exceeds Slots if the run was interrupted. It is 0 for a run without a planned end.
	PlannedSlots int64 `json:"planned_slots"`
	// RequiredSlots is the run length at which its misses support the target. It is 0 below the target.
	RequiredSlots int64 `json:"required_slots,omitempty"`
	// FirstSlot is the absolute number of measured slot 0.
	FirstSlot                     model.Slot `json:"first_slot"`
	Slots                         int64      `json:"slots"`
	SlotsWithoutProposal          int64      `json:"slots_without_proposal"`
	LateSlotsWithoutProposal      int64      `json:"late_slots_without_proposal"`
	SlotsWithoutHealthyController int64      `json:"slots_without_healthy_controller"`
	// StrideRefusedSlots counts the slots between two consensus instances. Each is a miss.
	StrideRefusedSlots int64 `json:"stride_refused_slots"`
	check.Result

	OnTimeFraction           float64                `json:"on_time_fraction"`
	MissedSlots              int64                  `json:"missed_slots"`
	LongestMissRun           int64                  `json:"longest_miss_run"`
	DecisionMs               Percentiles            `json:"decision_ms"`
	KnownMs                  map[string]Percentiles `json:"known_ms"`
	ActionMs                 Percentiles            `json:"action_ms"`
	OutputChanges            int64                  `json:"output_changes"`
	UninformedChanges        int64                  `json:"uninformed_changes"`
	ShedMs                   Percentiles            `json:"shed_ms"`
	RequestRises             int64                  `json:"request_rises"`
	KnownFraction            float64                `json:"known_fraction"`
	AppliedFraction          float64                `json:"applied_fraction"`
	CountedFraction          float64                `json:"counted_fraction"`
	CountedSurvivorsFraction float64                `json:"counted_survivors_fraction"`
	ValidFraction            float64                `json:"valid_fraction"`
	OutputMismatchMs         Mismatch               `json:"output_mismatch_ms"`
	HighestFraction          float64                `json:"highest_fraction"`
	SetpointDips             int64                  `json:"setpoint_dips"`
	HealthyExcludedSlots     int64                  `json:"healthy_excluded_slots"`
	RoundsMax                int                    `json:"rounds_max"`
	HopsMax                  int                    `json:"hops_max"`
	DatagramsPerSlot         MeanAndMax             `json:"datagrams_per_slot"`
	BytesPerSlot             MeanAndMax             `json:"bytes_per_slot"`
	CallsPerSlot             MeanAndMax             `json:"calls_per_slot"`
	OffersPerSlot            MeanAndMax             `json:"offers_per_slot"`
	GossipCallsPerSlot       MeanAndMax             `json:"gossip_calls_per_slot"`
	BusiestLinkDatagrams     int64                  `json:"busiest_link_datagrams"`
	OverBudgetSlots          int64                  `json:"over_budget_slots"`
	LinkClasses              []LinkClass            `json:"link_classes"`
	Recovery                 Recovery               `json:"recovery"`
	Changes                  []Change               `json:"changes,omitempty"`
	// ReplacementSlots holds the start slot of each automatic change of the committee, from the first measured slot.
	ReplacementSlots []int64        `json:"replacement_slots,omitempty"`
	Feeders          *FeederSummary `json:"feeders,omitempty"`
	UnexpectedExits  int64          `json:"unexpected_exits"`
	ClockToleranceMs Milliseconds   `json:"clock_tolerance_ms"`
	// Undisturbed is nil for a run without host delays.
	Undisturbed *Undisturbed `json:"undisturbed,omitempty"`
	history.Resources
	// The following are nil for a simulation. StealCores is also nil if no launcher could read it.
	HostDelayMs        *HostDelay  `json:"host_delay_ms,omitempty"`
	StealCores         *StealCores `json:"steal_cores,omitempty"`
	UndelayedLateSlots *int64      `json:"undelayed_late_slots,omitempty"`
}

// WriteJSON writes the content of summary.json.
func (s *Summary) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(s)
}
