package launcher

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// statusObserver reads what the records lack from the controllers' APIs: the state behind
// the output, and the reasons for fencing. It is safe for concurrent use.
type statusObserver struct {
	cluster *localCluster
	// nextIndex is the next controller in the rotation of requests. Only observeControllers uses it.
	nextIndex int

	mutex sync.Mutex
	// reference is the newest status of the controller whose output the page shows. Its Slot is 0 before the first reply,
	// and its NewestDecidedSlot is the highest that any controller has reported.
	reference    client.Status
	statusesByID map[model.NodeID]client.Status
}

func newStatusObserver(cluster *localCluster) *statusObserver {
	return &statusObserver{cluster: cluster, statusesByID: map[model.NodeID]client.Status{}}
}

func (o *statusObserver) observeControllers(ctx context.Context) {
	repeatEachSlot(ctx, rosterOffset, func(slot model.Slot) {
		const requestTimeout = 100 * time.Millisecond
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		targets := o.listTargets(slot)
		replies := make([]*client.Status, len(targets))
		var requests sync.WaitGroup
		for index, member := range targets {
			requests.Go(func() {
				if status, err := member.api.GetStatus(requestContext); err == nil {
					replies[index] = &status
				}
			})
		}
		requests.Wait()
		o.addReplies(slices.DeleteFunc(replies, func(status *client.Status) bool { return status == nil }))
	})
}

// listTargets returns the reference controller first, and then a few of those without
// a lease. While the reference has no valid output, any controller is a target.
func (o *statusObserver) listTargets(slot model.Slot) []*controller {
	const maxTargetCount = 16
	reference, members, now := o.getReference(), o.cluster.controllers, timeutil.GetUnixTime()
	needsReference := !reference.Output.Valid || model.Slot(reference.Slot) < slot-1 || !members[reference.ID].canAnswer()
	var targets []*controller
	if members[reference.ID].canAnswer() {
		targets = append(targets, members[reference.ID])
	}
	for count := 0; count < len(members) && len(targets) < maxTargetCount; count++ {
		if member := members[o.nextIndex]; o.nextIndex != reference.ID && member.canAnswer() && (needsReference || !member.hasLease(now)) {
			targets = append(targets, member)
		}
		o.nextIndex = (o.nextIndex + 1) % len(members)
	}
	return targets
}

// addReplies takes the first reply with a valid output as the reference, or else the first with the newest output.
func (o *statusObserver) addReplies(replies []*client.Status) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	newestDecidedSlot := o.reference.NewestDecidedSlot
	for _, status := range replies {
		newestDecidedSlot = max(newestDecidedSlot, status.NewestDecidedSlot)
		o.statusesByID[model.NodeID(status.ID)] = *status
	}
	if index := slices.IndexFunc(replies, func(status *client.Status) bool { return status.Output.Valid }); index >= 0 {
		o.reference = *replies[index]
	} else if len(replies) > 0 {
		o.reference = *slices.MaxFunc(replies, func(a, b *client.Status) int { return cmp.Compare(a.Output.Slot, b.Output.Slot) })
	}
	o.reference.NewestDecidedSlot = newestDecidedSlot
}

func (o *statusObserver) getReference() client.Status {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.reference
}

// getStatus returns the controller's last reply, or the zero value.
func (o *statusObserver) getStatus(id model.NodeID) client.Status {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.statusesByID[id]
}
