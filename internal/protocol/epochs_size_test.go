package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const largeChangeAuthor = "large change"

// submitLargeChange starts a change whose download takes more than 2 minutes.
func (c *changingCluster) submitLargeChange(origin model.NodeID) {
	change := &model.ConfigurationChange{BaseEpoch: 1, ConfigurationContent: c.getNewest().ConfigurationContent}
	change.Attachment, change.Author, c.authors[origin] = drawInput(1, 600_000), largeChangeAuthor, largeChangeAuthor
	_, err := c.members[origin].engine.SubmitConfiguration(c.getInstant(origin), change, &c.output)
	testutil.RequireNoError(c.t, err)
	c.applyOutput(origin)
}

func TestChangeIsNotAbandonedWhileItsDownloadAdvances(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	c.submitLargeChange(c.listPlainMembers()[0])
	c.runFor(130 * time.Second)
	testutil.RequireEqual(t, "stage", c.getStatus(0).Configuration.Stage, model.StagePreparing)
	testutil.RequireNoError(t, c.awaitResult(largeChangeAuthor, 3*time.Minute))
}

func TestChangeIsAbandonedTwoMinutesAfterItsLastChunk(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	c.submitLargeChange(c.listPlainMembers()[0])
	c.runFor(10 * time.Second)
	c.loseMessages(func(_, _ model.NodeID, message wire.Message) bool {
		_, isChunk := message.(*wire.Chunk)
		return isChunk
	})
	c.runFor(118 * time.Second)
	testutil.RequireEqual(t, "stage", c.getStatus(0).Configuration.Stage, model.StagePreparing)
	if c.awaitResult(largeChangeAuthor, 5*time.Second) == nil {
		t.Error("the change succeeded, expected an error")
	}
}

// N880
func TestChangeIsNotAbandonedByARoundWithoutItsOnlyHolder(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	origin := c.listPlainMembers()[0]
	c.submitLargeChange(origin)
	c.runFor(10 * time.Second)
	c.loseMessages(func(from, _ model.NodeID, _ wire.Message) bool { return from == origin })
	c.runFor(time.Second)
	c.loseMessages(func(_, _ model.NodeID, _ wire.Message) bool { return false })
	testutil.RequireNoError(t, c.awaitResult(largeChangeAuthor, 6*time.Minute))
}

func TestChangeWithoutAHolderIsAbandonedSoonAfterItsLastChunk(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	origin := c.listPlainMembers()[0]
	c.submitLargeChange(origin)
	c.runFor(10 * time.Second)
	c.loseMessages(func(from, _ model.NodeID, message wire.Message) bool {
		_, isChunk := message.(*wire.Chunk)
		return isChunk || from == origin
	})
	c.runFor(6 * time.Second)
	testutil.RequireEqual(t, "stage", c.getStatus(0).Configuration.Stage, model.StageStable)
}
