package launcher

import (
	"net"
	"testing"

	"github.com/mistral-grid/gridpact/internal/config"
)

func TestAcquirePortsAvoidsReservedAndBoundPorts(t *testing.T) {
	const portCount = 70
	acquireRange := func(preferredPort int) (int, func() error) {
		port, reservation, err := acquirePorts(&clusterOptions{preferredBasePort: preferredPort}, idRange{0, portCount})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { reservation.Close() })
		return port, reservation.Close
	}
	first, releaseRange := acquireRange(0)
	if second, _ := acquireRange(first); max(first, second)-min(first, second) < portCount {
		t.Errorf("base ports=%d and %d overlap", first, second)
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: config.LoopbackHost.AsSlice(), Port: first + portCount - 1})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if err := releaseRange(); err != nil {
		t.Fatal(err)
	}
	if third, _ := acquireRange(first); third == first {
		t.Errorf("base port=%d, although the range has a bound port", third)
	}
}
