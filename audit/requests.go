package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// requestTimeout exceeds the longest pause.
const requestTimeout = 10 * time.Second

func (n *node) sendRequest(method, path, body string, reply any) error {
	return n.sendTimedRequest(method, path, body, requestTimeout, reply)
}

func (n *node) sendTimedRequest(method, path, body string, timeout time.Duration, reply any) error {
	statusCode, content, err := n.fetchReply(method, path, body, timeout)
	if err != nil {
		return err
	}
	if statusCode != http.StatusOK {
		return fmt.Errorf("%s %s: status %d: %s", method, path, statusCode, content)
	}
	return json.Unmarshal(content, reply)
}

func (n *node) fetchReply(method, path, body string, timeout time.Duration) (statusCode int, content []byte, err error) {
	ctx, cancel := context.WithTimeout(n.lifetime, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, n.url+path, strings.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	response, err := n.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	return response.StatusCode, content, err
}
