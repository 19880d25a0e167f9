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

// listFeeders omits those of removed sites.
func (c *Config) listFeeders() []namedFeeder {
	feeders := make([]namedFeeder, 0, len(c.Cluster.Policy.Feeders))
	for index, feeder := range c.Cluster.Policy.Feeders {
		if c.Cluster.IsMember(feeder.Site) {
			feeders = append(feeders, namedFeeder{feeder, c.FeederNames[index]})
		}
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

// inheritFeeders keeps the whole table of current if c changes no member's feeder. A window then selects the same
// feeders after the removal of a site, so that needs no output of 0 kW. Any other change drops the removed sites' rows.
func (c *Config) inheritFeeders(current *Config) {
	feeders, isRemoved := c.listFeeders(), func(feeder namedFeeder) bool { return !c.Cluster.IsMember(feeder.Site) }
	if c.Cluster.GetMemberFeeders().SumSheddableKilowatts() > 0 && slices.Equal(feeders, slices.DeleteFunc(current.listFeeders(), isRemoved)) {
		c.Cluster.Policy.Feeders, c.FeederNames = current.Cluster.Policy.Feeders, current.FeederNames
	} else {
		c.setFeeders(feeders)
	}
}

// HasSameFeeders reports whether c and other have equal feeder tables, names included.
func (c *Config) HasSameFeeders(other *Config) bool {
	return slices.Equal(c.Cluster.Policy.Feeders, other.Cluster.Policy.Feeders) && slices.Equal(c.FeederNames, other.FeederNames)
}

// hasSameMemberFeeders is HasSameFeeders without the rows of removed sites.
func (c *Config) hasSameMemberFeeders(other *Config) bool {
	return slices.Equal(c.Cluster.Removed, other.Cluster.Removed) && c.HasSameFeeders(other) || slices.Equal(c.listFeeders(), other.listFeeders())
}

// copyWithoutFeeders returns a shallow copy of c that has no feeder table.
func (c *Config) copyWithoutFeeders() *Config {
	copied := *c
	copied.Cluster.Policy.Feeders, copied.FeederNames = nil, nil
	return &copied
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
	if before.hasSameMemberFeeders(after) {
		return nil
	}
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
			Key: fmt.Sprintf(feederKeyFormat, key.site, key.name), Site: owner.Controllers[key.site].Name,
			Old: formatFeeder(old), New: formatFeeder(updated),
		})
	}
	unmatched := make(map[feederKey]*model.Feeder, len(before.FeederNames))
	oldFeeders := before.listFeeders()
	for _, feeder := range oldFeeders {
		unmatched[feederKey{feeder.Site, feeder.name}] = &feeder.Feeder
	}
	for _, feeder := range after.listFeeders() {
		key := feederKey{feeder.Site, feeder.name}
		if old := unmatched[key]; old == nil || *old != feeder.Feeder {
			addChange(after, key, old, &feeder.Feeder)
		}
		delete(unmatched, key)
	}
	for _, feeder := range oldFeeders {
		if key := (feederKey{feeder.Site, feeder.name}); unmatched[key] != nil {
			addChange(before, key, &feeder.Feeder, nil)
		}
	}
	return changes
}
