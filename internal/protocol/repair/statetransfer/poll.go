package statetransfer

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// The quorum of promises covers only a few old disks, but any controller can hold the newest state. So an acceptor that restarts
// while nothing is decided polls the others. It promises once all have answered or the first are overdue, and polls on until a slot is decided.
// A disk image can restore tokens that are not recognized as copies, so a first start with tokens polls too, and takes place only if nobody has data.

// poll is the search for a decided state that the acceptor's disk may lack.
type poll struct {
	token       uint64
	hasAnswered map[model.NodeID]bool
	sweep       sweep
}

func (t *Transfer) needsPoll() bool {
	return t.log.IsAcceptor() && t.log.Guard.HasFloor() && (t.log.GetDiskStatus().State == model.DiskUnconfirmed || t.log.MayBeFirstStart()) && t.schedule.IsStalled()
}

// StartPoll starts the poll if it is needed. It must follow the horizon read, which shows that the acceptor reaches the others.
func (t *Transfer) StartPoll() {
	if t.poll == nil && t.needsPoll() {
		t.poll = &poll{token: t.ctx.Random.Uint64(), hasAnswered: map[model.NodeID]bool{t.ctx.ID: true}}
		t.log.DeferPromises(t.ctx.Instant.Monotonic + t.getPollTimeout())
		t.sendPollRequests()
	}
}

// getPollTimeout allows for the requests that the own link can send in two slots. A narrow trunk spreads them over more.
func (t *Transfer) getPollTimeout() time.Duration {
	lastSlot := t.ctx.Slot + model.Slot((2*t.getSweepLimit()-1)/t.getPollLimit())
	return lastSlot.GetStart() - t.ctx.Now + 2*t.schedule.GetTiming().RoundTrip
}

// getPollLimit returns the most requests of a poll in one slot. After a power failure all acceptors poll,
// while their clock probes take half of a narrow trunk. The polls take a quarter.
func (t *Transfer) getPollLimit() int {
	interval := 2 * t.schedule.Topology.GetTrunkProbeInterval(t.ctx.ID)
	return max(1, min(t.getSweepLimit(), int(model.SlotDuration/max(1, interval))))
}

// continuePoll sends this slot's requests.
func (t *Transfer) continuePoll() {
	if t.poll != nil && t.needsPoll() && (t.log.DefersPromises() || t.slotCount%slowPeriodSlots == 0) {
		t.sendPollRequests()
	}
	t.StartPoll()
	t.finishFirstStart()
}

func (t *Transfer) finishFirstStart() {
	// A majority of original tokens has never voted, so a peer that has fallen silent belonged to another cluster.
	if t.poll != nil && t.log.MayBeFirstStart() && !t.log.DefersPromises() && !t.isNewerPeerRunning() {
		t.log.FinishCatchUp(consensus.Predecessor{}, model.DiskCurrent)
	}
}

func (t *Transfer) sendPollRequests() {
	p, term := t.poll, t.log.Terms.GetCurrent()
	size, offset := term.Cluster.GetSize(), t.getSweepOffset()
	request := &wire.StateRequest{Token: p.token, Floor: t.ctx.Slot - 1, IsPoll: true}
	t.continueSweepWithin(t.getPollLimit(), &p.sweep, request, size, func(index int) (model.NodeID, bool) {
		id := model.NodeID((index + offset) % size)
		return id, !p.hasAnswered[id] && term.Cluster.IsMember(id)
	})
}

func (t *Transfer) handlePollReply(from model.NodeID, reply *wire.StateReply) {
	if t.log.ObserveState(reply.Newest); reply.Disk.HasData {
		t.log.ObserveData()
	}
	if t.poll.hasAnswered[from] = true; len(t.poll.hasAnswered) >= t.log.Terms.GetCurrent().Cluster.CountMembers() {
		t.log.DeferPromises(0)
		t.finishFirstStart()
	}
}
