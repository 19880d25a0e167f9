package dashboard

import (
	"fmt"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/client"
)

// maxNamedLevels bounds the groups in one line of text.
const maxNamedLevels = 8

// DescribeLevels lists the first of levels. formatLoad takes kW.
func DescribeLevels(levels []client.GroupLevel, formatLoad func(int64) string) string {
	var parts []string
	for _, level := range levels[:min(len(levels), maxNamedLevels)] {
		parts = append(parts, level.Name+" "+formatLoad(level.Kilowatts))
	}
	if len(levels) > maxNamedLevels {
		parts = append(parts, fmt.Sprintf("and %d more", len(levels)-maxNamedLevels))
	}
	return strings.Join(parts, ", ")
}

// FormatInstant returns instant in location, with the offset.
func FormatInstant(instant time.Time, location *time.Location) string {
	return instant.In(location).Format("2006-01-02T15:04:05.99Z07:00")
}

// DescribeGroupOrder returns the amount and the period of order, with the times in location. formatLoad takes kW.
func DescribeGroupOrder(order client.GroupOrder, formatLoad func(int64) string, location *time.Location) string {
	text := formatLoad(*order.Kilowatts)
	if order.IsAll || order.Percent != nil {
		text = fmt.Sprintf("%v (%s)", order.Amount, text)
	}
	return text + " " + DescribePeriod(order.From, order.Until, location)
}

// DescribePeriod takes nil for a start that has passed, and for no end.
func DescribePeriod(from, until *time.Time, location *time.Location) (text string) {
	if from != nil {
		text = "from " + FormatInstant(*from, location) + " "
	}
	if until == nil {
		return text + "until a release"
	}
	return text + "until " + FormatInstant(*until, location)
}
