package consensus

import "testing"

// Controllers that disagree on a threshold can split a slot, so a change of this table needs a new wire version.
func TestThresholdsMatchTheWireVersion(t *testing.T) {
	type thresholds struct{ committee, majority, slack, preparedSet int }
	for parameters, expected := range map[[2]int]thresholds{
		{3, 1}: {3, 2, 0, 3}, {4, 1}: {3, 2, 0, 3}, {5, 1}: {5, 3, 1, 3}, {100, 6}: {15, 8, 1, 3}, {100, 7}: {17, 9, 1, 5}, {1000, 30}: {67, 34, 3, 5},
	} {
		quorums := NewQuorums(parameters[0], parameters[1])
		if actual := (thresholds{quorums.CommitteeSize, quorums.Majority, quorums.GetSlack(), quorums.GetPreparedSetSize()}); actual != expected {
			t.Errorf("controllers=%d maxFaults=%d: thresholds=%+v, expected %+v", parameters[0], parameters[1], actual, expected)
		}
	}
}
