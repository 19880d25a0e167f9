package transport

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const slot = componenttest.Slot

// echoingMeter appends an echo to each datagram, as the link meter does for a slow peer.
type echoingMeter struct {
	componenttest.NullMeter
	t          *testing.T
	stampCount int
}

func (m *echoingMeter) Stamp(bundle *step.Bundle) {
	if m.stampCount++; m.stampCount > 100 {
		m.t.Fatalf("Flush has sealed %d bundles for one message, expected it to end", m.stampCount)
	}
	bundle.AppendEcho(&wire.Echo{Delay: time.Second})
}

// transmitMessage returns what a controller of the largest cluster receives of message, without the echoes.
func transmitMessage(t *testing.T, message wire.Message) (messages []wire.Message) {
	t.Helper()
	keyring := wire.NewKeyring("test")
	keyring.SetKeys([]byte("test key"))
	ctx := &step.Context{Instant: model.Instant{Monotonic: time.Hour}, Now: slot.GetStart(), Slot: slot, Governor: budget.NewGovernor(128), Effects: &step.Effects{}}
	ctx.Governor.StartSlot(0)
	ctx.Send(1, budget.Current, message)
	New(Config{ID: 0, ClusterSize: model.MaxControllers, Authenticator: keyring}).Flush(ctx, &echoingMeter{t: t}, 0)
	receiver := New(Config{ID: 1, ClusterSize: model.MaxControllers, Authenticator: keyring})
	for _, datagram := range ctx.Effects.Datagrams {
		received, _ := receiver.Receive(ctx, datagram.Payload, true)
		testutil.RequireEqual(t, "messages in a datagram", len(received.Messages), 2)
		messages = append(messages, received.Messages[0])
	}
	return messages
}

func drawControllers(random *rand.Rand, count int) (ids roster.Set) {
	for _, id := range random.Perm(model.MaxControllers)[:count] {
		ids = append(ids, model.NodeID(id))
	}
	return roster.NewSet(ids)
}

func TestRosterWithThousandsOfAbsentSitesArrivesInParts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, counts := range [][2]int{{2000, 150}, {2000, 2000}, {9000, 800}} {
		sent := &wire.Roster{ID: roster.Name{Anchor: slot, ActionDelay: 1, Lookback: 1}.GetID()}
		sent.UnlistedToggles = drawControllers(random, counts[0])
		for _, id := range drawControllers(random, counts[1]) {
			slowdown := roster.Slowdown{Delay: uint16(20 + random.IntN(5))}
			sent.Changes = append(sent.Changes, roster.Entry{ID: id, Condition: roster.Condition{Slowdown: slowdown}})
		}
		var assembler wire.RosterAssembler
		var joined *wire.Roster
		for index, part := range slices.Backward(transmitMessage(t, sent)) {
			assembler.AddMessage(&wire.Roster{ID: sent.ID, BaseID: 1, Part: wire.IDRange{End: model.MaxControllers / 2}})
			if joined = assembler.AddMessage(part.(*wire.Roster)); joined != nil && index > 0 {
				t.Fatalf("counts=%v: the roster is complete with %d parts missing", counts, index)
			}
		}
		testutil.RequireEqual(t, "roster", joined, sent)
	}
}

func TestOversizedVerdictKeepsItsCertificate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	expected := &wire.Verdict{Slot: slot, Certificate: wire.Certificate{Anchor: slot, Toggles: drawControllers(random, 2000)}}
	sent := *expected
	sent.Totals = []wire.Total{{Slot: slot - 1, Toggles: drawControllers(random, 500)}}
	testutil.RequireEqual(t, "messages", transmitMessage(t, &sent), []wire.Message{expected})
}

func TestOversizedAckKeepsItsMissingControllers(t *testing.T) {
	sent := &wire.Ack{Anchor: slot, ForSubtree: true}
	sent.Returning = drawControllers(rand.New(rand.NewPCG(1, 2)), 1250)
	for offset := range uint16(1250) {
		sent.Missing = append(sent.Missing, offset)
	}
	messages := transmitMessage(t, sent)
	testutil.RequireEqual(t, "message count", len(messages), 1)
	testutil.RequireEqual(t, "missing", messages[0].(*wire.Ack).Missing, sent.Missing)
	testutil.RequireEqual(t, "returning", messages[0].(*wire.Ack).Returning, sent.Returning[:625])
}
