package acceptance_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/groupaudit"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const zeroProposals = "proposals: {pattern: stages, per_slot: 1, stage_count: 2, mean_hold_slots: 200, max_kw: 0}\n"

// outputChange is one change of the output, with the times at which the controllers showed it.
type outputChange struct {
	output      model.Output
	first, last time.Duration
	siteCount   int
}

// runGroupScenario returns the changes of the output that followed each other, each with all controllers that showed it.
func runGroupScenario(t *testing.T, source *scenario.Scenario) (result *runResult, changes []outputChange, coverage groupaudit.Coverage) {
	t.Helper()
	shown, newestSlot := make([]model.Output, source.Controllers), model.Slot(0)
	result = runSimulation(t, source, sim.Options{
		OnGroupCoverage: func(verified groupaudit.Coverage) { coverage = verified },
		OnEvent: func(traced sim.TracedEvent) {
			event, at := &traced.Event, getElapsed(traced.Time)
			if event.Kind != model.EventOutputChanged || event.Slot == 0 || event.Output.GetOutput() == shown[traced.Controller] {
				return
			}
			output := event.Output.GetOutput()
			shown[traced.Controller] = output
			if event.Slot > newestSlot && (len(changes) == 0 || changes[len(changes)-1].output != output) {
				changes, newestSlot = append(changes, outputChange{output: output, first: at}), event.Slot
			}
			if change := &changes[len(changes)-1]; change.output == output {
				change.last, change.siteCount = at, change.siteCount+1
			}
		},
	})
	return result, changes, coverage
}

// addAreas makes each zone a group, which the lowest of its sites may raise.
func addAreas(source *scenario.Scenario) {
	source.Groups = &scenario.Groups{SiteKilowatts: []int{8000, 12_000, 20_000}}
	for zone := range source.Zones {
		source.Groups.Declared = append(source.Groups.Declared, scenario.Group{
			Name: fmt.Sprint("area-", zone), Sites: &scenario.Target{Zone: &scenario.Drawable[int]{Value: zone}},
			RaiseSites: &scenario.Target{IDs: []int{slices.Index(source.ListZones(), zone)}},
		})
	}
}

// addRaises lets the relays of the first areaCount areas raise them in the same slot.
func addRaises(source *scenario.Scenario, slotIndex, areaCount, kilowatts int) {
	for zone, area := range source.Groups.Declared[:areaCount] {
		source.Groups.Commands = append(source.Groups.Commands, scenario.GroupCommand{
			AtSlot: slotIndex, Action: scenario.GroupRaise, Origin: area.RaiseSites.IDs[0], Groups: []string{area.Name}, Kilowatts: kilowatts + zone,
		})
	}
}

func TestTwoAreasShedAtOnceAndAreReleasedApart(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, smallCluster+zeroProposals+withoutLoss+"slots: 40")
	addAreas(source)
	source.Groups.Commands = []scenario.GroupCommand{
		{AtSlot: 10, Action: scenario.GroupOrder, Origin: 3, Groups: []string{"area-0"}, Kilowatts: 40_000},
		{AtSlot: 10, Action: scenario.GroupOrder, Origin: 18, Groups: []string{"area-1"}, Kilowatts: 25_000},
		{AtSlot: 30, Action: scenario.GroupRelease, Origin: 5, Groups: []string{"area-0"}},
	}
	_, changes, _ := runGroupScenario(t, source)
	testutil.RequireEqual(t, "change count", len(changes), 2)
	cluster := source.GetCluster()
	for index, expected := range [][3]uint32{{40_000, 25_000, 0}, {0, 25_000, 0}} {
		var sums [3]uint32
		for id, zone := range cluster.Zones {
			share, _ := shares.GetSiteShare(&cluster, model.NodeID(id), changes[index].output)
			sums[zone] += share
		}
		testutil.RequireEqual(t, "kW by zone", sums, expected)
		if change := changes[index]; change.siteCount != source.Controllers || change.last-change.first > time.Millisecond {
			t.Errorf("change=%+v, expected all sites within 1 ms", change)
		}
	}
}

func TestRotaOutlastsItsSenderAndAFullRestartWithoutADip(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "groups/rota-day")
	_, changes, coverage := runGroupScenario(t, source)
	testutil.RequireEqual(t, "confirmed commands", int(coverage.ConfirmedCommands), len(source.Groups.Commands))
	cluster, turns := source.GetCluster(), ""
	for index, change := range changes[:len(changes)-1] {
		blocks := ""
		for _, name := range []string{"A", "B", "C"} {
			if change.output.Levels.GetKilowatts(cluster.FindGroup(name).ID) > 0 {
				blocks += name
			}
		}
		if overlap := changes[index+1].first - change.first; blocks == "" || len(blocks) > 1 && overlap > 3*time.Second {
			t.Errorf("blocks=%q from %v for %v, expected one, or two for at most 3 s", blocks, change.first, overlap)
		}
		if len(blocks) == 1 && (turns == "" || turns[len(turns)-1:] != blocks) {
			turns += blocks
		}
	}
	testutil.RequireEqual(t, "turns", turns, "ABCABC")
	testutil.RequireEqual(t, "last output", changes[len(changes)-1].output, model.Output{})
}

func TestScheduleOutlastsAResume(t *testing.T) {
	t.Parallel()
	// Only the checkpoints of the sites that are no acceptors remain.
	source := parseScenario(t, "controllers: 7\nmax_faults: 1\nzones: 2\nslots: 240\n"+zeroProposals+`faults:
  - {at_slot: 40, action: kill, target: {role: acceptor, count: 5}, disk: empty, duration_ms: 1000}
  - {at_slot: 41, action: kill, target: {random: 2}, duration_ms: 1000}
  - {at_slot: 60, every_slots: 20, action: resume, target: {all: true}}`)
	addAreas(source)
	addRaises(source, 10, 1, 1000)
	source.Groups.Commands = append(source.Groups.Commands, scenario.GroupCommand{
		AtSlot: 12, Action: scenario.GroupOrder, Groups: []string{"area-1"}, Kilowatts: 2000, FromSlot: new(220),
	})
	_, changes, _ := runGroupScenario(t, source)
	testutil.RequireEqual(t, "change count", len(changes), 2)
	testutil.RequireEqual(t, "levels", maps.Collect(changes[1].output.Levels.ListLevels()), map[model.GroupID]uint32{1: 1000, 2: 2000})
	testutil.RequireEqual(t, "sites with the scheduled level", changes[1].siteCount, source.Controllers)
}

func TestSiteAdoptsAMissedLevelDuringAStall(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, smallCluster+withoutLoss+zeroProposals+`slots: 60
faults: [{at_slot: 8, action: isolate, target: {ids: [18, 19, 20]}, duration_ms: 6000}]`)
	addAreas(source)
	addRaises(source, 14, 3, 9000)
	result := runSimulationWithStatuses(t, source, sim.Options{DropDatagram: func(datagram sim.TracedDatagram) bool {
		_, isExchange := findMessage[*wire.OutputExchange](&datagram)
		return !isExchange && !datagram.SentAt.IsWarmUp && datagram.SentAt.SlotIndex >= adoptionStallSlot
	}})
	result.checkStatuses(adoptionReturnSlot+6, source.Slots, "the level everywhere, disarmed", func(status *model.Status) bool {
		return status.Output.Levels.GetKilowatts(3) == 9002 && !status.Output.Armed
	})
}

func TestOrderForAMostlyAbsentGroupNeedsForce(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, smallCluster+zeroProposals+"slots: 60\nfaults: [{at_slot: 2, action: kill, target: {ids: [0, 1, 2, 3]}}]")
	addAreas(source)
	order := scenario.GroupCommand{AtSlot: 40, Action: scenario.GroupOrder, Origin: 20, Groups: []string{"area-0"}, Kilowatts: 9000}
	forced := order
	forced.Kilowatts, forced.IsForced = 5000, true
	source.Groups.Commands = []scenario.GroupCommand{order, forced}
	_, changes, coverage := runGroupScenario(t, source)
	testutil.RequireEqual(t, "refused commands", coverage.RefusedCommands, 1)
	testutil.RequireEqual(t, "level", changes[0].output.Levels.GetKilowatts(1), 5000)
}

func TestGroupsShedAsFastAsTheGridAndCostNoQuietBytes(t *testing.T) {
	t.Parallel()
	const quietSlot = 48
	newSource := func() *scenario.Scenario {
		return parseScenario(t, "controllers: 200\nmax_faults: 10\nzones: 20\nslots: 96\n"+zeroProposals+withoutLoss)
	}
	sumQuietBytes := func(result *runResult) (sum float64) {
		for _, slot := range result.slots[quietSlot:] {
			sum += float64(slot.Bytes)
		}
		return sum
	}
	plain, ordered, idle, busy := newSource(), newSource(), newSource(), newSource()
	ordered.Faults = []scenario.Fault{{AtSlot: 4, Action: scenario.ActionOrder, Target: &scenario.Target{IDs: []int{0}}, SetpointKilowatts: new(9000)}}
	addAreas(idle)
	addAreas(busy)
	addRaises(busy, 4, 1, 9000)
	addRaises(busy, 12, 20, 40_000)
	plainResult, _, _ := runGroupScenario(t, plain)
	_, gridChanges, _ := runGroupScenario(t, ordered)
	idleResult, _, _ := runGroupScenario(t, idle)
	busyResult, changes, _ := runGroupScenario(t, busy)
	testutil.RequireEqual(t, "bytes without an order", idleResult.BytesPerSlot, plainResult.BytesPerSlot)
	if ratio := sumQuietBytes(busyResult) / sumQuietBytes(plainResult); ratio > 1.05 {
		t.Errorf("20 levels take %.3f times the quiet bytes, expected at most 1.05", ratio)
	}
	testutil.RequireEqual(t, "change count", len(changes), 2)
	gridTime := gridChanges[0].last % model.SlotDuration
	for index, cutOff := range []model.Slot{5, 13} {
		if change := changes[index]; change.siteCount != busy.Controllers || change.last-cutOff.GetStart() > gridTime+time.Millisecond {
			t.Errorf("change=%+v, expected all sites %v after the start of slot %d, like the grid", change, gridTime, cutOff)
		}
	}
}
