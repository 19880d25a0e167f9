package webpage

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestFormatting(t *testing.T) {
	for _, test := range [][2]string{
		{FormatNumber(999), "999"}, {FormatNumber(1000), "1,000"}, {FormatNumber(-100), "-100"}, {FormatNumber(-1234567), "-1,234,567"},
		{FormatCount(1, "slot"), "1 slot"}, {FormatCount(0, "slot"), "0 slots"},
		{FormatFraction(0.9989999), "99.899%"}, {FormatFraction(0.999), "99.9%"},
		{FormatDuration(300 * time.Millisecond), "300 ms"}, {FormatDuration(2040 * time.Millisecond), "2 s"}, {FormatDuration(10 * time.Minute), "10 min"},
		{FormatDuration(149 * time.Second), "2 min 29 s"}, {FormatDuration(125 * time.Minute), "2 h 5 min"},
		{FormatIDs([]model.NodeID{1, 2, 3, 7, 9, 10}, 3), "1–3, 7, 9–10"}, {FormatIDs([]model.NodeID{1, 2, 3, 7, 9, 10}, 1), "1–3 and 3 more"},
	} {
		if test[0] != test[1] {
			t.Errorf("text=%q, expected %q", test[0], test[1])
		}
	}
}
