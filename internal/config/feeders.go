package config

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const exemptKeyword = "exempt"

// namedFeeder joins an entry of Policy.Feeders with its entry of Config.FeederNames.
type namedFeeder struct {
	model.Feeder
	name string
}

func (c *Config) listFeeders() []namedFeeder {
	feeders := make([]namedFeeder, len(c.Cluster.Policy.Feeders))
	for index, feeder := range c.Cluster.Policy.Feeders {
		feeders[index] = namedFeeder{feeder, c.FeederNames[index]}
	}
	return feeders
}

// setFeeders sorts feeders, and replaces the table of c with new slices.
func (c *Config) setFeeders(feeders []namedFeeder) {
	slices.SortFunc(feeders, func(a, b namedFeeder) int { return model.CompareFeeders(a.Feeder, b.Feeder) })
	policy := &c.Cluster.Policy
	policy.Feeders, c.FeederNames = nil, nil
	for _, feeder := range feeders {
		policy.Feeders, c.FeederNames = append(policy.Feeders, feeder.Feeder), append(c.FeederNames, feeder.name)
	}
}

func (c *Config) dropFeedersOfRemovedSites() {
	isRemoved := func(feeder namedFeeder) bool { return !c.Cluster.IsMember(feeder.Site) }
	c.setFeeders(slices.DeleteFunc(c.listFeeders(), isRemoved))
}

func (c *Config) validateFeederNames() error {
	if count := len(c.Cluster.Policy.Feeders); len(c.FeederNames) != count {
		return fmt.Errorf("the feeder table has %d names, expected %d", len(c.FeederNames), count)
	}
	for _, name := range c.FeederNames {
		if err := validateLabel("feeder", name); err != nil {
			return err
		}
	}
	return nil
}

func formatPriority(priority uint8) string {
	if priority == model.PriorityExempt {
		return exemptKeyword
	}
	return strconv.Itoa(int(priority))
}

// formatFeederBlock returns the value of the cluster file's key feeders. It is one CSV text, because
// 100,000 YAML mappings, and their commas too, would exceed the limits of package strictyaml.
func (c *Config) formatFeederBlock() string {
	if len(c.FeederNames) == 0 {
		return ""
	}
	var text strings.Builder
	writer := csv.NewWriter(&text)
	writer.Comma = ';'
	// A write to a strings.Builder cannot fail.
	_ = writer.Write([]string{"site", "point", "feeder", "nominal_kw", "priority"})
	for _, feeder := range c.listFeeders() {
		_ = writer.Write([]string{
			strconv.Itoa(int(feeder.Site)), strconv.Itoa(int(feeder.Point)), feeder.name,
			strconv.Itoa(int(feeder.NominalKilowatts)), formatPriority(feeder.Priority),
		})
	}
	writer.Flush()
	return text.String()
}

// diffFeeders returns one change for each feeder that differs. A feeder is identified by its site and its name.
func diffFeeders(before, after *Config) (changes []Change) {
	type feederKey struct {
		site model.NodeID
		name string
	}
	formatFeeder := func(feeder *model.Feeder) string {
		if feeder == nil {
			return ""
		}
		return fmt.Sprintf("{point: %d, nominal_kw: %d, priority: %s}",
			feeder.Point, feeder.NominalKilowatts, formatPriority(feeder.Priority))
	}
	addChange := func(owner *Config, key feederKey, old, updated *model.Feeder) {
		changes = append(changes, Change{
			Key: fmt.Sprintf("controllers[%d].feeders.%q", key.site, key.name), Site: owner.Controllers[key.site].Name,
			Old: formatFeeder(old), New: formatFeeder(updated),
		})
	}
	unmatched := make(map[feederKey]*model.Feeder, len(before.FeederNames))
	for index, feeder := range before.Cluster.Policy.Feeders {
		unmatched[feederKey{feeder.Site, before.FeederNames[index]}] = &feeder
	}
	for index, feeder := range after.Cluster.Policy.Feeders {
		key := feederKey{feeder.Site, after.FeederNames[index]}
		if old := unmatched[key]; old == nil || *old != feeder {
			addChange(after, key, old, &feeder)
		}
		delete(unmatched, key)
	}
	for index, feeder := range before.Cluster.Policy.Feeders {
		if key := (feederKey{feeder.Site, before.FeederNames[index]}); unmatched[key] != nil {
			addChange(before, key, &feeder, nil)
		}
	}
	return changes
}
