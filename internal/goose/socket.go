package goose

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

// packetSocket sends Ethernet frames. It has no protocol, so it receives nothing. It is not safe for concurrent use.
type packetSocket struct {
	descriptor    int
	interfaceName string
	// device is nil until the interface is found, and after a failure, because it can return with another index.
	device *net.Interface
}

func openPacketSocket(interfaceName string) (*packetSocket, error) {
	// A full queue must fail the send. A frame that waited could be outdated.
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("--goose-interface needs a packet socket and CAP_NET_RAW; "+
			"under systemd, install deploy/goose.conf as docs/goose.md says: %w", err)
	}
	return &packetSocket{descriptor: descriptor, interfaceName: interfaceName}, nil
}

// sendFrame passes the interface's address to encodeFrame.
func (s *packetSocket) sendFrame(encodeFrame func(source net.HardwareAddr) []byte) error {
	if err := s.checkCarrier(); err != nil {
		s.device = nil
		return err
	}
	if s.device == nil {
		device, err := net.InterfaceByName(s.interfaceName)
		if err != nil {
			return err
		}
		if len(device.HardwareAddr) != addressBytes {
			return fmt.Errorf("its address=%q, expected that of an Ethernet interface", device.HardwareAddr)
		}
		s.device = device
	}
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, etherTypeVLAN))
	target := &unix.SockaddrLinklayer{Ifindex: s.device.Index, Protocol: protocol}
	err := unix.Sendto(s.descriptor, encodeFrame(s.device.HardwareAddr), 0, target)
	if err != nil {
		s.device = nil
	}
	return err
}

// checkCarrier is needed because the kernel accepts frames for an interface without a carrier, and discards them.
func (s *packetSocket) checkCarrier() error {
	request, err := unix.NewIfreq(s.interfaceName)
	if err == nil {
		err = unix.IoctlIfreq(s.descriptor, unix.SIOCGIFFLAGS, request)
	}
	if err == nil && request.Uint16()&unix.IFF_RUNNING == 0 {
		return errors.New("the interface is down or has no carrier")
	}
	return err
}

func (s *packetSocket) closeSocket() { _ = unix.Close(s.descriptor) }
