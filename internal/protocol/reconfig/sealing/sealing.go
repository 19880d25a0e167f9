// Package sealing runs a change of the committee on the schedule. Package succession holds the rules that make it safe.
//
//  1. In model.StageChecking, an acceptor asks both committees whether they are ready, and then tells the coordinators.
//  2. In model.StageSealing, an acceptor leads the old committee's choice of the start slot, and then tells the coordinators.
//  3. In model.StageScheduled, the decisions spread that slot to all controllers.
//
// The acceptors take turns to lead. A sealed one does so even while nothing is decided. A cluster without a change sends nothing for this package.
package sealing

import (
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/epochs"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/succession"
)

const (
	timerRequests step.TimerKind = iota
	timerStageRequest
)

// Sealing belongs to one controller.
type Sealing struct {
	step.Timers
	ctx             *step.Context
	schedule        *schedule.Schedule
	log             *votelog.Log
	tracker         *epochs.Tracker
	isClockVerified func(model.Instant) bool

	// checkedState is the last state in which enough acceptors have been ready.
	checkedState model.EpochState
	// chosen is the successor of chosenTerm, or zero.
	chosen       model.Successor
	chosenTerm   model.TermID
	sealEvidence sealEvidence
	leadership
}

// New returns the part of one controller in all changes of the committee.
func New(ctx *step.Context, slotSchedule *schedule.Schedule, log *votelog.Log, tracker *epochs.Tracker, isClockVerified func(model.Instant) bool) *Sealing {
	s := &Sealing{ctx: ctx, schedule: slotSchedule, log: log, tracker: tracker, isClockVerified: isClockVerified}
	if scheduled := tracker.Catalog.GetScheduled(); scheduled != nil {
		s.chosen, s.chosenTerm = model.Successor{Epoch: scheduled.Epoch, Hash: scheduled.Hash, StartSlot: scheduled.StartSlot}, tracker.Catalog.GetCurrent().Term
	}
	return s
}

// HandleMessage takes any step.
func (s *Sealing) HandleMessage(from model.NodeID, message *wire.Succession) {
	switch term := s.log.Terms.GetNewest(); {
	case message.Step == wire.StepRequest && s.chosen.Hash != 0 && message.Term == s.chosenTerm:
		s.ctx.Reply(from, budget.Reply, s.describeChoice())
	case message.Term != term.ID || s.isOfLostChange(message):
	case message.Step == wire.StepCheck:
		s.yieldToLeader(from, message.Request.Ballot)
		s.answerCheck(from, message)
	case message.Step == wire.StepRequest && term.IsAcceptor(s.ctx.ID) && s.log.CanVote():
		s.yieldToLeader(from, message.Request.Ballot)
		s.log.HandleSealRequest(message.Request, func(reply succession.Reply) {
			s.ctx.Reply(from, budget.Reply, &wire.Succession{Step: wire.StepReply, Term: term.ID, Reply: reply})
		})
	case message.Step == wire.StepChosen:
		s.learnChoice(message.Request.Successor)
	case s.attempt != nil && message.Term == s.attempt.message.Term:
		s.handleAnswer(from, message)
	}
}

// answerCheck answers only if the controller could vote for the candidate's committee, and its clock agrees with the current one's.
// A site that is no member yet gets no decisions, and so no candidate. Its answer confirms only its vote log.
// One with a planned absence does not answer, because it can be switched off at any time.
func (s *Sealing) answerCheck(from model.NodeID, check *wire.Succession) {
	if members, _ := s.schedule.Decisions.GetNewestRoster(); members.GetAbsence(s.ctx.ID) != 0 {
		return
	}
	hasDisk := s.log.Guard.HasFloor() && s.log.Failure == nil && s.log.GetDiskStatus().State.HasVoteLog()
	if hasDisk && (s.tracker.AwaitsMembership() || s.tracker.FindSynced(check.Request.Successor.Hash) != nil && s.isClockVerified(s.ctx.Instant)) {
		s.log.CreateVoteLog(func() {
			s.ctx.Reply(from, budget.Reply, &wire.Succession{Step: wire.StepChecked, Term: check.Term, Request: check.Request})
		})
	}
}

// learnChoice takes the successor of the newest term.
func (s *Sealing) learnChoice(chosen model.Successor) {
	if term := s.log.Terms.GetNewest(); chosen.Epoch > term.LastEpoch && !s.tracker.IsLostSuccessor(chosen) {
		s.chosen, s.chosenTerm = chosen, term.ID
		s.tracker.CommitSuccessor(chosen)
	}
}

// ObserveState takes the epoch state of any decided value.
func (s *Sealing) ObserveState(state model.EpochState) {
	if state.Stage == model.StageScheduled {
		chosen := getCandidate(state)
		chosen.StartSlot = state.Since
		s.learnChoice(chosen)
	}
}

func (s *Sealing) describeChoice() *wire.Succession {
	return &wire.Succession{Step: wire.StepChosen, Term: s.chosenTerm, Request: succession.Request{Successor: s.chosen}}
}

// requestNextStage asks the next coordinators to end the current stage, if this controller knows its result.
func (s *Sealing) requestNextStage() {
	state := s.tracker.GetTimelyState()
	request := &wire.Draft{Slot: s.ctx.Slot + 1, BaseEpoch: state, NextEpoch: state}
	switch {
	case !s.schedule.Decisions.IsInstance(request.Slot):
		return
	case state.Stage == model.StageChecking && state == s.checkedState:
		request.NextEpoch.Stage = model.StageSealing
	case state.Stage == model.StageSealing && state.Hash == s.chosen.Hash:
		request.NextEpoch.Stage, request.NextEpoch.Since = model.StageScheduled, s.chosen.StartSlot
	default:
		return
	}
	s.ctx.SendToAll(s.schedule.GetRoles(request.Slot).Coordinators, budget.Recovery, request)
}

func getCandidate(state model.EpochState) model.Successor {
	return model.Successor{Epoch: state.GetEpoch() + 1, Hash: state.Hash}
}
