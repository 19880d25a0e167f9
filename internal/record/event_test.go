package record

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The cluster of these tests decides 90,000 kW from riseSlot on, and counts site 2 out.
const (
	firstSlot = model.Slot(6_400_000_000)
	riseSlot  = firstSlot + 10
	endSlot   = firstSlot + 40
)

func newSiteHistory(id model.NodeID, spans ...model.OutputSpan) *client.History {
	var records []model.SlotRecord
	for slot := firstSlot; slot < endSlot; slot++ {
		record := model.SlotRecord{Slot: slot, Decision: model.Decision{HasOutput: true}, KnownDepth: 1, Excluded: []model.NodeID{2}, AppliedAt: (slot + 1).GetStart()}
		if slot >= riseSlot {
			record.OutputKilowatts = 90_000
		}
		records = append(records, record)
	}
	return NewHistory(&backend.Configuration{ID: id}, firstSlot, endSlot-1, slices.Values(records), spans)
}

var (
	spanBeforeRise = model.OutputSpan{From: firstSlot.GetStart(), Until: (riseSlot + 1).GetStart(), State: model.RunStateRunning, Slot: firstSlot - 1}
	spanAfterRise  = model.OutputSpan{From: (riseSlot + 1).GetStart(), Until: endSlot.GetStart(), State: model.RunStateRunning, Slot: riseSlot, Kilowatts: 90_000}
)

// newTestEvent has the record of site 0, which follows the output. The shares of 90,000 kW are 45,000, 27,000 and 18,000 kW.
func newTestEvent() *Event {
	cluster := model.Cluster{Policy: model.Policy{SheddableKilowatts: []uint32{50_000, 30_000, 20_000}}}
	event := NewEvent(Epochs{{Config: &config.Config{Cluster: cluster}}}, int64(firstSlot), int64(endSlot-1))
	event.AddHistory(newSiteHistory(0, spanBeforeRise, spanAfterRise))
	return event
}

func TestUntakenAndUnconfirmedShares(t *testing.T) {
	for name, test := range map[string]struct {
		editSpan                       func(*model.OutputSpan)
		untaken, unconfirmed, stranded int64
	}{
		"site 1 follows":              {func(*model.OutputSpan) {}, 18_000, 0, 0},
		"site 1 has crashed":          {func(span *model.OutputSpan) { span.State = model.RunStateCrashed }, 18_000, 27_000, 0},
		"site 1 has stopped":          {func(span *model.OutputSpan) { span.State, span.Kilowatts = model.RunStateStopped, 0 }, 45_000, 0, 0},
		"site 1 sheds, then stops":    {func(span *model.OutputSpan) { span.State = model.RunStateStopped }, 18_000, 27_000, 0},
		"site 1 is in shadow mode":    {func(span *model.OutputSpan) { span.IsShadow = true }, 45_000, 0, 0},
		"site 1 keeps a lower output": {func(span *model.OutputSpan) { span.Slot, span.Kilowatts = 5, 30_000 }, 36_000, 0, 0},
		"site 1 keeps a higher one":   {func(span *model.OutputSpan) { span.Slot, span.Kilowatts = 5, 100_000 }, 18_000, 0, 3_000},
		"site 1 has no output":        {func(span *model.OutputSpan) { span.Slot, span.Kilowatts = 0, 0 }, 18_000, 27_000, 0},
		"site 1 has no record":        {func(span *model.OutputSpan) { span.Until = span.From }, 18_000, 27_000, 0},
	} {
		event, span := newTestEvent(), spanAfterRise
		test.editSpan(&span)
		event.AddHistory(newSiteHistory(1, spanBeforeRise, span))
		periods := event.ListOutputPeriods()
		testutil.RequireEqual(t, name+": period count", len(periods), 2)
		testutil.RequireEqual(t, name+": first slot", periods[1].FirstSlot, int64(riseSlot+1))
		testutil.RequireEqual(t, name, periods[1].OutputBalance, OutputBalance{new(int64(90_000)), &test.untaken, &test.unconfirmed, &test.stranded})
	}
}

func TestOwnRecordOfCountedOutSiteWins(t *testing.T) {
	event := newTestEvent()
	event.AddSite(client.Site{ID: 1})
	event.AddHistory(newSiteHistory(2, spanBeforeRise, spanAfterRise))
	testutil.RequireEqual(t, "untaken kW", *event.ListOutputPeriods()[1].UntakenKilowatts, 0)
	sites := event.ListSites()
	testutil.RequireEqual(t, "unread site", sites[1], SiteResult{Site: client.Site{ID: 1}, ShareKilowatts: new(int64(27_000)), UnknownSlots: 40})
	testutil.RequireEqual(t, "taken kW, time and slots counted out", []int64{*sites[2].TakenKilowatts, sites[2].AppliedAt.UnixNano(), sites[2].CountedOutSlots},
		[]int64{18_000, int64(spanAfterRise.From), 40})
}

func TestRequestsAreMergedAndMatchedWithTheOutput(t *testing.T) {
	newEntry := func(offset model.Slot, source string, action client.AuditAction, outcome client.AuditOutcome, kilowatts int64) client.AuditEntry {
		return client.AuditEntry{
			Time: time.Unix(0, int64((firstSlot + offset - 1).GetStart())), Slot: int64(firstSlot + offset), Source: source, Action: action, Outcome: outcome, SetpointKilowatts: &kilowatts,
		}
	}
	event := newTestEvent()
	var results []string
	for _, request := range ListRequests(client.Site{}, []client.AuditEntry{
		newEntry(2, "standing", client.AuditPropose, client.AuditAccepted, 90_000),
		newEntry(3, "standing", client.AuditPropose, client.AuditRefused, 999_000),
		newEntry(4, "lowered", client.AuditPropose, client.AuditAccepted, 80_000),
		newEntry(6, "lowered", client.AuditPropose, client.AuditAccepted, 0),
		newEntry(20, "operator", client.AuditOrder, client.AuditAccepted, 50_000),
		newEntry(21, "operator", client.AuditOrder, client.AuditDecided, 50_000),
		newEntry(242, "standing", client.AuditPropose, client.AuditAccepted, 90_000),
	}) {
		result := fmt.Sprint(request.Source, " ", *request.SetpointKilowatts, " ", request.Outcome)
		if event.SetEffect(&request); request.AppliedAt != nil {
			result += fmt.Sprint(", applied after ", request.AppliedAt.Sub(request.Time))
		}
		results = append(results, result)
	}
	testutil.RequireEqual(t, "requests", results, []string{
		"standing 90000 accepted, applied after 2.5s", "standing 999000 refused", "lowered 80000 accepted",
		"lowered 0 accepted, applied after 500ms", "operator 50000 decided, applied after 750ms",
	})
}

func TestSiteWithAWrongClockDoesNotSetTheOutput(t *testing.T) {
	event := newTestEvent()
	event.AddHistory(newSiteHistory(1, model.OutputSpan{From: firstSlot.GetStart(), Until: endSlot.GetStart(), State: model.RunStateRunning, Slot: endSlot + 50}))
	testutil.RequireEqual(t, "share", event.ListSites()[0].ShareKilowatts, new(int64(45_000)))
}

func TestCutOffSiteAloneLeavesTheOutputUnknown(t *testing.T) {
	event, span := NewEvent(newTestEvent().epochs, int64(firstSlot), int64(endSlot-1)), spanBeforeRise
	span.Until = endSlot.GetStart()
	event.AddHistory(newSiteHistory(1, span))
	periods := event.ListOutputPeriods()
	testutil.RequireEqual(t, "balance", periods[len(periods)-1].OutputBalance, OutputBalance{})
	slotCount, decidedKilowatts := event.CountUnknownOutputs()
	testutil.RequireEqual(t, "unknown slots and decided kW", []int64{slotCount, decidedKilowatts}, []int64{29, 90_000})
}

func TestJournalAloneShowsThatARequestWasApplied(t *testing.T) {
	event, span := NewEvent(nil, int64(firstSlot), int64(endSlot-1)), spanAfterRise
	span.Armed = true
	history := newSiteHistory(0, spanBeforeRise, span)
	history.Rows = nil
	event.AddHistory(history)
	requests := ListRequests(client.Site{}, []client.AuditEntry{{Action: client.AuditOrder, Outcome: client.AuditDecided, Slot: int64(riseSlot), SetpointKilowatts: new(int64(90_000))}})
	event.SetEffects(requests)
	testutil.RequireEqual(t, "output", requests[0].OutputKilowatts, new(int64(90_000)))
}

func TestLateUnknownOutcomeIsNoRequest(t *testing.T) {
	buildEntry := func(outcome client.AuditOutcome, kilowatts int64, cause string) client.AuditEntry {
		return client.AuditEntry{Action: client.AuditPropose, Outcome: outcome, SetpointKilowatts: &kilowatts, Error: cause}
	}
	var entries []client.AuditEntry
	for _, request := range ListRequests(client.Site{}, []client.AuditEntry{
		buildEntry(client.AuditUnknown, 10_000, "of an earlier request"),
		buildEntry(client.AuditAccepted, 30_000, ""), buildEntry(client.AuditAccepted, 0, ""), buildEntry(client.AuditUnknown, 30_000, "timeout"),
	}) {
		entries = append(entries, request.AuditEntry)
	}
	testutil.RequireEqual(t, "requests", entries, []client.AuditEntry{buildEntry(client.AuditAccepted, 30_000, "timeout"), buildEntry(client.AuditAccepted, 0, "")})
}

func TestCutOffSiteKeepsTheShareOfItsEpoch(t *testing.T) {
	raised := &config.Config{Cluster: model.Cluster{Policy: model.Policy{SheddableKilowatts: []uint32{50_000, 130_000, 20_000}}}}
	event, span := NewEvent(Epochs{{int64(firstSlot - 10), raised}}, int64(firstSlot), int64(endSlot-1)), spanAfterRise
	event.AddEarlierEpochs(newTestEvent().epochs)
	span.Slot = firstSlot - 20
	event.AddHistory(newSiteHistory(0, spanAfterRise))
	event.AddHistory(newSiteHistory(1, span))
	event.AddHistory(newSiteHistory(2, spanAfterRise))
	testutil.RequireEqual(t, "balance", event.ListOutputPeriods()[1].OutputBalance, OutputBalance{new(int64(90_000)), new(int64(58_500 - 27_000)), new(int64(0)), new(int64(0))})
}

func TestOnlyAStandingRequestIsApplied(t *testing.T) {
	for name, test := range map[string]struct {
		slotCount            int64
		laterSiteID          int
		later                client.AuditEntry
		isApplied, isUnknown bool
	}{
		"released":            {later: client.AuditEntry{Action: client.AuditRelease, Outcome: client.AuditDecided}},
		"released elsewhere":  {laterSiteID: 1, later: client.AuditEntry{Action: client.AuditRelease, Outcome: client.AuditDecided}, isUnknown: true},
		"absent released":     {laterSiteID: 1, later: client.AuditEntry{Action: client.AuditReleaseAbsent, Outcome: client.AuditDecided}, isUnknown: true},
		"release was refused": {later: client.AuditEntry{Action: client.AuditRelease, Outcome: client.AuditRefused}, isApplied: true},
		"blocked":             {laterSiteID: 1, later: client.AuditEntry{Action: client.AuditBlock, Outcome: client.AuditDecided, Controller: &client.Site{}}},
		"another is blocked":  {later: client.AuditEntry{Action: client.AuditBlock, Outcome: client.AuditDecided, Controller: &client.Site{ID: 1}}, isApplied: true},
		"expired":             {slotCount: 1, later: client.AuditEntry{Action: client.AuditUnblock}, isUnknown: true},
		"not confirmed":       {later: client.AuditEntry{Action: client.AuditPropose, Outcome: client.AuditUnknown, SetpointKilowatts: new(int64(50_000))}, isApplied: true},
	} {
		entries := [2][]client.AuditEntry{{{
			Action: client.AuditPropose, Outcome: client.AuditAccepted, Slot: int64(firstSlot), SlotCount: test.slotCount, SetpointKilowatts: new(int64(50_000)),
		}}}
		if test.later.Time = time.Unix(1, 0); test.later.Outcome == client.AuditDecided {
			test.later.Slot = int64(firstSlot + 4)
		}
		entries[test.laterSiteID] = append(entries[test.laterSiteID], test.later)
		requests := append(ListRequests(client.Site{}, entries[0]), ListRequests(client.Site{ID: 1}, entries[1])...)
		newTestEvent().SetEffects(requests)
		testutil.RequireEqual(t, name, []bool{requests[0].AppliedAt != nil, requests[0].UnknownReason != ""}, []bool{test.isApplied, test.isUnknown})
	}
}

func TestCrashCountsOnlyIfTheMarksCountTheSiteOut(t *testing.T) {
	event, span := newTestEvent(), spanAfterRise
	span.State, span.Kilowatts = model.RunStateCrashed, 0
	event.AddHistory(newSiteHistory(1, spanBeforeRise, span))
	event.AddHistory(newSiteHistory(2, spanBeforeRise, span))
	sites, slotCount := event.ListSites(), int64(endSlot-riseSlot-1)
	testutil.RequireEqual(t, "stopped and unknown slots", []int64{sites[1].StoppedSlots, sites[1].UnknownSlots, sites[2].StoppedSlots, sites[2].UnknownSlots}, []int64{0, slotCount, slotCount, 0})
	testutil.RequireEqual(t, "untaken kW", *event.ListOutputPeriods()[1].UntakenKilowatts, 18_000)
}

func TestReleaseEndsAProposalThatArrivesWhileItWaits(t *testing.T) {
	for proposalSlot, isApplied := range map[model.Slot]bool{firstSlot + 4: false, firstSlot + 5: true} {
		requests := ListRequests(client.Site{}, []client.AuditEntry{
			{Time: time.Unix(1, 0), Action: client.AuditRelease, Outcome: client.AuditDecided, Slot: int64(firstSlot + 4)},
			{Time: time.Unix(2, 0), Action: client.AuditPropose, Outcome: client.AuditAccepted, Slot: int64(proposalSlot), SetpointKilowatts: new(int64(50_000))},
		})
		newTestEvent().SetEffects(requests)
		testutil.RequireEqual(t, "isApplied", requests[1].AppliedAt != nil, isApplied)
	}
}

func TestChangeOfTheConfigurationEndsRequests(t *testing.T) {
	const changeSlot = int64(firstSlot + 4)
	live, shadow, removed := model.NewCluster(5, 1, 1), model.NewCluster(5, 1, 1), model.NewCluster(5, 1, 1)
	shadow.Policy.IsShadow, removed.Removed = true, []model.NodeID{1}
	httpOnly := model.NewCluster(5, 1, 1)
	httpOnly.Policy.SourceNames = []string{"http"}
	for name, test := range map[string]struct {
		before, after model.Cluster
		entry         client.AuditEntry
		isApplied     bool
	}{
		"proposal in shadow mode":    {shadow, live, client.AuditEntry{Action: client.AuditPropose, Slot: changeSlot}, false},
		"order in shadow mode":       {shadow, live, client.AuditEntry{Action: client.AuditOrder, Slot: changeSlot - 1}, false},
		"proposal after shadow mode": {shadow, live, client.AuditEntry{Action: client.AuditPropose, Slot: changeSlot + 1}, true},
		"proposal of a removed site": {live, removed, client.AuditEntry{Action: client.AuditPropose, Slot: changeSlot - 1}, false},
		"order of a removed site":    {live, removed, client.AuditEntry{Action: client.AuditOrder, Slot: changeSlot - 1}, true},
		"removed source":             {live, httpOnly, client.AuditEntry{Action: client.AuditPropose, Interface: "modbus", Slot: changeSlot - 1}, false},
		"remaining source":           {live, httpOnly, client.AuditEntry{Action: client.AuditPropose, Interface: "http", Slot: changeSlot - 1}, true},
		"test order":                 {live, live, client.AuditEntry{Action: client.AuditTestOrder, Slot: changeSlot - 1}, false},
		"another change":             {live, live, client.AuditEntry{Action: client.AuditPropose, Slot: changeSlot - 1}, true},
	} {
		event := NewEvent(Epochs{{0, &config.Config{Cluster: test.before}}, {changeSlot, &config.Config{Cluster: test.after}}}, int64(firstSlot), int64(endSlot-1))
		event.AddHistory(newSiteHistory(0, spanBeforeRise, spanAfterRise))
		test.entry.Outcome, test.entry.SetpointKilowatts = client.AuditAccepted, new(int64(50_000))
		requests := ListRequests(client.Site{ID: 1}, []client.AuditEntry{test.entry})
		event.SetEffects(requests)
		testutil.RequireEqual(t, name, requests[0].AppliedAt != nil, test.isApplied)
	}
}

func TestSpanOfAnUnverifiedClockGivesASiteNoOutput(t *testing.T) {
	event, span := newTestEvent(), spanAfterRise
	span.IsTimeUnverified = true
	event.AddHistory(newSiteHistory(1, span))
	testutil.RequireEqual(t, "unconfirmed kW", *event.ListOutputPeriods()[1].UnconfirmedKilowatts, 27_000)
	testutil.RequireEqual(t, "taken kW", event.ListSites()[1].TakenKilowatts, nil)
}

func TestCrashesThatDisarmTheClusterAreUntaken(t *testing.T) {
	for maxExcluded, expected := range map[int]int64{1: 45_000, 2: 0} {
		event, crashedSpan := NewEvent(newTestEvent().epochs, int64(firstSlot), int64(endSlot-1)), spanAfterRise
		event.epochs[0].Cluster.MaxExcluded, crashedSpan.State, crashedSpan.Kilowatts = maxExcluded, model.RunStateCrashed, 0
		var records []model.SlotRecord
		for slot := riseSlot; slot < endSlot; slot++ {
			records = append(records, model.SlotRecord{Slot: slot, Decision: model.Decision{HasOutput: true, OutputKilowatts: 90_000}})
		}
		for id, span := range []model.OutputSpan{spanAfterRise, crashedSpan, crashedSpan} {
			event.AddHistory(NewHistory(&backend.Configuration{ID: model.NodeID(id)}, firstSlot, endSlot-1, slices.Values(records), []model.OutputSpan{span}))
		}
		periods := event.ListOutputPeriods()
		testutil.RequireEqual(t, "balance", periods[len(periods)-1].OutputBalance, OutputBalance{new(int64(90_000)), &expected, new(45_000 - expected), new(int64(0))})
	}
}

func TestSitesHaveTheirHighestShareOfAnyEpoch(t *testing.T) {
	const editSlot = riseSlot + 10
	moved := &config.Config{Cluster: model.Cluster{Policy: model.Policy{SheddableKilowatts: []uint32{0, 100_000, 0}}}}
	event := NewEvent(append(newTestEvent().epochs, EpochStart{int64(editSlot), moved}), int64(firstSlot), int64(endSlot-1))
	before, after := spanAfterRise, spanAfterRise
	before.Until, after.From, after.Slot = (editSlot + 1).GetStart(), (editSlot + 1).GetStart(), editSlot
	for id, expected := range []int64{45_000, 90_000} {
		event.AddHistory(newSiteHistory(model.NodeID(id), spanBeforeRise, before, after))
		site := event.ListSites()[id]
		testutil.RequireEqual(t, "share and taken kW", []int64{*site.ShareKilowatts, *site.TakenKilowatts}, []int64{expected, expected})
	}
}

func TestLoadOfCutOffAndUnreadSitesIsStrandedAfterAFall(t *testing.T) {
	const fallSlot = riseSlot + 10
	event := NewEvent(newTestEvent().epochs, int64(firstSlot), int64(endSlot-1))
	cutOff := spanAfterRise
	cutOff.From, cutOff.Slot = firstSlot.GetStart(), firstSlot-1
	before := cutOff
	before.Until, before.Armed, before.Valid = (fallSlot + 1).GetStart(), true, true
	after := before
	after.From, after.Until, after.Slot, after.Kilowatts = before.Until, cutOff.Until, fallSlot, 0
	event.AddHistory(newSiteHistory(0, before, after))
	event.AddHistory(newSiteHistory(1, cutOff))
	event.AddSite(client.Site{ID: 2})
	periods, sites, zero := event.ListOutputPeriods(), event.ListSites(), new(int64)
	testutil.RequireEqual(t, "before the fall", periods[0].OutputBalance, OutputBalance{new(int64(90_000)), zero, new(int64(18_000)), zero})
	testutil.RequireEqual(t, "after the fall", periods[1].OutputBalance, OutputBalance{zero, zero, zero, new(int64(45_000))})
	testutil.RequireEqual(t, "stranded kW and slots", []int64{sites[1].StrandedKilowatts, sites[2].StrandedKilowatts, sites[2].StrandedSlots},
		[]int64{27_000, 18_000, int64(endSlot - fallSlot - 1)})
}

func BenchmarkBalanceOfADayWithAChangeInEverySlot(b *testing.B) {
	const siteCount, absentCount, slotCount = 1000, 30, 345_600
	cluster := model.NewCluster(siteCount, absentCount, 20)
	cluster.Policy.SheddableKilowatts = slices.Repeat([]uint32{1000}, siteCount)
	event := NewEvent(Epochs{{Config: &config.Config{Cluster: cluster}}}, 1, slotCount)
	var absent []int
	for id := range siteCount {
		if event.AddSite(client.Site{ID: id}); id < absentCount {
			absent = append(absent, id)
		}
	}
	for offset := range int64(slotCount) {
		event.outputs[offset] = slotOutputs{keptOutput: keptOutput{kilowatts: slotCount - offset, appliedSlot: offset}, isValid: true, hasMarks: true, countedOut: absent}
	}
	for b.Loop() {
		event.ListOutputPeriods()
		event.ListSites()
	}
}

func TestAdditiveOrderAndProposalsDoNotStandInForEachOther(t *testing.T) {
	for name, test := range map[string]struct {
		setpointKilowatts, orderKilowatts, proposalKilowatts int64
		isOrderApplied, isProposalApplied                    bool
	}{
		"sum of both":           {60_000, 30_000, 60_000, true, true},
		"only the proposal":     {90_000, 30_000, 90_000, false, true},
		"order without a match": {0, 90_000, 60_000, true, false},
	} {
		cluster := model.NewCluster(5, 1, 1)
		cluster.Policy.IsOrderAdditive = true
		event := NewEvent(Epochs{{Config: &config.Config{Cluster: cluster}}}, int64(firstSlot), int64(endSlot-1))
		event.AddHistory(newSiteHistory(0, spanBeforeRise, spanAfterRise))
		for index := range event.Summaries {
			event.Summaries[index].SetpointKilowatts, event.Summaries[index].Proposer = &test.setpointKilowatts, new(2)
		}
		requests := ListRequests(client.Site{ID: 1}, []client.AuditEntry{
			{Action: client.AuditOrder, Outcome: client.AuditDecided, Slot: int64(riseSlot), SetpointKilowatts: &test.orderKilowatts},
			{Action: client.AuditPropose, Outcome: client.AuditAccepted, Slot: int64(riseSlot), SetpointKilowatts: &test.proposalKilowatts},
		})
		event.SetEffects(requests)
		testutil.RequireEqual(t, name+": order is applied", requests[0].AppliedAt != nil, test.isOrderApplied)
		testutil.RequireEqual(t, name+": proposal is applied", requests[1].AppliedAt != nil, test.isProposalApplied)
	}
}
