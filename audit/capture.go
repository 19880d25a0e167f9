package main

import (
	"cmp"
	"context"
	"encoding/binary"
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
	// The capture keeps the IPv4 header, which has no options, and the UDP source port.
	sourcePortOffset = 20
	capturedBytes    = sourcePortOffset + 2
)

// capture counts the UDP datagrams of the audit's network namespace by the time that the kernel takes inside each send.
// The kernel's counters cannot replace it, because no read of them coincides with a slot's boundary.
type capture struct {
	descriptor int
	ring       []byte
	ringOffset int
	traffic    map[Slot]map[int]Traffic
	// boundaryOffsets is Record.BoundaryOffsets.
	boundaryOffsets map[Slot]map[int]time.Duration
}

// listCaptureFilter returns a BPF program that accepts the start of each outgoing IPv4 packet with the UDP protocol.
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
		{Code: unix.BPF_RET, K: capturedBytes},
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
	opened := &capture{descriptor: descriptor, traffic: map[Slot]map[int]Traffic{}, boundaryOffsets: map[Slot]map[int]time.Duration{}}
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
		sourcePort := binary.BigEndian.Uint16(c.ring[c.ringOffset+int(header.Net)+sourcePortOffset:])
		sentAt, sender := Instant(header.Sec)*time.Second+Instant(header.Nsec), int(sourcePort)-basePort
		c.addDatagram(getSlot(sentAt), sender, int64(header.Len))
		c.updateBoundaryOffset(sentAt, sender)
		atomic.StoreUint32(&header.Status, unix.TP_STATUS_KERNEL)
		c.ringOffset = (c.ringOffset + captureFrameBytes) % len(c.ring)
	}
}

func (c *capture) addDatagram(slot Slot, sender int, sizeBytes int64) {
	if c.traffic[slot] == nil {
		c.traffic[slot] = map[int]Traffic{}
	}
	c.traffic[slot][sender] = addTraffic(c.traffic[slot][sender], Traffic{Datagrams: 1, Bytes: sizeBytes})
}

func (c *capture) updateBoundaryOffset(sentAt Instant, sender int) {
	slot := getSlot(sentAt + slotLength/2)
	if c.boundaryOffsets[slot] == nil {
		c.boundaryOffsets[slot] = map[int]time.Duration{}
	}
	offset := sentAt - slot.getStart()
	if nearest, found := c.boundaryOffsets[slot][sender]; !found || offset.Abs() < nearest.Abs() {
		c.boundaryOffsets[slot][sender] = offset
	}
}

// closeSocket also fails if the ring has overflowed.
func (c *capture) closeSocket() error {
	statistics, err := unix.GetsockoptTpacketStats(c.descriptor, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err == nil && statistics.Drops > 0 {
		err = fmt.Errorf("the packet capture dropped %d datagrams, expected 0", statistics.Drops)
	}
	return errors.Join(err, unix.Munmap(c.ring), unix.Close(c.descriptor))
}

// recordTraffic counts the captured datagrams until ctx ends, and closes source.
func (c *cluster) recordTraffic(ctx context.Context, source *capture) {
	for ; ctx.Err() == nil; time.Sleep(slotLength) {
		source.readFrames()
	}
	source.readFrames()
	c.record.Traffic, c.record.BoundaryOffsets = source.traffic, source.boundaryOffsets
	if err := source.closeSocket(); err != nil {
		c.addError("%v", err)
	}
}
