package protocol_test

import (
	"errors"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
)

func (c *cluster) setProposal(id model.NodeID, request model.ProposalRequest) (first model.Slot, err error) {
	defer c.applyOutput(id)
	first, _, err = c.members[id].engine.SetProposal(c.getInstant(id), request, &c.output)
	return first, err
}

func (c *cluster) checkOutputs(kilowatts uint32) {
	c.t.Helper()
	for id := range model.NodeID(len(c.members)) {
		if output := c.getStatus(id).Output; output.Kilowatts != kilowatts || !output.Valid {
			c.t.Fatalf("controller=%d: output=%+v, expected a valid %d kW", id, output, kilowatts)
		}
	}
}

// newClusterWithClockStep returns a cluster that has not run yet, in which the controllers ids start with a clock that is ahead by step.
func newClusterWithClockStep(t *testing.T, step time.Duration, ids ...model.NodeID) *cluster {
	c := newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(model.NewCluster(clusterSize, 1, 2))}, clusterSize), 1)
	for _, id := range ids {
		started := &c.members[id]
		started.clockStep = step
		started.engine = protocol.NewEngine(protocol.Config{ID: id, Topology: started.topology, Authenticator: c.keyring, History: started.store}, c.getInstant(id))
	}
	return c
}

func TestProposalOnAWrongClockIsRefusedAndThenUsesTheCommitteesTime(t *testing.T) {
	const id = 7
	c := newClusterWithClockStep(t, time.Minute, id)
	if _, err := c.setProposal(id, model.ProposalRequest{Kilowatts: 900, SlotCount: 1}); !errors.Is(err, model.ErrUndeliverable) {
		t.Errorf("error=%v before the first clock check, expected %v", err, model.ErrUndeliverable)
	}
	c.runFor(4 * time.Second)
	if first, err := c.setProposal(id, model.ProposalRequest{Kilowatts: 700, SlotCount: 1}); err != nil || (first-c.getStatus(0).Slot).GetStart().Abs() > model.SlotDuration {
		t.Fatalf("first_slot=%d error=%v, expected the slot after %d", first, err, c.getStatus(0).Slot)
	}
	for range 70 {
		if c.runFor(time.Second); c.getStatus(0).Output.Kilowatts != 700 {
			t.Fatalf("output=%+v after %v, expected 700 kW", c.getStatus(0).Output, c.elapsed)
		}
	}
}

func TestControllerThatCannotDeliverRefusesRequestsUntilItCan(t *testing.T) {
	const id = 7
	for name, isLost := range map[string]func(model.NodeID, protocol.Datagram) bool{
		"it cannot send":    func(from model.NodeID, _ protocol.Datagram) bool { return from == id },
		"it cannot receive": func(_ model.NodeID, datagram protocol.Datagram) bool { return datagram.To == id },
	} {
		c := startCluster(t)
		c.isLost = isLost
		c.runFor(3 * time.Second)
		_, proposalError := c.setProposal(id, model.ProposalRequest{Kilowatts: 900, SlotCount: 1000})
		_, commandError := c.members[id].engine.SubmitCommand(c.getInstant(id), model.Command{Kind: model.CommandOrder, Kilowatts: 800}, &c.output)
		if !errors.Is(proposalError, model.ErrUndeliverable) || !errors.Is(commandError, model.ErrUndeliverable) {
			t.Errorf("%s: errors=%v,%v, expected %v", name, proposalError, commandError, model.ErrUndeliverable)
		}
		c.applyOutput(id)
		c.isLost = nil
		c.runFor(2 * time.Second)
		if _, err := c.setProposal(id, model.ProposalRequest{Source: model.Source{Name: "second"}, Kilowatts: 700, SlotCount: 1}); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		c.runFor(time.Second)
		c.checkOutputs(700)
	}
}

func TestRelayThatWritesZeroDoesNotCancelAnOperatorsProposal(t *testing.T) {
	const id = 7
	c, operator := startCluster(t), model.Source{Interface: model.InterfaceHTTP, Name: "operator"}
	_, err := c.setProposal(id, model.ProposalRequest{Source: operator, Kilowatts: 700, SlotCount: 1000})
	for range 5 {
		_, relayError := c.setProposal(id, model.ProposalRequest{Source: model.Source{Interface: model.InterfaceModbus, Name: "192.0.2.1"}, SlotCount: 8, HoldsUntilLowered: true})
		if err := errors.Join(err, relayError); err != nil {
			t.Fatal(err)
		}
		c.runFor(time.Second)
		c.checkOutputs(700)
	}
	if _, err := c.members[id].engine.WithdrawProposal(c.getInstant(id), operator, &c.output); err != nil {
		t.Fatal(err)
	}
	c.runFor(time.Second)
	c.checkOutputs(0)
}

func TestConflictingDecisionIsCountedAndChangesNothing(t *testing.T) {
	c := startCluster(t)
	if _, err := c.setProposal(7, model.ProposalRequest{Kilowatts: 700, SlotCount: 100}); err != nil {
		t.Fatal(err)
	}
	c.runFor(time.Second)
	now, slot, other := c.getInstant(0), c.getStatus(0).Output.Slot, model.Proposal{Kilowatts: 900, Present: true}
	endpoint := c.newEndpoint(1)
	c.deliverDatagram(0, endpoint.Seal(0, now.Wall, &wire.Decide{Slot: slot, Round: 2, Value: model.Value{Proposal: other, Roster: c.members[0].topology.Initial.ID}}))
	c.deliverDatagram(0, endpoint.Seal(0, now.Wall, &wire.Batch{Runs: []wire.DecisionRun{{Last: slot, Count: 1, Decision: model.Decision{Proposal: other}}}}))
	if decision, _ := c.members[0].store.GetDecision(slot); decision.Kilowatts != 700 || c.getStatus(0).Counters.ConflictingDecisions != 2 {
		t.Errorf("decision=%+v counters=%+v, expected 700 kW and 2 conflicts", decision, c.getStatus(0).Counters)
	}
	c.checkOutputs(700)
}

func TestVotesInTheFutureAreNamedWithTheWaitAndTheRemedy(t *testing.T) {
	pattern := regexp.MustCompile(`clocks were ahead.* nobody votes for another 7h5\dm.*gridpact rewind`)
	committee := overlay.NewTopology(model.NewCluster(clusterSize, 1, 2)).Committee
	c := newClusterWithClockStep(t, 8*time.Hour, committee[:len(committee)/2+1]...)
	c.runFor(5 * time.Second)
	for id := range c.members {
		c.members[id].clockStep = 0
	}
	c.runFor(2 * clock.Validity)
	for id := range model.NodeID(clusterSize) {
		if status := c.getStatus(id); status.Output.Valid || !pattern.MatchString(status.Reason) {
			t.Errorf("controller=%d: valid=%t reason=%q, expected an invalid output and %q", id, status.Output.Valid, status.Reason, pattern)
		}
	}
}
