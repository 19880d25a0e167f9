package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The ring holds over 30 fault-free slots of 1,000 controllers.
const (
	captureFrameBytes = 128
	captureBlockBytes = 64 << 10
	captureRingBytes  = 32 << 20
)

// capture counts the UDP datagrams of the audit's network namespace by the time that the kernel takes inside each send.
// The kernel's counters cannot replace it, because no read of them coincides with a slot's boundary.
type capture struct {
	descriptor     int
	ring           []byte
	ringOffset     int
	datagramCounts map[Slot]int64
}

// listCaptureFilter returns a BPF program that accepts one byte of each outgoing IPv4 packet with the UDP protocol.
func listCaptureFilter() []unix.SockFilter {
	// The first two are SKF_AD_OFF plus SKF_AD_PROTOCOL and SKF_AD_PKTTYPE.
	const etherTypeOffset, packetTypeOffset, ipProtocolOffset = 0xfffff000, 0xfffff004, 9
	const load, jumpIfEqual = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ
	return []unix.SockFilter{
		{Code: load, K: etherTypeOffset},
		{Code: jumpIfEqual, K: unix.ETH_P_IP, Jf: 5},
		{Code: load, K: packetTypeOffset},
		{Code: jumpIfEqual, K: unix.PACKET_OUTGOING, Jf: 3},
		{Code: load, K: ipProtocolOffset},
		{Code: jumpIfEqual, K: unix.IPPROTO_UDP, Jf: 1},
		{Code: unix.BPF_RET, K: 1},
		{Code: unix.BPF_RET},
	}
}

// openCapture observes every interface, so the caller must be in a network namespace of its own.
func openCapture() (*capture, error) {
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create packet socket: %w", err)
	}
	// This is ETH_P_ALL in network byte order.
	const allProtocols = unix.ETH_P_ALL << 8
	filter := listCaptureFilter()
	err = cmp.Or(
		unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V2),
		unix.SetsockoptTpacketReq(descriptor, unix.SOL_PACKET, unix.PACKET_RX_RING, &unix.TpacketReq{
			Block_size: captureBlockBytes, Block_nr: captureRingBytes / captureBlockBytes, Frame_size: captureFrameBytes, Frame_nr: captureRingBytes / captureFrameBytes,
		}),
		unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: allProtocols}))
	opened := &capture{descriptor: descriptor, datagramCounts: map[Slot]int64{}}
	if err == nil {
		opened.ring, err = unix.Mmap(descriptor, 0, captureRingBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("configure packet socket: %w", err), unix.Close(descriptor))
	}
	return opened, nil
}

// readFrames counts the frames that the kernel has filled, and returns them to it.
func (c *capture) readFrames() {
	for {
		header := (*unix.Tpacket2Hdr)(unsafe.Pointer(&c.ring[c.ringOffset]))
		if atomic.LoadUint32(&header.Status)&unix.TP_STATUS_USER == 0 {
			return
		}
		c.datagramCounts[getSlot(Instant(header.Sec)*time.Second+Instant(header.Nsec))]++
		atomic.StoreUint32(&header.Status, unix.TP_STATUS_KERNEL)
		c.ringOffset = (c.ringOffset + captureFrameBytes) % len(c.ring)
	}
}

// listSamples returns a sample for each slot from first to last, counted from the start of first.
func (c *capture) listSamples(first, last Slot) (samples []KernelSample) {
	var total int64
	for slot := first; slot <= last; slot++ {
		samples = append(samples, KernelSample{Slot: slot, Datagrams: total})
		total += c.datagramCounts[slot]
	}
	return samples
}

// closeSocket also fails if the ring has overflowed.
func (c *capture) closeSocket() error {
	statistics, err := unix.GetsockoptTpacketStats(c.descriptor, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err == nil && statistics.Drops > 0 {
		err = fmt.Errorf("the packet capture dropped %d datagrams, expected 0", statistics.Drops)
	}
	return errors.Join(err, unix.Munmap(c.ring), unix.Close(c.descriptor))
}

// sampleKernel records the kernel's count at each slot boundary until ctx ends, and closes source.
func (c *cluster) sampleKernel(ctx context.Context, source *capture) {
	first := getSlot(getNow()) + 1
	last := first
	for ctx.Err() == nil {
		time.Sleep(slotLength)
		last = getSlot(getNow())
		source.readFrames()
	}
	c.record.KernelSamples = source.listSamples(first, last)
	if err := source.closeSocket(); err != nil {
		c.addError("%v", err)
	}
}
