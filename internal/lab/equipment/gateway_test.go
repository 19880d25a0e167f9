package equipment

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// gatewayFixture is the controller of one feeder.
type gatewayFixture struct {
	gateway *Gateway
	feeder  *Feeder
	now     time.Duration
	command model.FeederCommand
	// readings holds those since the last call of runFor.
	readings            []model.FeederReading
	unacknowledgedCount int
}

func (f *gatewayFixture) CanAnswer() bool { return true }

func (f *gatewayFixture) ReadCommand(_ uint8, isAcknowledged bool) model.FeederCommand {
	if !isAcknowledged {
		f.unacknowledgedCount++
	}
	return f.command
}

func (f *gatewayFixture) WriteReading(_ uint8, reading model.FeederReading) bool {
	f.readings = append(f.readings, reading)
	return true
}

func (f *gatewayFixture) RecordFeeder(*Feeder) {}

func newGatewayFixture(parameters Parameters) *gatewayFixture {
	substation, feeder := newSingleFeeder(parameters)
	f := &gatewayFixture{feeder: feeder, now: time.Hour}
	f.gateway = NewGateway(substation, f)
	f.runFor(time.Second)
	return f
}

func (f *gatewayFixture) setCommand(command model.FeederCommand) {
	f.command = command
	f.gateway.HandleCommand(f.now, f.feeder.Point)
}

func (f *gatewayFixture) runFor(duration time.Duration) []model.FeederReading {
	f.readings = nil
	for end := f.now + duration; f.now < end; f.now = min(f.gateway.GetNextWake(f.now), f.now+model.SlotDuration, end) {
		f.gateway.Update(f.now)
	}
	return f.readings
}

func TestInstrumentsShowAnOpening(t *testing.T) {
	const load, offset, open, closed = "load", "offset", "open", "closed"
	for name, test := range map[string]struct {
		parameters Parameters
		expected   [][2]string
		isReported bool
	}{
		"exact":         {Parameters{}, [][2]string{{offset, open}}, true},
		"lagging meter": {Parameters{MeterLagMs: 3000}, [][2]string{{load, open}, {offset, open}}, true},
		"intermediate":  {Parameters{IntermediatePositionPercent: 100}, [][2]string{{load, "withdrawn"}, {offset, open}}, true},
		"no position":   {Parameters{MissingPositionPercent: 100}, [][2]string{{offset, ""}}, true},
		"high offset":   {Parameters{MissingPositionPercent: 100, MeterOffsetPercent: 6}, [][2]string{{offset, ""}}, false},
		"false open":    {Parameters{FalseOpenPercent: 100}, [][2]string{{load, open}}, false},
		"false closed":  {Parameters{FalseClosedPercent: 100}, [][2]string{{offset, closed}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newGatewayFixture(test.parameters)
			f.setCommand(model.FeederCommandOpen)
			var actual [][2]string
			for _, reading := range f.runFor(5 * time.Second) {
				position := [...]string{"", open, closed}[reading.Breaker]
				if reading.IsBreakerWithdrawn {
					position = "withdrawn"
				}
				meter := map[int32]string{f.feeder.MeteredKilowatts: load, f.feeder.OffsetKilowatts: offset}[reading.Kilowatts]
				actual = append(actual, [2]string{meter, position})
			}
			testutil.RequireEqual(t, "readings", actual, test.expected)
			testutil.RequireEqual(t, "position is reported", f.feeder.PositionReportedAt != 0, test.isReported)
		})
	}
}

func TestEachGatewayMeetsItsResponseTime(t *testing.T) {
	for _, kind := range ListGatewayKinds() {
		f := newGatewayFixture(
			Parameters{Gateway: kind, PollMs: 900, ReportDelayMs: 400, MeterLagMs: 700, MissingPositionPercent: 100})
		for step := range 40 {
			commandAt, responseTime := f.now, f.gateway.GetResponseTime(f.feeder)
			f.setCommand([...]model.FeederCommand{model.FeederCommandOpen, model.FeederCommandClose}[step%2])
			f.runFor(4 * time.Second)
			if delay := f.feeder.PositionReportedAt - commandAt; delay < 200*time.Millisecond || delay > responseTime {
				t.Fatalf("gateway=%s step=%d: report after %v, expected 200ms to %v", kind, step, delay, responseTime)
			}
		}
	}
}

func TestPollingGatewayMissesAShortCommand(t *testing.T) {
	f := newGatewayFixture(Parameters{Gateway: GatewayPolling, PollMs: 4000})
	f.setCommand(model.FeederCommandOpen)
	f.runFor(500 * time.Millisecond)
	f.setCommand(model.FeederCommandClose)
	f.runFor(10 * time.Second)
	testutil.RequireEqual(t, "last movement", f.feeder.MovedAt, 0)
}

func TestEventGatewayReportsTheChangesOfAnOutage(t *testing.T) {
	f := newGatewayFixture(Parameters{Gateway: GatewayEvent, UnmeteredPercent: 100})
	f.gateway.SetOutage(Outage{LosesReports: true})
	for _, command := range []model.FeederCommand{model.FeederCommandOpen, model.FeederCommandClose} {
		f.setCommand(command)
		testutil.RequireEqual(t, "readings in the outage", len(f.runFor(time.Second)), 0)
	}
	testutil.RequireEqual(t, "commands were unacknowledged", f.unacknowledgedCount > 0, true)
	f.gateway.SetOutage(Outage{})
	testutil.RequireEqual(t, "readings", f.runFor(time.Second), []model.FeederReading{
		{Breaker: model.BreakerOpen}, {Breaker: model.BreakerClosed}, {Breaker: model.BreakerClosed},
	})
}

func TestOnlyAPollRevertsALocalClosing(t *testing.T) {
	for kind, isOpen := range map[GatewayKind]bool{GatewayImmediate: false, GatewayCyclic: true} {
		f := newGatewayFixture(Parameters{Gateway: kind})
		f.setCommand(model.FeederCommandOpen)
		f.runFor(2 * time.Second)
		f.gateway.CloseLocally(f.now, f.feeder)
		f.runFor(3 * time.Second)
		testutil.RequireEqual(t, "open, and closed by the crew", []bool{f.feeder.IsOpen, f.feeder.IsClosedByCrew},
			[]bool{isOpen, !isOpen})
	}
}
