// Package health measures a controller's own link, and keeps what it knows to be wrong with its peers.
package health

import (
	"slices"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/step"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const timerTest step.TimerKind = 0

const (
	// samplesPerMeasurement tests, with different peers, make one measurement. The best of them shows the own link.
	samplesPerMeasurement = 3
	// The periods are in slots: between the tests of a measurement, and of the checks on a link that is as declared or slower.
	testPeriod, urgentTestPeriod = 4, 2
	healthyPeriod, slowPeriod    = 1200, 64
	// confirmationPeriod is the period in slots after a measurement that changed the result.
	confirmationPeriod = 16
	// stalledSlots is how long nothing is decided before that starts a measurement.
	stalledSlots = 10
	// lossMemorySlots is the time constant of the score of lost decisions.
	lossMemorySlots     = 1024
	minLossyScore       = 6
	quantizationDivisor = 5
	// queuedDatagrams is the queue at each end that a test can meet without showing a longer delay.
	queuedDatagrams = 3
	// maxExtraDelay bounds what one link can add to the schedule. A controller on a slower one is counted out.
	maxExtraDelay = 130 * time.Millisecond
	// testBodyBytes is the size of a reply's body without padding.
	testBodyBytes = 4
)

var padding = strings.Repeat(" ", overlay.TypicalPayloadBytes-wire.MinDatagramBytes-testBodyBytes)

// test is one request for a train of replies. Its times are monotonic.
type test struct {
	sequence       uint8
	peer           model.NodeID
	sentAt, lastAt time.Duration
	replyCount     int
	// spacing is the shortest time between two replies: the transmission time on the slower link.
	spacing time.Duration
}

// LinkMeter measures the controller's link when its slots run later than the schedule, and now and then otherwise.
type LinkMeter struct {
	step.Timers
	ctx       *step.Context
	decisions *decisions.Table
	schedule  *schedule.Schedule

	running test
	dueSlot model.Slot
	// samples belong to the measurement in progress.
	samples            []roster.Slowdown
	slowdown           roster.Slowdown
	roundTrip, spacing time.Duration
	isUrgent           bool

	// lateness holds how much later than scheduled the last decisions came, and measuredLateness their least at the last measurement.
	lateness         [3]time.Duration
	measuredLateness time.Duration
	// stalledCount counts the last slots without a decision, and fastRun those whose decision was faster than scheduled.
	stalledCount, fastRun int
	// lossScore is a decaying count of the slots whose decision was lost, and pollRun counts the last polled slots in a row.
	lossScore  float64
	pollRun    int
	polledSlot model.Slot
	isLossy    bool
}

// NewLinkMeter returns a meter that takes the link to be as declared.
func NewLinkMeter(ctx *step.Context, slotSchedule *schedule.Schedule) *LinkMeter {
	return &LinkMeter{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, samples: make([]roster.Slowdown, 0, samplesPerMeasurement)}
}

// GetSlowdown returns how much slower than declared the link was found.
func (m *LinkMeter) GetSlowdown() roster.Slowdown { return m.slowdown }

// IsLossy reports whether the link loses three times as much as declared.
func (m *LinkMeter) IsLossy() bool { return m.isLossy }

// GetStatus returns the declared, scheduled and measured figures.
func (m *LinkMeter) GetStatus() model.LinkStatus {
	members, _ := m.decisions.GetNewestRoster()
	status := model.LinkStatus{
		Declared: m.schedule.Topology.Cluster.GetLink(m.ctx.ID), Scheduled: m.schedule.Topology.GetScheduledLink(m.ctx.ID, members.GetSlowdown(m.ctx.ID)),
		MeasuredRoundTrip: m.roundTrip, MeasuredLossPercent: 100 * m.lossScore / lossMemorySlots,
	}
	if m.spacing > 0 {
		status.MeasuredRateKbitPerSecond = status.Declared.RateKbitPerSecond * float64(status.Declared.GetSerializationTime(overlay.TypicalPayloadBytes)) / float64(m.spacing)
	}
	return status
}

// RequestMeasurement starts a measurement, unless one is running. An urgent one is for a controller that is fenced meanwhile.
func (m *LinkMeter) RequestMeasurement(isUrgent bool) {
	m.isUrgent = m.isUrgent || isUrgent
	if len(m.samples) == 0 && m.running.sentAt == 0 {
		m.dueSlot = min(m.dueSlot, m.ctx.Slot+model.Slot(m.ctx.Random.IntN(m.getTestPeriod())))
	}
}

func (m *LinkMeter) getTestPeriod() int {
	if m.isUrgent {
		return urgentTestPeriod
	}
	return testPeriod
}

// ObserveDecision takes the time by which a decision arrived after its schedule. A lasting rise starts a measurement.
func (m *LinkMeter) ObserveDecision(slot model.Slot, lateness time.Duration) {
	m.lateness[uint64(slot)%uint64(len(m.lateness))] = lateness
	least := slices.Min(m.lateness[:])
	if least > 2*m.measuredLateness+m.schedule.GetTiming().Hop {
		m.measuredLateness = least
		m.RequestMeasurement(false)
	} else if greatest := slices.Max(m.lateness[:]); greatest < m.measuredLateness/2 {
		m.measuredLateness = max(0, greatest)
	}
}

// ObserveTransit takes the time that a decision took from its sender. A link that is
// much faster than scheduled in several slots in a row has recovered, or was measured behind a queue.
func (m *LinkMeter) ObserveTransit(transit time.Duration) {
	if m.fastRun++; m.slowdown.Delay == 0 || transit > m.schedule.GetOwnPath().Delay/3 {
		m.fastRun = 0
	} else if isPowerOfTwoRun(m.fastRun) {
		m.RequestMeasurement(false)
	}
}

// isPowerOfTwoRun holds for the lengths 4, 8, 16 and so on, which keeps a cause that no measurement finds from being measured for ever.
func isPowerOfTwoRun(length int) bool { return length >= 4 && length&(length-1) == 0 }

// ObservePoll records that the controller's parent asked for its acknowledgement of slot. A poll that
// is the first to bring the decision shows a loss. Many polls in a row show a slow way up, which no decision reveals.
func (m *LinkMeter) ObservePoll(slot model.Slot, isFirst bool) {
	if slot <= m.polledSlot {
		return
	}
	if m.pollRun++; slot > m.polledSlot+1 {
		m.pollRun = 1
	}
	if isFirst {
		m.lossScore++
	}
	if m.polledSlot = slot; isPowerOfTwoRun(m.pollRun) {
		m.RequestMeasurement(false)
	}
}

// StartSlot evaluates a test that is over, and schedules one that is due. canSend is false while the controller's time is unknown.
func (m *LinkMeter) StartSlot(canSend bool) {
	threshold := max(minLossyScore, 3*lossMemorySlots*max(m.schedule.GetOwnPath().LossPercent, m.schedule.GetTiming().Core.LossPercent)/100)
	m.lossScore *= 1 - 1.0/lossMemorySlots
	m.isLossy = m.lossScore >= threshold || m.isLossy && m.lossScore >= threshold/2

	if m.dueSlot == 0 || m.dueSlot > m.ctx.Slot+2*healthyPeriod {
		m.dueSlot = m.ctx.Slot + 1 + model.Slot(m.ctx.Random.IntN(healthyPeriod))
	}
	if !canSend {
		return
	}
	if m.stalledCount++; !m.schedule.IsBehind() {
		m.stalledCount = 0
	} else if m.stalledCount%(8*stalledSlots) == stalledSlots {
		m.RequestMeasurement(false)
	}
	if age := m.ctx.Instant.Monotonic - m.running.sentAt; m.running.sentAt != 0 && (m.running.replyCount == wire.MaxTrainLength || age > 3*model.SlotDuration) {
		m.finishTest()
	}
	if m.running.sentAt == 0 && m.ctx.Slot >= m.dueSlot {
		m.SetTimer(timerTest, 0, m.schedule.DrawQuietTime())
	}
}

// HandleTimer starts a test.
func (m *LinkMeter) HandleTimer(step.Timer) {
	started := test{sequence: m.running.sequence + 1, peer: m.schedule.ChooseIdlePeer(), sentAt: m.ctx.Instant.Monotonic, spacing: model.Never}
	if m.ctx.Send(started.peer, budget.CatchUp, &wire.LinkTest{Sequence: started.sequence, ReplyCount: wire.MaxTrainLength, Padding: padding}) {
		m.running, m.dueSlot = started, m.ctx.Slot+model.Slot(m.getTestPeriod())
	}
}

// HandleTest answers a request, or records a reply.
func (m *LinkMeter) HandleTest(from model.NodeID, message *wire.LinkTest) {
	for index := range message.ReplyCount {
		m.ctx.Reply(from, budget.Reply, &wire.LinkTest{Sequence: message.Sequence, Index: index, Padding: padding})
	}
	running, monotonic := &m.running, m.ctx.Instant.Monotonic
	if message.ReplyCount > 0 || running.sentAt == 0 || from != running.peer || message.Sequence != running.sequence {
		return
	}
	if running.replyCount > 0 {
		running.spacing = min(running.spacing, monotonic-running.lastAt)
	}
	running.replyCount, running.lastAt = running.replyCount+1, monotonic
}

// estimateSlowdown compares a test with the declared links of both ends. It returns the round trip of one datagram too.
func (m *LinkMeter) estimateSlowdown(result *test) (slowdown roster.Slowdown, roundTrip time.Duration) {
	own, peer := m.schedule.Topology.GetPath(m.ctx.ID, roster.Slowdown{}), m.schedule.Topology.GetPath(result.peer, roster.Slowdown{})
	spacing := max(own.SerializationDelay, peer.SerializationDelay)
	if result.spacing > spacing*5/4+roster.SerializationUnit {
		slowdown.Serialization, spacing = roster.Quantize(result.spacing-own.SerializationDelay-roster.SerializationUnit/2, roster.SerializationUnit, quantizationDivisor), result.spacing
	}
	roundTrip = result.lastAt - result.sentAt - time.Duration(result.replyCount-1)*min(spacing, result.spacing)
	// A round trip shows the typical delay, and the schedule needs the worst.
	own.SerializationDelay = max(own.SerializationDelay, spacing)
	if excess := roundTrip/2 - own.GetHop(peer); excess > own.GetHop(peer)/4+queuedDatagrams*own.SerializationDelay {
		slowdown.Delay = roster.Quantize(min(excess*4/3, maxExtraDelay), roster.DelayUnit, quantizationDivisor)
	}
	// Jitter spreads the replies too, and an undeclared delay comes with undeclared jitter. Each false change would make every controller rebuild the tree.
	if result.spacing < max(own.Jitter/4, peer.Jitter/4, time.Duration(slowdown.Delay)*roster.DelayUnit/8) {
		slowdown.Serialization = 0
	}
	return slowdown, roundTrip
}

// finishTest ends a measurement at the first sample that confirms a link as declared or as known, and else after samplesPerMeasurement.
func (m *LinkMeter) finishTest() {
	result := m.running
	if m.running.sentAt = 0; result.replyCount < 2 {
		// A controller that is cut off tries less often.
		if m.schedule.IsStalled() {
			m.dueSlot = m.ctx.Slot + 2*testPeriod
		}
		return
	}
	sample, roundTrip := m.estimateSlowdown(&result)
	m.samples, m.roundTrip, m.spacing = append(m.samples, sample), roundTrip, result.spacing
	isConfirmed := len(m.samples) == 1 && !sample.Exceeds(m.slowdown) && !m.slowdown.Exceeds(sample)
	if !isConfirmed && sample != (roster.Slowdown{}) && len(m.samples) < samplesPerMeasurement {
		// The controller keeps its roles until the measurement ends.
		m.isUrgent, m.dueSlot = true, min(m.dueSlot, m.ctx.Slot+1)
		return
	}
	for _, other := range m.samples {
		sample = roster.Slowdown{Delay: min(sample.Delay, other.Delay), Serialization: min(sample.Serialization, other.Serialization)}
	}
	if !isConfirmed {
		m.slowdown = sample
		m.schedule.SetMeasuredSlowdown(sample)
	}
	period := slowPeriod
	// A new slowdown was measured behind the queue that the old schedule caused.
	if !isConfirmed {
		period = confirmationPeriod
	}
	if members, _ := m.decisions.GetNewestRoster(); m.slowdown == (roster.Slowdown{}) && members.GetSlowdown(m.ctx.ID) == m.slowdown {
		period = healthyPeriod
	}
	m.samples, m.isUrgent, m.dueSlot = m.samples[:0], false, m.ctx.Slot+model.Slot(period/2+m.ctx.Random.IntN(period))
}
