package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOrderEndsAnEarlierProposalForTheFollowingSlot(t *testing.T) {
	t.Parallel()
	const size, origin, site, offset = 14, 12, 13, 10 * time.Millisecond
	for _, delay := range []time.Duration{0, 300 * time.Millisecond} {
		parameters := model.NewCluster(size, 2, 4)
		parameters.Links, parameters.RetentionSlots = slices.Repeat([]model.Link{parameters.Link}, size), model.MinRetentionSlots
		parameters.Links[site].Delay += delay
		c := newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(parameters)}, size), 1)
		c.members[origin].clockStep, c.members[site].clockStep = -offset, offset
		c.runFor(8 * time.Second)
		for phase := time.Duration(0); phase < model.SlotDuration; phase += 2 * stepDuration {
			_, err := c.setProposal(site, model.ProposalRequest{Source: master, Kilowatts: 70_000, SlotCount: 1})
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, c.submitCommand(origin, model.Command{Kind: model.CommandOrder, Kilowatts: 10_000}))
			if c.runFor(6*time.Second + 2*stepDuration); c.getStatus(0).Output.Kilowatts != 10_000 {
				t.Errorf("delay=%v phase=%v: output=%d kW, expected 10000", delay, phase, c.getStatus(0).Output.Kilowatts)
			}
		}
	}
}
