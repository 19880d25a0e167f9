package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	eventBatchSize = 32
	// outputStreamSyncTimeout keeps a slow disk from delaying equipment that follows a stream.
	outputStreamSyncTimeout = 20 * time.Millisecond
	// liveViewSyncTimeout keeps the other streams, the page and the metrics current while the disk stalls.
	liveViewSyncTimeout = 2 * model.SlotDuration
)

// serveEvents streams until the client disconnects, its token is removed, it is evicted, or a write exceeds writeTimeout.
func (s *service) serveEvents(writer http.ResponseWriter, request *http.Request) {
	replays, replayError := parseQueryFlag(request, "replay")
	includesOutput, outputError := parseQueryFlag(request, "output")
	if err := cmp.Or(replayError, outputError); err != nil {
		jsonreply.WriteError(writer, err)
		return
	}
	cursor, isUnknownID := s.findStartCursor(request.Header.Get("Last-Event-ID"), replays)
	defer s.subscribers.AddRequest(request, getToken(request).Name)()
	admission.PinConnection(request)
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set("Cache-Control", "no-store")
	// By default nginx holds a reply back until its buffer is full.
	writer.Header().Set("X-Accel-Buffering", "no")
	writer.Header().Set(client.StreamStartHeader, s.events.formatEventID(cursor))
	if isUnknownID {
		s.writeGap(writer, cursor, "Last-Event-ID was not issued since this controller started; earlier events may be lost")
	}

	// A failed write makes each later Flush fail, so only Flush is checked.
	controller := http.NewResponseController(writer)
	heartbeat := time.NewTimer(heartbeatInterval)
	defer heartbeat.Stop()
	buffer := make([]model.Event, eventBatchSize)
	for {
		events, lostCount, published := s.events.readEvents(cursor, buffer)
		admission.LeaveLane(request)
		s.waitUntilDecisionsSynced(request.Context(), events, includesOutput)
		admission.EnterDefaultLane(request)
		if _, isAuthorized := s.findToken(request); !isAuthorized {
			return
		}
		_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout))
		if lostCount > 0 {
			cursor += lostCount
			s.writeGap(writer, cursor, fmt.Sprintf("%d events were lost: the subscriber was more than %d events behind", lostCount, ringCapacity))
		}
		for index := range events {
			cursor++
			if includesOutput || events[index].Kind != model.EventOutputChanged {
				writeEvent(writer, convertEvent(s.backend.GetConfiguration(), s.events.formatEventID(cursor), &events[index]))
			}
		}
		admission.LeaveLane(request)
		if controller.Flush() != nil {
			return
		}
		if len(events) > 0 {
			continue
		}
		heartbeat.Reset(heartbeatInterval)
		select {
		case <-published:
		case <-heartbeat.C:
			_, _ = io.WriteString(writer, ": heartbeat\n\n")
		case <-request.Context().Done():
			return
		}
	}
}

// waitUntilDecisionsSynced makes the decisions among events durable before the stream reports them.
func (s *service) waitUntilDecisionsSynced(ctx context.Context, events []model.Event, includesOutput bool) {
	timeout := liveViewSyncTimeout
	if includesOutput {
		timeout = outputStreamSyncTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for index := range events {
		if events[index].Kind == model.EventDecided {
			// Only the wait is needed.
			_, _, _ = s.backend.GetRecord(ctx, events[index].Slot)
		}
	}
}

// parseQueryFlag returns false if the query lacks key.
func parseQueryFlag(request *http.Request, key string) (bool, error) {
	text := cmp.Or(request.URL.Query().Get(key), "false")
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, jsonreply.NewError(http.StatusBadRequest, "%s=%.40q, expected true or false", key, text)
	}
	return value, nil
}

func (s *service) findStartCursor(lastEventID string, replays bool) (cursor uint64, isUnknownID bool) {
	oldest, next := s.events.getCursorRange()
	if lastEventID != "" {
		if cursor, issued := s.events.parseEventID(lastEventID); issued {
			return cursor, false
		}
		return oldest, true
	}
	if replays {
		return oldest, false
	}
	return next, false
}

// writeGap gives the gap the ID of the last lost event, so that a resumed stream does not repeat it.
func (s *service) writeGap(writer io.Writer, cursor uint64, reason string) {
	writeEvent(writer, client.Event{ID: s.events.formatEventID(cursor), Type: client.EventGap, Time: time.Now().UTC(), Reason: reason})
}

func writeEvent(writer io.Writer, event client.Event) {
	data, _ := json.Marshal(event) // Every field of Event is encodable.
	_, _ = fmt.Fprintf(writer, "id: %s\nevent: %s\ndata: %s\n\n", event.ID, event.Type, data)
}
