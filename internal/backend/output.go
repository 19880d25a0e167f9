package backend

import (
	"context"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

// OutputQueueCapacity is the number of changes that WatchOutput buffers for a subscriber.
const OutputQueueCapacity = 64

// Output is the controller's output at one instant.
type Output struct {
	// Actuation.Kilowatts is the decided output, also in shadow mode. Equipment must not see it.
	model.Actuation
	// At is the Unix time of the read or of the change.
	At time.Duration
	// EquipmentKilowatts is the output that equipment sees, and ShareKilowatts this site's part of it. Both are 0 if IsShadow.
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
	output.IntendedShareKilowatts, output.HasShare = shares.GetShare(cluster, c.ID, actuation.Kilowatts)
	output.ShareKilowatts = shares.GetEquipmentKilowatts(cluster, output.IntendedShareKilowatts)
	return output
}

// WatchOutput returns the changes of the output or its flags, in order, and closes the channel when
// ctx ends. A full queue drops its oldest change, so the last one received is always the newest.
// A caller that needs the current output too calls GetOutput after WatchOutput.
func WatchOutput(ctx context.Context, controller Backend) <-chan Output {
	changes := make(chan Output, OutputQueueCapacity)
	stop := controller.ObserveEvents(func(event *model.Event) {
		if event.Kind != model.EventOutputChanged {
			return
		}
		if len(changes) == cap(changes) {
			select {
			case <-changes:
			default:
			}
		}
		// The send cannot block: observers run one at a time, so there is no other sender.
		changes <- controller.GetConfiguration().NewOutput(event.Output, event.At)
	})
	context.AfterFunc(ctx, func() {
		stop()
		close(changes)
	})
	return changes
}
