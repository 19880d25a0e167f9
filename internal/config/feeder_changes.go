package config

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// feederKeyFormat gives the Key of a feeder's Change from its site and its name.
const feederKeyFormat = "controllers[%d].feeders.%q"

// feederFields is a feeder's value in a Change. It is zero for an absent feeder.
type feederFields struct{ point, nominalKilowatts, priority string }

func parseFeederFields(text string) (fields feederFields) {
	// An empty text leaves the fields zero.
	_, _ = fmt.Sscanf(strings.NewReplacer(",", "", "}", "").Replace(text), "{point: %s nominal_kw: %s priority: %s",
		&fields.point, &fields.nominalKilowatts, &fields.priority)
	return fields
}

// findFormerPoints returns the last point of each feeder that history, which is in the order of the epochs, has removed.
// The key of a site's map is the folded name.
func findFormerPoints(history []Change) map[model.NodeID]map[string]uint8 {
	points := map[model.NodeID]map[string]uint8{}
	for _, change := range history {
		var site model.NodeID
		var name string
		if change.New != "" {
			continue
		}
		_, keyError := fmt.Sscanf(change.Key, feederKeyFormat, &site, &name)
		point, pointError := strconv.ParseUint(parseFeederFields(change.Old).point, 10, 8)
		if keyError != nil || pointError != nil || point >= model.MaxFeedersPerSite {
			continue
		}
		if points[site] == nil {
			points[site] = map[string]uint8{}
		}
		points[site][foldLabel(name)] = uint8(point)
	}
	return points
}

// IsFeederChange reports whether change concerns one feeder.
func IsFeederChange(change Change) bool { return strings.Contains(change.Key, `].feeders."`) }

// EndsExemption reports whether earlier has made a feeder exempt, and later gives it a priority or removes it.
func EndsExemption(earlier, later Change) bool {
	isExempt := func(text string) bool { return parseFeederFields(text).priority == exemptKeyword }
	return earlier.Key == later.Key && !isExempt(earlier.Old) && isExempt(earlier.New) && isExempt(later.Old) && !isExempt(later.New)
}

// RevertsFeederChange reports whether later, a change of the same feeder, undoes any part of earlier. Any end of an
// exemption does, because a file from before it can also have another priority or name.
func RevertsFeederChange(earlier, later Change) bool {
	if earlier.New == "" {
		return later.Old == ""
	}
	replaced, set := parseFeederFields(earlier.Old), parseFeederFields(earlier.New)
	current, requested := parseFeederFields(later.Old), parseFeederFields(later.New)
	isReverted := func(replaced, set, current, requested string) bool {
		return replaced != set && current != requested && requested == replaced
	}
	return EndsExemption(earlier, later) ||
		isReverted(replaced.point, set.point, current.point, requested.point) ||
		isReverted(replaced.nominalKilowatts, set.nominalKilowatts, current.nominalKilowatts, requested.nominalKilowatts) ||
		isReverted(replaced.priority, set.priority, current.priority, requested.priority)
}
