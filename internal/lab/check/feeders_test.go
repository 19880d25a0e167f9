package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/lab/meritorder"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	feederRunSlots  = 150
	feedersPerSite  = 8
	feederKilowatts = 10_000
	// In riseIndex, the output rises to riseKilowatts, which the feeders at point 0 of sites 0, 5 and 2 cover.
	riseIndex, riseKilowatts = 30, 30_000
	// laterIndex follows riseIndex by more than reportDelay.
	laterIndex = 70
)

type windowStep struct {
	outputKilowatts uint32
	offset, count   int
}

// newFeederRun returns a run in which the sites and their breakers follow steps, which are keyed by measured slot.
func newFeederRun(steps map[int]windowStep) *run {
	r := historytest.NewRun(controllerCount, maxFaults, feederRunSlots)
	table := &r.Header.Cluster.Policy.Feeders
	for id := range model.NodeID(controllerCount) {
		r.Add(record{Kind: history.KindOutputChanged, Controller: id, At: getTime(-7, 0), Armed: true})
		for point := range uint8(feedersPerSite) {
			*table = append(*table, model.Feeder{Site: id, Point: point, Priority: 1, NominalKilowatts: feederKilowatts})
			addFeederState(r, -8, id, history.Feeder{Point: point})
		}
	}
	var step windowStep
	positions, commands := meritorder.ComputePositions(*table), make([]model.FeederCommand, len(*table))
	for index := -historytest.MarginSlots; index < feederRunSlots+historytest.MarginSlots; index++ {
		if next, found := steps[index]; found {
			step = next
		}
		window := model.FeederWindow{Offset: step.offset, Count: step.count}
		r.Edit(matchRecords(history.KindApplied, index), func(applied *record) {
			applied.Decision.OutputKilowatts, applied.Window = step.outputKilowatts, window
		})
		for row, feeder := range *table {
			command, isOpen := model.FeederCommandClose, positions[row].IsInWindow(window)
			if isOpen {
				command = model.FeederCommandOpen
			}
			if command != commands[row] {
				commands[row] = command
				addFeederCommand(r, index, feeder.Site, feeder.Point, command)
				addFeederState(r, index+2, feeder.Site, history.Feeder{Point: feeder.Point, IsOpen: isOpen})
			}
		}
	}
	return r
}

func addFeederState(r *run, slotIndex int, id model.NodeID, state history.Feeder) {
	state.IsMetered, state.Kilowatts, state.MeteredKilowatts = true, feederKilowatts, feederKilowatts
	r.Add(record{Kind: history.KindFeederState, Controller: id, At: getTime(slotIndex, 0), Feeder: state})
}

func addFeederCommand(r *run, slotIndex int, id model.NodeID, point uint8, command model.FeederCommand) {
	r.Add(record{
		Kind: history.KindFeederCommand, Controller: id, At: getTime(slotIndex+1, ms),
		Slot:   historytest.FirstSlot + model.Slot(slotIndex),
		Feeder: history.Feeder{Point: point, Command: command, Kilowatts: feederKilowatts},
	})
}

func matchFirstFeederStates(candidate *record) bool {
	return candidate.Kind == history.KindFeederState && candidate.Controller == 0 && candidate.Feeder.Point == 0
}

func failFirstBreaker(r *run) {
	r.Edit(matchFirstFeederStates, func(state *record) { state.Feeder.IsOpen = false })
}

// requireFeederViolation expects a violation of PromiseFeeders with evidence, or none if evidence is empty.
func requireFeederViolation(t *testing.T, r *run, evidence string) {
	t.Helper()
	result := checkRecords(&r.Header, r.GetSorted())
	violations := slices.DeleteFunc(result.Violations, func(v Violation) bool { return v.Promise != PromiseFeeders })
	hasEvidence := slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.Evidence, evidence) })
	if hasEvidence != (evidence != "") || result.Coverage.FeederCommands == 0 || result.Coverage.WindowChanges == 0 {
		t.Fatalf("violations=%v coverage=%+v, expected evidence=%q", violations, result.Coverage, evidence)
	}
}

func TestFeederCommandsFollowTheAppliedWindow(t *testing.T) {
	const none, open, closed = model.FeederCommandNone, model.FeederCommandOpen, model.FeederCommandClose
	firstOpening := matchRecords(history.KindFeederCommand, riseIndex, 0)
	inhibitFirstFeeder := func(r *run) { addFeederState(r, laterIndex, 0, history.Feeder{IsOpen: true, IsInhibited: true}) }
	for _, test := range []testCase{
		{"correct", func(*run) {}, ""},
		{"unknown point", func(r *run) { addFeederCommand(r, laterIndex, 0, 99, open) }, "without a feeder"},
		{"open outside", func(r *run) { addFeederCommand(r, laterIndex, 0, 1, open) }, "to open outside the window"},
		{"close inside", func(r *run) { addFeederCommand(r, laterIndex, 0, 0, closed) }, "to close inside the window"},
		{"exempt", func(r *run) { r.Header.Cluster.Policy.Feeders[0].Priority = model.PriorityExempt }, "to open outside"},
		{"closing of an exempt feeder", func(r *run) {
			r.Header.Cluster.Policy.Feeders[len(r.Header.Cluster.Policy.Feeders)-1].Priority = model.PriorityExempt
		}, "of an exempt feeder that it has never opened"},
		{"early", func(r *run) { r.SetTime(firstOpening, getTime(riseIndex, 200*ms)) }, "another slot than its applied one"},
		{"disarmed", func(r *run) {
			r.Add(record{Kind: history.KindOutputChanged, At: getTime(riseIndex, 200*ms)})
		}, "without being armed"},
		{"second opening", func(r *run) {
			addFeederCommand(r, laterIndex, 0, 0, none)
			addFeederState(r, laterIndex+2, 0, history.Feeder{})
			addFeederCommand(r, laterIndex+2, 0, 0, open)
		}, "a second time for one entry"},
		{"opening after a restart", func(r *run) {
			r.Add(record{Kind: history.KindStarted, At: getTime(laterIndex, ms)})
			r.Add(record{Kind: history.KindOutputChanged, At: getTime(laterIndex, 2*ms), Armed: true})
			for point := range uint8(feedersPerSite) {
				addFeederCommand(r, laterIndex, 0, point, []model.FeederCommand{open, closed}[min(point, 1)])
			}
		}, ""},
		{"excessive load", func(r *run) {
			r.Edit(firstOpening, func(command *record) { command.Feeder.Kilowatts = 15_001 })
		}, "for 15001 kW, expected 1 to 15000"},
		{"exporting", func(r *run) {
			r.Edit(matchFirstFeederStates, func(state *record) { state.Feeder.MeteredKilowatts = -500 })
		}, "but the meter gives -500 kW"},
		{"late", func(r *run) {
			r.Remove(firstOpening)
			r.Edit(matchFirstFeederStates, func(state *record) { state.At += time.Second })
			addFeederCommand(r, riseIndex+1, 0, 0, open)
		}, "later than it applied the window"},
		{"omitted opening", func(r *run) {
			r.Remove(firstOpening, func(state *record) bool { return matchFirstFeederStates(state) && state.Feeder.IsOpen })
		}, "controller 0 does not open, inside the window, the breaker at point 0"},
		{"omitted closing", func(r *run) { r.Remove(matchRecords(history.KindFeederCommand, 120, 0)) }, "does not close"},
		{"ignored inhibit", inhibitFirstFeeder, "keeps a command, despite an inhibit"},
		{"inhibit", func(r *run) {
			inhibitFirstFeeder(r)
			addFeederCommand(r, laterIndex, 0, 0, none)
		}, "under an inhibit"},
		{"split", func(r *run) {
			r.Edit(matchRecords(history.KindApplied, laterIndex, 4), func(applied *record) { applied.Window.Offset++ })
		}, "but another controller applied {Offset:0 Count:3}"},
		{"changed table", func(r *run) {
			r.ChangeConfiguration(laterIndex, func(next *model.Cluster) { next.Policy.Feeders = next.Policy.Feeders[:70] })
		}, "changes the feeders while load is shed"},
		{"uncovered shortfall", failFirstBreaker, "at most 20000 kW are off for an output of 30000 kW"},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := newFeederRun(map[int]windowStep{riseIndex: {riseKilowatts, 0, 3}, 120: {}})
			test.alter(r)
			requireFeederViolation(t, r, test.evidence)
		})
	}
}

func TestWindowChangesNeedTheirCause(t *testing.T) {
	enableRotation := func(r *run) { r.Header.Cluster.Policy.RotationPeriod = time.Hour }
	for name, test := range map[string]struct {
		next     windowStep
		alter    func(*run)
		evidence string
	}{
		"rise":                     {windowStep{50_000, 0, 5}, nil, ""},
		"fall":                     {windowStep{10_000, 2, 1}, nil, ""},
		"failed breaker":           {windowStep{riseKilowatts, 0, 4}, failFirstBreaker, ""},
		"rotation step":            {windowStep{riseKilowatts, 0, 4}, enableRotation, ""},
		"window without an output": {windowStep{0, 0, 3}, nil, "at an output of 0"},
		"ignored rise":             {windowStep{30_001, 0, 3}, nil, "cannot cover the rise to 30001 kW"},
		"insufficient growth":      {windowStep{45_001, 0, 4}, nil, "cannot cover the rise"},
		"needless growth":          {windowStep{riseKilowatts, 0, 4}, nil, "has grown although 30000 kW were off"},
		"large rotation step":      {windowStep{riseKilowatts, 0, 5}, enableRotation, "has grown although"},
		"beyond the limit":         {windowStep{40_000, 0, 46}, nil, "nominal load of 460000 kW is beyond its limit"},
		"removal without a fall":   {windowStep{riseKilowatts, 1, 2}, nil, "has shrunk without a fall"},
		"excessive removal":        {windowStep{20_001, 1, 2}, nil, "has shrunk to at most 20000 kW"},
		"removal beside a failure": {windowStep{10_001, 0, 2}, failFirstBreaker, "has shrunk to at most 10000 kW"},
		"shift":                    {windowStep{riseKilowatts, 1, 3}, enableRotation, "both adds and removes"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newFeederRun(map[int]windowStep{riseIndex: {riseKilowatts, 0, 3}, laterIndex: test.next})
			if test.alter != nil {
				test.alter(r)
			}
			requireFeederViolation(t, r, test.evidence)
		})
	}
}

func TestOnlyABreakerThatHasFailedToOpenMayBeRetriedAfterAnInhibit(t *testing.T) {
	const evidence = "a second time for one entry"
	for _, test := range []struct {
		name         string
		inhibitIndex int
		opensLate    bool
		isAllowed    bool
	}{
		{"after the breaker timeout", riseIndex + 6, false, true},
		{"within the breaker timeout", riseIndex + 4, false, false},
		{"closed by a crew", riseIndex + 6, true, false},
	} {
		r := newFeederRun(map[int]windowStep{riseIndex: {riseKilowatts, 0, 3}})
		failFirstBreaker(r)
		addFeederState(r, test.inhibitIndex, 0, history.Feeder{IsInhibited: true})
		addFeederCommand(r, test.inhibitIndex, 0, 0, model.FeederCommandNone)
		addFeederState(r, test.inhibitIndex+2, 0, history.Feeder{IsInhibited: true, IsOpen: test.opensLate})
		addFeederState(r, test.inhibitIndex+3, 0, history.Feeder{})
		addFeederCommand(r, test.inhibitIndex+4, 0, 0, model.FeederCommandOpen)
		violations := checkRecords(&r.Header, r.GetSorted()).Violations
		if slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.Evidence, evidence) }) == test.isAllowed {
			t.Errorf("%s: violations=%v, expected isAllowed=%t for the second command", test.name, violations, test.isAllowed)
		}
	}
}
