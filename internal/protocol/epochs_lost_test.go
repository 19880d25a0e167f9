package protocol_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/succession"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// lostEpochCase has the changes before and after a resume that continues in epoch 1 without one controller.
type lostEpochCase struct {
	lost, kept []func(*model.Cluster)
	// lastStage, unless it is stable, is the stage of a change of the committee in which all controllers stop.
	lastStage model.EpochStage
	// isCutOff keeps that controller running. restartsAll restarts the others as it returns.
	isAcceptor, isCutOff, restartsAll bool
}

// stopChangeInStage returns once observer has seen stage. Sealing does not end, because no request to accept arrives.
func (c *changingCluster) stopChangeInStage(origin, observer model.NodeID, stage model.EpochStage) {
	c.loseMessages(func(_, _ model.NodeID, message wire.Message) bool {
		request, isSuccession := message.(*wire.Succession)
		return isSuccession && stage == model.StageSealing && request.Request.Phase == succession.PhaseAccept
	})
	_, err := c.submitChange(origin, raiseMaxFaults)
	testutil.RequireNoError(c.t, err)
	c.runUntil(stage.GetName(), 20*time.Second, func() bool { return c.getStatus(observer).Configuration.Stage == stage })
	c.runChecked(time.Second)
}

func (test lostEpochCase) runCluster(t *testing.T) {
	c := watchChanges(startZoneCluster(t, 9, 1))
	absent, origin := c.listPlainMembers()[0], c.getNewest().Cluster.Committee[0]
	if test.isAcceptor {
		absent = c.getNewest().Cluster.Committee[1]
	}
	for _, edit := range test.lost {
		c.applyChange(origin, edit)
		c.runChecked(6 * time.Second)
	}
	if test.lastStage != model.StageStable {
		c.stopChangeInStage(origin, absent, test.lastStage)
	}
	others := slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return id == absent })
	if c.loseMessages(func(from, to model.NodeID, _ wire.Message) bool { return from == absent || to == absent }); !test.isCutOff {
		c.stopMembers(absent)
	}
	c.stopMembers(others...)
	c.eraseDisks(model.DiskEmpty, others...)
	for _, id := range others {
		c.members[id].configurations = nil
	}
	c.startMembers(others...)
	c.runFor(5 * time.Second)
	testutil.RequireNoError(t, c.submitResume(origin))
	c.runFor(10 * time.Second)
	c.committed = map[uint32]*model.Configuration{1: c.committed[1]}
	for _, edit := range test.kept {
		c.applyChange(origin, edit)
		c.runChecked(6 * time.Second)
	}
	c.executeCommand(origin, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
	c.runChecked(2 * time.Second)

	if c.isLost = nil; test.restartsAll {
		c.stopMembers(others...)
		c.runFor(2 * time.Second)
		c.startMembers(others...)
	}
	if !test.isCutOff {
		c.startMembers(absent)
	}
	c.minKilowatts = shedKilowatts
	for end := c.elapsed + 10*time.Second; c.elapsed < end; c.runChecked(5 * stepDuration) {
		for _, id := range others {
			if reason := c.getStatus(id).Reason; strings.Contains(reason, "empty data directory") {
				t.Fatalf("controller=%d has no lost epoch, but reports %q", id, reason)
			}
		}
	}
	for _, id := range others {
		if status := c.getStatus(id); !status.Output.Valid || status.Configuration.Current.Hash != c.getNewest().Hash || len(c.committed) != 1+len(test.kept) {
			t.Fatalf("controller=%d: output=%+v reason=%q, expected a valid one in epoch %d", id, status.Output, status.Reason, 1+len(test.kept))
		}
	}
	c.runUntil("the cluster's epochs or the remedy at the returning controller", time.Minute, func() bool {
		status := c.getStatus(absent)
		hasSameEpochs := !slices.ContainsFunc(c.members[absent].engine.ListConfigurations(), func(held *model.Configuration) bool {
			return c.committed[held.Epoch] == nil || c.committed[held.Epoch].Hash != held.Hash
		})
		return status.Output.Valid && hasSameEpochs || strings.Contains(status.Reason, "empty data directory")
	})
	c.applyChange(origin, changeDepth)
	c.stopMembers(absent)
	c.eraseDisks(model.DiskEmpty, absent)
	c.members[absent].configurations = nil
	c.startMembers(absent)
	c.requireConvergence(20 * time.Second)
}

func TestReturningControllerBringsNoLostEpochIntoForce(t *testing.T) {
	type edits = []func(*model.Cluster)
	for name, test := range map[string]lostEpochCase{
		"higher epoch":               {lost: edits{changeDepth}},
		"higher term":                {lost: edits{raiseMaxFaults}},
		"higher epoch and term":      {lost: edits{changeDepth, raiseMaxFaults}, kept: edits{changeDepth}},
		"equal epoch":                {lost: edits{changeDepth}, kept: edits{changeDepth}},
		"equal epoch, higher term":   {lost: edits{raiseMaxFaults}, kept: edits{changeDepth}},
		"equal epoch and term":       {lost: edits{raiseMaxFaults}, kept: edits{raiseMaxFaults}},
		"higher epoch, lower term":   {lost: edits{changeDepth, changeDepth}, kept: edits{raiseMaxFaults}},
		"lower epoch":                {lost: edits{changeDepth}, kept: edits{changeDepth, changeDepth}},
		"lower epoch, with a gap":    {lost: edits{changeDepth}, kept: edits{changeDepth, changeDepth, changeDepth}},
		"lower epoch, higher term":   {lost: edits{raiseMaxFaults}, kept: edits{changeDepth, changeDepth}},
		"lower epoch, further sites": {lost: edits{addMembers(1)}, kept: edits{changeDepth, changeDepth}},
		"sealed":                     {lastStage: model.StageSealing},
		"sealed, later epoch":        {lastStage: model.StageSealing, kept: edits{changeDepth}},
		"scheduled":                  {lastStage: model.StageScheduled},
		"scheduled, equal epoch":     {lastStage: model.StageScheduled, kept: edits{changeDepth}},
	} {
		for variant := range 8 {
			variantCase := test
			variantCase.isAcceptor, variantCase.isCutOff, variantCase.restartsAll = variant&1 != 0, variant&2 != 0, variant&4 != 0
			if test.lastStage == model.StageSealing && test.kept == nil && variantCase.isAcceptor && variantCase.restartsAll {
				// Without a decision, nothing tells this seal from one of a change in progress. The change then completes.
				continue
			}
			t.Run(fmt.Sprintf("%s/acceptor=%v cut_off=%v restart=%v", name, variantCase.isAcceptor, variantCase.isCutOff, variantCase.restartsAll), func(t *testing.T) {
				t.Parallel()
				variantCase.runCluster(t)
			})
		}
	}
}
