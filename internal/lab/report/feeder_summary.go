package report

import (
	"bufio"
	"fmt"
	"io"
	"slices"
)

// minSettledStepMs is the duration from which an OutputStep counts in a FeederSummary's distributions.
const minSettledStepMs = 2000

// ErrorRange summarizes an error in kW over steps. It is the zero value without any.
type ErrorRange struct {
	Min int64 `json:"min"`
	P50 int64 `json:"p50"`
	P99 int64 `json:"p99"`
	Max int64 `json:"max"`
}

func (r ErrorRange) String() string {
	return fmt.Sprintf("min %+d, p50 %+d, p99 %+d, max %+d kW", r.Min, r.P50, r.P99, r.Max)
}

// FeederSummary is the key feeders of summary.json. docs/results.md defines each key.
type FeederSummary struct {
	Rises                 int          `json:"rises"`
	FirstErrorKilowatts   ErrorRange   `json:"first_error_kw"`
	SettledErrorKilowatts ErrorRange   `json:"settled_error_kw"`
	SettlingMs            Percentiles  `json:"settling_ms"`
	Openings              int64        `json:"openings"`
	Closings              int64        `json:"closings"`
	StrandedKilowatts     int64        `json:"stranded_kw"`
	LongestOutageMs       Milliseconds `json:"longest_outage_ms"`
	// Steps is the content of feeders.csv.
	Steps []OutputStep `json:"-"`
}

// summarizeFeeders ends the last step. It returns nil for a run without feeders.
func (m *meter) summarizeFeeders() *FeederSummary {
	if m.feeders == nil {
		return nil
	}
	m.endOutputStep()
	summary := &FeederSummary{Steps: m.feeders.steps, LongestOutageMs: convertDuration(m.feeders.longestOutage)}
	for _, feeder := range m.feeders.feeders {
		if feeder.openedAt != 0 {
			summary.LongestOutageMs = max(summary.LongestOutageMs, convertDuration(m.now-feeder.openedAt))
		}
	}
	var firstErrors, settledErrors []int64
	var settlingTimes []Milliseconds
	for _, step := range summary.Steps {
		summary.Openings, summary.Closings = summary.Openings+step.OpeningCount, summary.Closings+step.ClosingCount
		switch {
		case step.DurationMs < minSettledStepMs:
		case step.OutputKilowatts == 0:
			summary.StrandedKilowatts = max(summary.StrandedKilowatts, step.SettledErrorKilowatts)
		case step.OutputKilowatts > step.PreviousOutputKilowatts:
			firstErrors = append(firstErrors, step.FirstErrorKilowatts)
			settledErrors = append(settledErrors, step.SettledErrorKilowatts)
			settlingTimes = append(settlingTimes, step.SettlingMs)
		}
	}
	summary.Rises, summary.SettlingMs = len(settlingTimes), computePercentiles(settlingTimes)
	summary.FirstErrorKilowatts = computeErrorRange(firstErrors)
	summary.SettledErrorKilowatts = computeErrorRange(settledErrors)
	return summary
}

// computeErrorRange sorts samples.
func computeErrorRange(samples []int64) ErrorRange {
	if len(samples) == 0 {
		return ErrorRange{}
	}
	slices.Sort(samples)
	return ErrorRange{samples[0], getNearestRank(samples, 500), getNearestRank(samples, 990), getNearestRank(samples, 1000)}
}

func (s *FeederSummary) writeCSV(output io.Writer) error {
	writer := bufio.NewWriter(output)
	fmt.Fprintln(writer, "slot,previous_output_kw,output_kw,duration_ms,first_error_kw,settled_error_kw,"+
		"min_error_kw,max_error_kw,settling_ms,openings,closings")
	for _, step := range s.Steps {
		fmt.Fprintf(writer, "%d,%d,%d,%.3f,%d,%d,%d,%d,%.3f,%d,%d\n",
			step.SlotIndex, step.PreviousOutputKilowatts, step.OutputKilowatts, step.DurationMs,
			step.FirstErrorKilowatts, step.SettledErrorKilowatts, step.MinErrorKilowatts, step.MaxErrorKilowatts,
			step.SettlingMs, step.OpeningCount, step.ClosingCount)
	}
	return writer.Flush()
}
