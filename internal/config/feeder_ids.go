package config

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// GetFeederLabel returns the ID of the feeder at index of Cluster.Policy.Feeders as users write it.
func (c *Config) GetFeederLabel(index int) string { return c.getFeeder(index).getLabel() }

func (f namedFeeder) getLabel() string { return cmp.Or(f.label, f.GetID().FormatDefaultLabel()) }

// setLabel gives f the ID of label. The site and the point of f must be final.
func (f *namedFeeder) setLabel(label string) {
	id := model.ComputeFeederID(label)
	f.SetID(id)
	f.label = label
	if id.FormatDefaultLabel() != "" {
		f.label = ""
	}
}

func (c *Config) validateFeederLabels() error {
	if count := len(c.Cluster.Policy.Feeders); c.feederLabels != nil && len(c.feederLabels) != count {
		return fmt.Errorf("the feeder table has %d ids, expected %d", len(c.feederLabels), count)
	}
	return nil
}

// resolveFeederIDs returns the members' feeders of c. Each row without a stated ID continues the feeder of current that has
// its site and name, or else its site and point, unless another row continues that feeder or the site has several new
// names. Any other gets an unused ID.
func (c *Config) resolveFeederIDs(current *Config) []namedFeeder {
	if c.lacksFeederID == nil {
		return c.listFeeders()
	}
	var resolved, unresolved []namedFeeder
	usedIDs := map[model.FeederID]bool{}
	addFeeder := func(feeder namedFeeder, label string) {
		feeder.setLabel(label)
		resolved, usedIDs[feeder.GetID()] = append(resolved, feeder), true
	}
	for index, lacksID := range c.lacksFeederID {
		switch feeder := c.getFeeder(index); {
		case !c.Cluster.IsMember(feeder.Site):
		case lacksID:
			unresolved = append(unresolved, feeder)
		default:
			addFeeder(feeder, feeder.getLabel())
		}
	}
	continueFeeders := func(getKey func(namedFeeder) feederKey, isExcluded func(namedFeeder) bool) {
		labelsByKey := map[feederKey]string{}
		for _, feeder := range current.listFeeders() {
			if !usedIDs[feeder.GetID()] && !isExcluded(feeder) {
				labelsByKey[getKey(feeder)] = feeder.getLabel()
			}
		}
		var unmatched []namedFeeder
		for _, feeder := range unresolved {
			if label, found := labelsByKey[getKey(feeder)]; found {
				addFeeder(feeder, label)
			} else {
				unmatched = append(unmatched, feeder)
			}
		}
		unresolved = unmatched
	}
	continueFeeders(getNameKey, func(namedFeeder) bool { return false })
	// A feeder whose name is new at another site can have moved there, so its point must not keep its inhibit.
	// Among several new names of one site, a feeder can be any. In both cases its ID leaves the table, and the change is
	// refused if the feeder is inhibited.
	newNames, newNameCounts := map[string]bool{}, map[model.NodeID]int{}
	for _, feeder := range unresolved {
		newNames[foldLabel(feeder.name)] = true
		newNameCounts[feeder.Site]++
	}
	continueFeeders(getPointKey, func(feeder namedFeeder) bool {
		return newNames[foldLabel(feeder.name)] || newNameCounts[feeder.Site] > 1
	})
	// A new feeder must not take over the ID, and with it the inhibit, of one that this change drops.
	for _, feeder := range current.Cluster.Policy.Feeders {
		usedIDs[feeder.GetID()] = true
	}
	for _, feeder := range unresolved {
		addFeeder(feeder, findUnusedLabel(feeder.Feeder, usedIDs))
	}
	slices.SortFunc(resolved, func(a, b namedFeeder) int { return model.CompareFeeders(a.Feeder, b.Feeder) })
	return resolved
}

// feederKey identifies a feeder within one table, by its site and either its name or its point.
type feederKey struct {
	site  model.NodeID
	name  string
	point uint8
}

func getNameKey(f namedFeeder) feederKey  { return feederKey{site: f.Site, name: foldLabel(f.name)} }
func getPointKey(f namedFeeder) feederKey { return feederKey{site: f.Site, point: f.Point} }

// findUnusedLabel returns the default label for the site and point of feeder, with a suffix if its ID is in usedIDs.
func findUnusedLabel(feeder model.Feeder, usedIDs map[model.FeederID]bool) string {
	defaultLabel := model.GetDefaultFeederID(feeder.Site, feeder.Point).FormatDefaultLabel()
	label := defaultLabel
	for suffix := 2; usedIDs[model.ComputeFeederID(label)]; suffix++ {
		label = fmt.Sprintf("%s-%d", defaultLabel, suffix)
	}
	return label
}
