package usage

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestProjectionAddsTheRestOfTheMonthAtTheRecentRate(t *testing.T) {
	var estimator RateEstimator
	monotonic, used := time.Hour, model.ByteCounts{Sent: 1, Received: 2}
	measureTraffic := func(duration time.Duration, bytesPerSecond uint64) uint64 {
		for end := monotonic + duration; monotonic < end; monotonic += time.Second {
			estimator.AddBytes(monotonic, model.ByteCounts{Sent: 1, Received: bytesPerSecond - 1})
		}
		return estimator.ProjectMonth(getMidnight(2027, time.December, 22), used)
	}
	const remainingSeconds = 10 * 86_400
	testutil.RequireEqual(t, "projection after 30 s", measureTraffic(30*time.Second, 400), 0)
	testutil.RequireEqual(t, "projection after an hour", measureTraffic(time.Hour, 400), 3+400*remainingSeconds)
	measureTraffic(7*dayDuration, 400)
	if actual := measureTraffic(7*dayDuration, 100); actual < 100*remainingSeconds || actual > 101*remainingSeconds {
		t.Errorf("projection=%d a week after the rate fell, expected about %d", actual, 100*remainingSeconds)
	}
}
