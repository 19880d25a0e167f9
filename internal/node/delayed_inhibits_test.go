package node_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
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
