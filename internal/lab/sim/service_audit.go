package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// maxInvalidPercent is the share of the observed time in which a recovered controller's output may be invalid, as after a lost datagram.
	maxInvalidPercent = 1
	// maxExtensionSlots bounds the observation after the last measured slot, which goes on while some output's share is higher.
	maxExtensionSlots = 480
	// probeTimeoutSlots is the time, beyond the action delay, within which every output must follow the probe request.
	probeTimeoutSlots = 8
)

// outputAvailability follows one controller's output flags.
type outputAvailability struct {
	isArmed, isValid bool
	// wasLinkDown is set while the output is disarmed because outages of the controller's link have outlasted its lease.
	wasLinkDown bool
	// disarmedTime and invalidTime count from the first recovery slot until countedUntil.
	disarmedTime, invalidTime, countedUntil time.Duration
}

// serviceAudit checks that a cluster serves its equipment again. Every controller is armed throughout
// simulator.recovery_slots, and valid for 99% of the time from their start. Then a probe request, which is
// higher than any of the workload, must become every controller's valid output.
type serviceAudit struct {
	outputs []outputAvailability
	// From probeSlot on, unless that is 0, the controllers probeIDs propose probeKilowatts.
	probeSlot      model.Slot
	probeIDs       []int
	probeKilowatts uint32
	hasPassed      bool
}

func (a *outputAvailability) countTime(start, now time.Duration) {
	elapsed := max(0, now-max(start, a.countedUntil))
	if !a.isArmed && !a.wasLinkDown {
		a.disarmedTime += elapsed
	}
	if !a.isValid {
		a.invalidTime += elapsed
	}
	a.countedUntil = max(a.countedUntil, now)
}

// getRecoveryStart returns the start of the first recovery slot, or model.Never during the warm-up.
func (s *simulation) getRecoveryStart() time.Duration {
	if s.firstSlot == 0 {
		return model.Never
	}
	return (s.firstSlot + model.Slot(s.getFirstRecoveryIndex())).GetStart()
}

func (s *simulation) auditOutputFlags(record *history.Record) {
	if record.Kind == history.KindOutputChanged || check.IsCrash(record) {
		output := &s.service.outputs[record.Controller]
		output.countTime(s.getRecoveryStart(), record.At)
		if output.isArmed {
			output.wasLinkDown = !record.Armed && !check.IsCrash(record) && s.wasLinkDown(int(record.Controller), record.At)
		}
		output.isArmed, output.isValid = record.Armed, record.Valid
	}
}

// wasLinkDown reports whether the link model's outages have covered all but half a slot of the action delay before end. That is the time
// from a decision until the end of the lease that it would renew. With burst_ms up to 125, it takes several outages in a row.
func (s *simulation) wasLinkDown(id int, end time.Duration) bool {
	if s.profiles[id].Burst == 0 {
		return false
	}
	window := model.Slot(max(1, s.getStatus(id).ActionDelay)).GetStart()
	return s.controllers[id].link.GetOutageTime(end-window, end) > window-model.SlotDuration/2
}

// auditService runs once in each slot, after flushRecords. index counts from the first measured slot.
func (s *simulation) auditService(index int) {
	switch {
	case s.scenario.Simulator.RecoverySlots == 0 || index < s.scenario.Slots-1 || s.service.hasPassed:
	case s.service.probeSlot != 0:
		s.auditProbe()
	case s.auditAvailability(index):
		s.startProbe()
	}
}

// auditAvailability reports whether every output has been valid for long enough. It fails the run once one cannot reach that any more.
func (s *simulation) auditAvailability(index int) (isAvailable bool) {
	start, now := s.getRecoveryStart(), s.mainShard.now
	longestObservation := model.Slot(s.scenario.Simulator.RecoverySlots + maxExtensionSlots).GetStart()
	s.auditChanges()
	isAvailable = true
	for _, id := range s.listAuditedMembers() {
		output := &s.service.outputs[id]
		if output.countTime(start, now); index < s.scenario.Slots && output.disarmedTime > 0 {
			if fenced := s.describeFenced(s.listAuditedMembers()); fenced != "" {
				s.mainShard.failRun("no recovery: %s", fenced)
			}
			s.mainShard.failRun("no recovery: controller=%d was disarmed for %d of %d ms; %s", id, output.disarmedTime.Milliseconds(), (now - start).Milliseconds(), s.getStatus(int(id)).Reason)
		}
		if 100*output.invalidTime > maxInvalidPercent*longestObservation {
			s.mainShard.failRun("no recovery: the output of controller=%d was invalid for %d of %d ms", id, output.invalidTime.Milliseconds(), (now - start).Milliseconds())
		}
		isAvailable = isAvailable && 100*output.invalidTime <= maxInvalidPercent*(now-start)
	}
	return isAvailable
}

// startProbe draws as many controllers that are not blocked as a setpoint needs for its confirmation, from those with the highest caps.
func (s *simulation) startProbe() {
	audit, cluster := &s.service, s.getFinalCluster()
	status, getCap := s.getStatus(int(s.listAuditedMembers()[0])), func(id int) uint32 { return cluster.GetProposalCap(model.NodeID(id)) }
	ids := slices.DeleteFunc(s.mainShard.random.Perm(len(s.controllers)), func(id int) bool {
		return slices.Contains(status.Shedding.Blocked, model.NodeID(id)) || s.schedule.IsKilledPermanently(model.NodeID(id))
	})
	slices.SortStableFunc(ids, func(a, b int) int { return cmp.Compare(getCap(b), getCap(a)) })
	audit.probeIDs = ids[:min(len(ids), cluster.GetConfirmationCount())]
	audit.probeKilowatts = max(status.Output.Kilowatts, uint32(s.scenario.Proposals.MaxKilowatts)) + 1
	for _, id := range audit.probeIDs {
		audit.probeKilowatts = min(audit.probeKilowatts, getCap(id))
	}
	// The submissions for the next two slots are queued already.
	audit.probeSlot = model.GetSlot(s.mainShard.now) + 3
}

// addProbeProposals returns the workload's proposals with those of the probe in place of its controllers' own.
func (a *serviceAudit) addProbeProposals(proposals []model.Proposal) []model.Proposal {
	proposals = slices.DeleteFunc(proposals, func(proposal model.Proposal) bool { return slices.Contains(a.probeIDs, int(proposal.Proposer)) })
	for _, id := range a.probeIDs {
		proposals = append(proposals, model.Proposal{Kilowatts: a.probeKilowatts, Proposer: model.NodeID(id), Present: true})
	}
	return proposals
}

func (s *simulation) auditProbe() {
	audit := &s.service
	for _, id := range s.listAuditedMembers() {
		status := s.getStatus(int(id))
		if status.Output.Valid && status.Output.Kilowatts >= audit.probeKilowatts {
			continue
		}
		if elapsedSlots := int(model.GetSlot(s.mainShard.now) - audit.probeSlot); elapsedSlots >= status.ActionDelay+probeTimeoutSlots {
			s.mainShard.failRun("no recovery: a new request was not shed within %d slots; controllers %v ask for %d kW, and controller=%d has output=%+v",
				elapsedSlots, audit.probeIDs, audit.probeKilowatts, id, status.Output)
		}
		return
	}
	audit.hasPassed = true
}
