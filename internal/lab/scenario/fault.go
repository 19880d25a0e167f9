package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Action is the kind of a fault.
type Action string

// Actions of both real runs and the simulator.
const (
	ActionKill             Action = "kill"
	ActionPause            Action = "pause"
	ActionIsolate          Action = "isolate"
	ActionPartition        Action = "partition"
	ActionClockStep        Action = "clock_step"
	ActionSlowDisk         Action = "slow_disk"
	ActionCoordinatorChain Action = "coordinator_chain"
	// ActionLinkChange overwrites keys of each target's real link. The configuration stays.
	ActionLinkChange Action = "link_change"
	// ActionAddressChange gives each target with an edge link a new external address. The target stays healthy.
	ActionAddressChange Action = "address_change"
	// ActionShutdown sends SIGTERM. The restart follows the duration, or the exit if that is later.
	ActionShutdown Action = "shutdown"
)

// Actions of the simulator only.
const (
	// ActionPowerLoss is a kill that drops unsynced writes.
	ActionPowerLoss Action = "power_loss"
	// ActionTornWrite is a kill that keeps a random part of the unsynced writes.
	ActionTornWrite  Action = "torn_write"
	ActionBitFlip    Action = "bit_flip"
	ActionFsyncError Action = "fsync_error"
	ActionDiskFull   Action = "disk_full"
	ActionClockDrift Action = "clock_drift"
	ActionLossBurst  Action = "loss_burst"
	ActionReorder    Action = "reorder"
	// ActionWrongKey and ActionWrongConfig make each target sign and verify with another key or configuration.
	ActionWrongKey    Action = "wrong_key"
	ActionWrongConfig Action = "wrong_config"
	// ActionMaintenance takes each target out of service for the duration, as soon as it accepts that.
	ActionMaintenance Action = "maintenance"
	// ActionInhibit inhibits one feeder of each target, or the whole site.
	ActionInhibit Action = "inhibit"
	// ActionTrip and ActionStuckBreaker give one breaker of each target, or all, the equipment.Faults of that name.
	ActionTrip         Action = "trip"
	ActionStuckBreaker Action = "stuck_breaker"
	// ActionSilentGateway keeps each target's equipment from getting commands (in), from reporting (out), or both.
	ActionSilentGateway Action = "silent_gateway"
	// ActionLocalClose makes a crew close one open breaker of each target, or all, without an inhibit.
	ActionLocalClose Action = "local_close"
	// ActionBackup and ActionSnapshot copy each target's disk. Its next restart with
	// disk: old uses that copy. A controller recognizes a restored backup, but not a snapshot.
	ActionBackup   Action = "backup"
	ActionSnapshot Action = "snapshot"
	// ActionResume is the operator's command "resume".
	ActionResume Action = "resume"
)

// Actions that send an operator's command to each target, in both real runs and the simulator.
const (
	ActionRelease Action = "release"
	ActionOrder   Action = "order"
	ActionBlock   Action = "block"
	ActionUnblock Action = "unblock"
	// ActionReleaseAbsent is "release --absent".
	ActionReleaseAbsent Action = "release_absent"
)

var commandKinds = map[Action]model.CommandKind{
	ActionRelease: model.CommandRelease, ActionOrder: model.CommandOrder, ActionBlock: model.CommandBlock, ActionUnblock: model.CommandUnblock,
	ActionReleaseAbsent: model.CommandReleaseAbsent, ActionResume: model.CommandResume,
}

// Disk is the disk with which a killed controller restarts. The zero value means DiskKeep.
type Disk string

// Disks.
const (
	DiskKeep  Disk = "keep"
	DiskEmpty Disk = "empty"
	DiskOld   Disk = "old"
)

// Fault is one entry of the fault list.
type Fault struct {
	AtSlot   int               `yaml:"at_slot" required:"true"`
	OffsetMs Drawable[float64] `yaml:"offset_ms,omitempty"`
	Action   Action            `yaml:"action" required:"true"`
	Target   *Target           `yaml:"target,flow,omitempty"`
	// DurationMs is nil for a permanent fault.
	DurationMs     *float64            `yaml:"duration_ms,omitempty"`
	EverySlots     *int                `yaml:"every_slots,omitempty"`
	UntilSlot      *int                `yaml:"until_slot,omitempty"`
	Disk           Disk                `yaml:"disk,omitempty"`
	Direction      linkmodel.Direction `yaml:"direction,omitempty"`
	StepMs         float64             `yaml:"step_ms,omitempty"`
	FsyncMs        float64             `yaml:"fsync_ms,omitempty"`
	Count          int                 `yaml:"count,omitempty"`
	DriftPPM       float64             `yaml:"drift_ppm,omitempty"`
	LossPercent    float64             `yaml:"loss_percent,omitempty"`
	ReorderPercent float64             `yaml:"reorder_percent,omitempty"`
	ReorderMs      float64             `yaml:"reorder_ms,omitempty"`
	Link           Link                `yaml:"link,flow,omitempty"`
	// Site is the controller to block or unblock. SetpointKilowatts and SlotCount are those of an order.
	Site              *int `yaml:"site,omitempty"`
	SetpointKilowatts *int `yaml:"setpoint_kw,omitempty"`
	SlotCount         int  `yaml:"slot_count,omitempty"`
	// Point is nil for all feeders of a site. With ClosesBreakers, the crew closes the inhibited breakers.
	Point          *int `yaml:"point,omitempty"`
	ClosesBreakers bool `yaml:"close_breakers,omitempty"`
}

// IsCommand reports whether the action sends an operator's command.
func (a Action) IsCommand() bool { return commandKinds[a] != 0 }

// CopiesDisk reports whether the action only copies the disks of its targets.
func (a Action) CopiesDisk() bool { return a == ActionBackup || a == ActionSnapshot }

// RequiresFeeders reports whether the action concerns the feeders of its targets.
func (a Action) RequiresFeeders() bool {
	return slices.Contains([]Action{ActionInhibit, ActionTrip, ActionStuckBreaker, ActionSilentGateway, ActionLocalClose}, a)
}

// CoversPoint reports whether a fault of the equipment hits the feeder at point.
func (f *Fault) CoversPoint(point uint8) bool { return f.Point == nil || *f.Point == int(point) }

// GetCommand returns the command of a fault whose action IsCommand, without its source and slot.
func (f *Fault) GetCommand() model.Command {
	return model.Command{
		Kind: commandKinds[f.Action], Target: model.NodeID(*cmp.Or(f.Site, new(0))), Kilowatts: uint32(*cmp.Or(f.SetpointKilowatts, new(0))), SlotCount: int64(f.SlotCount),
	}
}

// BlocksSite reports whether any fault blocks the site.
func (s *Scenario) BlocksSite(id model.NodeID) bool {
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Action == ActionBlock && *fault.Site == int(id) })
}

// EndsProcess reports whether the action kills or stops its targets.
func (a Action) EndsProcess() bool {
	return a == ActionKill || a == ActionShutdown || a == ActionPowerLoss || a == ActionTornWrite || a == ActionCoordinatorChain
}

var actionRules = map[Action]struct {
	requiredKeys, optionalKeys []string
	isSimulatorOnly            bool
}{
	ActionKill:             {[]string{"target"}, []string{"disk"}, false},
	ActionShutdown:         {[]string{"target"}, nil, false},
	ActionMaintenance:      {[]string{"target"}, nil, true},
	ActionInhibit:          {[]string{"target"}, []string{"point", "close_breakers"}, true},
	ActionTrip:             {[]string{"target"}, []string{"point"}, true},
	ActionStuckBreaker:     {[]string{"target"}, []string{"point"}, true},
	ActionSilentGateway:    {[]string{"target"}, []string{"direction"}, true},
	ActionLocalClose:       {[]string{"target"}, []string{"point"}, true},
	ActionBackup:           {[]string{"target"}, nil, true},
	ActionSnapshot:         {[]string{"target"}, nil, true},
	ActionResume:           {[]string{"target"}, nil, true},
	ActionPause:            {[]string{"target"}, nil, false},
	ActionIsolate:          {[]string{"target"}, []string{"direction"}, false},
	ActionPartition:        {[]string{"target"}, []string{"direction"}, false},
	ActionClockStep:        {[]string{"target", "step_ms"}, nil, false},
	ActionSlowDisk:         {[]string{"target", "fsync_ms"}, nil, false},
	ActionCoordinatorChain: {[]string{"count"}, nil, false},
	ActionPowerLoss:        {[]string{"target"}, nil, true},
	ActionTornWrite:        {[]string{"target"}, nil, true},
	ActionBitFlip:          {[]string{"target"}, []string{"count"}, true},
	ActionFsyncError:       {[]string{"target"}, nil, true},
	ActionDiskFull:         {[]string{"target"}, nil, true},
	ActionClockDrift:       {[]string{"target", "drift_ppm"}, nil, true},
	ActionLossBurst:        {[]string{"target", "loss_percent"}, []string{"direction"}, true},
	ActionReorder:          {[]string{"target", "reorder_percent", "reorder_ms"}, nil, true},
	ActionWrongKey:         {[]string{"target"}, nil, true},
	ActionWrongConfig:      {[]string{"target"}, nil, true},
	ActionLinkChange:       {[]string{"target", "link"}, nil, false},
	ActionAddressChange:    {[]string{"target"}, nil, false},
	ActionRelease:          {[]string{"target"}, nil, false},
	ActionReleaseAbsent:    {[]string{"target"}, nil, false},
	ActionOrder:            {[]string{"target", "setpoint_kw"}, []string{"slot_count"}, false},
	ActionBlock:            {[]string{"target", "site"}, nil, false},
	ActionUnblock:          {[]string{"target", "site"}, nil, false},
}

// ListActions returns every action in alphabetical order.
func ListActions() []Action { return slices.Sorted(maps.Keys(actionRules)) }

const (
	maxFaultMilliseconds = 366 * 24 * 3600 * 1000.0
	maxStepMilliseconds  = 100 * maxFaultMilliseconds
	maxBitFlips          = 1000
)

func (f *Fault) validate(scenario *Scenario) error {
	if err := f.validateKeys(); err != nil {
		return err
	}
	switch {
	case !slices.Contains([]Disk{"", DiskKeep, DiskEmpty, DiskOld}, f.Disk):
		return fmt.Errorf("disk=%q, expected keep, empty or old", f.Disk)
	case !slices.Contains([]linkmodel.Direction{"", linkmodel.DirectionBoth, linkmodel.DirectionIn, linkmodel.DirectionOut}, f.Direction):
		return fmt.Errorf("direction=%q, expected both, in or out", f.Direction)
	case (f.Action.IsCommand() || f.Action == ActionLocalClose || f.Action.CopiesDisk()) && f.DurationMs != nil:
		return fmt.Errorf("duration_ms does not apply to action=%s", f.Action)
	case f.Action == ActionAddressChange && f.DurationMs != nil:
		return fmt.Errorf("duration_ms does not apply to action=%s: add a second change for the return", f.Action)
	case f.Action.RequiresFeeders() && scenario.Feeders == nil:
		return fmt.Errorf("action=%s requires the key feeders", f.Action)
	case f.UntilSlot != nil && f.EverySlots == nil:
		return fmt.Errorf("until_slot=%d applies only with every_slots", *f.UntilSlot)
	}
	maxCount := scenario.Controllers
	if f.Action == ActionBitFlip {
		maxCount = maxBitFlips
	}
	err := cmp.Or(
		checkRange("at_slot", f.AtSlot, 0, MaxSlots),
		checkRange("offset_ms", f.OffsetMs.Value, 0, 60_000),
		checkOptionalRange("duration_ms", f.DurationMs, 0, maxFaultMilliseconds),
		checkOptionalRange("every_slots", f.EverySlots, 1, MaxSlots),
		checkOptionalRange("until_slot", f.UntilSlot, f.AtSlot, MaxSlots),
		checkRange("step_ms", f.StepMs, -maxStepMilliseconds, maxStepMilliseconds),
		checkRange("fsync_ms", f.FsyncMs, 0, maxFaultMilliseconds),
		checkRange("count", f.Count, 0, maxCount),
		checkRange("drift_ppm", f.DriftPPM, -100_000, 100_000),
		checkRange("loss_percent", f.LossPercent, 0, 100),
		checkRange("reorder_percent", f.ReorderPercent, 0, 100),
		checkRange("reorder_ms", f.ReorderMs, 0, 60_000),
		checkOptionalRange("point", f.Point, 0, model.MaxFeedersPerSite-1),
		checkOptionalRange("site", f.Site, 0, scenario.Controllers-1),
		checkOptionalRange("setpoint_kw", f.SetpointKilowatts, 0, model.DefaultMaxSetpointKilowatts),
		checkRange("slot_count", f.SlotCount, 0, maxProposalSlotCount),
		addPrefix("link.", f.Link.validate()),
	)
	if err == nil && f.Target != nil {
		return f.Target.validate(scenario)
	}
	return err
}

// validateKeys checks that the fault has the keys of its action and no others.
func (f *Fault) validateKeys() error {
	rule, known := actionRules[f.Action]
	if !known {
		return fmt.Errorf("action=%q, expected one of %v", f.Action, ListActions())
	}
	for _, key := range []struct {
		name  string
		isSet bool
	}{
		{"target", f.Target != nil}, {"disk", f.Disk != ""}, {"direction", f.Direction != ""},
		{"step_ms", f.StepMs != 0}, {"fsync_ms", f.FsyncMs != 0}, {"count", f.Count != 0},
		{"drift_ppm", f.DriftPPM != 0}, {"loss_percent", f.LossPercent != 0},
		{"reorder_percent", f.ReorderPercent != 0}, {"reorder_ms", f.ReorderMs != 0}, {"link", f.Link != Link{}},
		{"site", f.Site != nil}, {"setpoint_kw", f.SetpointKilowatts != nil}, {"slot_count", f.SlotCount != 0},
		{"point", f.Point != nil}, {"close_breakers", f.ClosesBreakers},
	} {
		required := slices.Contains(rule.requiredKeys, key.name)
		if required && !key.isSet {
			return fmt.Errorf("%s is missing or 0, but action=%s requires it", key.name, f.Action)
		}
		if key.isSet && !required && !slices.Contains(rule.optionalKeys, key.name) {
			return fmt.Errorf("%s does not apply to action=%s", key.name, f.Action)
		}
	}
	return nil
}
