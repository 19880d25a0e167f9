package model

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// Limits of the links and the policy.
const (
	MinRateKbitPerSecond = 32
	MaxRateKbitPerSecond = 100_000_000
	MaxLinkDelay         = 100 * time.Millisecond
	// MaxKilowatts bounds every configured load. The next value is reserved for NoProposalCap.
	MaxKilowatts = math.MaxUint32 - 1
	// NoProposalCap in Policy.ProposalCaps leaves a controller with the cluster's maximum setpoint.
	NoProposalCap = math.MaxUint32
	// MaxPolicyDuration bounds the durations of a Policy.
	MaxPolicyDuration = 24 * time.Hour
)

// checkRange also refuses NaN.
func checkRange[Number int | int64 | uint32 | float64](key string, value, low, high Number) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s=%.12g, expected %.12g to %.12g", key, float64(value), float64(low), float64(high))
}

// checkDuration is for a key in milliseconds.
func checkDuration(key string, value, low, high time.Duration) error {
	const unit = time.Millisecond
	return checkRange(key, float64(value)/float64(unit), float64(low)/float64(unit), float64(high)/float64(unit))
}

// Validate returns an error that starts with the configuration key of the first impossible parameter.
func (l Link) Validate() error {
	return cmp.Or(
		checkRange("rate_kbit_s", l.RateKbitPerSecond, MinRateKbitPerSecond, MaxRateKbitPerSecond),
		checkDuration("delay_ms", l.Delay, 0, MaxLinkDelay),
		checkDuration("jitter_ms", l.Jitter, 0, MaxLinkDelay),
		checkRange("loss_percent", l.LossPercent, 0, 100),
		checkRange("budget_per_slot", l.BudgetPerSlot, MinBudgetPerSlot, 1e6),
		checkRange("overhead_bytes", l.OverheadBytes, 0, MaxOverheadBytes),
		checkRange("cpu_factor", l.CPUFactor, 0, MaxCPUFactor),
	)
}

// Validate returns an error that names the first impossible parameter by its configuration key.
// Whether the links can carry the committee is a separate question; see membership.CheckCapacity.
func (c *Cluster) Validate() error {
	size, memberCount := c.GetSize(), c.CountMembers()
	if err := cmp.Or(
		c.validateRemoved(),
		checkRange("controllers", memberCount, MinControllers, MaxControllers-len(c.Removed)),
		checkRange("max_faults", c.MaxFaults, 0, (memberCount-1)/2),
		checkRange("depth", c.Depth, 1, MaxDepth),
		checkRange("max_excluded", c.MaxExcluded, 0, memberCount-1),
		ValidatePauseAllowance(c.GetPauseAllowance()),
		ValidateActionWait(c.ActionWait),
		checkRange("max_setpoint_kw", c.MaxSetpointKilowatts, 1, MaxKilowatts),
		checkRange("retention_slots", c.RetentionSlots, MinRetentionSlots, 1<<32),
	); err != nil {
		return err
	}
	return cmp.Or(
		checkRange("lowest zone index", slices.Min(c.Zones), 0, size-1),
		checkRange("highest zone index", slices.Max(c.Zones), 0, size-1),
		c.validateLinks(), c.validateCommittee(), c.validateSubstitutions(), c.validateCells(), c.validatePolicy(),
	)
}

func (c *Cluster) validateRemoved() error {
	for index, id := range c.Removed {
		if int(id) >= c.GetSize() || index > 0 && id <= c.Removed[index-1] {
			return fmt.Errorf("removed has id=%d, expected ascending ids from 0 to %d", id, c.GetSize()-1)
		}
		if loads := c.Policy.SheddableKilowatts; int(id) < len(loads) && loads[id] != 0 {
			return fmt.Errorf("controllers[%d].sheddable_kw=%d, expected 0 for a removed controller", id, loads[id])
		}
	}
	return nil
}

// checkPerControllerLength accepts an empty list, or one entry per controller.
func (c *Cluster) checkPerControllerLength(key string, length int) error {
	if length != 0 && length != c.GetSize() {
		return fmt.Errorf("%s is set for %d controllers, expected all %d or none", key, length, c.GetSize())
	}
	return nil
}

func (c *Cluster) validateLinks() error {
	if err := c.Link.Validate(); err != nil {
		return fmt.Errorf("link.%w", err)
	}
	for id, link := range c.Links {
		if err := link.Validate(); err != nil {
			return fmt.Errorf("controllers[%d].link.%w", id, err)
		}
	}
	if c.TrunkKbitPerSecond != 0 {
		if err := checkRange("trunk_kbit_s", c.TrunkKbitPerSecond, MinRateKbitPerSecond, MaxRateKbitPerSecond); err != nil {
			return fmt.Errorf("%w, or 0 without trunks", err)
		}
	}
	return c.checkPerControllerLength("link", len(c.Links))
}

func (c *Cluster) validateCommittee() error {
	if expected := GetCommitteeSize(c.CountMembers(), c.MaxFaults); len(c.Committee) != 0 && len(c.Committee) != expected {
		return fmt.Errorf("committee has %d acceptors, expected %d for %d controllers and max_faults=%d", len(c.Committee), expected, c.CountMembers(), c.MaxFaults)
	}
	isMember := make([]bool, c.GetSize())
	for _, id := range c.Committee {
		if int(id) >= len(isMember) {
			return fmt.Errorf("committee has id=%d, expected 0 to %d", id, len(isMember)-1)
		}
		if !c.IsMember(id) {
			return fmt.Errorf("committee has id=%d, expected a controller that is not removed", id)
		}
		if isMember[id] {
			return fmt.Errorf("committee has id=%d twice", id)
		}
		isMember[id] = true
	}
	return nil
}

func (c *Cluster) validatePolicy() error {
	policy := &c.Policy
	if err := cmp.Or(
		checkRange("policy.confirmation_count", policy.ConfirmationCount, 0, MaxConfirmationCount),
		checkDuration("policy.min_hold_ms", policy.MinHold, 0, MaxPolicyDuration),
		checkRange("policy.restore_step_kw", policy.RestoreStepKilowatts, 0, MaxKilowatts),
		c.checkPerControllerLength("sheddable_kw", len(policy.SheddableKilowatts)),
		c.checkPerControllerLength("proposal_cap_kw", len(policy.ProposalCaps)),
		policy.validateRestoreInterval(),
		checkDuration("policy.absent_hold_timeout_ms", policy.AbsentHoldTimeout, 0, MaxPolicyDuration),
		c.validateSources(),
		c.validateFeeders(),
		c.validateGroups(),
	); err != nil {
		return err
	}
	if len(policy.SheddableKilowatts) > 0 && slices.Max(policy.SheddableKilowatts) == 0 {
		return errors.New("sheddable_kw=0 for every controller, expected a positive load for at least one")
	}
	proposerCount := 0
	for id := range c.GetSize() {
		if c.GetProposalCap(NodeID(id)) > 0 {
			proposerCount++
		}
	}
	if required := max(policy.ConfirmationCount, 1); proposerCount < required {
		return fmt.Errorf("%d controllers have a proposal_cap_kw above 0, expected at least policy.confirmation_count=%d: no load could ever be shed", proposerCount, required)
	}
	return nil
}

func (p *Policy) validateRestoreInterval() error {
	if p.RestoreStepKilowatts == 0 && p.RestoreInterval == 0 {
		return nil
	}
	if p.RestoreStepKilowatts == 0 || p.RestoreInterval == 0 {
		return fmt.Errorf("policy.restore_step_kw=%d and policy.restore_interval_ms=%d, expected both or neither", p.RestoreStepKilowatts, p.RestoreInterval.Milliseconds())
	}
	return checkDuration("policy.restore_interval_ms", p.RestoreInterval, SlotDuration, MaxPolicyDuration)
}
