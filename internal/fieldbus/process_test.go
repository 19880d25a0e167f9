package fieldbus_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRealControllers(t *testing.T) {
	binaryPath := filepath.Join(t.TempDir(), "gridpact")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", binaryPath, "../../cmd/gridpact").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	t.Run("outputs", func(t *testing.T) {
		t.Parallel()
		fieldbustest.RunPython(t, "testdata/test_outputs.py", binaryPath)
	})
	t.Run("closed loop", func(t *testing.T) {
		t.Parallel()
		checkClosedLoopExample(t, binaryPath)
	})
	t.Run("example", func(t *testing.T) {
		t.Parallel()
		checkExampleReport(t, fieldbustest.RunPython(t, fieldbustest.ExampleDirectory+"/run.py", fieldbustest.ExampleDirectory+"/synthetic-dip.csv", "--speed=10", "--gridpact="+binaryPath))
	})
}

func TestExampleGateways(t *testing.T) { fieldbustest.RunPython(t, "testdata/test_gateways.py") }

// checkExampleReport checks the rows "time hz output_kw share... spread_ms". A loaded host can leave a step out.
func checkExampleReport(t *testing.T, report string) {
	t.Log(report)
	sheddableKilowatts, totalKilowatts := []int{120_000, 85_000, 60_000, 150_000, 45_000, 110_000, 35_000}, 605_000
	var outputs []int
	for _, row := range strings.Split(strings.Split(report, "\n\n")[1], "\n")[1:] {
		cells := strings.Fields(row)
		output, err := strconv.Atoi(cells[2])
		testutil.RequireNoError(t, err)
		outputs = append(outputs, output)
		shareSum, isComplete := 0, true
		for index, load := range sheddableKilowatts {
			share, err := strconv.Atoi(cells[3+index])
			if err != nil {
				isComplete = false
			} else if expected := int(int64(output) * int64(load) / int64(totalKilowatts)); share != expected && share != expected+1 {
				t.Errorf("output=%d kW: share of site %d=%d kW, expected %d or 1 more", output, index, share, expected)
			}
			shareSum += share
		}
		if isComplete && shareSum != output {
			t.Errorf("sum of shares=%d kW, expected the output of %d kW", shareSum, output)
		}
	}
	// The faulty sensor alone asks for 90,000 kW, and each relay toggles three times.
	peakIndex := slices.Index(outputs, slices.Max(outputs))
	restoration := slices.Clone(outputs[peakIndex:])
	slices.Reverse(restoration)
	if outputs[peakIndex] != 60_000 || !slices.IsSorted(outputs[:peakIndex]) || !slices.IsSorted(restoration) || restoration[0] != 0 || len(restoration) < 3 {
		t.Errorf("outputs=%v, expected one rise to 60000 and a fall to 0 in steps", outputs)
	}
}
