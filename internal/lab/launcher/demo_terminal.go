package launcher

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/report"
)

// errOutputClosed ends the cluster in an orderly way, as after `gridpact up | head`.
var errOutputClosed = errors.New("the output is closed")

// demoTerminal prints from its own goroutine. While the output is blocked, as
// by a pager, it drops lines instead of stalling the collection of records.
type demoTerminal struct {
	cluster      *localCluster
	options      *DemoOptions
	dashboardURL string
	// An empty line ends the goroutine, which then closes done.
	lines    chan string
	done     chan struct{}
	isClosed atomic.Bool
}

func newDemoTerminal(cluster *localCluster, options *DemoOptions, dashboardURL string) *demoTerminal {
	const maxQueuedLines = 256
	terminal := &demoTerminal{cluster: cluster, options: options, dashboardURL: dashboardURL, lines: make(chan string, maxQueuedLines), done: make(chan struct{})}
	go func() {
		defer close(terminal.done)
		for line := <-terminal.lines; line != ""; line = <-terminal.lines {
			if _, err := fmt.Fprintln(options.Output, line); err != nil {
				cluster.fail(errOutputClosed)
			}
		}
	}()
	return terminal
}

func (t *demoTerminal) printLine(line string) {
	if t.isClosed.Load() {
		return
	}
	select {
	case t.lines <- line:
	default:
	}
}

func (t *demoTerminal) printInstructions() {
	address := ""
	if t.cluster.BasePort != config.DefaultBasePort {
		address = fmt.Sprint(" --address ", t.cluster.files[0].GetAPIAddress(0))
	}
	t.printLine(fmt.Sprintf("\nDashboard: %s\nThe built-in proposals stay below %d kW. To win the next 10 s, run in another terminal:\n"+
		"  %s propose %d --slot-count 40%s\nCtrl-C stops everything.\n", t.dashboardURL, demoCeilingKilowatts, t.options.Program, 2*demoCeilingKilowatts, address))
}

// printSlot repeats the dashboard's URL once a minute, because the first one scrolls away.
func (t *demoTerminal) printSlot(result report.SlotResult) {
	const slotsPerReminder = 240
	if result.Index > 0 && result.Index%slotsPerReminder == 0 {
		t.printLine("Dashboard: " + t.dashboardURL)
	}
	// The client commands and the dashboard use absolute slot numbers.
	result.Index = int64(result.Slot)
	t.printLine(result.String())
}

// close waits briefly for the queued lines.
func (t *demoTerminal) close() {
	t.printLine("")
	t.isClosed.Store(true)
	select {
	case <-t.done:
	case <-time.After(time.Second):
	}
}
