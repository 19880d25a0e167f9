package health_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/health"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestProblemIsReportedOnceAMinuteAndExpires(t *testing.T) {
	f := componenttest.New(componenttest.NewTopology(), 0)
	peers := health.NewPeers(f.Context, f.Schedule, func(time.Duration) []model.NodeID { return nil })
	for range 90 {
		peers.Report(5, health.ProblemClock)
		f.SetTime(f.Now + time.Second)
	}
	events, problems := f.TakeEvents(model.EventPeerProblem), peers.ListProblems(f.Instant.Monotonic)
	if len(events) != 2 || !slices.Equal(problems, []model.PeerProblem{{ID: 5, Reason: health.ProblemClock}}) || len(peers.ListProblems(f.Instant.Monotonic+health.ProblemRetention)) > 0 {
		t.Errorf("events=%+v problems=%+v, expected two events and one problem that expires", events, problems)
	}
}

func TestEachPeerGetsItsMostSpecificProblem(t *testing.T) {
	f := componenttest.New(componenttest.NewTopology(), 0)
	peers := health.NewPeers(f.Context, f.Schedule, func(time.Duration) []model.NodeID { return []model.NodeID{1} })
	members := f.NewRoster(slot-1, 1, roster.Roster{Unlisted: roster.Set{1, 2}, Conditions: roster.Entries{
		{ID: 3, Condition: roster.Condition{Slowdown: roster.Slowdown{Delay: 30}}}, {ID: 4, Condition: roster.Condition{Slowdown: roster.Slowdown{Serialization: 60}}},
		{ID: 5, Condition: roster.Condition{Defects: roster.DefectLoss}}, {ID: 6, Condition: roster.Condition{Defects: roster.DefectSlowDisk}},
		{ID: 7, Condition: roster.Condition{Defects: roster.DefectFailedDisk | roster.DefectClock}},
	}})
	for range 20 {
		f.Learn(componenttest.NewDecide(f.Slot, 100, members))
		f.RunUntil(f.Now+model.SlotDuration, peers)
	}
	expected := []string{"different key", "it is down", "30ms more delay", "6ms longer per datagram", "loses more", "disk is slow", "disk has failed, and its clock is wrong"}
	events, problems := f.TakeEvents(model.EventPeerProblem), peers.ListProblems(f.Instant.Monotonic)
	for index, cause := range expected {
		isEvent := func(event model.Event) bool {
			return int(event.Peer) == index+1 && strings.Contains(event.Reason, cause)
		}
		first := slices.IndexFunc(events, isEvent)
		if len(problems) != len(expected) || !strings.Contains(problems[index].Reason, cause) || first < 0 || slices.ContainsFunc(events[first+1:], isEvent) {
			t.Fatalf("problems=%+v events=%+v, expected %q once for peer=%d", problems, events, cause, index+1)
		}
	}
}

func TestAbsencePrecedesAProblemThatIsNoLongerSeen(t *testing.T) {
	f := componenttest.New(componenttest.NewTopology(), 0)
	seenAt := f.Instant.Monotonic
	peers := health.NewPeers(f.Context, f.Schedule, func(since time.Duration) []model.NodeID {
		if since > seenAt {
			return nil
		}
		return []model.NodeID{1}
	})
	peers.Report(2, health.ProblemClock)
	peers.Report(3, health.ProblemFlapping)
	f.Learn(componenttest.NewDecide(f.Slot, 100, f.NewRoster(slot-1, 1, roster.Roster{Unlisted: roster.Set{1, 2, 3}})))
	for age, expectedIsAbsent := range map[time.Duration][3]bool{time.Second: {}, 10 * time.Second: {true, true, false}, 30 * time.Second: {true, true, true}} {
		problems := peers.ListProblems(seenAt + age)
		for index, cause := range []string{health.ProblemAuthentication, health.ProblemClock, health.ProblemFlapping} {
			if reason := problems[index].Reason; strings.HasPrefix(reason, "it does not acknowledge") != expectedIsAbsent[index] || !strings.HasSuffix(reason, cause) {
				t.Errorf("age=%v: reason=%q, expected %q, after the absence=%t", age, reason, cause, expectedIsAbsent[index])
			}
		}
	}
}

func BenchmarkListProblems(b *testing.B) {
	for _, size := range []int{2500, 10_000} {
		f := componenttest.New(overlay.NewTopology(model.NewCluster(size, 30, 20)), 0)
		peers := health.NewPeers(f.Context, f.Schedule, func(time.Duration) []model.NodeID { return nil })
		var members roster.Roster
		for id := model.NodeID(1); int(id) < size-1; id += 3 {
			members.Unlisted = append(members.Unlisted, id)
			if id%16 == 0 {
				slow := roster.Condition{Slowdown: roster.Slowdown{Delay: 20}}
				members.Conditions = append(members.Conditions, roster.Entry{ID: id + 1, Condition: slow})
			}
		}
		f.Learn(componenttest.NewDecide(f.Slot, 100, f.NewRoster(slot-1, 1, members)))
		b.Run(fmt.Sprint("a third of ", size, " absent"), func(b *testing.B) {
			for b.Loop() {
				peers.ListProblems(f.Instant.Monotonic)
			}
		})
	}
}
