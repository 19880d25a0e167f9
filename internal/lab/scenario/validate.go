package scenario

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Validate returns an error that names the first impossible field.
func (s *Scenario) Validate() error {
	if err := cmp.Or(
		checkRange("controllers", s.Controllers, model.MinControllers, model.MaxControllers),
		checkRange("max_faults", s.MaxFaults, 0, (s.Controllers-1)/2),
		validatePauseAllowance(s.PauseAllowanceMs),
		model.ValidateActionWait(ConvertMilliseconds(s.ActionWaitMs)),
		model.ValidateAcceptorTimeout(ConvertMilliseconds(*cmp.Or(s.AcceptorTimeoutMs, new(0.0)))),
		checkRange("zones", s.Zones, 1, s.Controllers),
		checkRange("the length of link_overrides", len(s.LinkOverrides), 0, model.MaxControllers),
		checkRange("slots", s.Slots, 1, MaxSlots),
		checkRange("simulator.clock_offset_ms", s.Simulator.ClockOffsetMs, 0, 1000),
		s.Simulator.validateHostDelays(),
		s.Simulator.validateProcessors(),
		checkRange("simulator.fsync_ms", s.Simulator.FsyncMs, 0, 1000),
		checkRange("simulator.recovery_slots", s.Simulator.RecoverySlots, 0, s.Slots),
		checkRange("simulator.second_source_lag_slots", s.Simulator.SecondSourceLagSlots, 0, MaxSlots),
		addPrefix("link.", s.Link.validate()),
		addPrefix("policy.", s.Policy.validate()),
	); err != nil {
		return err
	}
	err := cmp.Or(addPrefix("proposals.", s.Proposals.validate(s.Controllers)), addPrefix("feeders.", s.Feeders.validate(s)))
	err = cmp.Or(err, addPrefix("groups.", s.Groups.validate(s)))
	if s.TrunkKbitPerSecond != 0 {
		err = cmp.Or(err, checkRange("trunk_kbit_s", s.TrunkKbitPerSecond, 1, 1e8))
	}
	for index := range s.LinkOverrides {
		err = cmp.Or(err, addPrefix(fmt.Sprintf("link_overrides[%d].", index), s.LinkOverrides[index].validate(s)))
	}
	for index := range s.Faults {
		err = cmp.Or(err, addPrefix(fmt.Sprintf("faults[%d].", index), s.Faults[index].validate(s)))
	}
	if err = cmp.Or(err, s.validateChanges()); err != nil {
		return err
	}
	if err = new(s.GetCluster()).Validate(); err == nil {
		_, err = s.planChanges()
	}
	return err
}

// ValidateForRealRun rejects the feeders, groups and fault actions that only the simulator has.
func (s *Scenario) ValidateForRealRun() error {
	if s.Feeders != nil {
		return errors.New("the key feeders exists only in the simulator: use `gridpact sim`")
	}
	if s.Groups != nil {
		return errors.New("the key groups exists only in the simulator: use `gridpact sim`")
	}
	for index, fault := range s.Faults {
		if actionRules[fault.Action].isSimulatorOnly {
			return fmt.Errorf("faults[%d].action=%s exists only in the simulator: use `gridpact sim`", index, fault.Action)
		}
	}
	return nil
}

func checkRange[T int | float64](key string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s=%.12g, expected %.12g to %.12g", key, float64(value), float64(low), float64(high))
}

func checkOptionalRange[T int | float64](key string, value *T, low, high T) error {
	if value == nil {
		return nil
	}
	return checkRange(key, *value, low, high)
}

func validatePauseAllowance(milliseconds *float64) error {
	if milliseconds == nil {
		return nil
	}
	return model.ValidatePauseAllowance(ConvertMilliseconds(*milliseconds))
}

func addPrefix(prefix string, err error) error {
	if err == nil {
		return nil
	}
	return errors.New(prefix + err.Error())
}

func (s *Simulator) validateProcessors() error {
	if s.ControllersPerCore > 1 && s.CPUFactor == 0 {
		return fmt.Errorf("simulator.controllers_per_core=%d has no effect, expected simulator.cpu_factor above 0", s.ControllersPerCore)
	}
	return cmp.Or(checkRange("simulator.cpu_factor", s.CPUFactor, 0, maxCPUFactor),
		checkRange("simulator.controllers_per_core", s.ControllersPerCore, 0, 1000))
}
