package sim

import (
	"errors"
	"slices"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// submissionOffset is the time in each slot at which the next slot's proposals
// are submitted. It precedes the early cut-off of a controller on the longest link.
const submissionOffset = model.SlotDuration * 2 / 5

var labSource = model.Source{Interface: model.InterfaceLab}

// standingProposal is the last proposal that a process accepted. The zero value is "none".
type standingProposal struct {
	kilowatts uint32
	lastSlot  model.Slot
}

// awaitedWrite is a recorded request whose client waits for the confirmation of the engine's write id.
type awaitedWrite struct {
	id      uint64
	request history.Record
}

// scheduleProposals queues the submissions for a slot. The warm-up repeats the
// workload of measured slot 0, so that the outputs are valid from the start.
func (s *simulation) scheduleProposals(slot model.Slot) {
	index, at := 0, (slot-1).GetStart()+submissionOffset
	if s.firstSlot != 0 {
		index = max(0, int(slot-s.firstSlot))
	}
	s.proposalBuffer = s.service.addProbeProposals(s.proposals.ListProposals(index, s.proposalBuffer))
	for _, proposal := range s.proposalBuffer {
		s.controllers[proposal.Proposer].shard.queue.push(event{at: at, kind: eventProposal, controller: proposal.Proposer, reference: proposal.Kilowatts})
	}
	if len(s.proposalBuffer) > 0 || !s.scenario.Proposals.IsStanding() {
		return
	}
	for id := range s.controllers {
		if host := &s.controllers[id]; host.process != nil && host.process.standing.lastSlot != 0 {
			host.shard.queue.push(event{at: at, kind: eventWithdrawal, controller: host.id})
		}
	}
}

// canAnswer reports whether a client's request reaches the engine now.
func (c *controller) canAnswer() bool { return c.process != nil && !c.process.isPaused }

// submitProposal skips a standing proposal that the process holds already. So one
// is submitted again after a restart, a refusal or its expiry, but not after a release.
func (s *shard) submitProposal(host *controller, kilowatts uint32) {
	if !host.canAnswer() {
		return
	}
	settings, standing := &s.scenario.Proposals, &host.process.standing
	if settings.IsStanding() && standing.kilowatts == kilowatts && standing.lastSlot > model.GetSlot(s.now) {
		return
	}
	request := model.ProposalRequest{Source: labSource, Kilowatts: kilowatts, SlotCount: settings.GetSlotCount(), HoldsUntilLowered: settings.HoldsUntilLowered}
	if first, last, err := host.process.engine.SetProposal(host.clock.getInstant(s.now), request, &s.output); err == nil {
		*standing = standingProposal{kilowatts, last}
		if request.SlotCount > 1 || request.HoldsUntilLowered {
			s.recordWrite(host, history.NewProposalRecord(&request, first, last))
		}
	} else if errors.Is(err, model.ErrUndeliverable) {
		s.recordRequest(host, history.Record{Kind: history.KindProposalRefused, Slot: model.GetSlot(s.now) + 1})
	} else if cluster := &host.process.engine.GetConfiguration().Cluster; cluster.IsMember(host.id) && kilowatts <= cluster.GetProposalCap(host.id) &&
		(!errors.Is(err, model.ErrRefused) || !s.scenario.BlocksSite(host.id)) {
		s.failRun("controller=%d refused the proposal %+v: %v", host.id, request, err)
	}
	s.applyOutput(host)
}

func (s *shard) withdrawProposal(host *controller) {
	if !host.canAnswer() {
		return
	}
	// A refused withdrawal is repeated in the next slot.
	if last, err := host.process.engine.WithdrawProposal(host.clock.getInstant(s.now), labSource, &s.output); err == nil {
		host.process.standing = standingProposal{}
		s.recordWrite(host, history.NewWithdrawalRecord(last))
	}
	s.applyOutput(host)
}

func (s *shard) recordRequest(host *controller, record history.Record) {
	record.Controller = host.id
	s.addRecord(record)
}

// recordWrite records the proposal or withdrawal that the engine has just accepted.
func (s *shard) recordWrite(host *controller, request history.Record) {
	running := host.process
	request.Controller, request.At = host.id, s.now
	s.addRecord(request)
	progress := running.engine.GetWriteProgress(labSource)
	running.awaitedWrites = append(running.awaitedWrites, awaitedWrite{progress.NewestID, request})
	s.confirmWrites(host, progress.ConfirmedID)
}

// confirmWrites records the success of the writes up to confirmedID, except those that a node would have answered with a timeout.
func (s *shard) confirmWrites(host *controller, confirmedID uint64) {
	host.process.awaitedWrites = slices.DeleteFunc(host.process.awaitedWrites, func(write awaitedWrite) bool {
		hasTimedOut := s.now-write.request.At > backend.WriteTimeout
		if write.id <= confirmedID && !hasTimedOut {
			s.addRecord(history.NewConfirmationRecord(&write.request))
		}
		return write.id <= confirmedID || hasTimedOut
	})
}
