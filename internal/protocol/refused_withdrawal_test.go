package protocol_test

import (
	"errors"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRefusedWithdrawalIsReportedAsAnUndeliverableRequestForNoLoad(t *testing.T) {
	const id = 7
	c := startCluster(t)
	c.isLost = func(from model.NodeID, _ protocol.Datagram) bool { return from == id }
	c.runFor(3 * time.Second)
	var reported []model.ProposalRequest
	c.onEvent = func(_ model.NodeID, event *model.Event) {
		if event.Kind == model.EventProposalUndeliverable {
			reported = append(reported, *event.Request)
		}
	}
	if _, err := c.members[id].engine.WithdrawProposal(c.getInstant(id), master, &c.output); !errors.Is(err, model.ErrUndeliverable) {
		t.Fatalf("error=%v, expected %v", err, model.ErrUndeliverable)
	}
	c.applyOutput(id)
	testutil.RequireEqual(t, "undeliverable requests", reported, []model.ProposalRequest{{Source: master}})
}
