package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/feederaudit"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// feederAudit holds the state of auditFeeders.
type feederAudit struct {
	auditor feederaudit.Auditor
	sample  feederaudit.Sample
	// appliedSlot is the newest slot of any sample, and cluster was in force when it was applied.
	appliedSlot model.Slot
	cluster     *model.Cluster
}

// auditFeeders compares the outputs, the commands and the totals with the equipment. It also rewires the
// substations when a new table is in force. It runs once in each slot, between windows.
func (s *simulation) auditFeeders() {
	if len(s.cluster.Policy.Feeders) == 0 {
		return
	}
	audit, sample := &s.feeders, &s.feeders.sample
	if sample.Sites == nil {
		audit.auditor.CountsAbsentSites = s.scenario.Feeders.CountsAbsentSites
		sample.Sites = make([]feederaudit.Site, len(s.controllers))
	}
	previous := audit.cluster
	*sample = feederaudit.Sample{At: s.mainShard.now, Sites: sample.Sites, Applied: s.collectAppliedSlots()}
	sample.Policy, sample.ResetAt = &audit.cluster.Policy, s.inhibitOperator.resetAt
	hasNewTable := audit.cluster != previous && !slices.Equal(sample.Policy.Feeders, previous.Policy.Feeders)
	if hasNewTable {
		s.moveInhibits(sample.Policy.Feeders)
	}
	for id := range s.controllers {
		host := &s.controllers[id]
		if hasNewTable {
			host.shard.rewireSubstation(host, sample.Policy.Feeders)
		}
		audit.sampleController(host)
		host.sampleFeeders(&sample.Sites[id])
	}
	problem := audit.auditor.CheckSample(sample)
	if problem != "" {
		s.mainShard.failRun("feeders: %s", problem)
	}
}

// collectAppliedSlots returns the new slots that any controller has applied, in ascending order.
func (s *simulation) collectAppliedSlots() (slots []feederaudit.AppliedSlot) {
	audit, previousSlot := &s.feeders, s.feeders.appliedSlot
	for id := range s.controllers {
		site := &s.controllers[id].substation
		for _, applied := range site.appliedSlots {
			if applied.Slot > previousSlot && !slices.Contains(slots, applied) {
				slots = append(slots, applied)
			}
			if applied.Slot > audit.appliedSlot {
				audit.appliedSlot, audit.cluster = applied.Slot, site.appliedCluster
			}
		}
		site.appliedSlots = site.appliedSlots[:0]
	}
	slices.SortFunc(slots, func(a, b feederaudit.AppliedSlot) int { return cmp.Compare(a.Slot, b.Slot) })
	return slots
}

// sampleController also gives the sample the controller's action delay and totals, if they are the best so far.
func (a *feederAudit) sampleController(host *controller) {
	sample, site := &a.sample, &host.substation
	status, knowledge := &sample.Sites[host.id].SiteStatus, site.inhibits.reported.Knowledge
	*status = feederaudit.SiteStatus{
		IsRunning: host.canAnswer(), IsRemoved: !a.cluster.IsMember(host.id), HasGatewayOutage: site.hasOutage(),
		StartedAt: site.startedAt, DiskLossAt: site.diskLossAt, IsDiskLossHidden: site.isDiskLossHidden,
		LacksInhibits: knowledge == model.InhibitsLost, AwaitsInhibits: knowledge == model.InhibitsUnread,
	}
	sample.ReleaseSlot = max(sample.ReleaseSlot, site.releaseSlot)
	if !host.canAnswer() {
		return
	}
	engine, implied, now := host.process.engine, &host.process.impliedStatus, host.clock.getInstant(sample.At)
	totals := engine.GetFeederTotals()
	if totals.Slot > sample.Totals.Slot {
		sample.Totals = totals
	}
	status.IsPresent = implied.reported.Armed && now.Monotonic < implied.liveUntil && !status.IsRemoved
	if status.IsPresent && implied.reported.Valid && !sample.HasOutput {
		sample.HasOutput, sample.ActionDelay = true, model.SlotDuration*time.Duration(engine.GetStatus(now).ActionDelay)
	}
}

func (c *controller) sampleFeeders(sampled *feederaudit.Site) {
	site, operator := &c.substation, &c.shard.inhibitOperator
	sampled.Feeders = sampled.Feeders[:0]
	for index := range site.Feeders {
		state := &site.Feeders[index]
		feeder := feederaudit.Feeder{
			Feeder:       *state,
			ResponseTime: site.GetResponseTime(state),
			MayBeInhibited: operator.mayBeInhibited(state.Feeder) ||
				site.inhibits.reported.Knowledge != model.InhibitsKnown,
			InhibitConfirmedAt: operator.getConfirmationTime(state.Feeder),
		}
		if c.process != nil {
			feeder.Command, feeder.CommandAt = c.process.commands[state.Point], c.process.commandTimes[state.Point]
		}
		sampled.Feeders = append(sampled.Feeders, feeder)
	}
}
