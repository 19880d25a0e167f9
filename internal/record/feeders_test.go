package record

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestFeederEnergyCoversSeveralDays(t *testing.T) {
	const first, slotsPerHour = 7_200_000_000, int64(time.Hour / model.SlotDuration)
	newEntry := func(hour time.Duration, name string, action client.AuditAction, kilowatts int64) client.AuditEntry {
		at := time.Unix(0, int64(model.Slot(first).GetStart()+hour*time.Hour))
		return client.AuditEntry{Time: at, Feeder: name, Action: action, LoadKilowatts: kilowatts}
	}
	site := client.Site{ID: 4}
	sums := SumFeeders(site, []client.AuditEntry{
		newEntry(-30, "A", client.AuditFeederOff, 8000),
		newEntry(1, "B", client.AuditFeederOff, 2000),
		newEntry(2, "A", client.AuditFeederRestored, 8000),
		newEntry(3, "B", client.AuditFeederRestored, 2000),
		newEntry(10, "failed", client.AuditFeederCommanded, 5000),
		newEntry(11, "failed", client.AuditFeederRestored, 5000),
		newEntry(24, "A", client.AuditFeederOff, 4000),
		newEntry(30, "clock step", client.AuditFeederOff, 1000),
		newEntry(29, "clock step", client.AuditFeederRestored, 1000),
	}, first, first+72*slotsPerHour-1)
	testutil.RequireEqual(t, "sums", sums, SiteFeeders{ShedMegawattHours: 212, OffTime: 51 * time.Hour, Feeders: []FeederResult{
		{site, "A", 2, 16 + 192, 50 * 3600, 48 * 3600, 0, true},
		{site, "B", 1, 4, 2 * 3600, 2 * 3600, 0, false},
		{site, "clock step", 1, 0, 0, 0, 0, false},
		{site, "failed", 0, 0, 0, 0, 3600, false},
	}})
}
