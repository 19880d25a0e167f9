package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestDelayedIEC104CommandDoesNotEndAnInhibitThatFollowsItsSelection(t *testing.T) {
	const positive, negative = "\x2d\x01\x07", "\x2d\x01\x47"
	cluster, address := newTestCluster(t, 3, 1), fmt.Sprint("127.0.0.1:", findFreePort())
	cluster.startController(0, nil, "--iec104-listen", address, "--iec104-operators", "127.0.0.1")
	cluster.startController(1, nil)
	cluster.startController(2, nil)
	cluster.waitForLiveness(0, true)
	cluster.submitProposal(0)
	cluster.waitForEpoch(1, 0, 1, 2)
	cluster.applyFeederTable(2, feederRows)
	// Object 5000 with the state OFF, first selected and then executed.
	encodeCommand := func(sequence, qualifier byte) string {
		return string(fieldbustest.DecodeHex(fmt.Sprintf("68 0e %02x00 0000 2d 01 0600 0100 881300 %02x", 2*sequence, qualifier)))
	}
	master := sendRawRequest(t, address, string(fieldbustest.DecodeHex("68 04 07000000"))+encodeCommand(0, 0x80))
	requireReply(t, master, positive)
	testutil.RequireNoError(t, cluster.getClient(0).SetFeederInhibit(t.Context(), "First", true))
	_, err := master.Write([]byte(encodeCommand(1, 0)))
	testutil.RequireNoError(t, err)
	requireReply(t, master, negative, positive)
	testutil.RequireEqual(t, "inhibit", cluster.listFeeders(0).Feeders[0].IsInhibited, true)
	cluster.waitForLog(0, "the inhibit was set after this request can have been sent")
}

// SP7: a write on a connection that precedes the inhibit can have been sent before it, and delayed by the network.
func TestWriteOnAnOlderConnectionDoesNotEndAnInhibit(t *testing.T) {
	cluster, modbusAddress := newTestCluster(t, 3, 1), fmt.Sprint("127.0.0.1:", findFreePort())
	cluster.startController(0, nil, "--modbus-listen", modbusAddress, "--modbus-operators", "127.0.0.1", "--modbus-response-timeout", "20s")
	cluster.startController(1, nil)
	cluster.startController(2, nil)
	cluster.waitForLiveness(0, true)
	cluster.submitProposal(0)
	cluster.waitForEpoch(1, 0, 1, 2)
	cluster.applyFeederTable(2, feederRows)
	// Function 6 writes the register 1999, and its normal response repeats the request.
	modbusSet, modbusEnd := "\x00\x01\x00\x00\x00\x06\x01\x06\x07\xcf\x00\x01", "\x00\x02\x00\x00\x00\x06\x01\x06\x07\xcf\x00\x00"
	const modbusBusy, httpEnd = "\x01\x86\x06", "DELETE /v1/inhibit HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
	httpAddress := cluster.config.GetAPIAddress(0).String()
	for _, test := range []struct{ setAddress, set, setReply, endAddress, end, endReply, refusal string }{
		{httpAddress, strings.Replace(httpEnd, "DELETE", "PUT", 1), " 200 ", modbusAddress, modbusEnd, modbusEnd, modbusBusy},
		{modbusAddress, modbusSet, modbusSet, httpAddress, httpEnd, " 200 ", " 307 "},
	} {
		delayed := sendRawRequest(t, test.endAddress, "")
		time.Sleep(model.SlotDuration)
		requireReply(t, sendRawRequest(t, test.setAddress, test.set), test.setReply)
		_, err := delayed.Write([]byte(test.end))
		testutil.RequireNoError(t, err)
		requireReply(t, delayed, test.refusal, test.endReply)
		testutil.RequireEqual(t, "inhibit after the delayed write", cluster.listFeeders(0).IsInhibited, true)
		requireReply(t, sendRawRequest(t, test.endAddress, test.end), test.endReply)
		testutil.RequireEqual(t, "inhibit after its repetition", cluster.listFeeders(0).IsInhibited, false)
	}

	master := sendRawRequest(t, modbusAddress, "")
	time.Sleep(model.SlotDuration)
	for _, request := range []string{modbusSet, modbusEnd} {
		_, err := master.Write([]byte(request))
		testutil.RequireNoError(t, err)
		requireReply(t, master, request)
	}

	// N920: a delayed set must not hide another connection's inhibit from the delayed end that follows it.
	requireReply(t, sendRawRequest(t, httpAddress, strings.Replace(httpEnd, "DELETE", "PUT", 1)), " 200 ")
	for _, exchange := range [][2]string{{modbusSet, modbusSet}, {modbusSet, modbusSet}, {modbusEnd, modbusBusy}} {
		_, err := master.Write([]byte(exchange[0]))
		testutil.RequireNoError(t, err)
		requireReply(t, master, exchange[1])
	}
	testutil.RequireEqual(t, "inhibit after the delayed set and end", cluster.listFeeders(0).IsInhibited, true)
}
