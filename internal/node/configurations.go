package node

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
	"github.com/mistral-grid/gridpact/internal/securitylog"
)

// epochState holds the decoded configurations of the engine. Node.mutex guards it.
type epochState struct {
	current, beforeStart *backend.Configuration
	// committed is ascending by epoch. pending is the last configuration that was stored ahead of current, or nil.
	committed []*backend.Configuration
	pending   *backend.Configuration
	// stored is the configuration on which a restart would start.
	stored *model.Configuration
	// matchesFile is filled when a configuration is decoded, because the first slot of its epoch has no time for the comparison.
	matchesFile map[model.ConfigurationHash]bool
	// fetched and submitted are the last configurations that were decoded outside the event loop, until an event names them.
	fetched, submitted *decodedConfiguration
	// fileEpoch is the newest committed epoch that matches the cluster file, or 0.
	fileEpoch uint32
	// fileProblem describes an edit of the cluster file that is not in force, or is empty.
	fileProblem string
}

// loadConfigurations takes the configurations of a new engine. lastOutputSlot is that of the previous process.
func (n *Node) loadConfigurations(now model.Instant, lastOutputSlot model.Slot) error {
	n.epochs.matchesFile = map[model.ConfigurationHash]bool{}
	for _, record := range n.engine.ListConfigurations() {
		if _, err := n.addConfiguration(record); err != nil {
			return err
		}
	}
	current, err := n.addConfiguration(n.engine.GetConfiguration())
	if err != nil {
		return err
	}
	if successor := n.engine.GetStoredSuccessor(); successor != nil {
		// An unreadable one must not prevent the start, because its change can have been abandoned.
		n.epochs.pending, _ = n.addConfiguration(successor)
	}
	n.epochs.beforeStart, n.epochs.stored = current, current.Record
	for _, held := range n.epochs.committed {
		if held.Record.StartSlot <= lastOutputSlot {
			n.setEpochBeforeStart(held)
		} else if held.Record.Predecessor != 0 {
			// An offline change comes into force without an event of the engine.
			n.logConfiguration(held.Record)
		}
	}
	n.epochs.current, n.addresses.prefersFile = current, n.options.Config.Epoch > current.Record.Epoch
	n.loadKeyOverrides()
	if n.publishConfiguration(now); n.GetConfiguration().FileState != client.ClusterFileCurrent {
		n.logger.Info("using the stored configuration instead of the cluster file", "epoch", current.Record.Epoch, "cluster_file", n.GetConfiguration().FileState)
	} else if file := n.options.Config; file.IsJoining(n.options.ID) && !current.Record.IsCommitted {
		n.logger.Info("joining a running cluster; this cluster file starts no new one", "reason", cmp.Or(file.GetCommitteeProblem(), "it has an epoch, or other members than at init"))
	}
	return nil
}

// setEpochBeforeStart takes the epoch of the stored output's slot. Under a restoration policy, a removed site has adopted that slot with the shares of its last epoch.
func (n *Node) setEpochBeforeStart(epoch *backend.Configuration) {
	n.epochs.beforeStart = epoch
	for _, held := range slices.Backward(n.epochs.committed) {
		if held.Cluster.IsMember(n.options.ID) {
			if held.Record.Epoch < epoch.Record.Epoch && shares.HasRestorationPolicy(&held.Cluster) {
				n.epochs.beforeStart = held
			}
			return
		}
	}
}

// addConfiguration decodes record, unless it was decoded before, and lists it if it is committed.
func (n *Node) addConfiguration(record *model.Configuration) (view *backend.Configuration, err error) {
	state := &n.epochs
	for _, held := range append([]*backend.Configuration{state.pending, state.current}, state.committed...) {
		if held != nil && held.Record.Hash == record.Hash {
			view = new(*held)
			view.Record = record
		}
	}
	if view == nil {
		decoded := state.takeDecoded(record)
		if decoded == nil {
			decoded = n.getDecoder(record).decodeConfiguration(record)
		}
		if decoded.err != nil {
			return nil, decoded.err
		}
		view, state.matchesFile[record.Hash] = new(*decoded.view), decoded.matchesFile
		view.Record = record
	}
	index, isListed := slices.BinarySearchFunc(state.committed, record.Epoch, func(held *backend.Configuration, epoch uint32) int { return cmp.Compare(held.Record.Epoch, epoch) })
	if record.IsCommitted && !isListed {
		if state.committed = slices.Insert(state.committed, index, view); record.Epoch > state.fileEpoch && state.matchesFile[record.Hash] {
			state.fileEpoch = record.Epoch
		}
	}
	return view, nil
}

// followConfigurations must precede the other effects of the engine call that emitted events.
func (n *Node) followConfigurations(now model.Instant, events []model.Event) {
	for index := range events {
		event, state := &events[index], &n.epochs
		if event.Kind == model.EventLive || event.Kind == model.EventFenced {
			n.siteKeys.isLive = event.Kind == model.EventLive
		}
		if event.Kind == model.EventLive && n.addresses.prefersFile {
			n.addresses.prefersFile = false
			n.updateAddresses(now)
		}
		if event.Kind != model.EventConfigurationChanged && event.Kind != model.EventConfigurationStored {
			continue
		}
		view, err := n.addConfiguration(event.Configuration)
		switch {
		case err != nil:
			// Shares and addresses would be those of another epoch.
			n.failure = cmp.Or(n.failure, err)
			n.stopLoopLocked()
			return
		case event.Kind == model.EventConfigurationChanged:
			state.current, n.addresses.prefersFile = view, false
			n.logConfiguration(view.Record)
		case view.Record.Epoch > state.current.Record.Epoch:
			state.pending = view
		}
		n.publishConfiguration(now)
	}
}

func (n *Node) logConfiguration(record *model.Configuration) {
	logger := securitylog.NewLogger(n.logger, securitylog.Configuration)
	if !record.Cluster.IsMember(n.options.ID) {
		logger.Warn("removed from the cluster", "epoch", record.Epoch, "author", record.Author)
	} else if record.Epoch > 1 {
		logger.Info("configuration changed", "epoch", record.Epoch, "start_slot", record.StartSlot, "author", record.Author)
	}
}

// publishConfiguration passes the configuration in force to the servers, the store and the transport.
func (n *Node) publishConfiguration(now model.Instant) {
	state, file := &n.epochs, n.options.Config
	published, epoch := *state.current, state.current.Record.Epoch
	if state.pending != nil && state.pending.Record.Epoch <= epoch {
		state.pending = nil
	}
	published.BeforeStart = state.beforeStart
	published.KeyOverrides = n.siteKeys.overrides.SelectApplicable(published.Content)
	published.Epochs = slices.DeleteFunc(slices.Clone(state.committed), func(held *backend.Configuration) bool { return held.Record.Epoch > epoch })
	switch state.fileProblem = ""; {
	case !published.Record.IsCommitted || state.fileEpoch >= epoch:
		published.FileState = client.ClusterFileCurrent
	case state.fileEpoch != 0 || file.Epoch < epoch && published.FindEpoch(max(file.Epoch, 1)) == nil:
		published.FileState = client.ClusterFileOutdated
	default:
		changes := config.DiffEdits(published.Content, file)
		published.FileState, state.fileProblem = client.ClusterFileEdited, fmt.Sprintf("the cluster file has edits that are not in force, because the stored epoch %d takes precedence "+
			"(difference 1 of %d: %s). Run `gridpact config apply` with the file, or restart with the output of `gridpact config show`", epoch, len(changes), changes[0])
	}
	n.configuration.Store(&published)
	n.adoptRetention(&published)
	n.updateAddresses(now)
	n.updateSiteKeys(now)
}
