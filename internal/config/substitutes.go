package config

import (
	"fmt"
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

// In a cluster file, committee is the declared one. The key substitutes belongs to the cluster: it tells a controller
// without a stored configuration whom to ask, and a change ignores it.

// SubstitutesKey is the Key of a Change that begins, changes or ends the substitution of the acceptor Site.
const SubstitutesKey = "substitutes"

type substitutionDocument struct {
	Acceptor   model.NodeID `yaml:"acceptor"   required:"true"`
	Substitute model.NodeID `yaml:"substitute" required:"true"`
}

func (d *document) setCommittee(cluster *model.Cluster) {
	declared := *cluster
	declared.DropSubstitutions()
	d.Committee = membership.GetCommittee(&declared)
	d.AcceptorTimeoutMs = new(cluster.AcceptorTimeout.Milliseconds())
	for _, entry := range cluster.Substitutions {
		d.Substitutes = append(d.Substitutes, substitutionDocument(entry))
	}
}

func (d *document) listSubstitutions() (substitutions []model.Substitution) {
	for _, entry := range d.Substitutes {
		substitutions = append(substitutions, model.Substitution(entry))
	}
	return substitutions
}

func diffSubstitutes(before, after *Config) (changes []Change) {
	describeSubstitute := func(c *Config, acceptor model.NodeID) string {
		for _, entry := range c.Cluster.Substitutions {
			if entry.Acceptor == acceptor {
				return fmt.Sprintf("%d (%s)", entry.Substitute, c.Controllers[entry.Substitute].Name)
			}
		}
		return ""
	}
	names := map[model.NodeID]string{}
	for _, c := range []*Config{before, after} {
		for _, entry := range c.Cluster.Substitutions {
			names[entry.Acceptor] = c.Controllers[entry.Acceptor].Name
		}
	}
	for _, acceptor := range slices.Sorted(maps.Keys(names)) {
		old, updated := describeSubstitute(before, acceptor), describeSubstitute(after, acceptor)
		if old != updated {
			changes = append(changes, Change{Key: SubstitutesKey, Site: names[acceptor], Old: old, New: updated})
		}
	}
	return changes
}

// DiffEdits is Diff without the substitutes, which no operator chooses.
func DiffEdits(before, after *Config) []Change {
	return slices.DeleteFunc(Diff(before, after), func(change Change) bool { return change.Key == SubstitutesKey })
}
