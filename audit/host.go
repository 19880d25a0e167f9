package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// enableLoopback brings the loopback interface up. It reports whether it was down, as it is in a new network namespace.
func enableLoopback() (wasDown bool, err error) {
	loopback, err := net.InterfaceByName("lo")
	if err != nil || loopback.Flags&net.FlagUp != 0 {
		return false, err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return false, err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq(loopback.Name)
	if err != nil {
		return false, err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK)
	return true, unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}

// findBasePort returns the first of count free TCP and UDP ports below the ephemeral range.
func findBasePort(count int) (int, error) {
	for range 50 {
		base, freeCount := 14000+rand.IntN(18000-count), 0
		for freeCount < count && isPortFree(base+freeCount) {
			freeCount++
		}
		if freeCount == count {
			return base, nil
		}
	}
	return 0, fmt.Errorf("no range of %d free ports", count)
}

func isPortFree(port int) bool {
	address := "127.0.0.1:" + strconv.Itoa(port)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return false
	}
	defer listener.Close()
	socket, err := net.ListenPacket("udp", address)
	return err == nil && socket.Close() == nil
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
		before, beforeErr := readKernelDatagrams()
		time.Sleep(10 * time.Millisecond)
		after, afterErr := readKernelDatagrams()
		if err := errors.Join(beforeErr, afterErr); err != nil {
			c.addError("%v", err)
			return
		}
		if before == after && getNow() < slot.getStart() {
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
