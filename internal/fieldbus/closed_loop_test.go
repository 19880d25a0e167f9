package fieldbus_test

import (
	"fmt"
	"image/png"
	"os"
	"path/filepath"
	"testing"

	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestExampleGridModel(t *testing.T) { fieldbustest.RunPython(t, "testdata/test_grid.py") }

// checkClosedLoopExample runs until the frequency recovers, which is before any load is restored.
func checkClosedLoopExample(t *testing.T, binaryPath string) {
	plotPath := filepath.Join(t.TempDir(), "frequency.png")
	report := fieldbustest.RunPython(t, fieldbustest.ExampleDirectory+"/closed_loop.py",
		"--duration=22", "--plot="+plotPath, "--gridpact="+binaryPath)
	var collapseSeconds, lowestHertz, lowestSeconds, finalHertz float64
	_, err := fmt.Sscanf(report,
		"Without gridpact: the grid collapses at %f s\nWith gridpact: lowest %f Hz at %f s, final %f Hz, shed up to 90 MW",
		&collapseSeconds, &lowestHertz, &lowestSeconds, &finalHertz)
	if err != nil || lowestHertz < 48.3 || finalHertz < 49.3 {
		t.Errorf("report=%q error=%v, expected a collapse, and with gridpact at least 48.3 Hz and finally 49.3 Hz", report, err)
	}
	plot, err := os.Open(plotPath)
	testutil.RequireNoError(t, err)
	defer plot.Close()
	_, err = png.Decode(plot)
	testutil.RequireNoError(t, err)
}
