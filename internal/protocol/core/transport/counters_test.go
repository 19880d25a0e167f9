package transport_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/transport"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

const slot = componenttest.Slot

func newTransport(id model.NodeID, key string) (*componenttest.Fixture, *transport.Transport) {
	f := componenttest.New(componenttest.NewTopology(), id)
	keyring := wire.NewKeyring("test")
	keyring.SetKeys([]byte(key))
	return f, transport.New(transport.Config{ID: id, ClusterSize: f.Topology.Cluster.GetSize(), Authenticator: keyring})
}

func TestCountsOfASlotAreGivenOnlyOnceFinalAndWhileExact(t *testing.T) {
	f, sender := newTransport(0, "key")
	f.Send(1, budget.Current, &wire.Pull{Slot: slot})
	f.SendCopies(1, budget.Current, &wire.Pull{Slot: slot}, 1)
	sender.Flush(f.Context, componenttest.NullMeter{}, 0)
	if _, isExact := sender.GetSent(f.Context, slot); isExact {
		t.Error("the running slot has final counts")
	}
	f.SetTime((slot + 2).GetStart())
	expected := model.Counts{Datagrams: 2, Calls: 1, Bytes: uint32(2 * (len(f.Effects.Datagrams[0].Payload) + model.HeaderOverheadBytes))}
	for counted, expected := range map[model.Slot]model.Counts{slot: expected, slot + 1: {}} {
		if actual, isExact := sender.GetSent(f.Context, counted); !isExact || actual != expected {
			t.Errorf("slot+%d: counts=%+v isExact=%t, expected %+v", counted-slot, actual, isExact, expected)
		}
	}
	sender.InvalidateCounts(slot+1, slot-5)
	if _, isExact := sender.GetSent(f.Context, slot+1); isExact {
		t.Error("a slot from which the time has jumped has exact counts")
	}
}

func TestCopyPassesTheReplayFilterAndARepetitionDoesNot(t *testing.T) {
	from, sender := newTransport(0, "key")
	to, receiver := newTransport(1, "key")
	from.Send(1, budget.Current, &wire.Pull{Slot: slot})
	from.SendCopies(1, budget.Current, &wire.Pull{Slot: slot}, 2)
	sender.Flush(from.Context, componenttest.NullMeter{}, 0)
	for _, datagram := range slices.Repeat(from.Effects.Datagrams, 2) {
		receiver.Receive(to.Context, datagram.Payload, true)
	}
	if counters := receiver.GetCounters(); counters.ReceivedDatagrams != 3 || counters.ReplayedDatagrams != 3 {
		t.Errorf("counters=%+v, expected 3 received and 3 replayed", counters)
	}
}

func TestPeerIsBlamedForItsKeyOnlyIfTheTimeIsKnownAndUntilItSucceeds(t *testing.T) {
	to, receiver := newTransport(1, "key")
	for _, test := range []struct {
		key                   string
		isTimeKnown, isBlamed bool
	}{{"other key", false, false}, {"other key", true, true}, {"key", true, false}} {
		from, sender := newTransport(0, test.key)
		from.Send(1, budget.Current, &wire.Pull{Slot: slot})
		sender.Flush(from.Context, componenttest.NullMeter{}, 0)
		receiver.Receive(to.Context, from.Effects.Datagrams[0].Payload, test.isTimeKnown)
		if peers := receiver.ListRejectedPeers(to.Instant.Monotonic); slices.Contains(peers, 0) != test.isBlamed || len(receiver.ListRejectedPeers(to.Instant.Monotonic+1)) > 0 {
			t.Errorf("%+v: rejected peers=%v", test, peers)
		}
	}
}

func TestMessageThatExceedsADatagramIsDroppedAndCounted(t *testing.T) {
	f, sender := newTransport(0, "key")
	ack := &wire.Ack{Anchor: slot, ForSubtree: true}
	for offset := range uint16(wire.MaxDatagramBytes) {
		ack.Missing, ack.Uncounted = append(ack.Missing, 7*offset), append(ack.Uncounted, 7*offset+1)
	}
	f.Send(1, budget.Current, ack)
	if sender.Flush(f.Context, componenttest.NullMeter{}, 0); len(f.Effects.Datagrams) > 0 || sender.GetCounters().ThrottledDatagrams != 1 {
		t.Errorf("%d datagrams, counters=%+v; expected none, and one throttled", len(f.Effects.Datagrams), sender.GetCounters())
	}
}
