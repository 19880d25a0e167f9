package launcher

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func newObservedStatus(id int, outputSlot int64, isValid bool) *client.Status {
	kilowatts := new(1000 * outputSlot)
	return &client.Status{ID: id, Slot: 100, NewestDecidedSlot: outputSlot, Output: client.Output{Slot: outputSlot, SetpointKilowatts: kilowatts, IntendedKilowatts: kilowatts, Valid: isValid}}
}

func TestDemoShowsValidOutputOrElseTheNewest(t *testing.T) {
	observer := newStatusObserver(nil)
	requireOutput := func(presentSlot model.Slot, expected ...string) {
		t.Helper()
		output := newDemoOutput(new(observer.getReference()), presentSlot)
		testutil.RequireEqual(t, "output", []string{output.Label, output.Value, output.Flags[0].Text}, expected)
	}
	observer.addReplies([]*client.Status{newObservedStatus(0, 99, false), newObservedStatus(1, 98, true)})
	requireOutput(100, "Output of controller 1", "98,000 kW", "valid")
	observer.addReplies(nil)
	requireOutput(100+maxStatusAgeSlots+1, "Last known output of controller 1", "98,000 kW", "present state unknown")
	observer.addReplies([]*client.Status{newObservedStatus(2, 50, false), newObservedStatus(3, 60, false)})
	requireOutput(100+maxStatusAgeSlots+1, "Last known output of controller 1", "98,000 kW", "present state unknown")
	observer.addReplies([]*client.Status{newObservedStatus(2, 96, false), newObservedStatus(3, 97, false)})
	requireOutput(100, "Output of controller 3", "97,000 kW", "invalid")
	testutil.RequireEqual(t, "newest decided slot", observer.getReference().NewestDecidedSlot, int64(99))
}

func TestDemoGivesEachControllerItsReason(t *testing.T) {
	backend := demoBackend{observer: newStatusObserver(nil)}
	backend.observer.addReplies([]*client.Status{{ID: 0, Reason: "wrong clock"}})
	controllers := []dashboard.Controller{{ID: 0, State: dashboard.StateFenced, Detail: "no lease"}, {ID: 1, State: dashboard.StateLive}, {ID: 2, State: dashboard.StateDown, Detail: "killed"}}
	backend.addReasons(controllers, &client.Status{Weak: []int{1, 2}, PeerProblems: []client.PeerProblem{{ID: 1, Reason: "slow disk"}, {ID: 2, Reason: "silent"}, {ID: 900}}})
	testutil.RequireEqual(t, "controllers", controllers, []dashboard.Controller{
		{ID: 0, State: dashboard.StateFenced, Detail: "wrong clock"}, {ID: 1, State: dashboard.StateWeak, Detail: "slow disk"}, {ID: 2, State: dashboard.StateDown, Detail: "killed"},
	})
}

func TestDemoNeverShowsTheInvalidOutputOfACutOffReference(t *testing.T) {
	var cluster localCluster
	for id := range 2 {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(writer).Encode(newObservedStatus(id, 99, id != 0))
		}))
		t.Cleanup(server.Close)
		api, err := client.New(server.URL, client.Options{})
		testutil.RequireNoError(t, err)
		member := &controller{api: api}
		member.isRunning.Store(true)
		member.records.observed.leaseEnd = model.Never
		cluster.controllers = append(cluster.controllers, member)
	}
	observer := newStatusObserver(&cluster)
	observer.addReplies([]*client.Status{newObservedStatus(0, 98, true)})
	observer.updateStatuses(t.Context(), time.Minute)
	testutil.RequireEqual(t, "reference", observer.getReference().ID, 1)
}

func TestDemoAlarmsOnTheUnservedRequestOfAFencedController(t *testing.T) {
	cluster := &localCluster{controllers: []*controller{{}, {}}}
	backend := demoBackend{cluster: cluster, observer: newStatusObserver(cluster)}
	reference, proposer := newObservedStatus(0, 10, false), newObservedStatus(1, 10, false)
	proposer.UnservedRequest = &client.UnservedRequest{Kilowatts: 150_000, SinceSlot: 80}
	backend.observer.addReplies([]*client.Status{reference, proposer})
	notices := backend.listServiceNotices(reference, 100)
	testutil.RequireEqual(t, "last notice", notices[len(notices)-1].Text, "Controller 1 has asked for 150,000 kW since 00:00:20 UTC.")
}
