package iec104

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// apciBytes is the length of a frame without its ASDU.
const apciBytes = 6

// Unnumbered frames, from IEC 60870-5-104 section 5.
const (
	startActivation, startConfirmation = "68 04 07000000", "68 04 0b000000"
	stopActivation, stopConfirmation   = "68 04 13000000", "68 04 23000000"
	testActivation, testConfirmation   = "68 04 43000000", "68 04 83000000"
)

// echoBackend makes each proposal the output at once.
type echoBackend struct{ *backendtest.Backend }

func (b echoBackend) SetProposal(ctx context.Context, request model.ProposalRequest) (first, last model.Slot, _ backend.Confirmation, err error) {
	output := fieldbustest.NewOutput(request.Kilowatts)
	output.ChangedAt = (backendtest.CurrentSlot + 5).GetStart()
	b.SetOutput(output)
	return b.Backend.SetProposal(ctx, request)
}

func newTestOptions() Options {
	options := NewOptions()
	options.Options = fieldbustest.NewOptions()
	return options
}

func startServer(t *testing.T, options Options) (*fieldbus.Station, *backendtest.Backend) {
	t.Helper()
	controller := fieldbustest.NewBackend()
	server, err := Start(options, echoBackend{controller})
	testutil.RequireNoError(t, err)
	t.Cleanup(server.Close)
	return server, controller
}

// startTransfer connects from host and starts data transfer.
func startTransfer(t *testing.T, server *fieldbus.Station, host string) net.Conn {
	t.Helper()
	connection := fieldbustest.DialFrom(t, host, server.GetAddress())
	requireFrames(t, connection, startActivation, startConfirmation)
	return connection
}

// requireFrames sends request, which can be empty, and compares the next received bytes with expected. It skips the probe that can precede a command.
func requireFrames(t *testing.T, connection net.Conn, request, expected string) {
	t.Helper()
	_, _ = connection.Write(fieldbustest.DecodeHex(request))
	actual := make([]byte, len(fieldbustest.DecodeHex(expected)))
	_, err := io.ReadFull(connection, actual)
	if err == nil && expected != testActivation && bytes.HasPrefix(actual, fieldbustest.DecodeHex(testActivation)) {
		_, err = io.ReadFull(connection, actual[copy(actual, actual[apciBytes:]):])
	}
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "frames after "+request, fmt.Sprintf("%x", actual), strings.ReplaceAll(expected, " ", ""))
}

// encodeRead returns a read command for object 1000. The sequence numbers must be below 128.
func encodeRead(sendSequence, receiveSequence int) string {
	return fmt.Sprintf("68 0d %02x00 %02x00 66 01 0500 0100 e80300", 2*sendSequence, 2*receiveSequence)
}

// encodeReadReply returns the reply to encodeRead for a valid output of 120,000 kW.
func encodeReadReply(sendSequence, receiveSequence int) string {
	return fmt.Sprintf("68 12 %02x00 %02x00 0d 01 0500 0100 e80300 0060ea47 00", 2*sendSequence, 2*receiveSequence)
}

func TestScapyMaster(t *testing.T) {
	t.Parallel()
	options := newTestOptions()
	options.Link.K, options.Link.W = 1, 1
	server, controller := startServer(t, options)
	actual := fieldbustest.RunPython(t, "testdata/print_transcript.py", fmt.Sprint(server.GetAddress().(*net.TCPAddr).Port))
	expected, err := os.ReadFile("testdata/transcript.txt")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "transcript", actual, string(expected))
	testutil.RequireEqual(t, "proposals", controller.ListProposals(), []model.ProposalRequest{fieldbustest.NewProposal(model.InterfaceIEC104, "127.0.0.1", 60_000)})
}

func TestInvalidOptionsNameTheirFlag(t *testing.T) {
	for flag, modify := range map[string]func(*Options){
		"--iec104-common-address=0":     func(options *Options) { options.CommonAddress = 0 },
		"--iec104-common-address=65535": func(options *Options) { options.CommonAddress = globalAddress },
		"t2=10s":                        func(options *Options) { options.Link.T1 = time.Second },
		"k=0":                           func(options *Options) { options.Link.K = 0 },
	} {
		options := newTestOptions()
		modify(&options)
		if _, err := Start(options, fieldbustest.NewBackend()); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("error=%v, expected one that contains %s", err, flag)
		}
	}
}

func TestSendWindowAndAcknowledgementDelay(t *testing.T) {
	options := newTestOptions()
	options.Link.T2 = 50 * time.Millisecond
	server, _ := startServer(t, options)
	connection := startTransfer(t, server, "127.0.0.1")
	for sequence := range 12 {
		requireFrames(t, connection, encodeRead(sequence, 0), encodeReadReply(sequence, sequence+1))
	}
	// The window k=12 is full, so the next request gets only an S frame after t2, and its reply after an acknowledgement.
	requireFrames(t, connection, encodeRead(12, 0), "68 04 0100 1a00")
	requireFrames(t, connection, "68 04 0100 0200", encodeReadReply(12, 13))
}

func TestIdleMasterIsTestedAndSilentMasterIsDisconnected(t *testing.T) {
	t.Parallel()
	options := newTestOptions()
	options.Link.T1, options.Link.T2, options.Link.T3 = time.Second, 500*time.Millisecond, 100*time.Millisecond
	server, _ := startServer(t, options)
	connection := fieldbustest.DialFrom(t, "127.0.0.1", server.GetAddress())
	requireFrames(t, connection, "", testActivation)
	fieldbustest.RequireDisconnected(t, connection)
}

func TestProtocolErrorClosesConnection(t *testing.T) {
	server, _ := startServer(t, newTestOptions())
	for _, request := range []string{encodeRead(1, 0), encodeRead(0, 1), "69 04 07000000", "68 02 0700", "68 06 0000 0000 3201"} {
		connection := startTransfer(t, server, "127.0.0.1")
		_, _ = connection.Write(fieldbustest.DecodeHex(request))
		fieldbustest.RequireDisconnected(t, connection)
	}
}

func TestChangeDuringStoppedTransferIsReportedAfterStart(t *testing.T) {
	server, controller := startServer(t, newTestOptions())
	connection := startTransfer(t, server, "127.0.0.1")
	requireFrames(t, connection, encodeRead(0, 0), encodeReadReply(0, 1))
	requireFrames(t, connection, "68 04 0100 0200"+stopActivation, stopConfirmation)
	controller.SetOutput(fieldbustest.NewOutput(0))
	controller.SetOutput(fieldbustest.NewOutput(60_000))
	requireFrames(t, connection, testActivation, testConfirmation)
	requireFrames(t, connection, startActivation, startConfirmation+"68 46 0200 0200 24 04 0300 0100 e80300 00606a47 00")
}

func TestLeakedConnectionsDoNotDisconnectAnotherMaster(t *testing.T) {
	server, _ := startServer(t, newTestOptions())
	otherMaster, oldest := startTransfer(t, server, "127.0.0.2"), startTransfer(t, server, "127.0.0.1")
	for range fieldbus.MaxConnections - 1 {
		startTransfer(t, server, "127.0.0.1")
	}
	fieldbustest.RequireDisconnected(t, oldest)
	requireFrames(t, otherMaster, encodeRead(0, 0), encodeReadReply(0, 1))
}
