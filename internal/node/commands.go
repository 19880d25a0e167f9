package node

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/replytimeout"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const outputPollInterval = 20 * time.Millisecond

// ExecuteCommand implements backend.Backend. It waits for the decision even after ctx has ended, to record the outcome.
func (n *Node) ExecuteCommand(ctx context.Context, command model.Command) (slot model.Slot, err error) {
	if coveringSlot := n.findRaiseInForce(ctx, &command); coveringSlot != 0 {
		return coveringSlot, nil
	}
	// The other commands must work while the cluster is disarmed, to end what it would otherwise apply later.
	isOrder, isTest := command.Kind == model.CommandOrder, command.Kind == model.CommandTest
	// Only a controller that reports the wait can resume, and that need not be a command site.
	// The engine checks a raise against the sites of its group.
	if command.Kind != model.CommandResume && command.Kind != model.CommandGroupRaise {
		err = n.GetConfiguration().Content.CheckCommandSite(n.options.ID)
	}
	shedsGroupsNow := n.shedsGroupsNow(&command)
	if err == nil && (isOrder || isTest || shedsGroupsNow) &&
		!n.waitForOutput(ctx, replytimeout.Arming, func(output backend.Output) bool { return output.Armed }) {
		status, _ := n.GetStatus(ctx)
		err = fmt.Errorf("%w: it is not armed, so the order would shed nothing now: %s", model.ErrUndeliverable, status.Reason)
	}
	audited := n.GetConfiguration().NewAuditedCommand(command)
	var pending backend.PendingCommand
	var commandID uint64
	stopError := n.callEngine(func(now model.Instant) {
		if err == nil {
			commandID, err = n.engine.SubmitCommand(now, command, &n.output)
		}
		if err == nil {
			pending = n.hub.TrackCommand(commandID)
		}
		n.auditLog.RecordSubmission(n.engine.GetProtocolTime(now), audited, err)
	})
	if err := cmp.Or(stopError, err); err != nil {
		return 0, err
	}
	stopWatching := context.AfterFunc(ctx, func() { _ = n.callEngine(func(model.Instant) { n.engine.CancelCommand(commandID) }) })
	slot, err = pending.WaitForDecision(n.getDecisionTimeout(command.Kind))
	stopWatching()
	// A short order can begin and end during waitForOutputSlot, so the output is polled concurrently.
	var orderWait sync.WaitGroup
	var orderError error
	if decidedSlot := slot; err == nil && isTest {
		orderError = n.waitForTestMark(ctx, decidedSlot)
	} else if err == nil && command.Kind.IsForGroups() {
		audited.DecidedSlot = decidedSlot
		// A master's raise is confirmed by its decision, like its proposal, so that the same response timeout suffices.
		if command.Source.Interface == model.InterfaceHTTP {
			orderError = n.waitForLevels(ctx, decidedSlot, shedsGroupsNow)
		}
	} else if err == nil && command.Kind != model.CommandResume {
		if isOrder {
			orderWait.Go(func() { orderError = n.waitForOrder(ctx, command.Kilowatts, decidedSlot) })
		}
		audited.DecidedSlot, slot = decidedSlot, n.waitForOutputSlot(context.WithoutCancel(ctx), decidedSlot, isOrder)
	}
	// A stopped controller writes no more entries.
	_ = n.callEngine(func(now model.Instant) {
		n.auditLog.RecordCompletion(n.engine.GetProtocolTime(now), audited, slot, err)
	})
	orderWait.Wait()
	n.waitForAuditSync(ctx)
	return slot, cmp.Or(err, orderError)
}

func (n *Node) getDecisionTimeout(kind model.CommandKind) time.Duration {
	if kind == model.CommandResume {
		return replytimeout.GetResume(&n.GetConfiguration().Cluster, n.getActionDelay())
	}
	return replytimeout.GetDecision(kind, n.getActionDelay())
}

// getActionDelay returns 0 once the controller has stopped.
func (n *Node) getActionDelay() (actionDelay int) {
	_ = n.callEngine(func(model.Instant) { actionDelay = n.engine.GetActionDelay() })
	return actionDelay
}

// waitForEffect is waitForEngine with the timeout for the longest action delay during the wait.
func (n *Node) waitForEffect(ctx context.Context, isMet func(now model.Instant) bool) (wasMet bool) {
	start, actionDelay := time.Now(), 0
	n.waitForEngine(ctx, model.Never, func(now model.Instant) bool {
		wasMet, actionDelay = isMet(now), max(actionDelay, n.engine.GetActionDelay())
		return wasMet || time.Since(start) > replytimeout.GetEffect(actionDelay)
	})
	return wasMet
}

// waitForOutputSlot returns the first slot whose output reflects the command that decidedSlot has decided, or
// decidedSlot if there is none yet. Only an order waits for that while the controller is disarmed.
func (n *Node) waitForOutputSlot(ctx context.Context, decidedSlot model.Slot, isOrder bool) model.Slot {
	var outputSlot model.Slot
	n.waitForEffect(ctx, func(now model.Instant) (isFinal bool) {
		outputSlot, isFinal = n.engine.FindOutputSlot(decidedSlot)
		return isFinal || outputSlot == 0 && !isOrder && !n.engine.GetOutput(now).Armed
	})
	return cmp.Or(outputSlot, decidedSlot)
}

func (n *Node) waitForAuditSync(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, replytimeout.AuditSync)
	defer cancel()
	n.auditLog.WaitForCommandSync(ctx)
}

// waitForOrder returns nil once the output reflects the order of kilowatts that slot decided. The
// order has replaced the previous one in any case, so an error never says that it has had no effect.
func (n *Node) waitForOrder(ctx context.Context, kilowatts uint32, slot model.Slot) error {
	// A slot that leaves the output as it is can be skipped, so the output before it counts too.
	var highestKilowatts uint32
	requiredKilowatts, hasOutput := kilowatts, true
	isApplied := false
	n.waitForEffect(ctx, func(now model.Instant) bool {
		output := n.engine.GetOutput(now)
		highestKilowatts, isApplied = max(highestKilowatts, output.Kilowatts), output.Slot >= slot
		// Holds alone can exceed an additive order, so the output must reach that of a slot with the order.
		if output.Slot >= slot && kilowatts > 0 && n.engine.GetConfiguration().Cluster.Policy.IsOrderAdditive {
			requiredKilowatts, hasOutput = n.engine.FindOrderOutput(kilowatts, slot, output.Slot)
		}
		// The reply says which sites may not shed their shares, so it awaits the mark that names them.
		return isApplied && (n.namedRecord.Slot >= slot || n.countUnnamedSites(output.Slot) == 0)
	})
	switch {
	case !isApplied:
		return fmt.Errorf("%w: slot %d takes effect when the cluster is armed again, unless a release ends the order first", backend.ErrOrderNotApplied, slot)
	case !hasOutput || highestKilowatts < requiredKilowatts:
		return fmt.Errorf("%w here: it replaced the previous order in slot %d, and ended before this controller applied it; other controllers can have applied it", backend.ErrOrderNotApplied, slot)
	default:
		return nil
	}
}

// waitForTestMark returns nil once a certificate shows which sites have the test order that slot decided.
func (n *Node) waitForTestMark(ctx context.Context, slot model.Slot) error {
	if n.waitForEffect(ctx, func(model.Instant) bool {
		record, _ := n.engine.GetRecentRecord(slot)
		return record.KnownDepth > 0
	}) {
		return nil
	}
	return fmt.Errorf("%w: slot %d has decided the test order, but has got no certificate, so an order would not have been applied",
		model.ErrUndeliverable, slot)
}

// waitForOutput reports whether the output satisfies isMet within timeout, and before ctx ends.
func (n *Node) waitForOutput(ctx context.Context, timeout time.Duration, isMet func(backend.Output) bool) bool {
	return n.waitForEngine(ctx, timeout, func(now model.Instant) bool {
		return isMet(n.GetConfiguration().NewOutput(n.engine.GetOutput(now), now.Wall))
	})
}

// waitForEngine reports whether isMet, which runs under the mutex, holds within timeout, and before ctx ends.
func (n *Node) waitForEngine(ctx context.Context, timeout time.Duration, isMet func(now model.Instant) bool) (wasMet bool) {
	for start := time.Now(); ; {
		err := n.callEngine(func(now model.Instant) {
			n.engine.ObserveClock(now, &n.output)
			wasMet = isMet(now)
		})
		if wasMet || err != nil || time.Since(start) > timeout || !timeutil.SleepUnlessDone(ctx, outputPollInterval) {
			return wasMet
		}
	}
}
