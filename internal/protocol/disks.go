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
		"If it has run before, first start or reconnect the controllers that have its data, or it would start again from 0 kW"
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

// explainDiskWait returns why nothing is decided although a majority of the acceptors answers.
func (e *Engine) explainDiskWait() string {
	if err := e.transfer.CheckResume(); err != nil {
		return "nothing is decided, because " + err.Error()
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
