package distribution

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// fanOut chunks of the largest size fit into maxLinkTime on the reference link. 1,000 controllers then need seven levels.
const fanOut = 3

// fetchesPerSlot controllers begin the download of an announced configuration in each slot, or as many as fit all into maxFetchDelaySlots.
const fetchesPerSlot, maxFetchDelaySlots = 64, 16

// chooseEstablishedPeer prefers an idle, local peer outside the highest eighth of the IDs, which can be new sites that lack the configuration too.
func (d *Distributor) chooseEstablishedPeer() model.NodeID {
	layout, topology := d.schedule.GetLayout(d.ctx.Slot), d.schedule.Topology
	return d.schedule.ChoosePeer(func(peer model.NodeID) bool {
		return int(peer) < topology.Cluster.GetSize()*7/8 && layout.GetPosition(peer).IsLeaf() && !topology.IsAcceptor(peer) && d.isLocal(d.ctx.ID, peer)
	})
}

// choosePeer returns a source outside the tree.
func (d *Distributor) choosePeer() model.NodeID {
	running, topology := &d.download, d.schedule.Topology
	switch turn := running.failureCount % 4; {
	case d.schedule.IsEdge() && turn != 3:
	case running.Announcement.Hash != 0 && d.ctx.Random.IntN(topology.Cluster.CountMembers()) < 2:
		// The origin can be the only holder. If all ask at once, two of them ask it.
		return running.Announcement.Origin
	case running.failureCount%8 == 7:
		// The origin can have lost its disk, and the only holder can be a weak or busy peer, which no other case draws.
		members, _ := d.schedule.Decisions.GetNewestRoster()
		if peers := slices.DeleteFunc(topology.Cluster.ListMembers(), func(id model.NodeID) bool { return id == d.ctx.ID || !members.Lists(id) }); len(peers) > 0 {
			return peers[d.ctx.Random.IntN(len(peers))]
		}
	case running.IsUrgent && d.schedule.IsStalled() == (turn != 3), !running.IsUrgent && running.Key.Hash == 0 && turn == 2:
		// The acceptors are the only peers in an old cluster file that are likely to be members still, and the likeliest to hold earlier epochs. They are spared while slots are decided.
		return d.schedule.ChooseAcceptor()
	case topology.Cluster.TrunkKbitPerSecond > 0 && turn != 3:
		// A peer in the own zone spares the trunk, but one on a narrow link would send smaller chunks than the trunk allows.
		remote := d.schedule.ChooseIdlePeer()
		local := slices.DeleteFunc(d.rankServers(d.ctx.Slot), func(id model.NodeID) bool {
			return id == d.ctx.ID || !d.isLocal(d.ctx.ID, id) || d.getChunkBytes(id) < d.getChunkBytes(remote)
		})
		if len(local) == 0 {
			return remote
		}
		return local[d.ctx.Random.IntN((len(local)+1)/2)]
	}
	return d.schedule.ChooseIdlePeer()
}

// isLocal reports whether no trunk lies between two controllers.
func (d *Distributor) isLocal(first, second model.NodeID) bool {
	cluster := &d.schedule.Topology.Cluster
	return cluster.TrunkKbitPerSecond == 0 || cluster.AreInSameZone(first, second)
}

// rankServers returns the listed core sites of slot: the idle ones on good links, the others on good links, and the rest.
func (d *Distributor) rankServers(slot model.Slot) []model.NodeID {
	layout := d.schedule.GetLayout(slot)
	topology := d.schedule.Topology.GetTopologyOf(layout.Roster)
	var idle, busy []model.NodeID
	isRanked := make([]bool, topology.Cluster.GetSize())
	for rank := range layout.GetServerCount() {
		switch id := layout.GetServer(rank); {
		case isRanked[id] || !layout.Roster.IsPreferred(id):
		case layout.GetPosition(id).IsLeaf() && !topology.IsAcceptor(id):
			idle, isRanked[id] = append(idle, id), true
		default:
			busy, isRanked[id] = append(busy, id), true
		}
	}
	return slices.Concat(idle, busy, slices.DeleteFunc(topology.Cluster.ListMembers(), func(id model.NodeID) bool { return isRanked[id] || topology.IsEdge(id) || !layout.Roster.Lists(id) }))
}

// getFetchDelay returns how many slots after an announcement the controller of rank, among count, begins its download.
// Each needs milliseconds of CPU time to decode and store it, so controllers that share cores would miss their leases if all did so at once.
// The delay never falls with the rank, so no child precedes its parent. The first two groups have none, because the levels of the tree separate them.
func getFetchDelay(rank, count int) model.Slot {
	return model.Slot(max(0, rank/max(fetchesPerSlot, count/maxFetchDelaySlots+1)-1))
}

// findParent returns the controller's parent and depth in the tree of an announcement, and its result of getFetchDelay. The depth is 0 if it has no position there, or has missed the start.
// The origin has one child, because its link can be slow. Below that is a heap of the first controller behind each trunk, and below each of those a heap of the others there.
// An edge site is a child of one of its hubs.
func (d *Distributor) findParent(announcement model.EpochState) (parent model.NodeID, depth int, delay model.Slot) {
	if d.schedule.Decisions.GetDecidedRoster(announcement.Since) == nil || d.ctx.Slot-announcement.Since > d.schedule.GetStaleAge() {
		return 0, 0, 0
	}
	layout := d.schedule.GetLayout(announcement.Since)
	if !layout.IsEdge(d.ctx.ID) {
		return d.findCoreParent(announcement, d.ctx.ID)
	}
	// The hubs share the edge sites of a cell, which begin one after another.
	active, standby := layout.GetHubs(d.ctx.ID)
	rank := layout.GetIndex(d.ctx.ID) - layout.GetIndex(active)
	parent = []model.NodeID{active, standby}[rank%2]
	_, depth, delay = d.findCoreParent(announcement, parent)
	return parent, depth + 1, delay + model.Slot(rank*maxFetchDelaySlots/layout.GetMaxCellSize())
}

// findCoreParent is findParent for the core site own.
func (d *Distributor) findCoreParent(announcement model.EpochState, own model.NodeID) (parent model.NodeID, depth int, delay model.Slot) {
	var gateways, local []model.NodeID
	ranked := d.rankServers(announcement.Since)
	for _, id := range ranked {
		if id == announcement.Origin {
			continue
		}
		if !slices.ContainsFunc(gateways, func(gateway model.NodeID) bool { return d.isLocal(gateway, id) }) {
			gateways = append(gateways, id)
		}
		if d.isLocal(own, id) {
			local = append(local, id)
		}
	}
	localRank := slices.Index(local, own)
	if localRank < 0 {
		return 0, 0, 0
	}
	delay = getFetchDelay(slices.Index(ranked, own), len(ranked))
	gatewayRank := slices.Index(gateways, local[0])
	switch depth = 1 + getHeapDepth(gatewayRank) + getHeapDepth(localRank); {
	case localRank > 0:
		return local[(localRank-1)/fanOut], depth, delay
	case gatewayRank > 0:
		return gateways[(gatewayRank-1)/fanOut], depth, delay
	default:
		return announcement.Origin, depth, delay
	}
}

func getHeapDepth(index int) (depth int) {
	for ; index > 0; index = (index - 1) / fanOut {
		depth++
	}
	return depth
}
