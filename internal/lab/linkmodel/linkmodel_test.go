package linkmodel

import (
	"math"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// payloadBytes occupies a 1 Mbit/s link for 1 ms.
const payloadBytes = 125 - model.HeaderOverheadBytes

func newProfiles() []Profile {
	profile := Profile{Link: model.Link{RateKbitPerSecond: 1000, Delay: 5 * time.Millisecond, BudgetPerSlot: 3}}
	return []Profile{profile, profile, profile}
}

func TestDatagramIsSerializedAtBothEnds(t *testing.T) {
	profiles := newProfiles()
	sender, receiver := NewAccessLink(0, profiles, 1), NewAccessLink(1, profiles, 1)
	for index := range time.Duration(3) {
		sent := sender.Send(0, 0, 1, payloadBytes)
		if sent.CopyCount != 1 || sent.Departure != (index+1)*time.Millisecond || sent.Arrivals[0] != (index+6)*time.Millisecond {
			t.Errorf("datagram %d: transmission=%+v, expected departure after %d ms and arrival 5 ms later", index, sent, index+1)
		}
		if delivery, fate := receiver.Receive(0, 0, 0, payloadBytes); fate != FateForwarded || delivery != (index+1)*time.Millisecond {
			t.Errorf("datagram %d: delivery=%v fate=%v, expected %d ms", index, delivery, fate, index+1)
		}
	}
}

func TestBudgetIsPerDirectionAndSlotAndCountsExcess(t *testing.T) {
	link := NewAccessLink(0, newProfiles(), 1)
	for index, expected := range []Fate{FateForwarded, FateForwarded, FateForwarded, FateOverBudget} {
		_, receiveFate := link.Receive(0, 7, 1, payloadBytes)
		if sendFate := link.Send(0, 7, 1, payloadBytes).Fate; sendFate != expected || receiveFate != expected {
			t.Errorf("datagram %d: fates=%v, %v, expected %v", index, sendFate, receiveFate, expected)
		}
	}
	if sent := link.Send(0, 8, 1, payloadBytes); sent.Fate != FateForwarded || sent.Departure != 4*time.Millisecond {
		t.Errorf("next slot: transmission=%+v, expected departure at 4 ms", sent)
	}
	if egress, ingress := link.GetOfferedCounts(7); egress != 4 || ingress != 4 {
		t.Errorf("egress=%d ingress=%d, expected 4 offered datagrams each", egress, ingress)
	}
}

func TestBacklogIsBounded(t *testing.T) {
	profiles := newProfiles()
	profiles[0].RateKbitPerSecond, profiles[0].BudgetPerSlot = 1, 100
	link := NewAccessLink(0, profiles, 1)
	for index, expected := range []Fate{FateForwarded, FateForwarded, FateForwarded, FateQueueFull} {
		if fate := link.Send(0, 0, 1, payloadBytes).Fate; fate != expected {
			t.Errorf("datagram %d: fate=%v, expected %v", index, fate, expected)
		}
	}
}

func TestDatagramGetsTheMaximumDelayAndLossOfBothLinks(t *testing.T) {
	const sendCount = 20_000
	profiles := newProfiles()
	profiles[0].LossPercent, profiles[0].Jitter = 5, 4*time.Millisecond
	profiles[1].LossPercent, profiles[1].DuplicatePercent, profiles[1].Delay = 20, 10, 9*time.Millisecond
	for id := range model.NodeID(2) {
		link := NewAccessLink(id, profiles, 1)
		var countByCopies [3]float64
		shortest, longest := model.Never, time.Duration(0)
		for slot := range model.Slot(sendCount) {
			sent := link.Send(slot.GetStart(), slot, 1-id, payloadBytes)
			countByCopies[sent.CopyCount]++
			for _, arrival := range sent.Arrivals[:sent.CopyCount] {
				shortest, longest = min(shortest, arrival-sent.Departure), max(longest, arrival-sent.Departure)
			}
		}
		if math.Abs(countByCopies[0]/sendCount-0.2) > 0.01 || math.Abs(countByCopies[2]/sendCount-0.08) > 0.01 {
			t.Errorf("sender=%d: counts by copies=%v, expected 20%% lost and 8%% duplicated", id, countByCopies)
		}
		if shortest.Round(100*time.Microsecond) != 9*time.Millisecond || longest.Round(100*time.Microsecond) != 13*time.Millisecond {
			t.Errorf("sender=%d: delay=%v to %v, expected 9 ms to 13 ms", id, shortest, longest)
		}
	}
}

func TestImpairmentsApplyByDirectionAndGroup(t *testing.T) {
	for _, test := range []struct {
		impairment              Impairment
		expectedOut, expectedIn Fate
	}{
		{Impairment{Cut: true}, FateCut, FateCut},
		{Impairment{Cut: true, Direction: DirectionIn}, FateForwarded, FateCut},
		{Impairment{Cut: true, Direction: DirectionOut}, FateCut, FateForwarded},
		{Impairment{Cut: true, Group: []model.NodeID{0, 1}}, FateForwarded, FateForwarded},
		{Impairment{Cut: true, Direction: DirectionBoth, Group: []model.NodeID{0, 2}}, FateCut, FateCut},
		{Impairment{LossPercent: 100, Direction: DirectionIn}, FateForwarded, FateLost},
	} {
		link := NewAccessLink(0, newProfiles(), 1)
		link.AddImpairment(4, test.impairment)
		for range 2 {
			_, in := link.Receive(0, 0, 1, payloadBytes)
			if out := link.Send(0, 0, 1, payloadBytes).Fate; out != test.expectedOut || in != test.expectedIn {
				t.Errorf("impairment=%+v: out=%v in=%v, expected %v and %v", test.impairment, out, in, test.expectedOut, test.expectedIn)
			}
			link.RemoveImpairment(4)
			test.expectedOut, test.expectedIn = FateForwarded, FateForwarded
		}
	}
}

func TestReorderingAddsBoundedDelay(t *testing.T) {
	link := NewAccessLink(0, newProfiles(), 1)
	link.AddImpairment(1, Impairment{ReorderPercent: 50, ReorderDelay: time.Second})
	longest := time.Duration(0)
	for slot := range model.Slot(1000) {
		sent := link.Send(slot.GetStart(), slot, 1, payloadBytes)
		longest = max(longest, sent.Arrivals[0]-sent.Departure-5*time.Millisecond)
	}
	if longest < 900*time.Millisecond || longest > time.Second {
		t.Errorf("longest extra delay=%v, expected just under 1 s", longest)
	}
}

func TestOverheadIsChargedByEachLinkSeparately(t *testing.T) {
	profiles := newProfiles()
	profiles[1].OverheadBytes = 125
	departure := NewAccessLink(0, profiles, 1).Send(0, 0, 1, payloadBytes).Departure
	if delivery, _ := NewAccessLink(1, profiles, 1).Receive(0, 0, 0, payloadBytes); departure != time.Millisecond || delivery != 2*time.Millisecond {
		t.Errorf("egress=%v ingress=%v, expected 1 ms and 2 ms", departure, delivery)
	}
}

func TestBurstReplacesRandomLossWithOutagesInBothDirections(t *testing.T) {
	const sampleCount, burstMs = 4_000_000, 20
	for _, lossPercent := range []float64{2, 100} {
		profiles := newProfiles()
		profiles[0].LossPercent, profiles[0].Burst = lossPercent, burstMs*time.Millisecond
		link, peer := NewAccessLink(0, profiles, 1), NewAccessLink(1, profiles, 1)
		lostCount, runLength, shortestRun := 0, 0, sampleCount
		for sample := range model.Slot(sampleCount) {
			now := time.Duration(sample) * time.Millisecond
			sent := link.Send(now, sample, 1, payloadBytes)
			if _, fate := link.Receive(sent.Departure, sample, 1, payloadBytes); fate != sent.Fate || peer.Send(now, sample, 0, payloadBytes).Fate != FateForwarded {
				t.Fatalf("time=%v: out=%v in=%v, expected equal fates, and no loss at the peer's egress", now, sent.Fate, fate)
			}
			if sent.Fate == FateLost {
				lostCount, runLength = lostCount+1, runLength+1
			} else if runLength > 0 && runLength < int(sample) {
				shortestRun, runLength = min(shortestRun, runLength), 0
			} else {
				runLength = 0
			}
		}
		if percent := 100 * float64(lostCount) / sampleCount; math.Abs(percent/(lossPercent/2)-1) > 0.07 || shortestRun != burstMs {
			t.Errorf("loss_percent=%g: outages cover %g%%, shortest=%d ms, expected half the loss and %d ms", lossPercent, percent, shortestRun, burstMs)
		}
	}
}

func TestProfileChangeAppliesToBothEnds(t *testing.T) {
	profiles := newProfiles()
	sender, receiver := NewAccessLink(0, profiles, 1), NewAccessLink(1, profiles, 1)
	sender.SetProfile(1, Profile{Link: model.Link{RateKbitPerSecond: 100, Delay: 30 * time.Millisecond, BudgetPerSlot: 3}})
	arrival := sender.Send(0, 0, 1, payloadBytes).Arrivals[0]
	if delivery, _ := receiver.Receive(arrival, 0, 0, payloadBytes); delivery != 41*time.Millisecond {
		t.Errorf("delivery=%v, expected 1 + 30 + 10 ms", delivery)
	}
}

func TestTrunkQueueSerializesAndBoundsItsBacklog(t *testing.T) {
	var trunk TrunkQueue
	for index := range time.Duration(3) {
		if end, fate := trunk.Enqueue(1, 0, payloadBytes); fate != FateForwarded || end != (index+1)*time.Second {
			t.Errorf("datagram %d: end=%v fate=%v, expected %d s", index, end, fate, index+1)
		}
	}
	if _, fate := trunk.Enqueue(1, 0, payloadBytes); fate != FateQueueFull {
		t.Errorf("fate=%v, expected %v", fate, FateQueueFull)
	}
}

func TestZoneDelayAppliesOnlyBetweenZones(t *testing.T) {
	const zoneDelay = 80 * time.Millisecond
	base := Profile{Link: model.Link{RateKbitPerSecond: 1000, BudgetPerSlot: 8}}
	profiles := []Profile{base, {Link: base.Link, ZoneDelay: zoneDelay}, {Link: base.Link, ZoneDelay: zoneDelay}, base}
	link := NewAccessLink(0, profiles, 1)
	link.Zones = []int{0, 0, 1, 1}
	for to, expected := range map[model.NodeID]time.Duration{1: 0, 2: zoneDelay, 3: 0} {
		if sent := link.Send(0, 0, to, payloadBytes); sent.Arrivals[0]-sent.Departure != expected {
			t.Errorf("to=%d: delay=%v, expected %v", to, sent.Arrivals[0]-sent.Departure, expected)
		}
	}
}
