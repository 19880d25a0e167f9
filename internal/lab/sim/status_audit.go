package sim

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	statusSamplesPerSlot = 4
	// maxStatedDuration exceeds the time for which one event can state a lease or a current output.
	maxStatedDuration = 2 * model.SlotDuration
)

// impliedStatus is the state that a process's events imply. The checker sees only
// events and clients see only the status, so the two must agree.
type impliedStatus struct {
	// Both times are monotonic.
	liveUntil, currentUntil time.Duration
	outputKilowatts         uint32
	// reported is the output of the last EventOutputChanged, if hasReported.
	reported    model.Actuation
	hasReported bool
	// upperBoundUntil ends the time after a clock fault in which the status may be
	// fenced or invalid earlier than the events stated. It may never be so later.
	upperBoundUntil time.Duration
	// hasUnobservedClockChange is true if the clock changed during the current pause.
	hasUnobservedClockChange bool
}

func (c *impliedStatus) addEvent(event *model.Event) {
	switch event.Kind {
	case model.EventLease:
		c.liveUntil = event.Until
	case model.EventFenced:
		c.liveUntil = 0
	case model.EventOutputCurrent:
		c.currentUntil = event.Until
	case model.EventApplied:
		c.outputKilowatts = event.Decision.OutputKilowatts
	case model.EventOutputChanged:
		c.outputKilowatts, c.reported, c.hasReported = event.Output.Kilowatts, event.Output, true
	default:
	}
}

// matchesStatus reports whether the status at a monotonic time is the one that the events imply.
func (c *impliedStatus) matchesStatus(status *model.Status, monotonic time.Duration) bool {
	isExact := monotonic >= c.upperBoundUntil
	isLive := monotonic < c.liveUntil && (isExact || status.Live)
	isValid := isLive && monotonic < c.currentUntil && (isExact || status.Output.Valid)
	return status.Live == isLive && status.Output.Valid == isValid && status.Output.Kilowatts == c.outputKilowatts
}

// hasReportedOutput reports whether an EventOutputChanged has stated the value and the flags of output.
func (c *impliedStatus) hasReportedOutput(output *model.Actuation) bool {
	return c.hasReported && c.reported.GetOutput() == output.GetOutput() && c.reported.Armed == output.Armed && c.reported.Valid == output.Valid
}

// auditStart requires that a new process shows the output from its disk, invalid.
func (s *shard) auditStart(host *controller, stored model.Actuation) {
	if s.observeClock(host); stored.IsOutdated {
		stored.Kilowatts = 0
	}
	if expected := (model.Actuation{Kilowatts: stored.Kilowatts}); !host.process.impliedStatus.hasReportedOutput(&expected) {
		s.failRun("controller=%d starts with the output %+v, expected the stored %d kW, neither armed nor valid", host.id, host.process.impliedStatus.reported, stored.Kilowatts)
	}
}

func (s *simulation) scheduleStatusSamples() {
	for range statusSamplesPerSlot {
		host := &s.controllers[s.mainShard.random.IntN(len(s.controllers))]
		host.shard.queue.push(event{at: s.mainShard.now + s.mainShard.drawDuration(model.SlotDuration), kind: eventStatusSample, controller: host.id})
	}
}

// observeClock lets a running engine see its clocks, as a real controller does before it answers a status request.
func (s *shard) observeClock(host *controller) {
	if running := host.process; running != nil && !running.isPaused {
		running.impliedStatus.hasUnobservedClockChange = false
		running.engine.ObserveClock(host.clock.getInstant(s.now), &s.output)
		s.applyOutput(host)
	}
}

// auditStatus also reads a paused process, whose answer must be right at the first instruction after the pause.
func (s *shard) auditStatus(host *controller) {
	if s.observeClock(host); host.process == nil || host.process.impliedStatus.hasUnobservedClockChange {
		return
	}
	now, implied := host.clock.getInstant(s.now), &host.process.impliedStatus
	status, read := host.process.engine.GetStatus(now), history.Record{Kind: history.KindOutputRead, Controller: host.id}
	read.SetOutput(&status.Output)
	s.addRecord(read)
	s.logGroupRead(host)
	// A flag that lapses during a pause, or early after a clock fault, is reported afterwards with its true time.
	if !host.process.isPaused && now.Monotonic >= implied.upperBoundUntil && !implied.hasReportedOutput(&status.Output) {
		s.failRun("controller=%d: status has output=%+v, but the last reported change was to %+v", host.id, status.Output, implied.reported)
	}
	if !implied.matchesStatus(&status, now.Monotonic) {
		s.failRun("controller=%d (paused=%t): status has live=%t (%s) output=%+v, but at monotonic=%v its events imply live until %v and output=%d kW current until %v",
			host.id, host.process.isPaused, status.Live, status.Reason, status.Output, now.Monotonic, implied.liveUntil, implied.outputKilowatts, implied.currentUntil)
	}
}
