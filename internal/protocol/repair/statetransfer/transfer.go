// Package statetransfer reads the newest output state from the other controllers, for an acceptor whose
// disk is empty, corrupt or possibly old. While slots are decided, a decision does that, and this package sends nothing.
//
// A read ends in one of three ways:
//
//   - The answers cover every majority. The acceptor then counts like one that has restarted with its disk.
//   - The answers are a quorum of promises, one of which a failed disk withholds. The restarted acceptor is then current.
//   - An operator has given the resume command. The acceptor continues from the newest state that it has found.
//
// A read that depends on copied disks or on that command does not end while a peer announces newer data.
package statetransfer

import (
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

const timerRequests step.TimerKind = 0

const (
	// startDelaySlots is how long after its start an acceptor waits for a decision before it reads.
	startDelaySlots = 2
	// requestsPerPeer is how often every acceptor is asked before a read ends without its answer.
	requestsPerPeer = 4
	// maxResumeSweeps bounds the repetition of the search among the other controllers, which each acceptor completes at least once.
	maxResumeSweeps = 16
	// replyTimeoutSlots is how long a read waits for the other controllers after it has asked each. It allows for undeclared delays.
	replyTimeoutSlots = 8
	// After eagerSlots, a read sends requests only in every slowPeriodSlots-th slot, because it can last for days on a metered link.
	eagerSlots, slowPeriodSlots = 240, 4
)

// read is one attempt to collect the answers.
type read struct {
	request *wire.StateRequest
	term    *terms.Term
	// startSlotCount is Transfer.slotCount at the start of the read.
	startSlotCount int
	hasAnswered    map[model.NodeID]bool
	// tally counts the acceptors' answers.
	tally     consensus.DiskTally
	hasData   bool
	newest    consensus.Predecessor
	acceptors sweep
	others    sweep
	// sweptSlotCount is Transfer.slotCount at the end of the first sweep of the others, or 0.
	sweptSlotCount int
	// newestStored is the newest slot in the history of any controller that has answered.
	newestStored model.Slot
}

// sweep sends a message to many receivers, over as many slots as the budget requires.
type sweep struct{ cursor, completedCount int }

// Transfer belongs to one controller.
type Transfer struct {
	step.Timers
	// Configuration is the newest that the controller knows of. IsFetching is set while it lacks that. The caller keeps both current.
	Configuration wire.ConfigurationID
	IsFetching    bool
	// ConfirmedSlot is the newest slot in which Configuration is known to have been in force. The caller keeps it current too.
	ConfirmedSlot model.Slot
	// HasFailedPeer is set by the caller once an acceptor has reported a disk that keeps it from promising.
	HasFailedPeer bool

	ctx      *step.Context
	schedule *schedule.Schedule
	log      *votelog.Log
	// slotCount counts the slots since the start.
	slotCount int
	// startedAt is the monotonic time of the start.
	startedAt time.Duration
	// newestStoredAtStart is the newest slot that earlier processes have stored in the history, or 0.
	newestStoredAtStart model.Slot
	// read is nil unless one is in progress.
	read *read
	// handover is nil unless a read from the previous committee is in progress.
	handover *handoverRead
	// poll is nil until the acceptor has needed one.
	poll *poll
	// isResuming is set from a resume command until its read has ended, or needsResume is false.
	isResuming bool
	// resumedTerm is the last term in which the read of a resume command has ended.
	resumedTerm model.TermID
	// command is nil unless this controller is passing a resume command to the acceptors.
	command      *wire.Resume
	commandSweep sweep
	// newerPeer is the highest recent announcement of this stall that was newer when it arrived.
	newerPeer model.NewerPeer
	// unknownReaderSlot is the last slot in which AnswerUnknownReader has sent.
	unknownReaderSlot model.Slot
	announcements     announcementState
}

// New returns the transfer for the acceptor of log. Outside the committee it only answers, and passes commands on.
func New(ctx *step.Context, slotSchedule *schedule.Schedule, log *votelog.Log) *Transfer {
	newestStored, _ := slotSchedule.Decisions.History.FindNewestStored(0, math.MaxInt64-1)
	return &Transfer{
		ctx: ctx, schedule: slotSchedule, log: log, startedAt: ctx.Instant.Monotonic, newestStoredAtStart: newestStored,
		announcements: announcementState{committeeTurns: map[model.TermID]int{}},
	}
}

// StartSlot starts, continues or drops the read.
func (t *Transfer) StartSlot() {
	t.slotCount++
	t.updateNewerPeer()
	t.continuePoll()
	t.announceCluster()
	state, floor := t.log.GetDiskStatus().State, model.Slot(0)
	if t.isResuming = t.isResuming && t.needsResume(); t.log.Guard.IsAboveFloor(t.ctx.Slot) {
		floor = t.log.Guard.GetFloor()
	}
	isStalled := t.schedule.IsStalled() || t.AwaitsClocks()
	switch {
	case !t.log.IsAcceptor() || state.HasVoteLog() && !t.isResuming && !t.needsConfirmation() || !isStalled || t.slotCount <= startDelaySlots:
		t.read = nil
	case state == model.DiskUnused && (floor == 0 || t.log.MayBeFirstStart()) && !t.isResuming:
		// The horizon read shows a first start with tokens, and needs the budget.
	case t.read == nil || t.read.request.Floor != floor || t.read.term != t.log.Terms.GetCurrent():
		t.startRead(floor)
	default:
		t.finishIfComplete()
	}
	if t.updateHandoverRead() || t.command != nil || t.read != nil && t.isRequestSlot(t.slotCount-t.read.startSlotCount) {
		t.SetTimer(timerRequests, 0, t.schedule.DrawQuietTime())
	}
}

// startRead keeps the state that the previous read has found, because its holder may not answer again.
func (t *Transfer) startRead(floor model.Slot) {
	next := &read{
		request: &wire.StateRequest{Token: t.ctx.Random.Uint64(), Floor: floor}, term: t.log.Terms.GetCurrent(),
		startSlotCount: t.slotCount, hasAnswered: map[model.NodeID]bool{},
	}
	if t.read != nil {
		next.newest, next.newestStored = t.read.newest, t.read.newestStored
	}
	t.read = next
}

// needsResume reports whether the acceptor can lack the newest state. A current disk covers only the votes of its own terms.
func (t *Transfer) needsResume() bool {
	return t.log.GetDiskStatus().State != model.DiskCurrent || t.AwaitsHandover()
}

// AwaitsClocks reports whether a resume waits for the slot of a stored state. History that is fetched meanwhile looks like new decisions.
func (t *Transfer) AwaitsClocks() bool { return t.isResuming && t.GetNewestStateSlot() > t.ctx.Slot }

// needsConfirmation reports whether a read must replace the further promise that a restarted acceptor requires. An acceptor with a failed disk can answer only the read.
func (t *Transfer) needsConfirmation() bool {
	return t.HasFailedPeer && t.log.GetDiskStatus().State == model.DiskUnconfirmed && t.log.CanVote() && !t.log.DefersPromises()
}

func (t *Transfer) isRequestSlot(elapsedSlots int) bool {
	return elapsedSlots < eagerSlots || t.ctx.Slot%slowPeriodSlots == 0
}

// HandleTimer sends this slot's requests.
func (t *Transfer) HandleTimer(step.Timer) {
	term := t.log.Terms.GetCurrent()
	if t.handover != nil {
		t.sendHandoverRequests()
	}
	if t.command != nil {
		t.continueSweep(&t.commandSweep, t.command, len(term.Committee), func(index int) (model.NodeID, bool) { return term.Committee[index], true })
		if t.commandSweep.completedCount == requestsPerPeer {
			t.command = nil
		}
	}
	r := t.read
	if r == nil {
		return
	}
	offset := t.getSweepOffset()
	// Without data on any acceptor, any other controller can refute a first start, and hold the state to resume from.
	// Beside copies, any other controller can hold newer data.
	if (!r.hasData || r.tally.HasCopies()) && r.acceptors.completedCount > 0 || t.isResuming {
		t.continueSweep(&r.others, r.request, term.Cluster.GetSize(), func(index int) (model.NodeID, bool) {
			id := model.NodeID((index + offset) % term.Cluster.GetSize())
			return id, !r.hasAnswered[id] && !term.IsAcceptor(id) && term.Cluster.IsMember(id)
		})
		if r.others.completedCount > 0 && r.sweptSlotCount == 0 {
			r.sweptSlotCount = t.slotCount
		}
	}
	t.continueSweep(&r.acceptors, r.request, len(term.Committee), func(index int) (model.NodeID, bool) {
		id := term.Committee[(index+offset*len(term.Committee)/term.Cluster.GetSize())%len(term.Committee)]
		// A later answer can pass on an announcement.
		return id, !r.hasAnswered[id] || t.isListening() && (t.isResuming || r.tally.HasCopies())
	})
}

// getSweepOffset lets the acceptors begin at equal distances. Their first requests then reach every controller, and exceed no receiver's budget.
func (t *Transfer) getSweepOffset() int {
	term := t.log.Terms.GetCurrent()
	return max(slices.Index(term.Committee, t.ctx.ID), 0) * term.Cluster.GetSize() / len(term.Committee)
}

// getSweepLimit returns an eighth of the slot's budget.
func (t *Transfer) getSweepLimit() int { return t.schedule.GetOwnPath().Budget / 8 }

// continueSweep sends message to the next receivers that need it, within getSweepLimit.
func (t *Transfer) continueSweep(s *sweep, message wire.Message, receiverCount int, getReceiver receiverGetter) {
	t.continueSweepWithin(t.getSweepLimit(), s, message, receiverCount, getReceiver)
}

// receiverGetter returns the receiver of a sweep with index, and whether it needs the message.
type receiverGetter func(index int) (id model.NodeID, isNeeded bool)

// continueSweepWithin is continueSweep with at most limit datagrams.
func (t *Transfer) continueSweepWithin(limit int, s *sweep, message wire.Message, receiverCount int, getReceiver receiverGetter) {
	for remaining := limit; s.cursor < receiverCount; s.cursor++ {
		if id, isNeeded := getReceiver(s.cursor); isNeeded {
			if remaining--; remaining < 0 || !t.ctx.Send(id, budget.Recovery, message) {
				return
			}
		}
	}
	*s = sweep{completedCount: s.completedCount + 1}
}

// HandleRequest answers with the newest state that the controller knows.
func (t *Transfer) HandleRequest(from model.NodeID, request *wire.StateRequest) {
	if request.IsPoll {
		t.ctx.Reply(from, budget.Reply, t.newReply(request, t.schedule.Decisions.GetStoredPredecessor(request.Floor+1)))
		return
	}
	if request.Floor > t.ctx.Slot {
		return
	}
	if t.log.Acceptor != nil {
		// A vote of the sender's earlier process can still be counted. A timely vote after this reply could complete a majority that the sender never learns of.
		t.log.Acceptor.SupersedeBefore(request.Floor + 1)
	}
	if request.IsHandover {
		t.answerHandover(from, request)
	} else {
		t.sendReply(from, request)
	}
}

// sendReply reports a round's vote only once it is synced, because recovery counts an adopted copy as proof of a durable vote.
func (t *Transfer) sendReply(to model.NodeID, request *wire.StateRequest) {
	reply := t.newReply(request, t.getNewestState())
	switch {
	case !t.log.MayBeUnsynced(reply.Newest):
		t.sendState(to, reply)
	case t.canSync():
		t.log.Persist(0, nil, func() { t.sendState(to, reply) })
	default:
		t.sendDecidedState(to)
	}
}

func (t *Transfer) canSync() bool {
	return t.log.Failure == nil && !t.log.IsStalled(t.ctx.Instant.Monotonic)
}

// sendDecidedState replaces an answer that the disk withholds. It has no token, so it counts for no quorum.
func (t *Transfer) sendDecidedState(to model.NodeID) {
	t.sendState(to, t.newReply(&wire.StateRequest{}, t.schedule.Decisions.GetStoredPredecessor(math.MaxInt64)))
}

func (t *Transfer) sendState(to model.NodeID, reply *wire.StateReply) {
	t.ctx.Reply(to, budget.Reply, reply)
	// The state has only a hash of the sites that are exempt from max_excluded, and an empty disk lacks their list.
	if transitions := t.schedule.Decisions.DescribeTransitions(reply.Newest.Value.Roster); transitions != nil {
		t.ctx.Reply(to, budget.Reply, transitions)
	}
}

func (t *Transfer) newReply(request *wire.StateRequest, newest consensus.Predecessor) *wire.StateReply {
	origin, _ := t.schedule.Decisions.History.GetOldestSlot()
	reply := &wire.StateReply{Token: request.Token, Disk: t.log.GetDiskStatus(), Newest: newest, Origin: origin, Configuration: t.Configuration}
	reply.ConfirmedSlot = t.ConfirmedSlot
	if storedSlot := t.getNewestStoredSlot(); !request.IsPoll && storedSlot > max(newest.Slot, newest.Applied.Slot) {
		reply.NewestStored = storedSlot
	}
	return reply
}

func (t *Transfer) getNewestStoredSlot() model.Slot {
	return max(t.newestStoredAtStart, t.schedule.Decisions.NewestDecided)
}

// HandleReply counts an answer to the read in progress.
func (t *Transfer) HandleReply(from model.NodeID, reply *wire.StateReply) {
	t.ObserveNewerPeer(reply.Disk.NewerPeer)
	if t.handover != nil && reply.Token == t.handover.token {
		t.handleHandoverReply(from, reply)
	}
	if t.poll != nil && reply.Token == t.poll.token {
		t.handlePollReply(from, reply)
	}
	if t.handover != nil && reply.Token == 0 {
		t.handover.decided.Merge(reply.Newest)
	}
	r := t.read
	if r == nil || reply.Token != r.request.Token && reply.Token != 0 || r.hasAnswered[from] {
		return
	}
	r.hasData, r.newestStored = r.hasData || reply.Disk.HasData, max(r.newestStored, reply.NewestStored)
	r.newest.Merge(reply.Newest)
	if t.log.ObservePeerDisk(reply.Disk); reply.Token == 0 {
		return
	}
	if r.hasAnswered[from] = true; r.term.IsAcceptor(from) {
		r.tally.AddAnswer(reply.Disk)
	}
	t.finishIfComplete()
}

// getOwnStateSlot returns the slot of the newest state or decision that the controller holds.
func (t *Transfer) getOwnStateSlot() model.Slot {
	newest := t.getNewestState()
	return max(newest.Slot, newest.Applied.Slot, t.getNewestStoredSlot())
}

// GetNewestStateSlot returns the slot of the newest state or decision that the controller holds, or has read from others.
func (t *Transfer) GetNewestStateSlot() model.Slot {
	if r := t.read; r != nil {
		return max(t.getOwnStateSlot(), r.newest.Slot, r.newest.Applied.Slot, r.newestStored)
	}
	return t.getOwnStateSlot()
}

func (t *Transfer) finishIfComplete() {
	r, term, state := t.read, t.read.term, t.log.GetDiskStatus().State
	hasAskedAll := len(r.hasAnswered) >= term.Cluster.CountMembers() || r.acceptors.completedCount > requestsPerPeer && r.tally.CountAnswers() >= term.Quorums.Majority
	hasAskedOthers := len(r.hasAnswered) >= term.Cluster.CountMembers() ||
		r.sweptSlotCount != 0 && t.slotCount > r.sweptSlotCount+replyTimeoutSlots && (r.others.completedCount > 1 || r.acceptors.completedCount > maxResumeSweeps)
	if t.isResuming {
		t.log.ExtendLoss(t.GetNewestStateSlot())
	}
	switch {
	case !t.needsResume():
	case t.IsFetching || t.log.Terms.IsOutdated() || term != t.log.Terms.GetCurrent():
		return
	case t.isResuming && t.GetNewestStateSlot() >= t.ctx.Slot:
		// No earlier slot can continue that state, and the horizons that would stop the votes are lost.
		return
	case t.isResuming && t.isListening():
		return
	case hasAskedAll && t.isResuming && hasAskedOthers && t.isNewerPeerRunning():
		// The command must not take effect whenever that peer falls silent.
		t.isResuming = false
	case hasAskedAll && t.isResuming && hasAskedOthers && t.CheckResume() == nil:
		if r.hasData {
			t.log.DistrustToken()
		}
		markLaterStatesLost(&r.newest)
		// The rounds of the newest stored slot can outlast that slot.
		t.log.RaiseFloor(t.GetNewestStateSlot())
		t.log.FinishCatchUp(r.newest, model.DiskCurrent)
		// In a large cluster, the read can outlast the waiver that the command has started.
		t.log.WaiveHorizonQuorum()
		t.isResuming, t.resumedTerm = false, term.ID
	case r.tally.NeedsCopies(term.Quorums) && (t.isListening() || t.HasNewerPeer() || !hasAskedOthers):
		return
	case !t.isResuming && r.request.Floor != 0 && r.tally.CoversEveryMajority(term.Quorums):
		// Copies can precede a confirmed inhibit.
		copied := shedding.DecodeState(r.newest.Slot, r.newest.Value)
		if r.tally.NeedsCopies(term.Quorums) && copied.GetRegister().Kind != register.KindAbsent {
			markLaterStatesLost(&r.newest)
		}
		// With a vote log, the acceptor would also count for a read of the previous committee.
		newest, isHandedOver := t.log.ApplyHandover(max(t.ctx.Slot, term.FirstSlot), r.newest)
		switch {
		case isHandedOver && !state.HasVoteLog():
			t.log.FinishCatchUp(newest, model.DiskUnconfirmed)
			t.StartPoll()
		case isHandedOver && t.needsConfirmation() && r.tally.HasPromiseQuorum(term.Quorums):
			// A current disk also counts for the horizon reads of others.
			t.log.Persist(r.request.Floor, nil, func() { t.log.FinishCatchUp(newest, model.DiskCurrent) })
		default:
			return
		}
	default:
		return
	}
	t.read = nil
}

// markLaterStatesLost states an applied output in a later slot than newest. The coordinators then cover any hold in
// the lost states, and reset the register of inhibits.
func markLaterStatesLost(newest *consensus.Predecessor) {
	if newest.Value.Output.Present && newest.Applied.Slot == 0 {
		newest.Applied = consensus.AppliedOutput{Slot: newest.Slot + 1, Kilowatts: newest.Value.Output.Kilowatts}
	}
}

// SubmitResume passes an operator's resume command to the acceptors.
func (t *Transfer) SubmitResume() {
	t.command, t.commandSweep = &wire.Resume{Slot: t.ctx.Slot}, sweep{}
	t.SetTimer(timerRequests, 0, t.ctx.Now)
}

// HandleResume starts a read that needs only a majority of answers, whatever their disks. It ignores a command from before this process's start.
func (t *Transfer) HandleResume(command *wire.Resume) {
	if t.log.Acceptor == nil || command.Slot < model.GetSlot(t.ctx.ConvertToProtocolTime(t.startedAt)) {
		return
	}
	if !t.isNewerPeerRunning() {
		t.log.WaiveHorizonQuorum()
	}
	if !t.isResuming && t.needsResume() {
		t.isResuming, t.read = true, nil
	}
}
