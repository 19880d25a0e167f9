package launcher

import (
	"testing"
)

func TestApplyMachineLimits(t *testing.T) {
	for _, test := range []struct {
		cores, memory       float64
		expectedCount       int
		expectedDescription string
	}{{2048, 1000, 1000, ""}, {128, 500, 120, "cores"}, {128, 17.5, 17, "memory"}, {128, -4, 3, "memory"}} {
		count, description := applyMachineLimits([]machineLimit{{"cores", test.cores}, {"memory", test.memory}})
		if count != test.expectedCount || description != test.expectedDescription {
			t.Errorf("%+v: count=%d, description=%q", test, count, description)
		}
	}
}
