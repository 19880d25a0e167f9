package launcher

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (o *clusterOptions) openNetwork() (*labcontrol.Network, error) {
	if o.profiles == nil {
		unlimited := linkmodel.Profile{Link: model.Link{RateKbitPerSecond: 1e8, BudgetPerSlot: 1e6}}
		return labcontrol.NewNetwork(slices.Repeat([]linkmodel.Profile{unlimited}, len(o.zones)), 0)
	}
	network, err := labcontrol.NewNetwork(o.profiles, o.cluster.TrunkKbitPerSecond)
	if err != nil || len(o.Hosts) > 1 {
		return network, err
	}
	if err := network.OpenInboxes(len(o.profiles)); err != nil {
		return nil, errors.Join(err, network.Close())
	}
	return network, nil
}

// updateLinks gives the controllers the links that the schedule prescribes now. Those of
// other hosts change too, because a local sender applies the delay and loss of both ends.
func (i *injector) updateLinks(ids []model.NodeID) {
	if i.cluster.profiles == nil {
		return
	}
	for _, id := range ids {
		i.mutex.Lock()
		profile := i.schedule.GetLinkProfile(id)
		i.mutex.Unlock()
		if profile == i.cluster.network.GetProfile(id) {
			continue
		}
		if member := i.cluster.findController(id); member != nil {
			member.addRecord(history.Record{Kind: history.KindLinkChanged, Link: history.GetProfileLimits(profile)})
		}
		if err := i.cluster.network.SetProfile(id, profile); err != nil {
			i.cluster.fail(fmt.Errorf("change the link of controller %d: %w", id, err))
		}
	}
}

// validateTrunkPlacement requires each zone on one host, because a trunk's queue is in that host's memory.
func (o *clusterOptions) validateTrunkPlacement(ranges []idRange) error {
	if o.profiles == nil || o.cluster.TrunkKbitPerSecond == 0 {
		return nil
	}
	zones := o.zones
	for hostIndex, next := range ranges[1:] {
		if zone := zones[next.first]; zone == zones[next.first-1] {
			return fmt.Errorf("zone %d is on hosts %d and %d, but trunk_kbit_s needs each zone on one host: set --host-sizes to whole zones", zone, hostIndex, hostIndex+1)
		}
	}
	return nil
}
