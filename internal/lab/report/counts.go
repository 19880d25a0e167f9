package report

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// countMeter compares one slot's in-band totals with its link records.
type countMeter struct {
	sent check.SentTraffic
	// ofHealthy is the newest total that counts every healthy controller. ofSurvivors is the
	// newest that counts every healthy controller that no fault hit before the total arrived.
	ofHealthy, ofSurvivors reportedTotal
}

type reportedTotal struct {
	counts    model.Counts
	uncounted []model.NodeID
	exists    bool
}

func (m *countMeter) addTotal(record *history.Record, healthy, survivors *bitset.BitSet) {
	total := reportedTotal{record.Counts, record.Excluded, true}
	countsAll := func(required *bitset.BitSet) bool {
		return !slices.ContainsFunc(record.Excluded, func(id model.NodeID) bool { return required.Test(uint(id)) })
	}
	if !check.NamesCountedSet(record) || m.ofHealthy.exists && slices.Equal(m.ofHealthy.uncounted, record.Excluded) && m.ofHealthy.counts == record.Counts || !countsAll(survivors) {
		return
	}
	if m.ofSurvivors = total; countsAll(healthy) {
		m.ofHealthy = total
	}
}

func (m *countMeter) isExact(total *reportedTotal) bool {
	datagrams, bytes := m.sent.GetTotal(total.uncounted)
	return total.exists && uint64(total.counts.Datagrams) == datagrams && uint64(total.counts.Bytes) == bytes
}

func (m *countMeter) setResult(result *SlotResult) {
	result.Counted, result.CountedSurvivors = result.HealthyCount > 0 && m.isExact(&m.ofHealthy), result.HealthyCount > 0 && m.isExact(&m.ofSurvivors)
}
