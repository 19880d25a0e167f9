package inbound_test

import (
	"fmt"
	"log/slog"
	"math"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Flags of a TCP header. Each segment that ends a write has flagPSH.
const flagFIN, flagPSH, flagACK = 0x01, 0x08, 0x10

const flagsOffset = 13

func startHTTPServer(t *testing.T, controller *backendtest.Backend) net.Addr {
	server, err := api.Start(api.Options{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}, controller)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { server.Close() })
	return server.GetAddress()
}

func encodeHTTPWrite(kilowatts int) []byte {
	return fmt.Appendf(nil, "PUT /v1/proposal HTTP/1.1\r\nHost: localhost\r\nContent-Length: 17\r\n\r\n"+`{"setpoint_kw":%d}`, kilowatts)
}

// protocolFixture is a server, and the bytes of a client's first requests.
type protocolFixture struct {
	address    net.Addr
	controller *backendtest.Backend
	// opening is a request that changes nothing. replyPart occurs in the reply to a write, whether it runs or not.
	opening, zeroWrite, oneWrite, replyPart []byte
}

func startProtocolFixture(t *testing.T, protocol model.Interface) protocolFixture {
	t.Parallel()
	controller, decode := fieldbustest.NewBackend(), fieldbustest.DecodeHex
	switch protocol {
	case model.InterfaceIEC104:
		return protocolFixture{startIEC104Server(t, controller), controller, decode(startTransfer), decode(setZeroKilowatts), decode(setOneKilowatt), decode("0100 d00700")}
	case model.InterfaceModbus:
		const write = "0002 0000 000b 01 10 0000 0002 04 0000000"
		address, controller := startModbusServer(t)
		return protocolFixture{address, controller, decode("0001 0000 0006 01 03 0000 0002"), decode(write + "0"), decode(write + "1"), decode("0002 0000")}
	default:
		// The reply to HEAD has no body.
		opening := []byte("HEAD /v1/output HTTP/1.1\r\nHost: localhost\r\n\r\n")
		return protocolFixture{startHTTPServer(t, controller), controller, opening, encodeHTTPWrite(0), encodeHTTPWrite(1), []byte("}")}
	}
}

// replaceWrite proposes 1 kW on connection, which has sent nothing.
func (f protocolFixture) replaceWrite(t *testing.T, connection net.Conn) {
	_, _ = connection.Write(slices.Concat(f.opening, f.oneWrite))
	readUntil(t, connection, f.replyPart)
}

func getDescriptor(t *testing.T, connection net.Conn) (descriptor int) {
	socket, err := connection.(*net.TCPConn).SyscallConn()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, socket.Control(func(value uintptr) { descriptor = int(value) }))
	return descriptor
}

// dropFlaggedSegments makes the socket drop the segments that have one of flags.
func dropFlaggedSegments(t *testing.T, descriptor int, flags uint32) {
	attachFilter(t, descriptor, unix.SockFilter{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset}, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JSET, K: flags, Jf: 1},
		unix.SockFilter{Code: unix.BPF_RET}, unix.SockFilter{Code: unix.BPF_RET, K: math.MaxUint32})
}

func detachFilter(t *testing.T, descriptor int) {
	testutil.RequireNoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
}

func waitForTCPInfo(t *testing.T, descriptor int, description string, isMet func(*unix.TCPInfo) bool) {
	t.Helper()
	testutil.WaitUntil(t, fieldbustest.Timeout, description, func() bool {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err == nil && isMet(info)
	})
}

// duplicatePeerDescriptor keeps the server's socket of connection open after the server has closed it.
func duplicatePeerDescriptor(t *testing.T, connection net.Conn) (descriptor int) {
	descriptor, err := unix.Dup(findPeerDescriptor(t, connection))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	return descriptor
}

func isRetransmitting(info *unix.TCPInfo) bool { return info.Retransmits > 0 }

func TestAbandonedWriteDoesNotRunIfTheServersDataIsLost(t *testing.T) {
	checkWritesWithLostServerData(t, lossOptions{})
}

func TestAbandonedWriteDoesNotRunIfTheServersDataStaysLost(t *testing.T) {
	checkWritesWithLostServerData(t, lossOptions{isLong: true})
}

func TestAbandonedWriteDoesNotRunIfTheServersDataStaysLostWithTheDefaultBackoff(t *testing.T) {
	checkWritesWithLostServerData(t, lossOptions{isLong: true, hasDefaultBackoff: true})
}

type lossOptions struct {
	// isLong drops the server's data until the write has run, or for 3 s.
	isLong bool
	// hasDefaultBackoff emulates Linux before 6.15.
	hasDefaultBackoff bool
}

// checkWritesWithLostServerData drops each FIN of the client.
func checkWritesWithLostServerData(t *testing.T, loss lossOptions) {
	for name, test := range map[string]struct {
		protocol                 model.Interface
		losesReply, losesNewData bool
	}{
		"IEC 104":                    {protocol: model.InterfaceIEC104},
		"IEC 104 with a lost probe":  {protocol: model.InterfaceIEC104, losesNewData: true},
		"IEC 104 with a lost report": {model.InterfaceIEC104, true, true},
		"Modbus with a lost reply":   {model.InterfaceModbus, true, true},
		"HTTP with a lost reply":     {model.InterfaceHTTP, true, true},
	} {
		for _, isClosed := range []bool{true, false} {
			if loss.isLong && !test.losesNewData {
				continue
			}
			t.Run(fmt.Sprint(name, " isClosed=", isClosed), func(t *testing.T) {
				f := startProtocolFixture(t, test.protocol)
				connection := fieldbustest.DialFrom(t, "127.0.0.2", f.address)
				client := getDescriptor(t, connection)
				server := duplicatePeerDescriptor(t, connection)
				if test.protocol == model.InterfaceIEC104 {
					_, _ = connection.Write(f.opening)
					readUntil(t, connection, fieldbustest.DecodeHex("68 04 0b000000"))
				}
				if time.Sleep(model.SlotDuration); test.losesNewData {
					dropFlaggedSegments(t, client, flagPSH)
				}
				if loss.hasDefaultBackoff {
					restoreDefaultBackoff(t, server)
				}
				if test.losesReply {
					if f.controller.SetOutput(fieldbustest.NewOutput(7)); test.protocol != model.InterfaceIEC104 {
						_, _ = connection.Write(f.opening)
					}
					waitForTCPInfo(t, server, "the server retransmits", isRetransmitting)
					waitForTCPInfo(t, client, "the request is acknowledged", func(info *unix.TCPInfo) bool { return info.Unacked == 0 })
				}
				dropFlaggedSegments(t, server, flagACK)
				_, _ = connection.Write(f.oneWrite)
				if waitForTCPInfo(t, client, "the client retransmits", isRetransmitting); isClosed {
					// This has the effects of a close, but keeps the descriptor for its filter.
					testutil.RequireNoError(t, unix.Shutdown(client, unix.SHUT_RDWR))
				}
				if dropFlaggedSegments(t, server, flagFIN); test.losesNewData {
					waitForTCPInfo(t, server, "the write has arrived, and data is lost twice", func(info *unix.TCPInfo) bool {
						return info.Bytes_received >= uint64(len(f.opening)+len(f.oneWrite)) && info.Total_retrans > 0
					})
					if loss.isLong && !isClosed && (loss.hasDefaultBackoff || !canLimitBackoff(server)) {
						f.requireResetAndRepeatWrite(t, connection, server)
						return
					}
					for end := time.Now().Add(3 * time.Second); loss.isLong && len(f.controller.ListProposals()) == 0 && time.Now().Before(end); {
						time.Sleep(10 * time.Millisecond)
					}
					detachFilter(t, client)
				}
				if !isClosed {
					readUntil(t, connection, f.replyPart)
					testutil.RequireEqual(t, "proposed kW", listProposedKilowatts(f.controller), []uint32{1})
					return
				}
				waitForTCPInfo(t, server, "the reset arrives", func(info *unix.TCPInfo) bool { return info.State == unix.BPF_TCP_CLOSE })
				time.Sleep(model.SlotDuration)
				testutil.RequireEqual(t, "proposed kW", listProposedKilowatts(f.controller), nil)
			})
		}
	}
}

func TestCommandDoesNotRunIfItsMasterClosesWhileTheAcknowledgementOfTheProbeIsLost(t *testing.T) {
	f := startProtocolFixture(t, model.InterfaceIEC104)
	connection := fieldbustest.DialFrom(t, "127.0.0.2", f.address)
	client, server := getDescriptor(t, connection), duplicatePeerDescriptor(t, connection)
	_, _ = connection.Write(f.opening)
	readUntil(t, connection, fieldbustest.DecodeHex("68 04 0b000000"))
	time.Sleep(model.SlotDuration)
	// This filter accepts only segments with data.
	attachFilter(t, server, unix.SockFilter{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JSET, K: flagPSH, Jt: 1},
		unix.SockFilter{Code: unix.BPF_RET}, unix.SockFilter{Code: unix.BPF_RET, K: math.MaxUint32})
	_, _ = connection.Write(f.oneWrite)
	readUntil(t, connection, fieldbustest.DecodeHex("68 04 43000000"))
	testutil.RequireNoError(t, unix.Shutdown(client, unix.SHUT_RDWR))
	waitForTCPInfo(t, server, "the server retransmits", isRetransmitting)
	dropFlaggedSegments(t, server, flagFIN)
	waitForTCPInfo(t, server, "the reset arrives", func(info *unix.TCPInfo) bool { return info.State == unix.BPF_TCP_CLOSE })
	time.Sleep(model.SlotDuration)
	testutil.RequireEqual(t, "proposed kW", listProposedKilowatts(f.controller), nil)
}

func TestHeldWriteDoesNotReplaceOneFromAnotherHostOfItsSource(t *testing.T) {
	f := startProtocolFixture(t, model.InterfaceHTTP)
	abandoned := fieldbustest.DialFrom(t, "127.0.0.2", f.address)
	server := dropSegments(t, abandoned)
	_, _ = abandoned.Write(f.opening)
	waitForTCPInfo(t, getDescriptor(t, abandoned), "the client retransmits", isRetransmitting)
	_, _ = abandoned.Write(f.zeroWrite)
	f.replaceWrite(t, fieldbustest.DialFrom(t, "127.0.0.3", f.address))
	detachFilter(t, server)
	readUntil(t, abandoned, f.replyPart)
	testutil.RequireEqual(t, "proposed kW", listProposedKilowatts(f.controller), []uint32{1})
}

func TestReplyThatItsClientHasNotReceivedProvesNoOrder(t *testing.T) {
	for _, protocol := range []model.Interface{model.InterfaceHTTP, model.InterfaceIEC104} {
		t.Run(protocol.String(), func(t *testing.T) {
			f := startProtocolFixture(t, protocol)
			abandoned := fieldbustest.DialFrom(t, "127.0.0.2", f.address)
			client, server := getDescriptor(t, abandoned), duplicatePeerDescriptor(t, abandoned)
			time.Sleep(model.SlotDuration)
			f.replaceWrite(t, fieldbustest.DialFrom(t, "127.0.0.2", f.address))
			// The client wrote both requests before that one. The second is lost once more, and so is the reply to the first.
			dropFlaggedSegments(t, client, flagPSH)
			_, _ = abandoned.Write(f.opening)
			waitForTCPInfo(t, server, "the server replies", func(info *unix.TCPInfo) bool { return info.Unacked > 0 })
			replyByteCount, err := unix.IoctlGetInt(server, unix.SIOCOUTQ)
			testutil.RequireNoError(t, err)
			_, _ = abandoned.Write(f.zeroWrite)
			waitForTCPInfo(t, server, "the server has read the write", func(info *unix.TCPInfo) bool {
				byteCount, _ := unix.IoctlGetInt(server, unix.SIOCOUTQ)
				return byteCount > replyByteCount || protocol == model.InterfaceHTTP && info.Total_retrans > 0
			})
			detachFilter(t, client)
			readUntil(t, abandoned, f.replyPart)
			testutil.RequireEqual(t, "proposed kW", listProposedKilowatts(f.controller), []uint32{1})
		})
	}
}
