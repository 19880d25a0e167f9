package model

import (
	"cmp"
	"time"
)

// DefaultPauseAllowance is also the maximum: a controller that pauses for longer loses its lease.
const DefaultPauseAllowance = 300 * time.Millisecond

// GetPauseAllowance returns how long named marks wait for a silent controller.
func (c *Cluster) GetPauseAllowance() time.Duration {
	return cmp.Or(c.PauseAllowance, DefaultPauseAllowance)
}

// SetPauseAllowance stores the default as 0, so that equal configurations have equal encodings.
// It does not check allowance; see ValidatePauseAllowance.
func (c *Cluster) SetPauseAllowance(allowance time.Duration) {
	if c.PauseAllowance = allowance; allowance == DefaultPauseAllowance {
		c.PauseAllowance = 0
	}
}

// ValidatePauseAllowance returns an error that names the configuration key if allowance is out of range.
func ValidatePauseAllowance(allowance time.Duration) error {
	return checkDuration("pause_allowance_ms", allowance, time.Millisecond, DefaultPauseAllowance)
}

// ValidateActionWait returns an error that names the configuration key if wait is out of range.
func ValidateActionWait(wait time.Duration) error {
	return checkDuration("action_wait_ms", wait, 0, DefaultPauseAllowance)
}
