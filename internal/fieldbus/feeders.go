package fieldbus

import (
	"context"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var errNoFeeders = fmt.Errorf("%w: this site has no feeders", model.ErrRefused)

// ListFeeders returns an empty list for a site without feeders.
func (s *Station) ListFeeders(ctx context.Context) (backend.FeederList, error) {
	if site := s.controller.GetFeederBackend(); site != nil {
		return site.ListFeeders(ctx)
	}
	return backend.FeederList{}, nil
}

// RecordReadings stores the valid readings of consecutive points, unless the master has abandoned write.
func (s *Station) RecordReadings(ctx context.Context, write inbound.Write, firstPoint int, readings ...model.FeederReading) error {
	site := s.controller.GetFeederBackend()
	if site == nil {
		return errNoFeeders
	}
	// The guard keeps a retransmission on a master's former connection from replacing a newer reading.
	return s.runOrdered("readings of "+write.Connection.ClientName, write, func() error {
		for index, reading := range readings {
			if err := site.RecordReading(ctx, uint8(firstPoint+index), reading); err != nil {
				return err
			}
		}
		return nil
	})
}

// StartInhibit is StartCommand for an inhibit. The caller has checked that the master is an operator.
func (s *Station) StartInhibit(ctx context.Context, write inbound.Write, inhibit backend.Inhibit) (backend.Confirmation, error) {
	site := s.controller.GetFeederBackend()
	if site == nil {
		return nil, errNoFeeders
	}
	return s.startOrdered(write, func() error { return site.SetInhibit(ctx, inhibit, s.getClient(write.Connection)) })
}
