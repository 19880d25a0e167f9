package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/replytimeout"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxAuditedInhibits bounds inhibitRecord.audited. Beyond it, repetitions are audited again.
const maxAuditedInhibits = 4096

const inhibitRemedy = "Inhibit the feeders again, and then run `gridpact inhibit off --confirm-lost`"

var errInhibitsLost = fmt.Errorf("%w: the site has lost inhibits of its feeders. %s", model.ErrRefused, inhibitRemedy)

var errInhibitNotReplicated = fmt.Errorf("%w: the inhibit is in force and stored, but too few other sites have confirmed it, "+
	"so the loss of this disk could end it; repeat the command", backend.ErrOutcomeUnknown)

// inhibitSave is one write of the file. waitForResult can be called repeatedly.
type inhibitSave struct {
	encoded       []byte
	waitForResult func() error
	hasFailed     atomic.Bool
}

type inhibitAuditKey struct {
	source     model.Source
	feederName string
}

type inhibitOutcome struct{ isOn, isConfirmed bool }

// inhibitRecord holds the site's inhibits, and their saves and audit entries in progress. Node.mutex guards it.
type inhibitRecord struct {
	inhibitState
	loadError     error
	lastSave      *inhibitSave
	saves, audits saveQueue
	setTimes      inhibitTimes
	// comparedConfiguration is the newest one that detectInheritance has seen, or nil.
	comparedConfiguration *backend.Configuration
	// audited has the last entry of each source for each feeder. Only the functions in audits use it.
	audited map[inhibitAuditKey]inhibitOutcome
}

// loadInhibits follows NewEngine. It inhibits the whole site if the file is unreadable.
func (n *Node) loadInhibits(mayLackInhibits, isUpgrade bool) {
	record := &n.inhibits
	encoded, err := n.store.LoadInhibits()
	if err == nil && encoded != nil {
		err = json.Unmarshal(encoded, &record.inhibitState)
	}
	if record.loadError = err; err != nil {
		record.inhibitState = inhibitState{LostDigest: unreadableDigest}
	}
	record.IsUnverified = record.IsUnverified || mayLackInhibits || err != nil
	// IDs ascend, so a site that was added again has a higher one than before.
	precedesSite := func(id model.NodeID) bool { return id < n.options.ID }
	record.FollowsRemoval = record.FollowsRemoval || mayLackInhibits && slices.ContainsFunc(n.options.Start.Content.Cluster.Removed, precedesSite)
	stamps := n.engine.GetInhibitStamps()
	if stamps.Restore(record.Stamps, !record.IsUnverified); isUpgrade {
		stamps.MarkUnstamped()
	}
	// A new directory lacks all earlier epochs, and must compare them. The stamp does not show whether the site has run in them.
	switch start := n.options.Start.Content; {
	case len(start.Cluster.Removed) == 0:
	case isUpgrade:
		record.InheritanceEpoch = n.engine.GetConfiguration().Epoch
	case encoded == nil && !n.engine.GetConfiguration().IsCommitted && start.Epoch > 1:
		if first, end := start.Cluster.Policy.Feeders.FindSite(n.options.ID); first < end {
			record.GapStartEpoch, record.GapEndEpoch = 1, start.Epoch
		}
	}
}

func (n *Node) appendInhibitProblem(problems []model.HostProblem) []model.HostProblem {
	var reason string
	switch record := &n.inhibits; {
	case record.LostDigest != 0 && record.loadError != nil:
		reason = fmt.Sprintf("the whole site is inhibited, because its stored inhibits are unreadable: %v", record.loadError)
	case record.LostDigest == model.RemovedSiteDigest:
		reason = "the whole site is inhibited, because it is new or has new feeders, and can have the breakers of a removed site that had inhibits"
	case record.LostDigest == model.UnstampedDigest:
		reason = "the whole site is inhibited, because its data directory is new or a copy, and can lack inhibits from before the upgrade"
	case record.LostDigest != 0:
		reason = "the whole site is inhibited, because it had inhibits that its data directory lacks"
	case record.GapEndEpoch != 0:
		reason = fmt.Sprintf("the whole site is inhibited until it has fetched epochs %d to %d, which can have given it the breakers of a removed site",
			record.GapStartEpoch, record.GapEndEpoch)
	case n.engine.GetInhibitStamps().NeedsConfirmation():
		reason = "the site commands no breaker until its witnesses and the acceptors answer, because its data directory is new or a copy, and can lack inhibits"
	default:
		return problems
	}
	return append(problems, model.HostProblem{Kind: model.HostProblemInhibits, Reason: reason + ". " + inhibitRemedy})
}

func (n *Node) listOwnFeeders() []backend.Feeder {
	return n.GetConfiguration().ListFeeders(n.options.ID, nil)
}

// updateInhibits gives the inhibits the names and points of the configuration in force.
func (n *Node) updateInhibits(now model.Instant) {
	record := &n.inhibits
	hadGap := record.GapEndEpoch != 0
	n.detectInheritance()
	if record.FollowsRemoval = record.IsUnverified && record.FollowsRemoval; record.FollowsRemoval {
		n.engine.GetInhibitStamps().RequireStamp()
	}
	if record.getFeederInhibits().Digest != 0 || len(record.Feeders) > 0 {
		record.adoptTable(n.listOwnFeeders())
		n.applyInhibits(now)
	} else if hadGap || record.IsUnverified || record.InheritanceEpoch != 0 || len(n.engine.GetInhibitStamps().List()) > 0 {
		n.applyInhibits(now)
	}
}

// detectInheritance inhibits the site if it can have the breakers of a removed one. It compares all held epochs, because
// catch-up can add an earlier one, and a crash can follow the write of an epoch and precede that of the inhibits.
func (n *Node) detectInheritance() {
	record, current := &n.inhibits, n.GetConfiguration()
	epochs := append(slices.Clone(current.Epochs), cmp.Or(record.comparedConfiguration, current), current)
	slices.SortStableFunc(epochs, func(a, b *backend.Configuration) int { return cmp.Compare(a.Record.Epoch, b.Record.Epoch) })
	lastCompared := record.comparedConfiguration
	record.comparedConfiguration = current
	comparedEpoch := record.GapStartEpoch
	for index, next := range epochs[1:] {
		previous, epoch := epochs[index], next.Record.Epoch
		hasGap := epoch > previous.Record.Epoch+1
		if !hasGap && previous.Record.Epoch == comparedEpoch {
			comparedEpoch = epoch
		}
		if epoch <= max(previous.Record.Epoch, record.InheritanceEpoch) {
			continue
		}
		switch mayInherit := config.MayInheritFeeders(n.options.ID, previous.Content, next.Content); {
		case mayInherit && (!hasGap || len(n.listOwnFeeders()) == 0):
			record.InheritanceEpoch, record.IsInheritancePending = epoch, true
		case !hasGap || !mayInherit && !config.MayInheritInGap(n.options.ID, previous.Content, next.Content):
		// A gap is recorded while its end is recent. An older one can consist of compared epochs that the start has not loaded.
		case current.Record.Epoch-epoch < model.MinRecentEpochs/2:
			record.GapStartEpoch, record.GapEndEpoch = min(cmp.Or(record.GapStartEpoch, epoch), previous.Record.Epoch), max(record.GapEndEpoch, epoch)
			comparedEpoch = min(comparedEpoch, record.GapStartEpoch)
		}
	}
	if comparedEpoch >= record.GapEndEpoch {
		record.GapStartEpoch, record.GapEndEpoch = 0, 0
	}
	if record.IsInheritancePending && len(n.listOwnFeeders()) > 0 {
		record.IsInheritancePending, record.LostDigest = false, model.RemovedSiteDigest
	}
	// The confirmation that ends an inhibit of the whole site covers all its feeders. A gap can also end without one.
	if record.GapEndEpoch == 0 && record.LostDigest != model.RemovedSiteDigest {
		n.detectLateMove(epochs, lastCompared)
	}
}

// detectLateMove inhibits the site's new feeders if they can be those of a removed site whose rows an earlier table has dropped.
// epochs is ascending. lastCompared is the configuration in force at the previous call, or nil.
func (n *Node) detectLateMove(epochs []*backend.Configuration, lastCompared *backend.Configuration) {
	record, current := &n.inhibits, n.GetConfiguration()
	history := current.GetFeederHistory()
	for index, next := range epochs[1:] {
		previous, removedSites := epochs[index], next.Cluster.Removed
		if previous.Record.Epoch < record.InheritanceEpoch || previous.Record.Epoch == next.Record.Epoch {
			continue
		}
		// The feeder can precede a removal in a gap.
		if next.Record.Epoch > previous.Record.Epoch+1 {
			removedSites = previous.Cluster.Removed
		}
		// A start loads fewer epochs, so an unknown result counts only for a change that this process has not compared yet.
		isPossible, isUnknown := history.CheckLateMove(n.options.ID, previous.Content, next.Content, removedSites)
		if isPossible || isUnknown && lastCompared != nil && next.Record.Epoch > lastCompared.Record.Epoch {
			record.inhibitNewNames(previous.ListFeeders(n.options.ID, nil), n.listOwnFeeders())
			record.InheritanceEpoch = current.Record.Epoch
			n.logger.Warn("the new feeders are inhibited, because they can be those of a removed site; end each inhibit with `gridpact inhibit off --feeder`",
				"epoch", next.Record.Epoch)
		}
	}
}

// followInhibitStamps must precede the other effects of an engine call.
func (n *Node) followInhibitStamps(now model.Instant) {
	if n.output.HasNewInhibitStamps {
		// Only an operator's confirmation ends RemovedSiteDigest, whereas the same inhibits end another digest.
		if digest := n.engine.GetInhibitStamps().TakeLostDigest(); digest != 0 && n.inhibits.LostDigest != model.RemovedSiteDigest {
			n.inhibits.LostDigest = digest
		}
		n.applyInhibits(now)
	}
}

// applyInhibits changes the engine first, so that no disk delays an inhibit.
func (n *Node) applyInhibits(now model.Instant) {
	n.engine.SetFeederInhibits(now, n.inhibits.getFeederInhibits(), &n.output)
	stamps := n.engine.GetInhibitStamps()
	n.inhibits.Stamps, n.inhibits.IsUnverified = stamps.List(), !stamps.IsKnown()
	encoded, _ := json.Marshal(n.inhibits.inhibitState) // Its types cannot fail.
	if last := n.inhibits.lastSave; last == nil || last.hasFailed.Load() || !bytes.Equal(encoded, last.encoded) {
		n.queueInhibitSave(encoded)
	}
}

func (n *Node) retryInhibitSave() {
	if last := n.inhibits.lastSave; last != nil && last.hasFailed.Load() {
		n.queueInhibitSave(last.encoded)
	}
}

func (n *Node) queueInhibitSave(encoded []byte) {
	save := &inhibitSave{encoded: encoded}
	result := n.inhibits.saves.queueSave(func() error {
		err := n.store.SaveInhibits(encoded)
		save.hasFailed.Store(err != nil)
		return err
	})
	save.waitForResult, n.inhibits.lastSave = sync.OnceValue(func() error { return <-result }), save
}

// StartInhibit implements backend.FeederBackend.
func (n *Node) StartInhibit(ctx context.Context, change backend.Inhibit, source model.Source) (confirmation backend.Confirmation, err error) {
	stopError := n.callEngine(func(now model.Instant) {
		record := &n.inhibits
		if err = record.setTimes.admitChange(change); err != nil {
			return
		}
		key, previousDigest := inhibitAuditKey{source: source}, record.getFeederInhibits().Digest
		if key.feederName, err = record.applyChange(n.listOwnFeeders(), change); err != nil {
			return
		}
		if change.ConfirmsLoss {
			n.engine.GetInhibitStamps().ConfirmInhibits()
			// The confirmation covers the earlier epochs that catch-up has yet to fetch.
			if len(n.listOwnFeeders()) > 0 {
				record.InheritanceEpoch = n.GetConfiguration().Record.Epoch
			}
		}
		n.applyInhibits(now)
		confirmation = n.confirmInhibit(ctx, key, change.IsOn, record.getFeederInhibits().Digest != previousDigest || change.ConfirmsLoss)
	})
	return confirmation, cmp.Or(stopError, err)
}

// confirmInhibit requires the mutex, which gives the audit entries the order of the changes.
func (n *Node) confirmInhibit(ctx context.Context, key inhibitAuditKey, isOn, hasChanged bool) backend.Confirmation {
	save, outcome, confirmation := n.inhibits.lastSave, make(chan error, 1), make(chan error, 1)
	audited := n.inhibits.audits.queueSave(func() error {
		err := <-outcome
		n.auditInhibit(key, isOn, hasChanged, err)
		return err
	})
	go func() {
		outcome <- n.waitForInhibit(context.WithoutCancel(ctx), save, isOn)
		err := <-audited
		n.waitForAuditSync(ctx)
		confirmation <- err
	}()
	return confirmation
}

// waitForInhibit needs no witness for the end of an inhibit, because losing that commands no breaker.
func (n *Node) waitForInhibit(ctx context.Context, save *inhibitSave, isOn bool) error {
	saveResult := make(chan error, 1)
	go func() { saveResult <- save.waitForResult() }()
	if err := waitForSave(saveResult); err != nil {
		return fmt.Errorf("%w: the change is in force, but a restart can revert it; repeat the command: %w", backend.ErrOutcomeUnknown, err)
	}
	isReplicated := func(model.Instant) bool { return n.engine.GetInhibitStamps().IsReplicated() }
	if isOn && !n.waitForEngine(ctx, replytimeout.GetConfirmation(n.getActionDelay()), isReplicated) {
		return errInhibitNotReplicated
	}
	return nil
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
