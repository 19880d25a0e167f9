package roster

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

func TestFewFastLinksKeepTheRolesThatTheNarrowOnesCannotCarry(t *testing.T) {
	const narrow = 72
	for maxFaults, expected := range map[int]uint16{10: narrow, 27: 0} {
		cluster := model.NewCluster(72, maxFaults, 1)
		reports := &LinkReports{Committee: membership.GetCommittee(&cluster)}
		reports.Votes.Serialization.Faster.Count = 5
		if network, _ := draftLinks(&Roster{Network: Slowdown{Serialization: narrow}}, &cluster, reports); network.Serialization != expected {
			t.Errorf("max_faults=%d: serialization=%d, expected %d", maxFaults, network.Serialization, expected)
		}
	}
}
