package inbound_test

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// canLimitBackoff is false on Linux before 6.15.
func canLimitBackoff(descriptor int) bool {
	_, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
	return !errors.Is(err, unix.ENOPROTOOPT)
}

// restoreDefaultBackoff gives the socket the maximum retransmission timeout of Linux before 6.15.
func restoreDefaultBackoff(t *testing.T, descriptor int) {
	const milliseconds = 120_000
	if canLimitBackoff(descriptor) {
		testutil.RequireNoError(t, unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, milliseconds))
	}
}

// requireResetAndRepeatWrite requires a reset instead of the write that is pending on connection, and that the write
// runs on a new connection. server is the result of duplicatePeerDescriptor, and is unusable afterwards.
func (f protocolFixture) requireResetAndRepeatWrite(t *testing.T, connection net.Conn, server int) {
	t.Helper()
	// The duplicate would prevent the reset. Replacing it leaves a descriptor for the test's cleanup to close.
	testutil.RequireNoError(t, unix.Dup3(getDescriptor(t, connection), server, 0))
	testutil.RequireNoError(t, connection.SetReadDeadline(time.Now().Add(fieldbustest.Timeout)))
	if _, err := io.Copy(io.Discard, connection); !errors.Is(err, unix.ECONNRESET) {
		t.Fatalf("read error=%v, expected ECONNRESET", err)
	}
	time.Sleep(model.SlotDuration)
	testutil.RequireEqual(t, "proposed kW after the reset", listProposedKilowatts(f.controller), nil)
	f.replaceWrite(t, fieldbustest.DialFrom(t, "127.0.0.2", f.address))
	testutil.RequireEqual(t, "proposed kW after the repetition", listProposedKilowatts(f.controller), []uint32{1})
}

// A report or reply is lost until the next retransmission is over 6 s away. The client then sends a new write, and
// nothing more is lost.
func TestWriteDoesNotWaitForTheDefaultBackoff(t *testing.T) {
	const minBackoff, writeTimeout = 6 * time.Second, 2 * time.Second
	for _, protocol := range []model.Interface{model.InterfaceIEC104, model.InterfaceModbus, model.InterfaceHTTP} {
		t.Run(protocol.String(), func(t *testing.T) {
			f := startProtocolFixture(t, protocol)
			connection := fieldbustest.DialFrom(t, "127.0.0.2", f.address)
			client, server := getDescriptor(t, connection), duplicatePeerDescriptor(t, connection)
			if protocol == model.InterfaceIEC104 {
				_, _ = connection.Write(f.opening)
				readUntil(t, connection, fieldbustest.DecodeHex("68 04 0b000000"))
			}
			time.Sleep(model.SlotDuration)
			restoreDefaultBackoff(t, server)
			dropFlaggedSegments(t, client, flagPSH)
			if f.controller.SetOutput(fieldbustest.NewOutput(7)); protocol != model.InterfaceIEC104 {
				_, _ = connection.Write(f.opening)
			}
			testutil.WaitUntil(t, 4*minBackoff, "the retransmission timeout exceeds minBackoff", func() bool {
				info, err := unix.GetsockoptTCPInfo(server, unix.IPPROTO_TCP, unix.TCP_INFO)
				return err == nil && time.Duration(info.Rto)*time.Microsecond > minBackoff
			})
			detachFilter(t, client)
			sentAt := time.Now()
			_, _ = connection.Write(f.oneWrite)
			f.requireResetAndRepeatWrite(t, connection, server)
			if delay := time.Since(sentAt); delay > writeTimeout {
				t.Errorf("delay of the write=%v, expected at most %v", delay, writeTimeout)
			}
		})
	}
}
