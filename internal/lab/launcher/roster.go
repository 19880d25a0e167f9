package launcher

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// rosterTracker reads the roster before each slot, so that a fault with a role
// target waits for no request. It is safe for concurrent use.
type rosterTracker struct {
	cluster *localCluster
	// sourceIndex selects the controller that gave the last current roster. Only followRoster uses it.
	sourceIndex int
	// clusterFile is that of topology, or nil before the first roster. Only followRoster uses it.
	clusterFile *model.Cluster

	mutex          sync.Mutex
	topology       *overlay.Topology
	unlisted, weak []model.NodeID
}

func newRosterTracker(cluster *localCluster) *rosterTracker {
	return &rosterTracker{cluster: cluster, topology: overlay.NewTopology(cluster.cluster)}
}

func (r *rosterTracker) followRoster(ctx context.Context) {
	repeatEachSlot(ctx, rosterOffset, func(slot model.Slot) {
		if status, found := r.findCurrentStatus(ctx, slot); found {
			r.adoptRoster(&status)
		}
		// The topology caches the layout, which takes its computation out of the fault's timing.
		r.listDuties(slot + 1)
	})
}

// adoptRoster takes the status of the source, and the cluster file that its records show.
func (r *rosterTracker) adoptRoster(status *client.Status) {
	source, topology := r.cluster.controllers[r.sourceIndex], r.topology
	source.collectRecords(source.process.Load())
	if cluster := source.getObservation().cluster; cluster != r.clusterFile {
		r.clusterFile, topology = cluster, overlay.NewTopology(*cluster)
	}
	isNoMember := func(id model.NodeID) bool { return !topology.Cluster.IsMember(id) }
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.topology, r.unlisted, r.weak = topology, slices.DeleteFunc(convertIDs(status.Unlisted), isNoMember), slices.DeleteFunc(convertIDs(status.Weak), isNoMember)
}

// findCurrentStatus returns the status of a controller that has decided the slot.
func (r *rosterTracker) findCurrentStatus(ctx context.Context, slot model.Slot) (client.Status, bool) {
	const maxRequestCount, timeout = 3, 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	members, requestCount := r.cluster.controllers, 0
	for range members {
		if member := members[r.sourceIndex]; member.canAnswer() && member.hasLease(timeutil.GetUnixTime()) {
			if requestCount++; requestCount > maxRequestCount {
				break
			}
			if status, err := member.api.GetStatus(ctx); err == nil && status.NewestDecidedSlot >= int64(slot) {
				return status, true
			}
		}
		r.sourceIndex = (r.sourceIndex + 1) % len(members)
	}
	return client.Status{}, false
}

// listDuties returns the duties of the slot under the last roster that was read.
func (r *rosterTracker) listDuties(slot model.Slot) []model.Duty {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.topology.ListDuties(slot, r.unlisted, r.weak)
}

func convertIDs(ids []int) (converted []model.NodeID) {
	for _, id := range ids {
		converted = append(converted, model.NodeID(id))
	}
	return converted
}
