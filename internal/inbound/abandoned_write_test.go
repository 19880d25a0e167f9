package inbound_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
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

// dropSegments stands for a failed network. It attaches a filter to the server's socket, and returns that socket.
func dropSegments(t *testing.T, connection net.Conn) (descriptor int) {
	descriptor = findPeerDescriptor(t, connection)
	attachFilter(t, descriptor, unix.SockFilter{Code: unix.BPF_RET})
	// The kernel delays acknowledgements on a connection that has had a few replies.
	testutil.RequireNoError(t, unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0))
	return descriptor
}

func attachFilter(t *testing.T, descriptor int, program ...unix.SockFilter) {
	testutil.RequireNoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}))
}

const (
	startTransfer = "68 04 07000000"
	// These are the first commands of a connection.
	setZeroKilowatts = "68 12 0000 0000 32 01 0600 0100 d00700 00000000 00"
	setOneKilowatt   = "68 12 0000 0000 32 01 0600 0100 d00700 0000803f 00"
)

func startIEC104Server(t *testing.T, controller *backendtest.Backend) net.Addr {
	options := iec104.NewOptions()
	options.Options = fieldbustest.NewOptions()
	server, err := iec104.Start(options, controller)
	testutil.RequireNoError(t, err)
	t.Cleanup(server.Close)
	return server.GetAddress()
}

// readUntil discards the input of connection until it has contained expected.
func readUntil(t *testing.T, connection net.Conn, expected []byte) {
	for received := new(bytes.Buffer); !bytes.HasSuffix(received.Bytes(), expected); {
		_, err := io.CopyN(received, connection, 1)
		testutil.RequireNoError(t, err)
	}
}

func TestStaleWriteThatItsKernelHeldBackDoesNotRun(t *testing.T) {
	controller, decode := fieldbustest.NewBackend(), fieldbustest.DecodeHex
	httpServer, err := api.Start(api.Options{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}, controller)
	testutil.RequireNoError(t, err)
	defer httpServer.Close()
	const put = "PUT /v1/proposal HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: 17\r\n\r\n"
	for address, test := range map[net.Addr]struct{ opening, staleWrite, newWrite, replyPart []byte }{
		startIEC104Server(t, controller): {decode(startTransfer), decode(setZeroKilowatts), decode(setOneKilowatt), decode("0100 d00700")},
		httpServer.GetAddress(): {
			[]byte("GET /v1/output HTTP/1.1\r\nHost: localhost\r\n\r\n"), []byte(put + `{"setpoint_kw":0}`), []byte(put + `{"setpoint_kw":1}`), []byte("Connection: close"),
		},
	} {
		abandoned := fieldbustest.DialFrom(t, "127.0.0.2", address)
		descriptor := dropSegments(t, abandoned)
		_, _ = abandoned.Write(test.opening)
		// A loss probe would send a write that precedes the first retransmission timeout.
		time.Sleep(3 * model.SlotDuration)
		_, _ = abandoned.Write(test.staleWrite)
		active := fieldbustest.DialFrom(t, "127.0.0.2", address)
		_, _ = active.Write(slices.Concat(test.opening, test.newWrite))
		readUntil(t, active, test.replyPart)
		testutil.RequireNoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		readUntil(t, abandoned, test.replyPart)
	}
	testutil.RequireEqual(t, "proposed kW", listProposedKilowatts(controller), []uint32{1, 1})
}

func TestWithdrawalPipelinedBehindAWaitingWriteDoesNotReplaceANewerWrite(t *testing.T) {
	const put = "PUT /v1/proposal HTTP/1.1\r\nHost: localhost\r\nContent-Length: 17\r\n\r\n" + `{"setpoint_kw":%d}`
	for name, hasOutage := range map[string]bool{"before the reply": false, "after an outage": true} {
		t.Run(name, func(t *testing.T) {
			controller, confirmation := fieldbustest.NewBackend(), make(chan error)
			controller.UpdateState(func(state *backendtest.State) { state.Confirmation = confirmation })
			server, err := api.Start(api.Options{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}, controller)
			testutil.RequireNoError(t, err)
			defer server.Close()
			sendProposal := func(count int) net.Conn {
				connection := fieldbustest.DialFrom(t, "127.0.0.2", server.GetAddress())
				_, _ = fmt.Fprintf(connection, put, count)
				testutil.WaitUntil(t, fieldbustest.Timeout, "the write runs", func() bool { return len(controller.ListProposals()) == count })
				return connection
			}
			abandoned := sendProposal(1)
			descriptor := findPeerDescriptor(t, abandoned)
			if hasOutage {
				dropSegments(t, abandoned)
			}
			_, _ = io.WriteString(abandoned, "DELETE /v1/proposal HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
			// The kernel's times must show that the second connection follows the first write.
			time.Sleep(50 * time.Millisecond)
			sendProposal(2)
			if close(confirmation); hasOutage {
				testutil.WaitUntil(t, fieldbustest.Timeout, "the reply is retransmitted", func() bool {
					info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
					return err == nil && info.Total_retrans > 0
				})
				testutil.RequireNoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
			}
			readUntil(t, abandoned, []byte("Connection: close"))
			testutil.RequireEqual(t, "proposed kW", listProposedKilowatts(controller), []uint32{1, 2})
		})
	}
}

func TestCommandOfAMasterThatHasClosedDoesNotRunIfItsFINIsLost(t *testing.T) {
	const flagsOffset, finFlag = 13, 1
	controller := fieldbustest.NewBackend()
	connection := fieldbustest.DialFrom(t, "127.0.0.2", startIEC104Server(t, controller))
	_, _ = connection.Write(fieldbustest.DecodeHex(startTransfer))
	descriptor := findPeerDescriptor(t, connection)
	// A close with unread input would send a reset instead of the command.
	_ = connection.SetReadDeadline(time.Now().Add(backend.WriteTimeout))
	_, _ = io.Copy(io.Discard, connection)
	socketPath := fmt.Sprint("/proc/self/fd/", descriptor)
	socketName, err := os.Readlink(socketPath)
	testutil.RequireNoError(t, err)
	dropSegments(t, connection)
	_, _ = connection.Write(fieldbustest.DecodeHex(setOneKilowatt))
	time.Sleep(4 * model.SlotDuration)
	testutil.RequireNoError(t, connection.Close())
	attachFilter(t, descriptor, unix.SockFilter{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset}, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JSET, K: finFlag, Jf: 1},
		unix.SockFilter{Code: unix.BPF_RET}, unix.SockFilter{Code: unix.BPF_RET, K: math.MaxUint32})
	testutil.WaitUntil(t, fieldbustest.Timeout, "the server closes", func() bool {
		name, _ := os.Readlink(socketPath)
		return name != socketName
	})
	testutil.RequireEqual(t, "proposals", controller.ListProposals(), nil)
}

func TestRetransmittedWriteOfAClientThatHasClosedRunsOnNoProtocol(t *testing.T) {
	controller := fieldbustest.NewBackend()
	iec104Address := startIEC104Server(t, controller)
	modbusServer, err := modbus.Start(fieldbustest.NewOptions(), controller)
	testutil.RequireNoError(t, err)
	defer modbusServer.Close()
	httpServer, err := api.Start(api.Options{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}, controller)
	testutil.RequireNoError(t, err)
	defer httpServer.Close()

	const body = `{"setpoint_kw": 7}`
	for address, request := range map[net.Addr][]byte{
		iec104Address:             fieldbustest.DecodeHex(setZeroKilowatts),
		modbusServer.GetAddress(): fieldbustest.DecodeHex("0001 0000 000b 01 10 0000 0002 04 00000007"),
		httpServer.GetAddress():   fmt.Appendf(nil, "PUT /v1/proposal HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body),
	} {
		connection := fieldbustest.DialFrom(t, "127.0.0.2", address)
		if address == iec104Address {
			_, _ = connection.Write(fieldbustest.DecodeHex(startTransfer))
			_, _ = io.ReadFull(connection, make([]byte, 6))
		}
		// After a retransmission timeout, the FIN waits for the data's acknowledgement.
		descriptor := dropSegments(t, connection)
		_, _ = connection.Write(request)
		time.Sleep(4 * model.SlotDuration)
		testutil.RequireNoError(t, connection.(*net.TCPConn).CloseWrite())
		testutil.RequireNoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		_, _ = io.ReadAll(connection)
	}
	testutil.RequireEqual(t, "proposals", controller.ListProposals(), nil)
}
