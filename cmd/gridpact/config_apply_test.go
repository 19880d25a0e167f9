package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestWaitForEpochReportsOnlyTheRequestedChange(t *testing.T) {
	requested := []client.ConfigurationChange{{Key: "depth", Old: "2", New: "3"}}
	for name, test := range map[string]struct {
		finalEpoch int64
		changes    []client.ConfigurationChange
		isInForce  bool
	}{"applied": {2, requested, true}, "abandoned": {1, requested, false}, "superseded": {2, nil, false}} {
		var statusCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var reply any = client.Configuration{Epoch: client.Epoch{Number: 2, Changes: test.changes}}
			if request.URL.Path == "/v1/status" {
				status := client.Status{}
				if status.Epoch, status.Configuration.Stage = 1, "preparing"; statusCount.Add(1) > 1 {
					status.Epoch, status.Configuration.Stage = test.finalEpoch, "stable"
				}
				reply = status
			}
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(reply)
		}))
		t.Cleanup(server.Close)
		controller, err := client.New(server.URL, client.Options{})
		testutil.RequireNoError(t, err)
		_, isInForce := waitForEpoch(t.Context(), controller, client.Epoch{Number: 1, Changes: requested})
		testutil.RequireEqual(t, name, isInForce, test.isInForce)
		testutil.RequireEqual(t, "status requests", statusCount.Load(), 2)
	}
}
