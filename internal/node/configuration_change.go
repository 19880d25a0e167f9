package node

import (
	"cmp"
	"context"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/epochs"
)

// buildConfiguration does not block the event loop, however large change is.
func (n *Node) buildConfiguration(change *model.ConfigurationChange) (item *catalog.Item, err error) {
	var builder epochs.Builder
	stopError := n.callEngine(func(model.Instant) { builder, err = n.engine.GetConfigurationBuilder(change.BaseEpoch) })
	if err := cmp.Or(stopError, err); err != nil {
		return nil, err
	}
	defer n.options.Parallelism.addBackgroundThread()()
	return builder.BuildItem(change.ConfigurationContent)
}

// CheckConfiguration implements backend.Backend.
func (n *Node) CheckConfiguration(ctx context.Context, change *model.ConfigurationChange) error {
	item, err := n.buildConfiguration(change)
	if err != nil {
		return err
	}
	stopError := n.callEngine(func(model.Instant) { err = n.engine.CheckConfiguration(item) })
	if err := cmp.Or(stopError, err); err != nil {
		return err
	}
	return n.checkDroppedInhibits(ctx, change)
}

// ApplyConfiguration implements backend.Backend.
func (n *Node) ApplyConfiguration(ctx context.Context, change *model.ConfigurationChange, source model.Source) (err error) {
	audited := auditlog.Command{Command: model.Command{Source: source}, Epoch: change.BaseEpoch + 1}
	audited.IsReplacement = change.IsReplacement()
	var pending backend.PendingCommand
	item, err := n.buildConfiguration(change)
	var decoded *decodedConfiguration
	if err == nil {
		decoded = n.decodeInBackground(item.Configuration)
	}
	stopError := n.callEngine(func(now model.Instant) {
		var commandID uint64
		if err == nil {
			commandID, err = n.engine.SubmitBuiltConfiguration(now, item, &n.output)
		}
		if err == nil {
			pending, n.epochs.submitted = n.hub.TrackCommand(commandID), decoded
		}
		n.auditLog.RecordSubmission(n.engine.GetProtocolTime(now), audited, err)
	})
	if err := cmp.Or(stopError, err); err != nil {
		return err
	}
	var startSlot model.Slot
	if _, err = pending.WaitForDecision(client.ConfigurationTimeout); err == nil {
		startSlot = n.GetConfiguration().FindEpoch(audited.Epoch).Record.StartSlot
	}
	// A stopped controller writes no more entries.
	_ = n.callEngine(func(now model.Instant) {
		n.auditLog.RecordCompletion(n.engine.GetProtocolTime(now), audited, startSlot, err)
	})
	n.waitForAuditSync(ctx)
	return err
}
