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
	controller := startScriptedServer(t,
		newErrorHandler(http.StatusGone),
		newErrorHandler(http.StatusTooManyRequests),
		func(writer http.ResponseWriter, request *http.Request) {
			fmt.Fprintf(writer, `{"slots": [{"slot": %s}, {"slot": %s}]}`, request.FormValue("from"), request.FormValue("to"))
		},
		newErrorHandler(http.StatusServiceUnavailable),
	)
	var slots []int64
	var lastError error
	for slot, err := range controller.IterateSlots(t.Context(), 1, 9000) {
		slots, lastError = append(slots, slot.Slot), err
	}
	if reply, ok := errors.AsType[*Error](lastError); !slices.Equal(slots, []int64{1001, 2000, 0}) || !ok || *reply != (Error{503, "cause"}) {
		t.Errorf("slots=%v error=%v, expected 1001, 2000 and then status 503", slots, lastError)
	}
}

func TestNewRefusesBadAddress(t *testing.T) {
	for address, substring := range map[string]string{"": "host:port", "ftp://localhost": "host:port", "localhost:x": "host:port", "localhost": "host:port", "http://192.0.2.1:1": "without TLS"} {
		if _, err := New(address, Options{Token: "token"}); err == nil || !strings.Contains(err.Error(), substring) {
			t.Errorf("address=%q: error=%v, expected one with %q", address, err, substring)
		}
	}
}
