package config

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Values of policy.order_mode.
const (
	OrderModeMax = "max"
	OrderModeAdd = "add"
)

// defaultSources holds the sources of a controller that declares none.
var defaultSources = new(model.Cluster).GetDeclaredSourceNames()

// ParseOrderMode returns model.Policy.IsOrderAdditive. An empty mode is OrderModeMax.
func ParseOrderMode(mode string) (isAdditive bool, err error) {
	if mode != "" && mode != OrderModeMax && mode != OrderModeAdd {
		return false, fmt.Errorf("policy.order_mode=%.64q, expected %s or %s", mode, OrderModeMax, OrderModeAdd)
	}
	return mode == OrderModeAdd, nil
}

func formatOrderMode(isAdditive bool) string {
	if isAdditive {
		return OrderModeAdd
	}
	return OrderModeMax
}

// ListSiteSources returns the source names that controller id declares. The result is never nil.
func ListSiteSources(cluster *model.Cluster, id model.NodeID) []string {
	return slices.DeleteFunc(slices.Clone(cluster.GetDeclaredSourceNames()), func(name string) bool {
		return cluster.GetDeclaredSiteSources(id)&cluster.FindSource(name) == 0
	})
}

// SetSiteSources declares getNames(id) at each member, or the default sources if that is nil. Equal declarations give
// an equal policy: the default names that are in use come first, and then the others in ascending order.
func SetSiteSources(cluster *model.Cluster, getNames func(model.NodeID) []string) error {
	namesByID, usedNames := make([][]string, cluster.GetSize()), []string(nil)
	for _, id := range cluster.ListMembers() {
		if namesByID[id] = getNames(id); namesByID[id] == nil {
			namesByID[id] = defaultSources
		}
		usedNames = slices.Compact(slices.SortedFunc(slices.Values(append(usedNames, namesByID[id]...)), compareSourceNames))
		if len(usedNames) > model.MaxSourceCount {
			return fmt.Errorf("controllers[%d].sources: the cluster has %d distinct source names, expected at most %d",
				id, len(usedNames), model.MaxSourceCount)
		}
	}
	policy := &cluster.Policy
	policy.SourceNames, policy.SiteSources = usedNames, nil
	if slices.Equal(usedNames, defaultSources) {
		policy.SourceNames = nil
	}
	sets, isUniform := make([]model.SourceSet, len(namesByID)), true
	for _, id := range cluster.ListMembers() {
		sets[id] = findSources(cluster, namesByID[id])
		isUniform = isUniform && sets[id] == findSources(cluster, cluster.GetDeclaredSourceNames())
	}
	if !isUniform {
		policy.SiteSources = sets
	}
	return nil
}

func findSources(cluster *model.Cluster, names []string) (set model.SourceSet) {
	for _, name := range names {
		set |= cluster.FindSource(name)
	}
	return set
}

func compareSourceNames(a, b string) int {
	// The index -1 of any other name is the highest unsigned value.
	getRank := func(name string) uint { return uint(slices.Index(defaultSources, name)) }
	return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(a, b))
}
