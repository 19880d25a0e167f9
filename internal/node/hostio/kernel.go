package hostio

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// Kernel reads the settings of the kernel that affect a controller. It changes none. It implements node.Kernel.
type Kernel struct{}

// IsLeapSecondPending reports whether the kernel will step the wall clock by 1 s at the next midnight in UTC.
func (Kernel) IsLeapSecondPending() (bool, error) {
	var state unix.Timex
	if _, err := unix.Adjtimex(&state); err != nil {
		return false, fmt.Errorf("adjtimex: %w", err)
	}
	return state.Status&(unix.STA_INS|unix.STA_DEL) != 0, nil
}

// NeighborTable describes the ARP or NDP table that a controller's peers share.
type NeighborTable struct {
	// OnLinkCount is the number of other hosts with a peer that this host reaches without a router.
	OnLinkCount int
	// RetainedCount is gc_thresh1, above which the kernel evicts unused entries.
	// MaxCount is gc_thresh3, above which it drops datagrams. Both are 0 if OnLinkCount is.
	RetainedCount, MaxCount int
}

// ReadNeighborTable requires at least one peer, and that all have one IP version.
func (Kernel) ReadNeighborTable(peers []netip.Addr) (table NeighborTable, err error) {
	if !slices.ContainsFunc(peers, func(peer netip.Addr) bool { return !peer.IsLoopback() }) {
		return table, nil
	}
	if table.OnLinkCount, err = countOnLinkHosts(peers); err != nil || table.OnLinkCount == 0 {
		return table, err
	}
	table.RetainedCount, table.MaxCount, err = readNeighborLimits(getFamily(netip.AddrPortFrom(peers[0], 0)))
	return table, err
}

func countOnLinkHosts(peers []netip.Addr) (int, error) {
	addresses, err := listBroadcastAddresses()
	if err != nil {
		return 0, err
	}
	onLink := map[netip.Addr]bool{}
	for _, address := range addresses {
		subnet, err := netip.ParsePrefix(address.String())
		if err != nil {
			return 0, err
		}
		for _, peer := range peers {
			if subnet.Contains(peer) && peer != subnet.Addr() && !peer.IsLoopback() {
				onLink[peer] = true
			}
		}
	}
	return len(onLink), nil
}

// listBroadcastAddresses returns the addresses of the interfaces that resolve neighbors. A layer 3 tunnel does not.
func listBroadcastAddresses() (addresses []net.Addr, err error) {
	devices, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	for _, device := range devices {
		if device.Flags&net.FlagBroadcast == 0 {
			continue
		}
		deviceAddresses, err := device.Addrs()
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, deviceAddresses...)
	}
	return addresses, nil
}

// readNeighborLimits uses netlink, because /proc has the limits only in the host's network namespace, although they apply to all.
func readNeighborLimits(family int) (retainedCount, maxCount int, err error) {
	// From linux/neighbour.h: the size of struct ndtmsg, NDTA_THRESH1 and NDTA_THRESH3.
	const tableHeaderBytes, retainedAttribute, maxAttribute = 4, 2, 4
	dump, err := syscall.NetlinkRIB(unix.RTM_GETNEIGHTBL, family)
	if err != nil {
		return 0, 0, fmt.Errorf("read the neighbor table's limits: %w", err)
	}
	messages, err := syscall.ParseNetlinkMessage(dump)
	if err != nil || len(messages) == 0 || messages[0].Header.Type != unix.RTM_NEWNEIGHTBL {
		return 0, 0, errors.Join(errors.New("the kernel returned no neighbor table"), err)
	}
	for rest := messages[0].Data[tableHeaderBytes:]; len(rest) >= unix.SizeofRtAttr; {
		length := max(unix.SizeofRtAttr, int(binary.NativeEndian.Uint16(rest)))
		switch binary.NativeEndian.Uint16(rest[2:]) {
		case retainedAttribute:
			retainedCount = int(binary.NativeEndian.Uint32(rest[unix.SizeofRtAttr:]))
		case maxAttribute:
			maxCount = int(binary.NativeEndian.Uint32(rest[unix.SizeofRtAttr:]))
		}
		rest = rest[min(len(rest), (length+unix.RTA_ALIGNTO-1)&^(unix.RTA_ALIGNTO-1)):]
	}
	return retainedCount, maxCount, nil
}
