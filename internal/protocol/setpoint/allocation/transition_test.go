package allocation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The gateway contract: the three delays sum to less than the breaker timeout.
const (
	tickDuration                                      = 50 * time.Millisecond
	maxPollPeriod, maxTravelTime, maxReportDelay      = 5 * tickDuration, 8 * tickDuration, 5 * tickDuration
	trueKilowatts, generatedRunCount, faultyTickCount = 7000, 600, 2400
)

type transitionFunction = func(model.FeederState, event, conditions) model.FeederState

type queuedReport struct {
	arrival time.Duration
	reading model.FeederReading
}

// trueBreaker is a breaker with its meter and its gateway. Its reports name no command.
type trueBreaker struct {
	isOpen, isTripped, isOpenRequested bool
	// travelEnd is 0 at rest.
	travelEnd, movedAt time.Duration
	// The meter shows the previous position for meterDelay, and offsetKilowatts for an open feeder.
	meterDelay      time.Duration
	offsetKilowatts int32
	meterChanges    []queuedReport
	meterKilowatts  int32

	isLinkDown           bool
	nextPoll, nextReport time.Duration
	reports              []queuedReport
}

// generatedRun drives a real Site with seeded orders and faults, and compares it with a trueBreaker.
type generatedRun struct {
	trueBreaker
	site       *Site
	order      *MeritOrder
	transition transitionFunction
	random     *rand.Rand
	now        time.Duration
	// decision is the newest one. planned is due in the next slot, and applied has set the commands.
	decision, planned, applied Decision
	command                    model.FeederCommand
	isAbsent, isInhibited      bool
	hasFaults                  bool
	// isMovementUnreported is set from an operation by protection or a crew until the site has the position.
	isMovementUnreported bool
	// isTripKnown is set if the site has had the position of a trip before any command to open.
	isTripKnown bool
	// openReportedAt is the last arrival of an open position, and orderKnownAt the first planned slot of the site's order.
	openReportedAt, orderKnownAt time.Duration
	knownOrderSlot               model.Slot
	visitedStates                map[model.FeederState]bool
}

func newGeneratedRun(t *testing.T, seed uint64, transition transitionFunction) *generatedRun {
	random := rand.New(rand.NewPCG(seed, 0))
	r := &generatedRun{
		order: newSiteFixture(t).order, transition: transition, random: random, hasFaults: seed%4 != 0,
		visitedStates: map[model.FeederState]bool{},
	}
	r.meterKilowatts, r.offsetKilowatts = trueKilowatts, []int32{0, -10, largeOffsetKilowatts}[random.IntN(3)]
	r.meterDelay = r.drawDuration(meterLag-maxReportDelay) * time.Duration(random.IntN(2))
	if r.hasFaults && r.offsetKilowatts == largeOffsetKilowatts {
		// A site that has missed a closing cannot tell the lag of such a meter from a light load.
		r.meterDelay = 0
	}
	r.startSite(nil)
	return r
}

func (r *generatedRun) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(1+r.random.IntN(int(limit/tickDuration))) * tickDuration
}

// isDrawn is true once in meanPeriod, on average.
func (r *generatedRun) isDrawn(meanPeriod time.Duration) bool {
	return r.random.IntN(int(meanPeriod/tickDuration)) == 0
}

func (r *generatedRun) startSite(stored []model.OpenFeeder) {
	r.site = newSiteWithOrder(r.order, 0, stored...)
	r.site.rules.getNextState = r.transition
	r.site.TrackCommandReads()
	r.site.SetInhibits(model.FeederInhibits{IsSiteInhibited: r.isInhibited})
	r.planned, r.reports, r.nextReport = Decision{}, nil, r.now
}

func (r *generatedRun) moveBreaker(isOpen bool) {
	r.isOpen, r.travelEnd, r.movedAt, r.nextReport = isOpen, 0, r.now, r.now
	change := queuedReport{arrival: r.now + r.meterDelay, reading: model.FeederReading{Kilowatts: trueKilowatts}}
	if isOpen {
		change.reading.Kilowatts = r.offsetKilowatts
	}
	r.meterChanges = append(r.meterChanges, change)
}

func (r *generatedRun) injectFaults() {
	if r.isDrawn(15 * time.Second) {
		// A failure loses the reports in flight. The gateway reports when it reconnects.
		r.isLinkDown, r.reports, r.nextReport = !r.isLinkDown && r.random.IntN(2) == 0, nil, r.now
	}
	if r.isDrawn(20 * time.Second) {
		r.startSite(r.site.AppendOpenFeeders(nil))
	}
	if r.isDrawn(10 * time.Second) {
		r.isAbsent = !r.isAbsent && r.random.IntN(2) == 0
	}
	if r.isDrawn(10 * time.Second) {
		r.isInhibited = !r.isInhibited && r.random.IntN(3) == 0
		r.site.SetInhibits(model.FeederInhibits{IsSiteInhibited: r.isInhibited})
	}
	switch {
	case r.travelEnd != 0:
	case !r.isOpen && !r.isOpenRequested && r.isDrawn(30*time.Second):
		r.moveBreaker(true)
		r.isTripped, r.isMovementUnreported = true, true
	case r.isOpen && (r.isTripped || r.isInhibited || r.isAbsent) && r.isDrawn(10*time.Second):
		r.closeLocally()
	}
}

func (r *generatedRun) closeLocally() {
	r.moveBreaker(false)
	r.isTripped, r.isTripKnown, r.isOpenRequested, r.isMovementUnreported = false, false, false, true
}

// runEquipment lets a breaker complete each movement before it starts the next. The gateway closes no tripped one.
func (r *generatedRun) runEquipment() {
	if !r.isLinkDown && r.now >= r.nextPoll {
		command := r.site.AppendStatuses(nil, r.now)[0].Command
		r.site.RecordCommandRead(r.now, model.FeederCommandRead{Command: command})
		r.nextPoll = r.now + r.drawDuration(maxPollPeriod)
		if command != commandNone {
			r.isOpenRequested = command == commandOpen
		}
	}
	if r.travelEnd != 0 && r.now >= r.travelEnd {
		r.moveBreaker(!r.isOpen)
	}
	if r.travelEnd == 0 && r.isOpen != r.isOpenRequested && !r.isTripped {
		r.travelEnd = r.now + r.drawDuration(maxTravelTime)
	}
	for len(r.meterChanges) > 0 && r.meterChanges[0].arrival <= r.now {
		r.meterKilowatts, r.meterChanges = r.meterChanges[0].reading.Kilowatts, r.meterChanges[1:]
	}
	if !r.isLinkDown && (r.now >= r.nextReport || r.isDrawn(2*time.Second)) {
		reading := model.FeederReading{Kilowatts: r.meterKilowatts, HasKilowatts: true, Breaker: model.BreakerClosed}
		if r.isOpen {
			reading.Breaker = model.BreakerOpen
		}
		r.reports = append(r.reports, queuedReport{r.now + r.drawDuration(maxReportDelay) - tickDuration, reading})
		r.nextReport = r.now + maxReportPeriod - maxReportDelay
	}
	for ; len(r.reports) > 0 && r.reports[0].arrival <= r.now; r.reports = r.reports[1:] {
		r.deliverReport(r.reports[0].reading)
	}
}

func (r *generatedRun) deliverReport(reading model.FeederReading) {
	if reading.Breaker == model.BreakerOpen {
		r.openReportedAt = r.now
	}
	if r.isMovementUnreported && r.now >= r.movedAt+maxReportDelay {
		r.isMovementUnreported = false
	}
	feeder := &r.site.feeders[0]
	if r.isTripped && reading.Breaker == model.BreakerOpen && feeder.state == model.FeederClosed {
		r.isTripKnown = true
	}
	if err := r.site.RecordReading(r.now, 0, reading); err != nil {
		panic(err)
	}
}

// runSlot applies the previous decision, and plans one with the output and the window of next.
func (r *generatedRun) runSlot(next Decision) {
	next.Slot, next.StartSlot = r.decision.Slot+1, r.decision.StartSlot
	if next.OutputKilowatts == 0 {
		next.StartSlot = 0
	} else if r.decision.OutputKilowatts == 0 {
		next.StartSlot = next.Slot
	}
	r.decision = next
	if r.isAbsent {
		r.site.MarkAbsent()
		r.planned = Decision{}
	} else {
		if r.planned.Slot != 0 {
			r.site.ApplySlot(r.now, r.planned)
			r.applied = r.planned
		}
		r.site.PlanSlot(r.now, next)
		r.planned = next
		if next.StartSlot != r.knownOrderSlot {
			r.knownOrderSlot, r.orderKnownAt = next.StartSlot, r.now
		}
	}
	r.site.ExpireUnreadCommands(r.now, next.OutputKilowatts)
}

// findViolation compares what the site commands and counts with the true equipment.
func (r *generatedRun) findViolation() string {
	report, status := r.site.ComputeReport(r.now), r.site.AppendStatuses(nil, r.now)[0]
	isNewCommand, isSelected := status.Command != r.command, r.applied.Count == inside.Count
	r.command, r.visitedStates[status.State] = status.Command, true
	isOpenAtRest := r.isOpen && r.travelEnd == 0
	isReported := !r.isLinkDown && r.openReportedAt >= r.movedAt+maxReportDelay
	switch {
	case r.isInhibited && status.Command != commandNone:
		return "an inhibited feeder has a command"
	case isNewCommand && status.Command != commandNone && isSelected != (status.Command == commandOpen):
		return "a command contradicts the selection"
	case report.OffKilowatts > 0 && !r.isMovementUnreported && (!isOpenAtRest || !r.isOpenRequested && !r.isTripped):
		return "a breaker counts as off, but is closed or closing"
	case report.OffKilowatts > 0 && r.isTripKnown:
		return "a reported trip counts as off"
	case report.OffKilowatts > 0 && r.openReportedAt+maxReportPeriod < r.orderKnownAt:
		return "a breaker counts as off on a report from an earlier order"
	case report.OffKilowatts > 0 && r.site.feeders[0].preTrip.isMetered && report.OffKilowatts != trueKilowatts:
		return "the off load is not the pre-trip load"
	case isOpenAtRest && isReported && !r.isTripped && report.sumOpenKilowatts() < trueKilowatts:
		return "a breaker that shedding has opened is in no sum"
	case !r.hasFaults && slices.Contains([]model.FeederState{model.FeederSkipped, model.FeederUnconfirmed, model.FeederStranded}, status.State):
		return "a working breaker is replaced"
	}
	return ""
}

// runTicks holds the selection of next, or draws it with faults if that is nil.
func (r *generatedRun) runTicks(tickCount int, next *Decision) string {
	// Short periods interrupt movements, and long ones let the readings go stale.
	meanPeriod := []time.Duration{time.Second, 4 * time.Second, 20 * time.Second}[r.random.IntN(3)]
	drawn := released
	for range tickCount {
		r.now += tickDuration
		if next != nil {
			drawn = *next
		} else if r.isDrawn(meanPeriod) {
			drawn = []Decision{released, outside, inside, inside}[r.random.IntN(4)]
		}
		if next == nil && r.hasFaults {
			r.injectFaults()
		}
		if r.now%model.SlotDuration == 0 {
			r.runSlot(drawn)
		}
		r.runEquipment()
		if violation := r.findViolation(); violation != "" {
			return violation
		}
	}
	return ""
}

// runHistory returns the first violation of a run with faults, a release without faults, and a last order.
func (r *generatedRun) runHistory() string {
	const settlingTickCount = int(5 * time.Second / tickDuration)
	violation := r.runTicks(settlingTickCount, &released)
	if violation == "" {
		violation = r.runTicks(faultyTickCount, nil)
	}
	if r.isTripped {
		r.closeLocally()
	}
	r.isLinkDown, r.isAbsent, r.isInhibited, r.nextReport = false, false, false, r.now
	r.site.SetInhibits(model.FeederInhibits{})
	for _, phase := range []struct {
		decision Decision
		expected model.FeederState
	}{{released, model.FeederClosed}, {inside, model.FeederOff}} {
		if violation == "" {
			violation = r.runTicks(3*settlingTickCount, &phase.decision)
		}
		state := r.site.feeders[0].state
		if violation == "" && (state != phase.expected || r.isOpen != (state == model.FeederOff)) {
			violation = fmt.Sprintf("state=%v with isOpen=%t after the faults, expected %v", state, r.isOpen, phase.expected)
		}
	}
	return violation
}

func TestStateMachineAgreesWithATrueBreaker(t *testing.T) {
	t.Parallel()
	runCounts := map[model.FeederState]int{}
	for seed := range uint64(generatedRunCount) {
		run := newGeneratedRun(t, seed, getNextState)
		if violation := run.runHistory(); violation != "" {
			t.Fatalf("seed=%d time=%v: %s\nfeeder=%+v\nbreaker=%+v", seed, run.now, violation, run.site.feeders[0], run.trueBreaker)
		}
		for state := range run.visitedStates {
			runCounts[state]++
		}
	}
	for state := range model.FeederStranded + 1 {
		if runCounts[state] < generatedRunCount/10 {
			t.Errorf("state=%v occurs in %d runs, expected at least %d", state, runCounts[state], generatedRunCount/10)
		}
	}
}

func TestWeakenedStateMachinesFail(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct {
		state model.FeederState
		input event
		next  model.FeederState
	}{
		"deselection interrupts opening":     {model.FeederOpening, eventDeselected, model.FeederClosing},
		"selection interrupts closing":       {model.FeederClosing, eventSelected, model.FeederOpening},
		"timeout confirms opening":           {model.FeederOpening, eventTimeout, model.FeederOff},
		"timeout confirms closing":           {model.FeederClosing, eventTimeout, model.FeederClosed},
		"selection opens a stranded feeder":  {model.FeederStranded, eventSelected, model.FeederOpening},
		"closed position is ignored":         {model.FeederOff, eventClosedReported, model.FeederOff},
		"trip is ignored":                    {model.FeederClosed, eventOpenReported, model.FeederClosed},
		"missed end of an order is ignored":  {model.FeederUnverified, eventOrderReplaced, model.FeederUnverified},
		"stranded feeder is never forgotten": {model.FeederStranded, eventClosedReported, model.FeederStranded},
	} {
		weakened := func(state model.FeederState, input event, c conditions) model.FeederState {
			if state == variant.state && input == variant.input && c.isControllable {
				return variant.next
			}
			return getNextState(state, input, c)
		}
		violation := ""
		for seed := uint64(0); seed < generatedRunCount && violation == ""; seed++ {
			violation = newGeneratedRun(t, seed, weakened).runHistory()
		}
		if t.Logf("%s: %s", name, violation); violation == "" {
			t.Errorf("variant=%q passes %d runs, expected a violation", name, generatedRunCount)
		}
	}
}
