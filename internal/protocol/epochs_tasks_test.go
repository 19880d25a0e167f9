package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// deferTasks withholds the tasks of kind at controller id, until the caller calls the result.
func (c *changingCluster) deferTasks(id model.NodeID, kind step.TaskKind) (finishTasks func()) {
	owner := &c.members[id]
	owner.defersTask = func(task protocol.Task) bool { return task.Kind == kind }
	return func() {
		testutil.RequireEqual(c.t, "deferred tasks", len(owner.deferredTasks), 1)
		c.output.Tasks, owner.deferredTasks, owner.defersTask = owner.deferredTasks, nil, nil
		c.applyOutput(id)
	}
}

func TestChangeWaitsForEachTaskWhileAllOutputsStayValid(t *testing.T) {
	const origin, receiver = 0, 7
	for name, deferred := range map[string]struct {
		id   model.NodeID
		kind step.TaskKind
	}{
		"encoding at the origin": {origin, step.TaskEncode}, "topology at the origin": {origin, step.TaskTopology},
		"decoding": {receiver, step.TaskDecode}, "topology": {receiver, step.TaskTopology},
	} {
		t.Run(name, func(t *testing.T) {
			c := startChangingCluster(t)
			c.requireConvergence(4 * time.Second)
			finishTasks := c.deferTasks(deferred.id, deferred.kind)
			author, err := c.submitChange(origin, changeDepth)
			testutil.RequireNoError(t, err)
			for range 8 * time.Second / model.SlotDuration {
				c.runChecked(model.SlotDuration)
				for _, id := range c.listRunning() {
					if output := c.getStatus(id).Output; !output.Valid || output.Epoch != 1 {
						t.Fatalf("controller=%d has output=%+v, expected a valid one of epoch 1", id, output)
					}
				}
			}
			finishTasks()
			testutil.RequireNoError(t, c.awaitResult(author, 12*time.Second))
			c.requireConvergence(4 * time.Second)
		})
	}
}

func TestMissedEpochComesIntoForceOnlyWithItsTopology(t *testing.T) {
	c := startChangingCluster(t)
	absent := c.listPlainMembers()[1]
	c.stopMembers(absent)
	c.runChecked(2 * time.Second)
	c.applyChange(0, changeDepth)
	finishTasks := c.deferTasks(absent, step.TaskTopology)
	c.startMembers(absent)
	c.runChecked(6 * time.Second)
	if status := c.getStatus(absent); status.Live || status.Epoch != 1 {
		t.Fatalf("status=%+v, expected a fenced controller in epoch 1", status)
	}
	finishTasks()
	c.requireConvergence(4 * time.Second)
}
