package node

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/replytimeout"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// The engine holds the inhibits. This file passes the operators' commands to it, waits for their outcomes,
// and audits them.

const (
	// maxAuditedInhibits bounds inhibitRecord.audited. Beyond it, repetitions are audited again.
	maxAuditedInhibits = 4096
	// registerFetchTimeout is how long the check of a new feeder table waits for the register of inhibits.
	registerFetchTimeout = 8 * time.Second
)

const (
	reasonInhibitsLost = "the site or some of its feeders count as inhibited, because their inhibits can be lost: " +
		"the cluster's register was reset by a resume, a restore, a rewind or an upgrade, " +
		"and this data directory does not have them either. " +
		"Inhibit the feeders again, and then run `gridpact inhibit off --confirm-lost`"
	reasonInhibitsUnread = "the site commands no breaker, because no acceptor has told it its inhibits yet. " +
		"Check that it reaches the acceptors, and that their disks work"
)

type inhibitAuditKey struct {
	source     model.Source
	feederName string
}

type inhibitOutcome struct{ isOn, isConfirmed bool }

// inhibitRecord holds the origins and the audit entries of the site's inhibits. Node.mutex guards it.
type inhibitRecord struct {
	audits   saveQueue
	setTimes inhibitTimes
	// audited has the last entry of each source for each feeder. Only the functions in audits use it.
	audited map[inhibitAuditKey]inhibitOutcome
}

// describeInhibitProblem returns why the site withholds commands that no operator has inhibited, or "".
func (n *Node) describeInhibitProblem() string {
	switch {
	case n.engine.GetInhibits().Knowledge == model.InhibitsLost:
		return reasonInhibitsLost
	case n.engine.IsInhibitReadOverdue():
		return reasonInhibitsUnread
	default:
		return ""
	}
}

func (n *Node) appendInhibitProblem(problems []model.HostProblem) []model.HostProblem {
	if reason := n.describeInhibitProblem(); reason != "" {
		return append(problems, model.HostProblem{Kind: model.HostProblemInhibits, Reason: reason})
	}
	return problems
}

// StartInhibit implements backend.FeederBackend.
func (n *Node) StartInhibit(ctx context.Context, change backend.Inhibit, source model.Source) (confirmation backend.Confirmation, err error) {
	stopError := n.callEngine(func(now model.Instant) {
		if err = n.inhibits.setTimes.admitChange(change); err != nil {
			return
		}
		var ticket model.InhibitTicket
		previous := n.engine.GetInhibits()
		command := model.InhibitChange{IsForSite: change.IsForSite, Point: change.Point, IsOn: change.IsOn,
			ConfirmsLoss: change.ConfirmsLoss}
		if ticket, err = n.engine.SetInhibit(now, command, &n.output); err != nil {
			return
		}
		key := inhibitAuditKey{source: source}
		if !change.IsForSite {
			key.feederName = n.findFeederName(change.Point)
		}
		hasChanged := !reflect.DeepEqual(n.engine.GetInhibits(), previous)
		confirmation = n.confirmInhibit(ctx, ticket, key, change.IsOn, hasChanged)
	})
	return confirmation, cmp.Or(stopError, err)
}

// confirmInhibit requires the mutex, which gives the audit entries the order of the changes.
func (n *Node) confirmInhibit(
	ctx context.Context, ticket model.InhibitTicket, key inhibitAuditKey, isOn, hasChanged bool,
) backend.Confirmation {
	outcome, confirmation := make(chan error, 1), make(chan error, 1)
	audited := n.inhibits.audits.queueSave(func() error {
		err := <-outcome
		n.auditInhibit(key, isOn, hasChanged, err)
		return err
	})
	go func() {
		outcome <- n.waitForInhibit(context.WithoutCancel(ctx), ticket)
		err := <-audited
		n.waitForAuditSync(ctx)
		confirmation <- err
	}()
	return confirmation
}

func (n *Node) waitForInhibit(ctx context.Context, ticket model.InhibitTicket) error {
	var outcome model.InhibitOutcome
	var saveError error
	n.waitForEngine(ctx, replytimeout.GetInhibit(n.getActionDelay()), func(model.Instant) bool {
		outcome, saveError = n.engine.GetInhibitOutcome(ticket), n.engineFiles[model.FileInhibits].saveError
		return outcome == model.InhibitConfirmed || outcome == model.InhibitVoided
	})
	switch outcome {
	case model.InhibitConfirmed:
		return nil
	case model.InhibitUnstored:
		return fmt.Errorf("%w: the change is in force, but the disk has not stored it, "+
			"so a restart can revert it; repeat the command: %w",
			backend.ErrOutcomeUnknown, cmp.Or(saveError, errDiskStalled))
	case model.InhibitVoided:
		return fmt.Errorf("%w: the site's feeders have changed meanwhile; repeat the command",
			backend.ErrOutcomeUnknown)
	default:
		return fmt.Errorf("%w: the change is in force and stored, but the cluster has not decided it yet, "+
			"so a restart or the loss of this disk can revert it; repeat the command", backend.ErrOutcomeUnknown)
	}
}

// checkDroppedInhibits refuses a change that drops a feeder which is inhibited or can be, unless it says so.
// The acceptors repeat that check for an inhibit that is confirmed in the meantime.
func (n *Node) checkDroppedInhibits(ctx context.Context, change *model.ConfigurationChange) error {
	current := n.GetConfiguration()
	dropped := register.ListDroppedRows(current.Cluster.Policy.Feeders, change.Cluster.Policy.Feeders)
	if len(dropped) == 0 || change.DropsInhibits {
		return nil
	}
	var protected model.FeederTable
	isKnown := n.waitForEngine(ctx, registerFetchTimeout, func(now model.Instant) (isKnown bool) {
		protected, isKnown = n.engine.ListProtectedFeeders(now, dropped, &n.output)
		return isKnown
	})
	if !isKnown {
		return fmt.Errorf("%w: the change removes feeders, and no acceptor has sent their inhibits in time",
			model.ErrUndeliverable)
	}
	if len(protected) == 0 {
		return nil
	}
	index, _ := slices.BinarySearchFunc(current.Cluster.Policy.Feeders, protected[0], model.CompareFeeders)
	return fmt.Errorf("%w: the change removes feeders that are inhibited or can be "+
		"(%d in all, such as %q of site %s, with the id %s). To move or rename a feeder with its inhibit, "+
		"keep its id. Otherwise end the inhibit first, or add --drop-inhibits",
		model.ErrRefused, len(protected), current.Content.FeederNames[index], current.GetName(protected[0].Site),
		current.Content.GetFeederLabel(index))
}

// auditInhibit omits a source's repetition that has changed nothing, because a cyclic write would displace other commands.
func (n *Node) auditInhibit(key inhibitAuditKey, isOn, hasChanged bool, err error) {
	record, outcome := &n.inhibits, inhibitOutcome{isOn, err == nil}
	if last, found := record.audited[key]; found && last == outcome && !hasChanged {
		return
	}
	if record.audited == nil || len(record.audited) == maxAuditedInhibits {
		record.audited = map[inhibitAuditKey]inhibitOutcome{}
	}
	record.audited[key] = outcome
	n.auditLog.RecordInhibit(n.readProtocolTime(), key.source, key.feederName, isOn, err)
}
