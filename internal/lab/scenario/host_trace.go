package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	maxHostTraceBytes = 64 << 20
	maxHostDelayMs    = 60_000
	// minMedianDelayMs replaces a median that the file has rounded to 0.
	minMedianDelayMs = 0.5
	// tailScale makes the longest of 100 delays about 2.7 times their 90th percentile, as on the measured hosts.
	tailScale = 0.55
)

var hostTraceColumns = []csvtable.Column{{Name: "slot"}, {Name: "host"}, {Name: "median_delay_ms"}, {Name: "p90_delay_ms"}}

// HostTrace replays measured scheduling delays. Each host has an equal, contiguous range of the controller IDs.
type HostTrace struct {
	// Path names a CSV file with hostTraceColumns.
	Path string `yaml:"path" required:"true"`
	// FirstSlot is the slot of the file that measured slot 0 replays.
	FirstSlot int `yaml:"first_slot,omitempty"`
	// DelaysEveryWake also delays each other wake-up of a slot, by a uniform fraction of the slot's longest delay.
	DelaysEveryWake bool `yaml:"delays_every_wake,omitempty"`

	hostCount int
	quantiles map[hostSlot]delayQuantiles
}

type hostSlot struct{ slot, host int }

// delayQuantiles describes the longest delays of the controllers of one host in one slot.
type delayQuantiles struct{ medianMs, p90Ms float64 }

func (t *HostTrace) readFile(path string) error {
	t.quantiles = map[hostSlot]delayQuantiles{}
	lastSlot := -1
	_, err := csvtable.ReadFile(path, maxHostTraceBytes, csvtable.Format{}, hostTraceColumns, func(row csvtable.Row) error {
		slot, slotError := row.ParseInteger(0, 0, MaxSlots)
		host, hostError := row.ParseInteger(1, 0, model.MaxControllers-1)
		medianMs, medianError := row.ParseNumber(2, 0, maxHostDelayMs)
		p90Ms, p90Error := row.ParseNumber(3, medianMs, maxHostDelayMs)
		if err := cmp.Or(slotError, hostError, medianError, p90Error); err != nil {
			return err
		}
		key := hostSlot{slot, host}
		if _, exists := t.quantiles[key]; exists {
			return fmt.Errorf("slot=%d host=%d already has a row", slot, host)
		}
		t.quantiles[key] = delayQuantiles{medianMs, p90Ms}
		t.hostCount, lastSlot = max(t.hostCount, host+1), max(lastSlot, slot)
		return nil
	})
	if err == nil && lastSlot < t.FirstSlot {
		return fmt.Errorf("%s has no row from first_slot=%d on", path, t.FirstSlot)
	}
	return err
}

// drawDelay returns the longest delay of controller id, of controllerCount, in the measured slot slotIndex.
// It is 0 if the file has no row for that slot and host.
func (t *HostTrace) drawDelay(random *rand.Rand, slotIndex int, id model.NodeID, controllerCount int) time.Duration {
	quantiles, exists := t.quantiles[hostSlot{t.FirstSlot + slotIndex, int(id) * t.hostCount / controllerCount}]
	if !exists || slotIndex < 0 {
		return 0
	}
	medianMs := max(quantiles.medianMs, minMedianDelayMs)
	p90Ms := max(quantiles.p90Ms, medianMs)
	// The quantile function is linear up to the median, geometric up to the 90th percentile, and exponential beyond.
	rank := random.Float64()
	switch {
	case rank < 0.5:
		return ConvertMilliseconds(medianMs * 2 * rank)
	case rank < 0.9:
		return ConvertMilliseconds(medianMs * math.Pow(p90Ms/medianMs, (rank-0.5)/0.4))
	default:
		return ConvertMilliseconds(p90Ms * (1 + tailScale*random.ExpFloat64()))
	}
}
