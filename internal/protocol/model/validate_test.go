package model

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

func newMixedCluster() Cluster {
	cluster := NewCluster(7, 1, 2)
	cluster.Links = slices.Repeat([]Link{cluster.Link}, 7)
	cluster.Links[6] = Link{RateKbitPerSecond: 32, Delay: MaxLinkDelay, Jitter: MaxLinkDelay, BudgetPerSlot: 16, OverheadBytes: MaxOverheadBytes}
	cluster.TrunkKbitPerSecond, cluster.Committee = 2000, []NodeID{4, 0, 1, 2, 3}
	cluster.Policy = Policy{
		ConfirmationCount: 2, MinHold: time.Minute, RestoreStepKilowatts: 1000, RestoreInterval: SlotDuration,
		SheddableKilowatts: []uint32{0, 0, 0, 0, 0, 0, 1}, ProposalCaps: []uint32{0, 0, 0, 0, 0, 1, NoProposalCap},
	}
	return cluster
}

func TestValidateAcceptsBoundaryValues(t *testing.T) {
	for _, cluster := range []Cluster{newMixedCluster(), NewCluster(MinControllers, 0, 1), NewCluster(MaxControllers, 4999, MaxControllers)} {
		if err := cluster.Validate(); err != nil {
			t.Errorf("controllers=%d: error=%v, expected none", cluster.GetSize(), err)
		}
	}
}

func TestValidateNamesTheKey(t *testing.T) {
	for expected, change := range map[string]func(*Cluster){
		"controllers=0":                                 func(c *Cluster) { c.Zones = nil },
		"highest zone index=7":                          func(c *Cluster) { c.Zones[0] = 7 },
		"link.loss_percent=NaN":                         func(c *Cluster) { c.Link.LossPercent = math.NaN() },
		"controllers[6].link.rate_kbit_s=31":            func(c *Cluster) { c.Links[6].RateKbitPerSecond-- },
		"controllers[6].link.delay_ms=100.000001":       func(c *Cluster) { c.Links[6].Delay++ },
		"controllers[6].link.budget_per_slot=15":        func(c *Cluster) { c.Links[6].BudgetPerSlot-- },
		"controllers[6].link.overhead_bytes=257":        func(c *Cluster) { c.Links[6].OverheadBytes++ },
		"link is set for 6 controllers":                 func(c *Cluster) { c.Links = c.Links[:6] },
		"trunk_kbit_s=-1":                               func(c *Cluster) { c.TrunkKbitPerSecond = -1 },
		"committee has 4 acceptors, expected 5":         func(c *Cluster) { c.Committee = c.Committee[:4] },
		"committee has id=7, expected 0 to 6":           func(c *Cluster) { c.Committee[0] = 7 },
		"committee has id=1 twice":                      func(c *Cluster) { c.Committee[0] = 1 },
		"policy.confirmation_count=-1":                  func(c *Cluster) { c.Policy.ConfirmationCount = -1 },
		"policy.confirmation_count=9, expected":         func(c *Cluster) { c.Policy.ConfirmationCount = 9 },
		"2 controllers have a proposal_cap_kw above 0":  func(c *Cluster) { c.Policy.ConfirmationCount = 3 },
		"policy.min_hold_ms=-1000":                      func(c *Cluster) { c.Policy.MinHold = -time.Second },
		"restore_interval_ms=0, expected both":          func(c *Cluster) { c.Policy.RestoreInterval = 0 },
		"restore_step_kw=0 and":                         func(c *Cluster) { c.Policy.RestoreStepKilowatts = 0 },
		"policy.restore_interval_ms=100, expected 250 ": func(c *Cluster) { c.Policy.RestoreInterval = 100 * time.Millisecond },
		"sheddable_kw=0 for every controller":           func(c *Cluster) { c.Policy.SheddableKilowatts[6] = 0 },
		"sheddable_kw is set for 1 controllers":         func(c *Cluster) { c.Policy.SheddableKilowatts = []uint32{1} },
		"proposal_cap_kw is set for 1 controllers":      func(c *Cluster) { c.Policy.ProposalCaps = []uint32{1} },
	} {
		cluster := newMixedCluster()
		change(&cluster)
		if err := cluster.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected one that contains %q", err, expected)
		}
	}
}
