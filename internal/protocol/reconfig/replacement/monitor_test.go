package replacement

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// fixture has 40 controllers and the acceptors 0 to 10. Acceptor 10 runs the monitor, and each request succeeds at
// once.
type fixture struct {
	monitor *Monitor
	view    View
}

func newFixture() *fixture {
	cluster := model.NewCluster(40, 4, 1)
	cluster.Committee = membership.GetCommittee(&cluster)
	current := &model.Configuration{Epoch: 1, ConfigurationContent: model.ConfigurationContent{Cluster: cluster}}
	return &fixture{monitor: NewMonitor(10), view: View{Current: current}}
}

// runSlots returns the number of changes within duration, during which the roster is members.
func (f *fixture) runSlots(duration time.Duration, members roster.Roster) (changeCount int) {
	f.view.Members = &members
	for range duration / model.SlotDuration {
		f.view.Slot++
		if request := f.monitor.ObserveSlot(f.view); request != nil {
			if change := BuildChange(request); change != nil {
				f.view.Current = &model.Configuration{
					Epoch:                change.BaseEpoch + 1,
					ConfigurationContent: change.ConfigurationContent,
				}
				changeCount++
			}
		}
	}
	return changeCount
}

func unlist(ids ...model.NodeID) roster.Roster { return roster.Roster{Unlisted: ids} }

// fullRotation is the longest time until an acceptor has its turn.
const fullRotation = 11 * turnSlots * model.SlotDuration

func TestFewAcceptorsAreReplacedAndReturnAfterTheTimeout(t *testing.T) {
	f := newFixture()
	testutil.RequireEqual(t, "early changes", f.runSlots(time.Hour-time.Second, unlist(0, 1)), 0)
	testutil.RequireEqual(t, "replacements", f.runSlots(2*fullRotation, unlist(0, 1)), 1)
	testutil.RequireEqual(t, "early returns", f.runSlots(time.Hour/2, unlist()), 0)
	testutil.RequireEqual(t, "changes in a short outage", f.runSlots(5*time.Second, unlist(0)), 0)
	testutil.RequireEqual(t, "returns", f.runSlots(time.Hour/2+fullRotation, unlist()), 1)
	testutil.RequireEqual(t, "substitutes", len(f.view.Current.Cluster.Substitutions), 0)
	testutil.RequireEqual(t, "edited epoch", f.view.Current.EditedEpoch, 1)
}

func TestManyAcceptorsAreReplacedAfterTheUrgentTimeout(t *testing.T) {
	f := newFixture()
	testutil.RequireEqual(t, "early changes", f.runSlots(urgentTimeout-time.Second, unlist(0, 1, 2)), 0)
	testutil.RequireEqual(t, "replacements", f.runSlots(fullRotation, unlist(0, 1, 2)), 1)
}

func TestGroupsThatFailInTurnAreEachReplacedOnce(t *testing.T) {
	f, changeCount := newFixture(), 0
	for range 100 {
		changeCount += f.runSlots(time.Minute, unlist(0, 1, 2, 11)) + f.runSlots(time.Minute, unlist(3, 4, 5))
	}
	testutil.RequireEqual(t, "changes", changeCount, 2)
	testutil.RequireEqual(
		t,
		"seat of the unreliable site",
		slices.Contains(f.view.Current.Cluster.Committee, 11),
		false,
	)
}

func TestMassLossAndMaintenanceAreNotUrgent(t *testing.T) {
	f := newFixture()
	testutil.RequireEqual(
		t,
		"changes beyond max_excluded",
		f.runSlots(2*time.Hour, unlist(0, 1, 2, 3, 30, 31, 32, 33, 34)),
		0,
	)
	testutil.RequireEqual(
		t,
		"changes as the sites return",
		f.runSlots(urgentTimeout-time.Second, unlist(0, 1, 2, 3)),
		0,
	)
	var planned roster.Roster
	planned.RestoreTransitions(model.Transitions{InMaintenance: []model.NodeID{0, 1, 2, 3}})
	testutil.RequireEqual(t, "changes in maintenance", f.runSlots(time.Hour/2, planned), 0)
}

func TestAbandonedChangesDelayTheNextOne(t *testing.T) {
	f := newFixture()
	for range 5 {
		f.view.Stage = model.StagePreparing
		testutil.RequireEqual(t, "changes during another", f.runSlots(time.Minute, unlist(0, 1, 2)), 0)
		f.view.Stage = model.StageStable
		f.runSlots(model.SlotDuration, unlist(0, 1, 2))
	}
	testutil.RequireEqual(t, "changes in the backoff", f.runSlots(minBackoff<<5-time.Second, unlist(0, 1, 2)), 0)
	testutil.RequireEqual(t, "changes after it", f.runSlots(2*fullRotation, unlist(0, 1, 2)), 1)
}

func TestAutomaticChangeMayAlterOnlyTheSubstitutes(t *testing.T) {
	f := newFixture()
	current := f.view.Current
	f.runSlots(time.Minute, unlist(0, 1, 2))
	testutil.RequireEqual(t, "unaltered", IsPermitted(current, f.view.Current), true)
	for name, edit := range map[string]func(*model.Configuration){
		"origin":       func(next *model.Configuration) { next.Origin = 39 },
		"author":       func(next *model.Configuration) { next.Author = "admin" },
		"edited epoch": func(next *model.Configuration) { next.EditedEpoch = 2 },
		"attachment":   func(next *model.Configuration) { next.Attachment = []byte("{}") },
		"policy":       func(next *model.Configuration) { next.Cluster.Policy.IsShadow = true },
		"feeders":      func(next *model.Configuration) { next.Cluster.Policy.Feeders = model.FeederTable{{}} },
		"committee":    func(next *model.Configuration) { next.Cluster.Substitutions = nil },
	} {
		next := *f.view.Current
		edit(&next)
		testutil.RequireEqual(t, name, IsPermitted(current, &next), false)
	}
}
