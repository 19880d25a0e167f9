package feederaudit

import (
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/lab/meritorder"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	feederKilowatts = 10_000
	commandOpen     = model.FeederCommandOpen
	commandClose    = model.FeederCommandClose
)

// fixture has one feeder at each of six sites. Four have priority 1, and the others priority 2.
// Its totals count each open breaker that has not tripped as shed.
type fixture struct {
	Sample
	auditor Auditor
	applied AppliedSlot
	// feeders is in the merit order.
	feeders [6]*Feeder
	// problem is the first one.
	problem string
	// shedErrorKilowatts is added to the totals.
	shedErrorKilowatts int64
}

// newFixture returns a fleet that has shed the first two feeders for an output of 20 MW.
func newFixture() *fixture {
	f := &fixture{
		Sample: Sample{At: time.Hour, Policy: &model.Policy{}, HasOutput: true, ActionDelay: model.SlotDuration},
	}
	for id := range model.NodeID(len(f.feeders)) {
		f.Policy.Feeders = append(f.Policy.Feeders,
			model.Feeder{Site: id, Priority: 1 + uint8(id/4), NominalKilowatts: feederKilowatts})
	}
	for row, position := range meritorder.ComputePositions(f.Policy.Feeders) {
		feeder := Feeder{Command: commandClose, Feeder: equipment.Feeder{
			Feeder:           f.Policy.Feeders[row],
			IsMetered:        true,
			LoadKilowatts:    feederKilowatts,
			MeteredKilowatts: feederKilowatts,
		}}
		f.Sites = append(f.Sites, Site{SiteStatus: SiteStatus{IsPresent: true}, Feeders: []Feeder{feeder}})
		rank := 0
		for !position.IsInWindow(model.FeederWindow{Count: rank + 1}) {
			rank++
		}
		f.feeders[rank] = &f.Sites[row].Feeders[0]
	}
	f.runFor(10 * time.Second)
	f.shedFeeders(2*feederKilowatts, 0, 2)
	f.runFor(10 * time.Second)
	return f
}

func (f *fixture) getSite(rank int) *Site { return &f.Sites[f.feeders[rank].Site] }

// shedFeeders applies an output and a window, and gives each feeder the command that follows from it.
func (f *fixture) shedFeeders(outputKilowatts int64, offset, count int) {
	f.applied.OutputKilowatts, f.applied.Window = outputKilowatts, model.FeederWindow{Offset: offset, Count: count}
	for rank := range f.feeders {
		isSelected := rank < 4 && (rank+4-offset%4)%4 < count || rank >= 4 && rank < count
		switch {
		case !f.getSite(rank).IsPresent || f.feeders[rank].MayBeInhibited:
		case isSelected:
			f.commandBreaker(rank, commandOpen)
		default:
			f.commandBreaker(rank, commandClose)
		}
	}
}

func (f *fixture) commandBreaker(rank int, command model.FeederCommand) {
	feeder := f.feeders[rank]
	if feeder.Command == command {
		return
	}
	feeder.Command, feeder.CommandAt, feeder.ReadCommand, feeder.ReadAt = command, f.At, command, f.At
	if command != model.FeederCommandNone {
		feeder.CommandedAt, feeder.IsOpenRequested = f.At, command == commandOpen
	}
	if command != model.FeederCommandNone && !feeder.IsStuck && !feeder.IsTripped &&
		feeder.IsOpen != feeder.IsOpenRequested {
		f.moveBreaker(rank)
	}
}

func (f *fixture) moveBreaker(rank int) {
	feeder := f.feeders[rank]
	feeder.IsOpen, feeder.MovedAt, feeder.PositionReportedAt = !feeder.IsOpen, f.At, 0
}

func (f *fixture) runFor(duration time.Duration) {
	for end := f.At + duration; f.At < end; f.At += model.SlotDuration {
		f.applied.Slot = model.GetSlot(f.At)
		f.Applied = []AppliedSlot{f.applied}
		f.Totals.Slot, f.Totals.ShedKilowatts, f.Totals.LoadPercent = f.applied.Slot, f.shedErrorKilowatts, 100
		f.Totals.WindowOffset, f.Totals.WindowCount = f.applied.Window.Offset, f.applied.Window.Count
		for rank, feeder := range f.feeders {
			if feeder.IsOpen && !feeder.IsOpenedByTrip {
				f.Totals.ShedKilowatts += feederKilowatts
			}
			if f.getSite(rank).IsPresent && !f.getSite(rank).HasGatewayOutage {
				f.reportFeeder(feeder)
			}
		}
		problem := f.auditor.CheckSample(&f.Sample)
		if f.problem == "" {
			f.problem = problem
		}
	}
}

func (f *fixture) reportFeeder(feeder *Feeder) {
	if feeder.PositionReportedAt == 0 {
		feeder.PositionReportedAt = f.At
	}
	if !feeder.IsDisconnected() {
		feeder.LoadReportedAt, feeder.ReportedKilowatts = f.At, feeder.MeteredKilowatts
	}
}

func (f *fixture) inhibitFeeder(rank int) {
	f.commandBreaker(rank, model.FeederCommandNone)
	f.feeders[rank].MayBeInhibited, f.feeders[rank].InhibitConfirmedAt = true, f.At
}

// closeLocally lets a crew close the first breaker, which the totals go on counting.
func (f *fixture) closeLocally() {
	f.inhibitFeeder(0)
	f.moveBreaker(0)
	f.feeders[0].CrewClosedAt = f.At
	f.feeders[0].IsClosedByCrew, f.feeders[0].IsOpenRequested, f.shedErrorKilowatts = true, false, feederKilowatts
}

// strandFeeder ends the order while the first breaker stays open, and repeats it. The totals go on counting that
// breaker.
func (f *fixture) strandFeeder() {
	f.shedFeeders(0, 0, 0)
	f.shedErrorKilowatts, f.Totals.StrandedKilowatts = -feederKilowatts, feederKilowatts
	f.runFor(5 * time.Second)
	f.shedFeeders(2*feederKilowatts, 0, 2)
	f.shedErrorKilowatts, f.Totals.StrandedKilowatts = 0, 0
}

// strandLoad moves the load of one feeder from the shed total to the stranded one.
func (f *fixture) strandLoad() {
	f.shedErrorKilowatts, f.Totals.StrandedKilowatts = -feederKilowatts, feederKilowatts
}

func (f *fixture) setPolicy(edit func(*model.Policy)) {
	f.Policy = new(*f.Policy)
	edit(f.Policy)
}

func (f *fixture) rotateFeeders(getOffset func(step int) int) {
	f.setPolicy(func(policy *model.Policy) { policy.RotationPeriod = 16 * time.Second })
	for step := range 12 {
		f.shedFeeders(2*feederKilowatts, getOffset(step), 2)
		f.runFor(8 * time.Second)
	}
}

// auditCase alters the fixture, which then runs for 45 s. problem is a part of the expected one, or "" for none.
type auditCase struct {
	alter   func(*fixture)
	problem string
}

func runCases(t *testing.T, cases map[string]auditCase) {
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			test.alter(f)
			f.runFor(45 * time.Second)
			if !strings.Contains(f.problem, test.problem) || (f.problem == "") != (test.problem == "") {
				t.Errorf("problem=%q, expected %q", f.problem, test.problem)
			}
		})
	}
}

func TestConfirmedInhibitBlocksCommands(t *testing.T) {
	const problem = "a command under a confirmed inhibit"
	runCases(t, map[string]auditCase{
		"no command":      {func(f *fixture) { f.inhibitFeeder(0) }, ""},
		"offered command": {func(f *fixture) { f.inhibitFeeder(2); f.feeders[2].Command = commandClose }, problem},
		"command between two samples": {func(f *fixture) {
			f.inhibitFeeder(2)
			f.runFor(time.Second)
			f.feeders[2].CommandedAt = f.At
		}, problem},
	})
}

func TestLostInhibitsNeedACause(t *testing.T) {
	const problem = "lost inhibits without a new cause"
	reportLoss := func(f *fixture) {
		f.getSite(2).LacksInhibits = true
		f.runFor(time.Second)
		f.getSite(2).LacksInhibits = false
		f.runFor(time.Second)
	}
	runCases(t, map[string]auditCase{
		"lost disk": {func(f *fixture) { f.getSite(2).DiskLossAt = f.At; reportLoss(f) }, problem},
		"no read": {
			func(f *fixture) { f.getSite(2).AwaitsInhibits = true },
			"has not read its inhibits",
		},
		"no cause":               {reportLoss, problem},
		"resume":                 {func(f *fixture) { f.ResetAt = f.At; reportLoss(f) }, ""},
		"after the confirmation": {func(f *fixture) { f.ResetAt = f.At; reportLoss(f); reportLoss(f) }, problem},
	})
}

func TestOnlySelectedFeedersOpen(t *testing.T) {
	openAfterRelease := func(delay time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.shedFeeders(0, 0, 0)
			f.runFor(delay)
			f.commandBreaker(0, commandOpen)
			f.runFor(time.Second)
			f.commandBreaker(0, commandClose)
		}
	}
	runCases(t, map[string]auditCase{
		"never selected":   {func(f *fixture) { f.commandBreaker(2, commandOpen) }, "a feeder that is not selected"},
		"command on time":  {openAfterRelease(time.Second), ""},
		"outdated command": {openAfterRelease(7 * time.Second), "a feeder that is not selected"},
	})
}

func TestCountedLoadIsOff(t *testing.T) {
	const problem = "kW as shed, but at most"
	runCases(t, map[string]auditCase{
		"overstated total": {
			func(f *fixture) { f.shedErrorKilowatts = 1 },
			"20001 kW as shed, but at most 20000",
		},
		"local closing": {(*fixture).closeLocally, problem},
		"local closing at a silent gateway": {
			func(f *fixture) { f.getSite(0).HasGatewayOutage = true; f.closeLocally() },
			"",
		},
		"local closing at an absent site": {
			func(f *fixture) { f.getSite(0).IsPresent = false; f.closeLocally() },
			"",
		},
		"commanded closing at an absent site": {func(f *fixture) {
			f.getSite(0).IsPresent, f.shedErrorKilowatts = false, feederKilowatts
			f.commandBreaker(0, commandClose)
		}, problem},
		"trip": {func(f *fixture) {
			f.feeders[2].IsOpenedByTrip, f.shedErrorKilowatts = true, feederKilowatts
			f.moveBreaker(2)
		}, problem},
		"false position": {func(f *fixture) {
			f.feeders[2].Contact = equipment.ContactFalseOpen
			f.shedFeeders(3*feederKilowatts, 0, 3)
		}, problem},
		"false position without a meter": {func(f *fixture) {
			f.feeders[2].Contact, f.feeders[2].IsMetered = equipment.ContactFalseOpen, false
			f.shedFeeders(3*feederKilowatts, 0, 3)
		}, ""},
		"stuck breaker of an earlier order": {
			func(f *fixture) { f.feeders[0].IsStuck = true; f.strandFeeder() },
			problem,
		},
		"absent site of an earlier order": {
			func(f *fixture) { f.getSite(0).IsPresent = false; f.runFor(3 * time.Second); f.strandFeeder() },
			problem,
		},
	})
}

func TestOrderIsCovered(t *testing.T) {
	keepPendingFor := func(duration time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.feeders[2].IsStuck, f.feeders[2].ResponseTime, f.Totals.PendingKilowatts = true, model.Never, feederKilowatts
			f.shedFeeders(3*feederKilowatts, 0, 3)
			f.runFor(duration)
			f.Totals.PendingKilowatts = 0
			f.shedFeeders(3*feederKilowatts, 0, 4)
		}
	}
	coverAfter := func(delay time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.shedFeeders(2*feederKilowatts+1, 0, 2)
			f.runFor(delay)
			f.shedFeeders(2*feederKilowatts+1, 0, 3)
		}
	}
	runCases(t, map[string]auditCase{
		"in time":           {coverAfter(6 * time.Second), ""},
		"late":              {coverAfter(7 * time.Second), "off for an output of 20001 kW; that has lasted"},
		"pending in time":   {keepPendingFor(time.Second), ""},
		"pending too long":  {keepPendingFor(2 * time.Second), "are off or within their timeout"},
		"no feeder remains": {func(f *fixture) { f.shedFeeders(100_000, 0, 6) }, ""},
		"fall":              {func(f *fixture) { f.shedFeeders(feederKilowatts, 1, 1) }, ""},
		"closing for a late breaker": {func(f *fixture) {
			f.feeders[2].IsStuck = true
			f.shedFeeders(2*feederKilowatts, 1, 2)
		}, "a closing leaves at most 10000 kW off"},
		"closing for a trip": {func(f *fixture) {
			f.feeders[2].IsOpenedByTrip, f.feeders[2].IsTripped = true, true
			f.moveBreaker(2)
			f.runFor(5 * time.Second)
			f.shedFeeders(2*feederKilowatts, 1, 2)
		}, "a closing leaves at most 10000 kW off"},
		"excessive closing": {
			func(f *fixture) { f.shedFeeders(feederKilowatts+1, 1, 1) },
			"a closing leaves at most 10000 kW off",
		},
	})
}

func TestBreakersCloseAfterAllOrders(t *testing.T) {
	releaseWithoutCommands := func(f *fixture) {
		f.applied = AppliedSlot{}
		f.shedErrorKilowatts, f.Totals.StrandedKilowatts = -2*feederKilowatts, 2*feederKilowatts
	}
	runCases(t, map[string]auditCase{
		"release":    {func(f *fixture) { f.shedFeeders(0, 0, 0) }, ""},
		"no command": {releaseWithoutCommands, "held open at an output of 0 kW"},
		"inhibited or unreachable": {func(f *fixture) {
			f.inhibitFeeder(0)
			f.getSite(1).HasGatewayOutage = true
			releaseWithoutCommands(f)
		}, ""},
	})
}

func TestFeedersTakeTurns(t *testing.T) {
	runCases(t, map[string]auditCase{
		"rotation": {func(f *fixture) { f.rotateFeeders(func(step int) int { return step }) }, ""},
		"omitted feeder": {
			func(f *fixture) { f.rotateFeeders(func(step int) int { return step % 2 }) },
			"2 turns, and another of its priority only 0",
		},
		"stalled rotation": {
			func(f *fixture) { f.rotateFeeders(func(int) int { return 0 }) },
			"the rotation has moved no breaker",
		},
	})
}

func TestOffLoadIsNotReplaced(t *testing.T) {
	const absentProblem = "omit load that an absent site has shed"
	failAsUnknown := func(f *fixture) {
		f.getSite(1).IsPresent = false
		f.Totals.UnknownSiteCount = 1
		f.strandLoad()
	}
	runCases(t, map[string]auditCase{
		"present site": {
			(*fixture).strandLoad,
			"10000 kW as shed or pending, but working breakers open at least 20000",
		},
		"absent site": {func(f *fixture) { f.getSite(0).IsPresent = false; f.strandLoad() }, absentProblem},
		"lost disk": {func(f *fixture) {
			f.getSite(0).DiskLossAt = f.At
			f.commandBreaker(0, model.FeederCommandNone)
			f.strandLoad()
		}, ""},
		"unknown site": {failAsUnknown, ""},
		"unknown site, required": {
			func(f *fixture) { f.auditor.CountsAbsentSites = true; failAsUnknown(f) },
			absentProblem,
		},
	})
}

func TestOffLoadIsInTheTotals(t *testing.T) {
	hideLoad := func(f *fixture) {
		f.getSite(0).IsPresent, f.getSite(0).DiskLossAt, f.shedErrorKilowatts = false, f.At, -feederKilowatts
	}
	runCases(t, map[string]auditCase{
		"hidden load":  {hideLoad, "10000 kW as shed, pending or stranded"},
		"unknown site": {func(f *fixture) { hideLoad(f); f.Totals.UnknownSiteCount = 1 }, ""},
	})
}

func TestSelectionIsEconomical(t *testing.T) {
	runCases(t, map[string]auditCase{
		"surplus": {
			func(f *fixture) { f.shedFeeders(2*feederKilowatts, 0, 4) },
			"held off for an output of 20000 kW",
		},
		"surplus of one feeder": {func(f *fixture) { f.shedFeeders(2*feederKilowatts, 0, 3) }, ""},
		"surplus under a restoration policy": {func(f *fixture) {
			f.setPolicy(func(policy *model.Policy) { policy.RestoresOnlyOnRelease = true })
			f.shedFeeders(2*feederKilowatts, 0, 4)
		}, ""},
		"priority": {func(f *fixture) {
			f.applied.OutputKilowatts, f.applied.Window.Count = 4*feederKilowatts, 5
			f.commandBreaker(2, commandOpen)
			f.commandBreaker(4, commandOpen)
		}, "priority 2 has been open"},
		"priority beside an inhibit": {
			func(f *fixture) { f.inhibitFeeder(3); f.shedFeeders(4*feederKilowatts, 0, 5) },
			"",
		},
		"hunting": {func(f *fixture) {
			f.feeders[3].HasFailed = true
			for range 3 {
				f.shedFeeders(2*feederKilowatts, 0, 3)
				f.runFor(5 * time.Second)
				f.shedFeeders(2*feederKilowatts, 0, 2)
				f.runFor(5 * time.Second)
			}
		}, "told to open 3 times"},
	})
}

func TestStrandedLoadMustBeOff(t *testing.T) {
	runCases(t, map[string]auditCase{
		"load in service": {func(f *fixture) {
			f.auditor.CountsAbsentSites, f.Totals.StrandedKilowatts = true, 1
		}, "20001 kW as shed or stranded"},
		"exact totals": {func(f *fixture) { f.auditor.CountsAbsentSites = true }, ""},
	})
}

// FL5. During an outage, a release can take effect through a vote that is never decided. It strands an inhibited feeder.
func TestKnownIssueUndecidedReleaseFailsTheAudit(t *testing.T) {
	f := newFixture()
	f.inhibitFeeder(0)
	f.HasOutput = false
	f.runFor(time.Second)
	f.HasOutput = true
	f.strandLoad()
	f.runFor(4 * time.Second)
	testutil.ExpectFailure(t, "FL5", "reports replaced load", strings.Contains(f.problem, "working breakers"), true, false)
}
