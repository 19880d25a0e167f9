package hostcheck

import (
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/node/sources"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const interval = 2 * time.Second

func advanceClocks(reading *Reading) {
	reading.Now = model.Instant{Wall: reading.Now.Wall + interval, Monotonic: reading.Now.Monotonic + interval}
}

func slewClock(ppm time.Duration) func(*Reading) {
	return func(reading *Reading) { reading.Now.Wall += interval * ppm / 1e6 }
}

func failSends(err error) func(*Reading) {
	return func(reading *Reading) {
		reading.Drops.UnsentCount, reading.Drops.LastSendError = reading.Drops.UnsentCount+1, err
	}
}

func setNeighbors(onLinkCount, retainedCount, maxCount int) func(*Reading) {
	return func(reading *Reading) {
		reading.Neighbors = hostio.NeighborTable{OnLinkCount: onLinkCount, RetainedCount: retainedCount, MaxCount: maxCount}
	}
}

func TestProblemsNameTheirCauseAndEndWithIt(t *testing.T) {
	duplicate := sources.Duplicate{ID: 7, Primary: netip.MustParseAddrPort("192.0.2.1:1"), Secondary: netip.MustParseAddrPort("192.0.2.2:2")}
	for name, test := range map[string]struct {
		changeReading func(*Reading)
		expectedKind  model.HostProblemKind
		expectedText  string
	}{
		"slew at the limit": {slewClock(-100), "", ""},
		"slew":              {slewClock(-500), model.HostProblemClockRate, "-500 ppm"},
		"full queue":        {failSends(syscall.ENOBUFS), model.HostProblemSendFailure, "queue"},
		"firewall":          {failSends(syscall.EPERM), model.HostProblemSendFailure, "firewall drops"},
		"receive buffer":    {func(reading *Reading) { reading.Drops.UnreadCount++ }, model.HostProblemReceiveDrops, "dropped 3"},
		"leap second":       {func(reading *Reading) { reading.IsLeapSecondPending = true }, model.HostProblemLeapSecond, "00:00 UTC"},
		"duplicate":         {func(reading *Reading) { reading.Duplicates = []sources.Duplicate{duplicate} }, model.HostProblemDuplicateID, "id 7 sends from both 192.0.2.1:1 and 192.0.2.2:2"},
		"small subnet":      {setNeighbors(96, 128, 1024), "", ""},
		"evicted neighbors": {setNeighbors(97, 128, 1024), model.HostProblemNeighborLimits, "by broadcast"},
		"full table":        {setNeighbors(999, 128, 1024), model.HostProblemNeighborLimits, "can drop datagrams; set gc_thresh1, gc_thresh2 and gc_thresh3 to at least 1031"},
	} {
		t.Run(name, func(t *testing.T) {
			var checker Checker
			var reading Reading
			problems := checker.ListProblems(reading)
			for range 3 {
				advanceClocks(&reading)
				test.changeReading(&reading)
				problems = checker.ListProblems(reading)
			}
			if test.expectedKind == "" {
				testutil.RequireEqual(t, "problems", problems, nil)
			} else if len(problems) != 1 || problems[0].Kind != test.expectedKind || !strings.Contains(problems[0].Reason, test.expectedText) {
				t.Fatalf("problems=%+v, expected %s with %q", problems, test.expectedKind, test.expectedText)
			}
			reading = Reading{Now: reading.Now, Drops: reading.Drops}
			for range holdTime/interval + 1 {
				advanceClocks(&reading)
				problems = checker.ListProblems(reading)
			}
			testutil.RequireEqual(t, "problems after the cause ended", problems, nil)
		})
	}
}

func TestClockStepIsNotReportedAsSlew(t *testing.T) {
	var checker Checker
	reading := Reading{Now: model.Instant{Wall: 1000 * time.Hour}}
	for _, step := range []time.Duration{0, 0, time.Hour, -time.Hour, 0, 0, time.Second, 0} {
		advanceClocks(&reading)
		reading.Now.Wall += step
		testutil.RequireEqual(t, "problems", checker.ListProblems(reading), nil)
	}
}
