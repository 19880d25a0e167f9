package protocol

import (
	"fmt"
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// This file routes what lets an acceptor count for quorums again after a start.

// resumeCommandID is the ID of every model.CommandResume. The first timely decision completes all of them.
const resumeCommandID = math.MaxUint64

const (
	reasonWaitingForDisks = "nothing is decided, because too few of the running acceptors have a disk that is known to be current: they have restarted, or their disks are empty, corrupt or restored from a copy. " +
		"Start the missing controllers. If they cannot be started, or all are running, `gridpact resume` continues from the newest output that the running ones hold"
	reasonFirstStart = "the first start is waiting: no reachable controller has data, and too few acceptors run with a first-start token. " +
		"If the cluster is new, `gridpact resume` starts it. " +
		"If it has run before, first start or reconnect the controllers that have its data, or it would start again from 0 kW, and without any inhibit of a feeder"
	reasonCatchingUp = "the disk was empty, corrupt or restored from a copy at the start, and this acceptor counts for no quorum until it has caught up from the others"
)

// getStartDiskStatus describes the disk with which a controller starts. acceptor is nil outside the committee.
func getStartDiskStatus(config *Config, acceptor *consensus.Acceptor) model.DiskStatus {
	_, hasHistory := config.History.GetOldestSlot()
	return model.DiskStatus{State: config.Disk, HasData: hasHistory || config.LastOutput.Slot != 0 || acceptor != nil && acceptor.GetPredecessor(math.MaxInt64).Slot != 0}
}

// observeDecidedState ends the waits that a decision makes needless.
func (e *Engine) observeDecidedState(decide *wire.Decide) {
	e.log.ObserveState(consensus.Predecessor{Slot: decide.Slot, Ballot: consensus.DecidedBallot, Value: decide.Value})
	if e.clock.EndDiskWait(); e.isResumePending && decide.IsTimely {
		e.isResumePending = false
		e.ctx.Emit(model.Event{Kind: model.EventCommandDone, Slot: decide.Slot, CommandID: resumeCommandID})
	}
}

// observeUnreadPeer takes a message, which can be nil, from a peer with which a read of the state may be impossible.
func (e *Engine) observeUnreadPeer(from model.NodeID, message wire.Message, isAuthentic bool) {
	switch m := message.(type) {
	case *wire.StateRequest:
		if !isAuthentic || e.isRevoked(from) || !e.isAddressable(from) {
			e.transfer.AnswerUnknownReader(from)
		}
	case *wire.Probe:
		if m.Announced != (model.DataVersion{}) && !e.isRevoked(from) {
			e.passConfigurationToTransfer()
			e.transfer.ObserveAnnouncement(from, m, isAuthentic)
		}
	}
}

// observeNewerData takes what a probe reply states about the data of its sender and of a third controller.
func (e *Engine) observeNewerData(from model.NodeID, reply *wire.ProbeReply) {
	e.transfer.ObserveConfirmation(reply.Configuration, reply.ConfirmedSlot)
	// The sender can be the only holder of its epoch.
	if e.transfer.HasNewerPeer() && reply.Token == 0 && reply.Configuration.Epoch > e.epochs.GetKnownEpoch() {
		e.epochs.ObserveConfigurationID(reply.Configuration)
		e.distributor.ObserveHolder(from)
		e.passConfigurationToTransfer()
	}
	e.transfer.ObserveNewerPeer(reply.Disk.NewerPeer)
}

// updateFetchTimeout lets `resume` continue without an epoch whose holders have stopped. No start takes place without that command.
func (e *Engine) updateFetchTimeout() {
	if e.epochs.UpdateFetchTimeout(e.distributor.HasNewChunk) {
		e.passConfigurationToTransfer()
		e.transfer.ObserveUnavailableEpoch(e.epochs.GetUnavailableEpoch())
	}
	if e.distributor.HasNewChunk = false; !e.epochs.LacksEpoch(e.epochs.GetKnownEpoch()) {
		e.log.ForgetMissingTerms()
	}
}

// HasCaughtUp reports whether the disk lacks nothing that its copying or loss can have removed, also after a restart.
func (e *Engine) HasCaughtUp() bool { return e.log.HasSyncedCatchUp() }

// MayLackAddresses reports whether nothing is decided, and a peer has a later epoch, which can have changed its address.
func (e *Engine) MayLackAddresses() bool {
	return e.schedule.IsStalled() && (e.transfer.HasNewerPeer() || e.transfer.IsFetching)
}

// explainDiskWait returns why nothing is decided although a majority of the acceptors answers.
func (e *Engine) explainDiskWait() string {
	if err := e.transfer.CheckResume(); err != nil {
		return "nothing is decided, because " + err.Error()
	}
	if epoch := e.epochs.GetUnavailableEpoch(); epoch != 0 {
		return fmt.Sprintf("nothing is decided, because a controller has announced epoch %d, and no running one holds its configuration. "+
			"Start one that does. If none can be started, `gridpact resume` continues without its data", epoch)
	}
	if description := e.transfer.DescribeNewerPeer(); description != "" {
		return "nothing is decided, because " + description
	}
	if e.log.HasClusterRun() {
		return reasonWaitingForDisks
	}
	return reasonFirstStart
}

// explainFutureState returns why no state can be continued under the present clocks, or "".
func (e *Engine) explainFutureState() string {
	if lead := e.transfer.GetNewestStateSlot().GetStart() - e.ctx.Now; lead > time.Second {
		return fmt.Sprintf("nothing is decided, because too few acceptors have a current disk, and the newest stored state is %v ahead of the clock. "+
			"Set the clocks; if they are right, stop all controllers and repair them with gridpact rewind", lead.Round(time.Second))
	}
	return ""
}

func (e *Engine) submitResume() (commandID uint64, err error) {
	if !e.clock.IsWaitingForDisks() && !e.isStalledInTermChange() {
		return 0, fmt.Errorf("%w: controller %d does not report that the cluster waits for acceptors with current disks; see its status", model.ErrRefused, e.ctx.ID)
	}
	if reason := e.explainFutureState(); reason != "" {
		return 0, fmt.Errorf("%w: %s", model.ErrRefused, reason)
	}
	if err := e.transfer.CheckResume(); err != nil {
		return 0, fmt.Errorf("%w: %w", model.ErrRefused, err)
	}
	e.isResumePending = true
	e.transfer.SubmitResume()
	return resumeCommandID, nil
}
