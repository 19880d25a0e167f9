package launcher

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestStepDownEndsAtFirstSizeThatBecomesLive(t *testing.T) {
	for name, test := range map[string]struct {
		capacity       int
		runError       error
		expectedCounts []int
		isNotLive      bool
	}{
		"enough capacity": {1000, nil, []int{1000}, false},
		"less capacity":   {200, nil, []int{1000, 500, 250, 120}, false},
		"another error":   {500, io.ErrClosedPipe, []int{1000, 500}, false},
		"no size works":   {0, nil, []int{1000, 500, 250, 120, 60, 30, 15, 7, 3}, true},
	} {
		t.Run(name, func(t *testing.T) {
			var counts []int
			var output strings.Builder
			err := RunSteppingDown(1000, &output, func(count int) error {
				if counts = append(counts, count); count > test.capacity {
					return errors.Join(&notLiveError{fencedCount: 1, totalCount: count})
				}
				return test.runError
			})
			testutil.RequireEqual(t, "sizes", counts, test.expectedCounts)
			testutil.RequireEqual(t, "notices", strings.Count(output.String(), "Stepping down to"), len(counts)-1)
			if _, isNotLive := errors.AsType[*notLiveError](err); isNotLive != test.isNotLive || !isNotLive && !errors.Is(err, test.runError) {
				t.Fatalf("error=%v, expected that of the last run", err)
			}
		})
	}
}
