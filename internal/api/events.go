package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const eventBatchSize = 32

// serveEvents streams until the client disconnects or a write exceeds writeTimeout.
func (s *service) serveEvents(writer http.ResponseWriter, request *http.Request) {
	cursor, isUnknownID, err := s.findStartCursor(request)
	if err != nil {
		jsonreply.WriteError(writer, err)
		return
	}
	select {
	case s.subscribers <- struct{}{}:
		defer func() { <-s.subscribers }()
	default:
		jsonreply.WriteError(writer, jsonreply.NewError(http.StatusTooManyRequests, "the controller has its limit of %d event subscribers", maxSubscribers))
		return
	}
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set("Cache-Control", "no-store")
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
		_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout))
		if lostCount > 0 {
			cursor += lostCount
			s.writeGap(writer, cursor, fmt.Sprintf("%d events were lost: the subscriber was more than %d events behind", lostCount, ringCapacity))
		}
		for index := range events {
			cursor++
			writeEvent(writer, convertEvent(s.events.formatEventID(cursor), &events[index]))
		}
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

func (s *service) findStartCursor(request *http.Request) (cursor uint64, isUnknownID bool, err error) {
	replayText := cmp.Or(request.URL.Query().Get("replay"), "false")
	replay, err := strconv.ParseBool(replayText)
	if err != nil {
		return 0, false, jsonreply.NewError(http.StatusBadRequest, "replay=%.40q, expected true or false", replayText)
	}
	oldest, next := s.events.getCursorRange()
	if id := request.Header.Get("Last-Event-ID"); id != "" {
		if cursor, issued := s.events.parseEventID(id); issued {
			return cursor, false, nil
		}
		return oldest, true, nil
	}
	if replay {
		return oldest, false, nil
	}
	return next, false, nil
}

// writeGap gives the gap the ID of the last lost event, so that a resumed stream does not repeat it.
func (s *service) writeGap(writer io.Writer, cursor uint64, reason string) {
	writeEvent(writer, client.Event{ID: s.events.formatEventID(cursor), Type: client.EventGap, Time: time.Now().UTC(), Reason: reason})
}

func writeEvent(writer io.Writer, event client.Event) {
	data, _ := json.Marshal(event) // Every field of Event is encodable.
	_, _ = fmt.Fprintf(writer, "id: %s\nevent: %s\ndata: %s\n\n", event.ID, event.Type, data)
}
