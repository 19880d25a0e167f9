package backendtest

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// SetEmergency sets sheddable loads, every kind of shedding state, and publishes a mark that counts out controllers 0 and 3.
func (b *Backend) SetEmergency(isShadow bool) {
	b.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.Cluster.Policy = model.Policy{IsShadow: isShadow, SheddableKilowatts: []uint32{1000, 2000, 3000, 4000}}
	})
	b.UpdateState(func(state *State) {
		status, scheduled := &state.Status, model.GetReferenceLink()
		scheduled.RateKbitPerSecond = 256
		status.ActionTime = 3 * model.SlotDuration / 2
		status.Roles, status.ActionDelay, status.Counters.ConflictingDecisions = []model.Role{model.RoleRelay}, 2, 3
		status.Host = model.HostStatus{
			Problems: []model.HostProblem{{Kind: model.HostProblemClockRate, Reason: "fast"}}, UnsentDatagrams: 1, UnreadDatagrams: 2, DuplicateIDDatagrams: 3, ClockRatePPM: 500,
			Usage: model.Usage{
				Today: model.ByteCounts{Sent: 1, Received: 2}, Yesterday: model.ByteCounts{Sent: 3, Received: 4},
				ThisMonth: model.ByteCounts{Sent: 5, Received: 6}, LastMonth: model.ByteCounts{Sent: 7, Received: 8},
				ProjectedMonthBytes: 740_000_000,
			},
		}
		status.Link = model.LinkStatus{Declared: model.GetReferenceLink(), Scheduled: scheduled, MeasuredRoundTrip: 31 * time.Millisecond, MeasuredRateKbitPerSecond: 300, MeasuredLossPercent: 1.5}
		status.Output = model.Actuation{
			Slot: CurrentSlot - 2, Kilowatts: 700, KnownDepth: 1, Armed: true, Valid: true, ValidUntil: (CurrentSlot + 1).GetStart(), ChangedAt: (CurrentSlot - 40).GetStart(),
		}
		status.Shedding = model.SheddingStatus{
			Setpoint: model.Proposal{Kilowatts: 100, Proposer: 2, Present: true}, Blocked: []model.NodeID{3}, IsRestoring: true,
			Holds: []model.Hold{{Kilowatts: 600, Owner: 0, Interface: model.InterfaceModbus, HasOwner: true}, {Kilowatts: 500, LastSlot: CurrentSlot + 8}},
			Order: model.Hold{Kilowatts: 700, Owner: 1, HasOwner: true, LastSlot: CurrentSlot + 4}, HasOrder: true,
		}
	})
	b.Publish(model.Instant{}, []model.Event{{Kind: model.EventKnown, Slot: CurrentSlot - 2, Depth: 1, Excluded: []model.NodeID{0, 3}}})
}
