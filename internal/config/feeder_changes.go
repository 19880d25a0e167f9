package config

import (
	"fmt"
	"slices"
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

// MayInheritFeeders reports whether the change from previous to next can give the member site the breakers of a removed site, at once or
// with its first feeders: previous has the rows of a site that is removed in next, and site has no feeder in previous, or a new one in next.
// A feeder that only has another name or point is not new, unless the name is that of a removed row.
func MayInheritFeeders(site model.NodeID, previous, next *Config) bool {
	var removed []namedFeeder
	for _, id := range next.Cluster.Removed {
		removed = append(removed, previous.listSiteFeeders(id)...)
	}
	if !previous.Cluster.IsMember(site) || len(removed) == 0 {
		return false
	}
	return len(previous.listSiteFeeders(site)) == 0 || hasNewFeeder(site, previous, next, removed)
}

// MayInheritInGap is MayInheritFeeders for a site that lacks the epochs between previous and next, and has feeders in next.
// Each site that was removed in those epochs can also have got its rows in them.
func MayInheritInGap(site model.NodeID, previous, next *Config) bool {
	return previous.Cluster.IsMember(site) && len(next.Cluster.Removed) > len(previous.Cluster.Removed) && hasNewFeeder(site, previous, next, nil)
}

// hasNewFeeder reports whether site has more feeders in next, or one with a new name that is in removed or has a new point too.
func hasNewFeeder(site model.NodeID, previous, next *Config, removed []namedFeeder) bool {
	oldFeeders, newFeeders := previous.listSiteFeeders(site), next.listSiteFeeders(site)
	isInherited := func(feeder namedFeeder) bool {
		hasPoint := func(other namedFeeder) bool { return other.Point == feeder.Point }
		return !hasFeederName(oldFeeders, feeder.name) && (hasFeederName(removed, feeder.name) || !slices.ContainsFunc(oldFeeders, hasPoint))
	}
	return len(newFeeders) > len(oldFeeders) || slices.ContainsFunc(newFeeders, isInherited)
}

// FeederHistory holds configurations of one cluster, in any order and possibly with gaps.
type FeederHistory []*Config

// CheckLateMove reports whether the change from previous to next can give the member site a feeder of one of removedSites, whose rows
// are only in h: the site gets more feeders, or the name of such a row for the first time.
// isUnknown is set instead of isPossible if the site gets more feeders, and h has no configuration in which a removed site is a member.
func (h FeederHistory) CheckLateMove(site model.NodeID, previous, next *Config, removedSites []model.NodeID) (isPossible, isUnknown bool) {
	if len(removedSites) == 0 {
		return false, false
	}
	ownFeeders, newFeeders := previous.listSiteFeeders(site), next.listSiteFeeders(site)
	hasGrown := len(newFeeders) > len(ownFeeders)
	isOwn := func(feeder namedFeeder) bool { return hasFeederName(ownFeeders, feeder.name) }
	if newFeeders = slices.DeleteFunc(newFeeders, isOwn); len(newFeeders) == 0 {
		return false, false
	}
	for _, earlier := range h {
		if earlier.Epoch < previous.Epoch {
			ownFeeders = append(ownFeeders, earlier.listSiteFeeders(site)...)
		}
	}
	if len(ownFeeders) == 0 {
		return h.mayFirstFeedersBeMoved(site, next, removedSites), false
	}
	newFeeders = slices.DeleteFunc(newFeeders, isOwn)
	for _, id := range removedSites {
		wasMember := false
		for _, earlier := range h {
			rows := earlier.listSiteFeeders(id)
			if len(rows) > 0 && hasGrown || slices.ContainsFunc(rows, func(row namedFeeder) bool { return hasFeederName(newFeeders, row.name) }) {
				return true, false
			}
			wasMember = wasMember || earlier.Cluster.IsMember(id)
		}
		isUnknown = isUnknown || hasGrown && !wasMember
	}
	return false, isUnknown
}

// mayFirstFeedersBeMoved reports whether one of removedSites has had rows, and has been a member together with site, which gets its
// first feeders in next. It is false if MayInheritFeeders holds for an earlier change, because that inhibits the whole site.
func (h FeederHistory) mayFirstFeedersBeMoved(site model.NodeID, next *Config, removedSites []model.NodeID) bool {
	for _, earlier := range h {
		if slices.ContainsFunc(h, func(later *Config) bool {
			return later.Epoch == earlier.Epoch+1 && later.Epoch < next.Epoch && MayInheritFeeders(site, earlier, later)
		}) {
			return false
		}
	}
	return slices.ContainsFunc(removedSites, func(id model.NodeID) bool {
		return slices.ContainsFunc(h, func(earlier *Config) bool { return len(earlier.listSiteFeeders(id)) > 0 }) &&
			slices.ContainsFunc(h, func(earlier *Config) bool { return earlier.Cluster.IsMember(id) && earlier.Cluster.IsMember(site) })
	})
}

func hasFeederName(feeders []namedFeeder, name string) bool {
	return slices.ContainsFunc(feeders, func(feeder namedFeeder) bool { return foldLabel(feeder.name) == foldLabel(name) })
}

func (c *Config) listSiteFeeders(site model.NodeID) (feeders []namedFeeder) {
	start, end := c.Cluster.Policy.Feeders.FindSite(site)
	for index := start; index < end; index++ {
		feeders = append(feeders, c.getFeeder(index))
	}
	return feeders
}
