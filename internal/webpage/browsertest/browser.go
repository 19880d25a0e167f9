// Package browsertest drives a page in headless Chromium.
package browsertest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Markup must reach a page as text. If it does not, the test that opened the page fails.
const Markup = `</script><img id="injected" src="x">{{script}}&amp;`

// Browser is one tab.
type Browser struct {
	Context context.Context
	t       testing.TB

	mutex sync.Mutex
	// problems holds exceptions, policy violations and requests outside the page's URL.
	problems []string
}

// OpenPage is OpenDocument for a page with a timeline, and waits for its charts.
func OpenPage(t testing.TB, url string, setupSteps ...chromedp.Action[chromedp.Void]) *Browser {
	b := OpenDocument(t, url, "", setupSteps...)
	b.WaitUntil(`document.querySelector("#chart-latency canvas") !== null`)
	return b
}

// OpenDocument runs setupSteps and loads url+path, which may request only URLs below url. It uses the program
// in GRIDPACT_CHROMIUM, or else chromium. The test fails if the page has a problem.
// If GRIDPACT_SCREENSHOTS names a directory, the final state of the page is saved there.
func OpenDocument(t testing.TB, url, path string, setupSteps ...chromedp.Action[chromedp.Void]) *Browser {
	program := cmp.Or(os.Getenv("GRIDPACT_CHROMIUM"), "chromium")
	testutil.RequireProbeSuccess(t, program, "--version")
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU, chromedp.WindowSize(1440, 900),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-background-networking", true),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-sync", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancelAllocator)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(cancelTab)

	b := &Browser{t: t, Context: ctx}
	testutil.RequireNoError(t, chromedp.Listen(ctx, func(event any) { b.recordProblem(url, event) }))
	t.Cleanup(func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if len(b.problems) > 0 {
			t.Errorf("page problems=%q, expected none", b.problems)
		}
	})
	b.RunSteps(append(setupSteps, chromedp.Navigate(url+path))...)
	if directory := os.Getenv("GRIDPACT_SCREENSHOTS"); directory != "" {
		t.Cleanup(func() { b.saveScreenshot(filepath.Join(directory, strings.ReplaceAll(t.Name(), "/", "-")+".png")) })
	}
	return b
}

func (b *Browser) saveScreenshot(path string) {
	image, err := chromedp.Run(b.Context, chromedp.FullScreenshot(100))
	testutil.RequireNoError(b.t, err)
	testutil.RequireNoError(b.t, os.WriteFile(path, image, 0o600))
}

// EmulatePhone is a setup step for a narrow touch screen.
func EmulatePhone() chromedp.Action[chromedp.Void] {
	return chromedp.EmulateViewport(390, 844, chromedp.EmulateScale(2), chromedp.EmulateMobile, chromedp.EmulateTouch)
}

func (b *Browser) recordProblem(url string, event any) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch event := event.(type) {
	case *runtime.EventExceptionThrown:
		b.problems = append(b.problems, event.ExceptionDetails.Text+" "+cmp.Or(event.ExceptionDetails.Exception, &runtime.RemoteObject{}).Description)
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

// RunSteps ends the test if a step fails.
func (b *Browser) RunSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	testutil.RequireNoError(b.t, chromedp.Do(b.Context, steps...))
}

// EvaluateScript returns the value of a JavaScript expression.
func EvaluateScript[Value any](b *Browser, expression string) Value {
	b.t.Helper()
	value, err := chromedp.Run(b.Context, chromedp.Evaluate[Value](expression, chromedp.EvalAwaitPromise))
	testutil.RequireNoError(b.t, err)
	return value
}

// WaitUntil polls a JavaScript condition.
func (b *Browser) WaitUntil(condition string) {
	b.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !EvaluateScript[bool](b, condition); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("condition %s is not met; the page reads:\n%.4000s", condition, EvaluateScript[string](b, "document.body.innerText"))
		}
	}
}

// WaitForText waits until the first element that matches selector is displayed and contains each of texts.
func (b *Browser) WaitForText(selector string, texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.WaitUntil(fmt.Sprintf("[document.querySelector(%q)].some((element) => element?.checkVisibility() && element.innerText.includes(%q))", selector, text))
	}
}

// GetPoint scrolls an element into view, and returns the viewport coordinates of a point at a fraction of its width.
func (b *Browser) GetPoint(selector string, widthFraction float64) (x, y float64) {
	b.t.Helper()
	point := EvaluateScript[[2]float64](b, fmt.Sprintf(`{
		const element = document.querySelector(%q);
		element.scrollIntoView({ block: "center" });
		const box = element.getBoundingClientRect();
		[box.left + %g * box.width, box.top + box.height / 2];
	}`, selector, widthFraction))
	return point[0], point[1]
}

// CountPixels returns the number of pixels of a chart that have the color of a CSS
// variable, between two fractions of the plot's width.
func (b *Browser) CountPixels(chartID, colorName string, startFraction, endFraction float64) int {
	b.t.Helper()
	return EvaluateScript[int](b, fmt.Sprintf(`{
		const chart = document.getElementById(%q), canvas = chart.querySelector("canvas"), area = chart.querySelector(".u-over");
		const getX = (fraction) => Math.round((area.offsetLeft + fraction * area.offsetWidth) * devicePixelRatio);
		const start = getX(%g), color = parseInt(getColor(%q).slice(1, 7), 16);
		const { data } = canvas.getContext("2d").getImageData(start, 0, getX(%g) - start, canvas.height);
		data.filter((alpha, index) => index %% 4 === 3 && alpha > 100
			&& [16, 8, 0].every((shift, channel) => Math.abs(data[index - 3 + channel] - (color >> shift & 255)) <= 3)).length;
	}`, chartID, startFraction, colorName, endFraction))
}

// RequireNoOverflow fails if the page is wider than the phone of EmulatePhone.
func (b *Browser) RequireNoOverflow() {
	b.t.Helper()
	b.WaitUntil("document.documentElement.scrollWidth <= 390")
}
