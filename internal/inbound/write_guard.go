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
	// maxTrackedSources bounds a WriteGuard. Beyond it, the source with the oldest write is forgotten.
	maxTrackedSources = 1024
)

var errClientClosed = fmt.Errorf("%w: the client closed its connection before the request could run", model.ErrRefused)

// ErrOrderUnknown refuses a write that its client can have sent before the source's last one. A client that still wants it can repeat it.
var ErrOrderUnknown = errors.New("the source has written on another connection, possibly after it sent this request; repeat the request if it is current")

// Write is a received request that changes the controller's state.
type Write struct {
	Connection *Conn
	// ReceivedAt is Connection.GetReceiveTime as of the read of the request.
	ReceivedAt time.Time
	// SentAfter is the time of the last reply that the client provably had when it sent the request, or zero.
	SentAfter time.Time
	// IsUndelayed is set if ReceivedAt can stand for the time of sending.
	IsUndelayed bool
	// ShedsLoad is set for a proposal above 0 kW whose client can have a connection pool.
	ShedsLoad bool
	// TimeTag is the time of sending by the client's clock, or zero.
	TimeTag time.Time
	// WasBlocked is set if the request had to wait for its own client, so that it is not concurrent with any later one.
	WasBlocked bool
	// ProbeClient returns when a close by the client that preceded the call has arrived. An error means that the client is gone.
	// RunWrite calls it only if IsUndelayed.
	ProbeClient func() error
}

// IsCurrent reports whether the connection is too new for the request to have been delayed.
// That admits a client such as netcat, which closes its sending side right after the request.
func (w Write) IsCurrent() bool { return time.Since(w.Connection.openedAt) < concurrencyWindow }

// CheckClient returns an error that wraps model.ErrRefused if the client has stopped waiting for the reply.
func (w Write) CheckClient() error {
	if !w.IsCurrent() && (w.ProbeClient() != nil || w.Connection.isClosedByClient()) {
		return errClientClosed
	}
	return nil
}

// canPrecede reports whether the client can have sent w before other, although other ran first.
// The kernel's times cannot order other and the opening of w's connection within kernelTick. A current w then counts
// as the later write, so that a client with one connection per write is not probed.
func (w Write) canPrecede(other sourceState) bool {
	margin := -kernelTick
	if w.IsCurrent() {
		margin = kernelTick
	}
	return other.acceptEvent > w.Connection.acceptEvent ||
		other.acceptEvent != 0 && other.acceptEvent < w.Connection.acceptEvent && other.receivedAt.After(w.Connection.openedAt.Add(margin))
}

// checkSendOrder returns an error that wraps ErrOrderUnknown unless w was sent after other, or concurrently with it.
func (w Write) checkSendOrder(other sourceState) error {
	switch {
	case w.IsUndelayed || !w.canPrecede(other) || !other.receivedAt.After(w.SentAfter):
		return nil
	case w.ShedsLoad && w.ReceivedAt.Sub(other.openedAt) < MinRetransmissionTimeout:
		// A pool can have opened the other connection because w occupied this one.
		return ErrOrderUnknown
	case other.openedAt.Sub(w.SentAfter) > concurrencyWindow:
		// A pool opens no connection while one is idle, so the client has replaced this one. Its library must not repeat the request by itself.
		return fmt.Errorf("%w: %w", model.ErrRefused, ErrOrderUnknown)
	default:
		return ErrOrderUnknown
	}
}

// sourceState describes the last write of a source. It is the zero value before the first one.
type sourceState struct {
	acceptEvent                   uint64
	openedAt, receivedAt, timeTag time.Time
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
// It calls write.ProbeClient only if another connection of source has written since write's connection last did or was opened.
func (g *WriteGuard) RunWrite(source string, write Write, applyWrite func() error) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var probeError error
	if write.IsUndelayed && write.canPrecede(g.sources[source]) {
		g.mutex.Unlock()
		probeError = write.ProbeClient()
		g.mutex.Lock()
	}
	last := g.sources[source]
	switch lead := last.receivedAt.Sub(write.ReceivedAt); {
	case probeError != nil, write.Connection.isClosedByClient() && (write.canPrecede(last) || !write.IsCurrent()):
		return errClientClosed
	case last.acceptEvent != write.Connection.acceptEvent && (lead > concurrencyWindow || lead > 0 && write.WasBlocked):
		return fmt.Errorf("%w: superseded by a request of the same source that arrived %v later", model.ErrRefused, lead.Round(time.Millisecond))
	case !write.TimeTag.IsZero() && write.TimeTag.Before(last.timeTag):
		return fmt.Errorf("%w: time tag=%s, expected at least the %s of the source's last request",
			model.ErrRefused, write.TimeTag.Format(time.RFC3339Nano), last.timeTag.Format(time.RFC3339Nano))
	}
	if err := write.checkSendOrder(last); err != nil {
		return err
	}
	// A write supersedes the earlier ones even if applyWrite fails: the client has replaced them.
	last.acceptEvent, last.openedAt, last.receivedAt = write.Connection.acceptEvent, write.Connection.openedAt, write.ReceivedAt
	if !write.TimeTag.IsZero() {
		last.timeTag = write.TimeTag
	}
	g.storeState(source, last)
	return applyWrite()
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
