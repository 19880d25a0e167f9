package config

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

// Normalize returns the one form that all equivalent, valid configurations share: the committee is explicit, zones and link
// classes are in the order of first use, and a list or count that equals its default is empty or 0. Load and Decode return this form.
// The result shares slices with c.
func (c *Config) Normalize() *Config {
	normalized := *c
	cluster, policy := &normalized.Cluster, &normalized.Cluster.Policy
	cluster.Committee = slices.Clone(membership.GetCommittee(cluster))
	_, cluster.Zones = indexZones(c.Controllers)
	cluster.CommandSites = slices.Compact(slices.Sorted(slices.Values(cluster.CommandSites)))
	if normalized.LinkClasses, _ = c.indexLinks(); normalized.LinkClasses == nil {
		cluster.Links = nil
	}
	if policy.ConfirmationCount == 1 {
		policy.ConfirmationCount = 0
	}
	if len(policy.SheddableKilowatts) == 0 {
		policy.SheddableKilowatts = nil
	}
	if len(policy.ProposalCaps) == 0 || slices.Min(policy.ProposalCaps) == model.NoProposalCap {
		policy.ProposalCaps = nil
	}
	return &normalized
}

// BuildMemberCluster returns the cluster without its removed controllers, and so with other IDs. It omits the feeders, the groups and the command sites.
func (c *Config) BuildMemberCluster() model.Cluster {
	cluster, members := c.Cluster, c.Cluster.ListMembers()
	_, cluster.Zones = indexZones(selectMembers(c.Controllers, members))
	cluster.Removed, cluster.Committee, cluster.Substitutions = nil, nil, nil
	cluster.Links = selectMembers(cluster.Links, members)
	cluster.Policy.SheddableKilowatts, cluster.Policy.ProposalCaps = selectMembers(cluster.Policy.SheddableKilowatts, members), selectMembers(cluster.Policy.ProposalCaps, members)
	cluster.Policy.SiteSources = selectMembers(cluster.Policy.SiteSources, members)
	cluster.Policy.Feeders, cluster.Policy.Groups, cluster.CommandSites = nil, nil, nil
	cluster.Cells = renumberCells(cluster.Cells, members)
	for _, id := range c.Cluster.Committee {
		cluster.Committee = append(cluster.Committee, model.NodeID(slices.Index(members, id)))
	}
	return cluster
}

// ListMemberZoneNames returns the names of the zones of BuildMemberCluster, by zone index.
func (c *Config) ListMemberZoneNames() []string {
	names, _ := indexZones(selectMembers(c.Controllers, c.Cluster.ListMembers()))
	return names
}

// selectMembers takes a list that is empty or indexed by ID.
func selectMembers[Element any](list []Element, members []model.NodeID) (selected []Element) {
	for _, id := range members[:min(len(members), len(list))] {
		selected = append(selected, list[id])
	}
	return selected
}
