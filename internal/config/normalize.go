package config

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Normalize returns the one form that all equivalent, valid configurations share: the committee is explicit, zones and link
// classes are in the order of first use, and a list or count that equals its default is empty or 0. Load and Decode return this form.
// The result shares slices with c.
func (c *Config) Normalize() *Config {
	normalized := *c
	cluster, policy := &normalized.Cluster, &normalized.Cluster.Policy
	cluster.Committee = slices.Clone(membership.GetCommittee(cluster))
	_, cluster.Zones = indexZones(c.Controllers)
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
