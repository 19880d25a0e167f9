package node

import (
	"cmp"
	"context"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// GetFeederBackend implements backend.Backend.
func (n *Node) GetFeederBackend() backend.FeederBackend {
	if start, end := n.GetConfiguration().Cluster.Policy.Feeders.FindSite(n.options.ID); start == end {
		return nil
	}
	return n
}

// ListFeeders implements backend.FeederBackend.
func (n *Node) ListFeeders(context.Context) (list backend.FeederList, err error) {
	var configuration *backend.Configuration
	var statuses []model.FeederStatus
	err = n.callEngine(func(now model.Instant) {
		n.engine.ObserveClock(now, &n.output)
		// The configuration follows an epoch that this call has started.
		n.applyOutput(now)
		list.IsSiteInhibited, list.Problem = n.engine.GetInhibits().IsSiteInhibited, n.describeInhibitProblem()
		configuration, statuses = n.GetConfiguration(), n.engine.ListFeeders(now)
	})
	if err == nil {
		list.Feeders = configuration.ListFeeders(n.options.ID, statuses)
	}
	return list, err
}

// RecordReading implements backend.FeederBackend.
func (n *Node) RecordReading(
	_ context.Context, client model.Source, point uint8, reading model.FeederReading,
) (err error) {
	stopError := n.callEngine(func(now model.Instant) {
		err = n.engine.RecordFeederReading(now, point, reading)
		if err == nil {
			n.gateways.recordReporter(client)
		}
		if name := n.findFeederName(point); err == nil && name != "" {
			if kilowatts, isMetered := n.engine.GetMeteredFeederLatch(point); isMetered && kilowatts > 0 {
				n.auditLog.CorrectFeederLoad(name, kilowatts)
			}
			if n.engine.IsFeederPositionContradicted(point) {
				reading.Breaker = model.BreakerClosed
			}
			n.auditLog.RecordBreakerPosition(n.engine.GetProtocolTime(now), name, reading.Breaker)
		}
	})
	return cmp.Or(stopError, err)
}

// RecordCommandReads implements backend.FeederBackend.
func (n *Node) RecordCommandReads(client model.Source, reads []model.FeederCommandRead) {
	// A stopping controller withdraws no command.
	_ = n.callEngine(func(now model.Instant) {
		n.engine.RecordFeederCommandReads(now, n.gateways.filterReads(client, reads))
	})
}
