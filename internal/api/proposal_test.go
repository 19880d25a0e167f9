package api

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var errorsByInvalidBody = map[string]string{
	``:                                       "not one JSON object",
	`null`:                                   "not one JSON object",
	`[1]`:                                    "not one JSON object",
	`{"setpoint_kw": 1`:                      "not one JSON object",
	`{"setpoint_kw": 1} {}`:                  "not one JSON object",
	`{"setpoint_kw": 1}}`:                    "not one JSON object",
	`{}`:                                     "setpoint_kw is missing",
	`{"slot_count": 2}`:                      "setpoint_kw is missing",
	`{"setpoint_kw": 1.5}`:                   "setpoint_kw=1.5",
	`{"setpoint_kw": 1e3}`:                   "setpoint_kw=1e3",
	`{"setpoint_kw": "12"}`:                  `setpoint_kw="12"`,
	`{"setpoint_kw": null}`:                  "setpoint_kw=null",
	`{"setpoint_kw": true}`:                  "setpoint_kw=true",
	`{"setpoint_kw": -1}`:                    "setpoint_kw=-1",
	`{"setpoint_kw": 100000001}`:             "0 to 100000000",
	`{"setpoint_kw": 4294967297}`:            "0 to 100000000",
	`{"setpoint_kw": 18446744073709551617}`:  "0 to 100000000",
	`{"Setpoint_KW": 1}`:                     "unknown",
	`{"setpoint_kw": 1, "slots": 2}`:         `"slots" is unknown`,
	`{"setpoint_kw": 1, "setpoint_kw": 2}`:   "repeated",
	`{"setpoint_kw": 1, "slot_count": 0}`:    "slot_count=0",
	`{"setpoint_kw": 1, "slot_count": null}`: "slot_count=null",
	`{"setpoint_kw":1,"slot_count":345601}`:  "1 to 345600",
}

func TestInvalidProposalIsRefused(t *testing.T) {
	f := startFixture(t, newOptions())
	for body, substring := range errorsByInvalidBody {
		f.assertError(f.sendRequest("PUT", "/v1/proposal", body), 400, substring)
	}
	f.assertError(f.sendRequest("PUT", "/v1/proposal", `{"setpoint_kw": 1}`+strings.Repeat(" ", maxBodyBytes)), 400, "limit of 1024 bytes")
	f.assertError(f.sendRequest("PUT", "/v1/proposal?slot_count=40", `{"setpoint_kw": 1}`), 400, "query")
	f.assertError(f.sendRequest("DELETE", "/v1/proposal?controller=2", ""), 400, "query")
	f.assertError(f.sendRequest("DELETE", "/v1/proposal", `{"controller": 2}`), 400, "unknown")
	if proposals := f.backend.ListProposals(); len(proposals) != 0 {
		t.Errorf("proposals=%v, expected none", proposals)
	}
}

func TestProposalReachesBackend(t *testing.T) {
	f := startFixture(t, newOptions())
	f.assertJSON(f.sendRequest("PUT", "/v1/proposal", ` {"setpoint_kw" : 0 }`+"\n"), `{"first_slot": 7200000001, "last_slot": 7200000001}`)
	f.assertJSON(f.sendRequest("PUT", "/v1/proposal", `{"slot_count": 40, "setpoint_kw": 100000000}`), `{"first_slot": 7200000001, "last_slot": 7200000040}`)
	f.assertJSON(f.sendRequest("DELETE", "/v1/proposal", ""), `{"last_slot": 7200000000}`)
	expected := []model.ProposalRequest{{Source: localSource, SlotCount: 1}, {Source: localSource, Kilowatts: 100_000_000, SlotCount: 40}, {Source: localSource}}
	if actual := f.backend.ListProposals(); !slices.Equal(actual, expected) {
		t.Errorf("proposals=%v, expected %v", actual, expected)
	}
}

func TestWriteWithoutConfirmationHasAnUnknownOutcomeAndDelaysNoOtherRequest(t *testing.T) {
	f := startFixture(t, newOptions())
	confirmation, results := make(chan error, 2), make(chan error, 2)
	f.backend.UpdateState(func(state *backendtest.State) { state.Confirmation = confirmation })
	go func() {
		_, err := f.client.WithdrawProposal(t.Context())
		results <- err
	}()
	testutil.WaitUntil(t, ioTimeout, "the withdrawal is in force", func() bool { return len(f.backend.ListProposals()) == 1 })
	go func() {
		_, err := f.client.SetProposal(t.Context(), 5000, 40)
		results <- err
	}()
	testutil.WaitUntil(t, ioTimeout, "the proposal is in force", func() bool { return len(f.backend.ListProposals()) == 2 })
	f.assertBodyContains("/v1/output", "armed")
	for range 2 {
		confirmation <- backend.ErrOutcomeUnknown
		if err := <-results; !errors.Is(err, client.ErrOutcomeUnknown) || !client.HasStatusCode(err, 504) {
			t.Errorf("error=%v, expected status 504 and ErrOutcomeUnknown", err)
		}
	}
}

func FuzzParseProposal(f *testing.F) {
	f.Add([]byte(`{"setpoint_kw": 120, "slot_count": 40}`))
	for body := range errorsByInvalidBody {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		const maxKilowatts = 1000
		actual := client.Proposal{SlotCount: 1}
		if parseBody(body, listProposalFields(&actual, maxKilowatts)) != nil {
			return
		}
		expected := client.Proposal{SetpointKilowatts: -1, SlotCount: 1}
		if err := json.Unmarshal(body, &expected); err != nil || actual != expected || actual.SetpointKilowatts > maxKilowatts || actual.SlotCount < 1 {
			t.Fatalf("body=%q: proposal=%v, expected %v within the limits (error=%v)", body, actual, expected, err)
		}
	})
}
