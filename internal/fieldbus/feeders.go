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
	return listFeeders(ctx, s.controller)
}

func listFeeders(ctx context.Context, controller backend.Backend) (backend.FeederList, error) {
	if site := controller.GetFeederBackend(); site != nil {
		return site.ListFeeders(ctx)
	}
	return backend.FeederList{}, nil
}

// RecordCommandReads is the function of that name for the station's controller.
func (s *Station) RecordCommandReads(master *inbound.Conn, reads []model.FeederCommandRead) {
	RecordCommandReads(s.controller, s.getClient(master), reads)
}

// RecordCommandReads is backend.FeederBackend.RecordCommandReads for any site.
func RecordCommandReads(controller backend.Backend, client model.Source, reads []model.FeederCommandRead) {
	if site := controller.GetFeederBackend(); site != nil && len(reads) > 0 {
		site.RecordCommandReads(client, reads)
	}
}

func getReadingOrderKey(master *inbound.Conn) string { return "readings of " + master.ClientName }

// RecordReadings stores the valid readings of consecutive points, unless the master has abandoned write. It skips empty ones.
func (s *Station) RecordReadings(ctx context.Context, write inbound.Write, firstPoint int, readings ...model.FeederReading) error {
	site := s.controller.GetFeederBackend()
	if site == nil {
		return errNoFeeders
	}
	if err := s.checkGateway(write.Connection); err != nil {
		return err
	}
	// The guard keeps a retransmission on a master's former connection from replacing a newer reading.
	return s.runOrdered(getReadingOrderKey(write.Connection), write, func() error {
		for index, reading := range readings {
			if reading == (model.FeederReading{}) {
				continue
			}
			err := site.RecordReading(ctx, s.getClient(write.Connection), uint8(firstPoint+index), reading)
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// startInhibit is startCommand for an inhibit.
func (s *Station) startInhibit(ctx context.Context, write inbound.Write, inhibit backend.Inhibit) (backend.Confirmation, error) {
	site := s.controller.GetFeederBackend()
	if site == nil {
		return nil, errNoFeeders
	}
	if err := s.checkOperator(write.Connection); err != nil {
		return nil, err
	}
	inhibit.Connection, inhibit.SentAfter = write.Connection, write.EstimateEarliestSendTime()
	var confirmation backend.Confirmation
	// The inhibits of different feeders need no order.
	err := s.runOrdered(fmt.Sprint("inhibit ", inhibit.IsForSite, inhibit.Point), write, func() (err error) {
		confirmation, err = site.StartInhibit(ctx, inhibit, s.getClient(write.Connection))
		return err
	})
	return confirmation, err
}
