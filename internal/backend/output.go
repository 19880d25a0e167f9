package backend

import (
	"context"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

// Output is the controller's output at one instant.
type Output struct {
	// Actuation.Kilowatts is the decided output, also in shadow mode. Equipment must not see it.
	model.Actuation
	// At is the Unix time of the read or of the change.
	At time.Duration
	// EquipmentKilowatts is the grid-wide output that equipment sees, and ShareKilowatts this site's part of that
	// and of the levels of its groups. Both are 0 if IsShadow.
	EquipmentKilowatts, ShareKilowatts uint32
	// IntendedShareKilowatts is the share of the decided output. It differs from ShareKilowatts only in shadow mode.
	IntendedShareKilowatts uint32
	// HasShare is false if the configuration lists no sheddable load.
	HasShare bool
	IsShadow bool
}

// NewOutput derives the values that equipment sees from actuation. at is a Unix time.
func (c *Configuration) NewOutput(actuation model.Actuation, at time.Duration) Output {
	cluster := &c.GetOutputConfiguration(actuation).Cluster
	output := Output{Actuation: actuation, At: at, IsShadow: cluster.Policy.IsShadow}
	output.EquipmentKilowatts = shares.GetEquipmentKilowatts(cluster, actuation.Kilowatts)
	output.IntendedShareKilowatts, output.HasShare = c.getSiteShare(cluster, actuation.GetOutput())
	output.ShareKilowatts = shares.GetEquipmentKilowatts(cluster, output.IntendedShareKilowatts)
	return output
}

// siteShare is the share of a site in one output.
type siteShare struct {
	cluster   *model.Cluster
	output    model.Output
	kilowatts uint32
	hasShare  bool
}

// getSiteShare caches a share with levels, whose division visits the sites of all ordered groups. Every read of
// equipment needs it, and so does the event loop at each change of a flag.
func (c *Configuration) getSiteShare(cluster *model.Cluster, output model.Output) (kilowatts uint32, hasShare bool) {
	if output.Levels == "" || c.lastShare == nil {
		return shares.GetSiteShare(cluster, c.ID, output)
	}
	share := c.lastShare.Load()
	if share == nil || share.cluster != cluster || share.output != output {
		share = &siteShare{cluster: cluster, output: output}
		share.kilowatts, share.hasShare = shares.GetSiteShare(cluster, c.ID, output)
		c.lastShare.Store(share)
	}
	return share.kilowatts, share.hasShare
}

// WatchChanges returns a channel that holds a signal after each change of the output, its flags or a feeder's command.
// It is closed when ctx ends.
func WatchChanges(ctx context.Context, controller Backend) <-chan struct{} {
	changes := make(chan struct{}, 1)
	stop := controller.ObserveEvents(func(event *model.Event) {
		// The send cannot block: observers run one at a time, so there is no other sender.
		if (event.Kind == model.EventOutputChanged || event.Kind == model.EventFeederCommand) && len(changes) == 0 {
			changes <- struct{}{}
		}
	})
	context.AfterFunc(ctx, func() {
		stop()
		close(changes)
	})
	return changes
}
