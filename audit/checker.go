package main

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Limits from the requirements and the documentation.
const (
	decisionDeadline = 150 * time.Millisecond
	shortPauseLimit  = 300 * time.Millisecond
	// clockAllowance is the offset above which a controller is always fenced.
	clockAllowance = 39 * time.Millisecond
	catchUpLimit   = time.Second
	recoveryLimit  = 2 * time.Second
	recoverySlots  = Slot(recoveryLimit / slotLength)
	budgetPerSlot  = 128
	// largeClusterSize is the size from which coordinators have no second role.
	largeClusterSize = 180
	// markLimit is the audit's own bound for a mark that is late, not skipped.
	markLimit = 4 * time.Second
	// slowdownLimit is recoveryLimit, 4 s until a controller measures its rate again, and 4 s until a roster records that.
	slowdownLimit = recoveryLimit + 8*time.Second
)

// levelTimes has the instant at which a process first reported each level of a slot: 0 is the outcome, k is depth k.
type levelTimes [knowledgeDepth + 1]Instant

var noLevels = levelTimes{never, never, never}

type slotRange struct{ first, last Slot }

type interval struct{ start, end Instant }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

// checker indexes a record.
type checker struct {
	*Record
	*Report
	// outcomes has the first known outcome of each slot; checkOutcomes compares all others with it.
	outcomes map[Slot]Outcome
	// levels has, by process index, what a process reported or inherited with its data directory.
	levels                []map[Slot]levelTimes
	processesByController [][]int
	faultsByController    [][]Fault
	absencesByController  [][]Fault
	epochs                []Epoch
	// outages are the periods with more than t controllers down, and faultPeriods those with any fault.
	outages, faultPeriods []interval
	marks                 map[markKey]*markSet
	// outputs has the output that each slot leaves, and appliedAt the first applied event of any controller.
	outputs   map[Slot]int64
	appliedAt map[Slot]Instant
	// actionDelays has the range of action_delay_slots that controllers reported around each slot.
	actionDelays map[Slot]slotRange
	// advances has the same for Status.Advance.
	advances       map[Slot]advanceRange
	longestAdvance time.Duration
	// strides has the range of stride_slots that controllers reported in each slot.
	strides map[Slot]slotRange
	// declaredStride is the stride that the declared links need, or 0.
	declaredStride Slot
	// lastBoundSlots caches the results of getLastBoundSlot.
	lastBoundSlots map[*request]Slot
}

func checkRecord(record *Record) *Report {
	c := &checker{
		Record: record,
		Report: &Report{
			record: record, comparisons: map[Check]int{}, findings: map[Check]map[Slot]*Finding{},
			samples: map[string][]time.Duration{}, totals: map[string]int{},
		},
		lastBoundSlots:        map[*request]Slot{},
		outcomes:              map[Slot]Outcome{},
		processesByController: make([][]int, record.ControllerCount),
		faultsByController:    make([][]Fault, record.ControllerCount),
	}
	c.indexEpochs()
	c.indexProcesses()
	c.indexFaults()
	if !c.verify(recordCompleteCheck, len(record.Errors) == 0) {
		c.addFinding(recordCompleteCheck, getSlot(record.End), "%d errors: %q", len(record.Errors), record.Errors[:min(10, len(record.Errors))])
	}
	c.checkOutcomes()
	c.indexOutputs()
	c.indexActionDelays()
	c.indexStrides()
	c.marks = c.groupMarks()
	c.checkOutputsReachSetpoints()
	requests := c.listRequests()
	standing := c.checkProposals(requests)
	c.checkHolds(standing)
	c.checkOutputOrigins(requests)
	c.checkBounds(requests, standing)
	c.checkShedTime(standing)
	c.checkCommands()
	c.checkAbsentReleases(requests)
	c.checkStrides(requests, standing)
	c.checkChanges()
	c.checkStoredOutcomes()
	c.checkMarks()
	c.checkOutputs()
	c.checkValidReads()
	c.checkOutputRecovery()
	c.checkReplies()
	c.checkQuorums()
	c.checkCounts(standing)
	c.checkSlotTiming()
	c.checkRecovery()
	c.checkSlowdownEnd()
	for _, slot := range c.listSlots() {
		c.addSample("host lag per slot", c.HostLag[slot])
	}
	return c.Report
}

func (c *checker) indexProcesses() {
	for index, process := range c.Processes {
		slices.SortStableFunc(process.Statuses, func(a, b Status) int { return cmp.Compare(a.Received, b.Received) })
		c.processesByController[process.Controller] = append(c.processesByController[process.Controller], index)
		c.levels = append(c.levels, map[Slot]levelTimes{})
		if process.Parent != noProcess {
			c.levels[index] = maps.Clone(c.levels[process.Parent])
		}
		addLevel := func(slot Slot, level int, at Instant) {
			times := c.getLevels(index, slot)
			times[level] = min(times[level], at)
			c.levels[index][slot] = times
		}
		for _, event := range process.Events {
			if event.Type == eventOutcome || event.Type == eventKnown || event.Type == eventCertified {
				addLevel(event.Slot, event.Depth, event.At)
			}
		}
		for _, read := range process.Reads {
			for level := 0; read.Outcome.isKnown() && level <= min(read.Depth, knowledgeDepth); level++ {
				addLevel(read.Slot, level, read.Received)
			}
		}
	}
}

func (c *checker) getLevels(processIndex int, slot Slot) levelTimes {
	if times, found := c.levels[processIndex][slot]; found {
		return times
	}
	return noLevels
}

// getFirstReport returns when any process of controller first reported level of slot.
func (c *checker) getFirstReport(controller int, slot Slot, level int) Instant {
	first := never
	for _, index := range c.processesByController[controller] {
		first = min(first, c.getLevels(index, slot)[level])
	}
	return first
}

func (c *checker) indexFaults() {
	type change struct {
		at                Instant
		controller, delta int
	}
	var changes []change
	for _, fault := range c.Faults {
		c.faultsByController[fault.Controller] = append(c.faultsByController[fault.Controller], fault)
		changes = append(changes, change{fault.Start, fault.Controller, 1}, change{fault.End, fault.Controller, -1})
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	// An outage ends with the last restart or SIGCONT of the batch that leaves at most t controllers down.
	const batchGap = 500 * time.Millisecond
	faultCounts, start := map[int]int{}, never
	for index, change := range changes {
		if len(faultCounts) == 0 {
			c.faultPeriods = append(c.faultPeriods, interval{start: change.at})
		}
		c.faultPeriods[len(c.faultPeriods)-1].end = change.at
		if faultCounts[change.controller] += change.delta; faultCounts[change.controller] == 0 {
			delete(faultCounts, change.controller)
		}
		endsBatch := index+1 == len(changes) || changes[index+1].at-change.at > batchGap
		if len(faultCounts) > c.getEpoch(getSlot(change.at)).MaxFaults {
			start = min(start, change.at)
		} else if endsBatch && start != never {
			c.outages, start = append(c.outages, interval{start, change.at}), never
		}
	}
}

// listSlots returns the slots under load.
func (c *checker) listSlots() []Slot {
	var slots []Slot
	for slot := getSlot(c.Start) + 1; slot <= getSlot(c.End); slot++ {
		slots = append(slots, slot)
	}
	return slots
}

// hasFault reports whether controller has a fault or a planned absence in period. With ignoreShortPauses, pauses up to 300 ms do not count.
func (c *checker) hasFault(controller int, period interval, ignoreShortPauses bool) bool {
	return c.hasInjectedFault(controller, period, ignoreShortPauses) || c.isAbsent(controller, period)
}

func (c *checker) hasInjectedFault(controller int, period interval, ignoreShortPauses bool) bool {
	return slices.ContainsFunc(c.faultsByController[controller], func(fault Fault) bool {
		isIgnored := ignoreShortPauses && fault.Kind == faultPause && fault.End-fault.Start <= shortPauseLimit
		return !isIgnored && period.overlaps(interval{fault.Start, fault.End})
	})
}

// listFaultyControllers leaves out planned absences, which may cost the cluster nothing.
func (c *checker) listFaultyControllers(period interval) []int {
	var controllers []int
	for controller := range c.ControllerCount {
		if c.hasInjectedFault(controller, period, false) {
			controllers = append(controllers, controller)
		}
	}
	return controllers
}

// hasFaultThroughout reports whether one fault of controller, of one of kinds, covers period.
func (c *checker) hasFaultThroughout(controller int, period interval, kinds ...FaultKind) bool {
	return slices.ContainsFunc(c.faultsByController[controller], func(fault Fault) bool {
		return slices.Contains(kinds, fault.Kind) && fault.isInForceThroughout(period)
	})
}

// hasWrongClock reports whether the clock of controller can have had an offset in period.
func (c *checker) hasWrongClock(controller int, period interval) bool {
	return slices.ContainsFunc(c.faultsByController[controller], func(fault Fault) bool {
		return fault.Kind == faultClock && period.overlaps(interval{fault.Start, fault.End})
	})
}

// getClockTolerance returns the error of a controller that follows the committee's time instead of its wrong clock.
func (c *checker) getClockTolerance(controller int, period interval) time.Duration {
	if c.hasWrongClock(controller, period) {
		return clockAllowance
	}
	return 0
}

// hasSlowLink reports whether the link of process is declared slow, or was scheduled as slow within recoveryLimit of at.
func (c *checker) hasSlowLink(process *Process, at Instant) bool {
	first, _ := slices.BinarySearchFunc(process.Statuses, at-recoveryLimit, func(status Status, at Instant) int { return cmp.Compare(status.Received, at) })
	for _, status := range process.Statuses[first:] {
		if status.Received > at+recoveryLimit {
			break
		} else if status.IsSlowed {
			return true
		}
	}
	return slices.Contains(c.SlowControllers, process.Controller)
}

// getRecoveryPeriod returns the period from recoveryLimit before slot until after past its start.
func getRecoveryPeriod(slot Slot, after time.Duration) interval {
	return interval{slot.getStart() - recoveryLimit, slot.getStart() + after}
}

func (c *checker) hasOutage(period interval) bool {
	return slices.ContainsFunc(c.outages, period.overlaps)
}

// isFaultFree reports whether no controller has a fault or its first start in period.
func (c *checker) isFaultFree(period interval) bool {
	return period.start >= c.Start && !slices.ContainsFunc(c.faultPeriods, period.overlaps)
}
