package storage

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
)

// MayLackEpochOf reports whether slot can belong to an epoch that the ascending records lack, because its file is corrupt
// or deleted. An earlier epoch would give the output of slot another share, or shadow mode. checkpointEpoch is that of the
// newest stored decision.
func MayLackEpochOf(slot model.Slot, records []model.ConfigurationRecord, checkpointEpoch uint32) bool {
	// lastCandidate is the newest epoch that can have started by slot. The cluster file stands for epoch 1.
	lastCandidate := checkpointEpoch
	for _, record := range slices.Backward(records) {
		configuration, err := catalog.ParseRecord(record.Encoded)
		switch {
		case err != nil:
			lastCandidate = max(lastCandidate, record.Epoch)
		case configuration.IsCommitted && configuration.StartSlot <= slot:
			return lastCandidate > record.Epoch
		default:
			lastCandidate = record.Epoch - 1
		}
	}
	return lastCandidate > 1
}
