package requests_test

import (
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// restartFromSummary restarts every controller from the converted state of summary.
func (g *grid) restartFromSummary(summary shedding.Summary) {
	g.runSlots(4)
	g.base.Value = model.Value{Output: shedding.ConvertState(g.base.Slot, model.Proposal{}, summary)}
	delete(g.anchors, g.base.Slot)
	g.restartCluster()
	g.requireOutput(10, summary.OutputKilowatts)
}

func (g *grid) withdrawAllSources(id model.NodeID) {
	for _, name := range g.cluster.GetSourceNames() {
		if g.cluster.GetSiteSources(id)&g.cluster.FindSource(name) == 0 {
			continue
		}
		g.requireNoError(g.controllers[id].WithdrawProposal(model.Source{DeclaredName: name}, g.slot))
	}
}

func (g *grid) requireExplanation(id model.NodeID, expected string) {
	g.t.Helper()
	if explanation := g.controllers[id].ExplainWrite(operator); !strings.Contains(explanation, expected) {
		g.t.Fatalf("explanation=%q, expected to contain %q", explanation, expected)
	}
}

func TestNoWriteEndsAMigratedHold(t *testing.T) {
	g := newGrid(t, 1, model.Policy{})
	g.restartFromSummary(shedding.Summary{
		OutputKilowatts: 900, FloorKilowatts: 900, HasUnknownHolds: true, ImplicitSources: model.MigratedSource,
	})
	g.withdrawAllSources(0)
	g.requireOutput(20, 900)
	g.requireExplanation(0, "from before the upgrade")

	g.changeCluster(func(next *model.Cluster) { next.Policy.SourceNames = []string{"modbus", "uvls"} })
	g.runSlots(1)
	g.withdrawAllSources(0)
	g.requireOutput(20, 900)

	g.writeRegister(0, 300)
	g.runSlots(4)
	g.submitCommand(0, releaseAbsentCommand)
	g.requireFall(300)

	// After the release, writes end an inherited bound again, although the bound was never 0.
	g.restartCluster()
	g.requireOutput(10, 300)
	g.withdrawAllSources(0)
	g.requireFall(0)
}

func TestExplanationOmitsAnUnlimitedBoundAndTheImplicitSource(t *testing.T) {
	g := newGrid(t, 3, model.Policy{ConfirmationCount: 2})
	g.restartFromSummary(shedding.Summary{
		HasUnknownHolds: true, OmitsHoldsAboveFloor: true, ImplicitSources: model.AllSources &^ model.DeclarableSources,
	})
	g.proposeLoad(0, 0, 100)
	g.runSlots(10)
	g.requireExplanation(0, "keeps its bound from before its restart until these sources write: modbus, iec104, dnp3. ")
	g.withdrawAllSources(0)
	g.requireExplanation(0, "keeps its bound from before its restart, because an unmapped client")
}
