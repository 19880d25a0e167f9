package feeders_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/feeders"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// feederSite has the first of the cluster's two feeders.
const feederSite = 0

// emptyRegister has no snapshot, and the first acceptor as its keeper.
type emptyRegister struct{}

func (emptyRegister) FindSnapshot() *register.Snapshot { return nil }

func (emptyRegister) SelectKeeper(committee []model.NodeID, _ *roster.Roster, _ model.Slot) model.NodeID {
	return committee[0]
}

type fixture struct {
	orderSlot model.Slot
	*componenttest.Fixture
	*feeders.Feeders
	members    *roster.Roster
	isDisarmed bool
}

func newTopology(size int) *overlay.Topology {
	cluster := model.NewCluster(size, 2, 4)
	cluster.Policy.Feeders = model.FeederTable{{Site: feederSite, Priority: 1, NominalKilowatts: 8000}, {Site: 2, Priority: 1, NominalKilowatts: 8000}}
	return overlay.NewTopology(cluster)
}

func newFixture(id model.NodeID, unlisted ...model.NodeID) *fixture {
	return newTopologyFixture(newTopology(40), id, unlisted...)
}

func newTopologyFixture(topology *overlay.Topology, id model.NodeID, unlisted ...model.NodeID) *fixture {
	f := &fixture{Fixture: componenttest.New(topology, id)}
	f.Feeders = feeders.New(f.Context, f.Decisions.Table, feeders.Stored{})
	f.ConnectRegister(emptyRegister{})
	f.members = f.NewRoster(f.Slot-1, 1, roster.Roster{Unlisted: unlisted})
	return f
}

// runSlot decides a window of feederCount feeders, and starts the next slot.
func (f *fixture) runSlot(feederCount int) {
	decision := allocation.Decision{Slot: f.Slot, OutputKilowatts: uint32(feederCount) * 8000}
	decision.Count, decision.ExpectedKilowatts, decision.LoadPercent = feederCount, decision.OutputKilowatts, 100
	if feederCount == 0 {
		f.orderSlot = 0
	} else if f.orderSlot == 0 {
		f.orderSlot = f.Slot
	}
	decision.StartSlot = f.orderSlot
	f.runDecision(decision)
}

// runDecision is runSlot for any decision. It sets the slot.
func (f *fixture) runDecision(decision allocation.Decision) {
	decide, fields := componenttest.NewDecide(f.Slot, decision.OutputKilowatts, f.members), []byte{0}
	if decision.Slot = f.Slot; decision.IsSuspended {
		// The flag of SuspendedSince, and its value.
		fields = []byte{0x80, 0x04, 1}
	}
	decide.Value.Output.Encoded = string(allocation.AppendState(fields, decision))
	f.ObserveDecision(f.Learn(decide))
	f.FollowOutput(f.Now, f.Slot, !f.isDisarmed)
	f.SetTime((f.Slot + 1).GetStart())
	f.StartSlot()
}

func (f *fixture) runSlots(slotCount, feederCount int) {
	for range slotCount {
		f.runSlot(feederCount)
	}
}

func TestSumWithoutAListedSiteIsIncomplete(t *testing.T) {
	const unlistedSite, listedSite = 5, 6
	for toggled, expected := range map[model.NodeID]int64{unlistedSite: 8000, listedSite: 0} {
		f := newFixture(1, unlistedSite)
		f.runSlot(1)
		f.ObserveCertificate(&wire.Certificate{
			Anchor: f.Slot - 1, Toggles: roster.Set{toggled}, Feeders: allocation.Report{OffKilowatts: 8000},
		})
		testutil.RequireEqual(t, "is complete", f.GetCertificate(f.Slot-1).IsComplete, expected > 0)
		testutil.RequireEqual(t, "shed kW", f.GetTotals().ShedKilowatts, expected)
	}
}

func TestRetractionClosesNoBreakerUntilACertificateCoversTheOutput(t *testing.T) {
	requireClosingAwaitsCertificate(t, func(f *fixture, decision *allocation.Decision) {
		decision.IsSuspended = true
		f.runDecision(*decision)
		decision.IsSuspended, decision.Count = false, 0
	})
}

func TestSiteThatMissesItsUnlistingClosesNoBreakerUntilACertificateCoversTheOutput(t *testing.T) {
	requireClosingAwaitsCertificate(t, func(f *fixture, decision *allocation.Decision) {
		f.SetTime((f.Slot + 20).GetStart())
		decision.Offset++
	})
}

// requireClosingAwaitsCertificate calls interrupt after a window with the site's feeder. That removes the feeder from the decision.
func requireClosingAwaitsCertificate(t *testing.T, interrupt func(*fixture, *allocation.Decision)) {
	f := newFixture(feederSite)
	runCoveredSlot := func(decision allocation.Decision, offKilowatts int64) model.FeederCommand {
		f.runDecision(decision)
		f.ObserveCertificate(&wire.Certificate{Anchor: f.Slot - 1, Feeders: allocation.Report{OffKilowatts: offKilowatts}})
		return f.ListStatuses(f.Now)[0].Command
	}
	f.runSlots(20, 0)
	decision := allocation.Decision{OutputKilowatts: 8000, State: allocation.State{Window: allocation.Window{Count: 1}, ExpectedKilowatts: 8000}}
	for range 2 {
		runCoveredSlot(decision, 8000)
	}
	interrupt(f, &decision)
	decision.OutputKilowatts = 4000
	for _, offKilowatts := range []int64{3000, 3000, 4000} {
		testutil.RequireEqual(t, "command before the output is covered", runCoveredSlot(decision, offKilowatts), model.FeederCommandOpen)
	}
	testutil.RequireEqual(t, "command", runCoveredSlot(decision, 4000), model.FeederCommandClose)
}

func TestFeederOfADisarmedSiteIsStrandedInTheNextEventWithoutACurrentPosition(t *testing.T) {
	f := newFixture(feederSite)
	f.runSlots(3, 0)
	f.runSlots(3, 1)
	testutil.RequireNoError(t, f.RecordReading(f.Instant.Monotonic, 0, model.FeederReading{Breaker: model.BreakerOpen}))
	f.isDisarmed = true
	f.runSlots(40, 1)
	f.runSlots(2, 0)
	f.runSlots(2, 1)
	report := f.GetReport(f.Decisions.FindDecided(f.Slot - 1))
	testutil.RequireEqual(t, "off and stranded kW", []int64{report.OffKilowatts, report.StrandedKilowatts}, []int64{0, 8000})
}

func (f *fixture) getLastReport() allocation.Report {
	return f.GetReport(f.Decisions.FindDecided(f.Slot - 1)).OmitSurvey()
}
