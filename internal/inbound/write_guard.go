package inbound

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// concurrencyWindow is the delay up to which a request counts as current. The server's own
	// queues reorder concurrent requests by less than this, which must not make them fail.
	concurrencyWindow = model.SlotDuration
	// MinRetransmissionTimeout is that of Linux. A request that arrives sooner after it can have been sent was not retransmitted.
	MinRetransmissionTimeout = 200 * time.Millisecond
	// MaxTimeTagSkew bounds the difference between a write's time tag and the host clock.
	MaxTimeTagSkew = 10 * time.Second
	// maxTrackedSources bounds a WriteGuard. Beyond it, the source with the oldest write is forgotten.
	maxTrackedSources = 1024
)

var errClientClosed = fmt.Errorf("%w: the client closed its connection before the request could run", model.ErrRefused)

var errResetForBackoff = fmt.Errorf(
	"%w: the controller reset the connection, because its earlier data was lost; repeat the request", model.ErrRefused)

// ErrOrderUnknown refuses a write that its client can have sent before the source's last one. A client that still wants it can repeat it.
var ErrOrderUnknown = errors.New("the source has written on another connection, possibly after it sent this request; repeat the request if it is current")

// Write is a received request that changes the controller's state.
type Write struct {
	Connection *Conn
	// ReceivedAt is Connection.GetReceiveTime as of the read of the request.
	ReceivedAt time.Time
	// SentAfter is the time of a server's message that the request itself names, or zero. A reply that merely preceded
	// the request's arrival proves nothing, because the client can have sent the request without waiting for it.
	SentAfter time.Time
	// IdleSince is when the delivery of the connection's last reply ended, or zero.
	IdleSince time.Time
	// IsUndelayed is set if ReceivedAt can stand for the time of sending.
	IsUndelayed bool
	// IsSafeIfLate is set for a write that runs even if it may have been sent before the last one.
	IsSafeIfLate bool
	// Proposal has only its Source for a withdrawal.
	Proposal model.ProposalRequest
	// TimeTag is the time of sending by the client's clock, or zero.
	TimeTag time.Time
	// ClockName tells the clocks of one source apart. TimeTag is compared only with the tags of the same name.
	ClockName string
	// WasBlocked is set if the request had to wait for its own client, so that it is not concurrent with any later one.
	WasBlocked bool
	// ProbeClient returns when a close by the client that preceded the call has arrived. An error means that the client is gone.
	// It is nil if the server has called Conn.WaitForPendingClose since the request arrived.
	ProbeClient func() error
}

// IsCurrent reports whether the connection is too new for the request to have been delayed.
// That admits a client such as netcat, which closes its sending side right after the request.
func (w Write) IsCurrent() bool { return time.Since(w.Connection.openedAt) < concurrencyWindow }

// CheckClient returns an error that wraps model.ErrRefused if the client has stopped waiting for the reply.
func (w Write) CheckClient() error {
	if !w.IsCurrent() && (w.ProbeClient() != nil || w.Connection.isClosed()) {
		return w.getCloseError()
	}
	return nil
}

// getCloseError returns the refusal of w, whose connection has ended.
func (w Write) getCloseError() error {
	if w.Connection.isResetForBackoff.Load() {
		return errResetForBackoff
	}
	return errClientClosed
}

// canPrecede reports whether the client can have sent w before other, although other ran first.
// The kernel's times cannot order other and the opening of w's connection within kernelTick. w then counts as the later
// write if it is current, or if other's connection had its last reply and closed at about that time, as with a client that connects for each write.
func (w Write) canPrecede(other sourceState) bool {
	if other.connection == nil || other.connection == w.Connection {
		return other.isUnordered
	}
	margin := -kernelTick
	closedAt, wasAnswered := other.connection.closedAt.Load(), other.connection.GetReplyTime().Sub(w.Connection.openedAt) <= kernelTick
	if w.IsCurrent() || wasAnswered && closedAt != nil && closedAt.Sub(w.Connection.openedAt) < concurrencyWindow {
		margin = kernelTick
	}
	return other.connection.acceptEvent > w.Connection.acceptEvent || other.receivedAt.After(w.Connection.openedAt.Add(margin))
}

// isProvablyLater reports whether the client sent w after other.
func (w Write) isProvablyLater(other sourceState) bool {
	return !w.canPrecede(other) || !other.receivedAt.After(w.SentAfter)
}

// isUndelayedRise reports whether w asks for more than other, and is at worst concurrent with it.
func (w Write) isUndelayedRise(other sourceState) bool {
	return w.IsUndelayed && w.Proposal.Kilowatts > other.proposal.Kilowatts && w.Proposal.SlotCount >= other.proposal.SlotCount
}

// needsProbe reports whether w can have been retransmitted, or would run although it can precede other.
func (w Write) needsProbe(other sourceState) bool {
	return w.ProbeClient != nil && (!w.IsUndelayed && !w.IsCurrent() || w.isUndelayedRise(other) && !w.isProvablyLater(other))
}

// checkSendOrder returns an error that wraps ErrOrderUnknown unless w was sent after other, or their order does no harm.
func (w Write) checkSendOrder(other sourceState) error {
	switch {
	case w.IsSafeIfLate || w.isProvablyLater(other) || w.isUndelayedRise(other):
		return nil
	case w.Proposal == other.proposal && w.Connection != other.connection:
		// A client that stays on this connection must prove the order with its next write, so that a later rise need not.
		return nil
	case w.Proposal.Kilowatts > 0 && w.ReceivedAt.Sub(other.connection.openedAt) < MinRetransmissionTimeout:
		// A pool can have opened the other connection because w occupied this one.
		return ErrOrderUnknown
	case other.connection.openedAt.Sub(w.IdleSince) > concurrencyWindow:
		// A pool opens no connection while one is idle, so the client has replaced this one. Its library must not repeat the request by itself.
		return fmt.Errorf("%w: %w", model.ErrRefused, ErrOrderUnknown)
	default:
		return ErrOrderUnknown
	}
}

// sourceState describes the last write of a source. It is the zero value before the first one.
type sourceState struct {
	connection *Conn
	proposal   model.ProposalRequest
	// receivedAt is the latest of all writes that have run.
	receivedAt time.Time
	// timeTags holds the last time tag of each Write.ClockName.
	timeTags map[string]time.Time
	// isUnordered is set if the write may have been sent before its predecessor. So may the next one on its connection.
	isUnordered bool
}

// storeTimeTag also deletes the tags that no valid one can precede any longer.
func (s *sourceState) storeTimeTag(write Write) {
	if s.timeTags == nil {
		s.timeTags = map[string]time.Time{}
	}
	maps.DeleteFunc(s.timeTags, func(_ string, tag time.Time) bool { return time.Since(tag) > MaxTimeTagSkew })
	s.timeTags[write.ClockName] = write.TimeTag
}

// WriteGuard keeps a source's older write from replacing its newer one. TCP orders the writes on one connection, but a
// client that times out continues on another, while its kernel still retransmits the old write. See journal/superseded-writes.md.
//
// The zero value is ready. It serves the connections of one Listener, and is safe for concurrent use.
type WriteGuard struct {
	// mutex is held from the checks until the write is applied.
	mutex   sync.Mutex
	sources map[string]sourceState
}

// RunWrite returns the result of applyWrite, or an error that wraps model.ErrRefused if write is superseded or its client is gone,
// or one that wraps ErrOrderUnknown if it may be superseded.
// applyWrite must not block.
func (g *WriteGuard) RunWrite(source string, write Write, applyWrite func() error) error {
	write.Proposal.Source = model.Source{} // Equal writes of two clients of one source need no order.
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var probeError error
	if write.needsProbe(g.sources[source]) {
		g.mutex.Unlock()
		probeError = write.ProbeClient()
		g.mutex.Lock()
	}
	last := g.sources[source]
	lastTimeTag := last.timeTags[write.ClockName]
	switch lead := last.receivedAt.Sub(write.ReceivedAt); {
	case probeError != nil, write.Connection.isClosed() && (write.canPrecede(last) || !write.IsCurrent()):
		return write.getCloseError()
	case last.connection != write.Connection && (lead > concurrencyWindow || lead > 0 && write.WasBlocked):
		return fmt.Errorf("%w: superseded by a request of the same source that arrived %v later", model.ErrRefused, lead.Round(time.Millisecond))
	case !write.TimeTag.IsZero() && write.TimeTag.Before(lastTimeTag) && time.Until(lastTimeTag) <= MaxTimeTagSkew:
		// A stored tag that is further ahead precedes a backward step of the host clock.
		return fmt.Errorf("%w: time tag=%s, expected at least the %s of the source's last request",
			model.ErrRefused, write.TimeTag.Format(time.RFC3339Nano), lastTimeTag.Format(time.RFC3339Nano))
	}
	if err := write.checkSendOrder(last); err != nil {
		return err
	}
	// A write supersedes the earlier ones even if applyWrite fails: the client has replaced them.
	last.isUnordered = !write.isProvablyLater(last)
	last.connection, last.proposal = write.Connection, write.Proposal
	if write.ReceivedAt.After(last.receivedAt) {
		last.receivedAt = write.ReceivedAt
	}
	if !write.TimeTag.IsZero() {
		last.storeTimeTag(write)
	}
	g.storeState(source, last)
	return applyWrite()
}

// NeedsProof reports whether a write of source on connection needs a Write.SentAfter to be ordered.
func (g *WriteGuard) NeedsProof(source string, connection *Conn) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return Write{Connection: connection}.canPrecede(g.sources[source])
}

// storeState requires the mutex.
func (g *WriteGuard) storeState(source string, state sourceState) {
	if g.sources == nil {
		g.sources = map[string]sourceState{}
	}
	if g.sources[source] = state; len(g.sources) > maxTrackedSources {
		delete(g.sources, slices.MinFunc(slices.Collect(maps.Keys(g.sources)), func(a, b string) int {
			return g.sources[a].receivedAt.Compare(g.sources[b].receivedAt)
		}))
	}
}
