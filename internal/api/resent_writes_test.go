package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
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

// RE2.
func TestRefusalOfFirstWriteIsFinalOnlyOnDirectConnection(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateState(func(state *backendtest.State) { state.RequestError = model.ErrUndeliverable })
	target, err := url.Parse(f.baseURL)
	testutil.RequireNoError(t, err)
	proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(target))
	defer proxy.Close()
	for address, isUnknown := range map[string]bool{f.baseURL: false, proxy.URL: true} {
		controller, err := client.New(address, client.Options{})
		testutil.RequireNoError(t, err)
		_, err = controller.SetProposal(t.Context(), 1, 4)
		controller.Close()
		if !client.HasStatusCode(err, http.StatusServiceUnavailable) || errors.Is(err, client.ErrOutcomeUnknown) != isUnknown {
			t.Errorf("address=%s: error=%v, expected status 503 and isUnknown=%t", address, err, isUnknown)
		}
	}
}
