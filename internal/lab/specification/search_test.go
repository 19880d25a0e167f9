package specification_test

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var eventCount = flag.Int("events", 3, "the number of events in each run of the search; each further one takes about 30 times as long")

const (
	daySlots = 24 * 3600 * 4
	// Each search starts with holds of mediumKilowatts.
	lowKilowatts, mediumKilowatts, highKilowatts = 100, 200, 300
)

var usualConditions = []conditions{{1, false}, {2, true}}

// searchSpace holds the runs in which holderCount sites hold, any sequence of events occurs, and the faults then end.
type searchSpace struct {
	siteCount, holderCount int
	policy                 model.Policy
	// events names the choices for each event, and gaps holds those for the instances between two events.
	events []string
	gaps   []int
}

func listSearchSpaces() map[string]searchSpace {
	short, long := []int{0, 1, 2}, []int{1, 3, 9}
	timers := model.Policy{MinHold: 2 * time.Second, RestoreStepKilowatts: lowKilowatts, RestoreInterval: 1500 * time.Millisecond}
	additive := timers
	additive.IsOrderAdditive = true
	split := strings.Fields
	return map[string]searchSpace{
		"losses":     {3, 1, model.Policy{}, split("raise rewrite withdraw timed other restart cut lose_offers delay_offers lose_certificate"), short},
		"sources":    {3, 1, model.Policy{}, split("withdraw lower modbus modbus_zero restart cut lose_offers absent reorder_names"), short},
		"commands":   {3, 1, model.Policy{}, split("rewrite restart cut release absent block unblock untimely miss lose_offers"), short},
		"count_2":    {3, 2, model.Policy{ConfirmationCount: 2}, split("raise withdraw other other_raise restart cut absent count lose_offers"), short},
		"count_3":    {4, 3, model.Policy{ConfirmationCount: 3}, split("raise withdraw other_raise all_raise restart stop absent count"), short},
		"new_count":  {4, 1, model.Policy{}, split("count next_count all_raise withdraw other restart cut lose_offers"), short},
		"rounding":   {7, 6, model.Policy{}, split("withdraw all_raise all_lower all_withdraw restart cut absent"), short},
		"stride":     {3, 1, model.Policy{}, split("stride raise withdraw timed cut release absent lose_certificate"), short},
		"outages":    {3, 0, model.Policy{}, split("outage raise withdraw timed once other stop block absent"), long},
		"timeout":    {3, 1, model.Policy{AbsentHoldTimeout: 8 * time.Second}, split("lower modbus restart stop cut outage"), []int{1, 20, 43}},
		"timers":     {3, 1, timers, split("outage raise withdraw release timed_order lose_certificate untimely steps"), long},
		"manual":     {3, 1, model.Policy{RestoresOnlyOnRelease: true}, split("outage once withdraw release zero_order timed_order manual mode"), long},
		"additive":   {3, 1, additive, split("outage raise withdraw release order timed_order manual mode maximum"), long},
		"new_policy": {3, 1, model.Policy{}, split("outage raise withdraw once steps min_hold manual"), long},
	}
}

func writeAll(l *lockstep, getKilowatts func(id uint32) uint32, slotCount int64) {
	for id := range len(l.sites) - 1 {
		l.writeHold(model.NodeID(id), 0, getKilowatts(uint32(id)), slotCount, false)
	}
}

func toggleValue[T comparable](value *T, nonzero T) {
	var zero T
	if *value == zero {
		*value = nonzero
	} else {
		*value = zero
	}
}

func sendCommand(command model.Command) func(*lockstep) {
	return func(l *lockstep) { l.sendCommand(command) }
}

func changePolicy(edit func(*model.Policy)) func(*lockstep) {
	return func(l *lockstep) { l.changePolicy(edit) }
}

// eventsByName act on site 0 unless their names say otherwise. A second cut, outage or change undoes the first.
var eventsByName = map[string]func(*lockstep){
	"raise":        func(l *lockstep) { l.writeHold(0, 0, highKilowatts, daySlots, false) },
	"rewrite":      func(l *lockstep) { l.writeHold(0, 0, mediumKilowatts, daySlots, true) },
	"lower":        func(l *lockstep) { l.writeHold(0, 0, lowKilowatts, daySlots, false) },
	"timed":        func(l *lockstep) { l.writeHold(0, 0, highKilowatts, 3, false) },
	"once":         func(l *lockstep) { l.writeHold(0, 0, highKilowatts, 1, false) },
	"withdraw":     func(l *lockstep) { l.writeHold(0, 0, 0, 0, false) },
	"modbus":       func(l *lockstep) { l.writeHold(0, 1, highKilowatts, 2, true) },
	"modbus_zero":  func(l *lockstep) { l.writeHold(0, 1, 0, 2, true) },
	"other":        func(l *lockstep) { l.writeHold(1, 0, lowKilowatts, daySlots, false) },
	"other_raise":  func(l *lockstep) { l.writeHold(1, 0, highKilowatts, daySlots, false) },
	"all_raise":    func(l *lockstep) { writeAll(l, func(id uint32) uint32 { return highKilowatts + id }, daySlots) },
	"all_lower":    func(l *lockstep) { writeAll(l, func(id uint32) uint32 { return lowKilowatts + id }, daySlots) },
	"all_withdraw": func(l *lockstep) { writeAll(l, func(uint32) uint32 { return 0 }, 0) },

	"stop":             func(l *lockstep) { l.stopSite(0) },
	"restart":          func(l *lockstep) { l.stopSite(0); l.startSite(0) },
	"cut":              func(l *lockstep) { toggleValue(&l.sites[0].isCut, true) },
	"outage":           func(l *lockstep) { toggleValue(&l.isInOutage, true) },
	"lose_offers":      func(l *lockstep) { l.next.losesOffers = true },
	"delay_offers":     func(l *lockstep) { l.next.delaysOffers = true },
	"lose_certificate": func(l *lockstep) { l.next.losesCertificate = true },
	"untimely":         func(l *lockstep) { l.next.isUntimely = true },
	"miss":             func(l *lockstep) { l.next.isMissedByFirstSite = true },
	"stride":           func(l *lockstep) { l.stride = map[model.Slot]model.Slot{1: 4, 4: 2, 2: 1}[l.stride] },

	"release":     sendCommand(model.Command{Kind: model.CommandRelease}),
	"absent":      sendCommand(model.Command{Kind: model.CommandReleaseAbsent}),
	"block":       sendCommand(model.Command{Kind: model.CommandBlock}),
	"unblock":     sendCommand(model.Command{Kind: model.CommandUnblock}),
	"order":       sendCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 250}),
	"zero_order":  sendCommand(model.Command{Kind: model.CommandOrder}),
	"timed_order": sendCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 150, SlotCount: 4}),

	"count":    changePolicy(func(p *model.Policy) { p.ConfirmationCount = p.ConfirmationCount%2 + 1 }),
	"mode":     changePolicy(func(p *model.Policy) { toggleValue(&p.IsOrderAdditive, true) }),
	"manual":   changePolicy(func(p *model.Policy) { toggleValue(&p.RestoresOnlyOnRelease, true) }),
	"min_hold": changePolicy(func(p *model.Policy) { toggleValue(&p.MinHold, 2*time.Second) }),
	"steps":    changePolicy(func(p *model.Policy) { toggleValue(&p.RestoreStepKilowatts, lowKilowatts) }),
	"maximum": func(l *lockstep) {
		l.changePolicy(func(*model.Policy) {})
		l.cluster.MaxSetpointKilowatts = highKilowatts
	},
	"next_count":    changePolicy(func(p *model.Policy) { p.ConfirmationCount = (max(1, p.ConfirmationCount)+1)%3 + 1 }),
	"reorder_names": changePolicy(func(p *model.Policy) { p.SourceNames = []string{"modbus", "http"} }),
}

// scheduledEvent follows the previous event after gap instances.
type scheduledEvent struct {
	gap  int
	name string
}

// runSchedule returns the violation of one run, or "".
func (s *searchSpace) runSchedule(given conditions, injected defect, schedule []scheduledEvent) string {
	cluster := model.NewCluster(s.siteCount, 1, 1)
	cluster.Policy = s.policy
	l, responseSlots := newLockstep(cluster, given, injected), 3*int(given.actionDelay)+6
	l.runInstances(responseSlots)
	for id := range model.NodeID(s.holderCount) {
		l.writeHold(id, 0, mediumKilowatts, daySlots, true)
	}
	l.runInstances(int(given.actionDelay) + 1)
	startSlot := l.getNextSlot()
	for _, event := range schedule {
		l.runInstances(event.gap)
		eventsByName[event.name](l)
	}
	l.runInstances(slices.Max(s.gaps))
	l.isInOutage = false
	l.runInstances(2*responseSlots + int(model.GetSlot(s.policy.MinHold+s.policy.RestoreInterval)))
	if violation := l.findViolation(); violation != "" {
		return fmt.Sprintf("%s; events from slot %d: %v", violation, startSlot, schedule)
	}
	return ""
}

// searchRuns runs prefix, and each extension of it up to length events. It stops at the first violation.
func (s *searchSpace) searchRuns(length int, given conditions, injected defect, prefix []scheduledEvent) (runCount int, violation string) {
	if violation = s.runSchedule(given, injected, prefix); violation != "" || len(prefix) == length {
		return 1, violation
	}
	gaps := s.gaps
	if len(prefix) == 0 {
		gaps = []int{0}
	}
	for _, gap := range gaps {
		for _, name := range s.events {
			count, violation := s.searchRuns(length, given, injected, append(slices.Clip(prefix), scheduledEvent{gap, name}))
			if runCount += count; violation != "" {
				return runCount, violation
			}
		}
	}
	return runCount + 1, ""
}

// TestMain collects garbage rarely, because the runs allocate much and retain almost nothing.
func TestMain(m *testing.M) {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(512 << 20)
	m.Run()
}

func TestEveryRunOfTheRealCodeMeetsTheSpecification(t *testing.T) {
	for spaceName, searched := range listSearchSpaces() {
		allConditions := usualConditions
		// A stride of 4 needs that action delay.
		if slices.Contains(searched.events, "stride") {
			allConditions = []conditions{{8, true}}
		}
		t.Run(spaceName, func(t *testing.T) {
			t.Parallel()
			var runCount atomic.Int64
			t.Cleanup(func() { t.Logf("runCount=%d", runCount.Load()) })
			for _, given := range allConditions {
				for _, first := range searched.events {
					t.Run(fmt.Sprintf("delay=%d,first=%s", given.actionDelay, first), func(t *testing.T) {
						t.Parallel()
						count, violation := searched.searchRuns(max(*eventCount, 1), given, "", []scheduledEvent{{0, first}})
						if runCount.Add(int64(count)); violation != "" {
							t.Error(violation)
						}
					})
				}
			}
		})
	}
}

// A search with four events found these runs.
func TestLongerRunsMeetTheSpecification(t *testing.T) {
	for name, schedule := range map[string][]scheduledEvent{
		"rewrite after a missed release":        {{0, "miss"}, {0, "release"}, {1, "rewrite"}, {1, "cut"}},
		"census of the previous process":        {{0, "lose_offers"}, {0, "raise"}, {1, "restart"}, {1, "rewrite"}},
		"hold that only a census has delivered": {{0, "lose_offers"}, {0, "modbus"}, {1, "restart"}, {1, "modbus_zero"}},
	} {
		for _, given := range usualConditions {
			searched := listSearchSpaces()["losses"]
			if violation := searched.runSchedule(given, "", schedule); violation != "" {
				t.Errorf("%s: %s", name, violation)
			}
		}
	}
}

// A search with four events found these runs too. In each, sites apply a suspended state.
func TestLongerRunsWithAnOutageMeetTheSpecification(t *testing.T) {
	for spaceName, schedule := range map[string][]scheduledEvent{
		"timeout":  {{0, "lower"}, {1, "outage"}, {1, "restart"}, {43, "modbus"}},
		"additive": {{0, "timed_order"}, {1, "outage"}, {9, "outage"}, {1, "timed_order"}},
	} {
		searched := listSearchSpaces()[spaceName]
		if violation := searched.runSchedule(conditions{2, true}, "", schedule); violation != "" {
			t.Errorf("%s: %s", spaceName, violation)
		}
	}
}
