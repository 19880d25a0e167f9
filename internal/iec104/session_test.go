package iec104

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/apci"
	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Information object addresses, from docs/iec104.md.
const (
	outputAddress        = 1000
	proposalAddress      = 2000
	orderAddress         = 2001
	releaseAddress       = 2100
	releaseAbsentAddress = 2101
)

// Summaries of the replies to a command. See summarizeMessages.
const (
	confirmed = "7"
	executed  = "7; 10"
	refused   = "7 negative"
)

// fakeConnection records what a session sends.
type fakeConnection struct {
	messages []*asdu.ASDU
	// sendLimit is the number of further messages that sendMessage accepts.
	sendLimit int
}

func (c *fakeConnection) waitForWindow() error {
	if c.sendLimit == 0 {
		return errTransferStopped
	}
	return nil
}

func (c *fakeConnection) sendMessage(message *asdu.ASDU) error {
	err := c.waitForWindow()
	if err == nil {
		c.sendLimit--
		c.messages = append(c.messages, message)
	}
	return err
}

func (c *fakeConnection) callAfterAcknowledgement(observe func()) { observe() }

type sessionFixture struct {
	t          *testing.T
	controller *backendtest.Backend
	connection *fakeConnection
	session    *session
	socket     *inbound.Conn
}

func newSessionFixture(t *testing.T) sessionFixture {
	f := sessionFixture{t: t, controller: fieldbustest.NewBackend(), connection: &fakeConnection{sendLimit: math.MaxInt}}
	station, err := fieldbus.OpenStation(model.InterfaceIEC104, fieldbustest.NewOptions(), f.controller)
	testutil.RequireNoError(t, err)
	t.Cleanup(station.Close)
	f.session = newSession(t.Context(), f.connection, station, NewOptions(), &reportHistory{})
	f.socket = fieldbustest.AcceptFrom(t, "127.0.0.7", station)
	return f
}

// summarizeMessages lists the cause of each message, and the value and quality of its monitored objects.
func summarizeMessages(messages []*asdu.ASDU) string {
	var summaries []string
	for _, message := range messages {
		summary := fmt.Sprint(uint8(message.Cause))
		if message.Negative {
			summary += " negative"
		}
		for _, object := range message.Objects {
			switch object := object.(type) {
			case asdu.MeasuredFloat:
				summary += fmt.Sprintf(" %d=%.0f/%s", object.IOA, object.Value, object.Quality)
			case asdu.DoublePoint:
				summary += fmt.Sprintf(" %d=%d/%s", object.IOA, object.Value, object.Quality)
			case asdu.SinglePoint:
				summary += fmt.Sprintf(" %d=%t/%s", object.IOA, object.Value, object.Quality)
			}
		}
		summaries = append(summaries, strings.ReplaceAll(summary, "/good", ""))
	}
	return strings.Join(summaries, "; ")
}

func (f sessionFixture) handleRequest(encoded []byte) {
	f.session.handleRequest(f.t.Context(), receivedRequest{encoded: encoded, arrival: inbound.Write{Connection: f.socket, ReceivedAt: time.Now()}})
	if result := f.session.getNextResult(); result != nil {
		f.session.answerCommand(<-result)
	}
}

func (f sessionFixture) requireReplies(request *asdu.ASDU, expected string) {
	f.t.Helper()
	f.connection.messages = nil
	encoded, err := request.Encode(asdu.IEC104)
	testutil.RequireNoError(f.t, err)
	f.handleRequest(encoded)
	testutil.RequireEqual(f.t, fmt.Sprintf("replies to %v %+v", request, request.Objects), summarizeMessages(f.connection.messages), expected)
}

func (f sessionFixture) requireProposals(kilowatts ...uint32) {
	f.t.Helper()
	var expected []model.ProposalRequest
	for _, value := range kilowatts {
		expected = append(expected, fieldbustest.NewProposal(model.InterfaceIEC104, "127.0.0.7", value))
	}
	testutil.RequireEqual(f.t, "proposals", f.controller.ListProposals(), expected)
}

func newActivation(objects ...asdu.InformationObject) *asdu.ASDU {
	return asdu.New(asdu.CauseActivation, 1, objects...)
}

func newExecute(kilowatts float32) *asdu.ASDU {
	return newActivation(asdu.SetpointFloat{IOA: proposalAddress, Value: kilowatts})
}

func newSelect(kilowatts float32) *asdu.ASDU {
	return newActivation(asdu.SetpointFloat{IOA: proposalAddress, Value: kilowatts, Select: true})
}

func newRead(address asdu.IOA) *asdu.ASDU {
	return asdu.New(asdu.CauseRequest, 1, asdu.Read{IOA: address})
}

func modifyRequest(request *asdu.ASDU, modify func(*asdu.ASDU)) *asdu.ASDU {
	modify(request)
	return request
}

func TestSetpointValues(t *testing.T) {
	f := newSessionFixture(t)
	swappedFloat := math.Float32frombits(0x00606a47) // 60,000 with its bytes reversed.
	for _, value := range []float32{float32(math.NaN()), float32(math.Inf(1)), float32(math.Inf(-1)), -1, -0.1, 0.9, swappedFloat, 1_000_001, 1 << 32, math.MaxFloat32} {
		f.requireReplies(newSelect(value), refused)
		f.requireReplies(newExecute(value), refused)
	}
	for _, value := range []float32{0, float32(math.Copysign(0, -1)), 1, 1499.9999, 1500.4, 1_000_000} {
		f.requireReplies(newExecute(value), executed)
	}
	f.requireProposals(0, 0, 1, 1500, 1500, 1_000_000)
}

func TestValuesAboveExactRangeOfShortFloat(t *testing.T) {
	f := newSessionFixture(t)
	f.controller.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster.MaxSetpointKilowatts = 99_999_999 })
	f.requireReplies(newExecute(99_999_999), refused) // The nearest float is 100,000,000.
	f.requireReplies(newExecute(99_999_992), executed)
	f.requireProposals(99_999_992)
	f.controller.SetOutput(fieldbustest.NewOutput(1<<24 + 3))
	_, err := f.session.reporter.sendChanges(t.Context())
	testutil.RequireNoError(t, err)
	f.requireReplies(newRead(1000), "5 1000=16777220")
}

func TestSelectBeforeExecute(t *testing.T) {
	f := newSessionFixture(t)
	deactivation := newSelect(300).Reply(asdu.CauseDeactivation, false)
	f.requireReplies(newSelect(100), confirmed)
	f.requireReplies(newExecute(101), refused)
	f.session.station.RequiresSelect = true
	f.requireReplies(newExecute(100), refused)
	f.requireReplies(newSelect(200), confirmed)
	f.requireReplies(newExecute(200), executed)
	f.requireReplies(newExecute(200), refused)
	f.requireReplies(newSelect(300), confirmed)
	f.requireReplies(deactivation, "9")
	f.requireReplies(deactivation, "9 negative")
	f.requireReplies(newExecute(300), refused)
	f.session.selector.StartSelection(fieldbus.Operation{Kilowatts: 400}, time.Now().Add(-fieldbus.SelectTimeout))
	f.requireReplies(newExecute(400), refused)
	f.requireProposals(200)
}

func TestRefusedProposalIsConfirmedNegatively(t *testing.T) {
	f := newSessionFixture(t)
	for _, cause := range []error{model.ErrRefused, model.ErrUndeliverable} {
		f.controller.UpdateState(func(state *backendtest.State) { state.RequestError = cause })
		f.requireReplies(newExecute(100), refused)
	}
}

func TestTimeTaggedSetpoint(t *testing.T) {
	f := newSessionFixture(t)
	newCommand := func(timestamp asdu.Timestamp) *asdu.ASDU {
		return newActivation(asdu.SetpointFloat{IOA: proposalAddress, Value: 100, Time: timestamp})
	}
	f.requireReplies(newCommand(asdu.At(time.Now().Add(-time.Minute))), refused)
	f.requireReplies(newCommand(asdu.At(time.Now().Add(time.Hour))), refused)
	f.requireReplies(newCommand(asdu.Timestamp{Time: time.Now(), Invalid: true}), refused)
	f.requireReplies(newCommand(asdu.Now()), executed)
	f.requireProposals(100)
}

func TestUnsupportedRequestsChangeNothing(t *testing.T) {
	f := newSessionFixture(t)
	command := newExecute(100).First()
	f.requireReplies(newActivation(asdu.DoubleCommand{IOA: proposalAddress}), "44 negative")
	f.requireReplies(newActivation(asdu.SingleCommand{IOA: proposalAddress}), "47 negative")
	f.requireReplies(newExecute(100).Reply(asdu.CauseSpontaneous, false), "45 negative")
	f.requireReplies(newExecute(100).Reply(asdu.CauseActivation, true), "45 negative")
	f.requireReplies(asdu.New(asdu.CauseActivation, 2, command), "46 negative")
	f.requireReplies(asdu.New(asdu.CauseActivation, globalAddress, command), "46 negative")
	f.requireReplies(newActivation(asdu.SetpointFloat{IOA: 1000, Value: 100}), "47 negative")
	f.requireReplies(newActivation(command, command), "47 negative")
	f.requireReplies(modifyRequest(newExecute(100), func(request *asdu.ASDU) { request.Objects = nil }), "47 negative")
	f.requireReplies(newRead(proposalAddress), "47 negative")
	f.requireReplies(newActivation(asdu.Interrogation{IOA: 1, Qualifier: asdu.QOIStation}), "47 negative")
	f.requireReplies(modifyRequest(newExecute(100), func(request *asdu.ASDU) { request.Test = true }), refused)
	f.requireReplies(newActivation(asdu.Interrogation{Qualifier: asdu.QOIGroup1}), refused)
	f.requireReplies(newActivation(asdu.ClockSync{Time: asdu.Now()}), refused)
	f.requireReplies(newActivation(asdu.TestCommand{Time: asdu.Now()}), confirmed)
	f.requireProposals()
}

func TestBroadcastInterrogationIsAnsweredWithOwnAddressAndOriginator(t *testing.T) {
	f := newSessionFixture(t)
	request := asdu.New(asdu.CauseActivation, globalAddress, asdu.Interrogation{Qualifier: asdu.QOIStation})
	request.Originator = 9
	encoded, err := request.Encode(asdu.IEC104)
	testutil.RequireNoError(t, err)
	f.handleRequest(encoded)
	testutil.RequireEqual(t, "message count", len(f.connection.messages), 4)
	for _, message := range f.connection.messages {
		testutil.RequireEqual(t, "common address and originator", [2]int{int(message.CommonAddr), int(message.Originator)}, [2]int{1, 9})
	}
}

func FuzzRequest(f *testing.F) {
	for _, request := range []*asdu.ASDU{newExecute(100), newSelect(100), newRead(1000), newActivation(asdu.Interrogation{Qualifier: asdu.QOIStation})} {
		encoded, err := request.Encode(asdu.IEC104)
		testutil.RequireNoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if len(encoded) < asduHeaderBytes || len(encoded) > apci.MaxASDULength {
			return
		}
		request, _ := asdu.Decode(encoded, asdu.IEC104)
		fixture := newSessionFixture(t)
		fixture.handleRequest(encoded)
		replies, proposals := summarizeMessages(fixture.connection.messages), fixture.controller.ListProposals()
		if replies == "" || (replies == executed) != (len(proposals) == 1) {
			t.Fatalf("request=%x: replies=%q proposals=%v, expected a reply, and a proposal exactly if it is %q", encoded, replies, proposals, executed)
		}
		for _, proposal := range proposals {
			value := float64(request.First().(asdu.SetpointFloat).Value)
			if proposal.Kilowatts > fieldbustest.MaxKilowatts || !(math.Abs(float64(proposal.Kilowatts)-value) <= 0.5) {
				t.Fatalf("request=%x proposed %d kW, expected %g within the cap", encoded, proposal.Kilowatts, value)
			}
		}
	})
}
