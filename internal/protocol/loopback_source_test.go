package protocol_test

import (
	"errors"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestLoopbackMasterNeedsTheSourceOfItsInterface(t *testing.T) {
	t.Parallel()
	c := startClusterWithPolicy(t, 12, model.Policy{SourceNames: []string{"http", "iec104"}})
	for protocol, isRefused := range map[model.Interface]bool{model.InterfaceModbus: true, model.InterfaceIEC104: false} {
		source := model.Source{Interface: protocol, DeclaredName: protocol.String() + model.LoopbackSourceSuffix}
		request := model.ProposalRequest{Source: source, Kilowatts: 500, SlotCount: 4}
		_, _, err := c.members[0].engine.SetProposal(c.getInstant(0), request, &c.output)
		if c.applyOutput(0); errors.Is(err, model.ErrRefused) != isRefused || err != nil && !isRefused {
			t.Errorf("interface=%v: error=%v, expected isRefused=%t", protocol, err, isRefused)
		}
	}
}
