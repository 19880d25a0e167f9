package api

import (
	"net/http"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

func (s *service) listGroups(request *http.Request) (client.GroupList, error) {
	if err := checkNoQuery(request); err != nil {
		return client.GroupList{}, err
	}
	status, err := s.backend.GetStatus(request.Context())
	if err != nil {
		return client.GroupList{}, err
	}
	return buildGroupList(s.backend.GetConfiguration(), &status), nil
}

// buildGroupList is the only source of the groups' loads, for the API, the pages and the metrics.
func buildGroupList(configuration *backend.Configuration, status *model.Status) client.GroupList {
	b := newFleetBuilder(configuration, status)
	header, cluster := b.buildHeader(), b.outputCluster
	list := client.GroupList{
		Slot: header.Slot, NotArmedReason: header.NotArmedReason, Valid: header.Valid, Shadow: header.Shadow,
		LoadKilowatts: sumClusterLoad(cluster), Groups: make([]client.Group, len(cluster.Policy.Groups)),
	}
	if len(list.Groups) == 0 {
		return list
	}
	absentSites, missingKilowatts := map[model.NodeID]client.FleetSite{}, map[model.NodeID]uint32{}
	for _, site := range b.listAbsentSites() {
		id := model.NodeID(site.ID)
		absentSites[id], missingKilowatts[id] = site, uint32(getOrZero(site.ShortfallKilowatts))
	}
	for index, described := range shares.DescribeGroups(cluster, status.Output.GetOutput(), missingKilowatts) {
		group := client.Group{
			ID: int(described.ID), Name: described.Name, LoadKilowatts: int64(described.LoadKilowatts),
			SiteCount: len(described.Sites), Orders: []client.GroupOrder{},
		}
		if status.Output.Slot != 0 {
			group.LevelKilowatts = new(int64(described.LevelKilowatts))
		}
		if b.isCurrent() {
			setGroupLoads(&group, &described, cluster, absentSites)
		}
		for _, order := range status.GroupOrders {
			if order.Group == described.ID {
				group.Orders = append(group.Orders, convertGroupOrder(cluster, order))
			}
		}
		list.Groups[index] = group
	}
	return list
}

func setGroupLoads(
	group *client.Group, described *model.GroupStatus, cluster *model.Cluster,
	absentSites map[model.NodeID]client.FleetSite,
) {
	shed := int64(described.ShedKilowatts)
	level := int64(shares.GetEquipmentKilowatts(cluster, described.LevelKilowatts))
	group.ShedKilowatts, group.MissingKilowatts = &shed, new(max(level-shed, 0))
	group.UnconfirmedKilowatts, group.StrandedKilowatts = new(int64(described.AbsentKilowatts)), new(int64)
	group.AbsentSiteCount = &described.AbsentSiteCount
	for _, id := range described.Sites {
		site := absentSites[id]
		*group.StrandedKilowatts += getOrZero(site.StrandedKilowatts)
		if site.IsShareUnknown {
			group.UnknownShareCount++
		}
	}
}

func getOrZero(value *int64) int64 {
	if value == nil {
		return 0
	}
	return *value
}

// sumClusterLoad returns the sheddable load of all members, or the nominal load of their feeders, in kW.
func sumClusterLoad(cluster *model.Cluster) int64 {
	return backend.SumSheddableLoad(cluster, cluster.ListMembers()...) +
		int64(cluster.GetMemberFeeders().SumSheddableKilowatts())
}

func convertGroupOrder(cluster *model.Cluster, order model.GroupOrder) client.GroupOrder {
	convertSlot := func(slot model.Slot) *time.Time { return convertOptionalTime(slot.GetStart()) }
	converted := client.GroupOrder{
		Group: backend.GetGroupName(cluster, order.Group), From: convertSlot(order.StartSlot),
		Until: convertSlot(order.EndSlot),
	}
	kilowatts := order.Amount.Value
	if group := cluster.GetGroup(order.Group); group != nil && !order.HasStarted() {
		kilowatts = order.Amount.ConvertToKilowatts(cluster.SumGroupLoad(group))
	}
	converted.Kilowatts, converted.IsAll = new(int64(kilowatts)), order.Amount.Unit == model.UnitAll
	if order.Amount.Unit == model.UnitBasisPoints {
		converted.Percent = new(float64(order.Amount.Value) / model.BasisPointsPerPercent)
	}
	return converted
}

// describeLevels returns the fields TotalKilowatts and Levels for the decided output of cluster.
func describeLevels(cluster *model.Cluster, output model.Output) (totalKilowatts *int64, levels []client.GroupLevel) {
	if len(cluster.Policy.Groups) == 0 {
		return nil, nil
	}
	total := shares.SumOutput(cluster, shares.GetEquipmentOutput(cluster, output))
	return &total, backend.ConvertLevels(cluster, output.Levels)
}
