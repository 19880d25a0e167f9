package iec104

import (
	"testing"
	"time"

	"github.com/otfabric/go-iec104/apci"

	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueStaleCommandRunsBehindAnUnawaitedStart(t *testing.T) {
	delayed, active, controller := startMasters(t, newTestOptions(), 12)
	requireFrames(t, delayed, stopActivation, stopConfirmation)
	active.sendRequest(newExecute(5000))
	active.requireMessages(executed)
	time.Sleep(inbound.MinRetransmissionTimeout)
	// The master wrote both frames before that command. The second is lost once more than the first.
	requireFrames(t, delayed, startActivation, startConfirmation)
	delayed.sendRequest(newExecute(0))
	for isAnswered := false; !isAnswered; {
		frame, err := apci.ReadFrame(delayed)
		testutil.RequireNoError(t, err)
		isAnswered = frame.Format == apci.FormatI
	}
	testutil.ExpectFailure(t, "H13", "proposal count", len(controller.ListProposals()), 2, 1)
}
