package inbound_test

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The server's socket gets the maximum retransmission timeout of Linux before 6.15. A report is lost until the next
// retransmission is over 6 s away. The master then sends a new command, and nothing more is lost.
func TestKnownIssueCommandWaitsForTheBackoffOfAnOlderKernel(t *testing.T) {
	const defaultMaxTimeoutMilliseconds, minBackoff, commandTimeout = 120_000, 6 * time.Second, 2 * time.Second
	f := startProtocolFixture(t, model.InterfaceIEC104)
	connection := fieldbustest.DialFrom(t, "127.0.0.2", f.address)
	client, server := getDescriptor(t, connection), duplicatePeerDescriptor(t, connection)
	_, _ = connection.Write(f.opening)
	readUntil(t, connection, fieldbustest.DecodeHex("68 04 0b000000"))
	err := unix.SetsockoptInt(server, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, defaultMaxTimeoutMilliseconds)
	if !errors.Is(err, unix.ENOPROTOOPT) {
		testutil.RequireNoError(t, err)
	}
	time.Sleep(model.SlotDuration)
	dropFlaggedSegments(t, client, flagPSH)
	f.controller.SetOutput(fieldbustest.NewOutput(7))
	testutil.WaitUntil(t, 4*minBackoff, "the retransmission timeout exceeds minBackoff", func() bool {
		info, err := unix.GetsockoptTCPInfo(server, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err == nil && time.Duration(info.Rto)*time.Microsecond > minBackoff
	})
	detachFilter(t, client)
	_, _ = connection.Write(f.oneWrite)
	time.Sleep(commandTimeout)
	testutil.ExpectFailure(t, "N291", "proposed kW", listProposedKilowatts(f.controller), nil, []uint32{1})
	testutil.WaitUntil(t, 4*minBackoff, "the command runs", func() bool { return len(f.controller.ListProposals()) == 1 })
}
