package iec104

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/apci"
	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// sendAllChanges returns the messages that report the pending changes.
func (f sessionFixture) sendAllChanges() []*asdu.ASDU {
	f.connection.messages = nil
	for {
		hasSent, err := f.session.reporter.sendChanges(f.t.Context())
		if testutil.RequireNoError(f.t, err); !hasSent {
			return f.connection.messages
		}
	}
}

// newFeederFixture adds the feeders while the connection is open, as a change of the configuration would.
func newFeederFixture(t *testing.T) (sessionFixture, *backendtest.Feeders) {
	f := newOperatorFixture(t)
	site := f.controller.SetExampleFeeders()
	site.ApplyWindow(0, 0)
	testutil.RequireEqual(t, "new points", summarizeMessages(f.sendAllChanges()),
		"3 3000=2 3001=2; 3 3021=0; 3 4000=false 4001=false; 3 4021=false; 3 4999=false")
	return f, site
}

func TestSiteWithoutFeedersHasNoFeederObjects(t *testing.T) {
	f := newOperatorFixture(t)
	f.requireReplies(newRead(3000), "47 negative")
	f.requireReplies(newActivation(asdu.SetpointFloat{IOA: 6000, Value: 7400}), "47 negative")
	f.requireReplies(newActivation(asdu.SingleCommand{IOA: 5999, Value: true, Select: true}), "47 negative")
}

func TestFeederReadingsDetermineTheCommands(t *testing.T) {
	f, site := newFeederFixture(t)
	f.requireReplies(newActivation(asdu.SetpointFloat{IOA: 6000, Value: 7400.2}), executed)
	f.requireReplies(newActivation(asdu.SetpointFloat{IOA: 6001, Value: -300}), executed)
	site.ApplyWindow(0, 2)
	testutil.RequireEqual(t, "changes", summarizeMessages(f.sendAllChanges()), "3 3000=1")
	f.requireReplies(newActivation(asdu.DoubleCommand{IOA: 7000, Value: asdu.DoubleOff}), executed)
	testutil.RequireEqual(t, "off kW", site.ApplyWindow(0, 2).OffKilowatts, 7400)
	f.requireReplies(newRead(3001), "5 3001=2")
	f.requireProposals()
}

func TestInvalidFeederReadingChangesNothing(t *testing.T) {
	f, site := newFeederFixture(t)
	before, _ := site.ListFeeders(t.Context())
	for _, object := range []asdu.InformationObject{
		asdu.SetpointFloat{IOA: 6000, Value: float32(math.Inf(1))}, asdu.SetpointFloat{IOA: 6000, Value: -3e7},
		asdu.DoubleCommand{IOA: 7000, Value: asdu.DoubleOn, Time: asdu.At(time.Now().Add(-time.Minute))},
	} {
		f.requireReplies(newActivation(object), refused)
	}
	f.requireReplies(newActivation(asdu.SetpointFloat{IOA: 6000, Value: 1, Select: true}), confirmed)
	f.requireReplies(newActivation(asdu.SetpointFloat{IOA: 6256, Value: 1}), "47 negative")
	f.requireReplies(newActivation(asdu.SetpointFloat{IOA: 7000, Value: 1}), "47 negative")
	after, _ := site.ListFeeders(t.Context())
	testutil.RequireEqual(t, "feeders", after, before)
}

func TestNaNAndAnIndeterminatePositionWithdrawTheLastValues(t *testing.T) {
	f, site := newFeederFixture(t)
	for _, position := range []asdu.DoubleState{0, 3} {
		f.requireReplies(newActivation(asdu.SetpointFloat{IOA: 6000, Value: 7400}), executed)
		f.requireReplies(newActivation(asdu.DoubleCommand{IOA: 7000, Value: asdu.DoubleOn}), executed)
		f.requireReplies(newActivation(asdu.SetpointFloat{IOA: 6000, Value: float32(math.NaN())}), executed)
		f.requireReplies(newActivation(asdu.DoubleCommand{IOA: 7000, Value: position}), executed)
		list, _ := site.ListFeeders(t.Context())
		testutil.RequireEqual(t, "has load", list.Feeders[0].Reading.HasKilowatts, false)
		testutil.RequireEqual(t, "position", list.Feeders[0].Reading.Breaker, model.BreakerUnknown)
	}
}

func TestInhibitNeedsAnOperatorAndASelection(t *testing.T) {
	for address, expected := range map[asdu.IOA]string{5001: "3 3001=0; 3 4001=true", 5999: "3 3000=0 3001=0; 3 4999=true"} {
		f, site := newFeederFixture(t)
		newInhibit := func(isOn, isSelect bool) *asdu.ASDU {
			return newActivation(asdu.SingleCommand{IOA: address, Value: isOn, Select: isSelect})
		}
		f.requireReplies(newInhibit(true, false), refused)
		f.requireReplies(newInhibit(false, true), confirmed)
		f.requireReplies(newInhibit(true, false), refused)
		f.requireReplies(newInhibit(true, true), confirmed)
		f.requireReplies(newActivation(asdu.SetpointFloat{IOA: 6000, Value: 7400}), executed)
		f.requireReplies(newInhibit(true, false), executed)
		testutil.RequireEqual(t, "changes", summarizeMessages(f.sendAllChanges()), expected)
		f.session.station.Operators = nil
		f.requireReplies(newInhibit(false, true), refused)
		f.requireReplies(newInhibit(false, false), refused)
		source := model.Source{Interface: model.InterfaceIEC104, Name: "127.0.0.7"}
		testutil.RequireEqual(t, "sources", site.ListInhibitSources(), []model.Source{source})
	}
}

func TestEachGroupOfTheLargestSiteFitsInOneASDU(t *testing.T) {
	f, table := newSessionFixture(t), make(model.FeederTable, model.MaxFeedersPerSite)
	for index := range table {
		table[index] = model.Feeder{Point: uint8(index), Priority: 1, NominalKilowatts: 1000}
	}
	f.controller.SetFeeders(table, make([]string, len(table)))
	objectCount := 0
	for _, message := range f.sendAllChanges() {
		encoded, err := message.Encode(asdu.IEC104)
		if objectCount += len(message.Objects); err != nil || len(encoded) > apci.MaxASDULength {
			t.Fatalf("ASDU length=%d error=%v, expected at most %d bytes", len(encoded), err, apci.MaxASDULength)
		}
	}
	testutil.RequireEqual(t, "object count", objectCount, 2*len(table)+1)
}

func TestSentCommandCountsAsRead(t *testing.T) {
	server, controller := startServer(t, newTestOptions())
	site := controller.SetExampleFeeders()
	site.ApplyWindow(0, 0)
	connection := startTransfer(t, server, "127.0.0.1")
	requireFrames(t, connection, "68 0d 0000 0000 66 01 0500 0100 b90b00", "68 0e 0000 0200 03 01 0500 0100 b90b00 02")
	testutil.WaitUntil(t, 2*time.Second, "the acknowledgement of the frame", func() bool { return len(site.ListCommandReads()) > 0 })
	testutil.RequireEqual(t, "reads", site.ListCommandReads(), []model.FeederCommandRead{{Point: 1, Command: model.FeederCommandClose}})
}

func TestMasterWithoutChangesCountsAsPolling(t *testing.T) {
	server, controller := startServer(t, newTestOptions())
	site := controller.SetExampleFeeders()
	site.ApplyWindow(0, 0)
	startTransfer(t, server, "127.0.0.1")
	testutil.WaitUntil(t, 40*time.Second, "a read of point 1", func() bool {
		return slices.Contains(site.ListCommandReads(), model.FeederCommandRead{Point: 1, Command: model.FeederCommandClose})
	})
}
