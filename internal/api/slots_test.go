package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Under a stride, no controller need send in a slot. That total is a measurement, unlike a missing one.
func TestTotalOfZeroDatagramsIsNotNull(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.AddRecord(model.SlotRecord{Slot: currentSlot, Decision: model.Decision{Round: 1}, Counts: model.Counts{Rounds: 1, Complete: true}})
	f.assertJSON(f.sendRequest("GET", "/v1/slots/7200000000", ""), `{"slot": 7200000000, "start_time": "2027-01-15T08:00:00Z", "state": "refused", "epoch": 1, "round": 1,
		"setpoint_kw": null, "proposer": null, "known_depth": 0, "excluded": [], "applied_at": null, "decided_at": null,
		"counts": {"datagrams": 0, "bytes": 0, "calls": 0, "rounds": 1, "hops": 0, "complete": true, "uncounted": []}}`)
}

func TestSlotReplies(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.AddRecord(model.SlotRecord{
		Slot: currentSlot - 4, Decision: backendtest.NewDecision(0), KnownDepth: 2, Excluded: []model.NodeID{3}, AppliedAt: (currentSlot - 3).GetStart(),
		Counts: model.Counts{Datagrams: 20, Bytes: 1400, Calls: 12, Rounds: 2, Hops: 4}, Uncounted: []model.NodeID{3}, DecidedAt: (currentSlot - 4).GetStart() + 90*time.Millisecond,
	})
	f.backend.AddRecord(model.SlotRecord{Slot: currentSlot, Decision: model.Decision{Round: 2}})
	f.assertJSON(f.sendRequest("GET", "/v1/slots/7199999996", ""), `{"slot": 7199999996, "start_time": "2027-01-15T07:59:59Z", "state": "decided", "epoch": 1,
		"setpoint_kw": 0, "output_kw": 0, "decided_at": "2027-01-15T07:59:59.09Z", "proposer": 2, "proposer_name": "C", "round": 2, "known_depth": 2, "excluded": [3], "applied_at": "2027-01-15T07:59:59.25Z",
		"counts": {"datagrams": 20, "bytes": 1400, "calls": 12, "rounds": 2, "hops": 4, "complete": false, "uncounted": [3]}}`)
	const emptyFields = `"setpoint_kw": null, "proposer": null, "known_depth": 0, "excluded": [], "applied_at": null, "decided_at": null,
		"counts": {"datagrams": null, "bytes": null, "calls": null, "rounds": null, "hops": null, "complete": false, "uncounted": []}}`
	f.assertJSON(f.sendRequest("GET", "/v1/slots/7200000000", ""), `{"slot": 7200000000, "start_time": "2027-01-15T08:00:00Z", "state": "refused", "epoch": 1, "round": 2,`+emptyFields)
	f.assertJSON(f.sendRequest("GET", "/v1/slots/7200000004", ""), `{"slot": 7200000004, "start_time": "2027-01-15T08:00:01Z", "state": "pending", "round": 0,`+emptyFields)
	if slot, err := f.client.GetSlot(t.Context(), 1<<63-1); err != nil || slot.State != client.StatePending {
		t.Errorf("highest slot: state=%q error=%v, expected pending", slot.State, err)
	}
	for _, text := range []string{"-1", "+1", "1.5", "latest", "9223372036854775808"} {
		f.assertError(f.sendRequest("GET", "/v1/slots/"+text, ""), 400, "slot="+text)
	}
}

func TestRetention(t *testing.T) {
	f := startFixture(t, newOptions())
	const oldest = currentSlot - model.DefaultRetentionSlots
	f.backend.AddRecord(model.SlotRecord{Slot: oldest - 2})
	for _, slot := range []model.Slot{0, oldest - 2, oldest - 1} {
		f.assertError(f.sendRequest("GET", fmt.Sprint("/v1/slots/", slot), ""), 410, "retention")
	}
	slots, err := f.client.ListSlots(t.Context(), int64(oldest-5), int64(oldest+1))
	if err != nil || len(slots) != 2 || slots[0].Slot != int64(oldest) {
		t.Errorf("slots=%v error=%v, expected 2 slots from %d", slots, err, oldest)
	}

	f.backend.AddRecord(model.SlotRecord{Slot: currentSlot - 1})
	f.backend.UpdateState(func(state *backendtest.State) { state.Status.Slot += model.GetSlot(365 * 24 * time.Hour) })
	if slot, err := f.client.GetSlot(t.Context(), int64(currentSlot-1)); err != nil || slot.State != client.StateRefused {
		t.Errorf("clock a year ahead: state=%q error=%v, expected the stored record", slot.State, err)
	}
}

func TestSlotRangeQuery(t *testing.T) {
	f := startFixture(t, newOptions())
	f.assertJSON(f.sendRequest("GET", "/v1/slots?last=3", ""), f.sendRequest("GET", "/v1/slots?from=7199999997&to=7199999999", "").body)
	for query, substring := range map[string]string{
		"": "expected from=", "from=1": "expected from=", "last=1&from=1": "expected from=", "last=1&last=2": "expected from=",
		"last=0": "last=0", "last=1001": "1 to 1000", "from=5&to=4": "to=4", "from=1&to=1001": "1 to 1000", "from=x&to=1": "from=x",
	} {
		f.assertError(f.sendRequest("GET", "/v1/slots?"+query, ""), 400, substring)
	}
}

func TestErrorTextHasNoHTMLEscapes(t *testing.T) {
	if body := startFixture(t, newOptions()).sendRequest("GET", "/v1/slots", "").body; !strings.Contains(body, "from=SLOT&to=SLOT") {
		t.Errorf("body=%s, expected from=SLOT&to=SLOT", body)
	}
}
