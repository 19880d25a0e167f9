package feederaudit

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Sample is the state of all sites at one time.
type Sample struct {
	At time.Duration
	// Policy is in force at the controller that has applied the newest slot.
	Policy *model.Policy
	// HasOutput is set if any controller has a valid output. ActionDelay is then that controller's.
	HasOutput   bool
	ActionDelay time.Duration
	// Applied holds the slots that have been applied since the previous sample, in ascending order.
	Applied []AppliedSlot
	// ReleaseSlot is the newest slot that has been decided with an output of 0.
	ReleaseSlot model.Slot
	// Totals are the newest that any controller reports.
	Totals model.FeederTotals
	// ResetAt is the last event that can make the cluster reset its register of inhibits, or 0.
	ResetAt time.Duration
	// Sites has the indexes of the IDs.
	Sites []Site
}

// AppliedSlot is what the cluster has decided for one slot.
type AppliedSlot struct {
	Slot            model.Slot
	OutputKilowatts int64
	Window          model.FeederWindow
}

// Site is the state of a controller, its gateway and its feeders.
type Site struct {
	SiteStatus
	// Feeders has the site's rows of Sample.Policy, in their order.
	Feeders []Feeder
}

// SiteStatus is the state of a controller and its gateway.
type SiteStatus struct {
	// IsRunning is set while the controller answers its gateway, and IsPresent while it is a live and armed member too.
	IsRunning, IsPresent, IsRemoved, HasGatewayOutage bool
	// LacksInhibits is set while the controller asks the operator to confirm a loss of its inhibits.
	// AwaitsInhibits is set while it has not read them from the cluster.
	LacksInhibits, AwaitsInhibits bool
	// StartedAt is the start of the last process. DiskLossAt is the last start
	// with a disk that can lack the site's last record of its feeders, or 0.
	StartedAt, DiskLossAt time.Duration
	// IsDiskLossHidden is set if that disk has looked current, like the snapshot of a virtual machine.
	IsDiskLossHidden bool
}

// Feeder is the equipment, with what its controller and its operator have done.
type Feeder struct {
	equipment.Feeder
	// ResponseTime is equipment.Gateway.GetResponseTime.
	ResponseTime time.Duration
	// Command is the one that the controller has offered since CommandAt.
	Command   model.FeederCommand
	CommandAt time.Duration
	// MayBeInhibited is set while the controller may withhold commands, because of an inhibit or its loss.
	MayBeInhibited bool
	// InhibitConfirmedAt is when the operator got the confirmation of an inhibit that still applies, or 0.
	InhibitConfirmedAt time.Duration
}
