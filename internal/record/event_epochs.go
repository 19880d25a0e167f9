package record

import (
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// EpochStart is a configuration with its first slot.
type EpochStart struct {
	Slot int64
	*config.Config
}

// Epochs is ascending. Its first element also covers all earlier slots. If it is empty, every site is a member without a load.
type Epochs []EpochStart

func (e Epochs) getCluster(slot int64) *model.Cluster {
	for index, epoch := range slices.Backward(e) {
		if epoch.Slot <= slot || index == 0 {
			return &epoch.Cluster
		}
	}
	return &unknownCluster
}

var unknownCluster model.Cluster

func isMember(cluster *model.Cluster, id int) bool {
	return cluster.GetSize() == 0 || cluster.IsMember(model.NodeID(id))
}

// CountMemberSlots returns in how many of the slots from first to last site id is a member.
func (e Epochs) CountMemberSlots(id int, first, last int64) (slotCount int64) {
	for _, epoch := range slices.Backward(e) {
		if epoch.Slot <= first || epoch.Slot > last {
			continue
		}
		if isMember(&epoch.Cluster, id) {
			slotCount += last - epoch.Slot + 1
		}
		last = epoch.Slot - 1
	}
	if isMember(e.getCluster(first), id) {
		slotCount += last - first + 1
	}
	return slotCount
}

// GetSite returns site id with the name that it has in slot, if any.
func (e Epochs) GetSite(id int, slot int64) client.Site {
	site := client.Site{ID: id}
	for index, epoch := range e {
		if (index == 0 || epoch.Slot <= slot) && id >= 0 && id < len(epoch.Controllers) {
			site.Name = epoch.Controllers[id].Name
		}
	}
	return site
}

// LacksEpoch reports whether slot precedes the event's first epoch.
func (e *Event) LacksEpoch(slot int64) bool { return len(e.epochs) > 0 && slot < e.epochs[0].Slot }

// AddEarlierEpochs adds those of epochs that precede the event's first one.
func (e *Event) AddEarlierEpochs(epochs Epochs) {
	for _, epoch := range slices.Backward(epochs) {
		if e.LacksEpoch(epoch.Slot) {
			e.epochs = append(Epochs{epoch}, e.epochs...)
		}
	}
}
