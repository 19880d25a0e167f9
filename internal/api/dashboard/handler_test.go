package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/plan/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
	"github.com/mistral-grid/gridpact/internal/webpage/browsertest"
)

const (
	testFirstSlot = model.Slot(7_200_000_000)
	testSlotCount = 40
)

// newTestSnapshot has markup in every text, a miss at index 3, coordinator 1, and a weak last controller.
func newTestSnapshot(controllerCount int) Snapshot {
	const markup = browsertest.Markup
	snapshot := Snapshot{
		Output: Output{Flags: []Flag{{"valid", webpage.LevelGood}}, Lines: []string{markup}},
		Content: webpage.Content{
			Title: markup, Subtitle: markup, Notices: []webpage.Notice{{Title: markup, Text: markup}}, Figures: []webpage.Figure{{Label: markup, Value: markup}},
			Timeline: webpage.Timeline{FirstSlot: testFirstSlot, ClusterWide: true, Limits: webpage.Limits{Depth: 2, CallBound: bounds.GetGossipCalls(controllerCount, 2)}},
		},
	}
	for id := range controllerCount {
		snapshot.Controllers = append(snapshot.Controllers, Controller{ID: model.NodeID(id), Name: markup, Zone: fmt.Sprint(markup, id/50), State: StateLive})
	}
	snapshot.Controllers[1].Roles, snapshot.Controllers[controllerCount-1].State = []model.Role{model.RoleCoordinator}, StateWeak
	snapshot.Tables = []webpage.Table{NewProblemTable(snapshot.Controllers)}
	for index := range int64(testSlotCount) {
		snapshot.Timeline.Slots = append(snapshot.Timeline.Slots, webpage.Slot{Outcome: webpage.OutcomeOnTime, SetpointKilowatts: new(1000 * index), DecisionMs: new(80.0)})
	}
	snapshot.Timeline.Slots[3] = webpage.Slot{Outcome: webpage.OutcomeMiss, Cause: webpage.Cause{Summary: "No decision"}}
	return snapshot
}

// fakeCluster shows each killed controller as down.
type fakeCluster struct {
	mutex    sync.Mutex
	snapshot Snapshot
	err      error
	faults   []FaultRequest
}

func (c *fakeCluster) GetSnapshot(context.Context) (Snapshot, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	snapshot := c.snapshot
	snapshot.Controllers = slices.Clone(snapshot.Controllers)
	return snapshot, c.err
}

func (c *fakeCluster) InjectFault(_ context.Context, request FaultRequest) (injected []model.NodeID) {
	c.updateState(func() {
		c.faults = append(c.faults, request)
		for _, id := range request.Controllers {
			if controller := &c.snapshot.Controllers[id]; controller.State == StateLive {
				controller.State, injected = StateDown, append(injected, id)
			}
		}
	})
	return injected
}

func (c *fakeCluster) updateState(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
}

func TestFaultRequestsAreValidated(t *testing.T) {
	const valid = `{"action":"kill","controllers":[2,2],"duration_ms":300}`
	for _, test := range []struct {
		name, body, header, value string
		status                    int
	}{
		{"valid", valid, "Origin", "http://127.0.0.1:8000", http.StatusOK},
		{"other origin", valid, "Origin", "http://other.test", http.StatusForbidden},
		{"cross-site fetch", valid, "Sec-Fetch-Site", "cross-site", http.StatusForbidden},
		{"other host name", valid, "Host", "other.test:8000", http.StatusForbidden},
		{"form post", valid, "Content-Type", "text/plain", http.StatusUnsupportedMediaType},
		{"controller with a fault", strings.Replace(valid, "2,2", "4", 1), "", "", http.StatusConflict},
		{"unknown action", strings.Replace(valid, "kill", "erase", 1), "", "", http.StatusBadRequest},
		{"unknown field", strings.Replace(valid, "action", "verb", 1), "", "", http.StatusBadRequest},
		{"unknown controller", strings.Replace(valid, "2,2", "5", 1), "", "", http.StatusBadRequest},
		{"no controller", strings.Replace(valid, "2,2", "", 1), "", "", http.StatusBadRequest},
		{"no duration", strings.Replace(valid, "300", "0", 1), "", "", http.StatusBadRequest},
		{"too large", strings.Repeat(" ", maxRequestBytes) + valid, "", "", http.StatusBadRequest},
	} {
		cluster, response := &fakeCluster{snapshot: newTestSnapshot(5)}, httptest.NewRecorder()
		request := httptest.NewRequest(http.MethodPost, "http://127.0.0.1:8000/dashboard/faults", strings.NewReader(test.body))
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set(test.header, test.value)
		if test.header == "Host" {
			request.Host = test.value
		}
		NewHandler(cluster, cluster).ServeHTTP(response, request)
		if isInjected := cluster.snapshot.Controllers[2].State == StateDown; response.Code != test.status || isInjected != (test.status == http.StatusOK) {
			t.Errorf("%s: status=%d isInjected=%v body=%s, expected status %d", test.name, response.Code, isInjected, response.Body, test.status)
		}
	}
}

func TestControllerPageHasPolicyAndNoFaultRoute(t *testing.T) {
	handler := NewHandler(&fakeCluster{}, nil)
	page, fault := httptest.NewRecorder(), httptest.NewRecorder()
	handler.ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/", nil))
	handler.ServeHTTP(fault, httptest.NewRequest(http.MethodPost, "http://127.0.0.1/dashboard/faults", nil))
	policy := page.Header().Get("Content-Security-Policy")
	if !strings.Contains(policy, "default-src 'none'") || !strings.Contains(policy, "frame-ancestors 'none'") || strings.Contains(policy, "unsafe") {
		t.Errorf("policy=%q, expected no default source, no framing and nothing unsafe", policy)
	}
	if fault.Code != http.StatusNotFound {
		t.Errorf("fault status=%d, expected 404", fault.Code)
	}
}

func TestSnapshotErrorKeepsItsStatus(t *testing.T) {
	for expected, err := range map[int]error{
		http.StatusTooManyRequests:    jsonreply.NewError(http.StatusTooManyRequests, "rate limit"),
		http.StatusServiceUnavailable: context.Canceled,
	} {
		response := httptest.NewRecorder()
		NewHandler(&fakeCluster{err: err}, nil).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/dashboard/snapshot", nil))
		if response.Code != expected {
			t.Errorf("error=%v: status=%d, expected %d", err, response.Code, expected)
		}
	}
}
