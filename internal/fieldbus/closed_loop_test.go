package fieldbus_test

import (
	"fmt"
	"image/png"
	"os"
	"path/filepath"
	"strings"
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
	var collapseSeconds, lowestHertz, lowestSeconds, finalHertz, shedMegawatts float64
	_, err := fmt.Sscanf(report,
		"Without gridpact: the grid collapses at %f s\nWith gridpact: lowest %f Hz at %f s, final %f Hz, shed up to %f MW",
		&collapseSeconds, &lowestHertz, &lowestSeconds, &finalHertz, &shedMegawatts)
	if err != nil || lowestHertz < 48.3 || finalHertz < 49.3 {
		t.Errorf("report=%q error=%v, expected a collapse, and with gridpact at least 48.3 Hz and finally 49.3 Hz", report, err)
	}
	if shedMegawatts < 90 || shedMegawatts > 110 || !strings.Contains(report, "never: Hospital, Solar farm") {
		t.Errorf("report=%q, expected 90 to 110 MW off, without the exempt and the exporting feeder", report)
	}
	plot, err := os.Open(plotPath)
	testutil.RequireNoError(t, err)
	defer plot.Close()
	_, err = png.Decode(plot)
	testutil.RequireNoError(t, err)
}
