package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// inhibitRepairDelay is the time until the operator sets lost inhibits again, and confirms the loss of all others.
const inhibitRepairDelay = 2 * time.Second

// inhibitTarget is the feeder with id, wherever it is, or else the whole site.
type inhibitTarget struct {
	id   model.FeederID
	site model.NodeID
}

func compareTargets(a, b inhibitTarget) int {
	return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.site, b.site))
}

// inhibit is one that can be in force, because the operator has not had the confirmation of its end.
type inhibit struct {
	// formerSites lists the sites from which the feeder has inherited it, by a move.
	formerSites []model.NodeID
	// confirmedAt, unless 0, is the time of the confirmation. That covered confirmedIDs, if the target is a site.
	confirmedAt  time.Duration
	confirmedIDs []model.FeederID
	// mustRepeat is set from the report of a loss until the next confirmation.
	mustRepeat bool
	// receiver, unless nil, is the process that has accepted the command isOn, and has not confirmed ticket yet.
	receiver *process
	isOn     bool
	ticket   model.InhibitTicket
}

// inhibitOperator sets the inhibits of the active faults, and ends the others. It repeats a command until that is
// confirmed, and afterwards only if a site reports a loss. It acts once in each slot, between windows.
type inhibitOperator struct {
	inhibits map[inhibitTarget]*inhibit
	// targets holds what each fault has hit at each site when it first applied.
	targets map[siteFault]inhibitTarget
	// rows indexes the table in force.
	rows map[model.FeederID]model.Feeder
	// resetAt is the last "resume", or the last loss of a disk once several sites have had one, or 0. Either can reset
	// the register.
	resetAt time.Duration
	// droppingTables holds the table of each submitted change with DropsInhibits.
	droppingTables []model.FeederTable
}

type siteFault struct {
	site  model.NodeID
	fault *scenario.Fault
}

func newInhibitOperator(table model.FeederTable) inhibitOperator {
	return inhibitOperator{
		inhibits: map[inhibitTarget]*inhibit{}, targets: map[siteFault]inhibitTarget{}, rows: indexRows(table),
	}
}

func indexRows(table model.FeederTable) map[model.FeederID]model.Feeder {
	rows := make(map[model.FeederID]model.Feeder, len(table))
	for _, row := range table {
		rows[row.GetID()] = row
	}
	return rows
}

func (o *inhibitOperator) addInhibit(target inhibitTarget) *inhibit {
	if o.inhibits[target] == nil {
		o.inhibits[target] = &inhibit{}
	}
	return o.inhibits[target]
}

// needsDropOfInhibits reports whether table lacks a feeder that can be inhibited.
func (s *simulation) needsDropOfInhibits(table model.FeederTable) bool {
	operator, rows := &s.inhibitOperator, indexRows(table)
	for id, row := range operator.rows {
		_, isKept := rows[id]
		hasInhibit := operator.inhibits[inhibitTarget{id: id}] != nil ||
			operator.inhibits[inhibitTarget{site: row.Site}] != nil
		if !isKept && (hasInhibit || operator.resetAt != 0) {
			return true
		}
	}
	return false
}

// moveInhibits follows a new table. A feeder that leaves an inhibited site gets an inhibit of its own.
func (s *simulation) moveInhibits(table model.FeederTable) {
	operator := &s.inhibitOperator
	previousRows := operator.rows
	operator.rows = indexRows(table)
	mayDropInhibits := slices.ContainsFunc(operator.droppingTables, func(other model.FeederTable) bool {
		return slices.Equal(other, table)
	})
	for _, id := range slices.Sorted(maps.Keys(previousRows)) {
		previous, target := previousRows[id], inhibitTarget{id: id}
		row, isKept := operator.rows[id]
		confirmedAt := operator.getConfirmationTime(previous)
		switch {
		case !isKept && confirmedAt != 0 && !mayDropInhibits:
			s.mainShard.failRun(
				"feeders: a table has dropped a feeder under a confirmed inhibit; it is point %d of site %d",
				previous.Point, previous.Site)
		case !isKept:
			delete(operator.inhibits, target)
		case row.Site != previous.Site && operator.inhibits[inhibitTarget{site: previous.Site}] != nil:
			inherited := operator.addInhibit(target)
			inherited.formerSites, inherited.confirmedAt = append(inherited.formerSites, previous.Site), confirmedAt
		}
		// The new site can have reported its loss before this move.
		state := operator.inhibits[target]
		if state != nil && s.controllers[row.Site].substation.inhibits.reported.Knowledge == model.InhibitsLost {
			state.mustRepeat = true
		}
	}
}

// getConfirmationTime returns when an inhibit that still applies to row was confirmed, or 0.
func (o *inhibitOperator) getConfirmationTime(row model.Feeder) time.Duration {
	own, site := o.inhibits[inhibitTarget{id: row.GetID()}], o.inhibits[inhibitTarget{site: row.Site}]
	switch {
	case own != nil && own.confirmedAt != 0:
		return own.confirmedAt
	case site != nil && slices.Contains(site.confirmedIDs, row.GetID()):
		return site.confirmedAt
	}
	return 0
}

// operateInhibits also lets the crews close the breakers under the inhibits that ask for that.
func (s *simulation) operateInhibits() {
	if len(s.cluster.Policy.Feeders) == 0 {
		return
	}
	operator, required := &s.inhibitOperator, map[inhibitTarget]bool{}
	operator.resetAt = s.getResetTime()
	for id := range s.controllers {
		host := &s.controllers[id]
		for _, fault := range host.substation.faults {
			target, isFound := operator.resolveFault(host, fault)
			if isFound {
				required[target] = true
				operator.addInhibit(target)
			}
		}
		host.shard.updateCrew(host)
		host.shard.followInhibitStatus(host)
	}
	for _, target := range slices.SortedFunc(maps.Keys(operator.inhibits), compareTargets) {
		isInherited := slices.ContainsFunc(operator.inhibits[target].formerSites, func(site model.NodeID) bool {
			return required[inhibitTarget{site: site}]
		})
		s.operateInhibit(target, required[target] || isInherited)
	}
	for id := range s.controllers {
		host := &s.controllers[id]
		host.shard.confirmLoss(host)
		host.shard.publishInhibits(host)
	}
}

func (s *simulation) getResetTime() time.Duration {
	var lossAt time.Duration
	lossCount := 0
	for id := range s.controllers {
		at := s.controllers[id].substation.diskLossAt
		if at != 0 {
			lossAt = max(lossAt, at)
			lossCount++
		}
	}
	if lossCount < 2 {
		lossAt = 0
	}
	return max(lossAt, s.resumedSlot.GetStart())
}

// resolveFault reports false unless fault is an inhibit whose feeders exist, or have moved away under it.
func (o *inhibitOperator) resolveFault(host *controller, fault *scenario.Fault) (target inhibitTarget, isFound bool) {
	if fault.Action != scenario.ActionInhibit {
		return target, false
	}
	if fault.Point == nil {
		target = inhibitTarget{site: host.id}
		return target, len(host.substation.Feeders) > 0 || o.inhibits[target] != nil
	}
	key, feeder := siteFault{host.id, fault}, host.substation.FindFeeder(uint8(*fault.Point))
	if o.targets[key].id == 0 && feeder != nil {
		o.targets[key] = inhibitTarget{id: feeder.GetID()}
	}
	_, isFound = o.rows[o.targets[key].id]
	return o.targets[key], isFound
}

// operateInhibit takes the outcome of the last command for target, and sends the next one if that is due.
func (s *simulation) operateInhibit(target inhibitTarget, isRequired bool) {
	operator := &s.inhibitOperator
	state, host := operator.inhibits[target], &s.controllers[target.site]
	change := model.InhibitChange{IsForSite: true, IsOn: isRequired}
	if target.id != 0 {
		row := operator.rows[target.id]
		host, change.IsForSite, change.Point = &s.controllers[row.Site], false, row.Point
	}
	if state.receiver != host.process {
		state.receiver = nil
	}
	if !s.canOperateSite(host) {
		return
	}
	if state.receiver != nil && state.isOn == isRequired {
		s.followOutcome(host, target)
		return
	}
	isDone := isRequired && state.confirmedAt != 0 && !state.mustRepeat
	// No inhibit ends while the crew closes a breaker.
	isCrewWorking := !isRequired && host.substation.GetNextOperationEnd() != model.Never && state.confirmedAt != 0
	if isDone || isCrewWorking {
		return
	}
	if !isRequired {
		state.confirmedAt, state.confirmedIDs, state.receiver = 0, nil, nil
		host.shard.publishInhibits(host)
	}
	ticket, err := host.shard.sendInhibit(host, change)
	if err == nil {
		state.receiver, state.isOn, state.ticket = host.process, isRequired, ticket
	}
}

// canOperateSite reports whether host answers, and has the rows in force. The operator's command names a feeder by its
// row.
func (s *simulation) canOperateSite(host *controller) bool {
	if !host.canAnswer() {
		return false
	}
	own, inForce := host.process.engine.GetConfiguration().Cluster.Policy.Feeders, s.feeders.cluster.Policy.Feeders
	ownStart, ownEnd := own.FindSite(host.id)
	start, end := inForce.FindSite(host.id)
	return slices.Equal(own[ownStart:ownEnd], inForce[start:end])
}

func (s *simulation) followOutcome(host *controller, target inhibitTarget) {
	state := s.inhibitOperator.inhibits[target]
	outcome := host.process.engine.GetInhibitOutcome(state.ticket)
	if outcome == model.InhibitVoided || outcome == model.InhibitConfirmed {
		state.receiver = nil
	}
	switch {
	case outcome != model.InhibitConfirmed:
	case state.isOn:
		state.confirmedAt, state.mustRepeat = cmp.Or(state.confirmedAt, s.mainShard.now), false
		for index := 0; target.id == 0 && index < len(host.substation.Feeders); index++ {
			state.confirmedIDs = append(state.confirmedIDs, host.substation.Feeders[index].GetID())
		}
	default:
		delete(s.inhibitOperator.inhibits, target)
	}
}

func (s *shard) sendInhibit(host *controller, change model.InhibitChange) (model.InhibitTicket, error) {
	ticket, err := host.process.engine.SetInhibit(host.clock.getInstant(s.now), change, &s.output)
	s.applyOutput(host)
	return ticket, err
}
