package node

import (
	"cmp"
	"context"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var _ backend.Backend = (*Node)(nil)

// GetConfiguration implements backend.Backend.
func (n *Node) GetConfiguration() *backend.Configuration { return n.configuration.Load() }

// GetAuditLog implements backend.Backend.
func (n *Node) GetAuditLog() *auditlog.Log { return n.auditLog }

// GetSourceMap implements backend.Backend.
func (n *Node) GetSourceMap() *sourcemap.Map { return n.options.Sources }

// ObserveEvents implements backend.Backend.
func (n *Node) ObserveEvents(observe func(*model.Event)) (stop func()) {
	return n.hub.ObserveEvents(observe)
}

// GetStatus implements backend.Backend.
func (n *Node) GetStatus(context.Context) (status model.Status, err error) {
	err = n.callEngine(func(now model.Instant) {
		n.engine.ObserveClock(now, &n.output)
		// The counters already include the datagrams that this call has queued.
		n.applyOutput(now)
		status = n.engine.GetStatus(now)
		status.ReadAt = now.Wall
		status.Counters.ConflictingDecisions += n.storedConflictCount.Load()
		status.AbsentSites = n.absentSites.ListSites()
		status.UnnamedSiteCount = n.countUnnamedSites(status.Output.Slot)
		n.addHostStatus(now, &status)
	})
	return status, err
}

// GetOutput implements backend.Backend.
func (n *Node) GetOutput(context.Context) (backend.Output, error) {
	var actuation model.Actuation
	var readAt time.Duration
	err := n.callEngine(func(now model.Instant) {
		n.engine.ObserveClock(now, &n.output)
		actuation, readAt = n.engine.GetOutput(now), now.Wall
	})
	return n.GetConfiguration().NewOutput(actuation, readAt), err
}

// GetRecord implements backend.Backend. It reads the disk without holding the mutex.
func (n *Node) GetRecord(ctx context.Context, slot model.Slot) (record model.SlotRecord, found bool, err error) {
	err = n.callEngine(func(model.Instant) { record, found = n.engine.GetRecentRecord(slot) })
	if err == nil && !found {
		record, found = n.store.GetRecord(slot)
	}
	if found {
		err = n.waitUntilSynced(ctx, slot)
	}
	return record, found, err
}

// resolveSource requires the mutex.
func (n *Node) resolveSource(now model.Instant, client model.Source) (model.Source, error) {
	return n.options.Sources.ResolveSource(client, model.GetSlot(now.Wall), n.engine.HasEndedRequest)
}

// SetProposal implements backend.Backend.
func (n *Node) SetProposal(_ context.Context, request model.ProposalRequest) (first, last model.Slot, confirmation backend.Confirmation, err error) {
	// The audit log recognizes a repetition by an equal request.
	delay := request.Delay
	request.Delay = 0
	stopError := n.callEngine(func(now model.Instant) {
		if request.Source, err = n.resolveSource(now, request.Source); err == nil {
			delayed := request
			delayed.Delay = n.stalls.extendDelay(now.Monotonic, delay)
			first, last, err = n.engine.SetProposal(now, delayed, &n.output)
		}
		n.auditLog.ForgetEndedRequest(request.Source, n.engine.HasEndedRequest)
		if isRecorded := n.auditLog.RecordProposal(n.engine.GetProtocolTime(now), request, first, err); err == nil {
			n.options.Sources.ObserveWrite(request, first)
			confirmation = n.trackWrite(now, request, first, isRecorded)
		}
	})
	return first, last, confirmation, cmp.Or(stopError, err)
}

// WithdrawProposal implements backend.Backend.
func (n *Node) WithdrawProposal(_ context.Context, source model.Source) (last model.Slot, confirmation backend.Confirmation, err error) {
	stopError := n.callEngine(func(now model.Instant) {
		if source, err = n.resolveSource(now, source); err == nil {
			last, err = n.engine.WithdrawProposal(now, source, &n.output)
		}
		if err != nil {
			n.auditLog.RecordRefusedWithdrawal(n.engine.GetProtocolTime(now), source, err)
			return
		}
		request := model.ProposalRequest{Source: source}
		n.options.Sources.ObserveWrite(request, last+1)
		confirmation = n.trackWrite(now, request, last+1, n.auditLog.RecordWithdrawal(n.engine.GetProtocolTime(now), source, last))
	})
	return last, confirmation, cmp.Or(stopError, err)
}

// runAuditLog syncs when the history does, which is in the part of a slot without votes.
func (n *Node) runAuditLog(ctx context.Context) {
	// The last sync must follow the last engine call.
	stopped, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		n.stopLoop()
		cancel()
	})
	defer n.hub.ObserveEvents(n.copyAppliedCommand)()
	defer n.hub.ObserveEvents(n.auditFeederEvent)()
	defer n.hub.ObserveEvents(n.newLevelAuditor())()
	n.auditLog.Run(stopped, getHistorySyncOffset(n.options.ID))
}
