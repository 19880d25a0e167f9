package protocol

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// RequestBatch holds the request records that a driver has yet to store, at most one for each site.
type RequestBatch struct {
	// Sequence is the newest Effects.RequestSequence.
	Sequence uint64
	Records  []model.RequestRecord
}

// Merge adds the records of effects. Each replaces the earlier one of its site.
func (b *RequestBatch) Merge(effects *Effects) {
	b.Sequence = effects.RequestSequence
	for _, record := range effects.Requests {
		b.Records = append(slices.DeleteFunc(b.Records, func(earlier model.RequestRecord) bool { return earlier.Site == record.Site }), record)
	}
}
