package api

import (
	"net/http"
	"slices"
	"strconv"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/plan/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
)

func (s *service) getCluster(request *http.Request) (client.Cluster, error) {
	status, err := s.backend.GetStatus(request.Context())
	if err != nil {
		return client.Cluster{}, err
	}
	return s.convertCluster(status), nil
}

func (s *service) convertCluster(status model.Status) client.Cluster {
	cluster := &s.backend.GetConfiguration().Cluster
	size := cluster.GetSize()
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
		Controllers: s.listControllers(status),
	}
}

func (s *service) listControllers(status model.Status) []client.Controller {
	controllers := make([]client.Controller, s.backend.GetConfiguration().Cluster.GetSize())
	for id, zone := range s.backend.GetConfiguration().Cluster.Zones {
		controllers[id] = client.Controller{ID: id, Name: s.backend.GetConfiguration().GetName(model.NodeID(id)), Zone: s.getZoneName(zone), State: client.ControllerListed, Roles: []string{}}
	}
	for _, id := range status.Weak {
		controllers[id].State = client.ControllerWeak
	}
	for _, id := range status.Unlisted {
		controllers[id].State = client.ControllerUnlisted
	}
	for _, problem := range status.PeerProblems {
		// A datagram from another configuration can name an ID outside this cluster.
		if int(problem.ID) < len(controllers) {
			controllers[problem.ID].Problem = problem.Reason
		}
	}
	for _, duty := range s.listDuties(status) {
		if roles := &controllers[duty.ID].Roles; !slices.Contains(*roles, string(duty.Role)) {
			*roles = append(*roles, string(duty.Role))
		}
	}
	return controllers
}

func (s *service) getZoneName(zone int) string {
	if names := s.backend.GetConfiguration().ZoneNames; zone < len(names) {
		return names[zone]
	}
	return strconv.Itoa(zone)
}

// listDuties takes the coordinators from status, because the newest roster is not always the one that chose them.
func (s *service) listDuties(status model.Status) []model.Duty {
	s.topologyMutex.Lock()
	defer s.topologyMutex.Unlock()
	if configuration := s.backend.GetConfiguration(); configuration != s.topologyConfiguration {
		s.topology, s.topologyConfiguration = overlay.NewTopology(configuration.Cluster), configuration
	}
	var duties []model.Duty
	for _, id := range status.Coordinators {
		duties = append(duties, model.Duty{ID: id, Role: model.RoleCoordinator})
	}
	for _, duty := range s.topology.ListDuties(status.Slot, status.Unlisted, status.Weak) {
		if duty.Role != model.RoleCoordinator {
			duties = append(duties, duty)
		}
	}
	return duties
}
