package fieldbus_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// echoServer returns each received byte.
type echoServer struct {
	*fieldbus.Station
	logPath     string
	acceptError chan error
}

func startEchoServer(t *testing.T, options fieldbus.Options) echoServer {
	t.Helper()
	server := echoServer{logPath: filepath.Join(t.TempDir(), "log"), acceptError: make(chan error, 1)}
	logFile, err := os.Create(server.logPath)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { logFile.Close() })
	options.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	server.Station, err = fieldbus.OpenStation(model.InterfaceModbus, options, fieldbustest.NewBackend())
	testutil.RequireNoError(t, err)
	t.Cleanup(server.Close)
	go func() {
		for {
			connection, err := server.Listener.AcceptConnection()
			if err != nil {
				server.acceptError <- err
				return
			}
			go func() {
				defer connection.Close()
				_, _ = io.Copy(connection, connection)
			}()
		}
	}()
	return server
}

func (s echoServer) dialFrom(t *testing.T, host string) net.Conn {
	return fieldbustest.DialFrom(t, host, s.Listener.Addr())
}

func (s echoServer) waitForLog(t *testing.T, text string) {
	t.Helper()
	testutil.WaitUntil(t, fieldbustest.Timeout, "the log contains "+text, func() bool {
		content, _ := os.ReadFile(s.logPath)
		return strings.Contains(string(content), text)
	})
}

func requireEcho(t *testing.T, connection net.Conn, byteCount int) {
	t.Helper()
	expected, actual := bytes.Repeat([]byte{7}, byteCount), make([]byte, byteCount)
	_, _ = connection.Write(expected)
	_, err := io.ReadFull(connection, actual)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "echo", actual, expected)
}

func TestInvalidOptionsNameTheirFlag(t *testing.T) {
	for _, testCase := range []struct {
		flag   string
		modify func(*fieldbus.Options)
	}{
		{"--iec104-allow", func(options *fieldbus.Options) { options.Address = ":0" }},
		{"--iec104-allow", func(options *fieldbus.Options) { options.AllowedMasters = []string{"plc.example"} }},
		{"--iec104-allow", func(options *fieldbus.Options) { options.AllowedMasters = []string{"127.0.0.1/33"} }},
		{"--iec104-listen", func(options *fieldbus.Options) { options.Address = "127.0.0.1" }},
		{"--iec104-listen", func(options *fieldbus.Options) { options.Address = "127.0.0.1:65536" }},
		{"--iec104-proposal-lifetime", func(options *fieldbus.Options) { options.ProposalLifetime = 0 }},
		{"--iec104-proposal-lifetime", func(options *fieldbus.Options) { options.ProposalLifetime = 24*time.Hour + 1 }},
	} {
		options := fieldbustest.NewOptions()
		testCase.modify(&options)
		if _, err := fieldbus.OpenStation(model.InterfaceIEC104, options, fieldbustest.NewBackend()); err == nil || !strings.Contains(err.Error(), testCase.flag) {
			t.Errorf("options=%+v: error=%v, expected one that names %s", options, err, testCase.flag)
		}
	}
}

func TestAllowList(t *testing.T) {
	options := fieldbustest.NewOptions()
	options.AllowedMasters = []string{"127.0.0.2", " 127.0.1.0/24", "::ffff:127.0.0.3"}
	server := startEchoServer(t, options)
	for _, host := range []string{"127.0.0.2", "127.0.0.3", "127.0.1.9"} {
		requireEcho(t, server.dialFrom(t, host), 1)
	}
	fieldbustest.RequireDisconnected(t, server.dialFrom(t, "127.0.0.1"))
	server.waitForLog(t, `--modbus-allow" interface=modbus security_event=refused_credential master=127.0.0.1`)
}

func TestBindIsRetriedUntilAddressIsFree(t *testing.T) {
	t.Parallel()
	occupant, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	options := fieldbustest.NewOptions()
	options.Address = occupant.Addr().String()
	server := startEchoServer(t, options)
	server.waitForLog(t, "address already in use")
	testutil.RequireNoError(t, occupant.Close())
	server.waitForLog(t, "listening for masters")
	requireEcho(t, fieldbustest.DialFrom(t, "127.0.0.1", occupant.Addr()), 1)
}

func TestCloseEndsRetriesOfAddressThatIsNotUp(t *testing.T) {
	options := fieldbustest.NewOptions()
	options.Address, options.AllowedMasters = "192.0.2.1:1502", []string{"192.0.2.2"} // RFC 5737: assigned to no host.
	server := startEchoServer(t, options)
	server.waitForLog(t, "cannot assign requested address")
	server.Close()
	if err := <-server.acceptError; !errors.Is(err, net.ErrClosed) {
		t.Fatalf("Accept error=%v, expected net.ErrClosed", err)
	}
}

func TestLeakingMasterEvictsOnlyItsOwnConnections(t *testing.T) {
	server := startEchoServer(t, fieldbustest.NewOptions())
	idleMaster := server.dialFrom(t, "127.0.0.2")
	var leaked []net.Conn
	for range fieldbus.MaxConnections + 4 {
		leaked = append(leaked, server.dialFrom(t, "127.0.0.1"))
		requireEcho(t, leaked[len(leaked)-1], 1)
	}
	requireEcho(t, server.dialFrom(t, "127.0.0.3"), 1)
	requireEcho(t, idleMaster, 1)
	for _, connection := range leaked[:6] {
		fieldbustest.RequireDisconnected(t, connection)
	}
	requireEcho(t, leaked[6], 1)
	server.waitForLog(t, "connection="+leaked[0].LocalAddr().String())
}

func TestConnectionsShareInputRate(t *testing.T) {
	t.Parallel()
	const reserveBytes, reserveBytesPerSecond = 8192, 1000
	const byteCount, bytesPerSecond, connectionCount = 1500 + reserveBytes, 12_000, 4
	server := startEchoServer(t, fieldbustest.NewOptions())
	for range connectionCount - 1 {
		requireEcho(t, server.dialFrom(t, "127.0.0.2"), 1)
	}
	connection := server.dialFrom(t, "127.0.0.1")
	start := time.Now()
	requireEcho(t, connection, byteCount)
	// Host load can only lengthen the transfer. The burst covers at most 512 bytes.
	const minimum = (byteCount - 512 - reserveBytes) * time.Second / (bytesPerSecond/connectionCount + reserveBytesPerSecond)
	if elapsed := time.Since(start); elapsed < minimum {
		t.Fatalf("%d bytes took %v, expected at least %v", byteCount, elapsed, minimum)
	}
}

func TestAcceptRateIsLimited(t *testing.T) {
	t.Parallel()
	const connectionCount, acceptBurst, acceptInterval = 300, 100, 2 * time.Millisecond
	options := fieldbustest.NewOptions()
	options.AllowedMasters = []string{"127.0.0.2"}
	start := time.Now()
	server := startEchoServer(t, options)
	for range connectionCount {
		connection := server.dialFrom(t, "127.0.0.1")
		fieldbustest.RequireDisconnected(t, connection)
		connection.Close()
	}
	if elapsed, minimum := time.Since(start), (connectionCount-acceptBurst)*acceptInterval; elapsed < minimum {
		t.Fatalf("%d connections took %v, expected at least %v", connectionCount, elapsed, minimum)
	}
}
