package check

import (
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// SentTraffic sums the link records of one slot, in all and for each sender.
type SentTraffic struct {
	Datagrams, Bytes uint64
	senders          []struct{ datagrams, bytes uint32 }
}

// NewSentTraffic returns empty sums.
func NewSentTraffic(controllerCount int) SentTraffic {
	return SentTraffic{senders: make([]struct{ datagrams, bytes uint32 }, controllerCount)}
}

// AddRecord takes a history.KindTraffic record.
func (s *SentTraffic) AddRecord(record *history.Record) {
	sender, traffic := &s.senders[record.Controller], &record.Traffic
	sender.datagrams += traffic.SentDatagrams
	sender.bytes += traffic.SentBytes
	s.Datagrams += uint64(traffic.SentDatagrams)
	s.Bytes += uint64(traffic.SentBytes)
}

// GetTotal returns what all controllers but the uncounted sent.
func (s *SentTraffic) GetTotal(uncounted []model.NodeID) (datagrams, bytes uint64) {
	datagrams, bytes = s.Datagrams, s.Bytes
	for _, id := range uncounted {
		datagrams -= uint64(s.senders[id].datagrams)
		bytes -= uint64(s.senders[id].bytes)
	}
	return datagrams, bytes
}

// NamesCountedSet is false for a history.KindCounts record that is incomplete
// without naming the uncounted, as in format 2. Nothing can be compared with it.
func NamesCountedSet(record *history.Record) bool {
	return record.Counts.Complete || len(record.Excluded) > 0
}
