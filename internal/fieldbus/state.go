package fieldbus

import (
	"context"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// State is one consistent snapshot of everything that masters read.
type State struct {
	backend.Output
	CurrentSlot model.Slot
	Live        bool
	// HasOutput is false until the controller has applied a slot, or has read one from its disk.
	HasOutput     bool
	ClockVerified bool
	// SheddableKilowatts is this site's sheddable load, and CountedOutKilowatts that of the sites that the newest mark counted out.
	SheddableKilowatts, CountedOutKilowatts uint32
	ProposalCapKilowatts                    uint32
	// IsBlocked is set if an operator has blocked this controller's proposals.
	IsBlocked                      bool
	HasHold, HasOrder, IsRestoring bool
	// HasBound is set while the bound of an absent or restarted site keeps load shed.
	HasBound bool
	// ProposalKilowatts is the last value that was accepted from any master, if HasProposal.
	ProposalKilowatts, OrderKilowatts uint32
	HasProposal                       bool
	backend.FeederList
	// Groups is immutable, and ascending by ID.
	Groups []model.Group
}

// ReadState is ReadControllerState with the values that the station has observed.
func (s *Station) ReadState(ctx context.Context) (State, error) {
	state, err := ReadControllerState(ctx, s.controller)
	countedOutLoad := backend.SumSheddableLoad(&s.controller.GetConfiguration().Cluster, s.countedOut.Load().([]model.NodeID)...)
	state.CountedOutKilowatts = uint32(min(countedOutLoad, math.MaxUint32))
	if proposal := s.GetLastProposal(); proposal != nil {
		state.ProposalKilowatts, state.HasProposal = *proposal, true
	}
	return state, err
}

// ReadControllerState returns an error only if the controller is stopping. It omits the counted-out load and the proposal.
func ReadControllerState(ctx context.Context, controller backend.Backend) (State, error) {
	status, err := controller.GetStatus(ctx)
	if err != nil {
		return State{}, err
	}
	feeders, err := listFeeders(ctx, controller)
	if err != nil {
		return State{}, err
	}
	configuration := controller.GetConfiguration()
	cluster, id := &configuration.Cluster, configuration.ID
	output := configuration.NewOutput(status.Output, status.ReadAt)
	return State{
		Output: output, CurrentSlot: status.Slot, Live: status.Live,
		HasOutput: output.Slot != 0, ClockVerified: status.ClockVerified,
		SheddableKilowatts:   uint32(backend.SumSheddableLoad(cluster, id)),
		ProposalCapKilowatts: cluster.GetProposalCap(id), IsBlocked: slices.Contains(status.Shedding.Blocked, id),
		HasHold: len(status.Shedding.Holds) > 0, HasOrder: status.Shedding.HasOrder || output.Levels != "", IsRestoring: status.Shedding.IsRestoring,
		HasBound: len(status.Shedding.Bounds) > 0, FeederList: feeders,
		OrderKilowatts: status.Shedding.Order.Kilowatts, Groups: cluster.Policy.Groups,
	}, nil
}

// observeMark runs on the event loop.
func (s *Station) observeMark(event *model.Event) {
	if event.Kind == model.EventKnown && event.Depth == 1 {
		s.countedOut.Store(event.Excluded)
	}
}
