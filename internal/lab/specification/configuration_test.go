package specification

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// changeConfiguration begins an epoch with the next slot.
func (f *fixture) changeConfiguration(edit func(*model.Cluster)) {
	next := *f.model.cluster
	edit(&next)
	f.model.ChangeConfiguration(&next, f.slot)
}

// newHoldingFixture returns a cluster in which site 0 has held 80,000 kW for long, and site 7 asks for 10,000 kW.
func newHoldingFixture(t *testing.T, policy model.Policy) *fixture {
	f := newFixture(t, policy)
	f.writeRequest(0, 80_000, daySlots)
	f.writeRequest(7, 10_000, daySlots)
	f.decideSlots(2*responseSlots, 0, 80_000)
	return f
}

func TestStricterConfigurationMustNotRestoreLoad(t *testing.T) {
	for name, edit := range map[string]func(*model.Cluster){
		"confirmation count": func(next *model.Cluster) { next.Policy.ConfirmationCount = 2 },
		"cap":                func(next *model.Cluster) { next.MaxSetpointKilowatts = 20_000 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newHoldingFixture(t, model.Policy{})
			f.changeConfiguration(edit)
			f.decideSlots(1, 0, 80_000)
			f.requireBounds(f.decideSlots(2*maxStallSlots, 7, 80_000), 80_000, 80_000)
			// The new configuration does not allow a rise.
			f.writeRequest(0, 90_000, daySlots)
			f.requireBounds(f.decideSlots(responseSlots, 7, 80_000), 80_000, 80_000)
			f.writeRequest(0, 10_000, daySlots)
			f.requireBounds(f.decideSlots(responseSlots, 7, 10_000), 10_000, 10_000)
		})
	}
}

func TestHoldOfADeadSiteMustOutlastTheRemovalOfOtherSites(t *testing.T) {
	f := newHoldingFixture(t, model.Policy{})
	f.killSites(0)
	f.changeConfiguration(func(next *model.Cluster) { next.Removed = []model.NodeID{1, 2, 3} })
	f.requireBounds(f.decideSlots(2*maxStallSlots, 7, 80_000), 80_000, 80_000)
}

func TestRemovalOfASiteMustEndItsHold(t *testing.T) {
	f := newHoldingFixture(t, model.Policy{})
	f.changeConfiguration(func(next *model.Cluster) { next.Removed = []model.NodeID{0} })
	f.decideSlots(1, 0, 80_000)
	f.requireBounds(f.decideSlots(responseSlots, 7, 10_000), 10_000, 10_000)
}

func TestAnotherMinHoldCountsFromTheLastRise(t *testing.T) {
	for minHold, expected := range map[time.Duration]uint32{time.Minute: 80_000, 0: 10_000} {
		f := newHoldingFixture(t, model.Policy{MinHold: time.Hour})
		f.writeRequest(0, 0, daySlots)
		f.decideSlots(2*responseSlots, refused, 80_000)
		f.changeConfiguration(func(next *model.Cluster) { next.Policy.MinHold = minHold })
		f.requireBounds(f.decideSlots(2*responseSlots, refused, expected), expected, expected)
	}
}

func TestLeavingShadowModeMustEndHoldsAndOrdersAtOnce(t *testing.T) {
	previous := model.NewCluster(siteCount, 1, 1)
	previous.Policy = model.Policy{IsShadow: true, MinHold: time.Hour, RestoreStepKilowatts: 1000, RestoreInterval: time.Minute}
	f := newHoldingFixture(t, previous.Policy)
	f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 90_000})
	f.decideSlots(responseSlots, 0, 90_000)
	next := previous
	next.Policy.IsShadow = false
	f.model.ChangeConfiguration(&next, f.slot)
	f.requireBounds(f.decideSlots(1, refused, 0), 0, 0)
	f.requireBounds(f.decideSlots(responseSlots, refused, 0), 0, 0)
}

func TestReleasedRequestDoesNotExcludeTheProposalsOfAnUnrecordedSource(t *testing.T) {
	for hasSecondSource, expected := range map[bool]uint32{false: 0, true: 500} {
		f := newHoldingFixture(t, model.Policy{})
		if hasSecondSource {
			f.model.AddUnrecordedSources()
		}
		f.executeCommand(model.Command{Kind: model.CommandRelease})
		f.proposals = [siteCount]model.Proposal{{Kilowatts: 500, Present: true}}
		if actual := f.advanceSlot(model.Decision{}, true).MaxSetpointKilowatts; actual != expected {
			t.Errorf("hasSecondSource=%t: MaxSetpointKilowatts=%d, expected %d", hasSecondSource, actual, expected)
		}
	}
}

func TestOnlyAFallUnderAPolicyWithStepsStartsTheStepInterval(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.writeRequest(0, 80_000, daySlots)
	f.decideSlots(responseSlots, 0, 80_000)
	f.writeRequest(0, 10_000, daySlots)
	f.decideUnappliedSlots(1, 60_000)
	f.changeConfiguration(func(next *model.Cluster) {
		next.Policy = model.Policy{RestoreStepKilowatts: 1000, RestoreInterval: time.Minute}
	})
	f.decideSlots(1, 0, 60_000)
	f.decideSlots(1, 0, 59_000)
	f.requireBounds(f.decideSlots(responseSlots, 0, 59_000), 59_000, 59_000)
}

func TestStepOfThePreviousSizeMayBeAppliedWithASlotOfTheNextPolicy(t *testing.T) {
	f := newFixture(t, model.Policy{RestoreStepKilowatts: 20_000, RestoreInterval: time.Minute})
	f.writeRequest(0, 80_000, daySlots)
	f.decideSlots(responseSlots, 0, 80_000)
	f.writeRequest(0, 10_000, daySlots)
	f.decideUnappliedSlots(1, 60_000)
	f.changeConfiguration(func(next *model.Cluster) { next.Policy.RestoreStepKilowatts = 1000 })
	f.requireBounds(f.decideSlots(1, 0, 60_000), 60_000, 80_000)
	f.requireBounds(f.decideSlots(responseSlots, 0, 60_000), 60_000, 60_000)
}
