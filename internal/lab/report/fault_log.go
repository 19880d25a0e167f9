package report

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// unexpectedExit stands for a history.KindExited record where a history.Fault is expected.
	unexpectedExit history.Fault = 0
	// episodeSpread is the longest time between the starts of one episode's faults. A launcher signals its targets one by one.
	episodeSpread = 50 * time.Millisecond
)

// faultNames describes a controller with each fault.
var faultNames = [history.FaultLimit]string{
	unexpectedExit: "exited by itself", history.FaultKill: "killed", history.FaultPause: "paused", history.FaultIsolate: "cut off",
	history.FaultPartition: "partitioned", history.FaultClock: "with a wrong clock", history.FaultDisk: "with a disk fault", history.FaultLink: "with a link fault",
	history.FaultPlannedAbsence: "out of service",
}

// faultCounts holds the number of controllers with each fault.
type faultCounts [history.FaultLimit]int32

func (c *faultCounts) keepHigher(other faultCounts) {
	for fault, count := range other {
		c[fault] = max(c[fault], count)
	}
}

// faultEpisode is the faults of one kind and scheduled duration that started together.
type faultEpisode struct {
	fault       history.Fault
	controllers []model.NodeID
	// duration is the scheduled one, or model.Never.
	start, duration time.Duration
	// activeCount counts the faults that have not ended. end is the time of the last that has.
	activeCount int
	end         time.Duration
	// longestRecovery is the longest time from a controller's repair to its next lease, among recoveredCount controllers.
	longestRecovery time.Duration
	recoveredCount  int
}

// faultTarget is the state of one controller in a faultLog.
type faultTarget struct {
	active []*faultEpisode
	// recovering is the episode whose end, at repairedAt, left the controller without a fault. It is nil after the next lease.
	recovering *faultEpisode
	repairedAt time.Duration
	// hitAt is the start of the last fault that affects health.
	hitAt time.Duration
}

// faultLog groups the executed faults into episodes, and measures the recovery from each.
type faultLog struct {
	targets []faultTarget
	// episodes is ascending by start.
	episodes []*faultEpisode
	// peakCounts covers the time since the last takePeakCounts.
	counts, peakCounts faultCounts
}

func (l *faultLog) addRecord(record *history.Record) {
	target := &l.targets[record.Controller]
	switch record.Kind {
	case history.KindFaultStarted:
		l.startFault(record, record.Fault)
	case history.KindExited:
		l.startFault(record, unexpectedExit)
	case history.KindFaultEnded:
		l.endFault(record, record.Fault)
	case history.KindStarted:
		l.endFault(record, history.FaultKill)
		l.endFault(record, unexpectedExit)
	case history.KindLease:
		if episode := target.recovering; episode != nil && record.At >= target.repairedAt {
			episode.longestRecovery = max(episode.longestRecovery, record.At-target.repairedAt)
			episode.recoveredCount++
			target.recovering = nil
		}
	default:
	}
}

func (t *faultTarget) hasFault(fault history.Fault) bool {
	return slices.ContainsFunc(t.active, func(episode *faultEpisode) bool { return episode.fault == fault })
}

func (l *faultLog) startFault(record *history.Record, fault history.Fault) {
	target := &l.targets[record.Controller]
	// A kill replaces an earlier kill, and ends every pause.
	for _, replaced := range []history.Fault{history.FaultKill, history.FaultPause} {
		for fault == history.FaultKill && target.hasFault(replaced) {
			l.endFault(record, replaced)
		}
	}
	if !target.hasFault(fault) {
		l.counts[fault]++
		l.peakCounts.keepHigher(l.counts)
	}
	if fault.AffectsHealth() {
		target.recovering, target.hitAt = nil, record.At
	}
	episode := l.getOrCreateEpisode(record, fault)
	episode.controllers = append(episode.controllers, record.Controller)
	episode.activeCount++
	target.active = append(target.active, episode)
}

func (l *faultLog) getOrCreateEpisode(record *history.Record, fault history.Fault) *faultEpisode {
	duration := model.Never
	if fault != unexpectedExit && record.Until != model.Never {
		duration = (record.Until - record.At).Round(time.Millisecond)
	}
	for _, episode := range slices.Backward(l.episodes) {
		if record.At-episode.start > episodeSpread {
			break
		}
		if episode.fault == fault && episode.duration == duration {
			return episode
		}
	}
	episode := &faultEpisode{fault: fault, start: record.At, duration: duration}
	l.episodes = append(l.episodes, episode)
	return episode
}

func (e *faultEpisode) getScheduledEnd() time.Duration {
	return e.start + min(e.duration, model.Never-e.start)
}

// endFault ends the controller's fault of that kind that was scheduled to end first, if it has one.
func (l *faultLog) endFault(record *history.Record, fault history.Fault) {
	target, endedIndex := &l.targets[record.Controller], -1
	for index, episode := range target.active {
		if episode.fault == fault && (endedIndex < 0 || episode.getScheduledEnd() < target.active[endedIndex].getScheduledEnd()) {
			endedIndex = index
		}
	}
	if endedIndex < 0 {
		return
	}
	episode := target.active[endedIndex]
	episode.activeCount, episode.end = episode.activeCount-1, record.At
	target.active = slices.Delete(target.active, endedIndex, endedIndex+1)
	if !target.hasFault(fault) {
		l.counts[fault]--
	}
	if fault.AffectsHealth() && !slices.ContainsFunc(target.active, func(other *faultEpisode) bool { return other.fault.AffectsHealth() }) {
		target.recovering, target.repairedAt = episode, record.At
	}
}

// takePeakCounts returns the highest counts since the previous call.
func (l *faultLog) takePeakCounts() faultCounts {
	peakCounts := l.peakCounts
	l.peakCounts = l.counts
	return peakCounts
}

// countControllersHit counts the controllers whose last fault that affects health started in [from, until].
func (l *faultLog) countControllersHit(from, until time.Duration) (controllerCount int) {
	for index := range l.targets {
		if hitAt := l.targets[index].hitAt; from <= hitAt && hitAt <= until {
			controllerCount++
		}
	}
	return controllerCount
}
