package health_test

import (
	"math"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/health"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const slot = componenttest.Slot

// meterFixture answers a meter's tests as a peer at the other end of link would.
type meterFixture struct {
	*componenttest.Fixture
	*health.LinkMeter
	link      model.Link
	testCount int
}

func newMeter() *meterFixture {
	f := &meterFixture{Fixture: componenttest.New(componenttest.NewTopology(), 0), link: model.GetReferenceLink()}
	f.LinkMeter = health.NewLinkMeter(f.Context, f.Schedule)
	f.StartSlot()
	return f
}

func (f *meterFixture) StartSlot() {
	f.Decide(f.Slot, 100)
	f.LinkMeter.StartSlot(true)
}

func (f *meterFixture) runFor(duration time.Duration) {
	for end := f.Now + duration; f.Now < end; {
		f.RunUntil(min(end, f.GetNextDue(), (f.Slot+1).GetStart()), f)
		sent, spacing := componenttest.TakeSent[*wire.LinkTest](f.Fixture), f.link.GetSerializationTime(overlay.TypicalPayloadBytes)
		for index, request := range sent.Messages {
			f.testCount++
			f.RunUntil(f.Now+2*f.link.Delay+f.link.Jitter+spacing, f)
			for rank := range request.ReplyCount {
				f.RunUntil(f.Now+spacing, f)
				f.HandleTest(sent.To[index], &wire.LinkTest{Sequence: request.Sequence, Index: rank})
			}
		}
	}
}

func TestMeterFindsASlowerLinkAndItsRecovery(t *testing.T) {
	for name, slowDown := range map[string]func(*model.Link){
		"delay": func(link *model.Link) { link.Delay = 40 * time.Millisecond },
		"rate":  func(link *model.Link) { link.RateKbitPerSecond = 64 },
	} {
		f := newMeter()
		slowDown(&f.link)
		f.RequestMeasurement(false)
		f.runFor(5 * time.Second)
		scheduled, status := f.Topology.GetScheduledLink(0, f.GetSlowdown()), f.GetStatus()
		if delayRatio, rateRatio := float64(scheduled.Delay)/float64(f.link.Delay), f.link.RateKbitPerSecond/scheduled.RateKbitPerSecond; min(delayRatio, rateRatio) < 0.95 || max(delayRatio, rateRatio) > 2 {
			t.Errorf("%s: scheduled=%+v, expected 1 to 2 times as slow as %+v", name, scheduled, f.link)
		}
		if math.Abs(status.MeasuredRateKbitPerSecond/f.link.RateKbitPerSecond-1) > 0.01 || status.MeasuredRoundTrip < 2*f.link.Delay {
			t.Errorf("%s: status=%+v, expected the figures of %+v", name, status, f.link)
		}
		f.link = model.GetReferenceLink()
		if f.runFor(40 * time.Second); f.GetSlowdown() != (roster.Slowdown{}) {
			t.Errorf("%s: slowdown=%+v after the recovery, expected none", name, f.GetSlowdown())
		}
	}
}

func TestOneSlowPeerIsNotTakenForTheOwnLink(t *testing.T) {
	f := newMeter()
	f.link.Delay = 40 * time.Millisecond
	for f.RequestMeasurement(false); f.testCount == 0; {
		f.runFor(model.SlotDuration)
	}
	f.link = model.GetReferenceLink()
	if f.runFor(5 * time.Second); f.GetSlowdown() != (roster.Slowdown{}) || f.testCount < 2 {
		t.Errorf("slowdown=%+v after %d tests, expected none after a second test", f.GetSlowdown(), f.testCount)
	}
}

func TestOnlyALastingSignStartsAMeasurement(t *testing.T) {
	for name, observe := range map[string]func(*meterFixture){
		"late decisions": func(f *meterFixture) { f.ObserveDecision(f.Slot, 30*time.Millisecond) },
		"polls":          func(f *meterFixture) { f.ObservePoll(f.Slot, false) },
	} {
		for period, isMeasured := range map[model.Slot]bool{1: true, 5: false} {
			f := newMeter()
			f.RequestMeasurement(true)
			f.runFor(2 * time.Second)
			for f.testCount = 0; f.Slot < slot+40; f.runFor(model.SlotDuration) {
				if f.Slot%period == 0 {
					observe(f)
				} else {
					f.ObserveDecision(f.Slot, 0)
				}
			}
			if f.testCount > 0 != isMeasured || f.testCount > 8 {
				t.Errorf("%s every %d slots: %d tests, expected isMeasured=%t, and few", name, period, f.testCount, isMeasured)
			}
		}
	}
}

func TestLinkIsLossyAtManyTimesTheDeclaredLoss(t *testing.T) {
	f := newMeter()
	for _, test := range []struct {
		period  model.Slot
		isLossy bool
	}{{1000, false}, {20, true}, {1000, false}} {
		for range 5000 {
			if f.runFor(model.SlotDuration); f.Slot%test.period == 0 {
				f.ObservePoll(f.Slot, true)
			}
		}
		if f.IsLossy() != test.isLossy {
			t.Errorf("%+v: status=%+v", test, f.GetStatus())
		}
	}
}

func TestLinkTestIsAnsweredWithSeparateTypicalDatagrams(t *testing.T) {
	f := newMeter()
	f.HandleTest(5, &wire.LinkTest{Sequence: 9, ReplyCount: wire.MaxTrainLength})
	datagramCount, replies := len(f.Outbox), componenttest.TakeSent[*wire.LinkTest](f.Fixture).Messages
	if datagramCount != wire.MaxTrainLength || replies[0].ReplyCount != 0 || wire.MinDatagramBytes+wire.MeasureBody(slot, replies[1]) != overlay.TypicalPayloadBytes {
		t.Errorf("%d datagrams, first %+v; expected %d replies of %d bytes", datagramCount, replies[0], wire.MaxTrainLength, overlay.TypicalPayloadBytes)
	}
}

func TestRepliesToAnotherTestMeasureNothing(t *testing.T) {
	for name, change := range map[string]func(*model.NodeID, *wire.LinkTest){
		"another peer":     func(from *model.NodeID, _ *wire.LinkTest) { *from++ },
		"another sequence": func(_ *model.NodeID, reply *wire.LinkTest) { reply.Sequence-- },
		"a request":        func(_ *model.NodeID, reply *wire.LinkTest) { reply.ReplyCount = 1 },
	} {
		f := newMeter()
		for f.RequestMeasurement(true); len(f.Outbox) == 0; {
			f.RunUntil(f.Now+time.Millisecond, f)
		}
		sent := componenttest.TakeSent[*wire.LinkTest](f.Fixture)
		reply := &wire.LinkTest{Sequence: sent.Messages[0].Sequence}
		change(&sent.To[0], reply)
		for range wire.MaxTrainLength {
			f.RunUntil(f.Now+10*time.Millisecond, f)
			f.HandleTest(sent.To[0], reply)
		}
		if f.RunUntil(f.Now+2*time.Second, f); f.GetStatus().MeasuredRoundTrip != 0 {
			t.Errorf("%s: status=%+v, expected no measurement", name, f.GetStatus())
		}
	}
}
