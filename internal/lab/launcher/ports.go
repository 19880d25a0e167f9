package launcher

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"os"

	"github.com/mistral-grid/gridpact/internal/config"
)

const (
	// portBlockSize is the unit in which launchers reserve ports among themselves.
	portBlockSize = 50
	// firstSearchedPort leaves the ports from config.DefaultBasePort to `up` and `init`.
	firstSearchedPort = 14000
	firstUserPort     = 1024
)

// portReservation holds one abstract Unix socket per block. Such a name belongs
// to the network namespace, as ports do, and the kernel releases it with the process.
// It keeps other launchers off the port of a controller that is starting or killed.
type portReservation []io.Closer

func (r portReservation) Close() (err error) {
	for _, lock := range r {
		err = errors.Join(err, lock.Close())
	}
	return err
}

// acquirePorts returns the port of controller 0, such that those of the local controllers are free.
func acquirePorts(options *clusterOptions, local idRange) (int, io.Closer, error) {
	if basePort := options.BasePort; basePort != 0 {
		if err := probePorts(options.getLocalHost(), basePort+local.first, local.count); err != nil {
			return 0, nil, InputError{fmt.Errorf("--base-port=%d: %w", basePort, err)}
		}
		// Launchers that share one machine can share a block, so the reservation is optional.
		reservation, _ := reserveBlocks(basePort+local.first, local.count)
		return basePort, reservation, nil
	}
	candidates, err := listBasePorts(options.preferredBasePort, local.count)
	if err != nil {
		return 0, nil, err
	}
	for _, basePort := range candidates {
		reservation, err := reserveBlocks(basePort, local.count)
		if err == nil && probePorts(config.LoopbackHost, basePort, local.count) == nil {
			return basePort, reservation, nil
		}
		if err := reservation.Close(); err != nil {
			return 0, nil, err
		}
	}
	return 0, nil, fmt.Errorf("found no %d consecutive free ports outside the ephemeral range: choose some with --base-port", local.count)
}

// listBasePorts omits the ephemeral range, in which any connection could take a killed controller's port.
func listBasePorts(preferredPort, portCount int) (candidates []int, err error) {
	content, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err != nil {
		return nil, err
	}
	var firstEphemeral, lastEphemeral int
	if _, err := fmt.Sscan(string(content), &firstEphemeral, &lastEphemeral); err != nil {
		return nil, fmt.Errorf("parse ip_local_port_range=%q: %w", content, err)
	}
	addCandidate := func(port int) {
		last := port + portCount - 1
		if port >= firstUserPort && last <= math.MaxUint16 && (last < firstEphemeral || port > lastEphemeral) {
			candidates = append(candidates, port)
		}
	}
	addCandidate(preferredPort)
	const wrapPort = math.MaxUint16 / portBlockSize * portBlockSize
	for offset := 0; offset < wrapPort; offset += portBlockSize {
		addCandidate((firstSearchedPort + offset) % wrapPort)
	}
	return candidates, nil
}

// reserveBlocks returns what it has reserved also with an error.
func reserveBlocks(firstPort, portCount int) (reservation portReservation, err error) {
	for block := firstPort / portBlockSize; block <= (firstPort+portCount-1)/portBlockSize; block++ {
		lock, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: fmt.Sprint("@gridpact-ports-", block*portBlockSize)})
		if err != nil {
			return reservation, err
		}
		reservation = append(reservation, lock)
	}
	return reservation, nil
}

// probePorts binds each UDP port on host and each TCP port on loopback.
func probePorts(host netip.Addr, firstPort, portCount int) error {
	if lastPort := firstPort + portCount - 1; firstPort < 1 || lastPort > math.MaxUint16 {
		return fmt.Errorf("ports %d to %d are needed, expected all from 1 to %d", firstPort, lastPort, math.MaxUint16)
	}
	for port := firstPort; port < firstPort+portCount; port++ {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, uint16(port))))
		if err != nil {
			return err
		}
		socket.Close()
		listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(config.LoopbackHost, uint16(port))))
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}
