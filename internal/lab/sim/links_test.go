package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestTrunksSerializeTrafficBetweenZonesOnly(t *testing.T) {
	const trunkRate = 2000
	source := parseScenario(t, "link: {rate_kbit_s: 100000000, jitter_ms: 0, loss_percent: 0}\ntrunk_kbit_s: 2000")
	zones, lastDeliveries, queuedCount := source.GetCluster().Zones, make([]time.Duration, source.Zones), 0
	runWithoutViolation(t, source, Options{OnDatagram: func(datagram TracedDatagram) {
		if datagram.Fate != FateDelivered {
			return
		}
		// The access links add a few nanoseconds.
		const tolerance = time.Microsecond
		zone, extra := zones[datagram.To], datagram.Latency-5*time.Millisecond
		if zones[datagram.From] == zone {
			if extra > 10*tolerance {
				t.Fatalf("datagram=%+v within a zone, expected a latency of 5 ms", datagram)
			}
			return
		}
		serialization := linkmodel.GetTrunkSerializationTime(trunkRate, len(datagram.Payload))
		delivery := datagram.SentAt.Slot.GetStart() + datagram.SentAt.Offset + datagram.Latency
		if extra < 2*serialization || delivery-lastDeliveries[zone] < serialization-tolerance {
			t.Fatalf("datagram=%+v, expected two serializations of %v, and one since the zone's previous delivery", datagram, serialization)
		}
		if lastDeliveries[zone] = delivery; extra > 3*serialization {
			queuedCount++
		}
	}})
	if queuedCount == 0 {
		t.Error("no datagram waited in a trunk queue")
	}
}

func TestParallelRunWithTrunksEqualsSequentialRun(t *testing.T) {
	source := parseScenario(t, `trunk_kbit_s: 8000
link: {burst_ms: 20}
faults: [{at_slot: 2, offset_ms: random, action: link_change, target: {random: 2}, link: {delay_ms: 2}, duration_ms: 700, every_slots: 6}]`)
	source.Controllers = 3 * minShardSize
	if !bytes.Equal(readResults(t, source, false), readResults(t, source, true)) {
		t.Error("the results of a parallel run differ from those of a sequential run")
	}
}

func TestLinkChangeDelaysBothDirectionsUntilItsEnd(t *testing.T) {
	source := parseScenario(t, "faults: [{at_slot: 8, action: link_change, target: {ids: [5]}, link: {delay_ms: 200}, duration_ms: 2000}]")
	slowCountByIsSender := map[bool]int{}
	runWithoutViolation(t, source, Options{OnDatagram: func(datagram TracedDatagram) {
		sentAt := datagram.SentAt
		isChanged := (datagram.From == 5 || datagram.To == 5) && !sentAt.IsWarmUp && sentAt.SlotIndex >= 8 && sentAt.SlotIndex < 16
		if datagram.Fate == FateDelivered && isChanged != (datagram.Latency >= 200*time.Millisecond) {
			t.Fatalf("datagram=%+v, expected at least 200 ms only on the changed link", datagram)
		}
		if isChanged {
			slowCountByIsSender[datagram.From == 5]++
		}
	}})
	if len(slowCountByIsSender) != 2 {
		t.Errorf("delayed datagrams=%v, expected some in each direction", slowCountByIsSender)
	}
}

func TestUndeclaredOverridesDelayTheMeasurement(t *testing.T) {
	getFirstSlot := func(isDeclared string) model.Slot {
		return runWithoutViolation(t, parseScenario(t, "link_overrides: [{target: {all: true}, delay_ms: 5, declared: "+isDeclared+"}]"), Options{}).FirstSlot
	}
	if difference := getFirstSlot("false") - getFirstSlot("true"); difference != 40 {
		t.Errorf("the measurement starts %d slots later, expected 40", difference)
	}
}

func TestStandingProposalsReturnAfterARestartAndEndInAGap(t *testing.T) {
	source := parseScenario(t, `proposals: {pattern: stages, per_slot: 21, stage_count: 2, mean_hold_slots: 1000000, min_kw: 7, active_slots: 40, gap_slots: 100}
faults: [{at_slot: 4, action: kill, target: {ids: [5]}, duration_ms: 1000}]`)
	var hasProposed [48]bool
	runWithoutViolation(t, source, Options{OnEvent: func(traced TracedEvent) {
		index := traced.Time.SlotIndex + int(traced.Event.Slot-traced.Time.Slot)
		if traced.Event.Kind == model.EventProposed && traced.Controller == 5 && !traced.Time.IsWarmUp && index < len(hasProposed) {
			hasProposed[index] = true
		}
	}})
	for index, expected := range map[int]bool{2: true, 6: false, 30: true, 39: true, 40: false, 47: false} {
		if hasProposed[index] != expected {
			t.Errorf("slot=%d: proposed=%t, expected %t", index, hasProposed[index], expected)
		}
	}
}
