package main

import (
	"slices"
)

type markKey struct {
	slot  Slot
	depth int
}

type mark struct {
	at         Instant
	controller int
}

// markSet has the marks of one slot and depth.
type markSet struct {
	// instants has the time of each known or certified event, in ascending order.
	instants []Instant
	// earliest has the first mark with each excluded list. Knowledge only grows, so it implies the later ones.
	earliest map[int]mark
	// earliestUnnamed has the first action mark with each missing count.
	earliestUnnamed map[int]mark
}

func (c *checker) groupMarks() map[markKey]*markSet {
	sets := map[markKey]*markSet{}
	getSet := func(key markKey) *markSet {
		if sets[key] == nil {
			sets[key] = &markSet{earliest: map[int]mark{}, earliestUnnamed: map[int]mark{}}
		}
		return sets[key]
	}
	for _, process := range c.Processes {
		for _, event := range process.Events {
			if event.Type != eventKnown && event.Type != eventCertified {
				continue
			}
			set, made := getSet(markKey{event.Slot, event.Depth}), mark{event.At, process.Controller}
			set.instants = append(set.instants, event.At)
			if event.Type == eventKnown {
				keepEarliestMark(set.earliest, event.Excluded, made)
			} else {
				keepEarliestMark(set.earliestUnnamed, event.MissingCount, made)
			}
		}
		for _, read := range process.Reads {
			if read.Depth == 0 {
				continue
			}
			set, made := getSet(markKey{read.Slot, min(read.Depth, knowledgeDepth)}), mark{read.Received, process.Controller}
			if read.MissingCount == nil {
				keepEarliestMark(set.earliest, read.Excluded, made)
			} else {
				keepEarliestMark(set.earliestUnnamed, *read.MissingCount, made)
			}
		}
	}
	for _, set := range sets {
		slices.Sort(set.instants)
	}
	return sets
}

func keepEarliestMark(marks map[int]mark, key int, added mark) {
	if previous, found := marks[key]; !found || added.at < previous.at {
		marks[key] = added
	}
}

// checkMarks checks promise 4 against both the excluded lists and the controllers' own live and fenced events.
func (c *checker) checkMarks() {
	liveIntervals := make([][]interval, len(c.Processes))
	for index, process := range c.Processes {
		liveIntervals[index] = listLiveIntervals(process)
	}
	for key, set := range c.marks {
		for excluded, earliest := range set.earliest {
			c.checkIncluded(key, earliest, c.ExcludedLists[excluded])
			c.checkExcluded(key, earliest, c.ExcludedLists[excluded], set.instants)
		}
		for missingCount, earliest := range set.earliestUnnamed {
			c.checkMissingCount(key, earliest, missingCount)
		}
		for index, intervals := range liveIntervals {
			c.checkLiveProcess(key, set.instants, index, intervals)
		}
	}
}

func (c *checker) checkIncluded(key markKey, made mark, excluded []int) {
	for controller := range c.ControllerCount {
		if slices.Contains(excluded, controller) || !c.getEpoch(key.slot).isMember(controller) {
			continue
		}
		reported := c.getFirstReport(controller, key.slot, key.depth-1)
		if reported > made.at && c.mayHaveLostEvent(controller, key.slot, made.at) {
			c.totals["mark comparisons skipped because a kill truncated the event stream"]++
		} else if !c.verify(markIncludedCheck, reported <= made.at) {
			c.addFinding(markIncludedCheck, key.slot, "controller %d marked depth %d at %s without excluding controller %d, which reported level %d later by %s",
				made.controller, key.depth, formatTime(made.at), controller, key.depth-1, formatDuration(reported-made.at))
		}
	}
}

// checkMissingCount checks that an action mark counts every member that lacked the decision, and at most max_excluded.
func (c *checker) checkMissingCount(key markKey, made mark, missingCount int) {
	if !c.verify(maxExcludedCheck, missingCount <= c.getMaxExcluded()) {
		c.addFinding(maxExcludedCheck, key.slot, "controller %d marked it with %d controllers missing, expected at most %d",
			made.controller, missingCount, c.getMaxExcluded())
	}
	var uninformed []int
	period := interval{key.slot.getStart() - recoveryLimit, made.at}
	for controller := range c.ControllerCount {
		// A site that joins or leaves is not counted.
		isCounted := c.getEpoch(key.slot).isMember(controller) && !c.isAbsent(controller, period, absenceJoining, absenceRemoval)
		if isCounted && c.getFirstReport(controller, key.slot, 0) > made.at && !c.mayHaveLostEvent(controller, key.slot, made.at) {
			uninformed = append(uninformed, controller)
		}
	}
	if !c.verify(markIncludedCheck, len(uninformed) <= missingCount) {
		c.addFinding(markIncludedCheck, key.slot, "controller %d marked it at %s with %d controllers missing, but %v lacked the decision",
			made.controller, formatTime(made.at), missingCount, uninformed)
	}
}

// mayHaveLostEvent reports whether a process of controller may have been killed with an unsent event about slot from
// before deadline. Events are sent in order, so such an event would follow the last one that arrived.
func (c *checker) mayHaveLostEvent(controller int, slot Slot, deadline Instant) bool {
	return slices.ContainsFunc(c.processesByController[controller], func(index int) bool {
		process := c.Processes[index]
		return process.Exited != never && process.Exited >= slot.getStart() && process.getLastEventTime() <= deadline
	})
}

// checkExcluded checks the size of an excluded list, and that it has no controller that was only paused for 300 ms.
func (c *checker) checkExcluded(key markKey, made mark, excluded []int, eventInstants []Instant) {
	limit := c.getMaxExcluded()
	_, isEvent := slices.BinarySearch(eventInstants, made.at)
	if !isEvent {
		return // A read has the union of the lists of all depths.
	}
	period := interval{key.slot.getStart() - recoveryLimit, made.at}
	// A site that joins or leaves does not count toward max_excluded.
	excluded = slices.DeleteFunc(slices.Clone(excluded), func(controller int) bool { return c.isAbsent(controller, period, absenceJoining, absenceRemoval) })
	if !c.verify(maxExcludedCheck, len(excluded) <= limit) {
		c.addFinding(maxExcludedCheck, key.slot, "controller %d excluded %d controllers, expected at most %d", made.controller, len(excluded), limit)
	}
	if period.start < c.Start {
		return
	}
	unexpected := slices.DeleteFunc(slices.Clone(excluded), func(controller int) bool {
		// A controller that restarted without a quorum is down until it is first live, which repair-time limits.
		restarted := c.findRestartInOutage(controller, made.at)
		hasBeenLive := func(event Event) bool { return event.Type == eventLive && event.At < made.at }
		return c.hasFault(controller, period, true) || restarted != nil && !slices.ContainsFunc(restarted.Events, hasBeenLive)
	})
	if !c.verify(healthyIncludedCheck, len(unexpected) == 0) {
		c.addFinding(healthyIncludedCheck, key.slot, "the depth %d mark at %s excluded %d controllers without a fault over 300 ms, such as %d with faults %s",
			key.depth, formatTime(made.at), len(unexpected), unexpected[0], c.formatFaults(unexpected[0], period))
	}
}

func (c *checker) formatFaults(controller int, period interval) []string {
	var faults []string
	for _, fault := range c.faultsByController[controller] {
		if period.overlaps(interval{fault.Start, fault.End}) {
			faults = append(faults, formatTime(fault.Start)+" for "+formatDuration(fault.End-fault.Start))
		}
	}
	return faults
}

func listLiveIntervals(process *Process) []interval {
	var intervals []interval
	start := never
	for _, event := range process.Events {
		if event.Type == eventLive {
			start = min(start, event.At)
		} else if event.Type == eventFenced && start != never {
			intervals, start = append(intervals, interval{start, event.At}), never
		}
	}
	if start != never {
		// After its last event, a killed process may have been fenced or have reached a level without sending that event.
		end := never
		if process.Killed != never {
			end = process.Events[len(process.Events)-1].At
		}
		intervals = append(intervals, interval{start, end})
	}
	return intervals
}

// checkLiveProcess looks for a mark that was made while the process was live and lacked the level below.
func (c *checker) checkLiveProcess(key markKey, instants []Instant, processIndex int, intervals []interval) {
	for _, live := range intervals {
		first, _ := slices.BinarySearch(instants, live.start)
		if first == len(instants) || instants[first] >= live.end {
			continue
		}
		process := c.Processes[processIndex]
		reported := c.getLevels(processIndex, key.slot)[key.depth-1]
		if !c.verify(markLiveCheck, reported <= instants[first]) {
			c.addFinding(markLiveCheck, key.slot, "depth %d was marked at %s; controller %d (%s disk, started %s) was live from %s for %s, and reported level %d later by %s",
				key.depth, formatTime(instants[first]), process.Controller, process.Disk, formatTime(process.Started), formatTime(live.start),
				formatDuration(live.end-live.start), key.depth-1, formatDuration(reported-instants[first]))
		}
	}
}
