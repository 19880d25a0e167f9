// Package componenttest runs one component of the engine alone, over a step.Context and a schedule.
package componenttest

import (
	"math/rand/v2"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
)

const (
	// Slot is the slot in which a Fixture starts. It is in the middle of a rotation.
	Slot model.Slot = 7_200_000_000/overlay.RotationSlots*overlay.RotationSlots + overlay.RotationSlots/2
	// bootTime is the Unix time at which the monotonic clock read 0.
	bootTime = time.Duration(Slot)*model.SlotDuration - time.Hour
)

// Component is a component with timers. If it has a StartSlot method, RunUntil calls that too.
type Component interface {
	GetNextDue() time.Duration
	PopTimer() step.Timer
	HandleTimer(step.Timer)
}

// Fixture is one controller whose clock is the committee's.
type Fixture struct {
	*step.Context
	Topology  *overlay.Topology
	Decisions *decisions.Writer
	Schedule  *schedule.Schedule
	History   *History
	Stubs     *Stubs
	// Frame is exact and never expires.
	Frame clock.Frame
}

// NewTopology returns that of 200 controllers on the reference link, with max_faults=6. It has relays below the heads.
func NewTopology() *overlay.Topology { return overlay.NewTopology(model.NewCluster(200, 6, 5)) }

// NewTrunkTopology returns that of 300 controllers on the reference link, in six zones with narrow trunks of 1 Mbit/s.
func NewTrunkTopology() *overlay.Topology {
	cluster := model.NewCluster(300, 30, 6)
	cluster.TrunkKbitPerSecond = 1000
	return overlay.NewTopology(cluster)
}

// New returns controller id at the start of Slot, without any decision.
func New(topology *overlay.Topology, id model.NodeID) *Fixture {
	ctx := &step.Context{
		ID: id, Now: Slot.GetStart(), Random: rand.New(rand.NewPCG(1, uint64(id))), Effects: &step.Effects{},
		Governor: budget.NewGovernor(topology.Cluster.GetLink(id).BudgetPerSlot),
	}
	f := &Fixture{Context: ctx, Topology: topology, History: &History{effects: ctx.Effects, records: map[model.Slot]model.SlotRecord{}}}
	f.Stubs = &Stubs{ctx: ctx, EpochTopology: topology}
	f.Decisions = decisions.New(ctx, topology, f.History, f.Stubs)
	ctx.Instant = model.Instant{Wall: ctx.Now, Monotonic: ctx.Now - bootTime}
	f.Schedule = schedule.New(ctx, f.Decisions.Table, f.Stubs)
	f.SetTime(Slot.GetStart())
	f.Frame = clock.Frame{Interval: clock.Interval{Low: bootTime, High: bootTime}, Measured: true, UpdatedAt: f.Instant.Monotonic, ExpiresAt: model.Never}
	return f
}

// SetTime sets all clocks to a Unix time, and reports whether that has started a slot.
func (f *Fixture) SetTime(now time.Duration) (hasStartedSlot bool) {
	f.Now, f.Instant = now, model.Instant{Wall: now, Monotonic: now - bootTime}
	if hasStartedSlot = model.GetSlot(now) != f.Slot; hasStartedSlot {
		f.Slot = model.GetSlot(now)
		f.Schedule.StartSlot()
		f.Decisions.StartSlot()
		f.Governor.StartSlot(0)
	}
	return hasStartedSlot
}

// RunUntil advances to end, through each slot boundary and each timer of component up to and including end.
func (f *Fixture) RunUntil(end time.Duration, component Component) {
	for f.Now < end || component.GetNextDue() <= end {
		if f.SetTime(max(f.Now, min(end, component.GetNextDue(), (f.Slot+1).GetStart()))) {
			if starter, hasStartSlot := component.(interface{ StartSlot() }); hasStartSlot {
				starter.StartSlot()
			}
		}
		if component.GetNextDue() <= f.Now {
			component.HandleTimer(component.PopTimer())
		}
	}
}

// NewRoster makes a roster with the content of members known to Decisions, as drafted in the round of anchor.
func (f *Fixture) NewRoster(anchor, actionDelay model.Slot, members roster.Roster) *roster.Roster {
	members.ID, members.Digest = roster.Name{Anchor: anchor, ActionDelay: actionDelay, Lookback: actionDelay}.GetID(), f.Topology.Initial.Digest
	f.Decisions.RememberRoster(&members)
	return &members
}

// NewDecide returns a timely decision of round 2, whose setpoint and output are kilowatts.
func NewDecide(slot model.Slot, kilowatts uint32, members *roster.Roster) *wire.Decide {
	return &wire.Decide{Slot: slot, Round: 2, IsTimely: true, Value: model.Value{
		Proposal: model.Proposal{Kilowatts: kilowatts, Present: true}, Roster: members.ID, Output: model.OutputState{Present: true, Kilowatts: kilowatts},
	}}
}

// Learn gives a decision to Decisions, and resolves its roster if that is known.
func (f *Fixture) Learn(decide *wire.Decide) *decisions.Entry {
	f.Decisions.LearnValue(0, decide)
	entry := f.Decisions.Load(decide.Slot)
	f.Decisions.ResolveRoster(entry)
	f.Schedule.AdoptNewestRoster()
	newest, _ := f.Decisions.GetNewestRoster()
	f.Schedule.SetMeasuredSlowdown(newest.GetSlowdown(f.ID))
	return entry
}

// Decide is Learn for the initial roster.
func (f *Fixture) Decide(slot model.Slot, kilowatts uint32) *decisions.Entry {
	return f.Learn(NewDecide(slot, kilowatts, f.Topology.Initial))
}

// NewLog returns a vote log that permits the slots from Slot to a minute later.
func (f *Fixture) NewLog() *votelog.Log {
	log := f.NewLogWithoutFloor()
	log.CompleteHorizonRead(Slot-1, 0)
	log.ObserveHorizon(Slot + model.GetSlot(time.Minute))
	return log
}

// NewLogWithoutFloor returns the vote log of a controller that has just started.
func (f *Fixture) NewLogWithoutFloor() *votelog.Log {
	var acceptor *consensus.Acceptor
	if f.Topology.IsAcceptor(f.ID) {
		acceptor = consensus.NewAcceptor(f.Topology.PreparedSetSize, nil)
	}
	configuration := &model.Configuration{Epoch: 1, ConfigurationContent: model.ConfigurationContent{Cluster: f.Topology.Cluster}}
	configuration.Cluster.Committee = f.Topology.Committee
	return votelog.New(f.Context, terms.NewTable(configuration), acceptor, 0, model.DiskStatus{HasData: true})
}
