package goose

import (
	"context"
	"encoding/asn1"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const initialFlags = "1 1 1 1 1 0 0 0 0 0 0"

// receivedFrame is decoded by package asn1.
type receivedFrame struct {
	at       time.Time
	size     int
	setIndex int
	pdu      struct {
		ControlBlock    []byte        `asn1:"tag:0"`
		TimeToLive      int64         `asn1:"tag:1"`
		DataSet         []byte        `asn1:"tag:2"`
		ID              []byte        `asn1:"tag:3"`
		Time            []byte        `asn1:"tag:4"`
		StateNumber     int64         `asn1:"tag:5"`
		SequenceNumber  int64         `asn1:"tag:6"`
		IsSimulated     bool          `asn1:"tag:7"`
		Revision        int64         `asn1:"tag:8"`
		NeedsCommission bool          `asn1:"tag:9"`
		EntryCount      int           `asn1:"tag:10"`
		Values          asn1.RawValue `asn1:"tag:11"`
	}
	// values has each member's value, followed by /QUALITY unless that is good.
	values []string
}

func decodeFrame(t *testing.T, frame []byte) receivedFrame {
	received := receivedFrame{
		at:       time.Now(),
		size:     len(frame),
		setIndex: int(binary.BigEndian.Uint16(frame[18:])) - 0x1000,
	}
	testutil.RequireEqual(t, "length", int(binary.BigEndian.Uint16(frame[20:])), len(frame)-18)
	_, err := asn1.UnmarshalWithParams(frame[26:], &received.pdu, "application,tag:1")
	testutil.RequireNoError(t, err)
	for rest := received.pdu.Values.Bytes; len(rest) > 0; {
		var value asn1.RawValue
		var quality asn1.BitString
		rest, err = asn1.Unmarshal(rest, &value)
		testutil.RequireNoError(t, err)
		rest, err = asn1.UnmarshalWithParams(rest, &quality, "tag:4")
		testutil.RequireNoError(t, err)
		number := int32(value.Bytes[0])
		if value.Tag == 5 {
			_, err = asn1.UnmarshalWithParams(value.FullBytes, &number, "tag:5")
			testutil.RequireNoError(t, err)
		}
		testutil.RequireEqual(t, "quality length", quality.BitLength, 13)
		validity := map[[2]int]string{{0, 1}: "/invalid", {1, 0}: "/reserved", {1, 1}: "/questionable"}
		text := fmt.Sprint(
			number,
		) + validity[[2]int{quality.At(0), quality.At(1)}] + strings.Repeat(
			"+old",
			quality.At(7),
		)
		received.values = append(received.values, text)
	}
	testutil.RequireEqual(t, "entry count", received.pdu.EntryCount, 2*len(received.values))
	return received
}

type fixture struct {
	t          *testing.T
	controller *backendtest.Backend
	publisher  *Publisher

	mutex     sync.Mutex
	frames    []receivedFrame
	sendError error
	isStalled bool
	// sendDuration stands for a pause of the process.
	sendDuration time.Duration
}

// runFixture calls run with simulated time, once the first frames have been sent.
func runFixture(t *testing.T, run func(f *fixture)) {
	controller := fieldbustest.NewBackend()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, controller: controller}
		validated, err := newIdentity(NewOptions(), 1)
		testutil.RequireNoError(t, err)
		source := Controller{controller, f.waitForLoop}
		f.publisher = startPublisher(validated, source, f.sendFrame, func() {}, slog.New(slog.DiscardHandler))
		defer f.publisher.Close()
		time.Sleep(5 * time.Second)
		run(f)
	})
}

func (f *fixture) updateFixture(update func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update()
}

func (f *fixture) waitForLoop(ctx context.Context) error {
	for isStalled := true; isStalled && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		f.updateFixture(func() { isStalled = f.isStalled })
	}
	return ctx.Err()
}

func (f *fixture) sendFrame(encodeFrame func(net.HardwareAddr) []byte) (err error) {
	var duration time.Duration
	f.updateFixture(func() {
		err, duration, f.sendDuration = f.sendError, f.sendDuration, 0
		if err == nil {
			f.frames = append(f.frames, decodeFrame(f.t, encodeFrame(make([]byte, addressBytes))))
		}
	})
	time.Sleep(duration)
	return err
}

// collectFrames returns the frames of one data set that are sent from the call of change until duration later.
func (f *fixture) collectFrames(setIndex int, duration time.Duration, change func()) (frames []receivedFrame) {
	synctest.Wait()
	f.updateFixture(func() { f.frames = nil })
	change()
	time.Sleep(duration)
	synctest.Wait()
	f.updateFixture(func() {
		for _, frame := range f.frames {
			if frame.setIndex == setIndex {
				frames = append(frames, frame)
			}
		}
	})
	return frames
}

// requireNewState checks the first frame after output, which must follow it without any delay.
func (f *fixture) requireNewState(output model.Actuation, stateNumber int64, expected string) receivedFrame {
	f.t.Helper()
	frames := f.collectFrames(0, 0, func() { f.controller.SetOutput(output) })
	testutil.RequireEqual(f.t, "frame count", len(frames), 1)
	testutil.RequireEqual(f.t, "values", strings.Join(frames[0].values, " "), expected)
	testutil.RequireEqual(f.t, "stNum", frames[0].pdu.StateNumber, stateNumber)
	testutil.RequireEqual(f.t, "sqNum", frames[0].pdu.SequenceNumber, 0)
	return frames[0]
}

func TestEachChangeOfAValueOrAQualityIsANewState(t *testing.T) {
	runFixture(t, func(f *fixture) {
		output := fieldbustest.NewOutput(128)
		f.requireNewState(output, 2, "128 26 "+initialFlags)
		output.Valid = false
		f.requireNewState(output, 3, "128/questionable+old 26/questionable+old 0 "+initialFlags[2:])
		f.requireNewState(
			model.Actuation{},
			4,
			"0/invalid 0/invalid 0 0 1 0 1 0"+strings.Repeat(" 0/questionable+old", 5),
		)
		f.requireNewState(fieldbustest.NewOutput(math.MaxUint32), 5, "2147483647 200000 "+initialFlags)
	})
}

// A subscriber that has lost the first frame gets the whole state from any other.
func TestStateIsRepeatedAtDoublingIntervalsWithinItsTimeToLive(t *testing.T) {
	runFixture(t, func(f *fixture) {
		start := time.Now()
		frames := f.collectFrames(0, 4*time.Second, func() { f.controller.SetOutput(fieldbustest.NewOutput(500)) })
		var offsets []int64
		for index, frame := range frames {
			offsets = append(offsets, frame.at.Sub(start).Milliseconds())
			expected := frames[0].pdu
			expected.SequenceNumber = int64(index)
			testutil.RequireEqual(f.t, "PDU", frame.pdu, expected)
			testutil.RequireEqual(
				f.t,
				"covers two intervals",
				frame.pdu.TimeToLive >= 2*maxInterval.Milliseconds(),
				true,
			)
		}
		testutil.RequireEqual(f.t, "offsets in ms", offsets, []int64{0, 10, 30, 70, 150, 310, 630, 1270, 2270, 3270})
	})
}

func TestCountersWrapToOne(t *testing.T) {
	testutil.RequireEqual(t, "successor", incrementNumber(math.MaxUint32), 1)
	highest := message{stateNumber: math.MaxUint32, sequenceNumber: 1 << 31}
	validated, _ := newIdentity(NewOptions(), 0)
	pdu := decodeFrame(t, validated.encodeFrame(make([]byte, addressBytes), &dataSet{}, highest)).pdu
	testutil.RequireEqual(
		t,
		"numbers",
		[2]int64{pdu.StateNumber, pdu.SequenceNumber},
		[2]int64{math.MaxUint32, 1 << 31},
	)
}

func TestTimeIsTheActionTimeWithTheQualityOfTheClock(t *testing.T) {
	runFixture(t, func(f *fixture) {
		output := fieldbustest.NewOutput(500)
		output.ChangedAt = 0x6553f100*time.Second + 750*time.Millisecond
		frame := f.requireNewState(output, 2, "500 100 "+initialFlags)
		testutil.RequireEqual(f.t, "time", frame.pdu.Time, fieldbustest.DecodeHex("6553f100 c00000 1f"))
		f.controller.UpdateState(func(state *backendtest.State) { state.Status.ClockVerified = false })
		output.Kilowatts, output.ChangedAt = 0, output.ChangedAt+time.Second
		frame = f.requireNewState(output, 3, "0 0 "+initialFlags)
		testutil.RequireEqual(f.t, "time", frame.pdu.Time, fieldbustest.DecodeHex("6553f101 c00000 3f"))
	})
}

func TestChangeOfTheTableKeepsTheLayoutAndEndsRemovedCommands(t *testing.T) {
	runFixture(t, func(f *fixture) {
		getLastFrame := func(setIndex int, change func()) receivedFrame {
			frames := f.collectFrames(setIndex, 2*time.Second, change)
			return frames[len(frames)-1]
		}
		testutil.RequireEqual(f.t, "frames without feeders", len(f.collectFrames(1, 2*time.Second, func() {})), 0)
		before := getLastFrame(1, func() {
			site := f.controller.SetExampleFeeders()
			site.ApplyWindow(0, 0)
			site.ApplyWindow(0, 1)
		})
		testutil.RequireEqual(f.t, "commands", strings.Join(before.values[:6], " "), "1 0 0 1 0/invalid 0/invalid")
		after := getLastFrame(1, func() {
			f.controller.SetFeeders(model.FeederTable{{Point: 249, Priority: 1, NominalKilowatts: 1}}, []string{"A"})
		})
		testutil.RequireEqual(f.t, "commands", strings.Join(after.values, " ")+" ", strings.Repeat("0/invalid ", 50))
		testutil.RequireEqual(f.t, "confRev", after.pdu.Revision, before.pdu.Revision)
		testutil.RequireEqual(f.t, "last command", getLastFrame(10, func() {}).values[48:], []string{"0", "0"})
	})
}

func TestEachFrameFitsEthernetWithoutPadding(t *testing.T) {
	for _, name := range []string{"A", strings.Repeat("A", 32)} {
		options := NewOptions()
		options.DeviceName = name
		validated, err := newIdentity(options, 0)
		testutil.RequireNoError(t, err)
		for index := range dataSets {
			values, _ := dataSets[index].encodeValues(fieldbus.State{}.ListPoints())
			frame := validated.encodeFrame(make([]byte, addressBytes), &dataSets[index], message{values: values})
			if size := decodeFrame(t, frame).size; size < 64 || size > 1514 {
				t.Errorf("frame size=%d, expected 64 to 1514", size)
			}
		}
	}
}

func TestOnlyASentCommandCountsAsRead(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var site *backendtest.Feeders
		open := model.FeederCommandRead{Command: model.FeederCommandOpen}
		f.collectFrames(1, 2*time.Second, func() {
			f.updateFixture(func() { f.sendError = errors.New("network is down") })
			site = f.controller.SetExampleFeeders()
			site.ApplyWindow(0, 1)
		})
		testutil.RequireEqual(f.t, "is sending", f.publisher.IsSending(), false)
		testutil.RequireEqual(f.t, "is read", slices.Contains(site.ListCommandReads(), open), false)
		frames := f.collectFrames(1, maxInterval, func() { f.updateFixture(func() { f.sendError = nil }) })
		testutil.RequireEqual(f.t, "first sqNum", frames[0].pdu.SequenceNumber, 0)
		testutil.RequireEqual(f.t, "is sending", f.publisher.IsSending(), true)
		testutil.RequireEqual(f.t, "is read", slices.Contains(site.ListCommandReads(), open), true)
	})
}

func TestNothingIsSentWhileTheControllerIsStalledOrStopping(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.collectFrames(0, stallTimeout, func() { f.updateFixture(func() { f.isStalled = true }) })
		testutil.RequireEqual(f.t, "frames in a stall", len(f.collectFrames(0, time.Minute, func() {})), 0)
		frames := f.collectFrames(0, model.SlotDuration, func() { f.updateFixture(func() { f.isStalled = false }) })
		testutil.RequireEqual(f.t, "frames after a stall", len(frames), 1)
		frames = f.collectFrames(0, time.Minute, func() {
			f.controller.UpdateState(func(state *backendtest.State) { state.Error = errors.New("stopping") })
		})
		testutil.RequireEqual(f.t, "frames during a stop", len(frames), 0)
	})
}

func TestCommandFromBeforeAPauseIsNotSentAfterIt(t *testing.T) {
	runFixture(t, func(f *fixture) {
		site := f.controller.SetExampleFeeders()
		frames := f.collectFrames(1, 2*time.Second, func() {
			f.updateFixture(func() { f.sendDuration = time.Second })
			site.ApplyWindow(0, 1)
			f.controller.SetOutput(fieldbustest.NewOutput(500))
			synctest.Wait()
			_, err := site.StartInhibit(f.t.Context(), backend.Inhibit{IsOn: true}, model.Source{})
			testutil.RequireNoError(f.t, err)
		})
		testutil.RequireEqual(f.t, "first command", frames[0].values[:2], []string{"0", "0"})
	})
}

func TestInvalidOptionsNameTheirFlag(t *testing.T) {
	for _, test := range []struct {
		flag   string
		modify func(*Options)
	}{
		{"ied-name", func(o *Options) { o.DeviceName = "a b" }}, {"ied-name", func(o *Options) { o.DeviceName = "None" }},
		{"mac", func(o *Options) { o.Destination = "00:0c:cd:01:00:00" }}, {"mac", func(o *Options) { o.Destination = "1" }},
		{"appid", func(o *Options) { o.ApplicationID = 0x3ff6 }}, {"appid", func(o *Options) { o.ApplicationID = -1 }},
		{"vlan", func(o *Options) { o.VLAN = 4095 }}, {"priority", func(o *Options) { o.Priority = 8 }},
	} {
		options := NewOptions()
		test.modify(&options)
		if _, err := newIdentity(options, 0); !strings.Contains(fmt.Sprint(err), "--goose-"+test.flag) {
			t.Errorf("error=%v, expected one that names --goose-%s", err, test.flag)
		}
	}
}
