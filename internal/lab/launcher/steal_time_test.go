package launcher

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestStealTimeIsDividedAmongTheSlotsSinceTheLastReading(t *testing.T) {
	directory := t.TempDir()
	proc, err := procfs.NewFS(directory)
	if err != nil {
		t.Fatal(err)
	}
	sampler, actual := stealTimeSampler{proc: proc}, map[model.Slot]time.Duration{}
	for _, reading := range []struct {
		slot       model.Slot
		stealTicks string
	}{{10, "7000"}, {11, "7025"}, {12, "malformed"}, {14, "7085"}, {15, "3"}, {16, "4"}} {
		if err := os.WriteFile(filepath.Join(directory, "stat"), fmt.Appendf(nil, "cpu  1 2 3 4 5 6 7 %s 9 10\n", reading.stealTicks), 0o600); err != nil {
			t.Fatal(err)
		}
		sampler.sampleSlot(reading.slot, func(record history.Record) { actual[record.Slot] += record.StealTime })
	}
	const ms = time.Millisecond
	testutil.RequireEqual(t, "steal time by slot", actual, map[model.Slot]time.Duration{11: 250 * ms, 12: 200 * ms, 13: 200 * ms, 14: 200 * ms, 15: 0, 16: 10 * ms})
}
