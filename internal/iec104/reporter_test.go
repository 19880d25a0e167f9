package iec104

import (
	"math"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// requireReport sets output, and compares the spontaneous report that follows.
func (f sessionFixture) requireReport(output model.Actuation, expected string) {
	f.t.Helper()
	f.connection.messages = nil
	f.controller.SetOutput(output)
	_, _ = f.session.reporter.sendChanges(f.t.Context())
	testutil.RequireEqual(f.t, "report", summarizeMessages(f.connection.messages), expected)
}

func TestQualityFollowsFlags(t *testing.T) {
	f := newSessionFixture(t)
	output := fieldbustest.NewOutput(120_000)
	output.Slot++
	f.requireReport(output, "")
	output.Valid = false
	f.requireReport(output, "3 1000=120000/IV 1001=24000/IV 1002=120000/IV 1003=24000/IV; 3 1100=false")
	output.Armed = false
	f.requireReport(output, "3 1000=120000/NT|IV 1001=24000/NT|IV 1002=120000/NT|IV 1003=24000/NT|IV 1006=0/NT; "+
		"3 1101=false 1106=false/NT 1107=false/NT 1108=false/NT 1109=false/NT 1110=false/NT")
	f.requireReport(model.Actuation{}, "3 1000=0/SB|NT|IV 1001=0/SB|NT|IV 1002=0/SB|NT|IV 1003=0/SB|NT|IV; 3 1103=false")
}

func TestPolicyChangesAreReported(t *testing.T) {
	f := newSessionFixture(t)
	output := fieldbustest.NewOutput(120_000)
	f.controller.UpdateState(func(state *backendtest.State) { state.Status.Shedding.Holds = []model.Hold{{Kilowatts: 1}} })
	f.requireReport(output, "3 1106=true")
	f.controller.UpdateState(func(state *backendtest.State) { state.Status.Shedding.HasOrder = true })
	f.requireReport(output, "3 1107=true")
	f.controller.UpdateState(func(state *backendtest.State) { state.Status.Shedding.IsRestoring = true })
	f.requireReport(output, "3 1108=true")
	f.controller.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster.Policy.IsShadow = true })
	f.requireReport(output, "3 1000=0 1001=0; 3 1105=true")
	f.requireReport(fieldbustest.NewOutput(500), "3 1002=500 1003=100")
	f.controller.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster.Policy = model.Policy{} })
	f.requireReport(fieldbustest.NewOutput(500), "3 1000=500 1001=0/SB|IV 1003=0/SB|IV 1004=0/SB|IV 1006=0/SB|IV; 3 1104=false 1105=false")
}

func TestStoppedMasterGetsOnlyNewestOutput(t *testing.T) {
	f := newSessionFixture(t)
	f.connection.sendLimit = 0
	f.requireReport(fieldbustest.NewOutput(0), "")
	f.connection.sendLimit = math.MaxInt
	f.requireReport(fieldbustest.NewOutput(500), "3 1000=500 1001=100 1002=500 1003=100")
}

func TestValueThatReturnsAfterPartialReportIsSentAgain(t *testing.T) {
	f := newSessionFixture(t)
	output := fieldbustest.NewOutput(0)
	output.Valid = false
	f.connection.sendLimit = 1
	f.requireReport(output, "3 1000=0/IV 1001=0/IV 1002=0/IV 1003=0/IV")
	f.connection.sendLimit = math.MaxInt
	f.requireReport(fieldbustest.NewOutput(120_000), "3 1000=120000 1001=24000 1002=120000 1003=24000")
}

func TestReadReportsPendingChangeFirst(t *testing.T) {
	f := newSessionFixture(t)
	f.controller.SetOutput(fieldbustest.NewOutput(500))
	f.requireReplies(newRead(1001), "3 1000=500 1001=100 1002=500 1003=100; 5 1001=100")
}

func TestTimeTags(t *testing.T) {
	f := newSessionFixture(t)
	getTimeTag := func(output model.Actuation) asdu.Timestamp {
		f.connection.messages = nil
		f.controller.SetOutput(output)
		_, err := f.session.reporter.sendChanges(t.Context())
		testutil.RequireNoError(t, err)
		return f.connection.messages[0].First().(asdu.MeasuredFloat).Time
	}
	changedAt := time.Unix(1_700_000_000, 0)
	output := fieldbustest.NewOutput(500)
	output.ChangedAt = time.Duration(changedAt.UnixNano())
	testutil.RequireEqual(t, "time tag of a new value", getTimeTag(output), asdu.At(changedAt))

	output.Valid = false
	f.controller.UpdateState(func(state *backendtest.State) { state.Status.ClockVerified = false })
	if start, timeTag := time.Now(), getTimeTag(output); timeTag.Before(start) || !timeTag.Invalid {
		t.Fatalf("time tag of a new quality=%v invalid=%t, expected an invalid one after %v", timeTag, timeTag.Invalid, start)
	}
}
