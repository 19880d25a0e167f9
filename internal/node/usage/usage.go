// Package usage sums a controller's traffic by calendar day, for comparison with the carrier's bill.
package usage

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	formatVersion = 1
	// maxDayCount covers two months, and leaves room for the dates of a wrong clock.
	maxDayCount = 100
	monthLayout = "2006-01"
)

type day struct {
	Date     string `json:"date"`
	Sent     uint64 `json:"sent_bytes"`
	Received uint64 `json:"received_bytes"`
}

// document is the stored form of a Meter.
type document struct {
	Version int   `json:"version"`
	Days    []day `json:"days"`
}

// Meter holds the traffic of recent days. The zero value is empty. It is not safe for concurrent use.
type Meter struct {
	// days is in order of last use, not of date, so that a wrong clock cannot evict the real days.
	days []day
}

// DecodeMeter reads the result of Encode. With an error, the meter is empty.
func DecodeMeter(encoded []byte) (Meter, error) {
	var stored document
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return Meter{}, err
	}
	if stored.Version != formatVersion {
		return Meter{}, fmt.Errorf("version=%d, expected %d", stored.Version, formatVersion)
	}
	return Meter{stored.Days}, nil
}

// Encode returns the meter as JSON.
func (m *Meter) Encode() ([]byte, error) { return json.Marshal(document{formatVersion, m.days}) }

// AddBytes adds counts to the day that contains unixTime.
func (m *Meter) AddBytes(unixTime time.Duration, counts model.ByteCounts) {
	current := day{Date: time.Unix(0, int64(unixTime)).UTC().Format(time.DateOnly)}
	if index := slices.IndexFunc(m.days, func(stored day) bool { return stored.Date == current.Date }); index >= 0 {
		current = m.days[index]
		m.days = slices.Delete(m.days, index, index+1)
	}
	current.Sent += counts.Sent
	current.Received += counts.Received
	m.days = append(slices.Delete(m.days, 0, max(0, len(m.days)+1-maxDayCount)), current)
}

// GetUsage returns the totals of the periods around unixTime.
func (m *Meter) GetUsage(unixTime time.Duration) model.Usage {
	now := time.Unix(0, int64(unixTime)).UTC()
	return model.Usage{
		Today:     m.sumDays(now.Format(time.DateOnly)),
		Yesterday: m.sumDays(now.AddDate(0, 0, -1).Format(time.DateOnly)),
		ThisMonth: m.sumDays(now.Format(monthLayout)),
		LastMonth: m.sumDays(now.AddDate(0, 0, -now.Day()).Format(monthLayout)),
	}
}

func (m *Meter) sumDays(datePrefix string) (sum model.ByteCounts) {
	for _, stored := range m.days {
		if strings.HasPrefix(stored.Date, datePrefix) {
			sum.Sent += stored.Sent
			sum.Received += stored.Received
		}
	}
	return sum
}
