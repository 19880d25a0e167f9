package main

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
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

func readKernelDatagrams() (int64, error) {
	content, err := os.ReadFile("/proc/net/snmp")
	if err != nil {
		return 0, err
	}
	column := -1
	for line := range strings.Lines(string(content)) {
		if fields := strings.Fields(line); fields[0] == "Udp:" {
			if column >= 0 {
				return strconv.ParseInt(fields[column], 10, 64)
			}
			column = slices.Index(fields, "OutDatagrams")
		}
	}
	return 0, errors.New("/proc/net/snmp has no Udp OutDatagrams")
}

// sampleKernel records the kernel's count at each slot boundary that 10 ms without a datagram precede.
func (c *cluster) sampleKernel(ctx context.Context) {
	for ctx.Err() == nil {
		slot := getSlot(getNow()+20*time.Millisecond) + 1
		sleepUntil(slot.getStart() - 13*time.Millisecond)
		before, err := readKernelDatagrams()
		sleepUntil(slot.getStart() - 2*time.Millisecond)
		// A timer is too coarse for the last datagrams of a slot, so the counter is polled until the boundary.
		after, readTime := before, Instant(0)
		for now := getNow(); err == nil && now < slot.getStart(); now = getNow() {
			var current int64
			if current, err = readKernelDatagrams(); getNow() < slot.getStart() {
				after, readTime = current, now
			}
		}
		if err != nil {
			c.addError("%v", err)
			return
		}
		if before == after && slot.getStart()-readTime < 500*time.Microsecond {
			c.record.KernelSamples = append(c.record.KernelSamples, KernelSample{Slot: slot, Datagrams: after})
		}
	}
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
