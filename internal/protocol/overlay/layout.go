package overlay

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// CertifierCount is the number of controllers that act as the root of an acknowledgement wave.
const CertifierCount = 3

// Roles are taken from a list of candidates that rotates by the stride in each
// slot: coordinators from index 0, certifiers and relays from these offsets.
// Thus a controller has one heavy role at a time, and the late rounds of one
// slot do not use the coordinators of the next.
const (
	minStride       = 37
	certifierOffset = 88
	relayOffset     = 96
	cachedLayouts   = 12
)

// Layout assigns controllers to roles for one slot and roster. It is immutable.
type Layout struct {
	Slot       model.Slot
	Roster     *roster.Roster
	Certifiers []model.NodeID
	// Acceptors is the order in which coordinators address the committee: preferred members first.
	Acceptors []model.NodeID

	tree           *Tree
	firstRoundSize int
	// pool holds the coordinators of all rounds: the listed controllers, preferred ones first.
	pool      []model.NodeID
	occupants []model.NodeID
	positions []uint16
	// copyRing holds the listed controllers in preorder, if Timing.CopiesDecision is set.
	copyRing []model.NodeID
}

// GetLayout returns the layout of slot under members.
func (t *Topology) GetLayout(slot model.Slot, members *roster.Roster) *Layout {
	for _, layout := range slices.Backward(t.layouts) {
		if layout.Slot == slot && layout.Roster.ID == members.ID {
			return layout
		}
	}
	if len(t.layouts) == cachedLayouts {
		t.layouts = slices.Delete(t.layouts, 0, 1)
	}
	t.layouts = append(t.layouts, t.buildLayout(slot, members))
	return t.layouts[len(t.layouts)-1]
}

// candidateClass orders the candidates for a role.
type candidateClass uint8

const (
	classPreferred candidateClass = iota
	classAvoided
	classUnlisted
)

func classifyCandidates(size int, members *roster.Roster) []candidateClass {
	classes := make([]candidateClass, size)
	for _, id := range members.Weak.Union(members.Suspect) {
		classes[id] = classAvoided
	}
	for _, id := range members.Unlisted {
		classes[id] = classUnlisted
	}
	return classes
}

// rankCandidates rotates each ring for slot, and orders the result by class.
func (t *Topology) rankCandidates(slot model.Slot, classes []candidateClass, rings ...[]model.NodeID) (candidates []model.NodeID, preferredCount, listedCount int) {
	var groups [classUnlisted + 1][]model.NodeID
	groups[classPreferred] = make([]model.NodeID, 0, len(rings[0])+len(t.Committee))
	for _, ring := range rings {
		start := int(uint64(slot)%uint64(len(ring))) * t.stride % len(ring)
		for _, part := range [][]model.NodeID{ring[start:], ring[:start]} {
			for _, id := range part {
				groups[classes[id]] = append(groups[classes[id]], id)
			}
		}
	}
	listed := append(groups[classPreferred], groups[classAvoided]...)
	return append(listed, groups[classUnlisted]...), len(groups[classPreferred]), len(listed)
}

func (t *Topology) buildLayout(slot model.Slot, members *roster.Roster) *Layout {
	size := t.Cluster.GetSize()
	classes := classifyCandidates(size, members)
	candidates, preferredCount, listedCount := t.rankCandidates(slot, classes, t.rings...)
	acceptors, _, _ := t.rankCandidates(slot, classes, t.Committee)
	layout := &Layout{
		Slot:           slot,
		Roster:         members,
		Acceptors:      acceptors,
		tree:           &t.Tree,
		firstRoundSize: t.Cluster.FirstRoundCoordinators,
		pool:           candidates[:max(listedCount, t.Cluster.FirstRoundCoordinators)],
		occupants:      make([]model.NodeID, size),
		positions:      make([]uint16, size),
	}

	// In a small cluster the offsets shrink until certifiers and relays fit among the preferred.
	relayCount := len(t.Tree.relays)
	relayStart := max(0, min(relayOffset, preferredCount-relayCount))
	certifierStart := max(0, min(certifierOffset, relayStart-CertifierCount))
	layout.Certifiers = candidates[certifierStart : certifierStart+CertifierCount]

	// Slow controllers get the leaves that are reached first, and unlisted ones the last.
	relayEnd := relayStart + relayCount
	avoidedStart, unlistedStart := max(relayEnd, preferredCount), max(relayEnd, listedCount)
	leaves := slices.Concat(candidates[avoidedStart:unlistedStart], candidates[:relayStart], candidates[relayEnd:avoidedStart], candidates[unlistedStart:])
	layout.assignPositions(t.Tree.relays, candidates[relayStart:relayEnd])
	layout.assignPositions(t.Tree.leaves, leaves)
	if t.Timing.CopiesDecision {
		layout.copyRing = slices.DeleteFunc(slices.Clone(layout.occupants), func(id model.NodeID) bool { return classes[id] == classUnlisted })
	}
	return layout
}

func (l *Layout) assignPositions(positions []int, ids []model.NodeID) {
	for index, position := range positions {
		l.occupants[position], l.positions[ids[index]] = ids[index], uint16(position)
	}
}

// GetOccupant returns the controller at a position of the tree.
func (l *Layout) GetOccupant(position int) model.NodeID { return l.occupants[position] }

// GetPosition returns the position of a controller in the tree.
func (l *Layout) GetPosition(id model.NodeID) int { return int(l.positions[id]) }

// HasRootDuty reports whether id is a certifier, or a coordinator of a fault-free slot.
func (l *Layout) HasRootDuty(id model.NodeID) bool {
	return slices.Contains(l.Certifiers, id) || slices.Contains(l.GetCoordinators(1), id) || slices.Contains(l.GetCoordinators(2), id)
}

// ListCopyReceivers returns the controllers to which id sends a copy of the decision. Among the listed
// controllers in preorder they are a third of the tree apart, so each gets two copies from other subtrees.
func (l *Layout) ListCopyReceivers(id model.NodeID) []model.NodeID {
	index := slices.Index(l.copyRing, id)
	if size := len(l.copyRing); index >= 0 && size >= 3 {
		return []model.NodeID{l.copyRing[(index+size/3)%size], l.copyRing[(index+2*size/3)%size]}
	}
	return nil
}

// IsIdle reports whether id is a leaf without a root duty.
func (l *Layout) IsIdle(id model.NodeID) bool {
	return l.tree.IsLeaf(l.GetPosition(id)) && !l.HasRootDuty(id)
}

// GetFirstOrdinal returns how many coordinators precede those of round.
func (l *Layout) GetFirstOrdinal(round int) int {
	if round == 1 {
		return 0
	}
	return l.firstRoundSize + (round-2)*consensus.CoordinatorsPerRound
}

// GetCoordinators returns the coordinators of round.
func (l *Layout) GetCoordinators(round int) []model.NodeID {
	first, end := l.GetFirstOrdinal(round), l.GetFirstOrdinal(round+1)
	if end <= len(l.pool) {
		return l.pool[first:end]
	}
	coordinators := make([]model.NodeID, end-first)
	for index := range coordinators {
		coordinators[index] = l.pool[(first+index)%len(l.pool)]
	}
	return coordinators
}
