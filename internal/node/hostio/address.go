package hostio

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// socketAddress is a sockaddr_in or a sockaddr_in6:
//
//	bytes 0-1: family, native order; 2-3: port, big-endian; 4-7: IPv4 address; 8-23: IPv6 address
type socketAddress [unix.SizeofSockaddrInet6]byte

func getFamily(address netip.AddrPort) int {
	if address.Addr().Is4() {
		return unix.AF_INET
	}
	return unix.AF_INET6
}

func encodeAddress(address netip.AddrPort) (encoded socketAddress) {
	binary.NativeEndian.PutUint16(encoded[0:], uint16(getFamily(address)))
	binary.BigEndian.PutUint16(encoded[2:], address.Port())
	if host := address.Addr(); host.Is4() {
		*(*[4]byte)(encoded[4:]) = host.As4()
	} else {
		*(*[16]byte)(encoded[8:]) = host.As16()
	}
	return encoded
}

func (a *socketAddress) decodeAddress() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[2:])
	if binary.NativeEndian.Uint16(a[0:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[8:])), port)
}
