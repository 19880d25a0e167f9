package client

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// startScriptedServer answers request number n with handlers[n].
func startScriptedServer(t *testing.T, handlers ...http.HandlerFunc) *Client {
	t.Helper()
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handlers[requestCount.Add(1)-1](writer, request)
	}))
	t.Cleanup(server.Close)
	controller, err := New(server.Listener.Addr().String(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	return controller
}

func newErrorHandler(statusCode int) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"error": "cause"}`, statusCode)
	}
}

func TestWatchResumesAfterLastCompleteEvent(t *testing.T) {
	newStreamHandler := func(expectedID, body string) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			if id := request.Header.Get("Last-Event-ID"); id != expectedID {
				t.Errorf("Last-Event-ID=%q, expected %q", id, expectedID)
			}
			writer.Header().Set(StreamStartHeader, "a-4")
			fmt.Fprint(writer, body)
		}
	}
	controller := startScriptedServer(t,
		newStreamHandler("", ": heartbeat\n\n"),
		newStreamHandler("a-4", "data: {\"event_id\":\"a-5\",\"slot\":5}\n\nid: a-6\ndata: {\"event_id\":\"a-6\",\"sl"),
		newErrorHandler(http.StatusTooManyRequests),
		newStreamHandler("a-5", "data: {\"event_id\":\"a-6\",\"slot\":6}\r\n\r\n"),
		newErrorHandler(http.StatusUnauthorized),
	)
	var slots []int64
	err := controller.WatchEvents(t.Context(), WatchOptions{}, func(event Event) error {
		slots = append(slots, event.Slot)
		return nil
	})
	if !slices.Equal(slots, []int64{5, 6}) || !HasStatusCode(err, http.StatusUnauthorized) {
		t.Errorf("slots=%v error=%v, expected [5 6] and status 401", slots, err)
	}
}

func TestIterateSlotsSkipsExpiredPageAndRetriesAfterRateLimit(t *testing.T) {
	var wasLimited atomic.Bool
	controller := startScriptedServer(t, slices.Repeat([]http.HandlerFunc{func(writer http.ResponseWriter, request *http.Request) {
		switch from := request.FormValue("from"); {
		case from == "0":
			newErrorHandler(http.StatusGone)(writer, request)
		case from != "4096":
			newErrorHandler(http.StatusServiceUnavailable)(writer, request)
		case !wasLimited.Swap(true):
			newErrorHandler(http.StatusTooManyRequests)(writer, request)
		default:
			fmt.Fprint(writer, `{"first_slot": 8190, "last_slot": 8191}`)
		}
	}}, 4)...)
	var slots []int64
	var lastError error
	for slot, err := range controller.IterateSlots(t.Context(), 0, 9000) {
		slots, lastError = append(slots, slot.Slot), err
	}
	if reply, ok := errors.AsType[*Error](lastError); !slices.Equal(slots, []int64{8190, 8191, 0}) || !ok || *reply != (Error{503, "cause"}) {
		t.Errorf("slots=%v error=%v, expected 8190, 8191 and then status 503", slots, lastError)
	}
}

func TestInconsistentHistoryIsRefused(t *testing.T) {
	for _, body := range []string{`{"first_slot": 0, "last_slot": 9}`, `{"first_slot": 5, "last_slot": 99999999999}`, `{"first_slot": 5, "last_slot": 9, "rows": [[5]]}`} {
		controller := startScriptedServer(t, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, body) })
		if _, err := controller.GetHistory(t.Context(), 5, 9); err == nil {
			t.Errorf("body=%s was accepted", body)
		}
	}
}

func TestNewRefusesBadAddress(t *testing.T) {
	for address, substring := range map[string]string{"": "host:port", "ftp://localhost": "host:port", "localhost:x": "host:port", "localhost": "host:port", "http://192.0.2.1:1": "without TLS"} {
		if _, err := New(address, Options{Token: "token"}); err == nil || !strings.Contains(err.Error(), substring) {
			t.Errorf("address=%q: error=%v, expected one with %q", address, err, substring)
		}
	}
}

func TestOnlyTheControllersOwnRefusalIsADefiniteFailure(t *testing.T) {
	const controllerBody = `{"error": "cause"}`
	for _, test := range []struct {
		statusCode     int
		body, instance string
		isUnknown      bool
	}{
		{409, controllerBody, "a", false}, {503, controllerBody, "a", false}, {413, "<html>", "", false},
		{500, "", "", true}, {502, "<html>", "", true}, {502, controllerBody, "", true}, {503, "upstream reset", "", true},
		{503, `{"message": "reset"}`, "", true}, {504, controllerBody, "a", true},
		{503, controllerBody, "", true}, {503, controllerBody, "b", true}, {409, controllerBody, "b", true},
		// N1120.
		{404, controllerBody, "a", false}, {404, controllerBody, "b", true}, {400, controllerBody, "b", true}, {403, controllerBody, "b", true},
	} {
		newHandler := func(statusCode int, body, instance string) http.HandlerFunc {
			return func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set(InstanceHeader, instance)
				http.Error(writer, body, statusCode)
			}
		}
		controller := startScriptedServer(t, newHandler(200, "{}", "a"), newHandler(test.statusCode, test.body, test.instance))
		if _, err := controller.GetOutput(t.Context()); err != nil {
			t.Fatal(err)
		}
		if _, err := controller.EnterMaintenance(t.Context()); errors.Is(err, ErrOutcomeUnknown) != test.isUnknown || !HasStatusCode(err, test.statusCode) {
			t.Errorf("%+v: error=%v", test, err)
		}
		// Without a previous reply, no instance counts as another one.
		_, err := startScriptedServer(t, newHandler(test.statusCode, test.body, test.instance)).EnterMaintenance(t.Context())
		if errors.Is(err, ErrOutcomeUnknown) != (test.isUnknown && test.instance != "b") || !HasStatusCode(err, test.statusCode) {
			t.Errorf("%+v as the first request: error=%v", test, err)
		}
	}
}
