package api

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (f *fixture) assertBodyContains(path string, expectedTexts ...string) {
	f.Helper()
	body := f.sendRequest("GET", path, "").body
	for _, expected := range expectedTexts {
		if !strings.Contains(body, expected) {
			f.Errorf("GET %s: body=%s, expected it to contain %s", path, body, expected)
		}
	}
}

func TestMaintenanceAppliesOnlyToTheAddressedController(t *testing.T) {
	const result = `{"slot": 7200000000, "controller": {"id": 1, "name": "B"}}`
	f := startFixture(t, newOptions())
	f.assertError(f.sendRequest("PUT", "/v1/maintenance?controller=2", ""), 400, "query")
	f.assertError(f.sendRequest("PUT", "/v1/maintenance", `{"controller": 2}`), 400, "unknown")
	f.assertBodyContains("/metrics", "\ngridpact_maintenance 0\n")
	f.assertJSON(f.sendRequest("PUT", "/v1/maintenance", ""), result)
	f.assertBodyContains("/metrics", "\ngridpact_maintenance 1\n")
	f.assertBodyContains("/v1/status", `"maintenance":"on"`)
	f.assertJSON(f.sendRequest("DELETE", "/v1/maintenance", ""), result)
	f.assertBodyContains("/v1/status", `"maintenance":"off"`)
	f.backend.UpdateState(func(state *backendtest.State) { state.RequestError = fmt.Errorf("%w: no quorum", model.ErrRefused) })
	f.assertError(f.sendRequest("PUT", "/v1/maintenance", ""), 409, "no quorum")
}

// stoppingBackend stops as soon as it has changed the maintenance state.
type stoppingBackend struct{ *backendtest.Backend }

func (b stoppingBackend) SetMaintenance(context.Context, bool, model.Source) error {
	b.UpdateState(func(state *backendtest.State) { state.Status, state.Error = model.Status{}, errors.New("stopping") })
	return nil
}

func TestStoredMaintenanceChangeIsConfirmedDuringAShutdown(t *testing.T) {
	fake := backendtest.NewBackend()
	result, err := startFixtureWithBackend(t, newOptions(), fake, stoppingBackend{fake}).client.LeaveMaintenance(t.Context())
	testutil.RequireNoError(t, err)
	if result.Controller.ID != 1 || result.Slot == 0 || result.NotArmedReason != "stopping" {
		t.Errorf("result=%+v controller=%+v, expected controller 1, a slot, and the shutdown as the reason", result, result.Controller)
	}
}

func TestStatusAndMetricsShowTheVersions(t *testing.T) {
	options := newOptions()
	options.BuildVersion = "v1.2.3"
	f := startFixture(t, options)
	f.backend.UpdateState(func(state *backendtest.State) { state.Status.Configuration.MaxProtocolVersion = 2 })
	f.assertBodyContains("/v1/status", `"version":{"build":"v1.2.3","protocol_version":1,"max_protocol_version":2}`)
	f.assertBodyContains("/metrics", `gridpact_build_info{version="v1.2.3"} 1`, "\ngridpact_protocol_version 1\n", "\ngridpact_max_protocol_version 2\n")
}
