package protocol_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestAddedSiteBecomesAnAcceptorOnlyAfterItHasRun(t *testing.T) {
	t.Parallel()
	c := watchChanges(startZoneCluster(t, 9, 1))
	c.applyChange(0, addMembers(1))
	c.runChecked(6 * time.Second)
	seatAddedSite := func(next *model.Cluster) { next.Committee = slices.Concat(next.Committee[1:], []model.NodeID{9}) }
	_, err := c.submitChange(0, seatAddedSite)
	if !errors.Is(err, model.ErrRefused) || !strings.Contains(err.Error(), "sites [9] would become acceptors") {
		t.Fatalf("error=%v, expected a refusal because of site 9", err)
	}
	c.requireConvergence(20 * time.Second)
	c.applyChange(0, seatAddedSite)
}
