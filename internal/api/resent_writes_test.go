package api

import (
	"errors"
	"io"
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

// RE2: a balancer sends the read and the resent copy of the write to a process that refuses it, and the original to another process.
func TestWriteActsOnlyAtTheProcessWhoseRefusalIsFinal(t *testing.T) {
	f := startFixture(t, newOptions())
	var statusCodes []int
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(client.InstanceHeader, "other")
		if request.Method == http.MethodGet {
			_, _ = io.WriteString(writer, "{}")
			return
		}
		body, _ := io.ReadAll(request.Body)
		headers := []string{}
		for name := range request.Header {
			headers = append(headers, name+": "+request.Header.Get(name))
		}
		statusCodes = append(statusCodes, f.sendRequest(request.Method, request.URL.Path, string(body), headers...).statusCode)
		http.Error(writer, `{"error": "not armed"}`, http.StatusServiceUnavailable)
	}))
	controller, err := client.New(balancer.URL, client.Options{})
	testutil.RequireNoError(t, err)
	defer controller.Close()
	_, err = controller.GetOutput(t.Context())
	testutil.RequireNoError(t, err)
	_, err = controller.SetProposal(t.Context(), 1, 4)
	balancer.Close()
	testutil.RequireEqual(t, "the refusal is final", client.HasStatusCode(err, http.StatusServiceUnavailable) && !errors.Is(err, client.ErrOutcomeUnknown), true)
	testutil.RequireEqual(t, "status of the original", statusCodes, []int{http.StatusPreconditionFailed})
}

// The previous reply is from another process after a restart, or behind a balancer. A copy of the write can have acted there.
func TestWriteAfterReplyOfAnotherProcessActsButItsRefusalIsNotFinal(t *testing.T) {
	f := startFixture(t, newOptions())
	target, err := url.Parse(f.baseURL)
	testutil.RequireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.Method == http.MethodGet {
			response.Header.Set(client.InstanceHeader, "other")
		}
		return nil
	}
	balancer := httptest.NewServer(proxy)
	defer balancer.Close()
	controller, err := client.New(balancer.URL, client.Options{})
	testutil.RequireNoError(t, err)
	defer controller.Close()
	for _, requestError := range []error{nil, model.ErrUndeliverable} {
		f.backend.UpdateState(func(state *backendtest.State) { state.RequestError = requestError })
		_, err = controller.GetOutput(t.Context())
		testutil.RequireNoError(t, err)
		_, err = controller.SetProposal(t.Context(), 1, 4)
		if requestError == nil {
			testutil.RequireNoError(t, err)
		} else if !client.HasStatusCode(err, http.StatusServiceUnavailable) || !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("error=%v, expected status 503 and ErrOutcomeUnknown", err)
		}
	}
}
