package specification

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	siteCount = 8
	daySlots  = 24 * 3600 * 4
	// responseSlots is the result of getResponseSlots with an action delay of 1.
	responseSlots = 9
)

// fixture plays a cluster in which every slot is marked.
type fixture struct {
	t     *testing.T
	model *Model
	// slot is the next one.
	slot model.Slot
	// proposals are those of each site in the next slots, and absent lists the sites that are counted out of them.
	proposals   [siteCount]model.Proposal
	absent      []uint
	markDelay   int
	actionDelay int
	// raisesOutput is Observation.RaisesOutput of the next slots.
	raisesOutput bool
}

func newFixture(t *testing.T, policy model.Policy) *fixture {
	cluster := model.NewCluster(siteCount, 1, 1)
	cluster.Policy = policy
	return &fixture{t: t, model: NewModel(&cluster, siteCount), slot: 1000, markDelay: 1, actionDelay: 1}
}

func (f *fixture) getSubmissionTime() time.Duration { return f.slot.GetStart() - 100*time.Millisecond }

// writeRequest submits a request that holds until it is lowered.
func (f *fixture) writeRequest(id model.NodeID, kilowatts uint32, lifetimeSlots model.Slot) {
	record := history.NewProposalRecord(&model.ProposalRequest{Kilowatts: kilowatts, HoldsUntilLowered: true}, f.slot, f.slot+lifetimeSlots-1)
	record.Controller, record.At = id, f.getSubmissionTime()
	f.model.AddRequest(&record)
	f.proposals[id] = model.Proposal{Kilowatts: kilowatts, Proposer: id, Present: true}
}

func (f *fixture) killSites(ids ...uint) {
	for _, id := range ids {
		f.model.AddCrash(model.NodeID(id), f.slot)
		f.proposals[id], f.absent = model.Proposal{}, append(f.absent, id)
	}
}

func (f *fixture) sendCommand(command model.Command) history.Record {
	command.Slot = f.slot - 1
	record := history.NewCommandRecord(&command)
	record.At = f.getSubmissionTime()
	f.model.AddCommand(&record, 0)
	return record
}

// executeCommand sends a command that the next slot applies.
func (f *fixture) executeCommand(command model.Command) {
	f.model.AddCommandSuccess(new(history.NewCommandSuccessRecord(new(f.sendCommand(command)), f.slot)))
}

func (f *fixture) advanceSlot(decision model.Decision, isDecided bool) Expectation {
	seen := NewObservation(f.slot, siteCount)
	seen.Decision, seen.IsDecided, seen.MarkDelay, seen.ActionDelay = decision, isDecided, f.markDelay, f.actionDelay
	seen.HasFixedActionDelay, seen.RaisesOutput = true, f.raisesOutput
	copy(seen.Proposals, f.proposals[:])
	for _, id := range f.absent {
		seen.Absent.Set(id)
	}
	f.slot++
	return f.model.Advance(&seen)
}

// refused stands for the proposer of a refused slot.
const refused = -1

// decideSlots decides the proposal of a site in slotCount slots with one output, which each must allow. It returns the bounds of the last.
func (f *fixture) decideSlots(slotCount, proposer int, outputKilowatts uint32) (bounds Range) {
	f.t.Helper()
	decision := model.Decision{HasOutput: true, OutputKilowatts: outputKilowatts}
	if proposer != refused {
		decision.Proposal = f.proposals[proposer]
	}
	for index := range slotCount {
		if bounds = f.advanceSlot(decision, true).Output; outputKilowatts < bounds.Low || outputKilowatts > bounds.High {
			f.t.Fatalf("slot %d of %d: bounds=%v, expected them to allow %d kW", index, slotCount, bounds, outputKilowatts)
		}
	}
	return bounds
}

func (f *fixture) requireBounds(actual Range, low, high uint32) {
	f.t.Helper()
	if expected := (Range{low, high}); actual != expected {
		f.t.Fatalf("bounds=%v, expected %v", actual, expected)
	}
}

func TestRefusedSlotsMustNotKeepARequestUnserved(t *testing.T) {
	for confirmationCount := 1; confirmationCount <= model.MaxConfirmationCount; confirmationCount++ {
		f := newFixture(t, model.Policy{ConfirmationCount: confirmationCount})
		for id := range model.NodeID(siteCount) {
			f.writeRequest(id, 1000*uint32(siteCount-id), daySlots)
		}
		confirmed := f.proposals[confirmationCount-1].Kilowatts
		f.requireBounds(f.decideSlots(responseSlots-1, refused, 0), 0, confirmed)
		f.requireBounds(f.decideSlots(1, refused, confirmed), confirmed, confirmed)
	}
}

func TestLoweredRequestMustRestoreLoad(t *testing.T) {
	for _, proposer := range []int{0, refused} {
		f := newFixture(t, model.Policy{})
		f.writeRequest(0, 80_000, daySlots)
		f.decideSlots(1, 0, 80_000)
		f.writeRequest(0, 60_000, daySlots)
		f.requireBounds(f.decideSlots(responseSlots-1, proposer, 80_000), 60_000, 80_000)
		f.requireBounds(f.decideSlots(1, proposer, 60_000), 60_000, 60_000)
	}
}

func TestNoFallIsRequiredWithoutCertificates(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.writeRequest(0, 80_000, daySlots)
	f.decideSlots(1, 0, 80_000)
	f.writeRequest(0, 0, daySlots)
	f.markDelay = 30
	f.requireBounds(f.decideSlots(30, 0, 80_000), 0, 80_000)
}

func TestMarkedSetpointSurvivesAnImmediateRestart(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.writeRequest(0, 80_000, daySlots)
	f.decideSlots(1, 0, 80_000)
	f.killSites(0, 1, 2, 3)
	f.decideSlots(1, refused, 80_000)
	f.absent = nil
	f.requireBounds(f.decideSlots(100, refused, 80_000), 80_000, 80_000)
}

func TestProposalOfASlotThatRecoveryRefusedRestoresNoLoad(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.proposals[0] = model.Proposal{Kilowatts: 80_000, Present: true}
	f.decideSlots(1, 0, 80_000)
	f.proposals[0].Kilowatts = 0
	f.advanceSlot(model.Decision{}, true)
	f.proposals[0] = model.Proposal{}
	f.requireBounds(f.decideSlots(1, refused, 80_000), 80_000, 80_000)
}

func TestRunnerUpKeepsTheFloorOnceACensusMustHaveIt(t *testing.T) {
	for standingSlots, expectedLow := range map[int]uint32{2: 0, responseSlots + 1: 50_000} {
		f := newFixture(t, model.Policy{})
		f.writeRequest(0, 60_000, daySlots)
		f.writeRequest(1, 50_000, daySlots)
		f.decideSlots(standingSlots, 0, 60_000)
		f.killSites(1)
		f.writeRequest(0, 0, daySlots)
		f.requireBounds(f.decideSlots(100, 0, 50_000), expectedLow, 50_000)
	}
}

func TestDecidedRequestOutlastsItsSiteAndItsPeers(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.writeRequest(0, 60_000, daySlots)
	f.writeRequest(7, 0, daySlots)
	f.decideSlots(1, 0, 60_000)
	f.killSites(0, 1, 2)
	f.requireBounds(f.decideSlots(100, 7, 60_000), 60_000, 60_000)
	f.killSites(3)
	f.requireBounds(f.decideSlots(1, 7, 60_000), 60_000, 60_000)
}

func TestDeadOrLapsedRequestConfirmsNoRise(t *testing.T) {
	for _, isDead := range []bool{true, false} {
		f := newFixture(t, model.Policy{ConfirmationCount: 2})
		f.writeRequest(0, 90_000, map[bool]model.Slot{true: daySlots, false: 4}[isDead])
		f.writeRequest(1, 90_000, daySlots)
		f.writeRequest(2, 0, daySlots)
		f.decideSlots(4, 0, 90_000)
		if f.proposals[0] = (model.Proposal{}); isDead {
			f.killSites(0)
		}
		f.requireBounds(f.decideSlots(20, 2, 90_000), 90_000, 90_000)
		f.writeRequest(1, 0, daySlots)
		f.decideSlots(20, 2, 0)
		f.writeRequest(1, 90_000, daySlots)
		f.requireBounds(f.decideSlots(20, 2, 0), 0, 0)
	}
}

func TestRequestStaysEndedAfterAnUnblock(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.writeRequest(0, 900_000, daySlots)
	f.writeRequest(1, 0, daySlots)
	f.decideSlots(2, 0, 900_000)
	f.executeCommand(model.Command{Kind: model.CommandBlock})
	f.decideSlots(2, 1, 900_000)
	f.executeCommand(model.Command{Kind: model.CommandUnblock})
	f.requireBounds(f.decideSlots(20, 1, 0), 0, 0)
	f.writeRequest(0, 5000, daySlots)
	f.requireBounds(f.decideSlots(20, 1, 5000), 5000, 5000)
}

func TestEndedRequestThatIsStillOfferedIsNoSetpoint(t *testing.T) {
	for _, kinds := range [][]model.CommandKind{{model.CommandRelease}, {model.CommandBlock}, {model.CommandBlock, model.CommandUnblock}} {
		f := newFixture(t, model.Policy{})
		f.writeRequest(0, 900_000, daySlots)
		f.writeRequest(1, 0, daySlots)
		f.decideSlots(1, refused, 0)
		for _, kind := range kinds {
			f.executeCommand(model.Command{Kind: kind})
			f.decideSlots(2, refused, 0)
		}
		if limit := f.advanceSlot(model.Decision{}, true).MaxSetpointKilowatts; limit != 0 {
			t.Errorf("commands=%v: highest setpoint=%d kW, expected 0", kinds, limit)
		}
	}
}

func TestReleaseEndsRequestsAndTheOrderAtOnce(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.writeRequest(0, 60_000, daySlots)
	f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 70_000})
	f.requireBounds(f.decideSlots(3, 0, 70_000), 70_000, 70_000)
	f.executeCommand(model.Command{Kind: model.CommandRelease})
	f.requireBounds(f.decideSlots(1, refused, 0), 0, 0)
}

func TestOrderExpiresWithoutProposals(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 70_000, SlotCount: 8})
	f.requireBounds(f.decideSlots(7, refused, 70_000), 70_000, 70_000)
	f.decideSlots(1, refused, 70_000)
	f.requireBounds(f.decideSlots(1, refused, 0), 0, 0)
}

func TestCommandWithoutAReplyCannotOverrideALaterOne(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.sendCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 70_000})
	f.requireBounds(f.decideSlots(2, refused, 0), 0, 70_000)
	f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 1000})
	f.requireBounds(f.decideSlots(2, refused, 1000), 1000, 1000)
}

func TestRestorationPolicyGivesExactBounds(t *testing.T) {
	f := newFixture(t, model.Policy{MinHold: time.Second, RestoreStepKilowatts: 400, RestoreInterval: 500 * time.Millisecond})
	f.proposals[0] = model.Proposal{Kilowatts: 1000, Present: true}
	for _, expected := range []uint32{1000, 1000, 1000, 1000, 600, 600, 200, 200, 0} {
		f.requireBounds(f.decideSlots(1, 0, expected), expected, expected)
		f.proposals[0].Kilowatts = 0
	}

	f = newFixture(t, model.Policy{RestoresOnlyOnRelease: true})
	f.writeRequest(0, 1000, daySlots)
	f.decideSlots(1, 0, 1000)
	f.writeRequest(0, 0, daySlots)
	f.requireBounds(f.decideSlots(50, 0, 1000), 1000, 1000)
	f.executeCommand(model.Command{Kind: model.CommandRelease})
	f.requireBounds(f.decideSlots(1, refused, 0), 0, 0)
}

func TestSlotWithoutAnOutputNeedNotRestoreAStep(t *testing.T) {
	f := newFixture(t, model.Policy{RestoreStepKilowatts: 100, RestoreInterval: model.SlotDuration})
	f.proposals[0] = model.Proposal{Kilowatts: 1000, Present: true}
	f.decideSlots(1, 0, 1000)
	f.proposals[0].Kilowatts = 0
	f.decideSlots(1, 0, 900)
	f.advanceSlot(model.Decision{}, true)
	f.requireBounds(f.decideSlots(1, 0, 800), 800, 900)
	f.requireBounds(f.decideSlots(1, 0, 700), 700, 700)
}

func TestProposalOfASlotThatClosesAsRefusedNeverBecomesTheOutput(t *testing.T) {
	const kilowatts = 5_000_000
	for _, isDecided := range []bool{true, false} {
		f := newFixture(t, model.Policy{})
		f.proposals[0] = model.Proposal{Kilowatts: kilowatts, Present: true}
		openSlot := f.slot
		f.advanceSlot(model.Decision{}, isDecided)
		f.proposals[0] = model.Proposal{}
		expected := f.advanceSlot(model.Decision{HasOutput: true, OutputKilowatts: kilowatts}, true)
		if isDecided && expected.Output.High != 0 || !isDecided && expected.OpenSince != openSlot {
			t.Errorf("isDecided=%t: expectation=%+v, expected a bound of 0 kW, or a reference to the open slot %d", isDecided, expected, openSlot)
		}
	}
}

func TestWritesOfOneSiteAreBounded(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.markDelay = 0
	for kilowatts := range uint32(10 * maxWrites) {
		f.writeRequest(0, kilowatts, daySlots)
		f.decideSlots(1, refused, kilowatts)
	}
	if count := len(f.model.sites[0].sources[0].writes); count > maxWrites {
		t.Errorf("writes=%d, expected at most %d", count, maxWrites)
	}
}

func TestZeroFromAnotherSourceEndsNoRequest(t *testing.T) {
	f := newFixture(t, model.Policy{})
	writeSource := func(sourceIndex int, kilowatts uint32) {
		f.model.AddClientRequest(ClientRequest{
			SourceIndex: sourceIndex, Kilowatts: kilowatts, EarliestSlot: f.slot, LatestSlot: f.slot + 1, SlotCount: daySlots, HoldsUntilLowered: true,
		})
	}
	writeSource(1, 5000)
	writeSource(0, 0)
	f.requireBounds(f.decideSlots(responseSlots+1, refused, 5000), 5000, 5000)
	writeSource(1, 0)
	f.requireBounds(f.decideSlots(responseSlots, refused, 5000), 0, 5000)
	f.requireBounds(f.decideSlots(1, refused, 0), 0, 0)
}

func TestLoweredRequestMustRestoreLoadWhileControllersKeepRestarting(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.writeRequest(0, 80_000, daySlots)
	f.decideSlots(1, 0, 80_000)
	f.writeRequest(0, 0, daySlots)
	for _, id := range []uint{1, 3, 5, 7} {
		f.killSites(id)
		f.decideSlots(1, 0, 80_000)
		f.absent = nil
		f.decideSlots(1, 0, 80_000)
	}
	f.requireBounds(f.decideSlots(1, 0, 0), 0, 0)
}

func TestReturnOfASiteThatMissedARequestMustNotEndIt(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.killSites(3)
	f.writeRequest(0, 80_000, daySlots)
	f.writeRequest(7, 0, daySlots)
	f.decideSlots(responseSlots+1, 0, 80_000)
	f.absent = nil
	f.killSites(0, 1)
	f.requireBounds(f.decideSlots(100, 7, 80_000), 80_000, 80_000)
}

func TestOrderMustEndTheSetpointOfItsOwnSlot(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.proposals[0] = model.Proposal{Kilowatts: 70_000, Present: true}
	f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 1000})
	f.requireBounds(f.decideSlots(1, 0, 70_000), 70_000, 70_000)
	f.proposals[0] = model.Proposal{}
	f.requireBounds(f.decideSlots(1, refused, 1000), 1000, 1000)
}
