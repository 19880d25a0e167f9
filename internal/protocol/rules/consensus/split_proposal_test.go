package consensus

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestSplitProposalNeedsThreeDifferentValuesOfOneGatheredBallot(t *testing.T) {
	const slot = 8
	gathered := GetGatheredBallot(2)
	for name, test := range map[string]struct {
		ballot     model.Ballot
		kilowatts  []uint32
		expectedKW uint32
	}{
		"rising":          {gathered, []uint32{1, 2, 3}, 3},
		"falling":         {gathered, []uint32{3, 2, 1}, 3},
		"one is missing":  {gathered, []uint32{1, 2}, 0},
		"majority":        {gathered, []uint32{1, 2, 1}, 0},
		"prepared ballot": {PreparedBallot, []uint32{1, 2, 3}, 0},
	} {
		acceptor := NewAcceptor(CoordinatorsPerRound, nil)
		acceptor.HandleProposal(slot, 0, GetGatheredBallot(1), model.Value{Output: model.OutputState{Present: true, Kilowatts: 9}})
		for index, kilowatts := range test.kilowatts {
			acceptor.HandleProposal(slot, index, test.ballot, model.Value{Output: model.OutputState{Present: true, Kilowatts: kilowatts}})
		}
		testutil.RequireEqual(t, name, acceptor.SelectSplitProposal(slot, test.ballot).Value.Output.Kilowatts, test.expectedKW)
	}
}
