package iec104

import (
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestStandbyConnectionCorrectsWhatThePrimaryHasReported(t *testing.T) {
	standby, primary, controller := startMasters(t, newTestOptions(), 12)
	requireFrames(t, standby, stopActivation, stopConfirmation)
	controller.SetOutput(fieldbustest.NewOutput(0))
	primary.requireMessages("3 1000=0 1001=0 1002=0 1003=0")
	testutil.RequireNoError(t, primary.Close())
	controller.SetOutput(fieldbustest.NewOutput(120_000))
	requireFrames(t, standby, startActivation, startConfirmation)
	standby.sendRequest(newRead(1005))
	standby.requireMessages("3 1000=120000 1001=24000 1002=120000 1003=24000; 5 1005=1000000")
}

func TestTimeTagOfOneOperatorDoesNotBlockAnother(t *testing.T) {
	options := newTestOptions()
	options.Operators = []string{"127.0.0.0/8"}
	server, controller := startServer(t, options)
	for _, step := range []struct {
		host     string
		offset   time.Duration
		expected string
	}{{"127.0.0.2", 8 * time.Second, executed}, {"127.0.0.3", 0, executed}, {"127.0.0.3", -5 * time.Second, refused}} {
		master := &testMaster{t: t, Conn: startTransfer(t, server, step.host)}
		master.sendRequest(newOperatorRequest(releaseAddress, true))
		master.requireMessages(confirmed)
		master.sendAcknowledgement()
		master.sendRequest(newActivation(asdu.SingleCommand{IOA: releaseAddress, Value: true, Time: asdu.At(time.Now().Add(step.offset))}))
		master.requireMessages(step.expected)
	}
	testutil.RequireEqual(t, "command count", len(controller.ListCommands()), 2)
}

func TestFirstReadingAfterASwitchToTheStandbyConnectionIsStored(t *testing.T) {
	t.Parallel()
	controller := fieldbustest.NewBackend()
	controller.SetExampleFeeders()
	server, err := Start(newTestOptions(), controller)
	testutil.RequireNoError(t, err)
	t.Cleanup(server.Close)
	standby := &testMaster{t: t, Conn: startTransfer(t, server, "127.0.0.1")}
	requireFrames(t, standby, stopActivation, stopConfirmation)
	primary := &testMaster{t: t, Conn: startTransfer(t, server, "127.0.0.1")}
	position := newActivation(asdu.DoubleCommand{IOA: 7000, Value: asdu.DoubleOn})
	primary.sendRequest(position)
	primary.requireMessages(executed)
	requireFrames(t, standby, startActivation, startConfirmation)
	standby.requireMessages(backgroundReport)
	standby.sendAcknowledgement()
	standby.sendRequest(position)
	standby.requireMessages(executed)
}
