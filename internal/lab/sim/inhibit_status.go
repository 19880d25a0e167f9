package sim

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// siteInhibits is what the operator knows of the inhibits of one site.
type siteInhibits struct {
	// reported is the controller's last statement. It has reported a loss since lostAt.
	reported model.FeederInhibits
	lostAt   time.Duration
	// inForce lists the points whose inhibit is confirmed, or accepted by the running process.
	inForce []uint8
	// isUncertain is set while the site can withhold the commands of other points too.
	isUncertain bool
}

// findInhibits returns the inhibits of the whole site and of row. Either can be nil.
func (o *inhibitOperator) findInhibits(row model.Feeder) [2]*inhibit {
	return [2]*inhibit{o.inhibits[inhibitTarget{site: row.Site}], o.inhibits[inhibitTarget{id: row.GetID()}]}
}

// mayBeInhibited reports whether the operator has an inhibit that can apply to row.
func (o *inhibitOperator) mayBeInhibited(row model.Feeder) bool {
	return o.findInhibits(row) != [2]*inhibit{}
}

// followInhibitStatus makes the operator repeat a site's inhibits after their loss. After a reset, a
// site's file can also revive an inhibit whose end only the lost register had. The operator ends that again.
func (s *shard) followInhibitStatus(host *controller) {
	operator, status := &s.inhibitOperator, &host.substation.inhibits
	if len(host.substation.Feeders) == 0 {
		status.reported = model.FeederInhibits{}
	}
	if len(host.substation.Feeders) == 0 || !host.canAnswer() {
		return
	}
	reported := host.process.engine.GetInhibits()
	isNewLoss := reported.Knowledge == model.InhibitsLost && status.reported.Knowledge != model.InhibitsLost
	status.reported = reported
	if isNewLoss {
		status.lostAt = s.now
	}
	mayBeRevived := reported.Knowledge == model.InhibitsKnown && operator.resetAt != 0 && s.canOperateSite(host)
	if mayBeRevived && reported.IsSiteInhibited {
		operator.addInhibit(inhibitTarget{site: host.id})
	}
	for index := range host.substation.Feeders {
		row := host.substation.Feeders[index].Feeder
		if mayBeRevived && slices.Contains(reported.Points, row.Point) {
			operator.addInhibit(inhibitTarget{id: row.GetID()})
		}
		for _, state := range operator.findInhibits(row) {
			if state != nil && isNewLoss {
				state.mustRepeat = true
			}
		}
	}
}

// confirmLoss waits until the inhibits of the feeders are confirmed again. That command ends the site's inhibit, so it
// waits for that too.
func (s *shard) confirmLoss(host *controller) {
	operator, status := &s.inhibitOperator, &host.substation.inhibits
	isDue := status.reported.Knowledge == model.InhibitsLost && s.now >= status.lostAt+inhibitRepairDelay
	if !isDue || operator.inhibits[inhibitTarget{site: host.id}] != nil || !s.canOperateSite(host) {
		return
	}
	for index := range host.substation.Feeders {
		state := operator.inhibits[inhibitTarget{id: host.substation.Feeders[index].GetID()}]
		if state != nil && (state.mustRepeat || state.confirmedAt == 0) {
			return
		}
	}
	// The operator repeats a refused command in the next slot.
	_, _ = s.sendInhibit(host, model.InhibitChange{IsForSite: true, ConfirmsLoss: true})
}

// publishInhibits records each change of siteInhibits.inForce and siteInhibits.isUncertain in the history.
func (s *shard) publishInhibits(host *controller) {
	operator, status := &s.inhibitOperator, &host.substation.inhibits
	var inForce []uint8
	isUncertain := status.reported.Knowledge != model.InhibitsKnown
	for index := 0; len(operator.inhibits) > 0 && index < len(host.substation.Feeders); index++ {
		row := host.substation.Feeders[index].Feeder
		states := operator.findInhibits(row)
		isAccepted := slices.ContainsFunc(states[:], func(state *inhibit) bool {
			return state != nil && state.receiver != nil && state.receiver == host.process && state.isOn
		})
		if isAccepted || operator.getConfirmationTime(row) != 0 {
			inForce = append(inForce, row.Point)
		} else if operator.mayBeInhibited(row) {
			isUncertain = true
		}
	}
	if isUncertain != status.isUncertain || !slices.Equal(inForce, status.inForce) {
		status.inForce, status.isUncertain = inForce, isUncertain
		s.publishAllFeeders(host)
	}
}

// updateCrew closes the open breakers under an inhibit in force, if its fault asks for that.
func (s *shard) updateCrew(host *controller) {
	site := &host.substation
	for _, point := range site.inhibits.inForce {
		feeder := site.FindFeeder(point)
		closesBreakers := func(fault *scenario.Fault) bool { return fault.ClosesBreakers }
		if feeder != nil && slices.ContainsFunc(site.listFaults(scenario.ActionInhibit, point), closesBreakers) {
			site.CloseLocally(s.now, feeder)
			s.scheduleGatewayWake(host)
		}
	}
}
