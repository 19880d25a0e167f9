package hostcheck

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/coreos/go-systemd/v22/unit"

	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// oscillatorPPM is the frequency error that docs/deployment.md allows an oscillator.
const oscillatorPPM = 50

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
	var slewPPM, wanderPPMPerSecond float64
	readSetting(t, "chrony.conf", "maxslewrate", &slewPPM)
	readSetting(t, "chrony-server.conf", "smoothtime", new(float64), &wanderPPMPerSecond)
	// The smear's rate rises linearly until it has covered half of the 10^6 µs, and then falls.
	smearPPM := math.Sqrt(wanderPPMPerSecond * 1e6)
	if sum := oscillatorPPM + slewPPM + smearPPM; sum > model.MaxClockRatePPM {
		t.Fatalf("oscillator, slew and smear add up to %v ppm, expected at most %d", sum, model.MaxClockRatePPM)
	}
}

// chrony changes the wall clock's rate against the oscillator by its frequency correction plus its slew.
func TestShippedChronySettingsLimitTheFrequencyCorrection(t *testing.T) {
	var driftPPM, slewPPM float64
	readSetting(t, "chrony.conf", "maxdrift", &driftPPM)
	readSetting(t, "chrony.conf", "maxslewrate", &slewPPM)
	if driftPPM < oscillatorPPM || explainClockRate(driftPPM+slewPPM) != "" {
		t.Fatalf("maxdrift=%v maxslewrate=%v, expected maxdrift of at least %d and a sum of at most %d", driftPPM, slewPPM, oscillatorPPM, model.MaxClockRatePPM)
	}
}

// Wants starts the unit that delays time-sync.target. Requires would keep a controller down while its time servers are,
// and After would delay each restart by its timeout.
func TestShippedUnitWaitsForTheClockButStartsWithoutIt(t *testing.T) {
	file, err := os.Open("../../../deploy/gridpact.service")
	testutil.RequireNoError(t, err)
	defer file.Close()
	options, err := unit.DeserializeOptions(file)
	testutil.RequireNoError(t, err)
	for name, expected := range map[string]string{"chrony-wait.service": "Wants", "time-sync.target": "Wants After"} {
		var dependencies []string
		for _, option := range options {
			if option.Section == "Unit" && slices.Contains(strings.Fields(option.Value), name) {
				dependencies = append(dependencies, option.Name)
			}
		}
		testutil.RequireEqual(t, "dependencies on "+name, strings.Join(dependencies, " "), expected)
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

func TestOnlyTheDropInForGOOSEPermitsPacketSockets(t *testing.T) {
	for name, expectedCount := range map[string]int{"gridpact.service": 0, "goose.conf": 3} {
		content, err := os.ReadFile("../../../deploy/" + name)
		testutil.RequireNoError(t, err)
		options, err := unit.DeserializeOptions(strings.NewReader(string(content)))
		testutil.RequireNoError(t, err)
		isOther := func(option *unit.UnitOption) bool {
			return !strings.Contains(option.Value, "CAP_NET_RAW") && !strings.Contains(option.Value, "AF_PACKET")
		}
		testutil.RequireEqual(t, "settings in "+name, len(slices.DeleteFunc(options, isOther)), expectedCount)
	}
}
