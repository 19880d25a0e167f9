package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
)

// FuzzEngineSurvivesAuthenticMessagesDuringAChange is FuzzEngineSurvivesAuthenticMessages from any stage of a change of the members, and of the committee or not.
func FuzzEngineSurvivesAuthenticMessagesDuringAChange(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(drawInput(seed, 4000))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		actions := script{startCluster(t), input}
		changing := watchChanges(actions.cluster)
		// Injected messages can cause conflicts.
		changing.onEvent = nil
		removed := model.NodeID(actions.readInt(clusterSize))
		// A refused change leaves a cluster that is still worth the remaining input.
		_, _ = changing.submitChange(0, func(next *model.Cluster) {
			addMembers(1)(next)
			removeMembers(removed)(next)
			next.Committee = nil
		})
		actions.runFor(time.Duration(actions.readInt(100)) * 100 * time.Millisecond)
		for len(actions.input) > 0 {
			actions.tagTerms = terms.NewTable(actions.members[0].engine.GetConfiguration())
			actions.runAction()
		}
		actions.runFor(3 * time.Second)
	})
}
