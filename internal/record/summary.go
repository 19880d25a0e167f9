package record

import (
	"fmt"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// faultFreeRound is the round in which the outcome of round 1's proposal is announced.
const faultFreeRound = 2

// SlotSummary combines the records that the sites have of one slot. The zero value has no site.
type SlotSummary struct {
	// State is empty until a site has an outcome.
	State                              client.SlotState
	SetpointKilowatts, OutputKilowatts *int64
	Proposer                           *int
	// HasConflict is set if two sites have different outcomes.
	HasConflict bool
	// First and Last are the earliest and the latest of TimedCount arrivals, at sites that ran during the slot.
	First, Last Arrival
	TimedCount  int
	// LateCount counts the sites that ran during the slot and learned the outcome after the deadline, or never.
	// MissingCount of them never learned it, and UnarmedCount were not armed during the slot.
	LateCount, MissingCount, UnarmedCount int
	// DownCount of the SiteCount sites did not run.
	DownCount, SiteCount int
	// ExcludedCount is the length of the longest excluded list.
	ExcludedCount int
}

// Arrival says when and in which round a site learned an outcome.
type Arrival struct {
	SiteID int
	Round  int
	// Latency is measured from the slot's start, by the site's clock.
	Latency time.Duration
}

// AddSite adds one site's record of the slot. The result does not depend on the order of the sites, unless they conflict.
func (s *SlotSummary) AddSite(siteID int, slot *client.Slot) {
	s.SiteCount++
	output := slot.SiteOutput
	if slot.State != client.StatePending {
		s.addOutcome(slot)
	}
	if output != nil && output.State != client.RunStateRunning {
		s.DownCount++
		return
	}
	isLate := slot.State == client.StatePending && output != nil
	if isLate {
		s.MissingCount++
	}
	if slot.DecidedAt != nil {
		arrival := Arrival{SiteID: siteID, Round: slot.Round, Latency: slot.DecidedAt.Sub(slot.StartTime)}
		if s.TimedCount++; s.TimedCount == 1 || arrival.precedes(s.First) {
			s.First = arrival
		}
		if s.TimedCount == 1 || s.Last.precedes(arrival) {
			s.Last = arrival
		}
		isLate = arrival.Latency > model.DecisionDeadline
	}
	if isLate {
		if s.LateCount++; output != nil && !output.Armed {
			s.UnarmedCount++
		}
	}
}

func (a Arrival) precedes(other Arrival) bool {
	return a.Latency < other.Latency || a.Latency == other.Latency && a.SiteID < other.SiteID
}

func (s *SlotSummary) addOutcome(slot *client.Slot) {
	if s.State == "" {
		s.State, s.SetpointKilowatts, s.Proposer = slot.State, clonePointer(slot.SetpointKilowatts), clonePointer(slot.Proposer)
	}
	if s.OutputKilowatts == nil {
		s.OutputKilowatts = clonePointer(slot.OutputKilowatts)
	}
	s.HasConflict = s.HasConflict || s.State != slot.State || areBothSetAndDifferent(s.SetpointKilowatts, slot.SetpointKilowatts) ||
		areBothSetAndDifferent(s.Proposer, slot.Proposer) || areBothSetAndDifferent(s.OutputKilowatts, slot.OutputKilowatts)
	s.ExcludedCount = max(s.ExcludedCount, len(slot.Excluded))
}

// clonePointer keeps a summary from retaining the page into which value points.
func clonePointer[Value any](value *Value) *Value {
	if value == nil {
		return nil
	}
	return new(*value)
}

func areBothSetAndDifferent[Value comparable](a, b *Value) bool {
	return a != nil && b != nil && *a != *b
}

// DescribeProblem says why the slot was late, as far as the records show it, or returns "" if they show no problem.
func (s *SlotSummary) DescribeProblem() string {
	var findings []string
	addFinding := func(applies bool, format string, arguments ...any) {
		if applies {
			findings = append(findings, fmt.Sprintf(format, arguments...))
		}
	}
	if s.HasConflict {
		return "the sites have different outcomes, which violates agreement"
	}
	if s.LateCount == 0 && s.State != "" && s.DownCount < s.SiteCount {
		return ""
	}
	first := s.First.Latency.Milliseconds()
	switch {
	case s.State == "":
		findings = append(findings, "no site has an outcome")
	case s.DownCount == s.SiteCount:
		findings = append(findings, "no site that was read ran during the slot")
	case s.TimedCount == 0:
		findings = append(findings, "no site that ran during the slot has an arrival time")
	case s.First.Round == 0:
		addFinding(true, "no round reached a quorum of the committee; recovery closed the slot after %d ms", first)
	case s.First.Round > faultFreeRound:
		addFinding(true, "agreement took %d rounds and %d ms: earlier coordinators were down, or their messages late or lost", s.First.Round, first)
	case s.First.Latency > model.DecisionDeadline:
		addFinding(true, "agreement needed no extra round, but took %d ms: the committee's links, disks or hosts were slow", first)
	default:
		addFinding(true, "agreement was on time (%d ms), but delivery was not", first)
	}
	armedCount := s.LateCount - s.UnarmedCount
	addFinding(s.UnarmedCount > 0, "late sites that were not armed (cut off, fenced or starting): %d", s.UnarmedCount)
	addFinding(armedCount > 0 && s.TimedCount > 0 && s.First.Latency <= model.DecisionDeadline,
		"other late sites (slow or lossy link, failed relay, or pause): %d", armedCount)
	addFinding(s.Last.Latency > model.DecisionDeadline, "site %d was last, at %d ms", s.Last.SiteID, s.Last.Latency.Milliseconds())
	addFinding(s.MissingCount > 0 && s.State != "", "sites that ran and still lack the outcome: %d", s.MissingCount)
	addFinding(s.DownCount > 0, "sites that did not run: %d", s.DownCount)
	addFinding(s.ExcludedCount > 0, "controllers counted out: %d", s.ExcludedCount)
	return strings.Join(findings, "; ")
}
