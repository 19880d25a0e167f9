package protocol

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// A survey verifies the clock and, once after each start, reads the horizon. An
// acceptor asks the whole committee (committee_read.go). Any other controller
// asks one acceptor, so that a mass restart fits the committee's budget.
const (
	// probeTimeout is the longest round trip of a probe, including the time for which it is held.
	probeTimeout = 3 * time.Second
	// refreshSpread keeps controllers that started together from renewing together.
	refreshSpread = 10 * time.Second
	// dependentSlack is what an acceptor leaves of the clock error bound for a slow round trip to it.
	dependentSlack = 4 * time.Millisecond
	// retryProbeCount is how many acceptors a controller without a floor asks when its first probe went unanswered.
	retryProbeCount = 5
	// oddTimestampLimit is how many implausible timestamps in a row start a survey.
	oddTimestampLimit = 3
	// maxSurveyBackoff is the longest wait after a result that did not verify the clock.
	maxSurveyBackoff = 16
)

type surveyState struct {
	frame     clock.Frame
	tokenSalt uint64
	// dueAt is the monotonic time of the next survey.
	dueAt             time.Duration
	unverifiedCount   int
	oddTimestampCount int
	probeCount        int
	read              committeeRead
}

// surveyResult is what a quorum of the committee holds.
type surveyResult struct {
	frame           clock.Frame
	hasHorizon      bool
	horizon, origin model.Slot
}

func (e *Engine) scheduleSurvey() {
	survey := &e.survey
	if survey.frame.Measured && survey.unverifiedCount == 0 && !e.isClockVerified() {
		survey.dueAt = min(survey.dueAt, e.instant.Monotonic)
	}
	if e.instant.Monotonic < survey.dueAt && len(survey.read.waiters) == 0 {
		return
	}
	if e.isBusyRoot(e.id) && e.isClockVerified() && len(survey.read.waiters) == 0 {
		return
	}
	// A controller that already runs leaves the decision's part of the slot alone.
	if e.guard.HasFloor() && len(survey.read.waiters) == 0 {
		e.setTimer(timerSurvey, 0, e.drawQuietTime())
	} else {
		e.setTimer(timerSurvey, 0, e.now+e.drawDuration(e.timing.RoundTrip))
	}
}

// isBusyRoot reports whether id has a duty in this slot that leaves its link no room for a read of the committee.
func (e *Engine) isBusyRoot(id model.NodeID) bool {
	return 3*len(e.topology.Committee) > e.topology.Cluster.Link.BudgetPerSlot && e.getRoundLayout(e.slot).HasRootDuty(id)
}

// observeTimestamp brings the survey forward when decisions keep arriving before
// they were sent, or long after. That exposes an oscillator that drifts far
// more than assumed, which the local clocks alone cannot show.
func (e *Engine) observeTimestamp(sentAt time.Duration) {
	survey, tolerance := &e.survey, e.timing.ClockError/2
	age := survey.frame.EstimateTime(e.instant) - sentAt
	if !survey.frame.Measured || age > -tolerance && age < e.timing.RoundTrip+tolerance {
		survey.oddTimestampCount = 0
	} else if survey.oddTimestampCount++; survey.oddTimestampCount >= oddTimestampLimit {
		survey.oddTimestampCount, survey.dueAt = 0, min(survey.dueAt, survey.frame.UpdatedAt+time.Second)
	}
}

// drawQuietTime returns a time in this slot for background traffic, after the decision if possible.
func (e *Engine) drawQuietTime() time.Duration {
	start := min(e.timing.Pull+e.timing.RoundTrip, model.SlotDuration*3/4)
	return e.slot.GetStart() + start + e.drawDuration((model.SlotDuration-start)/2)
}

func (e *Engine) runSurvey() {
	// The next survey is due just when the previous read times out, which must be dropped first.
	e.serveWaiters()
	survey, monotonic := &e.survey, e.instant.Monotonic
	isDue := monotonic >= survey.dueAt
	if e.acceptor != nil {
		if isDue {
			survey.dueAt = monotonic + probeTimeout
			e.addWaiter(waiter{id: e.id, arrivedAt: monotonic, wantsFloor: !e.guard.HasFloor()})
		}
		e.probeCommittee()
	} else if isDue {
		// Retries are slow enough that all controllers together take a quarter of an acceptor's budget.
		cluster := &e.topology.Cluster
		periodSlots := model.Slot(4 * cluster.GetSize() / (len(e.topology.Committee) * cluster.Link.BudgetPerSlot))
		survey.dueAt = monotonic + periodSlots.GetStart() + e.drawDuration(periodSlots.GetStart()+1)
		acceptors := []model.NodeID{e.chooseAcceptor()}
		// Nearly half of the acceptors may be down. Once decisions show that the rest work, more probes are worth it.
		if survey.probeCount++; survey.probeCount > 1 && !e.guard.HasFloor() && e.slots.newestDecided != 0 {
			for len(acceptors) < retryProbeCount {
				acceptors = append(acceptors, e.chooseAcceptor())
			}
		}
		e.sendToAll(roster.NewSet(acceptors), budget.Probe, &wire.Probe{Token: e.createToken(), ForCommittee: true, WantsFloor: !e.guard.HasFloor()})
	}
}

// createToken encodes the send time, so that a reply proves a round trip within this run.
func (e *Engine) createToken() uint64 { return e.survey.tokenSalt + uint64(e.instant.Monotonic) }

func (e *Engine) handleProbeReply(from model.NodeID, reply *wire.ProbeReply) {
	monotonic, sentAt := e.instant.Monotonic, time.Duration(reply.Token-e.survey.tokenSalt)
	if sentAt < monotonic-probeTimeout || sentAt > monotonic-reply.Hold {
		e.transport.counters.ReplayedDatagrams++
		return
	}
	// The wire rounds Time and Width down to microseconds.
	interval := clock.Measure(clock.Interval{Low: reply.Time, High: reply.Time + reply.Width + 2*time.Microsecond}, sentAt+reply.Hold, monotonic)
	if e.acceptor != nil {
		e.recordSample(from, sample{sentAt: sentAt, hasClock: reply.HasClock, interval: interval, horizon: reply.Horizon, origin: reply.Origin})
	} else if reply.HasClock {
		frame := clock.Frame{Interval: interval, Measured: true, UpdatedAt: sentAt, ExpiresAt: sentAt + reply.Hold + min(reply.Validity, clock.Validity)}
		e.finishSurvey(e.adoptSurvey(surveyResult{frame: frame, hasHorizon: reply.HasHorizon, horizon: reply.Horizon, origin: reply.Origin}))
	}
}

// adoptSurvey takes over a result, and reports whether it verifies the clock until it expires.
func (e *Engine) adoptSurvey(result surveyResult) bool {
	frame, bound := &result.frame, e.timing.ClockError
	if frame.GetWidth() > model.SlotDuration+2*e.timing.RoundTrip {
		return false
	}
	margin := clock.GetDrift(frame.ExpiresAt - e.instant.Monotonic)
	if e.acceptor != nil && len(e.topology.Committee) < e.topology.Cluster.GetSize() {
		// The controllers that rely on this frame widen it by their own round trip.
		margin += e.timing.Hop + dependentSlack
	}
	isLasting := frame.Verifies(e.instant, bound-margin)
	// One slow round trip does not replace a frame that verifies the clock for longer, unless it contradicts it.
	if !e.isClockVerified() || !frame.Contains(e.survey.frame.GetMiddle()) || frame.GetVerifiedUntil(e.instant, bound) > e.survey.frame.GetVerifiedUntil(e.instant, bound) {
		e.survey.frame = *frame
	}
	if result.hasHorizon && !e.guard.HasFloor() {
		// Three guards: the quorum's horizon, this disk's horizon, and the clock.
		presentSlot := model.GetSlot(e.instant.Monotonic + frame.High + 3*bound)
		e.guard.SetFloor(max(result.horizon, e.disk.horizon, presentSlot))
		e.trackOpenVotes()
	}
	if result.origin != 0 {
		e.extendHistory(result.origin)
	}
	// Adopting a frame can change the protocol's time.
	e.beginCall(e.instant, e.output)
	e.renewLease()
	return isLasting
}

// finishSurvey schedules the next survey.
func (e *Engine) finishSurvey(isLasting bool) {
	survey, monotonic := &e.survey, e.instant.Monotonic
	switch {
	case !e.guard.HasFloor():
		survey.dueAt = min(survey.dueAt, monotonic+model.SlotDuration)
	case isLasting:
		// Acceptors renew first, so that what they pass on has validity left.
		margin := clock.Validity - clock.RefreshAge
		if e.acceptor == nil {
			margin /= 3
		}
		survey.unverifiedCount, survey.dueAt = 0, max(monotonic+time.Second, survey.frame.ExpiresAt-margin-e.drawDuration(refreshSpread))
	default:
		survey.dueAt = monotonic + model.Slot(min(survey.unverifiedCount/2, maxSurveyBackoff)).GetStart()
		survey.unverifiedCount++
	}
}
