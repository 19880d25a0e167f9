package requests_test

import (
	"errors"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestCoordinatorAppliesNoCommandOfASiteOutsideCommandSites(t *testing.T) {
	const site, commandSite = 3, 0
	for _, command := range []model.Command{newOrder(900, 0), releaseCommand, releaseAbsentCommand, {Kind: model.CommandBlock, Target: 1}} {
		g := newGridWithZeroProposer(t, model.Policy{})
		g.writeRegister(1, 500)
		g.requireOutput(6, 500)
		previous := g.cluster
		g.changeCluster(func(cluster *model.Cluster) { cluster.CommandSites = []model.NodeID{commandSite} })
		// The site has missed the change, so it offers the command.
		g.controllers[site].AdoptConfiguration(previous)
		g.submitCommand(site, command)
		g.requireOutput(3, 500)

		g.controllers[site].AdoptConfiguration(g.cluster)
		g.requireOutput(3, 500)
		g.requireResults(site, model.ErrRefused)
		if err := g.tryCommand(site, command); !errors.Is(err, model.ErrRefused) {
			t.Errorf("kind=%d: error=%v, expected a refusal", command.Kind, err)
		}
		g.submitCommand(commandSite, releaseCommand)
		g.requireOutput(3, 0)
	}
}
