package model

import (
	"cmp"
	"time"
)

// Policy is the agreed shedding policy. With the zero value, the output follows the highest proposal and the holds.
type Policy struct {
	// ConfirmationCount is k: the setpoint is the k-th highest proposal among distinct controllers. 0 means 1.
	ConfirmationCount int
	// MinHold is how long the output stays after an increase.
	MinHold time.Duration
	// If RestoreStepKilowatts is not 0, the output falls by at most that much in each RestoreInterval.
	RestoreStepKilowatts uint32
	RestoreInterval      time.Duration
	// RestoresOnlyOnRelease keeps the output from falling until an operator releases it.
	RestoresOnlyOnRelease bool
	// IsShadow shows 0 kW to equipment, while everything else runs and is recorded.
	IsShadow bool
	// SheddableKilowatts is empty, or holds the sheddable load of each controller.
	SheddableKilowatts []uint32
	// ProposalCaps is empty, or holds the highest proposal that each controller may make.
	ProposalCaps []uint32
	// IsOrderAdditive adds an operator's order to the automatic demand. Otherwise the higher of the two counts.
	IsOrderAdditive bool `json:",omitempty"`
	// AbsentHoldTimeout, unless it is 0, is the time without a positive request of a running site
	// after which the cluster applies CommandReleaseAbsent by itself.
	AbsentHoldTimeout time.Duration `json:",omitempty"`
	// SourceNames holds the cluster-wide source names. If it is empty, they are http, modbus and iec104.
	// Cluster.GetSourceNames adds dnp3.
	SourceNames []string `json:",omitempty"`
	// SiteSources holds the sources that each controller declares. If it is empty, each declares all.
	SiteSources []SourceSet `json:",omitempty"`
	// Feeders is empty in a cluster that sheds by shares.
	Feeders FeederTable `json:",omitempty"`
	// Groups holds the load groups, ascending by ID.
	Groups []Group `json:",omitempty"`
	// RotationPeriod, unless it is 0, is the time after which other feeders of the same priority replace a shed one.
	RotationPeriod time.Duration `json:",omitempty"`
	// BreakerTimeout is 0 for DefaultBreakerTimeout; see GetBreakerTimeout.
	BreakerTimeout time.Duration `json:",omitempty"`
}

// DefaultBreakerTimeout is the default of Policy.BreakerTimeout.
const DefaultBreakerTimeout = time.Second

// GetBreakerTimeout returns the time after a command to open from which other feeders replace an unconfirmed one.
func (p *Policy) GetBreakerTimeout() time.Duration {
	return cmp.Or(p.BreakerTimeout, DefaultBreakerTimeout)
}

// MaxConfirmationCount bounds Policy.ConfirmationCount, and so the size of an offer.
const MaxConfirmationCount = 8

// GetConfirmationCount returns the number of sites that must ask for a value.
func (c *Cluster) GetConfirmationCount() int { return max(c.Policy.ConfirmationCount, 1) }

// GetProposalCap returns the highest proposal that a controller may make. It is 0 unless id is a member.
func (c *Cluster) GetProposalCap(id NodeID) uint32 {
	if !c.IsMember(id) {
		return 0
	}
	if len(c.Policy.ProposalCaps) == 0 {
		return c.MaxSetpointKilowatts
	}
	return min(c.Policy.ProposalCaps[id], c.MaxSetpointKilowatts)
}
