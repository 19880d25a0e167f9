package statetransfer_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/repair/statetransfer"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestStateReplyReportsAVoteOnlyAfterItsSync(t *testing.T) {
	for hasDiskFailed, expected := range map[bool]struct{ beforeSync, afterSync []string }{
		false: {afterSync: []string{"token=1 hasVote=true"}},
		true:  {beforeSync: []string{"token=0 hasVote=false"}},
	} {
		topology := componenttest.NewTopology()
		f := componenttest.New(topology, topology.Committee[0])
		log, value := f.NewLog(), componenttest.NewDecide(f.Slot, 700, topology.Initial).Value
		vote, _ := log.Acceptor.Accept(f.Slot, consensus.PreparedBallot, value)
		log.Persist(f.Slot, []model.Vote{vote}, func() {})
		if hasDiskFailed {
			log.HandleFailure(errors.New("injected write error"))
		}

		statetransfer.New(f.Context, f.Schedule, log).HandleRequest(topology.Committee[1], &wire.StateRequest{Token: 1})
		describeReplies := func() (descriptions []string) {
			for _, reply := range componenttest.TakeSent[*wire.StateReply](f).Messages {
				descriptions = append(descriptions, fmt.Sprintf("token=%d hasVote=%t", reply.Token, reply.Newest.Slot == f.Slot))
			}
			return descriptions
		}
		testutil.RequireEqual(t, "replies before the sync", describeReplies(), expected.beforeSync)
		log.HandleSync(f.Effects.SyncSequence)
		testutil.RequireEqual(t, "replies after the sync", describeReplies(), expected.afterSync)
	}
}
