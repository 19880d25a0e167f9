package dnp3

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

// startUnsolicited returns a master that has enabled all classes, and has confirmed the null response.
func (f fixture) startUnsolicited() *testMaster {
	f.t.Helper()
	master := f.startMaster("127.0.0.1")
	master.requireResponse(enableUnsolicited, "")
	master.requireFragment("UNS CON")
	master.sendConfirmation()
	master.requireResponse("01", "")
	return master
}

func TestNullResponsePrecedesEventsAndDefersNoRead(t *testing.T) {
	options := newTestOptions()
	options.MasterAddress = 1
	f := startFixture(t, options)
	master := f.dialMaster("127.0.0.1")
	master.requireFragment("UNS CON iin=8200")
	null := master.lastFragment
	master.requireResponse(clearRestart, "iin=0200")
	master.requireResponse(enableUnsolicited, "iin=0200")
	master.requireResponse(readOutput, "iin=0200 g30v1 0=120000")
	master.confirmFragment(null)
	master.requireFragment("UNS CON " + initialEvents)
	testutil.RequireEqual(t, "sequence", master.lastFragment[0]&fragmentSequenceMask, null[0]&fragmentSequenceMask+1)
}

func TestReadWaitsForTheConfirmationOfUnsolicitedEvents(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master := f.startUnsolicited()
	f.setOutput(500)
	master.requireFragment("UNS CON " + riseEvents)
	master.sendRequest(readEvents)
	master.sendConfirmation()
	master.requireFragment("")
}

func TestRequestsDoNotCancelTheTimeoutOfAnUnsolicitedResponse(t *testing.T) {
	t.Parallel()
	options := newTestOptions()
	options.ConfirmTimeout = 2 * time.Second
	f := startFixture(t, options)
	master := f.startUnsolicited()
	f.setOutput(500)
	master.requireFragment("UNS CON " + riseEvents)
	master.requireResponse(clearRestart, "iin=0200")
	f.setOutput(0)
	// The retry has the current values.
	master.requireFragment("UNS CON " + fallEvents)
	// A deferred read is answered after the timeout too.
	master.requireResponse(readEvents, "CON "+fallEvents)
}

func TestOnlyEnabledClassesAreSent(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master := f.startUnsolicited()
	master.requireResponse("15 3c0206 3c0106", "iin=0002")
	f.setOutput(500)
	master.requireFragment("UNS CON " + riseEvents)
	master.requireResponse("15 3c0206 3c0306", "iin=0200")
	f.controller.SetExampleFeeders()
	master.requireFragment("UNS CON iin=0600 g2v2 2000=0 2001=0 2021=0 1999=0")
	master.requireResponse(disableUnsolicited, "iin=0e00")
	master.requireResponse("01 3c0206", "CON iin=0c00 "+riseEvents)
}

func TestUnconfirmedUnsolicitedEventsAreSentAgainAfterAReconnect(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master := f.startUnsolicited()
	f.setOutput(500)
	master.requireFragment("UNS CON " + riseEvents)
	testutil.RequireNoError(t, master.Close())
	master = f.dialMaster("127.0.0.1")
	master.requireLinkReply(linkRequestStatus, nil, linkStatus)
	master.requireFragment("UNS CON g32v1 4=200000 5=1000000 6=0 g2v2 " + initialFlags + " " + riseEvents)
}

func TestUnconfirmedPollBlocksUnsolicitedEventsOnlyUntilTheTimeout(t *testing.T) {
	t.Parallel()
	options := newTestOptions()
	options.ConfirmTimeout = 2 * time.Second
	f := startFixture(t, options)
	master := f.startUnsolicited()
	master.requireResponse("15 3c0306 3c0406", "")
	f.controller.SetExampleFeeders()
	master.requireResponse("01 3c0407 01", "CON iin=0c00 g2v2 2000=0")
	f.setOutput(500)
	master.requireFragment("UNS CON iin=0c00 " + riseEvents)
}
