package main

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestImpairmentSelectsDatagrams(t *testing.T) {
	const delay = 10 * time.Millisecond
	inbound := &impairment{group: idRange{2, 3}, inbound: true, delay: delay, matches: func(payload []byte) bool { return payload[0] == 8 }}
	for _, test := range []struct {
		name             string
		applied          *impairment
		sender, receiver int
		firstByte        byte
		expected         time.Duration
	}{
		{"into a cut", newCut(idRange{2, 3}), 1, 2, 0, never},
		{"out of a cut", newCut(idRange{2, 3}), 3, 4, 0, never},
		{"inside a cut", newCut(idRange{2, 3}), 2, 3, 0, 0},
		{"outside a cut", newCut(idRange{2, 3}), 1, 4, 0, 0},
		{"selected kind and direction", inbound, 1, 2, 8, delay},
		{"other kind", inbound, 1, 2, 5, 0},
		{"other direction", inbound, 2, 1, 8, 0},
	} {
		payload := []byte{test.firstByte}
		if actual := test.applied.getDelay(test.sender, test.receiver, payload, payload, 0, rand.New(rand.NewPCG(1, 1))); actual != test.expected {
			t.Errorf("%s: delay=%v, expected %v", test.name, actual, test.expected)
		}
	}
}

func TestImpairmentQueuesAtItsRate(t *testing.T) {
	narrow := &impairment{group: idRange{0, 0}, outbound: true, rateKilobits: 32, busyUntil: map[linkDirection]Instant{}}
	packet := make([]byte, 1200)
	for index, expected := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, never} {
		if actual := narrow.getDelay(0, 1, packet, packet, 0, rand.New(rand.NewPCG(1, 1))); actual != expected {
			t.Errorf("datagram %d: delay=%v, expected %v", index, actual, expected)
		}
	}
}

func TestConvertToHostTime(t *testing.T) {
	const second = time.Second
	settings := []clockSetting{{100 * second, time.Minute}, {104 * second, 0}, {110 * second, -5 * second}}
	for _, test := range []struct{ reported, received, expected Instant }{
		{161 * second, 101 * second, 101 * second},
		{163 * second, 105 * second, 103 * second},
		{106 * second, 106 * second, 106 * second},
		{106 * second, 111 * second, 111 * second},
		{109 * second, 111 * second, 109 * second},
	} {
		if actual := convertToHostTime(settings, test.reported, test.received); actual != test.expected {
			t.Errorf("reported=%v received=%v: host time=%v, expected %v", test.reported, test.received, actual, test.expected)
		}
	}
}
