package check

import "github.com/mistral-grid/gridpact/internal/protocol/model"

const (
	chunkSlots = 1024
	// maxChunks bounds the ledger to 12 days of slots, in 64 MB.
	maxChunks = 4096
	// maxOpenProposals bounds the proposals of undecided slots to 64 MB.
	maxOpenProposals = 1 << 23
)

// entry is the first recorded outcome of a slot.
type entry struct {
	decision model.Proposal
	reporter model.NodeID
	// isReported is false for an outcome that only a read-back has shown.
	isDecided, isReported, isReadBack bool
	// hasDroppedProposals is set if the slot's proposals were discarded before it was decided.
	hasDroppedProposals bool
}

// ledger holds the outcome of each slot, and the proposals of each undecided one.
type ledger struct {
	chunks     map[model.Slot]*[chunkSlots]entry
	chunkOrder []model.Slot
	// lastChunk caches the lookup of lastKey.
	lastChunk *[chunkSlots]entry
	lastKey   model.Slot
	// forgottenUntil is the end of the newest discarded chunk.
	forgottenUntil model.Slot

	proposals     map[model.Slot][]model.Proposal
	proposalOrder []model.Slot
	proposalCount int
}

func newLedger() ledger {
	return ledger{chunks: map[model.Slot]*[chunkSlots]entry{}, proposals: map[model.Slot][]model.Proposal{}}
}

func (l *ledger) getEntry(slot model.Slot) *entry {
	if key := slot / chunkSlots; l.lastChunk == nil || key != l.lastKey {
		if l.chunks[key] == nil {
			if len(l.chunkOrder) == maxChunks {
				l.forgottenUntil = (l.chunkOrder[0] + 1) * chunkSlots
				delete(l.chunks, l.chunkOrder[0])
				l.chunkOrder = l.chunkOrder[1:]
			}
			l.chunks[key], l.chunkOrder = new([chunkSlots]entry), append(l.chunkOrder, key)
		}
		l.lastChunk, l.lastKey = l.chunks[key], key
	}
	return &l.lastChunk[slot%chunkSlots]
}

func (l *ledger) addProposal(slot model.Slot, proposal model.Proposal) {
	if l.getEntry(slot).isDecided {
		return
	}
	if l.proposals[slot] == nil {
		l.proposalOrder = append(l.proposalOrder, slot)
	}
	l.proposals[slot] = append(l.proposals[slot], proposal)
	l.proposalCount++
	for len(l.proposalOrder) > 0 {
		oldest := l.proposalOrder[0]
		if l.proposals[oldest] != nil && l.proposalCount <= maxOpenProposals && len(l.proposalOrder) <= maxChunks*chunkSlots {
			break
		}
		l.proposalOrder = l.proposalOrder[1:]
		if l.takeProposals(oldest) != nil {
			l.getEntry(oldest).hasDroppedProposals = true
		}
	}
}

func (l *ledger) takeProposals(slot model.Slot) []model.Proposal {
	proposals := l.proposals[slot]
	delete(l.proposals, slot)
	l.proposalCount -= len(proposals)
	return proposals
}
