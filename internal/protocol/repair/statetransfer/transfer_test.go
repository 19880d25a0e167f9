package statetransfer_test

import (
	"errors"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/repair/statetransfer"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestStateReplyReportsAVoteOnlyAfterItsSync(t *testing.T) {
	for hasDiskFailed, expectedCount := range map[bool]int{false: 1, true: 0} {
		topology := componenttest.NewTopology()
		f := componenttest.New(topology, topology.Committee[0])
		log, value := f.NewLog(), componenttest.NewDecide(f.Slot, 700, topology.Initial).Value
		vote, _ := log.Acceptor.Accept(f.Slot, consensus.PreparedBallot, value)
		log.Persist(f.Slot, []model.Vote{vote}, func() {})
		if hasDiskFailed {
			log.HandleFailure(errors.New("injected write error"))
		}

		statetransfer.New(f.Context, f.Schedule, log).HandleRequest(topology.Committee[1], &wire.StateRequest{Token: 1})
		countReplies := func() int { return len(componenttest.TakeSent[*wire.StateReply](f).Messages) }
		testutil.RequireEqual(t, "replies before the sync", countReplies(), 0)
		log.HandleSync(f.Effects.SyncSequence)
		testutil.RequireEqual(t, "replies after the sync", countReplies(), expectedCount)
	}
}
