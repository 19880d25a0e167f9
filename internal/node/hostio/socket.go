package hostio

import (
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// BatchSize is the most datagrams that one ReceiveBatch returns.
const BatchSize = 8

// maxPayloadBytes exceeds the largest protocol datagram. A longer one is truncated and fails authentication.
const maxPayloadBytes = 2048

// maxAttempts bounds the repeats of a system call that fails with the ICMP error of an earlier datagram.
const maxAttempts = 8

// Packet is a received datagram.
type Packet struct {
	From    netip.AddrPort
	Payload []byte
	// ReceivedAt is the Unix time at which the kernel queued the datagram, truncated to microseconds.
	ReceivedAt time.Duration
}

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

type receiveBuffer struct {
	vector  unix.Iovec
	control struct {
		unix.Cmsghdr
		timestamp unix.Timeval
	}
	from    socketAddress
	payload [maxPayloadBytes]byte
}

// Socket is a non-blocking UDP socket that does not allocate. It is not safe for concurrent use.
type Socket struct {
	descriptor int
	address    netip.AddrPort
	// dropCount is the kernel's count at the last GetUnreadCount, which has returned unreadCount.
	dropCount   uint32
	unreadCount uint64
	// hasBacklog is set if a read since then has found the receive buffer at least half full.
	hasBacklog bool
	headers    [BatchSize]messageHeader
	packets    [BatchSize]Packet
	buffers    [BatchSize]receiveBuffer
}

// MaxDSCP is the highest differentiated services code point.
const MaxDSCP = 63

// Listen binds a socket to address. Its datagrams carry dscp. Its address may overlap those of siblings, as a wildcard address does.
func Listen(address netip.AddrPort, dscp uint8, siblings ...*Socket) (*Socket, error) {
	descriptor, err := unix.Socket(getFamily(address), unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create UDP socket: %w", err)
	}
	// The buffers hold a few slots of datagrams, for a pause. The kernel caps them at net.core.[rw]mem_max.
	const bufferBytes = 512 << 10
	level, errorOption, classOption := unix.IPPROTO_IP, unix.IP_RECVERR, unix.IP_TOS
	if address.Addr().Is6() {
		level, errorOption, classOption = unix.IPPROTO_IPV6, unix.IPV6_RECVERR, unix.IPV6_TCLASS
	}
	err = errors.Join(
		// Without this option, sendto reports success for a datagram that the interface's queue drops.
		unix.SetsockoptInt(descriptor, level, errorOption, 1),
		unix.SetsockoptInt(descriptor, level, classOption, int(dscp)<<2),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes),
		// Microseconds suffice, and QEMU's user mode lacks SO_TIMESTAMPNS.
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1))
	// The option is set only for the bind, so that no other process can share the port.
	setAddressReuse := func(value int) (err error) {
		for _, sibling := range siblings {
			if sibling.address.Port() == address.Port() {
				err = errors.Join(err, unix.SetsockoptInt(sibling.descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, value), unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, value))
			}
		}
		return err
	}
	if err = errors.Join(err, setAddressReuse(1), bindDescriptor(descriptor, address), setAddressReuse(0)); err != nil {
		return nil, errors.Join(fmt.Errorf("listen on UDP %s: %w", address, err), unix.Close(descriptor))
	}
	socket := &Socket{descriptor: descriptor, address: address}
	for index := range BatchSize {
		socket.resetHeader(index)
	}
	return socket, nil
}

func bindDescriptor(descriptor int, address netip.AddrPort) error {
	encoded := encodeAddress(address)
	if _, _, errno := unix.RawSyscall(unix.SYS_BIND, uintptr(descriptor), uintptr(unsafe.Pointer(&encoded)), uintptr(len(encoded))); errno != 0 {
		return errno
	}
	return nil
}

// hasLostAddress reports whether the socket's IP address has been removed from the host.
func (s *Socket) hasLostAddress() bool {
	descriptor, err := unix.Socket(getFamily(s.address), unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	return err == nil && errors.Is(errors.Join(bindDescriptor(descriptor, netip.AddrPortFrom(s.address.Addr(), 0)), unix.Close(descriptor)), unix.EADDRNOTAVAIL)
}

func (s *Socket) resetHeader(index int) {
	buffer, header := &s.buffers[index], &s.headers[index]
	buffer.vector.Base = &buffer.payload[0]
	buffer.vector.SetLen(len(buffer.payload))
	header.Name, header.Namelen = &buffer.from[0], uint32(len(buffer.from))
	header.Iov, header.Iovlen = &buffer.vector, 1
	header.Control = (*byte)(unsafe.Pointer(&buffer.control))
	header.SetControllen(int(unsafe.Sizeof(buffer.control)))
}

// ReceiveBatch returns queued datagrams, which are valid until the next call.
// It returns fewer than BatchSize if the queue is then empty.
func (s *Socket) ReceiveBatch() []Packet {
	count, errno := s.repeatCall(func() (uintptr, unix.Errno) {
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.descriptor), uintptr(unsafe.Pointer(&s.headers)), BatchSize, 0, 0, 0)
		return count, errno
	})
	if errno != 0 {
		return nil
	}
	s.hasBacklog = s.hasBacklog || count == BatchSize && isHalfFull(s.readMemoryInfo())
	for index := range int(count) {
		buffer := &s.buffers[index]
		s.packets[index] = Packet{buffer.from.decodeAddress(), buffer.payload[:s.headers[index].length], convertTimestamp(buffer.control.timestamp)}
		s.resetHeader(index)
	}
	return s.packets[:count]
}

// convertTimestamp reads the seconds as unsigned, because a 32-bit kernel's would be negative from 2038.
func convertTimestamp(timestamp unix.Timeval) time.Duration {
	return time.Duration(uint(timestamp.Sec))*time.Second + time.Duration(timestamp.Usec)*time.Microsecond
}

// Send gives one datagram to the kernel. It fails instead of waiting for buffer space.
func (s *Socket) Send(to netip.AddrPort, payload []byte) error {
	encoded := encodeAddress(to)
	_, errno := s.repeatCall(func() (uintptr, unix.Errno) {
		count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(payload))), uintptr(len(payload)),
			0, uintptr(unsafe.Pointer(&encoded)), uintptr(len(encoded)))
		return count, errno
	})
	if errno != 0 {
		return errno
	}
	return nil
}

// repeatCall returns the result of call itself. With IP_RECVERR, an ICMP error from a
// peer that is down fails the socket's next call, whichever peer that one is for.
func (s *Socket) repeatCall(call func() (uintptr, unix.Errno)) (result uintptr, errno unix.Errno) {
	for attempt := range maxAttempts {
		if result, errno = call(); errno == 0 || errno == unix.EAGAIN || errno == unix.ENOBUFS {
			break
		}
		// With a full receive buffer, an ICMP error fails one call without an entry in the queue.
		if !s.discardErrors() && attempt > 0 {
			break
		}
	}
	return result, errno
}

// discardErrors empties the error queue, which takes space from the receive buffer. It returns false if the queue was empty.
func (s *Socket) discardErrors() (hasDiscarded bool) {
	const maxBatchCount = 128
	var headers [BatchSize]messageHeader
	for range maxBatchCount {
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.descriptor), uintptr(unsafe.Pointer(&headers)), BatchSize, unix.MSG_ERRQUEUE, 0, 0)
		hasDiscarded = hasDiscarded || errno == 0
		if errno != 0 || count < BatchSize {
			break
		}
	}
	return hasDiscarded
}

// GetUnreadCount returns the number of datagrams that did not fit the receive buffer. The kernel's count also includes
// those with a bad checksum, so it adds only the drops of a period in which the buffer has filled.
func (s *Socket) GetUnreadCount() uint64 {
	memory := s.readMemoryInfo()
	if s.hasBacklog || isHalfFull(memory) {
		s.unreadCount += uint64(memory[unix.SK_MEMINFO_DROPS] - s.dropCount)
	}
	s.dropCount, s.hasBacklog = memory[unix.SK_MEMINFO_DROPS], false
	return s.unreadCount
}

func isHalfFull(memory [unix.SK_MEMINFO_VARS]uint32) bool {
	return memory[unix.SK_MEMINFO_RMEM_ALLOC] >= memory[unix.SK_MEMINFO_RCVBUF]/2
}

// readMemoryInfo returns zeros on a kernel without SO_MEMINFO.
func (s *Socket) readMemoryInfo() (values [unix.SK_MEMINFO_VARS]uint32) {
	length := uint32(unsafe.Sizeof(values))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&length)), 0)
	return values
}

// Close releases the socket.
func (s *Socket) Close() error { return unix.Close(s.descriptor) }
