package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// reconnectDelay keeps the clients from running out of local ports.
const reconnectDelay = 10 * time.Millisecond

// workload is a number of equal clients. Each reconnects when the server closes its connection.
type workload struct {
	name            string
	connectionCount int
	// request is sent once on each connection, or without pause if isPipelined.
	request                   string
	isPipelined, readsReplies bool
}

func formatRequest(path, headers string) string {
	return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n" + headers + "\r\n"
}

func listWorkloads() []workload {
	var largeHeaders strings.Builder
	for index := 0; largeHeaders.Len() < 15_000; index++ {
		fmt.Fprintf(&largeHeaders, "x%d: 1\r\n", index)
	}
	status, slots := formatRequest("/v1/status", ""), formatRequest("/v1/slots?last=1000", "")
	proposal := "PUT /v1/proposal HTTP/1.1\r\nHost: localhost\r\nContent-Length: 17\r\n\r\n"
	return []workload{
		{name: "none"},
		{"pipelined status", 60, status, true, true},
		{"15 kB headers", 60, formatRequest("/v1/status", largeHeaders.String()), true, true},
		{"pipelined slot lists", 60, slots, true, true},
		{"pipelined proposals", 60, proposal + `{"setpoint_kw":1}` + proposal + `{"setpoint_kw":2}`, true, true},
		{"slow readers", 200, slots, true, false},
		{"idle connections", 400, "", false, true},
		{"event streams", 200, formatRequest("/v1/events?replay=true", ""), false, true},
		{"reconnects", 200, formatRequest("/metrics", "Connection: close\r\n"), false, true},
	}
}

func (w workload) runConnection(ctx context.Context, address string) {
	dialer := net.Dialer{}
	if *usesOtherHost {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}
	}
	for timeutil.SleepUnlessDone(ctx, reconnectDelay) {
		if connection, err := dialer.DialContext(ctx, "tcp", address); err == nil {
			stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
			w.sendRequests(connection)
			stop()
			_ = connection.Close()
		}
	}
}

// sendRequests returns when the connection fails.
func (w workload) sendRequests(connection net.Conn) {
	if !w.isPipelined {
		_, _ = io.WriteString(connection, w.request)
		_, _ = io.Copy(io.Discard, connection)
		return
	}
	if w.readsReplies {
		go func() { _, _ = io.Copy(io.Discard, connection) }()
	}
	batch := []byte(strings.Repeat(w.request, 1+16384/len(w.request)))
	for {
		if _, err := connection.Write(batch); err != nil {
			return
		}
	}
}
