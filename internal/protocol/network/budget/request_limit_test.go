package budget

import (
	"slices"
	"testing"
)

func TestRequestsHalveWhileTheLinkIsOverloaded(t *testing.T) {
	governor := NewGovernor(128)
	var counts []int
	for _, wasOverloaded := range []bool{false, true, true, true, true, true, true, false, false} {
		governor.AdaptRequestLimit(wasOverloaded)
		governor.StartSlot(8)
		count := 0
		for governor.Admit(Probe) {
			count++
		}
		if counts = append(counts, count); !governor.Admit(Current) || !governor.Admit(Reply) {
			t.Fatalf("counts=%v: a duty or a reply was refused, expected a limit only on requests", counts)
		}
	}
	if expected := []int{40, 20, 10, 5, 2, 1, 1, 2, 3}; !slices.Equal(counts, expected) {
		t.Errorf("probes per slot=%v, expected %v", counts, expected)
	}
}
