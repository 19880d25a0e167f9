package dashboard_test

import (
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The times include the pauses with which the server limits a route's share of the CPU.
func BenchmarkRoutesWith2000Of10000SitesAbsent(b *testing.B) {
	const reason = "it does not acknowledge in time: it is down, or cut off in one or both directions"
	controller := newController()
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.Cluster = model.NewCluster(model.MaxControllers, 30, 40)
	})
	controller.UpdateState(func(state *backendtest.State) {
		status := &state.Status
		for id := model.NodeID(4); id < model.MaxControllers; id += 5 {
			status.Unlisted, status.AbsentSites = append(status.Unlisted, id), append(status.AbsentSites, model.AbsentSite{ID: id})
			status.PeerProblems = append(status.PeerProblems, model.PeerProblem{ID: id, Reason: reason})
		}
	})
	url := startServer(b, controller)
	for _, path := range []string{"v1/status", "metrics", "v1/cluster", "v1/fleet", "fleet/snapshot?zones=true", "dashboard/snapshot"} {
		b.Run(path, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				response, err := http.Get(url + path)
				testutil.RequireNoError(b, err)
				byteCount, err := io.Copy(io.Discard, response.Body)
				testutil.RequireNoError(b, errors.Join(err, response.Body.Close()))
				testutil.RequireEqual(b, "status", response.StatusCode, http.StatusOK)
				b.ReportMetric(float64(byteCount), "B/reply")
			}
		})
	}
}
