package hostcheck

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// readSetting scans the rest of the line of a shipped file that starts with key.
func readSetting(t *testing.T, fileName, key string, values ...any) {
	t.Helper()
	content, err := os.ReadFile("../../../deploy/" + fileName)
	testutil.RequireNoError(t, err)
	_, rest, _ := strings.Cut(string(content), "\n"+key+" ")
	if _, err := fmt.Sscan(rest, values...); err != nil {
		t.Fatalf("%s: %s: %v", fileName, key, err)
	}
}

func TestShippedChronySettingsStayWithinTheAssumedRate(t *testing.T) {
	const oscillatorPPM = 50
	var slewPPM, wanderPPMPerSecond float64
	readSetting(t, "chrony.conf", "maxslewrate", &slewPPM)
	readSetting(t, "chrony-server.conf", "smoothtime", new(float64), &wanderPPMPerSecond)
	// The smear's rate rises linearly until it has covered half of the 10^6 µs, and then falls.
	smearPPM := math.Sqrt(wanderPPMPerSecond * 1e6)
	if sum := oscillatorPPM + slewPPM + smearPPM; sum > model.MaxClockRatePPM {
		t.Fatalf("oscillator, slew and smear add up to %v ppm, expected at most %d", sum, model.MaxClockRatePPM)
	}
}

func TestShippedNeighborLimitsSufficeForTheLargestCluster(t *testing.T) {
	for _, version := range []string{"ipv4", "ipv6"} {
		table := hostio.NeighborTable{OnLinkCount: model.MaxControllers}
		readSetting(t, "sysctl.conf", "net."+version+".neigh.default.gc_thresh1 =", &table.RetainedCount)
		readSetting(t, "sysctl.conf", "net."+version+".neigh.default.gc_thresh3 =", &table.MaxCount)
		testutil.RequireEqual(t, version+" problem", explainNeighborLimits(table, version == "ipv6"), "")
	}
}
