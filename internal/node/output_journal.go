package node

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

// journalOutputs buffers the output changes among events, and reports whether the output's value changed. The
// next decision flushes a change of the flags; a controller that is not armed may see none, so it flushes at once.
func (n *Node) journalOutputs(now model.Instant, events []model.Event) (hasNewKilowatts bool) {
	n.store.BufferClockStep(n.journaledAt, now)
	n.journaledAt = now
	var output model.Actuation
	hasChanged := false
	for index := range events {
		if event := &events[index]; event.Kind == model.EventOutputChanged {
			output, hasChanged = n.store.BufferOutputs(now, events[index:index+1])
			n.store.BufferShadowMode(now.Wall+event.At-now.Monotonic, n.GetConfiguration().GetOutputConfiguration(output).Cluster.Policy.IsShadow)
		}
	}
	if hasChanged {
		n.store.BufferCurrentFlags(now.Wall, output)
	}
	if n.outputChanges.JournalEvents(n.store, now, events) {
		sendSignal(n.outputSyncRequested)
	}
	if !hasChanged {
		return false
	}
	if !output.Armed {
		sendSignal(n.flushes.requested)
	}
	// Another epoch can have another share, or shadow mode.
	hasNewKilowatts = output.GetOutput() != n.journaledOutput.GetOutput() || output.Epoch != n.journaledOutput.Epoch && output.Epoch > 1
	n.journaledOutput = output
	n.journalEpochStorage(now.Wall)
	return hasNewKilowatts
}

// journalEpochStorage records whether a restart would show the output with the share or the shadow mode of an earlier epoch.
func (n *Node) journalEpochStorage(now time.Duration) {
	output, stored := n.journaledOutput, n.epochs.stored
	isSuperseded := false
	if output.Epoch > stored.Epoch {
		cluster := &n.GetConfiguration().GetOutputConfiguration(output).Cluster
		share, _ := shares.GetShare(cluster, n.options.ID, output.Kilowatts)
		storedShare, _ := shares.GetShare(&stored.Cluster, n.options.ID, output.Kilowatts)
		isSuperseded = share != storedShare || cluster.Policy.IsShadow != stored.Cluster.Policy.IsShadow
	}
	n.store.BufferSuperseded(now, isSuperseded)
}

// journalHeartbeat records that the controller still runs.
func (n *Node) journalHeartbeat() {
	// Changes that took effect during a pause must precede the heartbeat.
	_ = n.callEngine(func(now model.Instant) {
		n.engine.ObserveClock(now, &n.output)
		n.applyOutput(now)
		if n.outputChanges.JournalSettled(n.store, now) {
			sendSignal(n.outputSyncRequested)
		}
		n.store.BufferHeartbeat(now.Wall)
	})
}

// journalStart records the start of the process with lastOutput, and returns the output that the engine continues.
func (n *Node) journalStart(lastOutput model.Actuation) model.Actuation {
	if lastOutput.IsOutdated = n.store.CheckBoot(n.options.Host.BootID); lastOutput.IsOutdated {
		n.logger.Warn("showing no output until a slot is applied: a load group had a level, the data directory is a copy, was changed by another program after a crash, or lacks the output's configuration, power failed during a change of the output, the disk takes no write, or the end of the output journal is corrupt",
			"data_directory", n.options.DataDirectory, "stored_kw", lastOutput.Kilowatts)
	}
	n.outputChanges = NewOutputChanges(lastOutput)
	n.journaledAt = n.readClock()
	n.store.BufferStart(n.journaledAt.Wall)
	n.journaledOutput = lastOutput
	return lastOutput
}
