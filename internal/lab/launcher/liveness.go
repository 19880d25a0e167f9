package launcher

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// DefaultStartTimeout is how long the controllers may take to become live.
const DefaultStartTimeout = 60 * time.Second

func validateStartTimeout(timeout time.Duration) error {
	if timeout <= 0 {
		return fmt.Errorf("--start-timeout=%v, expected a positive duration", timeout)
	}
	return nil
}

// notLiveError reports that the start timeout has passed.
type notLiveError struct {
	fencedCount, totalCount int
	reasons                 string
}

func (e *notLiveError) Error() string {
	return fmt.Sprintf("%d of %d controllers did not become live in time (too many for this machine, or links too slow or lossy?):%s", e.fencedCount, e.totalCount, e.reasons)
}

// waitUntilLive returns when all local initial members hold a lease at one instant,
// or an error with their reasons at the deadline. It requires startCollection.
func (c *localCluster) waitUntilLive(ctx context.Context, deadline time.Duration) error {
	for {
		checkTime := (model.GetSlot(timeutil.GetUnixTime()) + 1).GetStart()
		if !sleepUntil(ctx, checkTime) {
			return context.Cause(ctx)
		}
		var fenced []*controller
		for _, member := range c.controllers {
			if c.cluster.IsMember(member.id) && !member.hasLease(checkTime) {
				fenced = append(fenced, member)
			}
		}
		if len(fenced) == 0 {
			return nil
		}
		if checkTime >= deadline {
			return &notLiveError{len(fenced), len(c.controllers), describeFencing(ctx, fenced)}
		}
	}
}

// waitForDeclaredStride returns once the stride is that of the declared links. The start of 1,000 processes saturates
// a host, which raises it for some seconds after all are live.
func (c *localCluster) waitForDeclaredStride(ctx context.Context) {
	// A host that needs longer is too slow for the cluster, and the results must show that.
	const maxSlotCount = 40
	declaredSlots := int(overlay.NewTopology(c.cluster).GetMinStride().CountSlots())
	for range maxSlotCount {
		status, err := c.controllers[0].api.GetStatus(ctx)
		if err == nil && status.StrideSlots <= declaredSlots || !timeutil.SleepUnlessDone(ctx, model.SlotDuration) {
			return
		}
	}
}

func describeFencing(ctx context.Context, fenced []*controller) string {
	const maxReasonCount = 5
	var text strings.Builder
	count := min(maxReasonCount, len(fenced))
	for index := range count {
		member := fenced[index*len(fenced)/count]
		status, err := member.api.GetStatus(ctx)
		reason := strings.TrimSuffix(status.Reason+"; "+status.VotingProblem, "; ")
		if err != nil {
			reason = err.Error()
		} else if status.Live {
			reason = "live only intermittently"
		}
		fmt.Fprintf(&text, "\n  controller %d: %s", member.id, reason)
	}
	return text.String()
}
