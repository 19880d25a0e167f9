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

const latencyPlaceholder = "{latency}"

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
	// Of the SiteCount sites, DownCount did not run, ArmedCount were armed, and UnknownCount have no
	// record of whether they ran, for example because the controller was replaced later.
	DownCount, ArmedCount, UnknownCount, SiteCount int
	// DisarmedCount counts the sites that ran and were not armed, late or not.
	DisarmedCount int
	// ExcludedCount is the most controllers that the marks of one site have counted out.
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
	output := findVerifiedOutput(slot)
	if slot.State != client.StatePending {
		s.addOutcome(slot)
	}
	if output != nil && output.State != client.RunStateRunning {
		s.DownCount++
		return
	}
	switch {
	case output == nil:
		if !HasArrivalTime(slot) {
			s.UnknownCount++
			return
		}
	case output.Armed:
		s.ArmedCount++
	default:
		s.DisarmedCount++
	}
	isLate := slot.State == client.StatePending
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

// findVerifiedOutput returns slot.SiteOutput, or nil if that can belong to another time.
func findVerifiedOutput(slot *client.Slot) *client.SiteOutput {
	if slot.SiteOutput == nil || slot.SiteOutput.IsTimeUnverified {
		return nil
	}
	return slot.SiteOutput
}

// HasArrivalTime reports whether slot.DecidedAt measures the delivery to a site that ran. Without a record of
// the site's state, a late DecidedAt can be the time at which a new controller copied the history.
func HasArrivalTime(slot *client.Slot) bool {
	if slot.DecidedAt == nil {
		return false
	}
	if slot.SiteOutput == nil {
		return slot.DecidedAt.Sub(slot.StartTime) <= model.DecisionDeadline
	}
	return slot.SiteOutput.State == client.RunStateRunning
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
	if slot.MissingCount != nil {
		s.ExcludedCount = max(s.ExcludedCount, *slot.MissingCount)
	}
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

// findCause returns the main finding, or "" if the records show no problem. It has
// latencyPlaceholder for the first arrival, so that slots with one kind of cause have equal results.
func (s *SlotSummary) findCause() string {
	switch {
	case s.HasConflict:
		return "the sites have different outcomes, which violates agreement"
	case s.SiteCount == 0, s.UnknownCount == s.SiteCount && s.State != "":
		return ""
	case s.State == "":
		return "no site has an outcome"
	case s.DownCount+s.UnknownCount == s.SiteCount:
		return "no site that was read ran during the slot"
	case s.State == client.StateRefused && s.First.Round == model.ImpliedRound:
		return "the stride refused the slot: the links, disks or hosts could not carry a consensus instance in every slot"
	case s.LateCount == 0 && s.DisarmedCount > 0 && s.DisarmedCount >= s.ArmedCount:
		return "agreement was on time ({latency}), but half or more of the running sites were not armed, and could apply no setpoint"
	case s.LateCount == 0:
		return ""
	case s.TimedCount == 0:
		return "no site that ran during the slot has an arrival time"
	case s.First.Round == 0:
		return "no round reached a quorum of the committee; recovery closed the slot after {latency}"
	case s.First.Round > faultFreeRound:
		return fmt.Sprintf("agreement took %d rounds and {latency}: earlier coordinators were down, or their messages late or lost", s.First.Round)
	case s.First.Latency > model.DecisionDeadline && s.ArmedCount == 0:
		return "agreement needed no extra round, but arrived after {latency}: the sites that were read were cut off, or the committee was slow"
	case s.First.Latency > model.DecisionDeadline:
		return "agreement needed no extra round, but took {latency}: the committee's links, disks or hosts were slow"
	}
	return "agreement was on time ({latency}), but delivery was not"
}

// DescribeProblem says why the slot was late or could not be applied, as far as the records show it, or returns "" if they show no problem.
func (s *SlotSummary) DescribeProblem() string {
	cause := strings.Replace(s.findCause(), latencyPlaceholder, fmt.Sprint(s.First.Latency.Milliseconds(), " ms"), 1)
	if cause == "" || s.HasConflict {
		return cause
	}
	findings := []string{cause}
	addFinding := func(applies bool, format string, arguments ...any) {
		if applies {
			findings = append(findings, fmt.Sprintf(format, arguments...))
		}
	}
	armedCount := s.LateCount - s.UnarmedCount
	addFinding(s.UnarmedCount > 0, "late sites that were not armed (cut off, fenced or starting): %d", s.UnarmedCount)
	addFinding(armedCount > 0 && s.TimedCount > 0 && s.First.Latency <= model.DecisionDeadline,
		"other late sites (slow or lossy link, failed relay, or pause): %d", armedCount)
	addFinding(s.Last.Latency > model.DecisionDeadline, "site %d was last, at %d ms", s.Last.SiteID, s.Last.Latency.Milliseconds())
	addFinding(s.MissingCount > 0 && s.State != "", "sites that ran and still lack the outcome: %d", s.MissingCount)
	addFinding(s.DownCount > 0, "sites that did not run: %d", s.DownCount)
	addFinding(s.UnknownCount > 0, "sites without a record of that time: %d", s.UnknownCount)
	addFinding(s.ExcludedCount > 0, "controllers counted out: %d", s.ExcludedCount)
	return strings.Join(findings, "; ")
}

// HasSameCause reports whether two slots have the same kind of problem.
func (s *SlotSummary) HasSameCause(other *SlotSummary) bool {
	return s.findCause() == other.findCause()
}
