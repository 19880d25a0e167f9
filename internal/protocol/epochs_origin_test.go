package protocol_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRemovedOriginReportsSuccessOnlyOnceTheNewCommitteeDecides(t *testing.T) {
	t.Parallel()
	for _, isAcceptor := range []bool{true, false} {
		c := startTermCluster(t)
		origin := c.listPlainMembers()[7]
		if isAcceptor {
			origin = c.getNewest().Cluster.Committee[0]
		}
		author, err := c.submitChange(origin, func(next *model.Cluster) {
			c.replaceCommittee(next)
			removeMembers(origin)(next)
		})
		testutil.RequireNoError(t, err)
		c.runUntilSent(matchProposal(model.StageScheduled, -4))
		committee := c.getNewest().Cluster.Committee
		c.stopMembers(committee[:4]...)
		c.runChecked(10 * time.Second)
		if result, hasResult := c.results[author]; hasResult {
			t.Fatalf("result=%v, expected none while the new committee has no quorum", result)
		}
		c.startMembers(committee[:4]...)
		testutil.RequireNoError(t, c.awaitResult(author, 10*time.Second))
	}
}

func TestChangeThatIsBuiltDuringAnotherOneIsRefused(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	engine := c.members[0].engine
	builder, err := engine.GetConfigurationBuilder(1)
	testutil.RequireNoError(t, err)
	content, built := engine.GetConfiguration().ConfigurationContent, make(chan *catalog.Item, 1)
	go func() {
		item, _ := builder.BuildItem(content)
		built <- item
	}()
	c.applyChange(1, changeDepth)
	if err := engine.CheckConfiguration(<-built); !errors.Is(err, model.ErrCommandSuperseded) {
		t.Errorf("error=%v, expected a superseded change", err)
	}
}

func TestChangeNeedsMoreThanMaxFaultsDisks(t *testing.T) {
	t.Parallel()
	for diskCount := range 4 {
		c := startChangingCluster(t)
		for index := diskCount; index < len(c.members); index++ {
			c.members[index].losesConfigurations = true
		}
		author, err := c.submitChange(0, changeDepth)
		testutil.RequireNoError(t, err)
		if err = c.awaitResult(author, 12*time.Second); diskCount > c.getNewest().Cluster.MaxFaults {
			testutil.RequireNoError(t, err)
			c.requireConvergence(8 * time.Second)
		} else if !errors.Is(err, model.ErrCommandExpired) || !strings.Contains(err.Error(), "disks") {
			t.Errorf("diskCount=%d: error=%v, expected an abandoned change that names the disks", diskCount, err)
		}
	}
}
