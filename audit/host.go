package main

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"
)

// requirePrivateNetwork accepts only a new network namespace, in which every interface is down.
func requirePrivateNetwork() error {
	interfaces, err := net.Interfaces()
	if err == nil && slices.ContainsFunc(interfaces, func(device net.Interface) bool { return device.Flags&net.FlagUp != 0 }) {
		return errors.New("a network interface is up, expected a new network namespace: run the audit under unshare -rn")
	}
	return err
}

// sampleHostLag measures timer delays, which show when the host had no CPU for a runnable thread.
func (c *cluster) sampleHostLag(ctx context.Context) {
	for ctx.Err() == nil {
		expected := getNow() + 2*time.Millisecond
		sleepUntil(expected)
		now := getNow()
		for slot := getSlot(expected); slot <= getSlot(now); slot++ {
			c.record.HostLag[slot] = max(c.record.HostLag[slot], now-expected)
		}
	}
}
