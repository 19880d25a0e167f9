package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = time.Second
	// streamIdleTimeout is three of the server's heartbeat intervals.
	streamIdleTimeout = 15 * time.Second
	maxEventBytes     = 1 << 20
)

// WatchOptions configures WatchEvents. The zero value starts with the next event.
type WatchOptions struct {
	// LastEventID resumes after that event.
	LastEventID string
	// Replay starts with the oldest buffered event if LastEventID is empty.
	Replay bool
	// IncludeOutput adds the EventOutput events.
	IncludeOutput bool
	// OnConnect, if set, is called each time the stream opens.
	OnConnect func()
	// OnDisconnect, if set, is called before each reconnection. An error that it returns ends the watch.
	OnDisconnect func(cause error) error
}

// permanentError ends a watch without a reconnection.
type permanentError struct{ error }

// WatchEvents calls handleEvent for each event, in order and once. It reconnects and resumes after a
// connection failure; an EventGap reports lost events. It returns when ctx ends, a callback returns an
// error, or the controller rejects the request with a 4xx status other than 429.
func (c *Client) WatchEvents(ctx context.Context, options WatchOptions, handleEvent func(Event) error) error {
	retryDelay := minRetryDelay
	for {
		previousID := options.LastEventID
		cause := c.readStream(ctx, &options, handleEvent)
		if permanent, ok := errors.AsType[permanentError](cause); ok {
			return permanent.error
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if reply, ok := errors.AsType[*Error](cause); ok && reply.StatusCode < 500 && reply.StatusCode != http.StatusTooManyRequests {
			return cause
		}
		if options.OnDisconnect != nil {
			if err := options.OnDisconnect(cause); err != nil {
				return err
			}
		}
		if options.LastEventID != previousID {
			retryDelay = minRetryDelay
		}
		if !timeutil.SleepUnlessDone(ctx, retryDelay) {
			return ctx.Err()
		}
		retryDelay = min(2*retryDelay, maxRetryDelay)
	}
}

// readStream reads one connection until it fails, and advances options.LastEventID.
func (c *Client) readStream(ctx context.Context, options *WatchOptions, handleEvent func(Event) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(streamIdleTimeout, func() { cancel(fmt.Errorf("no data for %v", streamIdleTimeout)) })
	defer idleTimer.Stop()

	header := http.Header{"Accept": {"text/event-stream"}}
	if options.LastEventID != "" {
		header.Set("Last-Event-ID", options.LastEventID)
	}
	response, err := c.sendRequest(ctx, http.MethodGet, fmt.Sprintf("/v1/events?replay=%t&output=%t", options.Replay, options.IncludeOutput), nil, header)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if options.LastEventID == "" {
		options.LastEventID = response.Header.Get(StreamStartHeader)
	}
	if options.OnConnect != nil {
		options.OnConnect()
	}

	// The data line repeats the ID and the type, so the other lines are skipped.
	// Only the blank line that follows shows that the data line was not truncated.
	var data []byte
	scanner := bufio.NewScanner(response.Body)
	scanner.Buffer(nil, maxEventBytes)
	for scanner.Scan() {
		idleTimer.Stop()
		if value, found := bytes.CutPrefix(scanner.Bytes(), []byte("data:")); found {
			data = append(data[:0], value...)
		} else if len(scanner.Bytes()) == 0 && len(data) > 0 {
			var event Event
			if err := json.Unmarshal(data, &event); err != nil {
				return permanentError{fmt.Errorf("decode event after id=%q: %w", options.LastEventID, err)}
			}
			data, options.LastEventID = data[:0], event.ID
			if err := handleEvent(event); err != nil {
				return permanentError{err}
			}
		}
		idleTimer.Reset(streamIdleTimeout)
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("read event stream: %w", err)
	}
	return errors.New("the controller closed the event stream")
}
