package record

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newGroupEvent rises to 10,000 kW for the grid, and 40,000 kW for the sites 1 and 2. The shares are then 5,000,
// 27,000 and 18,000 kW. Only site 0 has a record so far.
func newGroupEvent() (*Event, model.OutputSpan) {
	cluster := model.NewCluster(3, 0, 1)
	cluster.Policy.SheddableKilowatts = []uint32{50_000, 30_000, 20_000}
	cluster.Policy.Groups = []model.Group{{ID: 1, Name: "North", Sites: []model.NodeID{1, 2}}}
	event := NewEvent(Epochs{{Config: &config.Config{Cluster: cluster}}}, int64(firstSlot), int64(endSlot-1))
	before, after := spanBeforeRise, spanAfterRise
	before.Armed, before.Valid, after.Armed, after.Valid = true, true, true, true
	after.Kilowatts, after.Levels = 10_000, after.Levels.ReplaceLevel(1, 40_000)
	event.AddHistory(newSiteHistory(0, before, after))
	return event, after
}

func TestBalanceFollowsTheSharesOfGroups(t *testing.T) {
	for name, test := range map[string]struct {
		editHistory          func(*client.SiteOutput)
		untaken, unconfirmed int64
	}{
		"taken":          {func(*client.SiteOutput) {}, 18_000, 0},
		"missed level":   {func(output *client.SiteOutput) { output.Levels, output.Valid = nil, false }, 42_000, 0},
		"unknown levels": {func(output *client.SiteOutput) { output.Levels, output.AreLevelsUnknown = nil, true }, 18_000, 27_000},
	} {
		event, span := newGroupEvent()
		history := newSiteHistory(1, spanBeforeRise, span)
		test.editHistory(&history.Outputs[1].SiteOutput)
		event.AddHistory(history)
		periods := event.ListOutputPeriods()
		last := periods[len(periods)-1]
		testutil.RequireEqual(t, name, last.OutputBalance, OutputBalance{new(int64(50_000)), &test.untaken, &test.unconfirmed, new(int64)})
		testutil.RequireEqual(t, name+": levels", last.Levels, []client.GroupLevel{{ID: 1, Name: "North", Kilowatts: 40_000}})
	}
}

func TestScheduledOrderIsAppliedAtItsStartUnlessReleased(t *testing.T) {
	getTime := func(slot model.Slot) time.Time { return time.Unix(0, int64(slot.GetStart())).UTC() }
	order := client.AuditEntry{
		Time: getTime(firstSlot), Action: client.AuditGroupOrder, Outcome: client.AuditDecided, Slot: int64(firstSlot + 1),
		Groups: []string{"North"}, Amount: &client.Amount{Percent: new(80.0)}, From: new(getTime(riseSlot)), SlotCount: 4,
	}
	release := client.AuditEntry{
		Time: getTime(firstSlot + 2), Action: client.AuditGroupRelease, Outcome: client.AuditDecided, Slot: int64(firstSlot + 3),
		Groups: order.Groups, Amount: &client.Amount{Kilowatts: new(int64)},
	}
	for keepsSchedule, expected := range map[bool]*time.Time{true: new(getTime(riseSlot + 1)), false: nil} {
		event, _ := newGroupEvent()
		release.KeepsSchedule = keepsSchedule
		requests := ListRequests(client.Site{}, []client.AuditEntry{order, release})
		event.SetEffects(requests)
		testutil.RequireEqual(t, "time of the application", requests[0].AppliedAt, expected)
	}
}
