package fieldbus

import (
	"fmt"
	"math"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Target is a range of points that masters write, with one type and consecutive addresses.
type Target uint8

// Targets.
const (
	TargetProposal Target = iota
	TargetOrder
	TargetRelease
	TargetReleaseAbsent
	TargetSiteInhibit
	TargetFeederInhibit
	TargetFeederLoad
	TargetFeederPosition
	TargetGroupRaise
	TargetCount
)

// ControlType determines the values that a target accepts.
type ControlType uint8

// Control types.
const (
	// ControlSetpoint takes kW that are not negative.
	ControlSetpoint ControlType = iota
	// ControlTrigger takes only 1.
	ControlTrigger
	// ControlSwitch takes 0 or 1.
	ControlSwitch
	// ControlMeasurement takes signed kW, or NaN for none.
	ControlMeasurement
	// ControlPosition takes a double-bit position: 0 intermediate, 1 open, 2 closed or 3 faulty.
	ControlPosition
)

// role is the permission that a target requires.
type role uint8

const (
	roleSource role = iota
	roleOperator
	roleGateway
)

// TargetLayout is one row of the table of controls. Each address is that of the target's index 0.
type TargetLayout struct {
	Type                     ControlType
	Size                     int
	IEC104Address, DNP3Index int
	role                     role
	name                     string
}

// A target that has a row here, its indexes in ListControls, and its effect in Station.StartOperation, is served by
// IEC 104 and DNP3.
var targetLayouts = [TargetCount]TargetLayout{
	TargetProposal:       {ControlSetpoint, 1, 2000, 0, roleSource, "proposal"},
	TargetOrder:          {ControlSetpoint, 1, 2001, 1, roleOperator, "order"},
	TargetRelease:        {ControlTrigger, 1, 2100, 0, roleOperator, "release"},
	TargetReleaseAbsent:  {ControlTrigger, 1, 2101, 1, roleOperator, "release --absent"},
	TargetSiteInhibit:    {ControlSwitch, 1, 5999, 1999, roleOperator, "inhibit of the site"},
	TargetFeederInhibit:  {ControlSwitch, model.MaxFeedersPerSite, 5000, 2000, roleOperator, "inhibit"},
	TargetFeederLoad:     {ControlMeasurement, model.MaxFeedersPerSite, 6000, 1000, roleGateway, "load"},
	TargetFeederPosition: {ControlPosition, model.MaxFeedersPerSite, 7000, 3000, roleGateway, "position"},
	TargetGroupRaise:     {ControlSetpoint, model.MaxGroupID + 1, 11000, 4000, roleSource, "raise"},
}

// GetLayout returns the target's row of the table.
func (t Target) GetLayout() TargetLayout { return targetLayouts[t] }

// ControlID identifies a point that masters write. For a target of feeders, Index is the feeder's point, and for a raise the group's ID.
type ControlID struct {
	Target Target
	Index  int
}

func (c ControlID) String() string {
	layout := c.Target.GetLayout()
	if layout.Size == 1 {
		return layout.name
	}
	if c.Target == TargetGroupRaise {
		return fmt.Sprintf("%s of group %d", layout.name, c.Index)
	}
	return fmt.Sprintf("%s of point %d", layout.name, c.Index)
}

// IsReading reports whether the control only carries equipment's report on a feeder.
func (c ControlID) IsReading() bool { return c.Target.GetLayout().role == roleGateway }

// Control is a point that masters write, with the value that they read back. That is NaN if there is none.
type Control struct {
	ControlID
	Value float64
}

// ListControls returns the controls that exist in s. Those of one target ascend by index.
func (s State) ListControls() []Control {
	controls := make([]Control, 0, int(TargetCount)+3*len(s.Feeders))
	addControl := func(target Target, index uint8, value float64, hasValue bool) {
		if !hasValue {
			value = math.NaN()
		}
		controls = append(controls, Control{ControlID{target, int(index)}, value})
	}
	addControl(TargetProposal, 0, float64(s.ProposalKilowatts), s.HasProposal)
	addControl(TargetOrder, 0, float64(s.OrderKilowatts), true)
	addControl(TargetRelease, 0, 0, true)
	addControl(TargetReleaseAbsent, 0, 0, true)
	if len(s.Feeders) > 0 {
		addControl(TargetSiteInhibit, 0, float64(newFlag(s.IsSiteInhibited, 0).Number), true)
	}
	for index := range s.Groups {
		id := s.Groups[index].ID
		addControl(TargetGroupRaise, uint8(id), float64(s.getLevelKilowatts(id)), s.HasOutput)
	}
	for _, feeder := range s.Feeders {
		reading := feeder.Reading
		addControl(TargetFeederInhibit, feeder.Point, float64(newFlag(feeder.IsInhibited, 0).Number), true)
		addControl(TargetFeederLoad, feeder.Point, float64(reading.Kilowatts), reading.HasKilowatts)
		addControl(
			TargetFeederPosition,
			feeder.Point,
			float64(reading.Breaker),
			reading.Breaker != model.BreakerUnknown,
		)
	}
	return controls
}

// HasControl reports whether id exists at a site with the feeders of list. It accepts any Index.
func (s *Station) HasControl(list backend.FeederList, id ControlID) bool {
	switch id.Target {
	case TargetGroupRaise:
		return id.Index >= 1 && id.Index <= model.MaxGroupID && s.controller.GetConfiguration().Cluster.GetGroup(model.GroupID(id.Index)) != nil
	case TargetSiteInhibit:
		return id.Index == 0 && len(list.Feeders) > 0
	case TargetFeederInhibit, TargetFeederLoad, TargetFeederPosition:
		return list.HasPoint(id.Index)
	default:
		return id.Index == 0
	}
}

// Operation is a control with a valid value. Only the field for the control's type is set.
type Operation struct {
	ControlID
	Kilowatts uint32
	IsOn      bool
	Reading   model.FeederReading
}

func (o Operation) String() string {
	if o.Target.GetLayout().Type == ControlSetpoint {
		return fmt.Sprintf("%v=%d kW", o.ControlID, o.Kilowatts)
	}
	return fmt.Sprintf("%v=%t", o.ControlID, o.IsOn)
}

// NewOperation validates value for every protocol. An error wraps ErrOutOfRange, and the result then has only id.
//
// It rounds kW, because a master that scales MW to kW produces values such as 1500.0001. It refuses a setpoint between
// 0 and 1 kW: a byte-swapped float is often that small, and as 0 kW it would restore load.
func NewOperation(id ControlID, value float64) (operation Operation, err error) {
	// NaN fails every comparison.
	var isValid bool
	var expected string
	switch id.Target.GetLayout().Type {
	case ControlSetpoint:
		isValid, expected = value == 0 ||
			value >= 1 && value <= math.MaxUint32, "0, or from 1 kW to the limit of its point"
		operation.Kilowatts = uint32(math.Round(value))
	case ControlTrigger:
		isValid, expected, operation.IsOn = value == 1, "1 (ON)", true
	case ControlSwitch:
		isValid, expected, operation.IsOn = value == 0 || value == 1, "0 or 1", value == 1
	case ControlMeasurement:
		isValid = math.IsNaN(value) || math.Abs(math.Round(value)) <= model.MaxMeasuredKilowatts
		expected, operation.Reading = measurementRange, newLoadReading(value)
	case ControlPosition:
		isValid, expected = value == 0 || value == 1 || value == 2 ||
			value == 3, "1 (open), 2 (closed), or 0 or 3 (unknown)"
		operation.Reading = newPositionReading(value)
	}
	if !isValid {
		return Operation{ControlID: id}, fmt.Errorf("%w: %v=%.10g, expected %s", ErrOutOfRange, id, value, expected)
	}
	operation.ControlID = id
	return operation, nil
}
