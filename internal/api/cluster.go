package api

import (
	"net/http"
	"slices"
	"strconv"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/plan/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

func (s *service) getCluster(request *http.Request) (client.Cluster, error) {
	status, err := s.backend.GetStatus(request.Context())
	if err != nil {
		return client.Cluster{}, err
	}
	return s.convertCluster(status), nil
}

func (s *service) convertCluster(status model.Status) client.Cluster {
	configuration := s.backend.GetConfiguration()
	cluster := &configuration.Cluster
	size := cluster.CountMembers()
	return client.Cluster{
		ID:                   int(status.ID),
		Slot:                 int64(status.Slot),
		MaxFaults:            cluster.MaxFaults,
		Depth:                cluster.Depth,
		MaxSetpointKilowatts: int64(cluster.MaxSetpointKilowatts),
		RetentionSlots:       cluster.RetentionSlots,
		Bounds: client.Bounds{
			SlotMilliseconds:     int(model.SlotDuration.Milliseconds()),
			DeadlineMilliseconds: int(model.DecisionDeadline.Milliseconds()),
			BudgetPerSlot:        cluster.Link.BudgetPerSlot,
			GossipCalls:          bounds.GetGossipCalls(size, cluster.Depth),
			GossipDatagrams:      bounds.GetGossipDatagrams(size, cluster.Depth),
		},
		Controllers: s.listControllers(configuration, status),
	}
}

// listControllers ignores each ID in status that is no member. A roster or a datagram can be from another epoch than configuration.
func (s *service) listControllers(configuration *backend.Configuration, status model.Status) []client.Controller {
	cluster := &configuration.Cluster
	controllers := make([]client.Controller, cluster.GetSize())
	for id, zone := range cluster.Zones {
		controllers[id] = client.Controller{ID: id, Name: configuration.GetName(model.NodeID(id)), Zone: getZoneName(configuration, zone), State: client.ControllerListed, Roles: []string{}}
	}
	for _, ids := range []*[]model.NodeID{&status.Weak, &status.Unlisted, &status.InMaintenance, &status.Coordinators} {
		*ids = slices.DeleteFunc(slices.Clone(*ids), func(id model.NodeID) bool { return !cluster.IsMember(id) })
	}
	for _, id := range status.Weak {
		controllers[id].State = client.ControllerWeak
	}
	for _, id := range status.Unlisted {
		controllers[id].State = client.ControllerUnlisted
	}
	for _, id := range status.InMaintenance {
		controllers[id].Problem = "it is in maintenance"
	}
	for _, id := range cluster.Removed {
		controllers[id].State = client.ControllerRemoved
	}
	for _, problem := range status.PeerProblems {
		if cluster.IsMember(problem.ID) {
			controllers[problem.ID].Problem = problem.Reason
		}
	}
	for _, duty := range s.listDuties(configuration, status) {
		if roles := &controllers[duty.ID].Roles; !slices.Contains(*roles, string(duty.Role)) {
			*roles = append(*roles, string(duty.Role))
		}
	}
	return controllers
}

func getZoneName(configuration *backend.Configuration, zone int) string {
	if zone < len(configuration.ZoneNames) {
		return configuration.ZoneNames[zone]
	}
	return strconv.Itoa(zone)
}

// listDuties takes the coordinators from status, because the newest roster is not always the one that chose them.
func (s *service) listDuties(configuration *backend.Configuration, status model.Status) []model.Duty {
	s.topologyMutex.Lock()
	defer s.topologyMutex.Unlock()
	if configuration != s.topologyConfiguration {
		s.topology, s.topologyConfiguration = overlay.NewTopology(configuration.Cluster), configuration
	}
	var duties []model.Duty
	for _, id := range status.Coordinators {
		duties = append(duties, model.Duty{ID: id, Role: model.RoleCoordinator})
	}
	for _, duty := range s.topology.ListDuties(status.Slot, status.Unlisted, status.Weak) {
		if duty.Role == model.RoleAcceptor || duty.Role == model.RoleRelay {
			duties = append(duties, duty)
		}
	}
	return duties
}
