package iec104

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/inbound"
)

// typeIDsByControlType holds the type identifications that a control accepts, without and with a time tag.
var typeIDsByControlType = map[fieldbus.ControlType][]asdu.TypeID{
	fieldbus.ControlSetpoint:    {asdu.C_SE_NC_1, asdu.C_SE_TC_1},
	fieldbus.ControlMeasurement: {asdu.C_SE_NC_1, asdu.C_SE_TC_1},
	fieldbus.ControlTrigger:     {asdu.C_SC_NA_1, asdu.C_SC_TA_1},
	fieldbus.ControlSwitch:      {asdu.C_SC_NA_1, asdu.C_SC_TA_1},
	fieldbus.ControlPosition:    {asdu.C_DC_NA_1, asdu.C_DC_TA_1},
}

// findControl returns the cause of a rejection, or 0 if the site has a control with the type and the address of
// request's only object.
func (s *session) findControl(ctx context.Context, request *asdu.ASDU) (fieldbus.ControlID, asdu.Cause) {
	list, _ := s.station.ListFeeders(ctx) // An error means that the controller is stopping, which ends the connection.
	if len(list.Feeders) == 0 && slices.Contains(typeIDsByControlType[fieldbus.ControlPosition], request.Type) {
		return fieldbus.ControlID{}, asdu.CauseUnknownType
	}
	for target := range fieldbus.TargetCount {
		layout := target.GetLayout()
		id := fieldbus.ControlID{Target: target, Index: int(request.First().Address()) - layout.IEC104Address}
		if slices.Contains(typeIDsByControlType[layout.Type], request.Type) && s.station.HasControl(list, id) {
			return id, 0
		}
	}
	return fieldbus.ControlID{}, asdu.CauseUnknownIOA
}

// control is a setpoint, single or double command.
type control struct {
	fieldbus.Operation
	isSelect bool
	timeTag  asdu.Timestamp
}

// parseControl takes the result of findControl. After an error, only the operation's value can be missing.
func parseControl(request *asdu.ASDU, id fieldbus.ControlID, now time.Time) (parsed control, err error) {
	var value float64
	switch command := request.First().(type) {
	case asdu.SetpointFloat:
		parsed.isSelect, parsed.timeTag, value = command.Select, command.Time, float64(command.Value)
	case asdu.DoubleCommand:
		parsed.isSelect, parsed.timeTag, value = command.Select, command.Time, float64(command.Value)
	case asdu.SingleCommand:
		parsed.isSelect, parsed.timeTag = command.Select, command.Time
		if command.Value {
			value = 1
		}
	}
	parsed.Operation, err = fieldbus.NewOperation(id, value)
	if request.Test {
		return parsed, errors.New("the command has the test bit, so it must not control the process")
	}
	hasTimeTag := request.Type == asdu.C_SE_TC_1 || request.Type == asdu.C_SC_TA_1 || request.Type == asdu.C_DC_TA_1
	if tag := parsed.timeTag; hasTimeTag && (tag.Invalid || now.Sub(tag.Time).Abs() > inbound.MaxTimeTagSkew) {
		return parsed, fmt.Errorf("time tag=%s with invalid=%t, expected a valid UTC time within %v of %s",
			tag.Format(time.RFC3339), tag.Invalid, inbound.MaxTimeTagSkew, now.UTC().Format(time.RFC3339))
	}
	return parsed, err
}
