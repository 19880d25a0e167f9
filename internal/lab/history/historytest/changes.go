package historytest

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// RequestLeadSlots is the time from the request of a synthetic change to the start of its epoch.
const RequestLeadSlots = 6

// ChangeConfiguration begins epoch 2 with a measured slot. edit turns a copy of the header's cluster into that of the epoch.
// A controller that it removes is silent from then on, and so must not be the winning proposer.
func (r *Run) ChangeConfiguration(slotIndex int, edit func(*model.Cluster)) {
	next := r.Header.Cluster
	edit(&next)
	next.RetentionSlots++
	r.Header.Changes = []model.Cluster{next}
	startSlot, digest := FirstSlot+model.Slot(slotIndex), history.ComputeClusterDigest(&next)
	r.Edit(func(record *history.Record) bool { return record.Kind <= history.KindTraffic }, func(record *history.Record) {
		if record.Epoch = 1; record.Slot >= startSlot {
			record.Epoch = 2
		}
		if removedCount := uint32(len(next.Removed)); record.Epoch == 2 && record.Kind == history.KindCounts {
			record.Counts.Datagrams -= removedCount * SentDatagrams
			record.Counts.Bytes -= removedCount * SentDatagrams * datagramBytes
		}
	})
	r.Records = slices.DeleteFunc(r.Records, func(record history.Record) bool { return record.Epoch == 2 && !next.IsMember(record.Controller) })
	r.Add(history.Record{Kind: history.KindConfigurationRequested, At: GetTime(slotIndex-RequestLeadSlots, 0), ClusterDigest: digest})
	for id := range model.NodeID(next.GetSize()) {
		at := GetTime(slotIndex, DecisionOffset+time.Duration(id)*Stagger)
		r.Add(history.Record{Kind: history.KindConfigurationChanged, Controller: id, At: at, Slot: startSlot, Epoch: 2, ClusterDigest: digest, ConfigurationHash: 1})
	}
}
