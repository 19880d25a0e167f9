package storage

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
)

// outputEpochFileName holds the epoch of the output that a rewind has moved. The slot no longer shows
// it, because all later epochs move to the same slot.
//
//	0 slot (8) | 8 epoch (4)
const outputEpochFileName = "output-epoch"

// GetRewoundOutputEpoch returns the epoch of Recovered.LastOutput if a rewind has moved that, and else 0.
func (s *Store) GetRewoundOutputEpoch() uint32 { return s.rewoundOutputEpoch }

// readOutputEpoch returns 0 unless a rewind has moved the output to slot.
func (d *dataDirectory) readOutputEpoch(slot model.Slot) uint32 {
	payload := d.readOptionalFile(outputEpochFileName)
	if len(payload) != 12 || model.Slot(byteOrder.Uint64(payload)) != slot {
		return 0
	}
	return byteOrder.Uint32(payload[8:])
}

// rewindOutputEpoch precedes the move of the output from slot to first, and that of the epochs.
func (d *dataDirectory) rewindOutputEpoch(slot, first model.Slot) error {
	records, err := d.readConfigurations(AllEpochs)
	var epoch uint32
	for _, record := range records {
		if held, err := catalog.ParseRecord(record.Encoded); err == nil && held.IsCommitted && held.StartSlot <= slot {
			epoch = held.Epoch
		}
	}
	if moved := d.readOutputEpoch(slot); moved != 0 {
		epoch = moved
	}
	if err != nil || epoch == 0 {
		return err
	}
	return d.writeCheckedFile(outputEpochFileName, byteOrder.AppendUint32(byteOrder.AppendUint64(nil, uint64(first)), epoch))
}
