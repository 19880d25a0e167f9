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
	headers    [BatchSize]messageHeader
	packets    [BatchSize]Packet
	buffers    [BatchSize]receiveBuffer
}

// Listen binds a socket to address.
func Listen(address netip.AddrPort) (*Socket, error) {
	descriptor, err := unix.Socket(getFamily(address), unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create UDP socket: %w", err)
	}
	// The buffers hold a few slots of datagrams, for a pause. The kernel caps them at net.core.[rw]mem_max.
	const bufferBytes = 512 << 10
	err = errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes),
		// Microseconds suffice, and QEMU's user mode lacks SO_TIMESTAMPNS.
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1))
	encoded := encodeAddress(address)
	if _, _, errno := unix.RawSyscall(unix.SYS_BIND, uintptr(descriptor), uintptr(unsafe.Pointer(&encoded)), uintptr(len(encoded))); errno != 0 {
		err = errno
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("listen on UDP %s: %w", address, err), unix.Close(descriptor))
	}
	socket := &Socket{descriptor: descriptor}
	for index := range BatchSize {
		socket.resetHeader(index)
	}
	return socket, nil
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
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.descriptor), uintptr(unsafe.Pointer(&s.headers)), BatchSize, 0, 0, 0)
	if errno != 0 {
		// An unconnected socket without IP_RECVERR reports only an empty queue.
		return nil
	}
	for index := range int(count) {
		buffer := &s.buffers[index]
		s.packets[index] = Packet{buffer.from.decodeAddress(), buffer.payload[:s.headers[index].length], time.Duration(buffer.control.timestamp.Nano())}
		s.resetHeader(index)
	}
	return s.packets[:count]
}

// Send gives one datagram to the kernel. It fails instead of waiting for buffer space.
func (s *Socket) Send(to netip.AddrPort, payload []byte) error {
	encoded := encodeAddress(to)
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(payload))), uintptr(len(payload)),
		0, uintptr(unsafe.Pointer(&encoded)), uintptr(len(encoded)))
	if errno != 0 {
		return errno
	}
	return nil
}

// Close releases the socket.
func (s *Socket) Close() error { return unix.Close(s.descriptor) }
