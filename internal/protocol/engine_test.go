package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func TestProposalStandsFromTheNextCutOffUntilItEnds(t *testing.T) {
	c := startCluster(t)
	first, _, _ := c.members[6].engine.SetProposal(c.getInstant(6), model.ProposalRequest{Kilowatts: 700, SlotCount: 2}, &c.output)
	_, _, _ = c.members[2].engine.SetProposal(c.getInstant(2), model.ProposalRequest{Kilowatts: 300, SlotCount: 100}, &c.output)
	c.runFor(3 * model.SlotDuration)
	_, _ = c.members[2].engine.WithdrawProposal(c.getInstant(2), model.Source{}, &c.output)
	c.runFor(2 * time.Second)
	high, low := model.Proposal{Kilowatts: 700, Proposer: 6, Present: true}, model.Proposal{Kilowatts: 300, Proposer: 2, Present: true}
	for id := range c.members {
		for index, expected := range []model.Proposal{{}, high, high, low, {}} {
			if decision, found := c.members[id].store.GetDecision(first - 1 + model.Slot(index)); !found || decision.Proposal != expected {
				t.Errorf("controller=%d index=%d: decision=%+v found=%t, expected %+v", id, index, decision, found, expected)
			}
		}
	}
}

func TestWakingControllerDoesNotAnswerFromStaleState(t *testing.T) {
	c := startCluster(t)
	_, _, _ = c.members[0].engine.SetProposal(c.getInstant(0), model.ProposalRequest{Kilowatts: 700, SlotCount: 100}, &c.output)
	c.runFor(time.Second)
	if status := c.getStatus(5); !status.Output.Valid || status.Output.Kilowatts != 700 {
		t.Fatalf("output=%+v, expected a valid 700 kW", status.Output)
	}
	c.elapsed += 2 * model.SlotDuration
	if status := c.members[5].engine.GetStatus(c.getInstant(5)); status.Live || status.Output.Valid || status.Reason == "" {
		t.Errorf("status=%+v after a pause, expected fenced with a reason and an invalid output", status)
	}
}

func TestBadDatagramsAreDroppedAndCounted(t *testing.T) {
	c := startCluster(t)
	now := c.getInstant(0)
	fetch := c.newEndpoint(1).Seal(0, now.Wall, &wire.Fetch{Last: model.GetSlot(now.Wall), Count: 4})
	forged := slices.Clone(fetch)
	forged[len(forged)-1]++
	expected := c.getStatus(0).Counters
	for _, payload := range [][]byte{nil, fetch[:5], forged, fetch, fetch} {
		c.deliverDatagram(0, payload)
	}
	actual := c.getStatus(0).Counters
	if actual.MalformedDatagrams != expected.MalformedDatagrams+2 || actual.ForgedDatagrams != expected.ForgedDatagrams+1 ||
		actual.ReplayedDatagrams != expected.ReplayedDatagrams+1 || actual.SentDatagrams != expected.SentDatagrams+1 {
		t.Errorf("counters=%+v, expected 2 malformed, 1 forged, 1 replayed and 1 reply more than %+v", actual, expected)
	}
}
