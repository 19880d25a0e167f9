package scenario

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxChanges bounds the cluster files that the header of a history holds.
const maxChanges = 32

// Change is one edit of the cluster file, which an operator applies to the running cluster. A key that is not set keeps its value.
type Change struct {
	AtSlot int `yaml:"at_slot" required:"true"`
	// Origin is the controller that takes the change. If nil, it is drawn from the seed.
	Origin *int `yaml:"origin,omitempty"`
	// IsRival makes this an edit of the same file as the preceding change. If it wins, that change then overwrites it.
	IsRival bool `yaml:"rival,omitempty"`
	// AddedCount controllers join under the next free IDs. Their processes start in StartSlot or, if that is nil, in AtSlot.
	AddedCount int     `yaml:"add,omitempty"`
	StartSlot  *int    `yaml:"start_slot,omitempty"`
	Removed    *Target `yaml:"remove,omitempty"`
	// ReplacedAcceptors leave the committee, as far as other members can take their seats.
	ReplacedAcceptors    *Target        `yaml:"replace_acceptors,omitempty"`
	MaxFaults            *int           `yaml:"max_faults,omitempty"`
	MaxExcluded          *int           `yaml:"max_excluded,omitempty"`
	PauseAllowanceMs     *float64       `yaml:"pause_allowance_ms,omitempty"`
	ActionWaitMs         *float64       `yaml:"action_wait_ms,omitempty"`
	Zones                *int           `yaml:"zones,omitempty"`
	Depth                *int           `yaml:"depth,omitempty"`
	MaxSetpointKilowatts *int           `yaml:"max_setpoint_kw,omitempty"`
	ProposalCaps         []ProposalCap  `yaml:"proposal_caps,omitempty"`
	Links                []DeclaredLink `yaml:"links,omitempty"`
	// Policy replaces all keys of the policy.
	Policy *Policy `yaml:"policy,omitempty"`
	// ShufflesPriorities permutes the priorities of the feeders, which changes the merit order but no equipment.
	ShufflesPriorities bool          `yaml:"shuffle_priorities,omitempty"`
	Feeders            *FeederChange `yaml:"feeders,flow,omitempty"`
	// Groups replaces all declarations of load groups.
	Groups []Group `yaml:"groups,omitempty"`
}

// ProposalCap is the highest proposal that each target may make.
type ProposalCap struct {
	Target    Target `yaml:"target" required:"true"`
	Kilowatts int    `yaml:"cap_kw" required:"true"`
}

// DeclaredLink overwrites keys of each target's declared link. The real link stays.
type DeclaredLink struct {
	Target Target `yaml:"target" required:"true"`
	Link   `yaml:",inline"`
}

// countInitialMembers returns the number of controllers that no change adds.
func (s *Scenario) countInitialMembers() int {
	memberCount := s.Controllers
	for index := range s.Changes {
		memberCount -= s.Changes[index].AddedCount
	}
	return memberCount
}

// validateChanges checks each key by itself. planChanges checks the cluster files that result.
func (s *Scenario) validateChanges() error {
	err := checkRange("the length of changes", len(s.Changes), 0, maxChanges)
	if len(s.Changes) > 0 && s.Changes[0].IsRival {
		return errors.New("changes[0].rival=true, expected a preceding change with which it competes")
	}
	for index := range s.Changes {
		err = cmp.Or(err, addPrefix(fmt.Sprintf("changes[%d].", index), s.Changes[index].validate(s)))
	}
	return cmp.Or(err, checkRange("controllers without those that changes add", s.countInitialMembers(), max(model.MinControllers, 2*s.MaxFaults+1), s.Controllers))
}

func (c *Change) validate(scenario *Scenario) error {
	switch {
	case c.IsRival && (c.AddedCount != 0 || c.Removed != nil):
		return errors.New("rival=true allows neither add nor remove, because the competing change could not undo them")
	case c.Feeders != nil && (c.IsRival || scenario.Feeders == nil):
		return errors.New("feeders requires the scenario's key feeders, and excludes rival=true")
	case c.StartSlot != nil && c.AddedCount == 0:
		return fmt.Errorf("start_slot=%d applies only with add", *c.StartSlot)
	}
	err := cmp.Or(
		checkRange("at_slot", c.AtSlot, 0, MaxSlots),
		checkOptionalRange("origin", c.Origin, 0, scenario.Controllers-1),
		checkRange("add", c.AddedCount, 0, scenario.Controllers),
		checkOptionalRange("start_slot", c.StartSlot, 0, MaxSlots),
		checkOptionalRange("zones", c.Zones, 1, scenario.Controllers),
		checkOptionalRange("max_setpoint_kw", c.MaxSetpointKilowatts, 1, model.DefaultMaxSetpointKilowatts),
		addPrefix("remove: ", c.Removed.validateFixed(scenario)),
		addPrefix("replace_acceptors: ", c.ReplacedAcceptors.validateFixed(scenario)),
		addPrefix("feeders.", cmp.Or(c.Feeders, &FeederChange{}).validate()),
		addPrefix("groups", validateGroupList(c.Groups, scenario)),
		addPrefix("policy.", cmp.Or(c.Policy, &Policy{}).validate()),
	)
	for index, limit := range c.ProposalCaps {
		problem := cmp.Or(limit.Target.validateFixed(scenario), checkRange("cap_kw", limit.Kilowatts, 0, model.DefaultMaxSetpointKilowatts))
		err = cmp.Or(err, addPrefix(fmt.Sprintf("proposal_caps[%d].", index), problem))
	}
	for index, link := range c.Links {
		err = cmp.Or(err, addPrefix(fmt.Sprintf("links[%d].", index), cmp.Or(link.Target.validateFixed(scenario), link.validate())))
	}
	return err
}
