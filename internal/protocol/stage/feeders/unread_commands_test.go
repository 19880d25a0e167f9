package feeders_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newUnreadCommandFixture returns a site that has just commanded its feeder to open. Its gateway has read the previous command.
func newUnreadCommandFixture(t *testing.T) *fixture {
	f := newFixture(feederSite)
	f.TrackCommandReads()
	f.runSlots(3, 0)
	f.RecordCommandReads(f.Instant.Monotonic, []model.FeederCommandRead{{Command: model.FeederCommandClose}})
	f.runSlot(1)
	testutil.RequireEqual(t, "first command", f.ListStatuses(f.Now)[0].Command, model.FeederCommandOpen)
	return f
}

func (f *fixture) runUndecidedSlots(slotCount int) model.FeederCommand {
	for range slotCount {
		f.SetTime((f.Slot + 1).GetStart())
		f.FollowOutput(f.Now, 0, false)
		f.StartSlot()
	}
	return f.ListStatuses(f.Now)[0].Command
}

// N1045.
func TestSiteWithoutDecisionsWithdrawsAnUnreadOpen(t *testing.T) {
	f := newUnreadCommandFixture(t)
	testutil.RequireEqual(t, "command after 0.75 s", f.runUndecidedSlots(3), model.FeederCommandOpen)
	testutil.RequireEqual(t, "command after 1.5 s", f.runUndecidedSlots(3), model.FeederCommandNone)
	testutil.RequireEqual(t, "stored feeder count", len(*f.Effects.OpenFeeders), 0)
}

func TestSiteWithoutDecisionsKeepsAnOpenThatWasRead(t *testing.T) {
	f := newUnreadCommandFixture(t)
	f.RecordCommandReads(f.Instant.Monotonic, []model.FeederCommandRead{{Command: model.FeederCommandOpen}})
	testutil.RequireEqual(t, "command after 30 s", f.runUndecidedSlots(120), model.FeederCommandOpen)
}

func TestUnlistedSiteWithdrawsAnUnreadOpen(t *testing.T) {
	f := newUnreadCommandFixture(t)
	f.members = f.NewRoster(f.Slot-1, 2, roster.Roster{Unlisted: roster.Set{feederSite}})
	f.runSlots(8, 1)
	testutil.RequireEqual(t, "command", f.ListStatuses(f.Now)[0].Command, model.FeederCommandNone)
}
