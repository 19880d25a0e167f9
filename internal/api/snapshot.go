package api

import (
	"context"
	"fmt"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var dashboardStates = map[client.ControllerState]dashboard.State{
	client.ControllerListed:   dashboard.StateLive,
	client.ControllerWeak:     dashboard.StateWeak,
	client.ControllerUnlisted: dashboard.StateUnlisted,
}

// GetSnapshot implements dashboard.Source from what this controller already knows.
func (s *service) GetSnapshot(ctx context.Context) (dashboard.Snapshot, error) {
	status, err := s.backend.GetStatus(ctx)
	if err != nil {
		return dashboard.Snapshot{}, err
	}
	slots, err := s.listDashboardSlots(ctx, status)
	snapshot := dashboard.Snapshot{
		Title:       fmt.Sprintf("Controller %d", status.ID),
		Subtitle:    s.backend.GetConfiguration().GetName(status.ID),
		Depth:       s.backend.GetConfiguration().Cluster.Depth,
		Slots:       slots,
		Controllers: s.listDashboardControllers(status),
		Figures:     []dashboard.Figure{{Label: "Output", Value: "invalid", Alarm: true}},
	}
	if status.Output.Valid {
		snapshot.Figures[0] = dashboard.Figure{Label: "Output", Value: "valid"}
	}
	if !status.Live {
		snapshot.Alerts = append(snapshot.Alerts, "Fenced: "+status.Reason)
		snapshot.Controllers[status.ID].State, snapshot.Controllers[status.ID].Detail = dashboard.StateFenced, status.Reason
	}
	if status.VotingProblem != "" {
		snapshot.Alerts = append(snapshot.Alerts, "Not voting: "+status.VotingProblem)
	}
	return snapshot, err
}

func (s *service) listDashboardSlots(ctx context.Context, status model.Status) ([]dashboard.Slot, error) {
	first := status.Slot - dashboard.RecentSlotCount
	records, err := s.readSlots(ctx, status, first, dashboard.RecentSlotCount)
	latencies := s.events.getDecisionLatencies(first)
	slots := make([]dashboard.Slot, 0, len(records))
	for _, record := range records {
		// Slots from before the cluster's first start would look like an outage.
		if len(slots) == 0 && record.State == client.StatePending {
			continue
		}
		slot := dashboard.Slot{
			Slot: record.Slot, State: string(record.State), KnownDepth: record.KnownDepth,
			Rounds: max(record.Round, record.Counts.Rounds), Datagrams: int(record.Counts.Datagrams),
		}
		if record.SetpointKilowatts != nil {
			slot.SetpointKilowatts = new(uint32(*record.SetpointKilowatts))
		}
		if latency, found := latencies[model.Slot(record.Slot)]; found {
			slot.DecisionMs = new(convertToTruncatedMilliseconds(latency))
		}
		slots = append(slots, slot)
	}
	return slots, err
}

func (s *service) listDashboardControllers(status model.Status) []dashboard.Controller {
	cells := make([]dashboard.Controller, s.backend.GetConfiguration().Cluster.GetSize())
	for id, controller := range s.listControllers(status) {
		cells[id] = dashboard.Controller{ID: model.NodeID(id), Name: controller.Name, Zone: controller.Zone, State: dashboardStates[controller.State], Detail: controller.Problem}
		for _, role := range controller.Roles {
			cells[id].Roles = append(cells[id].Roles, model.Role(role))
		}
	}
	return cells
}
