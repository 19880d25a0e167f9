package api

import (
	"context"
	"errors"
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/record"
)

// GetSnapshot implements dashboard.Source.
func (s *service) GetSnapshot(ctx context.Context) (dashboard.Snapshot, error) {
	status, err := s.backend.GetStatus(ctx)
	if err != nil {
		return dashboard.Snapshot{}, err
	}
	return s.dashboardView.GetSnapshot(new(s.convertStatus(status)), new(s.convertCluster(status)), func(first, slotCount model.Slot) ([]client.Slot, error) {
		last := first + slotCount - 1
		ctx, cancel := context.WithTimeout(ctx, liveViewSyncTimeout)
		defer cancel()
		records, spans, err := s.backend.ListHistory(ctx, first, last)
		if err != nil && !errors.Is(err, backend.ErrUnsynced) && !errors.Is(err, backend.ErrUnstored) {
			return nil, err
		}
		return slices.Collect(record.NewHistory(s.backend.GetConfiguration(), first, last, slices.Values(records), spans).IterateSlots()), nil
	})
}
