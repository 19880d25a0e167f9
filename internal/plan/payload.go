package plan

import (
	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// payloadSizes holds the UDP payload bytes of the messages of a fault-free slot.
type payloadSizes struct {
	offer, propose, report, decide, ack, certificate, draft, pull int
}

// measurePayloads encodes one typical message of each kind.
func measurePayloads(cluster *model.Cluster) payloadSizes {
	const slot, typicalKilowatts = model.Slot(1000), 500_000
	size := cluster.GetSize()
	endpoint := wire.NewEndpoint(0, size, nil, 0, 0)
	measure := func(message wire.Message) int { return endpoint.MeasurePayload(slot.GetStart(), message) }

	value := model.Value{Proposal: model.Proposal{Kilowatts: typicalKilowatts, Proposer: model.NodeID(size / 2), Present: true}}
	ack := &wire.Ack{Anchor: slot}
	ack.Counts = model.Counts{Datagrams: 2, Bytes: 100, Calls: 1}
	for age := range ack.Levels {
		ack.Levels[age] = uint8(min(age+1, cluster.Depth))
	}
	total := model.Counts{Datagrams: uint32(5 * size), Bytes: uint32(300 * size), Calls: uint32(3 * size)}
	return payloadSizes{
		offer:       measure(&wire.Offer{Slot: slot, Proposal: value.Proposal}),
		propose:     measure(&wire.Propose{Slot: slot, Ballot: consensus.PreparedBallot, Value: value}),
		report:      measure(&wire.Report{Slot: slot, Report: consensus.Report{Round: 2, Accepted: consensus.PreparedBallot, Value: value}}),
		decide:      measure(&wire.Decide{Slot: slot, Value: value}),
		ack:         measure(ack),
		certificate: measure(&wire.Certificate{Anchor: slot, ActSlot: slot + 1, Levels: ack.Levels, Totals: []wire.Total{{Slot: slot - 1, Counts: total}}}),
		draft:       measure(&wire.RosterList{Slot: slot + 1}),
		pull:        measure(&wire.Pull{Slot: slot}),
	}
}
