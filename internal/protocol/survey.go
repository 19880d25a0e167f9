package protocol

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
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
	// maxSearchProbes bounds the acceptors that a controller without a floor tries in a row.
	maxSearchProbes = 4
	// heldProbeTimeout is how long a controller waits for the result after an acceptor has confirmed its probe.
	heldProbeTimeout = 2 * model.SlotDuration
	// oddTimestampLimit is how many implausible timestamps in a row start a survey.
	oddTimestampLimit = 3
	// maxSurveyBackoff is the longest wait after a result that did not verify the clock.
	maxSurveyBackoff = 16
)

type surveyState struct {
	frame     clock.Frame
	tokenSalt uint64
	// startedAt is the monotonic time of this run's first call, and dueAt that of the next survey.
	startedAt, dueAt  time.Duration
	unverifiedCount   int
	oddTimestampCount int
	// searchProbeCount counts the unanswered probes of the search in progress.
	searchProbeCount int
	read             committeeRead
}

// surveyResult is what a quorum of the committee holds.
type surveyResult struct {
	frame           clock.Frame
	hasHorizon      bool
	horizon, origin model.Slot
}

func (e *Engine) scheduleSurvey() {
	survey := &e.survey
	if survey.startedAt == 0 {
		survey.startedAt = e.instant.Monotonic
	}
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
			e.addWaiter(waiter{id: e.id, arrivedAt: monotonic, requestsFloor: !e.guard.HasFloor()})
		}
		e.probeCommittee()
	} else if isDue {
		e.probeAcceptor()
	}
}

// probeAcceptor asks one acceptor for the committee's result. Nearly half of them
// may be down, so a controller without a floor tries the next until one confirms the probe.
func (e *Engine) probeAcceptor() {
	survey, cluster := &e.survey, &e.topology.Cluster
	e.sendCall(e.chooseAcceptor(), budget.Probe, &wire.Probe{Token: e.createToken(), ForCommittee: true, RequestsFloor: !e.guard.HasFloor()})
	if survey.searchProbeCount++; !e.guard.HasFloor() && survey.searchProbeCount < e.getSearchProbeLimit() {
		e.setTimer(timerSurvey, 0, e.now+2*e.timing.RoundTrip)
		return
	}
	// Retries are slow enough that one probe from each controller takes a quarter of an acceptor's budget.
	period := model.Slot(4 * cluster.GetSize() / (len(e.topology.Committee) * cluster.Link.BudgetPerSlot)).GetStart()
	survey.searchProbeCount, survey.dueAt = 0, e.instant.Monotonic+period+e.drawDuration(period+1)
}

// getSearchProbeLimit returns how many acceptors a search may try. If none
// answers, all searches together take at most half of an acceptor's budget.
func (e *Engine) getSearchProbeLimit() int {
	cluster := &e.topology.Cluster
	return min(maxSearchProbes, len(e.topology.Committee)*cluster.Link.BudgetPerSlot/(2*cluster.GetSize()))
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
		return
	}
	isLasting := false
	if reply.HasClock {
		frame := clock.Frame{Interval: interval, Measured: true, UpdatedAt: sentAt, ExpiresAt: sentAt + reply.Hold + min(reply.Validity, clock.Validity)}
		isLasting = e.adoptSurvey(surveyResult{frame: frame, hasHorizon: reply.HasHorizon, horizon: reply.Horizon, origin: reply.Origin})
	}
	if !e.guard.HasFloor() && !reply.HasHorizon {
		// The acceptor is up, and holds the probe until its read is complete.
		e.survey.searchProbeCount, e.survey.dueAt = 0, max(e.survey.dueAt, sentAt+heldProbeTimeout)
	} else if reply.HasClock {
		e.finishSurvey(isLasting)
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
		// Three guards: the quorum's horizon, this disk's horizon, and the clock at the start.
		startSlot := model.GetSlot(e.instant.Monotonic + frame.GetInterval(e.instant.Monotonic).High - e.getMinUptime() + 3*bound)
		e.guard.SetFloor(max(result.horizon, e.disk.horizon, startSlot))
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

// getMinUptime returns the least time that has passed on the committee's clocks since this run started.
func (e *Engine) getMinUptime() time.Duration {
	uptime := e.instant.Monotonic - e.survey.startedAt
	return uptime - clock.GetDrift(uptime)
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
