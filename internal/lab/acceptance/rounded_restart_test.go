package acceptance_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// In slot 13, 80 of 400 sites raise their holds to 600 kW. They fall to 300 kW in slot 22.
func TestRestartedSiteInheritsARaiseOfAllSitesOnlyIfItCanHaveWrittenIt(t *testing.T) {
	t.Parallel()
	const restart = "action: kill, duration_ms: 1, target: {ids: [398]}"
	for name, test := range map[string]struct {
		fault    string
		writes   []string
		expected uint32
	}{
		"cut-off after the horizon read":  {"at_slot: 12, offset_ms: 60, " + restart, nil, 300},
		"cut-off during the horizon read": {"at_slot: 12, offset_ms: 245, " + restart, nil, 300},
		"own write and an old disk":       {"at_slot: 13, offset_ms: 140, disk: old, " + restart, []string{"13,398,600"}, 600},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for id := 0; id < 400; id += 5 {
				test.writes = append(test.writes, fmt.Sprintf("13,%d,600", id), fmt.Sprintf("22,%d,300", id))
			}
			source := parseScenario(t, "controllers: 400\nmax_faults: 4\nslots: 32\n%s%sfaults: [{%s}]",
				withoutLoss, writeProposals(t, dayOfSlots, append(test.writes, "0,0,0")...), test.fault)
			runSimulationWithStatuses(t, source, sim.Options{}).checkOutputSpans(outputSpan{18, 22, 600}, outputSpan{28, 32, test.expected})
		})
	}
}

func TestMoreRestartedSitesThanAnOfferNamesInheritNoRaise(t *testing.T) {
	t.Parallel()
	ids, writes := []string{}, []string{"0,0,0"}
	for index := range 17 {
		ids = append(ids, fmt.Sprint(398-5*index))
	}
	for id := 0; id < 400; id += 5 {
		writes = append(writes, fmt.Sprintf("13,%d,600", id), fmt.Sprintf("22,%d,300", id))
	}
	source := parseScenario(t, "controllers: 400\nmax_faults: 30\nslots: 60\n%s%s"+
		"faults: [{at_slot: 12, offset_ms: 160, action: kill, duration_ms: 1, target: {ids: [%s]}}]",
		withoutLoss, writeProposals(t, dayOfSlots, writes...), strings.Join(ids, ","))
	runSimulationWithStatuses(t, source, sim.Options{}).checkOutputSpans(outputSpan{56, 60, 300})
}
