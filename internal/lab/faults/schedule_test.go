package faults

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func listTestDuties(int) []model.Duty {
	duties := []model.Duty{{ID: 9, Role: model.RoleAcceptor, End: time.Second}}
	for id := range model.NodeID(6) {
		duties = append(duties, model.Duty{ID: id, Role: model.RoleCoordinator, End: time.Duration(id/3+1) * 50 * time.Millisecond})
	}
	return duties
}

func newTestSchedule(t *testing.T, faults ...string) *Schedule {
	t.Helper()
	source, err := scenario.Parse([]byte("controllers: 40\nmax_faults: 3\nzones: 4\nslots: 40\nfaults: [{"+strings.Join(faults, "}, {")+"}]"), "test")
	if err != nil {
		t.Fatal(err)
	}
	return NewSchedule(source)
}

func listSteps(schedule *Schedule) (steps []Step) {
	for _, exists := schedule.GetNextTime(); exists; _, exists = schedule.GetNextTime() {
		steps = append(steps, schedule.PopStep(listTestDuties))
	}
	return steps
}

func TestExpansion(t *testing.T) {
	for name, test := range map[string]struct{ faults, expected []string }{
		"repeats end before they begin again": {
			[]string{"at_slot: 1, action: pause, target: {ids: [3]}, duration_ms: 500, every_slots: 2, until_slot: 3"},
			[]string{"250ms begin [3]", "750ms end [3]", "750ms begin [3]", "1.25s end [3]"},
		},
		"no fault begins after the last slot": {
			[]string{"at_slot: 39, action: isolate, target: {ids: [3]}, every_slots: 1", "at_slot: 40, action: kill, target: {all: true}"},
			[]string{"9.75s begin [3]"},
		},
		"a restart waits for the last kill and takes the worst disk": {
			[]string{"at_slot: 0, action: kill, target: {ids: [1, 2]}, duration_ms: 500, disk: empty", "at_slot: 1, action: kill, target: {ids: [2, 3]}, duration_ms: 500"},
			[]string{"0s begin [1 2]", "250ms begin [3]", "500ms end [1] [empty]", "750ms end [2 3] [empty keep]"},
		},
		"a kill ends a pause": {
			[]string{"at_slot: 0, action: pause, target: {ids: [1, 2]}, duration_ms: 900", "at_slot: 1, action: kill, target: {ids: [2]}, duration_ms: 50"},
			[]string{"0s begin [1 2]", "250ms begin [2]", "300ms end [2] [keep]", "900ms end [1]"},
		},
		"an old disk is prepared": {
			[]string{"at_slot: 4, action: kill, target: {ids: [1]}, duration_ms: 1, disk: old"},
			[]string{"-1s prepare []", "1s begin [1]", "1.001s end [1] [old]"},
		},
		"roles still to act come first, and those that are down are skipped": {
			[]string{"at_slot: 0, action: kill, target: {ids: [3]}", "at_slot: 0, offset_ms: 60, action: kill, target: {role: coordinator, count: 3}"},
			[]string{"0s begin [3]", "60ms begin [0 4 5]"},
		},
		"a draw yields those that remain": {
			[]string{"at_slot: 0, action: isolate, target: {ids: [10, 11, 12, 13, 14, 15, 16, 17]}", "at_slot: 1, action: kill, target: {zone: 1, count: 5}"},
			[]string{"0s begin [10 11 12 13 14 15 16 17]", "250ms begin [18 19]"},
		},
	} {
		var actual []string
		for _, step := range listSteps(newTestSchedule(t, test.faults...)) {
			actual = append(actual, strings.TrimSuffix(fmt.Sprint(step.At, " ", []string{"end", "prepare", "begin"}[step.Phase], " ", step.Targets, step.Disks), " []"))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: steps=%q, expected %q", name, actual, test.expected)
		}
	}
}

func TestDrawsVaryAndDependOnlyOnTheSeed(t *testing.T) {
	const drawn = "at_slot: 0, offset_ms: random, action: slow_disk, fsync_ms: 5, target: {zone: random}, every_slots: 1"
	steps := listSteps(newTestSchedule(t, drawn))
	other := listSteps(newTestSchedule(t, drawn, "at_slot: 0, action: slow_disk, fsync_ms: 9, target: {role: acceptor, count: 1}, every_slots: 1"))
	other = slices.DeleteFunc(other, func(step Step) bool { return step.Fault.FsyncMs == 9 })
	zones, offsets := map[model.NodeID]bool{}, map[time.Duration]bool{}
	for slot, step := range steps {
		if step.At != other[slot].At || !reflect.DeepEqual(step.Targets, other[slot].Targets) {
			t.Fatalf("slot=%d: step=%+v, but %+v next to a role fault", slot, step, other[slot])
		}
		if model.GetSlot(step.At) != model.Slot(slot) || len(step.Targets) != 10 || step.Targets[0]/10 != step.Targets[9]/10 {
			t.Fatalf("slot=%d: step=%+v, expected a whole zone within the slot", slot, step)
		}
		zones[step.Targets[0]/10], offsets[step.At%model.SlotDuration] = true, true
	}
	if len(zones) != 4 || len(offsets) != 40 {
		t.Errorf("%d zones and %d offsets, expected 4 and 40", len(zones), len(offsets))
	}
}

func TestChainTargetsRestart(t *testing.T) {
	schedule := newTestSchedule(t, "at_slot: 9, action: coordinator_chain, count: 2, duration_ms: 1000")
	prepare := schedule.PopStep(nil)
	if prepare.Phase != PhasePrepare || schedule.AddChainTarget(prepare.ID, 7) {
		t.Fatalf("step=%+v, expected a preparation that accepts no target", prepare)
	}
	begin := schedule.PopStep(nil)
	if !schedule.AddChainTarget(begin.ID, 7) || !schedule.AddChainTarget(begin.ID, 2) || !schedule.IsDown(7) || len(schedule.ListActiveSteps(7)) != 1 {
		t.Fatal("controller 7 is not held down by the chain")
	}
	if end := schedule.PopStep(nil); !slices.Equal(end.Targets, []model.NodeID{2, 7}) || schedule.IsDown(7) {
		t.Errorf("end=%+v, expected the restart of 2 and 7", end)
	}
}

func TestEveryActionHasAHistoryFault(t *testing.T) {
	for _, action := range scenario.ListActions() {
		isOperatorAction := action.IsCommand() || action.RequiresFeeders() || action.CopiesDisk()
		// The target of an address change stays healthy, so every promise applies to it.
		isExempt := isOperatorAction || action == scenario.ActionAddressChange
		if step := (Step{Fault: &scenario.Fault{Action: action}}); step.GetHistoryFault() == 0 && !isExempt {
			t.Errorf("action=%s has no history fault", action)
		}
	}
}
