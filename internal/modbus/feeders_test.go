package modbus

import (
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const readFeederCommands = "04 03e8 0003"

func startFeederServer(t *testing.T) (*fieldbus.Station, *backendtest.Feeders) {
	controller, options := fieldbustest.NewBackend(), fieldbustest.NewOptions()
	options.Operators, options.ResponseTimeout = []string{"127.0.0.1"}, fieldbustest.Timeout
	site := controller.SetExampleFeeders()
	site.ApplyWindow(0, 0)
	server, err := Start(options, controller)
	testutil.RequireNoError(t, err)
	t.Cleanup(server.Close)
	return server, site
}

func TestSiteWithoutFeedersHasNoFeederRegisters(t *testing.T) {
	server, _ := startServer(t)
	connection := dialServer(t, server)
	assertResponse(t, connection, readFeederCommands, "84 02")
	assertResponse(t, connection, "10 03e8 0003 06 00001ce8 0002", "90 02")
	assertResponse(t, connection, "06 07cf 0001", "86 02")
}

func TestFeederReadingsDetermineTheCommands(t *testing.T) {
	server, site := startFeederServer(t)
	connection := dialServer(t, server)
	assertResponse(t, connection, "10 03e8 0006 0c 00001ce8 0002 fffffed4 0000", "10 03e8 0006")
	site.ApplyWindow(0, 2)
	assertResponse(t, connection, readFeederCommands, "04 06 0001 0002 0000")
	assertResponse(t, connection, "10 03e8 0003 06 80000000 0001", "10 03e8 0003")
	assertResponse(t, connection, "03 03e8 0006", "03 0c 80000000 0001 fffffed4 0000")
	testutil.RequireEqual(t, "off kW", site.ApplyWindow(allocation.ReadingTimeout, 2).OffKilowatts, 7400)
	assertResponse(t, connection, "03 03e8 0003", "03 06 80000000 0000")
}

func TestInvalidFeederWriteChangesNothing(t *testing.T) {
	server, site := startFeederServer(t)
	connection := dialServer(t, server)
	for request, response := range map[string]string{
		"10 03e8 0002 04 00000001": "90 02", "10 03e9 0003 06 00000001 0002": "90 02", "06 03ea 0001": "86 02",
		"10 03ee 0006 0c 00000001 0002 00000001 0002": "90 02", "10 03e8 0006 0c 00000001 0004 1ce80000 0002": "90 03",
		"10 03e8 0003 06 1ce80000 0002": "90 03", "10 03e8 0003 06 00": "90 03", "06 07cf 00": "86 03",
		"06 07d0 0002": "86 03", "06 07d2 0001": "86 02", "06 08d0 0001": "86 02", "10 07d0 0002 04 0001 0002": "90 03",
		"04 04e1 0002": "84 02",
	} {
		assertResponse(t, connection, request, response)
	}
	assertResponse(t, connection, "03 03e8 0006", "03 0c 80000000 0000 80000000 0000")
	testutil.RequireEqual(t, "inhibits", site.ListInhibitSources(), nil)
}

func TestBlockOfReadingsMayIncludeAPointWithoutAFeeder(t *testing.T) {
	server, _ := startFeederServer(t)
	connection := dialServer(t, server)
	assertResponse(t, connection, "10 03eb 0006 0c 00000001 0002 00000001 0002", "10 03eb 0006")
	assertResponse(t, connection, "03 03eb 0006", "03 0c 00000001 0002 80000000 0000")
}

func TestFaultyValueOfOneFeederWithdrawsOnlyThatValue(t *testing.T) {
	server, _ := startFeederServer(t)
	connection := dialServer(t, server)
	for report, stored := range map[string]string{
		"00001ce8 0003": "00001ce8 0000", "00001ce8 ffff": "00001ce8 0000", "7fffffff 0001": "80000000 0001",
	} {
		assertResponse(t, connection, "10 03e8 0006 0c 00000001 0002 00000001 0002", "10 03e8 0006")
		assertResponse(t, connection, "10 03e8 0006 0c "+report+" 00000fa0 0002", "10 03e8 0006")
		assertResponse(t, connection, "03 03e8 0006", "03 0c "+stored+" 00000fa0 0002")
	}
}

func TestOneWriteSetsAndEndsSeveralInhibits(t *testing.T) {
	server, _ := startFeederServer(t)
	connection := dialServer(t, server)
	assertResponse(t, connection, "10 07cf 0004 08 0001 0000 0001 0007", "10 07cf 0004")
	assertResponse(t, connection, "03 07cf 0004", "03 08 0001 0000 0001 0000")
	assertResponse(t, connection, "10 07cf 0003 06 0000 0001 0000", "10 07cf 0003")
	assertResponse(t, connection, "03 07cf 0003", "03 06 0000 0001 0000")
}

func TestOnlyAnOperatorInhibits(t *testing.T) {
	server, site := startFeederServer(t)
	assertResponse(t, fieldbustest.DialFrom(t, "127.0.0.2", server.GetAddress()), "06 07d0 0001", "86 01")
	connection := dialServer(t, server)
	assertResponse(t, connection, "06 07d1 0001", "06 07d1 0001")
	assertResponse(t, connection, "10 07cf 0001 02 0001", "10 07cf 0001")
	assertResponse(t, connection, "03 07cf 0003", "03 06 0001 0000 0001")
	assertResponse(t, connection, "06 07cf 0000", "06 07cf 0000")
	site.ApplyWindow(0, 2)
	assertResponse(t, connection, readFeederCommands, "04 06 0001 0000 0000")
}

func TestDelayedReadingDoesNotReplaceANewerOne(t *testing.T) {
	server, _ := startFeederServer(t)
	former := dialServer(t, server)
	assertResponse(t, former, readValid, "04 02 0001")
	current := dialServer(t, server)
	assertResponse(t, current, "10 03e8 0003 06 00001ce8 0002", "10 03e8 0003")
	assertResponse(t, former, "10 03e8 0003 06 00000000 0001", "90 06")
	assertResponse(t, current, "03 03e8 0003", "03 06 00001ce8 0002")
}

func TestMbpollOperatesAFeeder(t *testing.T) {
	testutil.RequireProbeSuccess(t, "mbpoll", "-V")
	server, site := startFeederServer(t)
	runMbpoll := func(arguments string) string {
		arguments = fmt.Sprintf("-0 -1 -o 10 -p %d %s", server.GetAddress().(*net.TCPAddr).Port, arguments)
		output, err := exec.CommandContext(t.Context(), "mbpoll", strings.Fields(arguments)...).CombinedOutput()
		testutil.RequireNoError(t, err)
		return strings.Join(strings.Fields(string(output)), " ")
	}
	runMbpoll("-t 4 -r 1000 127.0.0.1 0 7400 2")
	runMbpoll("-t 4 -r 2001 127.0.0.1 1")
	testutil.RequireEqual(t, "pending kW", site.ApplyWindow(0, 2).PendingKilowatts, 7400)
	if output := runMbpoll("-t 3 -r 1000 -c 2 127.0.0.1"); !strings.Contains(output, "[1000]: 1 [1001]: 0") {
		t.Errorf("output=%s, expected the commands 1 and 0", output)
	}
}

func FuzzFeederRequest(f *testing.F) {
	for _, pdu := range []string{readFeederCommands, "03 07cf 0003", "06 07d1 0001", "10 03e8 0003 06 00001ce8 0002"} {
		f.Add(fieldbustest.DecodeHex(pdu))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		if len(request) == 0 || len(request) > maxPDUBytes {
			return
		}
		controller := fieldbustest.NewBackend()
		site := controller.SetExampleFeeders()
		before, _ := site.ListFeeders(t.Context())
		station, err := fieldbus.OpenStation(model.InterfaceModbus, fieldbustest.NewOptions(), controller)
		testutil.RequireNoError(t, err)
		defer station.Close()
		registers := registerMap{server: newServer(station, fieldbustest.Timeout)}
		registers.connection, station.Operators = fieldbustest.AcceptFrom(t, "127.0.0.1", station), []string{"127.0.0.1"}
		if response := registers.handleRequest(t.Context(), request)(); response[0] >= 0x80 {
			after, _ := site.ListFeeders(t.Context())
			testutil.RequireEqual(t, "feeders after an exception", after, before)
		}
	})
}

func TestOnlyTheRequestedCommandsCountAsRead(t *testing.T) {
	server, site := startFeederServer(t)
	connection := dialServer(t, server)
	assertResponse(t, connection, "03 03e8 0003", "03 06 80000000 0000")
	assertResponse(t, connection, "04 03e8 00ff", "84 03")
	assertResponse(t, connection, "04 03e9 0002", "04 04 0002 0000")
	testutil.RequireEqual(t, "reads", site.ListCommandReads(), []model.FeederCommandRead{{Point: 1, Command: model.FeederCommandClose}})
}
