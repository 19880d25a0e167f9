package report

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/mistral-grid/gridpact/internal/webpage"
)

func (p Percentiles) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, max %v", p.P50, p.P99, p.P999, p.Max)
}

func (s *Summary) describeRun() string {
	mode := "real processes"
	if s.Simulated {
		mode = "simulated"
	}
	return fmt.Sprintf("%d controllers, %d slots, seed %d, %s", s.Controllers, s.Slots, s.Seed, mode)
}

// listViolations returns one line per listed violation, and one for the rest.
func listViolations(s *Summary) []string {
	var lines []string
	for _, violation := range s.Violations {
		lines = append(lines, violation.String())
	}
	if omittedCount := s.ViolationCount - int64(len(lines)); omittedCount > 0 {
		lines = append(lines, fmt.Sprintf("and %d more violations", omittedCount))
	}
	return lines
}

// WriteText writes the summary for a terminal.
func (s *Summary) WriteText(output io.Writer) error {
	var text strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "  %-11s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	fmt.Fprintf(&text, "%q: %s\n", s.Name, s.describeRun())
	addLine("on time", "%s within 150 ms; %d missed, at most %d in a row; %d without a proposal",
		webpage.FormatFraction(s.OnTimeFraction), s.MissedSlots, s.LongestMissRun, s.SlotsWithoutProposal)
	if s.StrideRefusedSlots > 0 {
		addLine("stride", "%d slots were refused without a consensus instance", s.StrideRefusedSlots)
	}
	addLine("decision", "%v; at most %d rounds, %d hops", s.DecisionMs, s.RoundsMax, s.HopsMax)
	for depth := 1; depth <= len(s.KnownMs); depth++ {
		addLine(fmt.Sprint("depth ", depth), "%v", s.KnownMs[strconv.Itoa(depth)])
	}
	addLine("slots", "%s known, %s applied, %s highest; %d dips, %d with a healthy controller counted out",
		webpage.FormatFraction(s.KnownFraction), webpage.FormatFraction(s.AppliedFraction), webpage.FormatFraction(s.HighestFraction), s.SetpointDips, s.HealthyExcludedSlots)
	addLine("action", "%v; %d changes, %d uninformed", s.ActionMs, s.OutputChanges, s.UninformedChanges)
	if s.RequestRises > 0 {
		addLine("shed", "%v; %d rises", s.ShedMs, s.RequestRises)
	}
	if feeders := s.Feeders; feeders != nil {
		if feeders.Rises > 0 {
			addLine("first error", "%v; %d rises", feeders.FirstErrorKilowatts, feeders.Rises)
			addLine("settled", "%v", feeders.SettledErrorKilowatts)
			addLine("settling", "%v", feeders.SettlingMs)
		}
		addLine("breakers", "%d openings, %d closings; longest outage %v; up to %d kW stranded",
			feeders.Openings, feeders.Closings, feeders.LongestOutageMs, feeders.StrandedKilowatts)
	}
	addLine("outputs", "%s valid; differed for %v, longest %v", webpage.FormatFraction(s.ValidFraction), s.OutputMismatchMs.Total, s.OutputMismatchMs.Longest)
	if s.Undisturbed != nil {
		for _, line := range s.Undisturbed.listTextLines(s.OutputChanges, s.RequestRises) {
			addLine("undisturbed", "%s", line)
		}
	}
	addLine("per slot", "%.0f datagrams (max %d), %.1f kB, %.0f calls, of which %.0f offers; busiest link %d datagrams, %d slots over budget",
		s.DatagramsPerSlot.Mean, s.DatagramsPerSlot.Max, s.BytesPerSlot.Mean/1000, s.CallsPerSlot.Mean, s.OffersPerSlot.Mean, s.BusiestLinkDatagrams, s.OverBudgetSlots)
	addLine("counts", "%s exact over all healthy controllers, %s over the survivors", webpage.FormatFraction(s.CountedFraction), webpage.FormatFraction(s.CountedSurvivorsFraction))
	if len(s.LinkClasses) > 1 {
		for _, class := range s.LinkClasses {
			addLine("link", "%d at %g kbit/s, %g+%g ms, budget %d: %s on time, p99.9 %v, %s valid, %.0f B per slot", class.Controllers, class.RateKbitPerSecond,
				class.DelayMs, class.JitterMs, class.BudgetPerSlot, webpage.FormatFraction(class.OnTimeFraction), class.DecisionMs.P999, webpage.FormatFraction(class.ValidFraction), class.BytesPerSlot)
		}
	}
	if recovery := s.Recovery; recovery != (Recovery{}) {
		addLine("recovery", "%d restarts; longest to a decision %v, to live %v; repair to service %v",
			recovery.Restarts, formatLongestWait(recovery.RestartToDecision, recovery.RestartsWithoutDecision),
			formatLongestWait(recovery.RestartToLive, recovery.RestartsWithoutLease), formatLongestWait(recovery.RepairToService, recovery.RepairsWithoutService))
	}
	if len(s.ReplacementSlots) > 0 {
		addLine("committee", "substitutes changed in the slots %v", s.ReplacementSlots)
	}
	for index := range s.Changes {
		addLine(fmt.Sprint("change ", index), "%v", &s.Changes[index])
	}
	if !s.Simulated {
		addLine("host", "%.2f cores, %.1f MB per controller, %d UDP datagrams, %d unexpected exits",
			s.CPUCores, s.MemoryMBPerController, s.UDPDatagramsTotal, s.UnexpectedExits)
	} else if s.CPUCores > 0 {
		addLine("host", "%.2f cores, by the CPU model", s.CPUCores)
	}
	if delay := s.HostDelayMs; delay != nil {
		addLine("host delay", "mean %v, max %v; %d slots late at a controller whose host was on time", delay.Mean, delay.Max, *s.UndelayedLateSlots)
	}
	if steal := s.StealCores; steal != nil {
		addLine("steal time", "mean %.2f cores, worst second %.2f cores", steal.Mean, steal.WorstSecond)
	}
	coverage := s.Coverage
	addLine("checked", "%d decisions, %d marks; slots: %d round bound, %d exact counts, %d read back; %d claims unverifiable",
		coverage.Decisions, coverage.Marks, coverage.RoundBoundSlots, coverage.ExactCountSlots, coverage.ReadBackSlots, coverage.Unverifiable)
	addLine("violations", "%d", s.ViolationCount)
	for _, line := range listViolations(s) {
		fmt.Fprintf(&text, "    %s\n", line)
	}
	headline, evidence := s.describeVerdict()
	addLine("verdict", "%s: %s", headline, evidence)
	_, err := io.WriteString(output, text.String())
	return err
}
