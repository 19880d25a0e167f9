package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// A bound names a source by its index in the configuration, which a new epoch can change. Offers in flight still have
// the earlier indices, so a raise states the numbering version that it uses, and counts only under that version.

// GetNumberingVersion returns the number of epochs that have changed the index of a source.
func (s *State) GetNumberingVersion() uint64 { return s.numberingVersion }

// renumberSources converts the bounds and the raises of offer in the first slot of an epoch. previous is nil if it is unknown.
func (s *State) renumberSources(previous, next *model.Cluster, offer *Offer) {
	if names := next.GetSourceNames(); previous != nil {
		if kept := previous.GetSourceNames(); slices.Equal(kept, names[:min(len(kept), len(names))]) {
			return
		}
	}
	convertTable := func(table bounds.Table) bounds.Table {
		return table.MapBounds(func(bound bounds.Bound) bounds.Bound { return bound.ConvertSources(previous, next) })
	}
	s.mapTables(convertTable)
	offer.raises.setTable(convertTable(offer.raises.table))
	s.numberingVersion++
}

func writeNumberingVersion(buffer []byte, s *State) []byte {
	return appendVarint(buffer, s.numberingVersion)
}

func readNumberingVersion(r *fieldReader, s *State) { s.numberingVersion = r.readVarint(maxSlot) }
