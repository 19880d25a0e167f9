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
	// label is the entry of Config.feederLabels.
	label string
}

func (c *Config) getFeeder(index int) namedFeeder {
	feeder := namedFeeder{Feeder: c.Cluster.Policy.Feeders[index], name: c.FeederNames[index]}
	if c.feederLabels != nil {
		feeder.label = c.feederLabels[index]
	}
	return feeder
}

// listFeeders omits those of removed sites.
func (c *Config) listFeeders() []namedFeeder {
	feeders := make([]namedFeeder, 0, len(c.Cluster.Policy.Feeders))
	for index, feeder := range c.Cluster.Policy.Feeders {
		if c.Cluster.IsMember(feeder.Site) {
			feeders = append(feeders, c.getFeeder(index))
		}
	}
	return feeders
}

// setFeeders sorts feeders, and replaces the table of c with new slices.
func (c *Config) setFeeders(feeders []namedFeeder) {
	slices.SortFunc(feeders, func(a, b namedFeeder) int { return model.CompareFeeders(a.Feeder, b.Feeder) })
	policy := &c.Cluster.Policy
	policy.Feeders, c.FeederNames, c.feederLabels, c.lacksFeederID = nil, nil, nil, nil
	hasLabels := slices.ContainsFunc(feeders, func(feeder namedFeeder) bool { return feeder.label != "" })
	for _, feeder := range feeders {
		policy.Feeders, c.FeederNames = append(policy.Feeders, feeder.Feeder), append(c.FeederNames, feeder.name)
		if hasLabels {
			c.feederLabels = append(c.feederLabels, feeder.label)
		}
	}
}

// inheritFeeders keeps the whole table of current if c changes no member's feeder. A window then selects the same
// feeders after the removal of a site, so that needs no output of 0 kW. Any other change drops the removed sites' rows.
func (c *Config) inheritFeeders(current *Config) {
	feeders, isRemoved := c.resolveFeederIDs(current), func(feeder namedFeeder) bool { return !c.Cluster.IsMember(feeder.Site) }
	if c.Cluster.GetMemberFeeders().SumSheddableKilowatts() > 0 && slices.Equal(feeders, slices.DeleteFunc(current.listFeeders(), isRemoved)) {
		c.Cluster.Policy.Feeders, c.FeederNames = current.Cluster.Policy.Feeders, current.FeederNames
		c.feederLabels, c.lacksFeederID = current.feederLabels, nil
	} else {
		c.setFeeders(feeders)
	}
}

// HasSameFeeders reports whether c and other have equal feeder tables, names included.
func (c *Config) HasSameFeeders(other *Config) bool {
	return slices.Equal(c.Cluster.Policy.Feeders, other.Cluster.Policy.Feeders) && slices.Equal(c.FeederNames, other.FeederNames) &&
		slices.Equal(c.feederLabels, other.feederLabels)
}

// hasSameMemberFeeders is HasSameFeeders without the rows of removed sites.
func (c *Config) hasSameMemberFeeders(other *Config) bool {
	return slices.Equal(c.Cluster.Removed, other.Cluster.Removed) && c.HasSameFeeders(other) || slices.Equal(c.listFeeders(), other.listFeeders())
}

// copyWithoutFeeders returns a shallow copy of c that has no feeder table.
func (c *Config) copyWithoutFeeders() *Config {
	copied := *c
	copied.setFeeders(nil)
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
	feeders, header := c.listFeeders(), []string{"site", "point", "feeder", "nominal_kw", "priority"}
	if c.statesDefaultFeederIDs || slices.ContainsFunc(feeders, func(feeder namedFeeder) bool { return feeder.CustomID != 0 }) {
		header = append(header, "id")
	}
	// A write to a strings.Builder cannot fail.
	_ = writer.Write(header)
	for _, feeder := range feeders {
		fields := []string{
			strconv.Itoa(int(feeder.Site)), strconv.Itoa(int(feeder.Point)), feeder.name,
			strconv.Itoa(int(feeder.NominalKilowatts)), formatPriority(feeder.Priority), feeder.getLabel(),
		}
		_ = writer.Write(fields[:len(header)])
	}
	writer.Flush()
	return text.String()
}

// diffFeeders returns one change for each feeder that differs. A feeder is identified by its site and its name.
func diffFeeders(before, after *Config) (changes []Change) {
	if before.hasSameMemberFeeders(after) {
		return nil
	}
	formatFeeder := func(feeder *namedFeeder) string {
		if feeder == nil {
			return ""
		}
		fields := fmt.Sprintf("point: %d, nominal_kw: %d, priority: %s",
			feeder.Point, feeder.NominalKilowatts, formatPriority(feeder.Priority))
		if feeder.CustomID != 0 {
			fields += fmt.Sprintf(", id: %q", feeder.getLabel())
		}
		return "{" + fields + "}"
	}
	addChange := func(owner *Config, key feederKey, old, updated *namedFeeder) {
		changes = append(changes, Change{
			Key: fmt.Sprintf(feederKeyFormat, key.site, key.name), Site: owner.Controllers[key.site].Name,
			Old: formatFeeder(old), New: formatFeeder(updated),
		})
	}
	unmatched := make(map[feederKey]*namedFeeder, len(before.FeederNames))
	oldFeeders := before.listFeeders()
	for _, feeder := range oldFeeders {
		unmatched[feederKey{site: feeder.Site, name: feeder.name}] = &feeder
	}
	for _, feeder := range after.listFeeders() {
		key := feederKey{site: feeder.Site, name: feeder.name}
		if old := unmatched[key]; old == nil || *old != feeder {
			addChange(after, key, old, &feeder)
		}
		delete(unmatched, key)
	}
	for _, feeder := range oldFeeders {
		if key := (feederKey{site: feeder.Site, name: feeder.name}); unmatched[key] != nil {
			addChange(before, key, &feeder, nil)
		}
	}
	return changes
}
