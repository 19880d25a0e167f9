package catalog

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newFullItem returns a configuration in which no field has its zero value.
func newFullItem(epoch uint32, author string) *Item {
	cluster := model.NewCluster(6, 1, 2)
	// A record of an earlier release replaces no acceptor.
	cluster.Link.OverheadBytes, cluster.AcceptorTimeout = 14, 0
	cluster.Links, cluster.Committee, cluster.Removed = slices.Repeat([]model.Link{cluster.Link}, 6), []model.NodeID{0, 3, 1, 4, 2}, []model.NodeID{5}
	cluster.Links[2].RateKbitPerSecond, cluster.TrunkKbitPerSecond = 384.5, 10_000
	cluster.Policy = model.Policy{
		ConfirmationCount: 2, MinHold: time.Second, RestoreStepKilowatts: 50, RestoreInterval: time.Minute, RestoresOnlyOnRelease: true, IsShadow: true,
		SheddableKilowatts: []uint32{1, 2, 3, 4, 5, 0}, ProposalCaps: []uint32{9, 8, 7, model.NoProposalCap, 0, 0},
	}
	content := model.ConfigurationContent{Cluster: cluster, ProtocolVersion: 1, Attachment: []byte("names\n\x00\xff"), Author: author}
	return NewItem(model.Configuration{Epoch: epoch, ConfigurationContent: content, Origin: 4})
}

// Renaming a field of model.Cluster would lose it from stored records.
func TestRecordOfVersion1StaysReadable(t *testing.T) {
	stored, err := os.ReadFile("testdata/version1.record")
	testutil.RequireNoError(t, err)
	expected := newFullItem(7, "night\nshift").BuildCommitted(7_200_000_000)
	for _, record := range [][]byte{expected.Record, stored} {
		parsed, err := ParseRecord(record)
		testutil.RequireNoError(t, err)
		expected.Hash = computeHash(record[recordHeaderBytes:])
		testutil.RequireEqual(t, "configuration", parsed, expected.Configuration)
	}
}

func TestCommittedEpochNeverChangesAndWinsOverTheFile(t *testing.T) {
	first, rival := newFullItem(2, "first"), newFullItem(2, "rival")
	c := New(0, overlay.NewTopology(model.NewCluster(6, 1, 2)), nil, []model.ConfigurationRecord{{Epoch: 1, Encoded: []byte("corrupt")}, {Epoch: 2, Encoded: rival.Record}})
	testutil.RequireEqual(t, "current is committed", c.GetCurrent().IsCommitted, false)
	testutil.RequireEqual(t, "pending", c.GetPending().Hash, rival.Hash)
	for index, step := range []struct {
		item  *Item
		isNew bool
	}{{first, true}, {first, false}, {first.BuildCommitted(9), true}, {rival.BuildCommitted(9), false}, {rival, false}, {newFullItem(1, "").BuildCommitted(0), true}} {
		if isNew := c.AddItem(step.item); isNew != step.isNew {
			t.Errorf("step %d: isNew=%t, expected %t", index, isNew, step.isNew)
		}
	}
	if c.GetCurrent().Hash != first.Hash || c.GetPending() != nil || c.FindByHash(rival.Hash) != nil {
		t.Errorf("current=%+v pending=%+v, expected only the first item of epoch 2", c.GetCurrent(), c.GetPending())
	}
}

// Whatever ParseRecord accepts must yield a topology and a successor.
func FuzzParseRecord(f *testing.F) {
	record := newFullItem(2, "author").Record
	f.Add(record)
	for _, edit := range [][2]string{{"[0,1,3,4]", "[0,1,3,9]"}, {`"Removed":[5]`, `"Removed":[6]`}, {`"LinkIndexes":[0`, `"LinkIndexes":[-1`}, {"[0,1,3,4]", "[]"}} {
		f.Add(bytes.Replace(record, []byte(edit[0]), []byte(edit[1]), 1))
	}
	base := overlay.NewTopology(model.NewCluster(3, 0, 1))
	f.Fuzz(func(t *testing.T, record []byte) {
		if parsed, err := ParseRecord(record); err == nil {
			base.DeriveTopology(parsed)
		}
	})
}
