package protocol_test

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

var messagePrototypes = []any{
	wire.Offer{}, wire.Propose{}, wire.Report{}, wire.Horizon{}, wire.Decide{}, wire.Pull{}, wire.Ack{}, wire.Verdict{}, wire.Roster{},
	wire.Draft{}, wire.Probe{}, wire.ProbeReply{}, wire.Echo{}, wire.Fetch{}, wire.Batch{}, wire.Recover{}, wire.RecoverReply{},
	wire.StateRequest{}, wire.StateReply{}, wire.Adopt{}, wire.Resume{}, wire.Pruned{}, wire.ChunkRequest{}, wire.Chunk{},
	wire.Timeout{}, wire.Reference{}, wire.PairVote{}, wire.Succession{},
	wire.RowRequest{}, wire.RowAnswer{},
	wire.OwnRow{}, wire.FeederQuery{}, wire.FeederPage{}, wire.Delegation{}, wire.ActionCertificate{},
}

// script turns bytes into actions on a cluster. Past its end, it reads zeros.
type script struct {
	*cluster
	input []byte
}

func (s *script) readInt(limit int) int {
	if len(s.input) == 0 {
		return 0
	}
	value := int(s.input[0])
	s.input = s.input[1:]
	return value % limit
}

func readChoice[T any](s *script, choices ...T) T { return choices[s.readInt(len(choices))] }

// readNodeID also returns IDs of a later epoch.
func (s *script) readNodeID() model.NodeID { return model.NodeID(s.readInt(clusterSize + 2)) }

func (s *script) readSlot() model.Slot {
	present := model.GetSlot(launchTime + s.elapsed)
	return readChoice(s, present, present, present, present-1, present+1, present-model.Slot(s.readInt(256)), present-700, present+300, 0)
}

// readConfiguration returns the current or the pending configuration of controller 0, or rarely one that no controller holds.
func (s *script) readConfiguration() *model.Configuration {
	if s.readInt(16) == 15 {
		return &model.Configuration{Epoch: 2, Hash: 1, Term: 1}
	}
	status := s.getStatus(0).Configuration
	return readChoice(s, status.Current, cmp.Or(status.Pending, status.Current))
}

// readRosterID favors a few IDs, so that decisions often name a roster that was defined.
func (s *script) readRosterID() model.RosterID {
	initial, delay := s.members[0].topology.Initial, readChoice[model.Slot](s, 1, 1, 1, 0, 3, roster.MaxActionDelay)
	recent := roster.Name{Anchor: model.GetSlot(launchTime+s.elapsed) &^ 7, ActionDelay: delay, Lookback: delay}
	arbitrary := roster.Name{Anchor: s.readSlot(), Author: s.readInt(4), ActionDelay: delay, Lookback: model.Slot(s.readInt(16))}
	return readChoice(s, initial.ID, roster.UnknownID, recent.GetID(), recent.GetID(), arbitrary.GetID())
}

func (s *script) readSlowdown() roster.Slowdown {
	return readChoice(s, roster.Slowdown{}, roster.Slowdown{}, roster.Slowdown{Delay: 30}, roster.Slowdown{Delay: 255, Serialization: 255})
}

// fillValue favors values that pass the decoder and concern the present slot.
func (s *script) fillValue(value reflect.Value) {
	switch target := value.Addr().Interface().(type) {
	case *model.Slot:
		*target = s.readSlot()
	case *model.NodeID:
		*target = s.readNodeID()
	case *model.EpochState:
		if s.readInt(4) == 0 {
			configuration := s.readConfiguration()
			*target = model.EpochState{ChangeCount: configuration.Epoch - 1, Stage: model.EpochStage(s.readInt(int(model.StageCount))), Origin: s.readNodeID(), Hash: s.readConfiguration().Hash, Since: s.readSlot()}
		}
	case *model.ConfigurationHash:
		*target = readChoice(s, 0, s.readConfiguration().Hash, s.readConfiguration().Hash)
	case *model.TermID:
		*target = s.readConfiguration().Term
	case *model.Successor:
		*target = model.Successor{Epoch: 2, Hash: s.readConfiguration().Hash, StartSlot: s.readSlot()}
	case *model.RosterID:
		*target = s.readRosterID()
	case *shedding.Offer:
		*target = shedding.NewOffer(model.Proposal{Kilowatts: readChoice[uint32](s, 0, 700, 1<<32-1), Proposer: s.readNodeID(), Present: s.readInt(4) > 0})
	case *shedding.Census:
		*target, _, _ = shedding.ParseCensus(s.input, s.readSlot(), model.MaxControllers)
	case *roster.Entries:
		for _, id := range readSet[model.NodeID](s) {
			*target = append(*target, roster.Entry{ID: id, Condition: roster.Condition{Slowdown: s.readSlowdown(), Defects: roster.Defects(s.readInt(16))}})
		}
	case *roster.Slowdown:
		*target = s.readSlowdown()
	case *string:
		length := readChoice(s, 0, 0, 2, 8, 40)
		*target = string(s.input[:min(length, len(s.input))])
	case *model.Ballot:
		*target = readChoice(s, 0, 1, 2, 3, model.Ballot(s.readInt(256)), consensus.GetRecoveryBallot(s.readSlot(), 0), 1<<64-1)
	case *roster.Set:
		*target = readSet[model.NodeID](s)
	case *[]uint16:
		*target = readSet[uint16](s)
	case *int:
		*target = readChoice(s, 0, 1, 2, 3, s.readInt(256), consensus.MaxRecoverySlots)
	case *bool:
		*target = s.readInt(2) == 1
	default:
		s.fillOther(value)
	}
}

func (s *script) fillOther(value reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			s.fillValue(field)
		}
	case kind == reflect.Pointer:
		if s.readInt(4) == 0 {
			value.Set(reflect.New(value.Type().Elem()))
			s.fillValue(value.Elem())
		}
	case kind == reflect.Slice:
		length := s.readInt(4)
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		for index := range length {
			s.fillValue(value.Index(index))
		}
	case kind == reflect.Array && value.Type().Elem().Kind() == reflect.Struct:
		s.fillValue(value.Index(s.readInt(value.Len())))
	case kind == reflect.Array:
		for index := range s.readInt(value.Len()) {
			value.Index(index).SetUint(uint64(index+len(s.input)) % (model.MaxDepth + 1))
		}
	case value.CanUint():
		value.SetUint(readChoice[uint64](s, 0, 1, 2, 254, 1<<64-1))
	default:
		value.SetInt(readChoice[int64](s, 0, 1e6, int64(launchTime), 1<<61))
	}
}

func readSet[T ~uint16](s *script) (set []T) {
	mask := s.readInt(256) >> s.readInt(clusterSize)
	for id := range T(clusterSize) {
		if mask>>id&1 == 1 {
			set = append(set, id)
		}
	}
	if id := s.readNodeID(); id > clusterSize {
		set = append(set, T(id))
	}
	return set
}

func (s *script) injectMessage(receiver model.NodeID) {
	message := reflect.New(reflect.TypeOf(readChoice(s, messagePrototypes...)))
	s.fillValue(message.Elem())
	if definition, isRoster := message.Interface().(*wire.Roster); isRoster && s.readInt(4) > 0 {
		definition.Digest = s.members[0].topology.Initial.Digest
	}
	sender := s.newEndpoint(s.readNodeID())
	s.deliverDatagram(receiver, sender.Seal(receiver, launchTime+s.elapsed, message.Interface().(wire.Message)))
}

func (s *script) runAction() {
	id := model.NodeID(s.readInt(clusterSize))
	switch action := s.readInt(64); {
	case action == 63:
		s.members[id].clockStep = readChoice(s, 0, 0, 30*time.Millisecond, -400*time.Millisecond, 40*time.Second, -time.Hour)
	case action == 62:
		// The whole cluster pauses.
		s.elapsed += readChoice(s, 100*time.Millisecond, 300*time.Millisecond, 600*time.Millisecond, 40*time.Second)
	case action == 61:
		s.members[id].engine.HandleCorruption()
	case action >= 58:
		_, _, _ = s.members[id].engine.SetProposal(s.getInstant(id), model.ProposalRequest{Kilowatts: uint32(s.readInt(256)), SlotCount: 8}, &s.output)
		s.getStatus(id)
	case action == 57:
		s.members[id].engine.HandleDiskFailure(s.getInstant(id), errors.New("injected disk failure"), &s.output)
		s.applyOutput(id)
	case action == 56:
		s.members[id].engine.HandleDiskRecovery(s.getInstant(id), &s.output)
		s.applyOutput(id)
	case action >= 44:
		s.runFor(readChoice(s, stepDuration, 4*stepDuration, model.SlotDuration/2))
	default:
		s.injectMessage(id)
	}
}

func drawInput(seed uint64, length int) []byte {
	random, input := rand.New(rand.NewPCG(seed, 0)), make([]byte, length)
	for index := range input {
		input[index] = byte(random.Uint32())
	}
	return input
}

// The engine tolerates crashes, not lies, so it may decide wrongly here. It must not panic, hang or send an invalid datagram.
// Pass -fuzzminimizetime 1x with -fuzz, or the workers spend their time shrinking inputs.
func FuzzEngineSurvivesAuthenticMessages(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(drawInput(seed, 4000))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		actions := script{startCluster(t), input}
		for len(actions.input) > 0 {
			actions.runAction()
		}
		actions.runFor(time.Second)
	})
}

// measureBytes estimates the memory that is reachable from value, without following interfaces.
// Unless slotStates is nil, it appends the states of each step.SlotStates to that instead of counting them.
func measureBytes(value reflect.Value, visited map[uintptr]bool, slotStates *[]reflect.Value) (total int) {
	if slotStates != nil && strings.HasPrefix(value.Type().Name(), "SlotStates[") {
		*slotStates = append(*slotStates, value.FieldByName("states"))
		return 0
	}
	switch value.Kind() {
	case reflect.Pointer:
		if !value.IsNil() && !visited[value.Pointer()] {
			visited[value.Pointer()] = true
			total = int(value.Type().Elem().Size()) + measureBytes(value.Elem(), visited, slotStates)
		}
	case reflect.Struct:
		for _, field := range value.Fields() {
			total += measureBytes(field, visited, slotStates)
		}
	case reflect.Map, reflect.Slice, reflect.Array:
		for _, element := range value.Seq2() {
			if total += measureBytes(element, visited, slotStates); value.Kind() != reflect.Array {
				total += max(8, int(element.Type().Size()))
			}
		}
	default:
	}
	return total
}

func TestEngineMemoryIsBoundedUnderArbitraryMessages(t *testing.T) {
	const (
		slotCount, messagesPerSlot = 3000, clusterBudget
		// An engine takes about 115 kB beside its topology and the states of its active slots. A leak of 1 byte in
		// 5 messages exceeds the limit.
		limitBytes = 128 << 10
		// The topology takes 19 kB, and up to 43 kB while it caches the trees of injected rosters.
		maxTopologyBytes = 48 << 10
		// An injected roster of slow links raises the number of active slots for a while.
		maxActiveSlots, maxStateBytes = 64, 2 << 10
	)
	actions := script{startCluster(t), drawInput(1, slotCount*messagesPerSlot*80)}
	var sizes []int
	for slot := range slotCount {
		for range messagesPerSlot {
			actions.injectMessage(0)
		}
		if actions.runFor(model.SlotDuration); slot%250 == 249 {
			var slotStates []reflect.Value
			visited := map[uintptr]bool{}
			engine := reflect.ValueOf(actions.members[0].engine)
			topology := engine.Elem().FieldByName("catalog").Elem().FieldByName("fileTopology")
			if size := measureBytes(topology, visited, &slotStates); size > maxTopologyBytes {
				t.Errorf("slot=%d: the topology has %d bytes, expected at most %d", slot, size, maxTopologyBytes)
			}
			sizes = append(sizes, measureBytes(engine, visited, &slotStates))
			for _, states := range slotStates {
				if size := measureBytes(states, visited, nil); states.Len() > maxActiveSlots || size > states.Len()*maxStateBytes {
					t.Errorf("slot=%d: %v has %d states in %d bytes, expected at most %d of %d bytes each", slot, states.Type(), states.Len(), size, maxActiveSlots, maxStateBytes)
				}
			}
		}
	}
	counters := actions.getStatus(0).Counters
	if slices.Max(sizes) > limitBytes || counters.MalformedDatagrams > slotCount*messagesPerSlot/2 {
		t.Errorf("sizes=%v counters=%+v, expected at most %d bytes, and mostly well-formed messages", sizes, counters, limitBytes)
	}
}
