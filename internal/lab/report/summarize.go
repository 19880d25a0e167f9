package report

import (
	"slices"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// summarizeRows returns a summary without the check's result and the resources.
func (m *meter) summarizeRows(rows []SlotResult) *Summary {
	summary := &Summary{
		Name: m.header.Name, Seed: m.header.Seed, Simulated: m.header.Simulated, Controllers: m.header.CountControllers(),
		FirstSlot: m.firstSlot, Slots: int64(len(rows)), PlannedSlots: m.header.SlotCount, KnownMs: map[string]Percentiles{},
		Recovery: m.recovery, UnexpectedExits: m.exitCount, ClockToleranceMs: convertDuration(m.header.ClockTolerance),
		DecisionMs: getPercentiles(rows, func(row *SlotResult) (Milliseconds, bool) { return row.DecisionMs, row.hasSample[0] && !row.isImplied }),
		ActionMs: getPercentiles(rows, func(row *SlotResult) (Milliseconds, bool) {
			return row.ActionMs, row.ChangesOutput && row.hasActionSample
		}),
		ShedMs: computePercentiles(m.shed.samples), RequestRises: int64(len(m.shed.samples)),
		LinkClasses:        summarizeLinkClasses(rows, m.links),
		DatagramsPerSlot:   getMeanAndMax(rows, func(row *SlotResult) (int64, bool) { return row.Datagrams, true }),
		BytesPerSlot:       getMeanAndMax(rows, func(row *SlotResult) (int64, bool) { return row.Bytes, true }),
		CallsPerSlot:       getMeanAndMax(rows, func(row *SlotResult) (int64, bool) { return row.Calls, row.hasCounts }),
		OffersPerSlot:      getMeanAndMax(rows, func(row *SlotResult) (int64, bool) { return row.Offers, true }),
		GossipCallsPerSlot: getMeanAndMax(rows, func(row *SlotResult) (int64, bool) { return max(0, row.Calls-row.Offers), row.hasCounts }),
	}
	for depth := 1; depth <= m.header.GetMaxDepth(); depth++ {
		summary.KnownMs[strconv.Itoa(depth)] = getPercentiles(rows, func(row *SlotResult) (Milliseconds, bool) { return row.getKnownLatency(depth), row.hasSample[depth] })
	}
	summary.OutputMismatchMs.Longest = convertDuration(m.outputs.shown.longestMismatch)
	summary.OutputMismatchMs.LongestWithOutput = convertDuration(m.outputs.present.longestMismatch)
	summary.OutputMismatchMs.LongestAtEquipment = convertDuration(m.outputs.equipment.longestMismatch)
	summary.Changes = append(summary.Changes, m.changes...)
	summary.ReplacementSlots = append(summary.ReplacementSlots, m.replacementSlots...)
	summary.Recovery.measureRepairs(rows)
	summary.Feeders = m.summarizeFeeders()
	for index := range rows {
		row := &rows[index]
		summary.OutputMismatchMs.Total += row.MismatchMs
		summary.StrideRefusedSlots += countFlag(row.isImplied)
		summary.SetpointDips += countFlag(row.Dip)
		summary.HealthyExcludedSlots += countFlag(row.HealthyExcluded)
		summary.OverBudgetSlots += countFlag(row.OverBudget)
		summary.OutputChanges += countFlag(row.ChangesOutput)
		summary.UninformedChanges += countFlag(row.ChangesOutput && row.isUninformed)
		summary.RoundsMax, summary.HopsMax = max(summary.RoundsMax, row.Rounds), max(summary.HopsMax, row.Hops)
		summary.BusiestLinkDatagrams = max(summary.BusiestLinkDatagrams, row.BusiestLinkDatagrams)
	}
	if !m.header.Simulated {
		summary.HostDelayMs, summary.StealCores = summarizeHostDelay(rows), summarizeStealTime(rows)
		summary.UndelayedLateSlots = new(countUndelayedLateSlots(rows))
	}
	if m.header.HasHostStalls {
		summary.Undisturbed = summarizeUndisturbed(rows, m.shed.undisturbedSamples)
	}
	summary.setFractions(rows)
	return summary
}

func countFlag(flag bool) int64 {
	if flag {
		return 1
	}
	return 0
}

// setFractions leaves out the slots that are not counted, which neither extend nor end a run of misses.
func (s *Summary) setFractions(rows []SlotResult) {
	var knownCount, appliedCount, highestCount, countedCount, survivorsCount, missRun int64
	var validMs, healthyMs Milliseconds
	for index := range rows {
		row := &rows[index]
		if !row.isCounted() {
			s.SlotsWithoutProposal++
			s.LateSlotsWithoutProposal += countFlag(row.isLate())
			continue
		}
		s.SlotsWithoutHealthyController += countFlag(row.HealthyCount == 0)
		if missRun++; row.OnTime {
			missRun = 0
		}
		s.LongestMissRun = max(s.LongestMissRun, missRun)
		s.MissedSlots += countFlag(!row.OnTime)
		knownCount += countFlag(row.KnownDepth == len(row.KnownMs) || !row.hasSample[len(row.KnownMs)])
		appliedCount += countFlag(row.Applied)
		highestCount += countFlag(row.Highest)
		countedCount += countFlag(row.Counted)
		survivorsCount += countFlag(row.CountedSurvivors)
		validMs += row.ValidMs
		healthyMs += Milliseconds(row.HealthyCount) * convertDuration(model.SlotDuration)
	}
	if slotCount := float64(s.getCountedSlots()); slotCount > 0 {
		s.OnTimeFraction = (slotCount - float64(s.MissedSlots)) / slotCount
		s.KnownFraction = float64(knownCount) / slotCount
		s.AppliedFraction = float64(appliedCount) / slotCount
		s.HighestFraction = float64(highestCount) / slotCount
		s.CountedFraction, s.CountedSurvivorsFraction = float64(countedCount)/slotCount, float64(survivorsCount)/slotCount
		s.ValidFraction = float64(validMs / max(healthyMs, 1))
	}
}

// getPercentiles summarizes the latencies that exist.
func getPercentiles(rows []SlotResult, getLatency func(*SlotResult) (latency Milliseconds, exists bool)) Percentiles {
	var latencies []Milliseconds
	for index := range rows {
		if latency, exists := getLatency(&rows[index]); exists {
			latencies = append(latencies, latency)
		}
	}
	return computePercentiles(latencies)
}

// computePercentiles sorts latencies.
func computePercentiles(latencies []Milliseconds) Percentiles {
	if len(latencies) == 0 {
		return Percentiles{never, never, never, never}
	}
	slices.Sort(latencies)
	getRank := func(perMille int) Milliseconds { return getNearestRank(latencies, perMille) }
	return Percentiles{P50: getRank(500), P99: getRank(990), P999: getRank(999), Max: getRank(1000)}
}

// getNearestRank requires ascending samples, and at least one.
func getNearestRank[Sample any](samples []Sample, perMille int) Sample {
	return samples[(len(samples)*perMille+999)/1000-1]
}

func getMeanAndMax(rows []SlotResult, getValue func(*SlotResult) (value int64, exists bool)) MeanAndMax {
	var total, count, highest int64
	for index := range rows {
		if value, exists := getValue(&rows[index]); exists {
			total, count, highest = total+value, count+1, max(highest, value)
		}
	}
	return MeanAndMax{Mean: float64(total) / float64(max(count, 1)), Max: highest}
}
