package sim

import (
	"errors"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// submissionOffset is the time in each slot at which the next slot's proposals
// are submitted. It precedes the early cut-off of a controller on the longest link.
const submissionOffset = model.SlotDuration * 2 / 5

var labSource = model.Source{Interface: model.InterfaceLab}

// clientSources holds the source of the workload, and that of simulator.second_source_lag_slots.
var clientSources = [...]model.Source{labSource, {Interface: model.InterfaceModbus}}

// standingProposal is the last proposal that a process accepted. The zero value is "none".
type standingProposal struct {
	kilowatts uint32
	lastSlot  model.Slot
}

// awaitedWrite is a recorded request whose client waits for the confirmation of the engine's write id.
type awaitedWrite struct {
	id          uint64
	request     history.Record
	isProtected bool
}

// scheduleProposals queues the submissions for a slot. The warm-up repeats the
// workload of measured slot 0, so that the outputs are valid from the start.
func (s *simulation) scheduleProposals(slot model.Slot) {
	index, at := 0, (slot-1).GetStart()+submissionOffset
	if s.firstSlot != 0 {
		index = max(0, int(slot-s.firstSlot))
	}
	s.proposalBuffer = s.service.addProbeProposals(s.proposals.ListProposals(index, s.proposalBuffer))
	s.scheduleWrites(event{at: at}, s.proposalBuffer)
	if lag := s.scenario.Simulator.SecondSourceLagSlots; lag > 0 {
		s.proposalBuffer = s.proposals.ListProposals(max(0, index-lag), s.proposalBuffer)
		s.scheduleWrites(event{at: at, sourceIndex: 1}, s.proposalBuffer)
	}
}

// scheduleWrites queues one source's proposals or, in a gap of a standing pattern, its withdrawals.
func (s *simulation) scheduleWrites(write event, proposals []model.Proposal) {
	for _, proposal := range proposals {
		write.kind, write.controller, write.reference = eventProposal, proposal.Proposer, proposal.Kilowatts
		s.controllers[proposal.Proposer].shard.queue.push(write)
	}
	if len(proposals) > 0 || !s.scenario.Proposals.IsStanding() {
		return
	}
	for id := range s.controllers {
		if host := &s.controllers[id]; host.process != nil && host.process.standing[write.sourceIndex].lastSlot != 0 {
			write.kind, write.controller = eventWithdrawal, host.id
			host.shard.queue.push(write)
		}
	}
}

// canAnswer reports whether a client's request reaches the engine now.
func (c *controller) canAnswer() bool { return c.process != nil && !c.process.isPaused }

// submitProposal skips a standing proposal that the process holds already. So one
// is submitted again after a restart, a refusal or its expiry, but not after a release.
func (s *shard) submitProposal(host *controller, sourceIndex uint8, kilowatts uint32) {
	if !host.canAnswer() {
		return
	}
	settings, standing := &s.scenario.Proposals, &host.process.standing[sourceIndex]
	if settings.IsStanding() && standing.kilowatts == kilowatts && standing.lastSlot > model.GetSlot(s.now) {
		return
	}
	request := model.ProposalRequest{
		Source: clientSources[sourceIndex], Kilowatts: kilowatts, SlotCount: settings.GetSlotCount(), HoldsUntilLowered: settings.HoldsUntilLowered,
	}
	if first, last, err := host.process.engine.SetProposal(host.clock.getInstant(s.now), request, &s.output); err == nil {
		*standing = standingProposal{kilowatts, last}
		if request.SlotCount > 1 || request.HoldsUntilLowered {
			s.recordWrite(host, sourceIndex, history.NewProposalRecord(&request, first, last))
		}
	} else if errors.Is(err, model.ErrUndeliverable) {
		s.recordRequest(host, history.NewRefusalRecord(model.GetSlot(s.now)+1, kilowatts, settings.GetRefusedSlotCount()))
	} else if cluster := &host.process.engine.GetConfiguration().Cluster; cluster.IsMember(host.id) && kilowatts <= cluster.GetProposalCap(host.id) &&
		(!errors.Is(err, model.ErrRefused) || !s.scenario.BlocksSite(host.id)) {
		s.failRun("controller=%d refused the proposal %+v: %v", host.id, request, err)
	}
	s.applyOutput(host)
}

func (s *shard) withdrawProposal(host *controller, sourceIndex uint8) {
	if !host.canAnswer() {
		return
	}
	// A refused withdrawal is repeated in the next slot.
	if last, err := host.process.engine.WithdrawProposal(host.clock.getInstant(s.now), clientSources[sourceIndex], &s.output); err == nil {
		host.process.standing[sourceIndex] = standingProposal{}
		s.recordWrite(host, sourceIndex, history.NewWithdrawalRecord(last))
	}
	s.applyOutput(host)
}

func (s *shard) recordRequest(host *controller, record history.Record) {
	record.Controller = host.id
	s.addRecord(record)
}

// recordWrite records the proposal or withdrawal that the engine has just accepted.
func (s *shard) recordWrite(host *controller, sourceIndex uint8, request history.Record) {
	running := host.process
	request.Controller, request.SourceIndex, request.At = host.id, sourceIndex, s.now
	s.addRecord(request)
	id := running.engine.GetWriteProgress(clientSources[sourceIndex]).NewestID
	running.awaitedWrites = append(running.awaitedWrites, awaitedWrite{id: id, request: request})
}

// replyToWrites records both replies that a write can get, that of Modbus and that of HTTP, until a node's timeout.
func (s *shard) replyToWrites(host *controller) {
	running := host.process
	remaining := running.awaitedWrites[:0]
	for index := range running.awaitedWrites {
		write := &running.awaitedWrites[index]
		progress := running.engine.GetWriteProgress(clientSources[write.request.SourceIndex])
		switch {
		case s.now-write.request.At > backend.WriteTimeout:
			continue
		case write.id <= progress.ConfirmedID:
			s.addRecord(history.NewConfirmationRecord(&write.request))
			continue
		case write.id <= progress.ProtectedID && !write.isProtected:
			reply := history.NewConfirmationRecord(&write.request)
			reply.Kind, write.isProtected = history.KindRequestProtected, true
			s.addRecord(reply)
		}
		if write.id > progress.DiscardedID {
			remaining = append(remaining, *write)
		}
	}
	running.awaitedWrites = remaining
}
