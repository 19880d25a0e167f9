package keepalive

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/transport"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// edge is an edge site whose active hub sends in every slot, and whose hubs answer at once unless they are blocked.
type edge struct {
	*componenttest.Fixture
	*Sender
	active, standby, blocked model.NodeID
	contacts                 map[model.NodeID]transport.Contact
	// sentCounts and longestGaps describe the keepalives to each hub.
	sentCounts  map[model.NodeID]int
	longestGaps map[model.NodeID]time.Duration
}

func (*edge) IsEdge(model.NodeID) bool { return true }

func (e *edge) GetHubs(model.NodeID) (active, standby model.NodeID, hasHubs bool) {
	return e.active, e.standby, true
}

func (e *edge) GetContact(peer model.NodeID) transport.Contact { return e.contacts[peer] }

func newEdge() *edge {
	e := &edge{
		Fixture: componenttest.New(componenttest.NewTopology(), 100), active: 1, standby: 2,
		contacts: map[model.NodeID]transport.Contact{}, sentCounts: map[model.NodeID]int{},
		longestGaps: map[model.NodeID]time.Duration{},
	}
	e.Sender = NewSender(e.Context, e, e)
	return e
}

func (e *edge) deliverOutbox() {
	now := e.Instant.Monotonic
	for _, bundle := range e.Outbox {
		contact := e.contacts[bundle.To]
		if contact.SentAt != 0 {
			e.longestGaps[bundle.To] = max(e.longestGaps[bundle.To], now-contact.SentAt)
		}
		if bundle.GetMessages()[0].(*wire.Keepalive).RequestsReply && bundle.To != e.blocked {
			contact.HeardAt = now
		}
		e.contacts[bundle.To] = transport.Contact{SentAt: now, HeardAt: contact.HeardAt}
		e.sentCounts[bundle.To]++
	}
	e.Outbox = nil
}

func (e *edge) runFor(duration time.Duration) {
	for range model.GetSlot(duration) {
		e.SetTime(e.Now + model.SlotDuration)
		e.StartSlot(false)
		e.deliverOutbox()
		if e.active != e.blocked {
			e.contacts[e.active] = transport.Contact{SentAt: e.contacts[e.active].SentAt, HeardAt: e.Instant.Monotonic}
		}
	}
}

func TestQuietEdgeSendsOneKeepalivePerIntervalToEachHub(t *testing.T) {
	e := newEdge()
	e.runFor(50 * timeconst.KeepaliveInterval)
	testutil.RequireEqual(t, "keepalives", e.sentCounts, map[model.NodeID]int{1: 50, 2: 50})
	testutil.RequireEqual(t, "longest gap", max(e.longestGaps[1], e.longestGaps[2]), timeconst.KeepaliveInterval)
	testutil.RequireEqual(t, "unreachable hubs", e.ListUnreachableHubs(), nil)
}

func TestBlockedHubIsNamedUntilItAnswers(t *testing.T) {
	for hub, limit := range map[model.NodeID]time.Duration{1: 9 * time.Second, 2: 45 * time.Second} {
		e := newEdge()
		e.runFor(time.Second)
		e.blocked = hub
		e.runFor(limit)
		testutil.RequireEqual(t, "unreachable hubs", e.ListUnreachableHubs(), []model.NodeID{hub})
		e.blocked = 0
		e.runFor(retryInterval)
		testutil.RequireEqual(t, "unreachable hubs after the repair", e.ListUnreachableHubs(), nil)
	}
}

func TestHubsLearnTheAddressAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		trigger     func(*edge)
		expectedHub model.NodeID
	}{
		"new standby":      {func(e *edge) { e.active, e.standby = 2, 3; e.UpdateHubs() }, 3},
		"new address":      {func(e *edge) { e.HandleKeepalive(1, &wire.Keepalive{ReportsNewAddress: true}) }, 2},
		"hub without flow": {func(e *edge) { e.ObserveForwarded(1); e.ObserveForwarded(1); e.ObserveForwarded(7) }, 1},
	} {
		e := newEdge()
		e.runFor(time.Second)
		clear(e.sentCounts)
		test.trigger(e)
		e.deliverOutbox()
		testutil.RequireEqual(t, name, e.sentCounts, map[model.NodeID]int{test.expectedHub: 1})
	}
}
