package certification_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func TestRelayOnABusyHostAsksForNoDirectAnswer(t *testing.T) {
	for hostDelay, expected := range map[time.Duration]bool{100 * time.Microsecond: true, 2 * time.Millisecond: false} {
		f := newAcknowledger(componenttest.FindRelay)
		f.Schedule.SetHostDelay(hostDelay)
		f.StartRound(f.Decide(slot, 200), -1)
		f.acknowledgeFrom(f.children[1:])
		f.RunUntil(f.Now+f.position.AckTimeout, f)
		polls := componenttest.TakeSent[*wire.Decide](f.Fixture).Messages
		if len(polls) == 0 || polls[0].AsksForDirectAnswer != expected {
			t.Errorf("hostDelay=%v: polls=%+v, expected one with AsksForDirectAnswer=%t", hostDelay, polls, expected)
		}
	}
}

func TestLateLeavesDoNotPostponeTheDirectAnswerOfALostOne(t *testing.T) {
	f := newAcknowledger(componenttest.FindRelay)
	f.StartRound(f.Decide(slot, 200), -1)
	last, end := len(f.children)-1, f.Now+f.position.AckTime+f.position.Hop
	f.acknowledgeFrom(f.children[2:last])
	var polled []model.NodeID
	for len(polled) < 3 && f.Now < end {
		f.RunUntil(f.Now+100*time.Microsecond, f)
		polls := componenttest.TakeSent[*wire.Decide](f.Fixture)
		for index, id := range polls.To {
			if polls.Messages[index].AsksForDirectAnswer && !slices.Contains(polled, id) {
				polled = append(polled, id)
			}
		}
		if len(polled) == 2 {
			f.acknowledgeFrom(polled)
		}
	}
	if expected := []model.NodeID{f.children[0], f.children[1], f.children[last]}; !slices.Equal(polled, expected) {
		t.Errorf("direct answers were requested of %v, expected %v", polled, expected)
	}
}

func TestHeadOnABusyHostPollsASilentRelay(t *testing.T) {
	f := newAcknowledger(componenttest.FindLeaf)
	layout, relay := componenttest.GetLayout(f.Topology), componenttest.FindRelay(f.Topology)
	f.Schedule.SetHostDelay(2 * time.Millisecond)
	f.StartRound(f.Decide(slot, 200), layout.GetPosition(relay).Group)
	head, subtree := layout.Positions[layout.GetPosition(relay).Parent], newAck()
	subtree.ForSubtree = true
	for _, id := range componenttest.ListOccupants(f.Topology, head.Children...) {
		if id != relay {
			f.HandleAck(id, subtree)
		}
	}
	f.RunUntil(f.Now+head.AckTimeout, f)
	if polls := componenttest.TakeSent[*wire.Decide](f.Fixture); !slices.Contains(polls.To, relay) || polls.Messages[0].AsksForDirectAnswer {
		t.Errorf("polls=%+v, expected one to relay %d without a direct answer", polls, relay)
	}
}
