package sealing

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Once an acceptor is sealed, every further timely slot of its term names the change, unless the cluster has continued from older data.

// lostSealSlots exceeds the number of decisions from before a seal that can arrive after it.
const lostSealSlots = 16

// sealEvidence counts the timely slots in a row that do not name the acceptor's seal. lastSlot is the last of them.
type sealEvidence struct {
	slotCount int
	lastSlot  model.Slot
}

// isOfLostChange reports whether message would seal or commit for a change that is lost, or that a recent timely slot does not name.
// If this controller has only missed the change's start, the sender's repetition succeeds.
func (s *Sealing) isOfLostChange(message *wire.Succession) bool {
	if message.Step != wire.StepRequest && message.Step != wire.StepChosen {
		return false
	}
	successor := message.Request.Successor
	slot := s.tracker.FindSlotWithoutChange(successor.Hash)
	return s.tracker.IsLostSuccessor(successor) || slot != 0 && slot >= s.ctx.Slot-s.schedule.GetStaleAge()
}

// detectLostSeal runs once per slot.
func (s *Sealing) detectLostSeal() {
	seal, evidence := s.log.GetSeal(), &s.sealEvidence
	switch slot := s.tracker.FindSlotWithoutChange(seal.Successor.Hash); {
	case !seal.IsPresent() || seal.Term != s.log.Terms.GetNewest().ID || slot == 0:
		*evidence = sealEvidence{}
	case slot > evidence.lastSlot:
		if *evidence = (sealEvidence{evidence.slotCount + 1, slot}); evidence.slotCount >= lostSealSlots {
			s.tracker.ObserveLostSeal()
		}
	}
}
