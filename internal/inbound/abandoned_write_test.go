package inbound_test

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/iec104"
	"github.com/mistral-grid/gridpact/internal/modbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// findPeerDescriptor returns the server's socket of connection, which is in this process.
func findPeerDescriptor(t *testing.T, connection net.Conn) (descriptor int) {
	hasPort := func(address unix.Sockaddr, expected net.Addr) bool {
		actual, isIPv4 := address.(*unix.SockaddrInet4)
		return isIPv4 && actual.Port == expected.(*net.TCPAddr).Port
	}
	testutil.WaitUntil(t, fieldbustest.Timeout, "the server accepts", func() bool {
		for descriptor = range 1024 {
			local, _ := unix.Getsockname(descriptor)
			if peer, _ := unix.Getpeername(descriptor); hasPort(peer, connection.LocalAddr()) && hasPort(local, connection.RemoteAddr()) {
				return true
			}
		}
		return false
	})
	return descriptor
}

func TestRetransmittedWriteOfAClientThatHasClosedRunsOnNoProtocol(t *testing.T) {
	controller, iec104Options := fieldbustest.NewBackend(), iec104.NewOptions()
	iec104Options.Options = fieldbustest.NewOptions()
	iec104Server, err := iec104.Start(iec104Options, controller)
	testutil.RequireNoError(t, err)
	defer iec104Server.Close()
	modbusServer, err := modbus.Start(fieldbustest.NewOptions(), controller)
	testutil.RequireNoError(t, err)
	defer modbusServer.Close()
	httpServer, err := api.Start(api.Options{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}, controller)
	testutil.RequireNoError(t, err)
	defer httpServer.Close()

	const body = `{"setpoint_kw": 7}`
	for address, request := range map[net.Addr][]byte{
		iec104Server.GetAddress(): fieldbustest.DecodeHex("68 12 0000 0000 32 01 0600 0100 d00700 00000000 00"),
		modbusServer.GetAddress(): fieldbustest.DecodeHex("0001 0000 000b 01 10 0000 0002 04 00000007"),
		httpServer.GetAddress():   fmt.Appendf(nil, "PUT /v1/proposal HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body),
	} {
		connection := fieldbustest.DialFrom(t, "127.0.0.2", address)
		if address == iec104Server.GetAddress() {
			_, _ = connection.Write(fieldbustest.DecodeHex("68 04 07000000")) // STARTDT act
			_, _ = io.ReadFull(connection, make([]byte, 6))
		}
		descriptor := findPeerDescriptor(t, connection)
		// A socket filter that drops every segment stands for the failed network. After a retransmission timeout, the FIN waits for the data's acknowledgement.
		testutil.RequireNoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}))
		// The kernel delays acknowledgements on a connection that has had a few replies.
		testutil.RequireNoError(t, unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0))
		_, _ = connection.Write(request)
		time.Sleep(4 * model.SlotDuration)
		testutil.RequireNoError(t, connection.(*net.TCPConn).CloseWrite())
		testutil.RequireNoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		_, _ = io.ReadAll(connection)
	}
	testutil.RequireEqual(t, "proposals", controller.ListProposals(), nil)
}
