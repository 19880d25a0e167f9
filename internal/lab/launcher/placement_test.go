package launcher

import (
	"net/netip"
	"slices"
	"testing"
)

func TestSplitControllers(t *testing.T) {
	for _, test := range []struct {
		hostSizes []int
		expected  []idRange
	}{
		{nil, []idRange{{0, 33}, {33, 33}, {66, 34}}},
		{[]int{30}, []idRange{{0, 30}, {30, 35}, {65, 35}}},
		{[]int{98, 1, 1}, []idRange{{0, 98}, {98, 1}, {99, 1}}},
		{[]int{99}, nil},
		{[]int{-1}, nil},
		{[]int{30, 30, 30}, nil},
		{[]int{30, 30, 40, 1}, nil},
	} {
		placement := Placement{Hosts: make([]netip.Addr, 3), HostSizes: test.hostSizes}
		if actual, err := placement.splitControllers(100); !slices.Equal(actual, test.expected) || (err != nil) != (test.expected == nil) {
			t.Errorf("hostSizes=%v: ranges=%v, error=%v, expected %v", test.hostSizes, actual, err, test.expected)
		}
	}
}
