package sweep

import (
	"strconv"

	"github.com/mistral-grid/gridpact/internal/lab/report"
)

func formatDecimal(value float64, decimals int) string {
	return strconv.FormatFloat(value, 'f', decimals, 64)
}

// formatLatency returns an empty cell for an event that never happened.
func formatLatency(latency report.Milliseconds) string {
	if !latency.IsFinite() {
		return ""
	}
	return formatDecimal(float64(latency), 1)
}
