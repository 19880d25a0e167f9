package shedding

import (
	"encoding/hex"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestMain(m *testing.M) { testutil.RunWithFixedSeed(m) }

const testSlot model.Slot = 7_000_000_000

func newTestCluster(confirmationCount int) *model.Cluster {
	cluster := model.NewCluster(100, 1, 1)
	cluster.Policy.ConfirmationCount = confirmationCount
	return &cluster
}

// drawRequest draws from small ranges, so that ties and duplicates are frequent.
func drawRequest(t *rapid.T) Request {
	drawInt := func(label string, limit int) int { return rapid.IntRange(0, limit).Draw(t, label) }
	return Request{
		Site: model.NodeID(drawInt("site", 11)), Source: SourceTag(1 + drawInt("tag", 2)), Kilowatts: uint32(drawInt("kilowatts", 3)),
		First: testSlot - model.Slot(drawInt("age", 3)), Last: rapid.SampledFrom([]model.Slot{testSlot, testSlot + 200, Forever}).Draw(t, "last"),
	}
}

// Any tree of merges, with any repetitions and through the encoding, must give the result of sorting everything once.
func TestMergeIsIndependentOfOrderGroupingAndRepetition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := newTestCluster(rapid.IntRange(1, model.MaxConfirmationCount).Draw(t, "k"))
		var leaves []Offer
		var all, expected Offer
		for _, request := range rapid.SliceOfN(rapid.Custom(drawRequest), 4, 30).Draw(t, "requests") {
			leaf := NewRequestOffer(cluster, testSlot, request, rapid.Bool().Draw(t, "isReplicated"))
			if request.Kilowatts == 1 {
				leaf.commands = []command{{receipt: receipt{request.Site, request.First}, kind: model.CommandRelease}}
			}
			leaves, expected.spareMask = append(leaves, leaf), expected.spareMask|leaf.spareMask
			all.candidates, all.commands = append(all.candidates, leaf.candidates...), append(all.commands, leaf.commands...)
		}
		for _, request := range slices.SortedFunc(slices.Values(all.candidates), CompareRequests) {
			if len(expected.candidates) < cluster.GetConfirmationCount() && !expected.candidates.containsSite(request.Site) {
				expected.candidates = append(expected.candidates, request)
			}
		}
		all.commands = slices.Compact(slices.SortedFunc(slices.Values(all.commands), compareCommands))
		expected.commands = all.commands[:min(len(all.commands), maxCommandsPerOffer)]

		pool := rapid.Permutation(slices.Concat(leaves, leaves[:4])).Draw(t, "order")
		for ; len(pool) > 1; pool = pool[1:] {
			parsed, _, _ := ParseOffer(pool[0].Append(nil, testSlot), testSlot, cluster.GetSize())
			pool[rapid.IntRange(1, len(pool)-1).Draw(t, "receiver")].Merge(&parsed, cluster)
		}
		if !slices.Equal(pool[0].Append(nil, testSlot), expected.Append(nil, testSlot)) {
			t.Fatalf("merged=%+v, expected %+v", pool[0], expected)
		}
	})
}

func buildExampleOffer() Offer {
	return Offer{
		candidates: ranking{{1, 0x4001, 900, testSlot, testSlot + 7}, {2, 0, 800, testSlot - 5, Forever}, {Site: 3, Kilowatts: 700}, {Site: 99, Last: Forever}},
		overdue:    ranking{{4, 0x8002, 600, testSlot - 1, Forever}}, spareMask: 0x101,
		commands: []command{
			{receipt: receipt{5, testSlot - 2}, kind: model.CommandOrder, sourceInterface: model.InterfaceLab, kilowatts: 500, slotCount: 8},
			{receipt: receipt{6, testSlot - 1}, kind: model.CommandBlock, target: 7},
		},
	}
}

func TestOfferEncodingIsStableAndRejectsTruncationAndForeignSites(t *testing.T) {
	offer := buildExampleOffer()
	encoded := offer.Append(nil, testSlot)
	testutil.RequireEqual(t, "encoding", hex.EncodeToString(encoded), "74"+"07840700400108"+"0aa00605"+"0cbc05"+"8d03"+"8102"+"0113d80400800200"+"02"+"02050203f40308"+"03060107")
	for length := range len(encoded) + 1 {
		parsed, _, ok := ParseOffer(encoded[:length], testSlot, 100)
		if testutil.RequireEqual(t, "ok", ok, length == len(encoded)); ok {
			testutil.RequireEqual(t, "offer", parsed, offer)
		}
	}
	_, _, ok := ParseOffer(encoded, testSlot, 99)
	testutil.RequireEqual(t, "ok in a smaller cluster", ok, false)
}

func TestDecideIgnoresAProposalAboveItsSitesCap(t *testing.T) {
	cluster := newTestCluster(1)
	cluster.Policy.ProposalCaps = slices.Repeat([]uint32{299}, cluster.GetSize())
	setpoint, _ := Decide(cluster, testSlot, Base{}, NewOffer(model.Proposal{Kilowatts: 300, Present: true}), &Evidence{})
	testutil.RequireEqual(t, "setpoint", setpoint, model.Proposal{})
}
