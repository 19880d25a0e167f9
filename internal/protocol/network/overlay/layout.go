package overlay

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// Layout assigns the controllers to the positions of a tree, for one roster. It is immutable.
type Layout struct {
	*Tree
	Roster *roster.Roster

	occupants []model.NodeID
	positions []uint16
	// standbyHubs is indexed by cell.
	standbyHubs []model.NodeID
	// roleLoads caches Topology.listRoleLoads, which visits every position of a tree without relays.
	roleLoads []int
}

func (t *Topology) buildLayout(rotation int, members *roster.Roster) *Layout {
	return newLayout(t.getTree(rotation, members), members)
}

func newLayout(tree *Tree, members *roster.Roster) *Layout {
	layout := &Layout{Tree: tree, Roster: members, occupants: slices.Clone(tree.occupants), positions: tree.indexPositions(tree.occupants)}
	tree.replaceHubs(layout.occupants, layout.positions, members)
	layout.chooseStandbyHubs()
	layout.replaceUnlistedSenders()
	tree.replaceRelays(layout.occupants, layout.positions, members)
	return layout
}

// replaceUnlistedSenders tries to swap each unlisted controller that would send decisions with an idle spare that
// sends none. Leaves send copies, so their receivers would otherwise lack a path for as long as it is down.
func (l *Layout) replaceUnlistedSenders() {
	maxAttempts := 8
	if l.trunkZones != nil {
		// Only the spares of the sender's zone qualify, because its receivers are there.
		maxAttempts = l.idleSpareCount
	}
	for _, id := range l.Roster.Unlisted {
		index := l.GetIndex(id)
		if !l.HasPosition(id) || len(l.Positions[index].Receivers) == 0 || l.Positions[index].IsHub {
			continue
		}
		for attempt := range min(maxAttempts, l.idleSpareCount) {
			spare := l.spares[(index+attempt*l.idleSpareCount/maxAttempts)%l.idleSpareCount]
			leaf, hasBudget := l.positions[spare], l.budgets[spare] >= l.Positions[index].countSends()
			isLocal := l.trunkZones == nil || l.trunkZones[spare] == l.trunkZones[id]
			if len(l.Positions[leaf].Receivers) == 0 && hasBudget && isLocal && l.IsFit(l.Roster, spare) {
				l.occupants[index], l.occupants[leaf], l.positions[spare], l.positions[id] = spare, id, uint16(index), leaf
				break
			}
		}
	}
}

// GetOccupant returns the controller at a position other than a head.
func (l *Layout) GetOccupant(index int) model.NodeID { return l.occupants[index] }

// HasPosition reports whether id is a member in the layout's epoch. A controller has a position in each of its own layouts, but its peers need not.
func (l *Layout) HasPosition(id model.NodeID) bool {
	return int(id) < len(l.positions) && l.positions[id] != 0
}

// GetIndex returns the index of a controller's position. Without HasPosition, it is the last index, which suffices
// for timing. That position is a leaf, or in a small cluster possibly a head without children.
func (l *Layout) GetIndex(id model.NodeID) int {
	if !l.HasPosition(id) {
		return len(l.Positions) - 1
	}
	return int(l.positions[id])
}

// GetPosition returns the position at GetIndex.
func (l *Layout) GetPosition(id model.NodeID) *Position { return l.Positions[l.GetIndex(id)] }

// GetServerCount returns how many controllers have links that are fit to answer requests.
func (l *Layout) GetServerCount() int { return len(l.ring) + len(l.relays) }

// GetServer returns one of them.
func (l *Layout) GetServer(rank int) model.NodeID {
	if rank < len(l.ring) {
		return l.ring[rank]
	}
	return l.occupants[l.relays[rank-len(l.ring)]]
}

// GetLastHop returns the time from the first send of a broadcast by the parent of id until id has it.
func (l *Layout) GetLastHop(id model.NodeID) time.Duration {
	position := l.GetPosition(id)
	return max(position.Hop, position.Arrival-l.Positions[position.Parent].Arrival)
}
