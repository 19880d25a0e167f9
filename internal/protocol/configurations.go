package protocol

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/health"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/epochs"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
)

// This file holds the driver's calls for the configuration epochs, and connects them to the other components.

// GetConfiguration returns model.ConfigurationStatus.Current. A driver calls it after NewEngine, and then follows model.EventConfigurationChanged.
func (e *Engine) GetConfiguration() *model.Configuration { return e.catalog.GetCurrent().Configuration }

func (e *Engine) getConfigurationStatus() model.ConfigurationStatus {
	status := e.epochs.GetStatus()
	status.IsReplacing = e.submitter.IsReplacing()
	// A slot that a stride refuses has the epoch of the decision before it. Any other skipped slot can begin an epoch.
	for status.ConfirmedSlot != 0 {
		if next := e.decisions.FindDecided(status.ConfirmedSlot + 1); next == nil || !next.Record.IsImplied() {
			break
		}
		status.ConfirmedSlot++
	}
	return status
}

// GetStoredSuccessor returns the last configuration that was stored ahead of the current one, or nil. Its change can have been abandoned.
func (e *Engine) GetStoredSuccessor() *model.Configuration {
	if pending := e.catalog.GetPending(); pending != nil {
		return pending.Configuration
	}
	return nil
}

// ListConfigurations returns the committed configurations that the controller holds, in ascending order of epoch.
// A controller that was absent fetches the missing ones in the background, at least back to the start of the retention.
func (e *Engine) ListConfigurations() (configurations []*model.Configuration) {
	for _, item := range e.catalog.ListCommitted() {
		configurations = append(configurations, item.Configuration)
	}
	return configurations
}

// GetConfigurationBuilder returns the builder for a change of baseEpoch. A driver with an event loop runs it outside that.
func (e *Engine) GetConfigurationBuilder(baseEpoch uint32) (epochs.Builder, error) {
	return e.submitter.GetBuilder(), cmp.Or(e.checkDeliverable(), e.submitter.CheckBase(baseEpoch))
}

// CheckConfiguration returns the error with which SubmitBuiltConfiguration would refuse item now. It changes no state.
func (e *Engine) CheckConfiguration(item *catalog.Item) error {
	return cmp.Or(e.checkDeliverable(), e.submitter.CheckItem(item))
}

// SubmitBuiltConfiguration starts a change of the configuration. An error wraps model.ErrRefused, model.ErrCommandSuperseded or model.ErrUndeliverable.
// Under the returned ID, EventCommandDone reports the Configuration once it is in force, and EventCommandFailed that it never will be.
func (e *Engine) SubmitBuiltConfiguration(now model.Instant, item *catalog.Item, effects *Effects) (uint64, error) {
	defer e.beginCall(now, effects).endCall()
	if err := e.CheckConfiguration(item); err != nil {
		return 0, err
	}
	return e.submitter.SubmitItem(item), nil
}

// SubmitConfiguration builds change, and passes it to SubmitBuiltConfiguration.
func (e *Engine) SubmitConfiguration(now model.Instant, change *model.ConfigurationChange, effects *Effects) (uint64, error) {
	e.ObserveClock(now, effects)
	builder, err := e.GetConfigurationBuilder(change.BaseEpoch)
	if err != nil {
		return 0, err
	}
	item, err := builder.BuildItem(change.ConfigurationContent)
	if err != nil {
		return 0, err
	}
	return e.SubmitBuiltConfiguration(now, item, effects)
}

// SetUnusableConfiguration names a pending configuration under which the driver could not run, or none if hash is 0.
// The change then waits for this controller, and is abandoned at its timeout.
func (e *Engine) SetUnusableConfiguration(hash model.ConfigurationHash) {
	e.unusableConfiguration = hash
}

// IsDelayingConfiguration reports whether the change to the unusable configuration is in progress.
func (e *Engine) IsDelayingConfiguration() bool {
	pending := e.epochs.GetPending()
	return pending != nil && pending.Hash == e.unusableConfiguration
}

// HandleConfigurationSync confirms the writes up to an Effects.ConfigurationSequence.
func (e *Engine) HandleConfigurationSync(now model.Instant, sequence uint64, effects *Effects) {
	defer e.beginCall(now, effects).endCall()
	if e.epochs.HandleSync(sequence); e.epochs.IsSynced() {
		e.log.HandleTermSync()
	}
}

// observeEpoch must precede everything else that a new decision causes.
func (e *Engine) observeEpoch(decide *wire.Decide) {
	if e.sealing.ObserveState(decide.Value.Epoch); !decide.IsTimely {
		return
	}
	e.epochs.ObserveTimely(decide.Slot, decide.Value.Epoch, e.log.Guard.HasFloor())
	if e.submitter.UpdateResult(); e.epochs.HasUnhandledChange {
		e.adoptConfigurations()
	}
}

// adoptConfigurations passes the current and the pending configuration to the components.
func (e *Engine) adoptConfigurations() {
	current := e.catalog.GetCurrent()
	if e.epochs.IsFileRefuted() {
		e.decisions.RejectTopology()
	} else if topology := e.epochs.FindTopologyOf(current); topology != nil {
		e.decisions.AdoptTopology(topology)
		e.schedule.AdoptTopology()
		e.feeders.AdoptTopology()
	}
	e.inhibits.AdoptConfiguration()
	e.adoptTerms()
	e.requests.AdoptConfiguration(&current.Cluster)
}

// handleConfigurationChange also does what has waited for a configuration.
func (e *Engine) handleConfigurationChange() {
	e.epochs.HasUnhandledChange = false
	e.adoptConfigurations()
	e.resolveRecentRosters(e.ctx.ID)
	e.distributor.UpdateNeed()
	e.epochs.PreparePending()
}

func (e *Engine) getReadiness(anchor *decisions.Entry) knowledge.Readiness {
	readiness := e.epochs.GetReadiness(anchor.Value.Epoch)
	state := anchor.Value.Epoch
	readiness.HasRecentChunk = epochs.ExtendsPreparation(state, anchor.GetSlot(), e.distributor.Progress)
	isUnusable := state.Hash == e.unusableConfiguration
	if state.Stage == model.StagePreparing && isUnusable || state.Stage == model.StageStarting && e.isRecoveringEarlierTerm() {
		readiness.HasUnready = true
	}
	isUnready, hasRefusal := e.inhibits.GetReadiness(state)
	readiness.HasUnready, readiness.HasRefusal = readiness.HasUnready || isUnready, readiness.HasRefusal || hasRefusal
	return readiness
}

// isRecoveringEarlierTerm reports whether this acceptor sees recovery close the open slots of an earlier committee. The
// operator switches the removed acceptors off once the change has ended, and no other controller has their votes.
func (e *Engine) isRecoveringEarlierTerm() bool {
	current := e.catalog.GetCurrent()
	return current.BeginsTerm() && e.schedule.Topology.IsAcceptor(e.ctx.ID) && e.catchUp.IsRecoveringBefore(current.StartSlot)
}

func (e *Engine) observeConfigurationID(from model.NodeID, stated wire.ConfigurationID) (isCompatible bool) {
	isCompatible = e.epochs.ObserveConfigurationID(stated)
	if e.epochs.RecordAgreement(from, isCompatible); !isCompatible {
		e.peers.Report(from, health.ProblemConfiguration)
	}
	// A refuted cluster file can have another committee, whose read would miss a horizon or a seal.
	return isCompatible && (!e.epochs.IsFileRefuted() || e.catalog.GetNewestCommitted() != nil)
}

// checkStatedEpoch reports false if message states a configuration, and that or the controller's own is a lost epoch.
func (e *Engine) checkStatedEpoch(from model.NodeID, message wire.Message) (isValid bool) {
	switch m := message.(type) {
	case *wire.ProbeReply:
		isValid = e.epochs.CheckStatement(m.Configuration, m.ConfirmedSlot) && !e.epochs.IsLostSuccessor(m.Seal.Successor)
		// Without a later epoch, a later term is that of a lost epoch, or has yet to begin.
		if isValid && m.Term > e.log.Terms.GetNewest().ID && !e.epochs.LacksEpoch(m.Configuration.Epoch) {
			e.observeConfigurationID(from, m.Configuration)
			return false
		}
	case *wire.StateReply:
		isValid = e.epochs.CheckStatement(m.Configuration, m.ConfirmedSlot)
	default:
		return true
	}
	if !isValid && e.epochs.GetContinuedEpoch() == 0 {
		e.peers.Report(from, health.ProblemConfiguration)
	}
	return isValid
}

// dropUndeliverable silences a controller that is removed, outdated or has a lost epoch, and drops the datagrams to IDs for which the driver has no address yet.
func (e *Engine) dropUndeliverable() {
	if len(e.ctx.Outbox) == 0 {
		return
	}
	isRemoved, isSilent := e.epochs.IsRemoved(), e.epochs.IsOutdated() || e.epochs.GetContinuedEpoch() != 0
	e.ctx.Outbox = slices.DeleteFunc(e.ctx.Outbox, func(bundle step.Bundle) bool {
		return isSilent || isRemoved && !e.isFormerAcceptorDuty(&bundle) || !e.isAddressable(bundle.To) && !isEpochRequest(&bundle)
	})
}

// isAddressable reports whether the current or the pending configuration has id.
func (e *Engine) isAddressable(id model.NodeID) bool {
	return int(id) < cmp.Or(e.epochs.GetPending(), e.catalog.GetCurrent().Configuration).Cluster.GetSize()
}

// isEpochRequest reports whether bundle asks for a later epoch. The driver sends that to a controller of such an epoch at the source address of its datagrams.
func isEpochRequest(bundle *step.Bundle) bool {
	switch message := bundle.GetMessages()[0].(type) {
	case *wire.Probe:
		return message.IsTermQuery
	case *wire.ChunkRequest:
		return true
	default:
		return false
	}
}

// explainConfiguration says why the configuration keeps the controller from being live, or returns "".
func (e *Engine) explainConfiguration() string {
	switch current, committed := e.catalog.GetCurrent(), e.catalog.GetNewestCommitted(); {
	case e.epochs.GetContinuedEpoch() != 0:
		return fmt.Sprintf("the cluster has continued from older data, and has lost a change of the configuration that this controller has stored; it is in epoch %d. "+
			"Restart this controller with an empty data directory, and apply that change again if it is needed", e.epochs.GetContinuedEpoch())
	case e.epochs.IsRemoved():
		return fmt.Sprintf("this controller was removed from the cluster, and is no member in epoch %d", current.Epoch)
	case e.epochs.IsOutdated():
		return fmt.Sprintf("the cluster runs protocol version %d, and this build implements up to %d; upgrade it", current.ProtocolVersion, e.epochs.MaxProtocolVersion)
	case e.epochs.GetKnownEpoch() > 0 && (committed == nil || committed.Epoch < e.epochs.GetKnownEpoch()):
		return fmt.Sprintf("the controller is fetching the configuration of epoch %d from its peers", e.epochs.GetKnownEpoch())
	case e.log.Terms.IsOutdated() && committed == nil:
		return "the cluster has changed its committee since this cluster file was written. If this persists, restart with the output of `gridpact config show` at a running controller"
	case e.epochs.IsFileRefuted():
		return fmt.Sprintf("the configuration of epoch %d does not have this controller; add it with gridpact config apply", committed.Epoch)
	case e.epochs.IsEpochDisputed() && !e.lease.IsLiveAt(e.ctx.Instant):
		return fmt.Sprintf("peers have another configuration as epoch %d than this controller. If they have continued from older data, "+
			"restart this controller with an empty data directory", current.Epoch)
	case e.epochs.HasContradiction && !e.log.Guard.HasFloor():
		return "acceptors have another cluster file than this controller, and no decision has confirmed either"
	default:
		return ""
	}
}
