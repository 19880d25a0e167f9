package scenario

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Policy holds the keys of the shedding policy. See model.Policy.
type Policy struct {
	ConfirmationCount        int     `yaml:"confirmation_count,omitempty"`
	MinHoldSeconds           float64 `yaml:"min_hold_s,omitempty"`
	RestoreStepKilowatts     int     `yaml:"restore_step_kw,omitempty"`
	RestoreIntervalSeconds   float64 `yaml:"restore_interval_s,omitempty"`
	RestoresOnlyOnRelease    bool    `yaml:"restore_only_on_release,omitempty"`
	OrderMode                string  `yaml:"order_mode,omitempty"`
	AbsentHoldTimeoutSeconds float64 `yaml:"absent_hold_timeout_s,omitempty"`
}

func (p *Policy) convertToModel() model.Policy {
	return model.Policy{
		ConfirmationCount: p.ConfirmationCount, MinHold: ConvertMilliseconds(1000 * p.MinHoldSeconds),
		RestoreStepKilowatts: uint32(p.RestoreStepKilowatts), RestoreInterval: ConvertMilliseconds(1000 * p.RestoreIntervalSeconds),
		RestoresOnlyOnRelease: p.RestoresOnlyOnRelease, IsOrderAdditive: p.OrderMode == config.OrderModeAdd,
		AbsentHoldTimeout: ConvertMilliseconds(1000 * p.AbsentHoldTimeoutSeconds),
	}
}

// validate checks that the values fit their types. model.Cluster checks their combination.
func (p *Policy) validate() error {
	if !slices.Contains([]string{"", config.OrderModeMax, config.OrderModeAdd}, p.OrderMode) {
		return fmt.Errorf("order_mode=%.64q, expected %s or %s", p.OrderMode, config.OrderModeMax, config.OrderModeAdd)
	}
	return cmp.Or(
		checkRange("absent_hold_timeout_s", p.AbsentHoldTimeoutSeconds, 0, model.MaxPolicyDuration.Seconds()),
		checkRange("confirmation_count", p.ConfirmationCount, 0, model.MaxConfirmationCount),
		checkRange("min_hold_s", p.MinHoldSeconds, 0, model.MaxPolicyDuration.Seconds()),
		checkRange("restore_step_kw", p.RestoreStepKilowatts, 0, model.DefaultMaxSetpointKilowatts),
		checkRange("restore_interval_s", p.RestoreIntervalSeconds, 0, model.MaxPolicyDuration.Seconds()),
	)
}
