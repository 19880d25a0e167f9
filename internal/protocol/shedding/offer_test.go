package shedding

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// drawLeafOffer draws from small ranges, so that ties and duplicates are frequent.
func drawLeafOffer(t *rapid.T) (offer Offer) {
	drawInt := func(label string, limit int) int { return rapid.IntRange(0, limit).Draw(t, label) }
	id := model.NodeID(drawInt("id", 11))
	if kind := candidateKind(drawInt("kind", int(kindHeld))); kind != kindAbsent {
		offer.highest = candidate{extent: extent{kilowatts: uint32(drawInt("kilowatts", 3))}, owner: owner{controller: id}, kind: kind}
		if kind != kindOneSlot {
			offer.highest.tag, offer.highest.first = SourceTag(1+drawInt("tag", 1)), firstTestSlot-model.Slot(drawInt("age", 1))
			offer.highest.last = rapid.SampledFrom([]model.Slot{firstTestSlot, firstTestSlot + 200, Forever}).Draw(t, "last")
		}
	}
	for tag := range SourceTag(drawInt("noticeCount", 6)) {
		offer.notices = append(offer.notices, notice{owner: owner{id, tag << 8}})
		if tag > 3 {
			offer.notices[tag].ceiling = extent{uint32(tag), Forever}
		}
	}
	if kind := model.CommandKind(drawInt("command", int(model.CommandUnblock))); kind != 0 {
		c := command{receipt: receipt{id, firstTestSlot - model.Slot(drawInt("age", 2))}, kind: kind}
		switch kind {
		case model.CommandOrder:
			c.kilowatts, c.slotCount, c.sourceInterface = uint32(drawInt("kilowatts", 1)), model.Slot(drawInt("slotCount", 1)), model.Interface(drawInt("interface", 3))
		case model.CommandBlock, model.CommandUnblock:
			c.target = model.NodeID(drawInt("target", 1))
		}
		offer.commands = []command{c}
	}
	return offer
}

// mergeNaively sorts everything once, and keeps the first elements.
func mergeNaively(offers []Offer, confirmationCount int) (result Offer) {
	var candidates []candidate
	for _, offer := range offers {
		candidates = offer.appendCandidates(candidates)
		result.notices, result.commands = append(result.notices, offer.notices...), append(result.commands, offer.commands...)
	}
	slices.SortFunc(candidates, compareCandidates)
	isSeen := map[model.NodeID]bool{}
	candidates = slices.DeleteFunc(candidates, func(c candidate) (isDuplicate bool) {
		isDuplicate, isSeen[c.controller] = isSeen[c.controller], true
		return isDuplicate
	})
	result.setCandidates(candidates[:min(len(candidates), confirmationCount)])
	slices.SortFunc(result.notices, compareNotices)
	slices.SortFunc(result.commands, compareCommands)
	result.notices, result.commands = slices.Compact(result.notices), slices.Compact(result.commands)
	result.notices, result.commands = result.notices[:min(len(result.notices), maxNoticesPerOffer)], result.commands[:min(len(result.commands), maxCommandsPerOffer)]
	return result
}

// Any tree of merges, with any repetitions, must give the naive result and leave its inputs as they were.
func TestMergeIsIndependentOfOrderGroupingAndRepetition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := &model.Cluster{Policy: model.Policy{ConfirmationCount: rapid.IntRange(1, model.MaxConfirmationCount).Draw(t, "k")}}
		leaves := rapid.SliceOfN(rapid.Custom(drawLeafOffer), 8, 30).Draw(t, "offers")
		pool := rapid.Permutation(slices.Concat(leaves, leaves[:4])).Draw(t, "order")
		var copies []Offer
		var encodings [][]byte
		for len(pool) > 1 {
			index := rapid.IntRange(0, len(pool)-2).Draw(t, "index")
			before := pool[index].Append(nil, firstTestSlot)
			copies, encodings = append(copies, pool[index], pool[index+1]), append(encodings, before, pool[index+1].Append(nil, firstTestSlot))
			hasChanged := pool[index].Merge(&pool[index+1], cluster)
			if hasChanged == bytes.Equal(before, pool[index].Append(nil, firstTestSlot)) || pool[index].Merge(&pool[index+1], cluster) {
				t.Fatalf("hasChanged=%t contradicts the encoding, or a repeated merge reports a change", hasChanged)
			}
			pool = slices.Delete(pool, index+1, index+2)
		}
		if expected := mergeNaively(leaves, cluster.Policy.ConfirmationCount); !reflect.DeepEqual(pool[0], expected) {
			t.Fatalf("merged=%+v, expected %+v", pool[0], expected)
		}
		for index, kept := range copies {
			parsed, rest, ok := ParseOffer(append(encodings[index], 42), firstTestSlot, 12)
			if !ok || !reflect.DeepEqual(parsed, kept) || !bytes.Equal(rest, []byte{42}) {
				t.Fatalf("ok=%t rest=%v parsed=%+v, expected the copy %+v", ok, rest, parsed, kept)
			}
		}
	})
}

func TestOfferEncodingIsStable(t *testing.T) {
	g := newTestGrid(t, 1000, model.Policy{})
	requireEncoding := func(expected ...byte) {
		t.Helper()
		offer := g.proposers[999].BuildOffer(g.slot)
		testutil.RequireEqual(t, "encoding", offer.Append(nil, g.slot), expected)
	}
	requireEncoding(0)
	g.proposeLoad(999, 60_000, 1)
	requireEncoding(1, 0xe0, 0xd4, 3, 0xe7, 7)
	g.proposeLoad(999, 60_000, 40)
	requireEncoding(2, 0xe0, 0xd4, 3, 0xe7, 7, 0x1, 0x9b, 0, 40)
	testutil.RequireEqual(t, "state", []byte(g.runSlot().Output.Encoded), []byte{flagSoleHold, 0x1, 0x9b, 40})
	g.proposeLoad(999, 0, 40)
	g.submitCommand(999, releaseCommand)
	requireEncoding(1|headerHasNotices|headerHasCommands, 0, 0xe7, 7, 1, 0xe7, 7, 0x1, 0x9b, 0, 1, 1, 0xe7, 7, 0)
}

func buildLargestOffer() (offer Offer) {
	cluster := &model.Cluster{Policy: model.Policy{ConfirmationCount: model.MaxConfirmationCount}}
	largest := extent{math.MaxUint32, firstTestSlot + MaxStandingSlots - 1}
	for index := range model.NodeID(maxNoticesPerOffer) {
		source := owner{model.MaxControllers - 1 - index, 1}
		offer.Merge(&Offer{
			highest:  candidate{largest, source, kindHeld, firstTestSlot - MaxStandingSlots + 1},
			notices:  []notice{{source, largest}},
			commands: []command{{receipt: receipt{source.controller, firstTestSlot}, kind: model.CommandOrder, kilowatts: math.MaxUint32, slotCount: MaxStandingSlots}},
		}, cluster)
	}
	return offer
}

func TestParseOfferRejectsTruncationAndForeignControllers(t *testing.T) {
	offer := buildLargestOffer()
	encoded := offer.Append(nil, firstTestSlot)
	testutil.RequireEqual(t, "length", len(encoded), MaxOfferBytes)
	for length := range len(encoded) + 1 {
		_, _, ok := ParseOffer(encoded[:length], firstTestSlot, model.MaxControllers)
		testutil.RequireEqual(t, "ok", ok, length == len(encoded))
	}
	_, _, ok := ParseOffer(encoded, firstTestSlot, model.MaxControllers-1)
	testutil.RequireEqual(t, "ok in a smaller cluster", ok, false)
}

func TestCommonPathDoesNotAllocate(t *testing.T) {
	g := newTestGrid(t, 1000, model.Policy{})
	g.writeRegister(999, 60_000)
	value, slot := g.runSlot(), g.slot
	buffer := make([]byte, 0, MaxOfferBytes)
	allocationCount := testing.AllocsPerRun(5, func() {
		g.proposers[999].Observe(g.slot, value)
		g.slot++
		built := g.proposers[999].BuildOffer(slot)
		parsed, _, _ := ParseOffer(built.Append(buffer, slot), slot, 1000)
		g.proposers[0].RemoveInadmissible(&parsed)
		var merged Offer
		if !merged.Merge(&parsed, g.cluster) {
			t.Fatal("the merge of a proposal into an empty offer reports no change")
		}
	})
	testutil.RequireEqual(t, "allocationCount", allocationCount, 0)
}
