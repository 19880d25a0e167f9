package succession_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/succession"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestHandoverCompletion(t *testing.T) {
	const firstSlot = 100
	type answer struct {
		from  model.NodeID
		disk  model.DiskState
		state consensus.Predecessor
	}
	older, vote := consensus.Predecessor{Slot: 98, Ballot: consensus.DecidedBallot}, consensus.Predecessor{Slot: 99, Ballot: consensus.PreparedBallot}
	last := consensus.Predecessor{Slot: 99, Ballot: consensus.DecidedBallot}
	// The read is complete with the last answer, and not before.
	for name, answers := range map[string][]answer{
		"a majority of current disks":       {{0, model.DiskCurrent, older}, {0, model.DiskCurrent, older}, {1, model.DiskCurrent, older}},
		"one more for a restarted acceptor": {{0, model.DiskCurrent, older}, {1, model.DiskUnconfirmed, older}, {2, model.DiskCurrent, older}},
		"an empty disk counts for nothing":  {{0, model.DiskCurrent, older}, {1, model.DiskEmpty, older}, {2, model.DiskCurrent, older}},
		"the decision of the last slot":     {{0, model.DiskEmpty, last}},
		"a minority's vote is written back": {{0, model.DiskCurrent, vote}, {1, model.DiskCurrent, older}, {2, model.DiskCurrent, older}, {1, model.DiskCurrent, vote}},
	} {
		t.Run(name, func(t *testing.T) {
			handover := succession.NewHandover(consensus.NewQuorums(3, 1), firstSlot)
			for _, next := range answers {
				testutil.RequireEqual(t, "IsComplete", handover.IsComplete(), false)
				handover.HandleAnswer(next.from, model.DiskStatus{State: next.disk}, next.state)
			}
			testutil.RequireEqual(t, "IsComplete", handover.IsComplete(), true)
			testutil.RequireEqual(t, "GetNewest", handover.GetNewest(), answers[len(answers)-1].state)
		})
	}
}
