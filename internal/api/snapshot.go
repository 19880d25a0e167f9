package api

import (
	"context"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// GetSnapshot implements dashboard.Source.
func (s *service) GetSnapshot(ctx context.Context) (dashboard.Snapshot, error) {
	status, err := s.backend.GetStatus(ctx)
	if err != nil {
		return dashboard.Snapshot{}, err
	}
	return s.dashboardView.GetSnapshot(new(s.convertStatus(status)), new(s.convertCluster(status)), func(first, slotCount model.Slot) ([]client.Slot, error) {
		slots := make([]client.Slot, slotCount)
		for index := range slots {
			slot := first + model.Slot(index)
			record, found, err := s.backend.GetRecord(ctx, slot)
			if err != nil {
				return nil, err
			}
			if slots[index] = newPendingSlot(slot); found {
				slots[index] = s.convertRecord(record)
			}
		}
		return slots, nil
	})
}
