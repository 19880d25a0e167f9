package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// certifyInterleavedSubtrees returns the census after a raise of 1,000 sites, of which every tenth has a hold.
// Subtree i has the sites whose IDs are i modulo the length of order, and the subtrees arrive in that order.
func certifyInterleavedSubtrees(t *testing.T, order ...model.NodeID) Census {
	t.Helper()
	cluster, hold := new(model.NewCluster(1000, 1, 1)), bounds.Bound{Kilowatts: 600, Last: Forever}
	anchor := State{slot: encodingSlot, floor: 600, base: bounds.NewUniformTable(hold)}
	var merged Census
	for _, first := range order {
		var subtree Census
		for site := first; site < 1000; site += model.NodeID(len(order)) {
			statement := Statement{Site: site}
			if site%10 == 0 {
				statement.Holds, statement.Highest = hold, Request{Site: site, Kilowatts: 600, Last: Forever}
			}
			subtree.Merge(new(NewCensus(cluster, &anchor, &statement)))
		}
		parsed, _, ok := ParseCensus(subtree.Append(nil, encodingSlot), encodingSlot, 1000)
		testutil.RequireEqual(t, "ok", ok, true)
		merged.Merge(&parsed)
	}
	return CertifyCensus(cluster, &anchor, merged, nil, &Census{})
}

func TestCorrectionsFillTheCertificateInAnyOrderOfTheAcknowledgements(t *testing.T) {
	expected, actual := certifyInterleavedSubtrees(t, 0, 1, 2, 3, 4, 5, 6), certifyInterleavedSubtrees(t, 0, 2, 4, 6, 1, 3, 5)
	testutil.RequireEqual(t, "encoding", actual.Append(nil, encodingSlot), expected.Append(nil, encodingSlot))
	testutil.RequireEqual(t, "corrections of sites 129 and 131", []bool{actual.HasCorrection(129), actual.HasCorrection(131)}, []bool{true, false})
}
