package shedding

import (
	"math"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const exampleCensus = "\x39\x01\x56\x1d\x84\x07\x00\x00\x00\x40\x01\x00\x00\x00\x07\x02\x21\x64\x09"

func FuzzParseOffer(f *testing.F) {
	example := buildExampleOffer()
	f.Add(example.Append(nil, testSlot))
	f.Fuzz(func(t *testing.T, data []byte) {
		if offer, _, ok := ParseOffer(data, testSlot, model.MaxControllers); ok {
			again, _, _ := ParseOffer(offer.Append(nil, testSlot), testSlot, model.MaxControllers)
			testutil.RequireEqual(t, "offer", again, offer)
		}
	})
}

func FuzzParseCensus(f *testing.F) {
	f.Add([]byte(exampleCensus))
	f.Fuzz(func(t *testing.T, data []byte) {
		if census, _, ok := ParseCensus(data, testSlot, model.MaxControllers); ok || string(data) == exampleCensus {
			again, _, ok := ParseCensus(census.Append(nil, testSlot), testSlot, model.MaxControllers)
			testutil.RequireEqual(t, "census and ok", []any{again, ok}, []any{census, true})
		}
	})
}

func FuzzParseRecord(f *testing.F) {
	f.Add(NewRecord(testSlot, []Request{{0, 1, 500, testSlot, Forever}, {0, 2, 0, testSlot + 1, testSlot + 9}}).Encode())
	f.Fuzz(func(t *testing.T, encoded string) {
		if record, ok := ParseRecord(0, encoded); ok {
			again, _ := ParseRecord(0, record.Encode())
			testutil.RequireEqual(t, "record", again, record)
		}
	})
}

// buildLargestState returns a state whose every field has its longest encoding.
func buildLargestState() State {
	const high, lastSite = math.MaxUint32 - 9, model.MaxControllers - 1
	s := State{
		slot: testSlot, output: high + 9, floor: high + 1, confirmationCount: 8, censusFrom: testSlot, peak: high, retained: high, isPinned: true, isShadow: true,
		restoration: restoration{
			minHold: timer{start: testSlot - maxTimerSlots}, step: timer{start: testSlot - maxTimerSlots, isPending: true},
			isMinHoldLifted: true, isAwaitingRelease: true, isAuthorized: true, policyChecksum: math.MaxUint16,
		},
		order: order{high, testSlot + MaxStandingSlots - 1, lastSite, model.InterfaceLab, true}, releasedThrough: 1, lastCommand: receipt{lastSite, testSlot},
		holders: Holders{omitsSites: true},
	}
	for index := range model.NodeID(MaxBlockedControllers) {
		s.unblocked = append(s.unblocked, unblock{312 * (index + 1), testSlot - model.Slot(1-index%2)*(maxUnblockAge-1)})
	}
	return s
}

func TestLargestStateFitsByOmittingOnlyUnreplicatedRequestsAndWaivers(t *testing.T) {
	s := buildLargestState()
	s.unreplicated = []Request{{9999, 1, 5, 1, testSlot + 9}}
	for index := range model.NodeID(maxWaivedSites) {
		s.waived = append(s.waived, 70*index)
	}
	output := s.encode()
	decoded := DecodeState(testSlot, model.Value{Output: output})
	decoded.waived = nil
	testutil.RequireEqual(t, "length", len(output.Encoded), model.MaxOutputStateBytes)
	testutil.RequireEqual(t, "state", decoded, buildLargestState())
}

func TestLargestWithheldStateFits(t *testing.T) {
	s := buildLargestState()
	s.earlierFloor, s.lastCommandDelay = earlierFloor{s.floor - 1, 7}, -1
	s.withholding = withholding{testSlot + 16, testSlot, 0}
	s.holders, s.areHoldersExpiring = Holders{sites: []model.NodeID{9999}, unstored: []UnstoredWrite{{9999, 1, true, HoldBound{s.floor, Forever}}}}, true
	s.unapplied, s.withholding.requestedKilowatts, s.suspended = unappliedRise{s.floor, 1, testSlot - maxTimerSlots, s.floor}, s.floor, suspendedRelease{testSlot - maxTimerSlots, true}
	expected := s
	output := s.encode()
	testutil.RequireEqual(t, "fits", len(output.Encoded) <= model.MaxOutputStateBytes, true)
	testutil.RequireEqual(t, "state", DecodeState(testSlot, model.Value{Output: output}), expected)
	s.rewoundSlots = maxRecordSlot
	testutil.RequireEqual(t, "fits after a rewind", len(s.encode().Encoded) <= model.MaxOutputStateBytes, true)
}

func TestTimersOfDataFormat3EndAsStored(t *testing.T) {
	cluster := newTestCluster(1)
	cluster.Policy.MinHold, cluster.Policy.RestoreStepKilowatts, cluster.Policy.RestoreInterval = time.Hour, 100, time.Hour
	for flag, fallAge := range map[uint64]model.Slot{flagMinHold: 9, flagStep: 9, flagRetained: 1} {
		encoded := appendVarint(appendVarint(nil, formatMarker|flag), 9)
		base := Base{Slot: testSlot, Value: model.Value{Output: model.OutputState{Present: true, Kilowatts: 500, Encoded: string(encoded)}}}
		for ; base.Value.Output.Kilowatts == 500 && base.Slot < testSlot+20; base.Slot++ {
			base.Progress = Progress{ActionDelay: 2, MarkedSlot: base.Slot, MarkedValue: base.Value}
			base.Value.Proposal, base.Value.Output = Decide(cluster, base.Slot+1, base, Offer{}, &Evidence{})
		}
		testutil.RequireEqual(t, "slots until the fall", base.Slot-testSlot, fallAge)
	}
}

// FuzzDecide checks that any base, offer and census give a bounded, readable and canonical state.
func FuzzDecide(f *testing.F) {
	largest, example := buildLargestState(), buildExampleOffer()
	for _, encoded := range []string{"", "\x07", "\x01\x51\xf3\x00", "\x02\x02\xe0\xd4\x03\x00\xa0\x9c\x01\xdd\x07\x00\x00\x02\x02\x51\xf3\x03\x01\x9b", largest.encode().Encoded} {
		f.Add(encoded, largest.output, example.Append(nil, testSlot+1), []byte(exampleCensus), uint8(1), uint32(0))
	}
	f.Fuzz(func(t *testing.T, encoded string, kilowatts uint32, offerData, censusData []byte, confirmationCount uint8, gap uint32) {
		cluster, slot := newTestCluster(int(confirmationCount%(model.MaxConfirmationCount+1))), testSlot+1+model.Slot(gap)
		cluster.Policy.MinHold, cluster.Policy.RestoreStepKilowatts, cluster.Policy.RestoreInterval = time.Second, 10, time.Second
		base := Base{Slot: testSlot, Value: model.Value{
			Proposal: model.Proposal{Kilowatts: kilowatts / 2, Proposer: 1, Present: true}, Output: model.OutputState{Present: true, Kilowatts: kilowatts, Encoded: encoded},
		}}
		offer, _, _ := ParseOffer(offerData, slot, cluster.GetSize())
		evidence := &Evidence{CertifiedCensus: CertifiedCensus{Anchor: slot - 1, AnchorFloor: kilowatts * (gap % 2)}, DueSlot: slot, Absent: []model.NodeID{5}}
		evidence.Census, _, _ = ParseCensus(censusData, slot-1, cluster.GetSize())

		setpoint, output := Decide(cluster, slot, base, offer, evidence)
		if len(output.Encoded) > model.MaxOutputStateBytes || output.Kilowatts < setpoint.Kilowatts {
			t.Fatalf("setpoint=%+v output=%d length=%d", setpoint, output.Kilowatts, len(output.Encoded))
		}
		decoded := DecodeState(slot, model.Value{Proposal: setpoint, Output: output})
		decoded.Describe(evidence)
		testutil.RequireEqual(t, "state after decoding", decoded.encode(), output)
	})
}
