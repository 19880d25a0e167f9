package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
)

const (
	expectedGap = "gap"
	// errorReplyFormat takes the HTTP status, and whether the body has an error text.
	errorReplyFormat = "status %d, error text: %t"
)

type badRequest struct {
	method, path, body string
	expectedStatus     int
}

// badRequests use a setpoint above those of the load, so a proposal that took effect would also fail the validity check.
var badRequests = []badRequest{
	{http.MethodPut, "/v1/proposal", `{"setpoint_kw": 100000001}`, http.StatusBadRequest},
	{http.MethodPut, "/v1/proposal", `{"setpoint_kw": -1}`, http.StatusBadRequest},
	{http.MethodPut, "/v1/proposal", `{"setpoint_kw": 1e8}`, http.StatusBadRequest},
	{http.MethodPut, "/v1/proposal", `{"setpoint_kw": "100000000"}`, http.StatusBadRequest},
	{http.MethodPut, "/v1/proposal", `{"setpoint_kw": null}`, http.StatusBadRequest},
	{http.MethodPut, "/v1/proposal", `{"setpoint_kw": 100000000, "slot_count": 0}`, http.StatusBadRequest},
	{http.MethodPut, "/v1/proposal", `{"setpoint_kw": 100000000, "slots": 1}`, http.StatusBadRequest},
	{http.MethodPut, "/v1/proposal", `{"setpoint_kw": 100000000} 1`, http.StatusBadRequest},
	{http.MethodPost, "/v1/proposal", `{"setpoint_kw": 100000000}`, http.StatusMethodNotAllowed},
	{http.MethodGet, "/v1/slots/first", "", http.StatusBadRequest},
	{http.MethodGet, "/v1/slots/1", "", http.StatusGone},
}

func (n *node) probeBadRequest(request badRequest) {
	sent := getNow()
	statusCode, content, err := n.fetchReply(request.method, request.path, request.body, requestTimeout)
	if err != nil {
		return
	}
	var reply struct{ Error string }
	hasErrorText := json.Unmarshal(content, &reply) == nil && reply.Error != ""
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.BadRequests = append(n.BadRequests, Probe{
		Sent: sent, Request: request.method + " " + request.path + " " + request.body,
		Expected: fmt.Sprintf(errorReplyFormat, request.expectedStatus, true), Actual: fmt.Sprintf(errorReplyFormat, statusCode, hasErrorText),
	})
}

// probeResumption records the first event of a stream that resumes after lastEventID. expected is an event ID or expectedGap.
func (n *node) probeResumption(lastEventID, expected string) {
	ctx, cancel := context.WithTimeout(n.lifetime, requestTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/v1/events", nil) // The method and the URL are valid.
	request.Header.Set("Last-Event-ID", lastEventID)
	sent := getNow()
	response, err := n.client.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	data, err := readEventData(bufio.NewReader(response.Body))
	if err != nil {
		return
	}
	var event eventReply
	if json.Unmarshal(data, &event) == nil && event.Type == expectedGap {
		event.ID = expectedGap
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.Resumptions = append(n.Resumptions, Probe{Sent: sent, Request: "Last-Event-ID: " + lastEventID, Expected: expected, Actual: event.ID})
}
