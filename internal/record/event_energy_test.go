package record

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The share of site 1 is 27,000 kW for 29 slots.
func TestEnergyCountsOnlyRecordedShares(t *testing.T) {
	zero, megawattHours := new(0.0), new(27*29/14_400.0)
	for name, test := range map[string]struct {
		editSpan func(*model.OutputSpan)
		expected SiteEnergy
	}{
		"follows":           {func(*model.OutputSpan) {}, SiteEnergy{megawattHours, 29, zero, 0}},
		"sheds, then stops": {func(span *model.OutputSpan) { span.State = model.RunStateStopped }, SiteEnergy{zero, 0, megawattHours, 29}},
		"is in shadow mode": {func(span *model.OutputSpan) { span.IsShadow = true }, SiteEnergy{zero, 0, zero, 0}},
		"has no record":     {func(span *model.OutputSpan) { span.Until = span.From }, SiteEnergy{zero, 0, zero, 0}},
	} {
		event, span := newTestEvent(), spanAfterRise
		test.editSpan(&span)
		event.AddHistory(newSiteHistory(1, spanBeforeRise, span))
		testutil.RequireEqual(t, name, event.ListSites()[1].SiteEnergy, test.expected)
	}
}

func TestClusterWithoutLoadsHasOffTimeButNoEnergy(t *testing.T) {
	event := NewEvent(Epochs{{Config: &config.Config{}}}, int64(firstSlot), int64(endSlot-1))
	event.AddHistory(newSiteHistory(0, spanBeforeRise, spanAfterRise))
	testutil.RequireEqual(t, "energy", event.ListSites()[0].SiteEnergy, SiteEnergy{OffSlots: 29})
}

// newLongEvent reads, page by page, the record of site 0 with a constant share of 45 MW.
func newLongEvent(duration time.Duration) *Event {
	end, span := firstSlot+model.Slot(duration/model.SlotDuration), spanAfterRise
	span.From, span.Until, span.Slot, span.Armed, span.Valid = firstSlot.GetStart(), end.GetStart(), firstSlot-1, true, true
	event := NewEvent(newTestEvent().epochs, int64(firstSlot), int64(end-1))
	var records []model.SlotRecord
	for slot := firstSlot; slot < end; slot++ {
		records = append(records, model.SlotRecord{
			Slot: slot, Decision: model.Decision{HasOutput: true, OutputKilowatts: 90_000}, AppliedAt: (slot + 1).GetStart(),
		})
		if len(records) == client.MaxHistorySlots || slot == end-1 {
			event.AddHistory(NewHistory(&backend.Configuration{}, records[0].Slot, slot, slices.Values(records), []model.OutputSpan{span}))
			records = records[:0]
		}
	}
	return event
}

func TestEnergyOfTwoDays(t *testing.T) {
	testutil.RequireEqual(t, "energy", newLongEvent(48 * time.Hour).ListSites()[0].SiteEnergy, SiteEnergy{new(2160.0), 691_200, new(0.0), 0})
}

func BenchmarkOneSiteForSevenDays(b *testing.B) {
	for b.Loop() {
		event := newLongEvent(7 * 24 * time.Hour)
		event.ListOutputPeriods()
		event.ListSites()
	}
}
