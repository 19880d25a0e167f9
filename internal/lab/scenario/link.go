package scenario

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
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
}

// LinkOverride changes the links of some controllers for the whole run.
type LinkOverride struct {
	Target Target `yaml:"target,flow" required:"true"`
	Link   `yaml:",inline"`
}

// ListLinkProfiles returns the link of each controller, with the overrides applied in order.
func (s *Scenario) ListLinkProfiles() []linkmodel.Profile {
	profiles := make([]linkmodel.Profile, s.Controllers)
	base := s.getBaseProfile()
	for id := range profiles {
		profiles[id] = base
	}
	cluster := s.GetCluster()
	for index, override := range s.LinkOverrides {
		random := s.NewRandom(streamLinkOverride, index)
		var acceptors []model.NodeID
		if override.Target.Role != "" {
			committee := overlay.NewTopology(cluster).Committee
			for _, member := range random.Perm(len(committee)) {
				acceptors = append(acceptors, committee[member])
			}
		}
		for _, id := range override.Target.Select(random, cluster.Zones, acceptors, func(model.NodeID) bool { return false }) {
			override.updateProfile(&profiles[id])
		}
	}
	return profiles
}

func (s *Scenario) getBaseProfile() linkmodel.Profile {
	profile := linkmodel.Profile{Link: model.GetReferenceLink()}
	s.Link.updateProfile(&profile)
	return profile
}

func (l *Link) updateProfile(profile *linkmodel.Profile) {
	profile.RateKbitPerSecond = *cmp.Or(l.RateKbitPerSecond, &profile.RateKbitPerSecond)
	profile.LossPercent = *cmp.Or(l.LossPercent, &profile.LossPercent)
	profile.DuplicatePercent = *cmp.Or(l.DuplicatePercent, &profile.DuplicatePercent)
	profile.BudgetPerSlot = *cmp.Or(l.BudgetPerSlot, &profile.BudgetPerSlot)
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
	)
}

func (o *LinkOverride) validate(scenario *Scenario) error {
	if role := o.Target.Role; role == model.RoleCoordinator || role == model.RoleRelay {
		return fmt.Errorf("target.role=%s changes in every slot, but an override lasts the whole run: expected acceptor", role)
	}
	return cmp.Or(o.Target.validate(scenario), o.Link.validate())
}

// HasSlowLinks reports whether an override gives some link a lower rate, or more delay or jitter, than the configured link.
func (s *Scenario) HasSlowLinks() bool {
	base := s.getBaseProfile()
	return slices.ContainsFunc(s.ListLinkProfiles(), func(profile linkmodel.Profile) bool {
		return profile.RateKbitPerSecond < base.RateKbitPerSecond || profile.Delay > base.Delay || profile.Jitter > base.Jitter
	})
}
