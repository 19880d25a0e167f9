package api

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const currentSlot = backendtest.CurrentSlot

var localSource = model.Source{Interface: model.InterfaceHTTP, Name: localTokenName}

type fixture struct {
	testing.TB
	backend    *backendtest.Backend
	server     *Server
	baseURL    string
	httpClient *http.Client
	client     *client.Client
}

type reply struct {
	statusCode int
	header     http.Header
	body       string
}

func newOptions() Options {
	return Options{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}
}

func startFixture(t testing.TB, options Options) *fixture {
	t.Helper()
	fake := backendtest.NewBackend()
	return startFixtureWithBackend(t, options, fake, fake)
}

// startFixtureWithBackend serves controller, which is fake or wraps it.
func startFixtureWithBackend(t testing.TB, options Options, fake *backendtest.Backend, controller backend.Backend) *fixture {
	t.Helper()
	f := &fixture{TB: t, backend: fake, httpClient: &http.Client{Timeout: ioTimeout, Transport: &http.Transport{}}}
	var err error
	if f.server, err = Start(options, controller); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.server.Close() })
	f.baseURL = "http://" + f.server.GetAddress().String()
	if f.client, err = client.New(f.baseURL, client.Options{}); err != nil {
		t.Fatal(err)
	}
	return f
}

// sendRequest takes headers in the form "Name: value".
func (f *fixture) sendRequest(method, path, body string, headers ...string) reply {
	f.Helper()
	request, err := http.NewRequestWithContext(f.Context(), method, f.baseURL+path, strings.NewReader(body))
	if err != nil {
		f.Fatal(err)
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	request.Host = request.Header.Get("Host")
	response, err := f.httpClient.Do(request)
	if err != nil {
		f.Fatal(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		f.Fatal(err)
	}
	return reply{response.StatusCode, response.Header, string(content)}
}

func (f *fixture) assertJSON(actual reply, expected string) {
	f.Helper()
	var actualValue, expectedValue any
	if err := json.Unmarshal([]byte(expected), &expectedValue); err != nil {
		f.Fatal(err)
	}
	err := json.Unmarshal([]byte(actual.body), &actualValue)
	if err != nil || actual.statusCode != http.StatusOK || !reflect.DeepEqual(actualValue, expectedValue) {
		f.Errorf("status=%d body=%s, expected 200 and %s", actual.statusCode, actual.body, expected)
	}
}

func (f *fixture) assertError(actual reply, statusCode int, substring string) {
	f.Helper()
	var body client.Error
	err := json.Unmarshal([]byte(actual.body), &body)
	if err != nil || actual.statusCode != statusCode || actual.header.Get("Content-Type") != "application/json" || !strings.Contains(body.Message, substring) {
		f.Errorf("status=%d body=%s, expected %d and a JSON error with %q", actual.statusCode, actual.body, statusCode, substring)
	}
}
