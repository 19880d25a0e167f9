package sim

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// inhibitRepairDelay is the time until the operator sets lost inhibits again, and confirms them.
const inhibitRepairDelay = 8 * time.Second

// inhibitOperator holds what the operator of a site has set, whatever its controller has stored.
type inhibitOperator struct {
	// sent is the last command, and earlier the inhibits that the operator relies on while isUnconfirmed.
	sent, earlier model.FeederInhibits
	isUnconfirmed bool
	confirmedAt   time.Duration
	// receiver is the process that has put the inhibits of sent into force, or nil if that has ended.
	receiver *process
	// ticket is that of the last part of sent. It is zero if receiver has refused a part.
	ticket model.InhibitTicket
	// isRepairDue is set, until repairAt, while the controller reports that it can lack inhibits.
	isRepairDue bool
	repairAt    time.Duration
}

func coversPoint(inhibits model.FeederInhibits, point uint8) bool {
	return inhibits.IsSiteInhibited || slices.Contains(inhibits.Points, point)
}

func hasAnyInhibit(inhibits model.FeederInhibits) bool {
	return inhibits.IsSiteInhibited || len(inhibits.Points) > 0
}

// isInhibited reports whether the operator may rely on an inhibit of point. A restart can end an unconfirmed one.
func (o *inhibitOperator) isInhibited(point uint8) bool {
	return coversPoint(o.sent, point) && (!o.isUnconfirmed || o.receiver != nil || coversPoint(o.earlier, point))
}

// getConfirmationTime returns when the inhibit of point was confirmed, or 0.
func (o *inhibitOperator) getConfirmationTime(point uint8) time.Duration {
	if !o.isUnconfirmed && coversPoint(o.sent, point) {
		return o.confirmedAt
	}
	return 0
}

// disconnectOperator follows the start of a new process.
func (s *shard) disconnectOperator(host *controller) {
	operator := &host.substation.operator
	operator.receiver = nil
	if operator.isUnconfirmed {
		s.recordAllFeeders(host)
	}
}

func (s *shard) recordAllFeeders(host *controller) {
	for index := range host.substation.Feeders {
		s.recordFeeder(host, &host.substation.Feeders[index])
	}
}

// getRequestedInhibits returns the inhibits of the active faults.
func (s *substation) getRequestedInhibits() (requested model.FeederInhibits) {
	for _, fault := range s.faults {
		switch {
		case fault.Action != scenario.ActionInhibit:
		case fault.Point == nil:
			requested.IsSiteInhibited = true
		default:
			requested.Points = append(requested.Points, uint8(*fault.Point))
		}
	}
	return requested
}

// updateInhibits acts as the operator and the crew. The operator repeats a command until it is confirmed.
// The crew closes a breaker only under an inhibit, and no inhibit changes until that operation has ended.
func (s *shard) updateInhibits(host *controller) {
	site, running := &host.substation, host.process
	if len(site.Feeders) == 0 {
		return
	}
	operator, outcome := &site.operator, model.InhibitVoided
	if operator.receiver == running {
		outcome = running.engine.GetInhibitOutcome(operator.ticket)
	}
	if operator.isUnconfirmed && outcome == model.InhibitConfirmed {
		operator.isUnconfirmed, operator.confirmedAt = false, s.now
	}
	if isLost := running.engine.GetInhibits().Knowledge == model.InhibitsLost; isLost != operator.isRepairDue {
		operator.isRepairDue, operator.repairAt = isLost, s.now+inhibitRepairDelay
		s.recordAllFeeders(host)
	}
	for _, feeder := range site.Feeders {
		closesBreakers := func(fault *scenario.Fault) bool { return fault.ClosesBreakers }
		if feeder.IsOpen && operator.isInhibited(feeder.Point) && slices.ContainsFunc(site.listFaults(scenario.ActionInhibit, feeder.Point), closesBreakers) {
			site.CloseLocally(s.now, site.FindFeeder(feeder.Point))
			s.scheduleGatewayWake(host)
		}
	}
	requested := site.getRequestedInhibits()
	if hasAnyInhibit(operator.sent) && site.GetNextOperationEnd() != model.Never {
		requested = operator.sent
	}
	hasChanged := requested.IsSiteInhibited != operator.sent.IsSiteInhibited || !slices.Equal(requested.Points, operator.sent.Points)
	if hasChanged || operator.isUnconfirmed && outcome == model.InhibitVoided || operator.isRepairDue && s.now >= operator.repairAt {
		s.sendInhibits(host, requested)
	}
}

// sendInhibits states the inhibit of each feeder and of the site. It sets inhibits before it ends others.
func (s *shard) sendInhibits(host *controller, requested model.FeederInhibits) {
	site, running := &host.substation, host.process
	operator, earlier := &site.operator, model.FeederInhibits{}
	var changes []model.InhibitChange
	for _, feeder := range site.Feeders {
		if coversPoint(operator.sent, feeder.Point) && (!operator.isUnconfirmed || coversPoint(operator.earlier, feeder.Point)) {
			earlier.Points = append(earlier.Points, feeder.Point)
		}
		changes = append(changes, model.InhibitChange{Point: feeder.Point, IsOn: slices.Contains(requested.Points, feeder.Point)})
	}
	changes = append(changes, model.InhibitChange{IsForSite: true, IsOn: requested.IsSiteInhibited})
	operator.sent, operator.earlier, operator.isUnconfirmed, operator.receiver = requested, earlier, true, running
	s.publishAllFeeders(host)
	isRefused := false
	for _, isOn := range []bool{true, false} {
		for _, change := range changes {
			if change.IsOn == isOn {
				ticket, err := running.engine.SetInhibit(host.clock.getInstant(s.now), change, &s.output)
				operator.ticket, isRefused = ticket, isRefused || err != nil
			}
		}
	}
	if isRefused {
		operator.ticket = model.InhibitTicket{}
	}
	s.applyOutput(host)
}
