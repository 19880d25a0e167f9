package dashboard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type browser struct {
	t   *testing.T
	ctx context.Context

	mutex sync.Mutex
	// problems holds exceptions, policy violations and requests outside the page's URL.
	problems []string
}

// openPage uses the program in GRIDPACT_CHROMIUM, or else chromium. The test fails if the page has a problem.
func openPage(t *testing.T, url string) *browser {
	program, err := exec.LookPath(cmp.Or(os.Getenv("GRIDPACT_CHROMIUM"), "chromium"))
	if err != nil {
		t.Skipf("install chromium or set GRIDPACT_CHROMIUM to run this test: %v", err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU, chromedp.WindowSize(1440, 900),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-background-networking", true),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-sync", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancelAllocator)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(cancelTab)

	b := &browser{t: t, ctx: ctx}
	if err := chromedp.Listen(ctx, func(event any) { b.recordProblem(url, event) }); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if len(b.problems) > 0 {
			t.Errorf("page problems=%q, expected none", b.problems)
		}
	})
	b.runSteps(chromedp.Navigate(url))
	b.waitUntil(`document.querySelectorAll("canvas").length === 5`)
	return b
}

func (b *browser) recordProblem(url string, event any) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch event := event.(type) {
	case *runtime.EventExceptionThrown:
		b.problems = append(b.problems, event.ExceptionDetails.Text)
	case *log.EventEntryAdded:
		if event.Entry.Source == "security" {
			b.problems = append(b.problems, event.Entry.Text)
		}
	case *network.EventRequestWillBeSent:
		if !strings.HasPrefix(event.Request.URL, url) && !strings.HasPrefix(event.Request.URL, "data:") {
			b.problems = append(b.problems, event.Request.URL)
		}
	}
}

func (b *browser) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func (b *browser) waitUntil(condition string) {
	b.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		isMet, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](condition))
		if isMet {
			return
		}
		if err != nil || time.Now().After(deadline) {
			b.t.Fatalf("condition %s is not met: err=%v", condition, err)
		}
	}
}

func (b *browser) waitForText(selector, text string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("document.querySelector(%q).textContent.includes(%q)", selector, text))
}

func (b *browser) requireMarkupAsText() {
	b.t.Helper()
	b.runSteps(chromedp.Click("#controller-7"))
	for _, selector := range []string{"#title", "#subtitle", "#alerts", "#figures", ".zone-name", "#controller-detail"} {
		b.waitForText(selector, markup)
	}
	b.waitUntil(`document.getElementById("injected") === null`)
}

func TestLivePageInjectsFaultsAndFollowsTheCluster(t *testing.T) {
	cluster := &fakeCluster{snapshot: newTestSnapshot(1000, RecentSlotCount)}
	server := httptest.NewServer(NewHandler(cluster, cluster))
	t.Cleanup(server.Close)
	page := openPage(t, server.URL+"/")
	page.waitForText("#figures", "239,000 kW")
	page.requireMarkupAsText()

	page.runSteps(chromedp.Click("#select-coordinators"), chromedp.Click("#controller-60"), chromedp.Click(`button[data-action="pause"]`))
	page.waitForText("#control-status", "action=pause is unavailable")
	page.runSteps(chromedp.Click(`button[data-action="kill"]`))
	page.waitForText("#state-legend", "2 down")

	cluster.mutex.Lock()
	faults := cluster.faults
	cluster.err = errors.New("the controller is busy")
	cluster.mutex.Unlock()
	if expected := []FaultRequest{{ActionKill, []model.NodeID{1, 60}, 10_000}}; !reflect.DeepEqual(faults, expected) {
		t.Errorf("faults=%+v, expected %+v", faults, expected)
	}
	page.waitForText("#connection", "Not updating: the controller is busy")
}

func TestControllerPageLabelsItsOwnLatency(t *testing.T) {
	cluster := &fakeCluster{snapshot: newTestSnapshot(3, 0)}
	cluster.snapshot.ClusterWide = false
	server := httptest.NewServer(NewHandler(cluster, nil))
	t.Cleanup(server.Close)
	page := openPage(t, server.URL+"/")
	page.waitForText("#charts", "until this controller has the decision")
	page.waitUntil(`document.getElementById("controls").hidden`)
}

func TestReportShowsLongRunFromOneFile(t *testing.T) {
	const slotCount = 100_000
	var content bytes.Buffer
	path := filepath.Join(t.TempDir(), "report.html")
	if err := errors.Join(WriteReport(&content, new(newTestSnapshot(1000, slotCount))), os.WriteFile(path, content.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	page := openPage(t, "file://"+path)
	page.requireMarkupAsText()
	page.waitUntil(fmt.Sprintf("view.charts.every((chart) => chart.plot.scales.x.max === %d)", slotCount-1))

	// A drag on the first chart zooms all.
	page.runSteps(chromedp.Evaluate[chromedp.Void](`{
		const area = view.charts[0].plot.over, box = area.getBoundingClientRect();
		for (const [type, x] of [["mouseenter", 100], ["mousedown", 100], ["mousemove", 200], ["mouseup", 200]]) {
			area.dispatchEvent(new MouseEvent(type, { bubbles: true, clientX: box.left + x, clientY: box.top + 20, movementX: 100 }));
		}
	}`))
	page.waitUntil(fmt.Sprintf("view.charts.every((chart) => chart.plot.scales.x.max < %d)", slotCount/2))
	page.waitForText("#charts output", " kW")
}
