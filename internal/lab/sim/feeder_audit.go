package sim

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/feederaudit"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// feederAudit holds the state of auditFeeders.
type feederAudit struct {
	auditor feederaudit.Auditor
	sample  feederaudit.Sample
}

// auditFeeders compares the output and the fleet's totals with the equipment. It runs once in each slot, between windows.
func (s *simulation) auditFeeders() {
	if len(s.cluster.Policy.Feeders) == 0 {
		return
	}
	sample := &s.feeders.sample
	*sample = feederaudit.Sample{At: s.mainShard.now, Policy: sample.Policy, Feeders: sample.Feeders[:0], Sites: sample.Sites[:0]}
	if sample.Policy == nil {
		sample.Policy = &s.cluster.Policy
	}
	for id := range s.controllers {
		sample.Sites = append(sample.Sites, s.sampleController(&s.controllers[id], sample))
	}
	for id := range s.controllers {
		s.controllers[id].sampleFeeders(sample)
	}
	if problem := s.feeders.auditor.CheckSample(sample); problem != "" {
		s.mainShard.failRun("feeders: %s", problem)
	}
}

// sampleController also gives sample the controller's output and totals, if they are the best so far.
func (s *simulation) sampleController(host *controller, sample *feederaudit.Sample) feederaudit.Site {
	site := feederaudit.Site{IsGatewaySilent: host.substation.isGatewaySilent, DiskLossAt: host.substation.diskLossAt}
	if !host.canAnswer() {
		return site
	}
	site.IsRunning = true
	engine, implied := host.process.engine, &host.process.impliedStatus
	if totals := engine.GetFeederTotals(); totals.Slot > sample.Totals.Slot {
		sample.Totals = totals
	}
	site.IsPresent = implied.reported.Armed && host.clock.getInstant(sample.At).Monotonic < implied.liveUntil
	if site.IsPresent && implied.reported.Valid && !sample.HasOutput {
		sample.HasOutput, sample.OutputKilowatts = true, int64(implied.outputKilowatts)
		sample.Policy = &engine.GetConfiguration().Cluster.Policy
		sample.ActionDelay = model.SlotDuration * time.Duration(engine.GetStatus(host.clock.getInstant(sample.At)).ActionDelay)
	}
	return site
}

func (c *controller) sampleFeeders(sample *feederaudit.Sample) {
	table := sample.Policy.Feeders
	row, end := table.FindSite(c.id)
	for _, state := range c.substation.Feeders {
		feeder := feederaudit.Feeder{Feeder: state, IsInhibited: c.substation.operator.isInhibited(state.Point) || c.substation.operator.isRepairDue}
		// A change of the table keeps the rows of a site, or deletes all of them.
		if feeder.Priority = model.PriorityExempt; row < end {
			feeder.Priority = table[row].Priority
			row++
		}
		if c.process != nil {
			feeder.Command = c.process.commands[state.Point]
		}
		sample.Feeders = append(sample.Feeders, feeder)
	}
}
