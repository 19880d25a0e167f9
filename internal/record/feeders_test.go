package record

import (
	"fmt"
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
	sums := sumFeeders(site, []client.AuditEntry{
		newEntry(-30, "A", client.AuditFeederOff, 8000),
		newEntry(1, "B", client.AuditFeederOff, 2000),
		newEntry(2, "A", client.AuditFeederRestored, 8000),
		newEntry(3, "B", client.AuditFeederRestored, 2000),
		newEntry(10, "failed", client.AuditFeederCommanded, 5000),
		newEntry(11, "failed", client.AuditFeederRestored, 5000),
		newEntry(24, "A", client.AuditFeederOff, 4000),
		newEntry(30, "clock step", client.AuditFeederOff, 1000),
		newEntry(29, "clock step", client.AuditFeederRestored, 1000),
	}, slotRanges{first, first + 72*slotsPerHour}, first, first+72*slotsPerHour-1)
	testutil.RequireEqual(t, "sums", sums, SiteFeeders{ShedMegawattHours: 212, OffTime: 51 * time.Hour, Feeders: []FeederResult{
		{site, "A", 2, 16 + 192, 50 * 3600, 48 * 3600, 0, true, 0},
		{site, "B", 1, 4, 2 * 3600, 2 * 3600, 0, false, 0},
		{site, "clock step", 1, 0, 0, 0, 0, false, 0},
		{site, "failed", 0, 0, 0, 0, 3600, false, 0},
	}})
}

const feederTestSlot = 7_200_000_000

// newFeederEntry returns an entry of 3,600 kW that is dated seconds after feederTestSlot.
func newFeederEntry(seconds time.Duration, name string, action client.AuditAction, shedCount, correctionCount int) client.AuditEntry {
	return client.AuditEntry{
		Time: time.Unix(0, int64(model.Slot(feederTestSlot).GetStart()+seconds*time.Second)), Feeder: name, Action: action,
		LoadKilowatts: 3600, ShedFeederCount: shedCount, ClockCorrectionCount: correctionCount,
	}
}

// summarizeFeeders returns "feeder outages off_s longest_outage_s unknown_s still_off" for a range of 100 s, and the site's off time.
func summarizeFeeders(entries []client.AuditEntry, knownSeconds int64) (summaries []string) {
	sums := sumFeeders(client.Site{}, entries, slotRanges{feederTestSlot, feederTestSlot + 4*knownSeconds}, feederTestSlot, feederTestSlot+399)
	for _, feeder := range sums.Feeders {
		summaries = append(summaries, fmt.Sprint(feeder.Name, " ", feeder.OutageCount, feeder.OffSeconds, feeder.LongestOutageSeconds, feeder.UnknownSeconds, feeder.IsStillOff))
	}
	return append(summaries, sums.OffTime.String())
}

func TestFeederTimeWithoutARecordIsUnknown(t *testing.T) {
	testutil.RequireEqual(t, "summaries", summarizeFeeders([]client.AuditEntry{
		newFeederEntry(-5, "closed", client.AuditFeederUnknown, 1, 0),
		newFeederEntry(10, "open", client.AuditFeederOff, 2, 0),
		newFeederEntry(20, "open", client.AuditFeederUnknown, 2, 0),
		newFeederEntry(30, "closed", client.AuditFeederRestored, 1, 0),
		newFeederEntry(30, "open", client.AuditFeederOff, 1, 0),
	}, 60), []string{"closed 0 0 0 30 false", "open 1 40 40 50 true", "40s"})
}

func TestClockCorrectionReplacesFeederEntriesFromTheFuture(t *testing.T) {
	entries := []client.AuditEntry{
		newFeederEntry(1, "A", client.AuditFeederOff, 1, 0),
		newFeederEntry(2, "B", client.AuditFeederOff, 2, 0),
		newFeederEntry(80, "A", client.AuditFeederRestored, 1, 0),
		newFeederEntry(81, "misdated", client.AuditFeederOff, 2, 0),
		newFeederEntry(82, "misdated", client.AuditFeederRestored, 1, 0),
		newFeederEntry(10, "B", client.AuditFeederOff, 1, 1),
		newFeederEntry(20, "B", client.AuditFeederRestored, 0, 1),
	}
	testutil.RequireEqual(t, "summaries", summarizeFeeders(OmitMisdatedEntries(entries, client.AuditEntry{}), 100),
		[]string{"A 1 9 9 0 false", "B 1 18 18 0 false", "19s"})
	testutil.RequireEqual(t, "entries of a range after the correction", len(OmitMisdatedEntries(entries[2:5], entries[6])), 0)
}

func TestSlotsWithoutArmingBeforeAClockCorrectionAreUnknown(t *testing.T) {
	const first = feederTestSlot
	site := SiteResult{knownRanges: slotRanges{first, first + 400}, armedRanges: slotRanges{first, first + 8, first + 12, first + 20, first + 121, first + 400}}
	for correctionCount, expected := range []slotRanges{site.knownRanges, {first, first + 20, first + 120, first + 400}} {
		testutil.RequireEqual(t, "known ranges", site.omitRewoundSlots([]client.AuditEntry{
			newFeederEntry(1, "A", client.AuditFeederOff, 1, 0), newFeederEntry(30, "A", client.AuditFeederRestored, 0, correctionCount),
		}), expected)
	}
}
