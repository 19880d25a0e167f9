package groups

import (
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	startSlot     model.Slot    = 7_200_000_000
	north         model.GroupID = 1
	south         model.GroupID = 2
	relayID       model.NodeID  = 1
	loadKilowatts               = 100_000
)

type levels = map[model.GroupID]uint32

// fixture runs the queues of three controllers against one state, which it passes through its encoding in each slot.
type fixture struct {
	t       *testing.T
	view    View
	queues  [3]Queue
	lastID  uint64
	results map[uint64]error
	// isOutage withholds the marks.
	isOutage bool
}

// newFixture has 60 groups of one site with loadKilowatts. relayID may raise each to half of that.
func newFixture(t *testing.T) *fixture {
	cluster := model.NewCluster(3, 1, 1)
	cluster.Policy.SheddableKilowatts = []uint32{loadKilowatts, 1, 1}
	for id := model.GroupID(1); id <= 60; id++ {
		cluster.Policy.Groups = append(cluster.Policy.Groups, model.Group{
			ID: id, Name: "g" + strings.Repeat("x", int(id)), Sites: []model.NodeID{0},
			RaiseSites: []model.NodeID{relayID}, MaxRaiseKilowatts: loadKilowatts / 2,
		})
	}
	testutil.RequireNoError(t, cluster.Validate())
	f := &fixture{t: t, view: View{Cluster: &cluster, Slot: startSlot - 1}, results: map[uint64]error{}}
	f.runSlots(1)
	return f
}

func newCommand(kind model.CommandKind, kilowatts uint32, ids ...model.GroupID) model.Command {
	return model.Command{Kind: kind, Group: model.GroupRequest{Groups: model.NewGroupSet(ids...), Amount: model.Amount{Value: kilowatts}}}
}

func newOrder(kilowatts uint32, ids ...model.GroupID) model.Command {
	return newCommand(model.CommandGroupOrder, kilowatts, ids...)
}

func newRelease(kilowatts uint32, ids ...model.GroupID) model.Command {
	return newCommand(model.CommandGroupRelease, kilowatts, ids...)
}

func newScheduledOrder(kilowatts uint32, id model.GroupID, start model.Slot, slotCount int64) model.Command {
	command := newOrder(kilowatts, id)
	command.Group.StartSlot, command.SlotCount = start, slotCount
	return command
}

func (f *fixture) submitCommand(origin model.NodeID, command model.Command) uint64 {
	if f.lastID++; command.Slot == 0 {
		command.Slot = f.view.Slot
	}
	if err := f.queues[origin].Submit(&f.view, origin, f.view.Slot, &command, f.lastID); err != nil {
		f.results[f.lastID] = err
	}
	return f.lastID
}

// executeCommand returns the result that the command has after one slot.
func (f *fixture) executeCommand(origin model.NodeID, command model.Command) error {
	f.t.Helper()
	id := f.submitCommand(origin, command)
	f.runSlots(1)
	err, hasResult := f.results[id]
	if !hasResult {
		f.t.Fatalf("command=%+v has no result", command)
	}
	return err
}

func (f *fixture) requireSuccess(commands ...model.Command) {
	f.t.Helper()
	for _, command := range commands {
		testutil.RequireNoError(f.t, f.executeCommand(relayID, command))
	}
}

func (f *fixture) runSlots(count int) {
	for range count {
		input := Input{Slot: f.view.Slot + 1, Blocked: f.view.Blocked}
		if !f.isOutage {
			input.MarkedSlot = f.view.Slot
		}
		for index := range f.queues {
			if offered := f.queues[index].TakeCommands(&f.view, input.Slot); len(offered) > 0 {
				parsed, _, ok := ParseCommands(offered.Append(nil, input.Slot), input.Slot, len(f.queues))
				testutil.RequireEqual(f.t, "the commands are well-formed", ok, true)
				testutil.RequireEqual(f.t, "parsed commands", parsed, offered)
				input.Commands.Merge(parsed)
			}
		}
		next := Advance(f.view.State, f.view.Cluster, &input)
		state, _, ok := ParseState(next.Append(nil, input.Slot), input.Slot)
		testutil.RequireEqual(f.t, "the state is well-formed", ok, true)
		f.view.State, f.view.Slot = state, input.Slot
		for index := range f.queues {
			for _, result := range f.queues[index].CollectResults(&f.view) {
				f.results[result.ID] = result.Error
			}
		}
	}
}

func (f *fixture) runUntil(slot model.Slot) { f.runSlots(int(slot - f.view.Slot)) }

func (f *fixture) requireLevels(expected levels) {
	f.t.Helper()
	if actual := maps.Collect(f.view.State.GetLevels().ListLevels()); !maps.Equal(actual, expected) {
		f.t.Fatalf("slot=%d: levels=%v, expected %v", f.view.Slot-startSlot, actual, expected)
	}
}

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error=%v, expected %v", actual, expected)
	}
}

func TestOneSlotAppliesTheOrdersOfSeveralOperators(t *testing.T) {
	f := newFixture(t)
	f.submitCommand(0, newOrder(40_000, north))
	f.submitCommand(2, newOrder(25_000, south))
	f.runSlots(1)
	testutil.RequireEqual(t, "results", f.results, map[uint64]error{1: nil, 2: nil})
	f.requireLevels(levels{north: 40_000, south: 25_000})
	f.requireSuccess(newRelease(10_000, north))
	f.requireLevels(levels{north: 10_000, south: 25_000})
	f.requireSuccess(newRelease(0, north, south))
	f.runSlots(recordLifetimeSlots)
	testutil.RequireEqual(t, "the state is empty", f.view.State.IsEmpty(), true)
}

func TestEarlierOrderStandsAfterAHigherOneHasEnded(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(newOrder(40_000, north), newScheduledOrder(60_000, north, 0, 200))
	f.runSlots(199)
	f.requireLevels(levels{north: 60_000})
	f.runSlots(1)
	f.requireLevels(levels{north: 40_000})
}

func TestPercentageIsFixedAtTheStartAndAllFollowsTheLoad(t *testing.T) {
	f := newFixture(t)
	percentage, all := newScheduledOrder(0, north, startSlot+10, 0), newOrder(0, south)
	percentage.Group.Amount, all.Group.Amount = model.Amount{Unit: model.UnitBasisPoints, Value: 1250}, model.Amount{Unit: model.UnitAll}
	f.requireSuccess(percentage, all)
	f.view.Cluster.Policy.SheddableKilowatts[0] = 80_001
	f.runUntil(startSlot + 10)
	f.requireLevels(levels{north: 10_001, south: 80_001})
	f.view.Cluster.Policy.SheddableKilowatts[0] = 200_000
	f.runSlots(1)
	f.requireLevels(levels{north: 10_001, south: 200_000})
}

func TestEndedBlockStaysUntilTheNextOneIsMarked(t *testing.T) {
	const change = startSlot + 20
	for isOutage, overlap := range map[bool]model.Slot{false: overlapSlots + 1, true: maxHandoverSlots} {
		f := newFixture(t)
		f.requireSuccess(newScheduledOrder(10, north, change-10, 10), newScheduledOrder(20, south, change, 100))
		f.runUntil(change - 1)
		f.requireLevels(levels{north: 10})
		for f.isOutage = isOutage; f.view.Slot < change+overlap-1; {
			f.runSlots(1)
			f.requireLevels(levels{north: 10, south: 20})
		}
		f.runSlots(1)
		f.requireLevels(levels{south: 20})
		f.runUntil(change + 100)
		f.requireLevels(levels{})
	}
}

func TestHandoverDoesNotProlongTheNextBlock(t *testing.T) {
	const change = startSlot + 20
	f := newFixture(t)
	f.requireSuccess(newScheduledOrder(10, north, change-10, 10), newScheduledOrder(20, south, change, 2))
	f.runUntil(change + 2)
	f.requireLevels(levels{north: 10})
}

func TestReleaseEndsTheScheduleOnlyIfItIsComplete(t *testing.T) {
	keeping := newRelease(0, north)
	keeping.Group.KeepsSchedule = true
	for release, expected := range map[model.Command]levels{newRelease(0, north): {}, newRelease(5, north): {north: 70}, keeping: {north: 70}} {
		f := newFixture(t)
		f.requireSuccess(newOrder(70, north), newScheduledOrder(70, north, startSlot+50, 10), release)
		f.runUntil(startSlot + 50)
		f.requireLevels(expected)
	}
}

func TestRefusedCommandChangesNothing(t *testing.T) {
	editOrder := func(edit func(*model.GroupRequest)) model.Command {
		command := newOrder(50_000, south)
		edit(&command.Group)
		return command
	}
	raise := newCommand(model.CommandGroupRaise, 1, south)
	for name, test := range map[string]struct {
		origin   model.NodeID
		command  model.Command
		expected error
		text     string
	}{
		"unknown group":     {0, newOrder(1, south, 200), model.ErrUnknownGroup, "id=200"},
		"no group":          {0, newOrder(1), model.ErrUnknownGroup, "no group"},
		"beyond the load":   {0, newOrder(loadKilowatts+1, south), model.ErrInvalidAmount, "100000 kW"},
		"0 kW":              {0, newOrder(0, south), model.ErrInvalidAmount, "release --group"},
		"101%":              {0, editOrder(func(r *model.GroupRequest) { r.Amount = model.Amount{Unit: model.UnitBasisPoints, Value: 10_100} }), model.ErrInvalidAmount, "101%"},
		"below the level":   {0, newOrder(39_999, north, south), model.ErrBelowLevel, "release --group gx --to"},
		"shorter":           {0, newScheduledOrder(40_000, north, 0, 10), model.ErrBelowLevel, "beyond"},
		"past start":        {0, newScheduledOrder(1, south, startSlot-40, 0), model.ErrInvalidTime, "in the past"},
		"past end":          {0, editOrder(func(r *model.GroupRequest) { r.EndSlot = startSlot }), model.ErrInvalidTime, "in the past"},
		"end before start":  {0, editOrder(func(r *model.GroupRequest) { r.StartSlot, r.EndSlot = startSlot+50, startSlot+50 }), model.ErrInvalidTime, "does not follow"},
		"too far ahead":     {0, newScheduledOrder(1, south, startSlot+model.MaxScheduleSlots, 50), model.ErrInvalidTime, "31 days"},
		"no command site":   {2, newRelease(0, north), model.ErrNotPermitted, "command_sites"},
		"no raise site":     {0, raise, model.ErrNotPermitted, "raise_sites=[1]"},
		"beyond the max_kw": {relayID, newCommand(model.CommandGroupRaise, 50_001, south), model.ErrInvalidAmount, "max_kw=50000"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.view.Cluster.CommandSites = []model.NodeID{0, 1}
			f.requireSuccess(newOrder(40_000, north))
			before := f.view.State.GetOrders()
			err := f.executeCommand(test.origin, test.command)
			requireError(t, err, test.expected)
			requireError(t, err, model.ErrRefused)
			if !strings.Contains(err.Error(), test.text) {
				t.Errorf("error=%v, expected it to contain %q", err, test.text)
			}
			testutil.RequireEqual(t, "orders", f.view.State.GetOrders(), before)
		})
	}
}

// A controller with an outdated configuration or state can offer what the coordinators must ignore.
func TestCoordinatorsIgnoreForbiddenCommands(t *testing.T) {
	f := newFixture(t)
	f.view.Cluster.CommandSites = []model.NodeID{0}
	for _, command := range []Command{
		{origin: 2, kind: model.CommandGroupOrder}, {origin: 2, kind: model.CommandGroupRaise}, {origin: relayID, kind: model.CommandGroupRaise},
	} {
		command.issued, command.groups, command.amount = startSlot, model.NewGroupSet(north), model.Amount{Value: 1}
		input := Input{Slot: startSlot + 1, MarkedSlot: startSlot, Commands: Commands{command}, Blocked: []model.NodeID{relayID}}
		if state := Advance(State{}, f.view.Cluster, &input); !state.IsEmpty() {
			t.Errorf("command=%+v gives state=%+v, expected an empty one", command, state)
		}
	}
}

func TestFullScheduleLeavesRoomForRaisesAndReleases(t *testing.T) {
	f := newFixture(t)
	for turn := range model.Slot(model.MaxTimedGroupOrders) {
		f.requireSuccess(newScheduledOrder(1, north, startSlot+1000+10*turn, 10))
	}
	requireError(t, f.executeCommand(0, newScheduledOrder(1, south, 0, 10)), model.ErrTooManyOrders)
	for id := range model.GroupID(model.MaxGroupOrders - model.MaxTimedGroupOrders) {
		f.requireSuccess(newCommand(model.CommandGroupRaise, 1, 10+id))
	}
	requireError(t, f.executeCommand(0, newOrder(1, south)), model.ErrTooManyOrders)
	f.requireSuccess(newCommand(model.CommandGroupRaise, 2, 10), newRelease(0, 11), newOrder(1, south))
}

func TestDelayedCommandUndoesNoNewerOne(t *testing.T) {
	order, release := newOrder(100, north), newRelease(0, north)
	others := newRelease(0)
	for id := range model.GroupID(2 * maxSeparateRecords) {
		others.Group.Groups.Add(10 + id)
	}
	for _, pair := range [][2]model.Command{{order, release}, {release, order}, {newCommand(model.CommandGroupRaise, 100, north), release}} {
		for _, evictsRecord := range []bool{false, true} {
			f, delayed := newFixture(t), pair[0]
			f.runSlots(2)
			f.requireSuccess(pair[1])
			if evictsRecord {
				f.requireSuccess(others)
			}
			delayed.Slot = startSlot + 1
			requireError(t, f.executeCommand(relayID, delayed), model.ErrCommandSuperseded)
			f.runSlots(2 * recordLifetimeSlots)
			requireError(t, f.executeCommand(relayID, delayed), model.ErrCommandExpired)
			delayed.Slot, delayed.SentAfterSlot = 0, startSlot+1
			requireError(t, f.executeCommand(relayID, delayed), model.ErrCommandSuperseded)
			delayed.SentAfterSlot = startSlot + 10
			f.requireSuccess(delayed)
		}
	}
}

func TestConflictWithinASlotRefusesTheOlderCommandWhole(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(newOrder(50, north, south))
	f.runSlots(2)
	older := newRelease(0, north, south)
	older.Slot = f.view.Slot - 1
	releaseID, orderID := f.submitCommand(0, older), f.submitCommand(2, newOrder(60, north))
	f.runSlots(1)
	requireError(t, f.results[releaseID], model.ErrCommandSuperseded)
	testutil.RequireNoError(t, f.results[orderID])
	f.requireLevels(levels{north: 60, south: 50})
}

func TestRepeatedOrderKeepsItsEnd(t *testing.T) {
	f := newFixture(t)
	order := newScheduledOrder(100, north, 0, 20)
	order.Slot = startSlot
	f.requireSuccess(order, order, order)
	expected := []model.GroupOrder{{Group: north, Amount: model.Amount{Value: 100}, EndSlot: startSlot + 21}}
	testutil.RequireEqual(t, "orders", f.view.State.GetOrders(), expected)
}

func TestRepeatedRaisesOfManyGroupsRefuseNoReleaseOfAnother(t *testing.T) {
	f, raise := newFixture(t), newCommand(model.CommandGroupRaise, 100)
	for id := range model.GroupID(2 * maxSeparateRecords) {
		raise.Group.Groups.Add(10 + id)
	}
	f.requireSuccess(newOrder(100, north), raise, raise, raise, raise)
	delayed := newRelease(0, north)
	delayed.Slot = f.view.Slot - 3
	f.requireSuccess(delayed)
}

func TestRaiseToZeroSupersedesNoRelease(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(newOrder(100, north))
	f.submitCommand(0, newRelease(0, north))
	f.requireSuccess(newCommand(model.CommandGroupRaise, 0, north))
	f.requireLevels(levels{})
}

func TestRaiseDuringAnOutageIsNotShedAfterwards(t *testing.T) {
	f := newFixture(t)
	f.isOutage = true
	id := f.submitCommand(relayID, newCommand(model.CommandGroupRaise, 100, north))
	f.runSlots(model.CommandLifetimeSlots)
	requireError(t, f.results[id], model.ErrCommandExpired)
	f.isOutage = false
	f.runSlots(1)
	f.requireLevels(levels{})
}

func TestMergeIsIndependentOfTheSequence(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var offers []Commands
	for range 3 * maxCommandsPerOffer {
		offers = append(offers, Commands{{
			issued: model.Slot(random.IntN(3)), kind: model.CommandGroupOrder + model.CommandKind(random.IntN(3)),
			groups: model.NewGroupSet(model.GroupID(random.IntN(8))),
		}})
	}
	var expected, first, second Commands
	for _, offer := range offers {
		expected.Merge(offer)
	}
	for index, offer := range slices.Backward(offers) {
		[]*Commands{&first, &second}[index%2].Merge(offer)
	}
	first.Merge(second)
	testutil.RequireEqual(t, "merged commands", first, expected)
	testutil.RequireEqual(t, "a second merge changes the offer", first.Merge(second), false)
}

func newLargestState() (s State) {
	s.handoverSlot, s.recent.overflow = startSlot, issueSlots{startSlot - 9, startSlot - 9}
	for id := model.GroupID(1); id <= model.MaxGroupOrders; id++ {
		order := model.GroupOrder{Group: id, Amount: model.Amount{Value: model.MaxGroupKilowatts - uint32(id)}}
		if id <= model.MaxTimedGroupOrders {
			order.StartSlot, order.EndSlot = startSlot+model.Slot(id), startSlot+model.MaxScheduleSlots
		}
		s.orders = append(s.orders, order)
		s.recent.records = append(s.recent.records, record{id, false, startSlot - model.Slot(id%2)})
		if id <= maxSeparateRecords {
			s.recent.records = append(s.recent.records, record{id, true, startSlot})
		}
	}
	return s
}

func TestLargestStateHasMaxStateBytes(t *testing.T) {
	state := newLargestState()
	encoded := state.Append(nil, startSlot)
	testutil.RequireEqual(t, "length", len(encoded), MaxStateBytes)
	parsed, _, _ := ParseState(encoded, startSlot)
	testutil.RequireEqual(t, "parsed state", parsed, state)
}

// A resume encodes the state of a checkpoint for a slot that can be any time later.
func TestOrdersThatEndedLongAgoStayEnded(t *testing.T) {
	state, cluster := newLargestState(), newFixture(t).view.Cluster
	for _, slot := range []model.Slot{startSlot + model.MaxScheduleSlots, startSlot + 1<<24 + 5, startSlot + 1<<32} {
		parsed, _, _ := ParseState(state.Append(nil, slot), slot)
		next := Advance(parsed, cluster, &Input{Slot: slot + 1, MarkedSlot: slot})
		testutil.RequireEqual(t, "orders", next.GetOrders(), state.orders[model.MaxTimedGroupOrders:])
	}
}

func FuzzParseState(f *testing.F) {
	f.Add(newLargestState().Append(nil, startSlot))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		state, _, ok := ParseState(encoded, startSlot)
		if !ok {
			return
		}
		reparsed, rest, ok := ParseState(state.Append(nil, startSlot), startSlot)
		if !ok || len(rest) > 0 || !reflect.DeepEqual(reparsed, state) || !state.GetLevels().IsCanonical() {
			t.Fatalf("state=%+v becomes %+v, with levels=%x", state, reparsed, state.GetLevels())
		}
	})
}

func FuzzParseCommands(f *testing.F) {
	f.Add(Commands{
		{issued: startSlot - 1, kind: model.CommandGroupRelease, groups: model.NewGroupSet(north), endsSchedule: true},
		{issued: startSlot, groups: model.NewGroupSet(north, south), kind: model.CommandGroupOrder, amount: model.Amount{Value: 7}, endSlot: startSlot + 9},
	}.Append(nil, startSlot))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		commands, _, ok := ParseCommands(encoded, startSlot, 3)
		if !ok {
			return
		}
		reparsed, _, _ := ParseCommands(commands.Append(nil, startSlot), startSlot, 3)
		testutil.RequireEqual(t, "reparsed commands", reparsed, commands)
		// A state that no controller could decode would lose all orders.
		state := Advance(State{}, newFixture(t).view.Cluster, &Input{Slot: startSlot, MarkedSlot: 1, Commands: commands})
		if _, _, ok := ParseState(state.Append(nil, startSlot), startSlot); !ok {
			t.Fatalf("commands=%+v give the malformed state %+v", commands, state)
		}
	})
}
