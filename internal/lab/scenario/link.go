package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Link holds the link keys. A nil field keeps the value of the reference link,
// or, in an override, the value that the target had before.
type Link struct {
	RateKbitPerSecond *float64 `yaml:"rate_kbit_s,omitempty"`
	DelayMs           *float64 `yaml:"delay_ms,omitempty"`
	JitterMs          *float64 `yaml:"jitter_ms,omitempty"`
	LossPercent       *float64 `yaml:"loss_percent,omitempty"`
	DuplicatePercent  *float64 `yaml:"duplicate_percent,omitempty"`
	BudgetPerSlot     *int     `yaml:"budget_per_slot,omitempty"`
	OverheadBytes     *int     `yaml:"overhead_bytes,omitempty"`
	IsMetered         *bool    `yaml:"metered,omitempty"`
	CPUFactor         *float64 `yaml:"cpu_factor,omitempty"`
	IsEdge            *bool    `yaml:"edge,omitempty"`
	BurstMs           *float64 `yaml:"burst_ms,omitempty"`
	ZoneDelayMs       *float64 `yaml:"zone_delay_ms,omitempty"`
}

// LinkOverride changes the links of some controllers for the whole run.
type LinkOverride struct {
	Target Target `yaml:"target,flow" required:"true"`
	// IsDeclared makes the override part of the controllers' configuration. Otherwise they have to discover it.
	IsDeclared bool `yaml:"declared,omitempty"`
	Link       `yaml:",inline"`
}

// maxCPUFactor is the slowest processor that the simulator offers.
const maxCPUFactor = 1000

// DiscoveryTime is the time that the controllers get to discover undeclared overrides.
const DiscoveryTime = 10 * time.Second

// GetMeasurementDelay returns the extra time from the moment at which every controller is live to measured slot 0.
func (s *Scenario) GetMeasurementDelay() time.Duration {
	if slices.ContainsFunc(s.LinkOverrides, func(override LinkOverride) bool { return !override.IsDeclared }) {
		return DiscoveryTime
	}
	return 0
}

// ListLinkProfiles returns the real link of each controller, with all overrides applied in order.
func (s *Scenario) ListLinkProfiles() []linkmodel.Profile {
	cluster, declaredTargets := s.configureCluster()
	profiles := slices.Repeat([]linkmodel.Profile{s.getBaseProfile()}, s.Controllers)
	for id := 0; s.cluster != nil && id < len(profiles); id++ {
		profiles[id].Link = s.cluster.GetLink(model.NodeID(id))
	}
	for index, override := range s.LinkOverrides {
		targets := declaredTargets[index]
		if !override.IsDeclared {
			targets = s.selectOverrideTargets(index, &cluster)
		}
		for _, id := range targets {
			override.UpdateProfile(&profiles[id])
		}
	}
	return profiles
}

// declareLinks applies the declared overrides to cluster, and returns their targets by override index.
func (s *Scenario) declareLinks(cluster *model.Cluster) [][]model.NodeID {
	targets := make([][]model.NodeID, len(s.LinkOverrides))
	for index, override := range s.LinkOverrides {
		if !override.IsDeclared {
			continue
		}
		if cluster.Links == nil {
			cluster.Links = slices.Repeat([]model.Link{cluster.Link}, s.Controllers)
		}
		targets[index] = s.selectOverrideTargets(index, cluster)
		override.updateLinks(cluster.Links, targets[index])
	}
	return targets
}

// updateLinks overwrites the keys that are set in the links of the controllers ids.
func (l *Link) updateLinks(links []model.Link, ids []model.NodeID) {
	for _, id := range ids {
		profile := linkmodel.Profile{Link: links[id]}
		l.UpdateProfile(&profile)
		links[id] = profile.Link
	}
}

// selectOverrideTargets resolves the acceptor role with the initial committee of cluster.
func (s *Scenario) selectOverrideTargets(index int, cluster *model.Cluster) []model.NodeID {
	random, initial := s.NewRandom(streamLinkOverride, index), s.omitAddedControllers(*cluster)
	return s.LinkOverrides[index].Target.selectFixed(random, cluster.Zones, &initial, func(model.NodeID) bool { return false })
}

// GetCPUFactor returns the factor of the simulated processor of a site with profile, or 0 if its CPU time is free.
func (s *Scenario) GetCPUFactor(profile *linkmodel.Profile) float64 {
	if profile.CPUFactor != s.getBaseProfile().CPUFactor || s.Link.CPUFactor != nil {
		return profile.CPUFactor
	}
	return s.Simulator.CPUFactor
}

// getBaseProfile declares simulator.cpu_factor, unless that describes a test host whose cores are shared.
func (s *Scenario) getBaseProfile() linkmodel.Profile {
	profile := linkmodel.Profile{Link: model.GetReferenceLink()}
	if s.Simulator.ControllersPerCore <= 1 {
		profile.CPUFactor = min(s.Simulator.CPUFactor, model.MaxCPUFactor)
	}
	s.Link.UpdateProfile(&profile)
	return profile
}

// UpdateProfile overwrites the fields of profile whose keys are set.
func (l *Link) UpdateProfile(profile *linkmodel.Profile) {
	profile.RateKbitPerSecond = *cmp.Or(l.RateKbitPerSecond, &profile.RateKbitPerSecond)
	profile.LossPercent = *cmp.Or(l.LossPercent, &profile.LossPercent)
	profile.DuplicatePercent = *cmp.Or(l.DuplicatePercent, &profile.DuplicatePercent)
	profile.BudgetPerSlot = *cmp.Or(l.BudgetPerSlot, &profile.BudgetPerSlot)
	profile.OverheadBytes = *cmp.Or(l.OverheadBytes, &profile.OverheadBytes)
	profile.IsMetered = *cmp.Or(l.IsMetered, &profile.IsMetered)
	profile.CPUFactor = *cmp.Or(l.CPUFactor, &profile.CPUFactor)
	profile.IsEdge = *cmp.Or(l.IsEdge, &profile.IsEdge)
	if l.BurstMs != nil {
		profile.Burst = ConvertMilliseconds(*l.BurstMs)
	}
	if l.ZoneDelayMs != nil {
		profile.ZoneDelay = ConvertMilliseconds(*l.ZoneDelayMs)
	}
	if l.DelayMs != nil {
		profile.Delay = ConvertMilliseconds(*l.DelayMs)
	}
	if l.JitterMs != nil {
		profile.Jitter = ConvertMilliseconds(*l.JitterMs)
	}
}

// validate applies the limits of an emulated link. model.Cluster has narrower ones for the configured link.
func (l *Link) validate() error {
	return cmp.Or(
		checkOptionalRange("rate_kbit_s", l.RateKbitPerSecond, 1, 1e8),
		checkOptionalRange("delay_ms", l.DelayMs, 0, 10_000),
		checkOptionalRange("jitter_ms", l.JitterMs, 0, 10_000),
		checkOptionalRange("loss_percent", l.LossPercent, 0, 100),
		checkOptionalRange("duplicate_percent", l.DuplicatePercent, 0, 100),
		checkOptionalRange("budget_per_slot", l.BudgetPerSlot, 1, 1e6),
		checkOptionalRange("overhead_bytes", l.OverheadBytes, 0, model.MaxOverheadBytes),
		checkOptionalRange("cpu_factor", l.CPUFactor, 0, maxCPUFactor),
		checkOptionalRange("burst_ms", l.BurstMs, 0, 60_000),
		checkOptionalRange("zone_delay_ms", l.ZoneDelayMs, 0, 10_000),
	)
}

func (o *LinkOverride) validate(scenario *Scenario) error {
	return cmp.Or(o.Target.validateFixed(scenario), o.Link.validate())
}

// HasSlowLinks reports whether some link starts with a lower rate or budget, or more delay, jitter or overhead, than a cluster file declares for it.
func (s *Scenario) HasSlowLinks() bool {
	profiles := s.ListLinkProfiles()
	return slices.ContainsFunc(s.ListClusterFiles(), func(cluster model.Cluster) bool {
		return slices.ContainsFunc(cluster.ListMembers(), func(id model.NodeID) bool {
			profile, declared := &profiles[id], cluster.GetLink(id)
			return profile.RateKbitPerSecond < declared.RateKbitPerSecond || profile.Delay > declared.Delay || profile.Jitter > declared.Jitter ||
				profile.OverheadBytes > declared.OverheadBytes || profile.BudgetPerSlot < declared.BudgetPerSlot || profile.ZoneDelay > 0 ||
				profile.CPUFactor > declared.CPUFactor
		})
	})
}
