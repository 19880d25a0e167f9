package feeders_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/feeders"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// feederSite has the first of the cluster's two feeders.
const feederSite = 0

var witnesses = []model.NodeID{20, 11, 30}

type fixture struct {
	orderSlot model.Slot
	*componenttest.Fixture
	*feeders.Feeders
	members *roster.Roster
	epoch   model.EpochState
	// dropsOwnCopyRequests keeps runSlot from answering the site's requests for its own report.
	dropsOwnCopyRequests bool
	isDisarmed           bool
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
	f.members = f.NewRoster(f.Slot-1, 1, roster.Roster{Unlisted: unlisted})
	return f
}

// runSlot decides a window of feederCount feeders, starts the next slot, and returns the requests sent then.
func (f *fixture) runSlot(feederCount int) componenttest.Sent[*wire.Witness] {
	decision := allocation.Decision{Slot: f.Slot, OutputKilowatts: uint32(feederCount) * 8000}
	decision.Count, decision.ExpectedKilowatts, decision.LoadPercent = feederCount, decision.OutputKilowatts, 100
	if feederCount == 0 {
		f.orderSlot = 0
	} else if f.orderSlot == 0 {
		f.orderSlot = f.Slot
	}
	decision.StartSlot = f.orderSlot
	return f.runDecision(decision)
}

// runDecision is runSlot for any decision. It sets the slot.
func (f *fixture) runDecision(decision allocation.Decision) componenttest.Sent[*wire.Witness] {
	decide, fields := componenttest.NewDecide(f.Slot, decision.OutputKilowatts, f.members), []byte{0}
	if decision.Slot = f.Slot; decision.IsSuspended {
		// The flag of SuspendedSince, and its value.
		fields = []byte{0x80, 0x04, 1}
	}
	decide.Value.Output.Encoded, decide.Value.Epoch = string(allocation.AppendState(fields, decision)), f.epoch
	f.ObserveDecision(f.Learn(decide))
	f.FollowOutput(f.Now, f.Slot, !f.isDisarmed)
	f.SetTime((f.Slot + 1).GetStart())
	f.StartSlot()
	sent, reports := componenttest.TakeSent[*wire.Witness](f.Fixture), componenttest.Sent[*wire.Witness]{}
	for index, message := range sent.Messages {
		if !message.IsOwnCopy {
			reports.To, reports.Messages = append(reports.To, sent.To[index]), append(reports.Messages, message)
		} else if !f.dropsOwnCopyRequests {
			f.HandleWitness(sent.To[index], &wire.Witness{Site: feederSite, IsOwnCopy: true, IsReply: true})
		}
	}
	return reports
}

// runAnsweredSlots returns the receivers of each slot's requests, which all answer.
func (f *fixture) runAnsweredSlots(slotCount, feederCount int) (receivers [][]model.NodeID) {
	for range slotCount {
		sent := f.runSlot(feederCount)
		for index, request := range sent.Messages {
			reply := *request
			reply.IsReply = true
			f.HandleWitness(sent.To[index], &reply)
		}
		receivers = append(receivers, sent.To)
	}
	return receivers
}

func TestSiteRepeatsItsReportUntilEachWitnessHasAnswered(t *testing.T) {
	f := newFixture(feederSite)
	testutil.RequireEqual(t, "first receivers", f.runSlot(0).To, witnesses[:1])
	testutil.RequireEqual(t, "later receivers", slices.Concat(f.runAnsweredSlots(20, 0)...), []model.NodeID{11, 20, 30})
}

func TestAllWitnessesLearnOfAClosingAtOnce(t *testing.T) {
	f := newFixture(feederSite)
	f.runAnsweredSlots(3, 0)
	f.runAnsweredSlots(3, 1)
	testutil.RequireNoError(t, f.RecordReading(f.Instant.Monotonic, 0, model.FeederReading{Breaker: model.BreakerOpen}))
	f.FollowOutput(f.Now, 0, true)
	testutil.RequireEqual(t, "first receiver of an opening", componenttest.TakeSent[*wire.Witness](f.Fixture).To, witnesses[:1])
	testutil.RequireEqual(t, "later receivers", f.runAnsweredSlots(3, 1), [][]model.NodeID{{11}, {20}, {30}})
	testutil.RequireEqual(t, "receivers of a closing", f.runSlot(0).To, witnesses)
}

func TestFormerWitnessSendsItsCopyToTheNewOnes(t *testing.T) {
	f := newFixture(witnesses[0], feederSite)
	stored := wire.Witness{Site: feederSite, Version: 5, Report: allocation.Report{OffKilowatts: 8000}}
	f.runAnsweredSlots(3, 1)
	f.HandleWitness(feederSite, new(stored))
	componenttest.TakeSent[*wire.Witness](f.Fixture)
	f.Stubs.EpochTopology, f.epoch.ChangeCount = newTopology(48), 1
	testutil.RequireEqual(t, "first request", f.runSlot(1).Messages, []*wire.Witness{&stored})
	testutil.RequireEqual(t, "later receivers", slices.Concat(f.runAnsweredSlots(20, 1)...), []model.NodeID{13, 24, 36})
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
	f.runAnsweredSlots(20, 0)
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

func TestWitnessPassesOnTheAdditionsAfterItsCopy(t *testing.T) {
	f := newFixture(witnesses[0])
	f.runSlot(0)
	f.HandleWitness(feederSite, &wire.Witness{Site: feederSite, Version: 5})
	f.runSlot(1)
	f.HandleWitness(witnesses[1], &wire.Witness{Site: feederSite})
	reply := componenttest.TakeSent[*wire.Witness](f.Fixture).Messages[0]

	restarted := newFixture(witnesses[1], feederSite)
	restarted.runSlot(1)
	for range 2 {
		restarted.HandleWitness(witnesses[0], reply)
	}
	restarted.HandleQuery(1, &wire.FeederQuery{Site: feederSite})
	testutil.RequireEqual(t, "stranded kW", componenttest.TakeSent[*wire.FeederPage](restarted.Fixture).Messages[0].StrandedKilowatts, 8000)
}

func TestFeederOfADisarmedSiteIsStrandedInTheNextEventWithoutACurrentPosition(t *testing.T) {
	f := newFixture(feederSite)
	f.runAnsweredSlots(3, 0)
	f.runAnsweredSlots(3, 1)
	testutil.RequireNoError(t, f.RecordReading(f.Instant.Monotonic, 0, model.FeederReading{Breaker: model.BreakerOpen}))
	f.isDisarmed = true
	f.runAnsweredSlots(40, 1)
	f.runAnsweredSlots(2, 0)
	f.runAnsweredSlots(2, 1)
	report := f.GetReport(f.Decisions.FindDecided(f.Slot - 1))
	testutil.RequireEqual(t, "off and stranded kW", []int64{report.OffKilowatts, report.StrandedKilowatts}, []int64{0, 8000})
}

func TestWitnessesCopyIsReadAgainstTheTableInForce(t *testing.T) {
	for name, outdated := range map[string]model.Feeder{
		"lower nominal load": {Site: feederSite, Priority: 1, NominalKilowatts: 1000},
		"exempt":             {Site: feederSite, Priority: model.PriorityExempt, NominalKilowatts: 8000},
	} {
		f, cluster := newFixture(feederSite), newTopology(40).Cluster
		current := f.Decisions.Topology
		cluster.Policy.Feeders[0] = outdated
		f.Decisions.Topology = overlay.NewTopology(cluster)
		f.Feeders = feeders.New(f.Context, f.Decisions.Table, feeders.Stored{Disk: model.DiskEmpty})
		f.HandleWitness(witnesses[0], &wire.Witness{
			Site: feederSite, IsOwnCopy: true, IsReply: true, Report: allocation.Report{OffKilowatts: 8000},
			OffPoints: model.PointSet{0, 100},
		})
		f.Decisions.Topology = current
		f.AdoptTopology()
		f.runSlot(1)
		testutil.RequireEqual(t, name+": off kW", f.GetReport(f.Decisions.FindDecided(f.Slot-1)).OffKilowatts, 8000)
	}
}
