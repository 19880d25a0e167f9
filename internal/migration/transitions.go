package migration

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/storage"
)

const (
	// maxStopSkewSlots, 10 s, is how long after this controller's last decision no added site is assumed to have joined.
	maxStopSkewSlots = 40
	// scanSlots is how much history one step of the search reads.
	scanSlots = 1 << 14
)

// inferTransitions finds the added sites that have never run, which format 3 did not store: those that every stored
// mark since their epoch has counted out. A site that was listed only while no slot was marked has applied no output.
// The search runs backward, so it ends at once unless an added site was absent at the stop.
func inferTransitions(reader *storage.Reader, configurations []model.ConfigurationRecord) model.Transitions {
	ids, addedSlots := listAddedSites(configurations)
	oldest, newest, _ := reader.GetSlotRange()
	var newestMarkedSlot model.Slot
	// IDs are assigned in ascending order, so the first of ids is the oldest.
	for last := newest; len(ids) > 0 && last >= max(oldest, addedSlots[ids[0]]); last -= scanSlots {
		for record := range reader.ListRecords(last-scanSlots+1, last) {
			if record.KnownDepth == 0 {
				continue
			}
			newestMarkedSlot = max(newestMarkedSlot, record.Slot)
			ids = slices.DeleteFunc(ids, func(id model.NodeID) bool {
				_, isExcluded := slices.BinarySearch(record.Excluded, id)
				return !isExcluded && record.Slot >= addedSlots[id]
			})
		}
	}
	// Without any mark since its epoch, nothing shows that a site was absent.
	if ids = slices.DeleteFunc(ids, func(id model.NodeID) bool { return newestMarkedSlot < addedSlots[id] }); len(ids) == 0 {
		return model.Transitions{}
	}
	return model.Transitions{IDs: ids, LastValidSlot: newest + maxStopSkewSlots}
}

// listAddedSites returns, in ascending order, the members that a stored epoch has added, and the start of that epoch.
func listAddedSites(records []model.ConfigurationRecord) (ids []model.NodeID, addedSlots map[model.NodeID]model.Slot) {
	addedSlots = map[model.NodeID]model.Slot{}
	var previous *model.Configuration
	for _, record := range records {
		current, err := catalog.ParseRecord(record.Encoded)
		if err != nil || !current.IsCommitted {
			continue
		}
		if previous != nil && previous.Epoch+1 == current.Epoch {
			for _, id := range slices.DeleteFunc(current.Cluster.ListMembers(), previous.Cluster.IsMember) {
				ids, addedSlots[id] = append(ids, id), current.StartSlot
			}
		}
		ids, previous = slices.DeleteFunc(ids, func(id model.NodeID) bool { return !current.Cluster.IsMember(id) }), current
	}
	return sortSites(ids), addedSlots
}
