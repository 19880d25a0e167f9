package overlay

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// Behind narrow trunks, only a few members of each zone are children of a head: the zone's entries. The others are below them,
// so that their decisions, acknowledgements and offers cross no trunk, and the loss of a zone orphans nobody else.
// See journal/trunks.md.

const (
	// With fewer than minEntryCount, the bursts of the entries, or a further level, take longer than the queue that they save.
	minEntryCount = 4
	// entryBurstTime is the burst of an entry below which further entries gain no time.
	entryBurstTime = 5 * time.Millisecond
	// maxMembersPerEntry gives a large zone more entries.
	maxMembersPerEntry = 20
)

// zoneBranch is the part of a growing forest that lies in one zone.
type zoneBranch struct {
	// queue holds the zone's senders that are fit to relay, and have room for a child.
	queue senderQueue
	// entryHeads has the group of each entry.
	entryHeads []int
	// Of its size members, bestCount are as good as the core, and slowCount are not fit to relay.
	size, bestCount, slowCount int
}

// zoneForest is the state of growZoneForest.
type zoneForest struct {
	forest
	*builder
	maxDepth int
	// branches is in the order of the zones' first members. slowQueue holds the senders of all zones that are not fit to relay.
	branches  []*zoneBranch
	slowQueue senderQueue
}

// followsZones reports whether growZoneForest builds the tree. The hubs of cells need the first sends of the heads.
func (b *builder) followsZones() bool { return b.HasNarrowTrunks() && len(b.cells) == 0 }

// growZoneForest is growForest, but a controller goes to the position of its own zone whose next send arrives first.
// One whose link is not fit to relay goes to another zone if its own has no room.
func (b *builder) growZoneForest(order []model.NodeID, headCount, maxDepth int) forest {
	f := &zoneForest{builder: b, maxDepth: maxDepth, forest: forest{senders: make([]sender, 0, len(order)+headCount)}}
	branchesByZone, maxRelayCost := map[int]*zoneBranch{}, 2*b.getCost(order[0])
	for _, id := range order {
		zone := b.Cluster.Zones[id]
		if branchesByZone[zone] == nil {
			branchesByZone[zone] = &zoneBranch{}
			f.branches = append(f.branches, branchesByZone[zone])
		}
		branchesByZone[zone].size++
		if b.getCost(id) > maxRelayCost {
			branchesByZone[zone].slowCount++
		} else if b.paths[id].getCost() <= b.core.getCost() {
			branchesByZone[zone].bestCount++
		}
	}
	headFanOutLimit := min(b.getHeadFanOutLimit(), maxFanOut)
	// An acceptor votes to the heads one after another.
	for group := range headCount {
		f.heads = append(f.heads, f.addSender(b.newSender(0, b.core, b.core.getBurst(group), 0, headFanOutLimit)))
	}
	// The entries into a zone queue on its trunk for at most timeconst.HostAllowance.
	trunkLimit, headLimit := int(timeconst.HostAllowance/b.trunkDelay), max(1, headCount*headFanOutLimit/len(f.branches))
	countEntries := func(branch *zoneBranch) int {
		usefulCount := 1 + int(b.paths[order[0]].getBurst(branch.size)/entryBurstTime)
		// The rotating roles and the spares need the other half of the best links.
		return min(headLimit, max(minEntryCount, min(trunkLimit, usefulCount, branch.bestCount/2), branch.size/maxMembersPerEntry))
	}
	// The slowest link sets the action time, so children of the heads shorten that only if all slow links are among them.
	areSlowLinksDirect := !slices.ContainsFunc(f.branches, func(branch *zoneBranch) bool {
		return branch.slowCount > min(trunkLimit, headLimit-countEntries(branch))
	})
	for _, id := range order {
		branch, queue := branchesByZone[b.Cluster.Zones[id]], &f.slowQueue
		isFit := b.getCost(id) <= maxRelayCost
		if isFit {
			queue = &branch.queue
		}
		needsEntry := isFit && len(branch.entryHeads) < countEntries(branch) || !isFit && areSlowLinksDirect
		group := f.chooseHead(branch)
		switch {
		case needsEntry && group >= 0:
			branch.entryHeads = append(branch.entryHeads, group)
			f.addChild(f.heads[group], id, queue)
		case len(branch.queue) > 0:
			f.addChild(takeFirstSender(&branch.queue, f.senders), id, queue)
		case isFit && len(branch.entryHeads) > 0:
			return forest{duration: model.Never}
		default:
			parent := f.takeRemoteSender(group)
			if parent == nil {
				return forest{duration: model.Never}
			}
			f.addChild(parent, id, queue)
		}
	}
	f.duration += time.Duration(f.depth) * b.core.GetLatency(b.core)
	return f.forest
}

// chooseHead returns the group of the head with room whose next send arrives first, or -1. It prefers
// one without an entry into branch, so that the crash of a head leaves most of each zone informed.
func (f *zoneForest) chooseHead(branch *zoneBranch) int {
	best, bestArrival := -1, model.Never
	for group, head := range f.heads {
		arrival := head.firstArrival + time.Duration(len(head.children))*head.gap
		if slices.Contains(branch.entryHeads, group) {
			arrival += model.SlotDuration
		}
		if len(head.children) < head.fanOutLimit && arrival < bestArrival {
			best, bestArrival = group, arrival
		}
	}
	return best
}

// takeRemoteSender returns the sender of any zone whose next send arrives first, or nil. group is the result of chooseHead.
func (f *zoneForest) takeRemoteSender(group int) *sender {
	best := &f.slowQueue
	for _, branch := range f.branches {
		if len(branch.queue) > 0 && (len(*best) == 0 || branch.queue[0] < (*best)[0]) {
			best = &branch.queue
		}
	}
	switch {
	case group >= 0 && (len(*best) == 0 || f.heads[group].getNextArrival() <= (*best)[0].getDuration()):
		return f.heads[group]
	case len(*best) > 0:
		return takeFirstSender(best, f.senders)
	default:
		return nil
	}
}

// takeFirstSender returns the first sender of queue, which must then get a child.
func takeFirstSender(queue *senderQueue, senders []sender) *sender {
	first := &senders[(*queue)[0].getIndex()]
	childCount := len(first.children) + 1
	queue.advanceFirst(first.firstArrival+time.Duration(childCount)*first.gap, childCount >= first.fanOutLimit)
	return first
}

// addChild makes id the last child of parent, and adds it to queue if it may have children.
func (f *zoneForest) addChild(parent *sender, id model.NodeID, queue *senderQueue) {
	arrival := parent.firstArrival + time.Duration(len(parent.children))*parent.gap
	child := f.addSender(f.newSender(id, f.paths[id], arrival, parent.depth+1, min(f.getRelayFanOutLimit(id), maxFanOut)))
	parent.children = append(parent.children, child)
	if child.depth < f.maxDepth && child.fanOutLimit > 0 {
		queue.addSender(child.firstArrival+timeconst.RelayPenalty, len(f.senders)-1)
	}
}

// listLeafSets divides leaves into the sets within which placeLeaves may exchange the occupants.
func (b *builder) listLeafSets(leaves []int) (sets [][]int) {
	if !b.followsZones() {
		return [][]int{leaves}
	}
	indexesByZone := map[int]int{}
	for _, leaf := range leaves {
		zone := b.Cluster.Zones[b.occupants[leaf]]
		if _, found := indexesByZone[zone]; !found {
			indexesByZone[zone], sets = len(sets), append(sets, nil)
		}
		sets[indexesByZone[zone]] = append(sets[indexesByZone[zone]], leaf)
	}
	return sets
}

// getRingTime returns Timing.ringTime. The links of the ring and of the relays together serve every member.
func (b *builder) getRingTime() time.Duration {
	getTime := func(datagramCount, budget int) time.Duration {
		return model.SlotDuration * time.Duration(datagramCount) / time.Duration(max(1, budget))
	}
	linkBudget := len(b.ring) * b.core.Budget
	if b.followsZones() {
		for _, index := range b.relays {
			// A relay with a tight budget has no room for repairs.
			if path := b.getPathAt(index); !path.HasTightBudget() && !slices.Contains(b.ring, b.occupants[index]) {
				linkBudget += path.Budget
			}
		}
	}
	linkTime := getTime(peakDatagramsPerMember*b.coreSiteCount, linkBudget)
	return max(linkTime, getTime(b.countTrunkDatagrams(), b.Timing.RingBudget))
}

// countTrunkDatagrams returns how many datagrams the trunks of the ring carry in a slot of an emergency,
// repairs included. A member whose parent is in its own zone needs no trunk.
func (b *builder) countTrunkDatagrams() int {
	allCount := peakDatagramsPerMember * b.coreSiteCount
	if !b.followsZones() {
		return allCount
	}
	// A proposal or a vote is as long as two typical datagrams, and the zones of the roles get more than their share.
	const datagramsPerVote = 3
	count := datagramsPerVote * (b.PreparedSetSize + len(b.Heads)) * b.Timing.ProposeFanOut
	for index, position := range b.Positions {
		if !position.IsHead() && (b.Positions[position.Parent].IsHead() || b.CrossesNarrowTrunk(b.occupants[index], b.occupants[position.Parent])) {
			count += peakDatagramsPerMember
		}
	}
	return min(allCount, count)
}
