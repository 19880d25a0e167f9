package usage

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const dayDuration = 24 * time.Hour

func getMidnight(year int, month time.Month, dayOfMonth int) time.Duration {
	return time.Duration(time.Date(year, month, dayOfMonth, 0, 0, 0, 0, time.UTC).UnixNano())
}

func newCounts(dayCount uint64) model.ByteCounts {
	return model.ByteCounts{Sent: 2 * dayCount, Received: 20 * dayCount}
}

func TestPeriodsFollowTheCalendarAcrossRestartsAndWrongClocks(t *testing.T) {
	var meter Meter
	end := getMidnight(2028, time.March, 31)
	for midnight := getMidnight(2027, time.January, 1); midnight <= end; midnight += dayDuration {
		for _, unixTime := range []time.Duration{midnight, getMidnight(1970, time.January, 2), getMidnight(2100, time.May, 1), midnight + dayDuration - 1} {
			meter.AddBytes(unixTime, model.ByteCounts{Sent: 1, Received: 10})
		}
		encoded, err := meter.Encode()
		testutil.RequireNoError(t, err)
		meter, err = DecodeMeter(encoded)
		testutil.RequireNoError(t, err)
	}
	testutil.RequireEqual(t, "usage on 31 March", meter.GetUsage(end), model.Usage{Today: newCounts(1), Yesterday: newCounts(1), ThisMonth: newCounts(31), LastMonth: newCounts(29)})
	testutil.RequireEqual(t, "usage on 1 April", meter.GetUsage(end+dayDuration), model.Usage{Yesterday: newCounts(1), LastMonth: newCounts(31)})
	testutil.RequireEqual(t, "day count", len(meter.days), maxDayCount)
}

func TestUnknownVersionIsRefused(t *testing.T) {
	if _, err := DecodeMeter([]byte(`{"version":2}`)); err == nil {
		t.Fatal("version 2 was accepted")
	}
}
