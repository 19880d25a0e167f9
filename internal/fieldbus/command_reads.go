package fieldbus

import (
	"context"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// idleReadPeriod is well below the 10 s after which a site takes a gateway without reads for failed.
const idleReadPeriod = 4 * time.Second

// sendProgress is the sending side of an inbound.Conn.
type sendProgress interface {
	GetWrittenByteCount() uint64
	GetSendProgress() (acknowledgedByteCount uint64, isComplete bool)
}

// commandReads tells the site which commands the master of one connection has. A command counts once the
// master's host has acknowledged its bytes, because a write also succeeds after that host has failed.
type commandReads struct {
	socket      sendProgress
	recordReads func([]model.FeederCommandRead)
	// idleReadTime is that of the last recordIdleReads with an effect, or of the connection's start. Only the session uses it.
	idleReadTime time.Time

	// mutex guards pending, and keeps the calls of recordReads in the order of the frames.
	mutex   sync.Mutex
	pending []pendingReads
}

// pendingReads holds the commands of one frame, which ends at endByteCount of the connection's bytes.
type pendingReads struct {
	reads        []model.FeederCommandRead
	endByteCount uint64
}

func isOpenRead(read model.FeederCommandRead) bool { return read.Command == model.FeederCommandOpen }

// ListUnacknowledgedOpens returns what to record before reads are sent.
func ListUnacknowledgedOpens(reads []model.FeederCommandRead) (opens []model.FeederCommandRead) {
	for _, read := range reads {
		if read.IsUnacknowledged = true; isOpenRead(read) {
			opens = append(opens, read)
		}
	}
	return opens
}

// sendReads returns the result of writeFrame, whose frame has reads.
func (c *commandReads) sendReads(reads []model.FeederCommandRead, writeFrame func() error) error {
	if opens := ListUnacknowledgedOpens(reads); len(opens) > 0 {
		c.recordReads(opens)
	}
	err := writeFrame()
	if err == nil && len(reads) > 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.pending = append(c.pending, pendingReads{reads, c.socket.GetWrittenByteCount()})
	}
	return err
}

// recordDeliveredReads passes on the pending commands that the master's host has acknowledged.
func (c *commandReads) recordDeliveredReads() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending) == 0 {
		return
	}
	acknowledgedCount, _ := c.socket.GetSendProgress()
	for ; len(c.pending) > 0 && c.pending[0].endByteCount <= acknowledgedCount; c.pending = c.pending[1:] {
		c.recordReads(c.pending[0].reads)
	}
}

// runChecks returns when ctx ends.
func (c *commandReads) runChecks(ctx context.Context) {
	for timeutil.SleepUnlessDone(ctx, model.SlotDuration/2) {
		c.recordDeliveredReads()
	}
}

// recordIdleReads follows a report that has found no change to send. A master gets only changes, so this stands for a poll.
// A command to open can be newer than that report, so it is recorded as none, which shows the gateway but no delivery.
func (c *commandReads) recordIdleReads(ctx context.Context, station *Station) {
	if time.Since(c.idleReadTime) < idleReadPeriod {
		return
	}
	c.recordDeliveredReads()
	if _, isComplete := c.socket.GetSendProgress(); isComplete {
		list, _ := station.ListFeeders(ctx) // An error means that the controller is stopping, which withdraws all commands.
		reads := list.ListCommands(0, model.MaxFeedersPerSite)
		for index, read := range reads {
			if isOpenRead(read) {
				reads[index].Command = model.FeederCommandNone
			}
		}
		c.recordReads(reads)
		c.idleReadTime = time.Now()
	}
}
