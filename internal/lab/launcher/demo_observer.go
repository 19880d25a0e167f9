package launcher

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// maxStatusRequests bounds the concurrent requests of a statusObserver.
const maxStatusRequests = 16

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
	const statusTimeout = 100 * time.Millisecond
	repeatEachSlot(ctx, rosterOffset, func(model.Slot) { o.updateStatuses(ctx, statusTimeout) })
}

func (o *statusObserver) updateStatuses(ctx context.Context, requestTimeout time.Duration) {
	targets := o.listTargets()
	replies := readStatuses(ctx, targets, requestTimeout)
	// A fault can have hit the reference alone, so its invalid output is published only after others were asked.
	if !slices.ContainsFunc(replies, hasValidOutput) {
		replies = append(replies, readStatuses(ctx, o.drawReferenceCandidates(), requestTimeout)...)
	}
	o.addReplies(replies)
	o.discardOutdatedStatuses(targets, replies)
}

// discardOutdatedStatuses keeps the reason of an earlier fence from explaining a later one.
func (o *statusObserver) discardOutdatedStatuses(targets []*controller, replies []*client.Status) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := timeutil.GetUnixTime()
	maps.DeleteFunc(o.statusesByID, func(id model.NodeID, _ client.Status) bool {
		return !o.cluster.controllers[id].canAnswer() || o.cluster.controllers[id].hasLease(now)
	})
	for _, member := range targets {
		if !slices.ContainsFunc(replies, func(status *client.Status) bool { return status.ID == int(member.id) }) {
			o.statusesByID[member.id] = client.Status{Reason: "no lease, and the process does not answer"}
		}
	}
}

func hasValidOutput(status *client.Status) bool { return status.Output.Valid }

// readStatuses returns the timely replies in the order of targets.
func readStatuses(ctx context.Context, targets []*controller, requestTimeout time.Duration) []*client.Status {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	replies := make([]*client.Status, len(targets))
	var requests sync.WaitGroup
	for index, member := range targets {
		requests.Go(func() {
			if status, err := member.api.GetStatus(ctx); err == nil {
				replies[index] = &status
			}
		})
	}
	requests.Wait()
	return slices.DeleteFunc(replies, func(status *client.Status) bool { return status == nil })
}

// listTargets returns the reference controller first, and then a few of those without a lease.
func (o *statusObserver) listTargets() (targets []*controller) {
	referenceID, members, now := o.getReference().ID, o.cluster.controllers, timeutil.GetUnixTime()
	if members[referenceID].canAnswer() {
		targets = append(targets, members[referenceID])
	}
	for count := 0; count < len(members) && len(targets) < maxStatusRequests; count++ {
		if member := members[o.nextIndex]; o.nextIndex != referenceID && member.canAnswer() && !member.hasLease(now) {
			targets = append(targets, member)
		}
		o.nextIndex = (o.nextIndex + 1) % len(members)
	}
	return targets
}

// drawReferenceCandidates draws at random, because neighbouring IDs share a zone, and so its faults.
func (o *statusObserver) drawReferenceCandidates() (candidates []*controller) {
	for _, index := range rand.Perm(len(o.cluster.controllers)) {
		if member := o.cluster.controllers[index]; len(candidates) < maxStatusRequests && member.canAnswer() {
			candidates = append(candidates, member)
		}
	}
	return candidates
}

// addReplies takes the first reply with a valid output as the reference, or else the first with the newest output.
// It keeps the last reference instead of an outdated state, as that of a removed site or of one in maintenance.
func (o *statusObserver) addReplies(replies []*client.Status) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	newestDecidedSlot := o.reference.NewestDecidedSlot
	for _, status := range replies {
		newestDecidedSlot = max(newestDecidedSlot, status.NewestDecidedSlot)
		o.statusesByID[model.NodeID(status.ID)] = *status
	}
	if index := slices.IndexFunc(replies, hasValidOutput); index >= 0 {
		o.reference = *replies[index]
	} else if current := slices.DeleteFunc(slices.Clone(replies), o.isOutdated); len(current) > 0 {
		o.reference = *slices.MaxFunc(current, func(a, b *client.Status) int { return cmp.Compare(a.Output.Slot, b.Output.Slot) })
	}
	o.reference.NewestDecidedSlot = newestDecidedSlot
}

// isOutdated requires the mutex. Outputs of one instant can differ by an action delay and a lost verdict.
func (o *statusObserver) isOutdated(status *client.Status) bool {
	lagSlots := o.reference.Output.Slot - status.Output.Slot
	return status.Configuration.IsRemoved || lagSlots > int64(o.reference.ActionDelaySlots)+maxStatusAgeSlots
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
