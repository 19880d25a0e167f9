package hostio

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// enterNamespace repeats the test in a new network namespace that setup has configured. It returns true inside it.
func enterNamespace(t *testing.T, setup string) (isInside bool) {
	t.Helper()
	const variable = "GRIDPACT_TEST_NAMESPACE"
	if os.Getenv(variable) != "" {
		return true
	}
	arguments := []string{"--user", "--map-root-user", "--net", "sh", "-ec"}
	if output, err := exec.Command("unshare", append(arguments, setup)...).CombinedOutput(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("the test needs unshare, iproute2 and permission: %v: %s", err, output)
	}
	command := exec.Command("unshare", append(arguments, setup+`; exec "$@"`, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")...)
	command.Env = append(os.Environ(), variable+"=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return false
}

func TestDatagramsThatTheQueueDropsAreCounted(t *testing.T) {
	if !enterNamespace(t, "ip link set lo up; tc qdisc add dev lo root tbf rate 1mbit burst 2kb limit 4kb") {
		return
	}
	const offeredCount, payloadBytes = 1000, 100
	receiver, address := listenOnFreePort(t, "127.0.0.1")
	transport, err := OpenTransport(netip.MustParseAddrPort("127.0.0.1:0"), 0, new(Clock))
	testutil.RequireNoError(t, err)
	defer transport.Close()
	acceptedCount, receivedCount := 0, 0
	for range offeredCount {
		if transport.Send(model.Instant{}, address, &protocol.Datagram{Payload: make([]byte, payloadBytes)}) {
			acceptedCount++
		}
		receivedCount += len(receiver.ReceiveBatch())
	}
	testutil.WaitUntil(t, 10*time.Second, "each accepted datagram arrives", func() bool {
		receivedCount += len(receiver.ReceiveBatch())
		return receivedCount == acceptedCount
	})
	unsentCount := uint64(offeredCount - acceptedCount)
	testutil.RequireEqual(t, "drops", transport.GetDrops(), Drops{unsentCount, address, unix.ENOBUFS, 0})
}

func TestICMPErrorOfOnePeerCostsOthersNoDatagram(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			socket, address := listenOnFreePort(t, host)
			// A connected socket holds its port, and answers other senders with ICMP errors.
			absent, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.ParseIP(host), Port: int(address.Port()) ^ 1})
			testutil.RequireNoError(t, err)
			defer absent.Close()
			absentAddress := netip.MustParseAddrPort(absent.LocalAddr().String())
			// The errors of so many datagrams exceed the receive buffer, unless they are discarded.
			for range 5000 {
				testutil.RequireNoError(t, errors.Join(socket.Send(absentAddress, nil), socket.Send(address, nil), socket.Send(absentAddress, nil)))
				testutil.WaitUntil(t, 10*time.Second, "the datagram arrives", func() bool { return len(socket.ReceiveBatch()) == 1 })
			}
		})
	}
}

func TestDatagramsBeyondTheReceiveBufferAreCounted(t *testing.T) {
	const sentCount = 5000
	socket, address := listenOnFreePort(t, "127.0.0.1")
	for range sentCount {
		testutil.RequireNoError(t, socket.Send(address, make([]byte, 1000)))
	}
	receivedCount := 0
	testutil.WaitUntil(t, 10*time.Second, "each datagram is received or counted", func() bool {
		for packets := socket.ReceiveBatch(); len(packets) > 0; packets = socket.ReceiveBatch() {
			receivedCount += len(packets)
		}
		return receivedCount < sentCount && receivedCount+int(socket.GetUnreadCount()) == sentCount
	})
}

func TestDatagramsCarryTheDSCP(t *testing.T) {
	const dscp = 46
	for host, option := range map[string][2]int{"127.0.0.1": {unix.IPPROTO_IP, unix.IP_RECVTOS}, "::1": {unix.IPPROTO_IPV6, unix.IPV6_RECVTCLASS}} {
		t.Run(host, func(t *testing.T) {
			receiver, address := listenOnFreePort(t, host)
			testutil.RequireNoError(t, errors.Join(unix.SetsockoptInt(receiver.descriptor, option[0], option[1], 1), unix.SetNonblock(receiver.descriptor, false)))
			sender, err := Listen(netip.AddrPortFrom(address.Addr(), 0), dscp)
			testutil.RequireNoError(t, err)
			defer sender.Close()
			testutil.RequireNoError(t, sender.Send(address, []byte{1}))
			control := make([]byte, 128)
			_, length, _, _, err := unix.Recvmsg(receiver.descriptor, make([]byte, 1), control, 0)
			testutil.RequireNoError(t, err)
			messages, err := unix.ParseSocketControlMessage(control[:length])
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "traffic class", messages[len(messages)-1].Data[0], dscp<<2)
		})
	}
}

func TestNeighborTableCountsDistinctHostsOnTheSubnet(t *testing.T) {
	if !enterNamespace(t, "ip link add near type veth peer name far; ip address add 192.0.2.1/24 dev near") {
		return
	}
	var peers []netip.Addr
	for peer := range strings.FieldsSeq("192.0.2.1 192.0.2.2 192.0.2.2 192.0.2.3 198.51.100.1 127.0.0.1") {
		peers = append(peers, netip.MustParseAddr(peer))
	}
	actual, err := Kernel{}.ReadNeighborTable(peers)
	testutil.RequireNoError(t, err)
	output, err := exec.Command("ip", "ntable", "show", "name", "arp_cache").Output()
	testutil.RequireNoError(t, err)
	expected := NeighborTable{OnLinkCount: 2}
	_, limits, _ := strings.Cut(string(output), "thresh1")
	_, err = fmt.Sscanf(limits, " %d thresh2 %d thresh3 %d", &expected.RetainedCount, new(int), &expected.MaxCount)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "table", actual, expected)
}

func TestTransportUsesEveryAddressWhileTheHostHasLostItsOwn(t *testing.T) {
	checkWildcardSocket(t, netip.MustParseAddrPort("10.0.0.2:12000"))
}

func TestTransportUsesEveryAddressWhileItsOwnCannotBeBound(t *testing.T) {
	checkWildcardSocket(t, netip.MustParseAddrPort("10.9.0.22:12000"))
}

// checkWildcardSocket moves the host from 10.0.0.2 to 10.9.0.2, while the transport has the address configured.
func checkWildcardSocket(t *testing.T, configured netip.AddrPort) {
	if !enterNamespace(t, "ip link set lo up; ip address add 10.0.0.2/32 dev lo; ip address add 10.9.0.2/32 dev lo") {
		return
	}
	previous, next := netip.MustParseAddrPort("10.0.0.2:12000"), netip.MustParseAddrPort("10.9.0.2:12000")
	peer, peerAddress := listenOnFreePort(t, "127.0.0.1")
	transport, err := OpenTransport(previous, 0, new(Clock))
	testutil.RequireNoError(t, err)
	defer transport.Close()
	testutil.RequireNoError(t, exec.Command("ip", "address", "del", "10.0.0.2/32", "dev", "lo").Run())
	if err := transport.SetAddresses([]netip.AddrPort{configured}); err == nil {
		t.Error("no error, expected one for the lost address")
	}
	testutil.RequireNoError(t, peer.Send(next, []byte{1}))
	testutil.WaitUntil(t, 10*time.Second, "a datagram arrives at the new address", func() bool {
		packets, _ := transport.ReceiveBatch()
		return len(packets) > 0
	})
	testutil.RequireEqual(t, "isAccepted", transport.Send(model.Instant{}, peerAddress, &protocol.Datagram{Payload: []byte{1}}), true)
	testutil.RequireNoError(t, transport.SetAddresses([]netip.AddrPort{next}))
	if len(transport.sockets) != 1 || transport.sockets[0].address != next {
		t.Errorf("%d sockets, the first on %s, expected only one on %s", len(transport.sockets), transport.sockets[0].address, next)
	}
}

func TestTransportKeepsItsSenderWhileItsAddressCannotBeBound(t *testing.T) {
	if !enterNamespace(t, "ip link set lo up; ip address add 10.0.0.2/32 dev lo; ip address add 10.9.0.2/32 dev lo") {
		return
	}
	previous := netip.MustParseAddrPort("10.0.0.2:12000")
	peer, _ := listenOnFreePort(t, "127.0.0.1")
	transport, err := OpenTransport(previous, 0, new(Clock))
	testutil.RequireNoError(t, err)
	defer transport.Close()
	if err := transport.SetAddresses([]netip.AddrPort{netip.MustParseAddrPort("10.9.0.22:12000")}); !errors.Is(err, unix.EADDRNOTAVAIL) {
		t.Errorf("error=%v, expected EADDRNOTAVAIL", err)
	}
	testutil.RequireEqual(t, "sender", transport.sockets[0].address.String(), previous.String())
	testutil.RequireNoError(t, peer.Send(netip.MustParseAddrPort("10.9.0.2:12000"), []byte{1}))
	testutil.WaitUntil(t, 10*time.Second, "a datagram arrives at the new address", func() bool {
		packets, _ := transport.ReceiveBatch()
		return len(packets) > 0
	})
}

func TestReceiveTimeIsRightAfter2038(t *testing.T) {
	expected := time.Duration(time.Date(2040, 1, 1, 0, 0, 0, 5000, time.UTC).UnixNano())
	testutil.RequireEqual(t, "Unix time", convertTimestamp(unix.NsecToTimeval(int64(expected))), expected)
}
