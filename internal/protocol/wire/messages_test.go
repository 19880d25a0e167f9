package wire

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the files in testdata")

// listExamples returns each message type, once for each of its layouts.
func listExamples() []Message {
	proposal := model.Proposal{Kilowatts: 750_000, Proposer: 999, Present: true}
	value := model.Value{Proposal: proposal, Roster: roster.GetID(testSlot-3, 2)}
	counts := model.Counts{Datagrams: 4550, Bytes: 280_000, Calls: 2700, Rounds: 2, Hops: 8, Complete: true}
	closingBallot := consensus.GetClosingBallot(testSlot, 7)
	runs := []consensus.Run{{Count: 1, Accepted: 3, Value: value}, {Count: consensus.MaxClosingSlots - 1}}
	levels, dense := knowledge.Levels{1, 2, 2, 0, model.MaxDepth}, roster.Set{0, 1, 2, 3, 5, 8, 9, 10, 11, 15}
	return []Message{
		&Offer{Slot: testSlot, Hops: 1, Backup: true, HoldsCertificate: true},
		&Offer{Slot: testSlot + 1, Hops: 3, Proposal: model.Proposal{Present: true}, ToCoordinator: true, Round: consensus.MaxRound, Complete: true},
		&Propose{Slot: testSlot, Hops: 4, Ballot: consensus.PreparedBallot, Value: value},
		&Report{Slot: testSlot, Hops: 5, Report: consensus.Report{Round: 2, Binding: true, Roster: value.Roster, Accepted: consensus.PreparedBallot, Value: value}},
		&Report{Slot: testSlot - 2, Report: consensus.Report{Round: 9, Accepted: 4, Value: value}},
		&Report{Slot: testSlot, Report: consensus.Report{Round: 2, Roster: roster.UnknownID}, Unmatched: proposal},
		&Horizon{Slot: testSlot + 2},
		&Decide{Slot: testSlot, Hops: 6, Value: model.Value{Proposal: model.Proposal{Kilowatts: math.MaxUint32 - 1, Present: true}}, Round: 2, Poll: true},
		&Decide{Slot: testSlot, Value: value, Round: 3, Retry: true, HasDelta: true, BaseID: roster.GetID(testSlot-9000, 1),
			Delta: roster.Delta{UnlistedToggles: roster.Set{4, 600}, Suspect: dense, WeakToggles: roster.Set{999}}},
		&Pull{Slot: testSlot, RequestsRoster: true},
		&Pull{Slot: testSlot - 1, RequestsCertificate: true},
		&Ack{Anchor: testSlot, Statement: knowledge.Statement{Levels: levels, Counts: counts}},
		&Ack{Anchor: testSlot, ForSubtree: true, Statement: knowledge.Statement{Missing: []uint16{0, 17}, WeakToggles: roster.Set{8}}},
		&Certificate{Anchor: testSlot, ActSlot: testSlot + 1, Levels: levels, Present: roster.Set{12}, Totals: []Total{{testSlot - 1, counts}}},
		&Totals{Totals: []Total{{testSlot - 2, counts}, {Slot: testSlot - 3}}},
		&RosterList{Slot: testSlot + 1, Rank: 2, Roster: roster.Roster{ID: value.Roster, Unlisted: dense, Suspect: roster.Set{20}, Weak: roster.Set{30, 31}}},
		&Probe{Token: math.MaxUint64, ForCommittee: true},
		&ProbeReply{Token: 5, Hold: time.Millisecond, HasClock: true, Time: testNow.Wall, Width: 9 * time.Millisecond, Validity: time.Minute, Horizon: testSlot + 2},
		&LinkTest{IsReply: true, Sequence: 255, PaddingBytes: 4},
		&Fetch{Last: testSlot - 100_000, Count: consensus.MaxClosingSlots},
		&Batch{Runs: []DecisionRun{{Last: testSlot - 50, Count: 2, Decision: model.Decision{Proposal: proposal, Round: 2}}, {Last: testSlot - 52, Count: 900}}},
		&Close{Ballot: closingBallot, First: testSlot - 2000, Count: consensus.MaxClosingSlots, Runs: runs},
		&CloseReply{Ballot: closingBallot, Restarted: true, Runs: runs},
	}
}

// sendMessage seals message and opens it at another endpoint.
func sendMessage(message Message) (Received, error) {
	return newEndpoint(receiverID).Open(testNow, newEndpoint(senderID).Seal(receiverID, testNow.Wall, message))
}

func TestEveryMessageSurvivesARoundTrip(t *testing.T) {
	seenKinds := map[kind]bool{}
	for _, message := range listExamples() {
		seenKinds[getKind(message)] = true
		expected := Received{Sender: senderID, SentAt: testNow.Wall, Message: message}
		if received, err := sendMessage(message); err != nil || !reflect.DeepEqual(received, expected) {
			t.Errorf("received=%+v error=%v, expected %+v", received.Message, err, message)
		}
		endpoint := newEndpoint(senderID)
		measured, sealed := endpoint.MeasurePayload(testNow.Wall, message), len(endpoint.Seal(receiverID, testNow.Wall, message))
		if !getKind(message).hasFullTimestamp() && measured != sealed {
			t.Errorf("%T: measured=%d, expected %d", message, measured, sealed)
		}
	}
	if len(seenKinds) != int(kindCount)-1 {
		t.Errorf("the examples cover %d kinds, expected %d", len(seenKinds), kindCount-1)
	}
}

// A released format must not change: a new layout needs a new Version and a new file.
func TestBytesMatchTheRecordedFormat(t *testing.T) {
	var actual strings.Builder
	for _, message := range listExamples() {
		fmt.Fprintf(&actual, "%-11s %x\n", reflect.TypeOf(message).Elem().Name(), newEndpoint(senderID).Seal(receiverID, testNow.Wall, message))
	}
	path := fmt.Sprintf("testdata/version%d.txt", Version)
	if *shouldUpdate {
		if err := os.WriteFile(path, []byte(actual.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if expected, err := os.ReadFile(path); err != nil || string(expected) != actual.String() {
		t.Errorf("error=%v, datagrams:\n%s\nexpected those of %s:\n%s", err, &actual, path, expected)
	}
}

func TestSetsAndLevelsSurviveARoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		certificate := &Certificate{Anchor: testSlot, ActSlot: testSlot}
		limit := rapid.IntRange(0, testClusterSize-1).Draw(t, "limit")
		for _, id := range rapid.SliceOf(rapid.IntRange(0, limit)).Draw(t, "ids") {
			certificate.Present = certificate.Present.Union(roster.Set{model.NodeID(id)})
		}
		for index := 0; index < knowledge.WindowSlots; {
			run := slices.Repeat([]uint8{rapid.Uint8Max(model.MaxDepth).Draw(t, "depth")}, rapid.IntRange(1, knowledge.WindowSlots).Draw(t, "length"))
			index += copy(certificate.Levels[index:], run)
		}
		if received, err := sendMessage(certificate); err != nil || !reflect.DeepEqual(received.Message, certificate) {
			t.Fatalf("received=%+v error=%v, expected %+v", received.Message, err, certificate)
		}
	})
}

func TestValuesOutOfRangeAreMalformed(t *testing.T) {
	for _, message := range []Message{
		&Offer{Proposal: model.Proposal{Present: true, Proposer: testClusterSize}},
		&Offer{ToCoordinator: true, Round: 0},
		&Offer{ToCoordinator: true, Round: consensus.MaxRound + 1},
		&Horizon{Slot: -1},
		&Propose{Ballot: 0},
		&Propose{Ballot: consensus.GetClosingBallot(testSlot, 1)},
		&Certificate{Present: roster.Set{testClusterSize}},
		&Certificate{Levels: knowledge.Levels{model.MaxDepth + 1}},
		&Totals{Totals: make([]Total, MaxTotals+1)},
		&Fetch{Count: consensus.MaxClosingSlots + 1},
		&Batch{Runs: make([]DecisionRun, MaxBatchRuns+1)},
		&Batch{Runs: []DecisionRun{{Last: 3, Count: 4}}},
		&Close{Ballot: consensus.PreparedBallot},
		&CloseReply{Runs: []consensus.Run{{Count: consensus.MaxClosingSlots}, {Count: 1}}},
		&LinkTest{PaddingBytes: MaxDatagramBytes},
	} {
		if _, err := sendMessage(message); !errors.Is(err, ErrMalformed) {
			t.Errorf("%T%+v: error=%v, expected %v", message, message, err, ErrMalformed)
		}
	}
}
