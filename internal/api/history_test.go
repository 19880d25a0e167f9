package api

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestHistoryExpandsToTheSlotsOfTheSlotsEndpoint(t *testing.T) {
	const first = currentSlot - 200
	f := startFixture(t, newOptions())
	for slot := first; slot < currentSlot; slot++ {
		record := model.SlotRecord{Slot: slot, Decision: model.Decision{Round: 1}, Counts: model.Counts{Complete: true}}
		if slot%3 != 0 {
			record = model.SlotRecord{
				Slot: slot, Decision: backendtest.NewDecision(uint32(slot % 4)), KnownDepth: 2, DecidedAt: slot.GetStart() + 91_234_567, AppliedAt: (slot + 1).GetStart(),
				Excluded: []model.NodeID{model.NodeID(slot / 10 % 4)}, Uncounted: []model.NodeID{0, 3}, Counts: model.Counts{Datagrams: 1, Bytes: 2, Calls: 3, Rounds: 4, Hops: 5},
			}
		}
		if slot%7 != 0 {
			f.backend.AddRecord(record)
		}
	}
	expected, err := f.client.ListSlots(t.Context(), int64(first), int64(currentSlot))
	testutil.RequireNoError(t, err)
	var actual []client.Slot
	for slot, err := range f.client.IterateSlots(t.Context(), int64(first), int64(currentSlot)) {
		testutil.RequireNoError(t, err)
		actual = append(actual, slot)
	}
	testutil.RequireEqual(t, "slots", actual, expected)
}

func TestHistoryReply(t *testing.T) {
	f := startFixture(t, newOptions())
	start := (currentSlot - 1).GetStart()
	f.backend.AddRecord(model.SlotRecord{Slot: currentSlot - 1, Decision: backendtest.NewDecision(7), Excluded: []model.NodeID{3}, DecidedAt: start + 90*time.Millisecond})
	f.backend.UpdateState(func(state *backendtest.State) {
		state.OutputSpans = []model.OutputSpan{{From: start, Until: start + 100*time.Millisecond, State: model.RunStateRunning, Slot: 9, Kilowatts: 6, Armed: true}}
	})
	f.assertJSON(f.sendRequest(http.MethodGet, "/v1/history?from=7199999999&to=7200000000", ""), `{
		"controller": {"id": 1, "name": "B"}, "first_slot": 7199999999, "last_slot": 7200000000,
		"rows": [[7199999999, 7, 2, 7, 2, 0, 1, 1799999999840000, -1, -1, -1, -1, -1, -1, 0, 0, 0]], "lists": [[], [3]], "proposer_names": {"2": "C"},
		"epochs": [{"first_slot": 7199999999, "epoch": 1}],
		"outputs": [{"from_us": 1799999999750000, "until_us": 1799999999850000, "state": "running", "applied_slot": 9, "output_kw": 6, "armed": true, "valid": false}]}`)

	oldest := int64(currentSlot) - model.DefaultRetentionSlots
	history, err := f.client.GetHistory(t.Context(), oldest-5, oldest+5)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "first slot", history.FirstSlot, oldest)
	f.assertError(f.sendRequest(http.MethodGet, fmt.Sprintf("/v1/history?from=%d&to=%d", oldest-5, oldest-1), ""), http.StatusGone, "retention")
	for query, substring := range map[string]string{"": "from=SLOT", "from=0&to=4096": "to", "from=5&to=4": "to", "from=9223372036854775000&to=9223372036854775000": "from"} {
		f.assertError(f.sendRequest(http.MethodGet, "/v1/history?"+query, ""), http.StatusBadRequest, substring)
	}
}
