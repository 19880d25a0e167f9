// Package protocol joins consensus, gossip, leases and recovery into one pure
// state machine. Time, datagrams and sync completions go in; datagrams, writes
// and events come out. The real node and the simulator drive the same Engine.
//
// Every message and timer enters through dispatch.go. One slot then passes
// through these files in order:
//
//   - collect.go takes the proposals up the tree;
//   - coordinate.go and selection.go propose the highest in round 1;
//   - accept.go votes;
//   - coordinate.go counts the votes in round 2;
//   - spread.go records the decision, and passes it down the tree;
//   - acknowledge.go and certify.go prove that everyone has it;
//   - marks.go marks the slot, and actuation.go changes the output.
package protocol

import (
	"math/rand/v2"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// Config holds what an Engine needs to start.
type Config struct {
	ID model.NodeID
	// Topology may be shared by engines that run on one goroutine.
	Topology      *overlay.Topology
	Authenticator wire.Authenticator
	History       model.History
	// Horizon and Votes come from the vote log.
	Horizon model.Slot
	Votes   []model.Vote
	// LastOutput is the output before the start. It is shown, flagged invalid, until a slot is applied.
	LastOutput model.Actuation
	// Seed must be random, and different at each start.
	Seed uint64
}

// Engine is one controller. It is not safe for concurrent use.
type Engine struct {
	id       model.NodeID
	topology *overlay.Topology
	timing   *overlay.Timing
	history  model.History
	random   *rand.Rand

	// instant, now and output belong to the call in progress. now is the protocol's time.
	instant model.Instant
	now     time.Duration
	output  *Effects
	slot    model.Slot
	timers  []timer

	guard consensus.Guard
	// acceptor is nil outside the committee.
	acceptor *consensus.Acceptor

	transport transportState
	disk      diskState
	slots     slotWindow
	rosters   rosterState
	proposal  proposalState
	gossip    gossipState
	lease     leaseState
	actuation actuationState
	survey    surveyState
	catchUp   catchUpState
	closing   closingState
	link      linkState
	problems  problemState
}

// NewEngine returns an engine whose first timer is due at once.
func NewEngine(config Config, now model.Instant) *Engine {
	topology := config.Topology
	cluster, timing := &topology.Cluster, &topology.Timing
	e := &Engine{
		id:       config.ID,
		topology: topology,
		timing:   timing,
		history:  config.History,
		random:   rand.New(rand.NewPCG(config.Seed, uint64(config.ID))),
		instant:  now,
		now:      now.Wall,
		transport: transportState{
			endpoint: wire.NewEndpoint(config.ID, cluster.GetSize(), config.Authenticator, now.Monotonic, timing.ClockError),
			governor: budget.NewGovernor(cluster.Link.BudgetPerSlot),
		},
		disk:    diskState{horizon: config.Horizon},
		rosters: rosterState{newest: &initialRoster},
		lease:   leaseState{rules: knowledge.LeaseRules{Duration: timing.Lease, Chain: timing.LeaseChain, ClockError: timing.ClockError}},
	}
	e.survey = surveyState{tokenSalt: e.random.Uint64(), dueAt: now.Monotonic}
	if timing.CertificateLag > 0 {
		e.gossip.deferredCount = maxDeferredCertificates
	}
	if topology.IsAcceptor(e.id) {
		e.acceptor = consensus.NewAcceptor(cluster.FirstRoundCoordinators, config.Votes)
	}
	return e
}

// HandleDatagram processes one UDP payload, and does not retain it. It returns the sender of an authentic, fresh datagram.
func (e *Engine) HandleDatagram(now model.Instant, payload []byte, output *Effects) (sender model.NodeID, isAuthentic bool) {
	e.beginCall(now, output)
	sender, isAuthentic = e.receive(payload)
	e.deliverLoopback()
	return sender, isAuthentic
}

// HandleTimer runs the timers that are due. It may be called at any time. After
// a pause, the caller hands over the queued datagrams first.
func (e *Engine) HandleTimer(now model.Instant, output *Effects) {
	e.beginCall(now, output)
	for due, found := e.popDueTimer(); found; due, found = e.popDueTimer() {
		e.runTimer(due)
		e.deliverLoopback()
	}
}

// ObserveClock crosses a slot boundary that has passed, and runs no other timer.
// It precedes each read, so that the output changes at the boundary itself.
func (e *Engine) ObserveClock(now model.Instant, output *Effects) { e.beginCall(now, output) }

// getProtocolTime returns the wall clock, or the committee's time if the wall
// clock is proven wrong. So a controller with a bad clock is fenced, but still
// learns, relays and votes on schedule.
func (e *Engine) getProtocolTime(now model.Instant) time.Duration {
	if frame := &e.survey.frame; frame.Refutes(now, e.timing.ClockError) {
		return frame.EstimateTime(now)
	}
	return now.Wall
}

func (e *Engine) beginCall(now model.Instant, output *Effects) {
	previous, elapsed := e.now, now.Monotonic-e.instant.Monotonic
	e.instant, e.now, e.output = now, e.getProtocolTime(now), output
	slot, step := model.GetSlot(e.now), (e.now - previous - elapsed).Abs()
	// A small step back across a boundary leaves the slot as it is.
	hasGoneBack := slot < e.slot-1
	if hasGoneBack {
		e.guard.ExcludeThrough(e.slot + 1)
	}
	if e.slot == 0 || hasGoneBack || step > model.SlotDuration {
		e.timers = e.timers[:0]
		// The window can hold counts from a time that was wrong.
		e.transport.exactFrom = min(max(e.transport.exactFrom, e.slot+1, slot+1), slot+windowSlots+1)
	}
	e.updateLiveness()
	if slot > e.slot || hasGoneBack {
		// After a step, the instant at which the clock passed the boundary is unknown.
		enteredAt := e.now
		if step < time.Millisecond {
			enteredAt = max(slot.GetStart(), e.now-elapsed)
		}
		e.enterSlot(slot, enteredAt)
		e.deliverLoopback()
	}
}

// enterSlot does the work of a slot boundary. Slots are skipped after a pause.
func (e *Engine) enterSlot(slot model.Slot, enteredAt time.Duration) {
	e.slot = slot
	e.transport.governor.StartSlot(e.estimateDutyDatagrams())
	e.renewLease()
	e.updateOutput(enteredAt)

	state := e.loadSlotState(slot)
	e.startCollection(state)
	e.startCoordinator(state)
	e.startAcceptor(state)
	e.scheduleRepairs(state)

	e.scheduleSurvey()
	e.scheduleCatchUp()
	e.scheduleClosing()
	e.scheduleLinkTest()
	e.scheduleProblemReport()
	e.releaseOldSlots()
}

func (e *Engine) emit(event model.Event) {
	if event.At == 0 {
		event.At = e.instant.Monotonic
	}
	if decision := &event.Decision; event.Kind == model.EventDecided && decision.Present {
		decision.HasOutput, decision.OutputKilowatts = true, decision.Kilowatts
	}
	e.output.Events = append(e.output.Events, event)
}

// convertToMonotonic returns the monotonic time at which the protocol's clock will read protocolTime.
func (e *Engine) convertToMonotonic(protocolTime time.Duration) time.Duration {
	return protocolTime - e.now + e.instant.Monotonic
}

// drawDuration returns a uniform duration below limit.
func (e *Engine) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(e.random.Int64N(int64(limit)))
}
