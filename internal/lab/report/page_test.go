package report

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/webpage/browsertest"
)

// writeReport returns the URL of the report of an altered run.
func writeReport(t testing.TB, measuredCount int, alter func(*run)) string {
	altered, directory := historytest.NewRun(controllerCount, 1, measuredCount), t.TempDir()
	alter(altered)
	recordRun(t, Options{Header: altered.Header, OutputDirectory: directory}, altered.GetSorted())
	return "file://" + filepath.Join(directory, ReportFileName)
}

// addMisses makes slot 3 late, refuses slot 6 within the deadline, and leaves slot 16 without a proposal.
func addMisses(r *run) {
	r.Header.Name = browsertest.Markup
	r.SetTime(matchRecords(history.KindDecided, 3, subjectID), getTime(3, 160*ms))
	r.Edit(matchRecords(history.KindDecided, 3), func(record *record) { record.Decision.Round = 3 })
	r.AddFault(history.FaultPause, 0, getTime(3, 0), getTime(3, 300*ms))
	r.AddFault(history.FaultPause, 1, getTime(3, ms), getTime(3, 301*ms))
	for _, index := range []int{6, 16} {
		r.Edit(matchRecords(history.KindDecided, index), func(record *record) { record.Decision = model.Decision{Round: 2} })
	}
	r.Remove(matchRecords(history.KindProposed, 16))
}

func TestReportOfDeadClusterIsNoSuccess(t *testing.T) {
	page := browsertest.OpenPage(t, writeReport(t, slotCount, killAllControllers))
	page.WaitForText("#notices .alarm", "Target of 99.9% missed. 10 of 20 slots missed")
	page.WaitForText("#figures .alarm", "Within 150 ms\n50%")
	page.WaitForText("#figures", "4 of 128")
	page.WaitForText("#misses", "10\t2.50 s to the run's end\t10 (2.5 s)\tNo controller was healthy")
	page.WaitForText("#recovery .warning", "The loss of service at 2.50 s", "not reached")
	page.WaitForText("#faults", "2.50 s\t5 killed\t0–4\tto the end\t–\t10")
	page.WaitForText("#problems", "0–4\tdown\tkilled at 2.50 s")
	page.WaitForText("#promises", "Decisions never differ\tKept", "is saved\tPartly tested")
	testutil.RequireEqual(t, "output pixels without a running controller", page.CountPixels("chart-output", "series", 0.52, 1), 0)
	if page.CountPixels("chart-faults", "fault-1", 0, 0.48) > 0 || page.CountPixels("chart-faults", "fault-1", 0.52, 1) == 0 {
		t.Error("the fault chart does not show the kill in the second half only")
	}
}

func TestReportOfInterruptedRunIsNoSuccess(t *testing.T) {
	for _, endIndex := range []int{0, targetIndex} {
		page := browsertest.OpenPage(t, writeReport(t, slotCount, func(r *run) {
			r.Records = slices.DeleteFunc(r.Records, func(record record) bool { return record.At > getTime(endIndex, 0) })
		}))
		page.WaitForText("#notices .alarm", fmt.Sprintf("Incomplete run. It ended after %d of 20 planned slots", endIndex))
		page.WaitForText("#figures .alarm", fmt.Sprintf("of only %d slots; 20 were planned", endIndex))
	}
}

func TestRedDotsAreTheCountedMisses(t *testing.T) {
	page := browsertest.OpenPage(t, writeReport(t, slotCount, func(r *run) {
		addMisses(r)
		// This slot is late, but has no proposal, so the summary does not count it.
		r.SetTime(matchRecords(history.KindDecided, 16, subjectID), getTime(16, 160*ms))
	}))
	var dotIndexes []int
	for index := range slotCount {
		if page.CountPixels("chart-latency", "alarm", float64(index)/slotCount, float64(index+1)/slotCount) > 0 {
			dotIndexes = append(dotIndexes, index)
		}
	}
	testutil.RequireEqual(t, "slots with a red dot", dotIndexes, []int{3, 6})
	page.WaitForText("#figures", "2 missed in all", "Calls per slot\n15\nlower bound for gossip alone 9", "4 of 128", "Request to shedding")
	page.WaitForText("#chart-calls", "lower bound for gossip alone: 9")
	testutil.RequireEqual(t, "pixels of a limit in the chart of calls", page.CountPixels("chart-calls", "warning", 0, 1), 0)
	page.WaitForText("#title", browsertest.Markup)
	page.WaitForText("#misses", "3\t0.75 s\t1\tCoordinators failed or were unreachable: 2 controllers failed over 3 rounds, first decision at 80.0 ms, controller 2 at 160.0 ms; 2 paused",
		"6\t1.50 s\t1\tRefused, because no proposal reached the coordinators")
	page.WaitForText("#slowest tbody tr", "3\t0.75 s\t160.0 ms")
	page.WaitForText("#faults", "0.75 s\t2 paused\t0–1\t301 ms, until 1.05 s\t30 ms\t2")
}

func TestReportNamesTheBrokenPromise(t *testing.T) {
	page := browsertest.OpenPage(t, writeReport(t, slotCount, func(r *run) {
		r.Edit(matchRecords(history.KindDecided, targetIndex, subjectID), func(record *record) { record.Decision.Proposal = historytest.GetProposal(targetIndex, 0) })
	}))
	page.WaitForText("#notices .alarm", "Promise broken.")
	page.WaitForText("#promises", "Decisions never differ\tBroken", "Knowledge marks are true\tKept")
	page.RunSteps(chromedp.Click("#violations button"))
	page.WaitForText("#slot-detail", "Slot 10 (absolute 7000000010) at 2.5 s")
}

func TestReportWorksByMouseAndKeyboard(t *testing.T) {
	page := browsertest.OpenPage(t, writeReport(t, slotCount, addMisses))
	for _, position := range []float64{5.1, 7.5, 5.9} {
		x, y := page.GetPoint("#chart-output .u-over", position/slotCount)
		page.RunSteps(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, x, y))
		page.WaitForText("#slot-detail", fmt.Sprintf("Slot %d ", int(position)))
	}
	page.WaitForText("#chart-output .readout", "output 13,004 kW, setpoint 14,004 kW")

	startX, y := page.GetPoint("#chart-output .u-over", 2.5/slotCount)
	endX, _ := page.GetPoint("#chart-output .u-over", 12.5/slotCount)
	page.RunSteps(chromedp.MouseEvent(input.DispatchMouseEventTypeMousePressed, startX, y, chromedp.ButtonLeft),
		chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, endX, y, chromedp.ButtonLeft),
		chromedp.MouseEvent(input.DispatchMouseEventTypeMouseReleased, endX, y, chromedp.ButtonLeft))
	const hasRange = "timelineView.charts.every(({ plot }) => plot.scales.x.min === %d && plot.scales.x.max === %d)"
	page.WaitUntil(fmt.Sprintf(hasRange, 2, 13))

	page.RunSteps(chromedp.Focus("#charts"), chromedp.KeyEvent("0"+kb.Home+"nn"))
	page.WaitForText("#slot-detail", "Slot 6 ", "miss. Refused")
	page.RunSteps(chromedp.KeyEvent("+"))
	page.WaitUntil(fmt.Sprintf(hasRange, 2, 10))
	page.RunSteps(chromedp.KeyEvent(kb.End))
	page.WaitUntil(fmt.Sprintf(hasRange, 12, 20))
}

func TestReportWorksByTouch(t *testing.T) {
	page := browsertest.OpenPage(t, writeReport(t, slotCount, addMisses), browsertest.EmulatePhone())
	page.RequireNoOverflow()
	page.RunSteps(chromedp.TapXY(page.GetPoint("#chart-latency .u-over", 16.8/slotCount)))
	page.WaitForText("#slot-detail", "Slot 16 ", "not counted")
	page.RunSteps(chromedp.TapXY(page.GetPoint(".slot-bar button:nth-child(5)", 0.5)))
	page.WaitUntil("timelineView.range.join() === '12,20'")
	page.RunSteps(chromedp.TapXY(page.GetPoint("#misses button", 0.5)))
	page.WaitForText("#slot-detail", "Slot 3 ")
}

func TestReportPrintsWhole(t *testing.T) {
	page := browsertest.OpenPage(t, writeReport(t, slotCount, addMisses))
	// This listener runs after the page's own, and so records the layout that is printed.
	page.RunSteps(chromedp.Focus("#charts"), chromedp.KeyEvent("+"), chromedp.Evaluate[chromedp.Void](`addEventListener("beforeprint", () => {
		const right = document.body.getBoundingClientRect().right;
		const isClipped = (element) => element.getBoundingClientRect().right > right || element.scrollHeight > element.clientHeight + 1;
		window.printed = [timelineView.range.join(), document.body.offsetWidth, [...document.querySelectorAll(".rows, table, .plot, canvas")].filter(isClipped).length].join(" ");
	})`))
	document, err := chromedp.Run(page.Context, chromedp.PrintToPDF())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "printed range, width and clipped element count", browsertest.EvaluateScript[string](page, "window.printed"), "0,20 700 0")
	if pageCount := len(regexp.MustCompile(`/Type /Page\b`).FindAll(document, -1)); pageCount < 2 {
		t.Errorf("page count=%d, expected at least 2", pageCount)
	}
}

func TestOneSlotSetpointIsVisibleInLongRun(t *testing.T) {
	const measuredCount = 5000
	page := browsertest.OpenPage(t, writeReport(t, measuredCount, func(r *run) {
		r.Edit(func(record *record) bool { return record.Slot != historytest.FirstSlot+measuredCount/2 }, func(record *record) { record.Decision = model.Decision{Round: 2} })
	}))
	if page.CountPixels("chart-output", "setpoint", 0.49, 0.51) == 0 || page.CountPixels("chart-output", "setpoint", 0, 0.49) > 0 {
		t.Error("the setpoint is not drawn in the middle of the chart only")
	}
}

// BenchmarkOpenLongReport measures from the navigation to the second frame after the charts were drawn.
func BenchmarkOpenLongReport(b *testing.B) {
	page := browsertest.OpenPage(b, writeReport(b, 100_000, func(r *run) {
		r.Edit(func(record *record) bool { return record.Kind == history.KindDecided }, func(record *record) {
			record.At += time.Duration(record.Slot*7919%80) * ms
		})
	}))
	for b.Loop() {
		page.RunSteps(chromedp.Reload())
		browsertest.EvaluateScript[float64](page, "new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)))")
	}
}
