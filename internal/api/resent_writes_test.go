package api

import (
	"net/http"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRefusalIsFinalOnlyIfNoOtherCopyOfTheRequestHasRun(t *testing.T) {
	f := startFixture(t, newOptions())
	for _, step := range []struct {
		id             string
		err            error
		expectedStatus int
	}{
		{"a", model.ErrUndeliverable, http.StatusServiceUnavailable}, {"a", model.ErrCommandExpired, http.StatusConflict},
		{"a", nil, http.StatusOK}, {"a", model.ErrCommandSuperseded, http.StatusGatewayTimeout},
		{"a", model.ErrUndeliverable, http.StatusGatewayTimeout}, {"b", model.ErrCommandSuperseded, http.StatusConflict},
	} {
		f.backend.UpdateState(func(state *backendtest.State) { state.RequestError = step.err })
		actual := f.sendRequest("POST", "/v1/release", "", client.RequestIDHeader+": "+step.id)
		testutil.RequireEqual(t, "status of request "+step.id, actual.statusCode, step.expectedStatus)
	}
}
