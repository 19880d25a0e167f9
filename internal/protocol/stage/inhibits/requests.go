package inhibits

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// This file holds an acceptor's service for the sites: it passes their writes toward the keeper, and answers from the
// decided snapshot.

const (
	// requestLifetimeSlots is for how long an acceptor keeps a request that it cannot answer yet.
	requestLifetimeSlots = 32
	// writeFanIn is the number of acceptors that pass their writes to one parent. Each does so at most twice in a slot.
	writeFanIn = 8
	// keeperRotationSlots is how long one acceptor is the keeper,
	// so that one that reaches too few others delays no write for good.
	keeperRotationSlots = 128
	// maxBatchBytes bounds the writes of one message.
	// batchRateDivisor limits them to that part of the link's bytes per slot.
	maxBatchBytes, batchRateDivisor = 900, 32
)

// waitingRequest is the newest request of a site.
type waitingRequest struct {
	register.Request
	site       model.NodeID
	expirySlot model.Slot
}

// requestServer holds at most one request and one write of each site.
type requestServer struct {
	requests []waitingRequest
	// answerCount counts the answers in answerSlot.
	answerCount int
	answerSlot  model.Slot
	// writes were made in writeEpoch. They are in the order of their arrival.
	writes     []register.Write
	writeEpoch uint32
	// eagerSlot is the last slot in which a write has been passed on without waiting for the timer.
	eagerSlot model.Slot
}

func (i *Inhibits) handleRequest(from model.NodeID, request register.Request) {
	if !i.isAcceptor() || request.Write.Slot != 0 && request.Write.Site != from {
		return
	}
	s := &i.server
	s.requests = slices.DeleteFunc(s.requests, func(other waitingRequest) bool { return other.site == from })
	s.requests = append(s.requests, waitingRequest{request, from, i.ctx.Slot + requestLifetimeSlots})
	i.answerRequests()
	if request.Write.Slot != 0 {
		i.handleWrites(request.Epoch, request.Write)
	}
}

func (i *Inhibits) answerRequests() {
	s := &i.server
	if len(s.requests) == 0 {
		return
	}
	if s.answerSlot != i.ctx.Slot {
		s.answerSlot, s.answerCount = i.ctx.Slot, 0
	}
	snapshot, epoch := i.findReadable(), i.decided.epoch.GetEpoch()
	maxAnswerCount := max(i.ctx.Governor.GetBudget()/requestBudgetDivisor, 1)
	s.requests = slices.DeleteFunc(s.requests, func(request waitingRequest) bool {
		isReady := snapshot != nil && request.Epoch <= epoch && request.MinSlot <= i.decided.slot &&
			(request.Write.Slot == 0 || !snapshot.AcceptsWrite(request.Write))
		if !isReady || s.answerCount >= maxAnswerCount {
			return request.expirySlot <= i.ctx.Slot
		}
		answer := snapshot.ReadSite(i.getCurrentTable(), request.site)
		answer.Slot, answer.Epoch = i.decided.slot, epoch
		i.ctx.Reply(request.site, budget.Reply, (*wire.InhibitAnswer)(&answer))
		s.answerCount++
		return true
	})
}

// handleWrites passes the first writes of a slot on at once. Further ones wait for the timer, and share one message.
func (i *Inhibits) handleWrites(epoch uint32, writes ...register.Write) {
	s := &i.server
	if !i.isAcceptor() || epoch != i.configurations.GetConfiguration().Epoch {
		return
	}
	if s.writeEpoch != epoch {
		s.writeEpoch, s.writes = epoch, nil
	}
	for _, write := range writes {
		index := slices.IndexFunc(s.writes, func(other register.Write) bool { return other.Site == write.Site })
		if index < 0 {
			s.writes = append(s.writes, write)
		} else if write.Slot > s.writes[index].Slot {
			s.writes[index] = write
		}
	}
	if s.eagerSlot != i.ctx.Slot && i.passWrites() {
		s.eagerSlot = i.ctx.Slot
	}
}

// passWrites starts a draft at the keeper, and elsewhere sends one batch to the parent. It reports whether it has.
func (i *Inhibits) passWrites() bool {
	s, snapshot := &i.server, i.findDecided()
	s.writes = slices.DeleteFunc(s.writes, func(write register.Write) bool {
		isOutdated := s.writeEpoch != i.configurations.GetConfiguration().Epoch ||
			write.Slot+register.DraftLifetimeSlots < i.ctx.Slot
		return isOutdated || snapshot != nil && !snapshot.AcceptsWrite(write)
	})
	if len(s.writes) == 0 && !i.needsKeeper() {
		return false
	}
	tree := i.listAcceptorsFromKeeper()
	index := slices.Index(tree, i.ctx.ID)
	if index == 0 {
		return i.startDraft()
	}
	batch := i.selectBatch(s.writes)
	// An unlisted acceptor has the index -1, and sends to the keeper.
	message := &wire.RegisterWrites{Epoch: s.writeEpoch, Writes: batch}
	if len(batch) == 0 || !i.ctx.Send(tree[(index-1)/writeFanIn], budget.Recovery, message) {
		return false
	}
	s.writes = s.writes[len(batch):]
	return true
}

// listAcceptorsFromKeeper returns the listed acceptors: the keeper, the other preferred ones, and the rest.
func (i *Inhibits) listAcceptorsFromKeeper() []model.NodeID {
	acceptors, preferredCount := i.listAcceptors()
	keeperIndex := getKeeperIndex(i.ctx.Slot, preferredCount)
	return slices.Concat(acceptors[keeperIndex:preferredCount], acceptors[:keeperIndex], acceptors[preferredCount:])
}

// getBatchBytes returns the length of a background message that does not delay the slot's own on this controller's
// link.
func (i *Inhibits) getBatchBytes() int {
	path := i.schedule.GetOwnPath()
	maxBatchTime := cmp.Or(path.GetSerializationTime(maxBatchBytes), 1)
	return min(int(model.SlotDuration/batchRateDivisor*maxBatchBytes/maxBatchTime), maxBatchBytes)
}

// selectBatch returns a copy of the first writes that fit one message, and of at least one.
func (i *Inhibits) selectBatch(writes []register.Write) (batch []register.Write) {
	remainingBytes := i.getBatchBytes()
	for _, write := range writes {
		remainingBytes -= wire.EstimateWriteBytes(write)
		if remainingBytes < 0 && len(batch) > 0 {
			break
		}
		batch = append(batch, write)
	}
	return batch
}
