package dnp3

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	groupBinaryInput        = 1
	groupBinaryEvent        = 2
	groupBinaryOutputStatus = 10
	groupBinaryCommand      = 12
	groupAnalogInput        = 30
	groupAnalogEvent        = 32
	groupAnalogOutputStatus = 40
	groupAnalogCommand      = 41
	groupTimeDelay          = 52
	// The variation of groupClass is the class plus 1.
	groupClass       = 60
	groupIndications = 80
)

// Bits of the flags of an object.
const (
	flagOnline            = 0x01
	flagRestart           = 0x02
	flagCommunicationLost = 0x04
	flagOverRange         = 0x20
	flagIsOn              = 0x80
)

type valueFormat uint8

const (
	formatBit valueFormat = iota
	formatInt32
	formatInt16
	formatFloat32
)

// integerLimits is 0 for a format that holds every value.
var integerLimits = [...]float64{formatInt32: math.MaxInt32, formatInt16: math.MaxInt16, formatFloat32: 0}

// encoding is the layout of a sent object: its flags, its value unless that is a bit, and a time if hasTime is set.
type encoding struct {
	objectType
	format  valueFormat
	hasTime bool
}

// encodings maps what a master can read to what it gets. A variation without flags is answered with the next one that
// has them, because a 0 without flags would restore load. Each default belongs to level 2, except that of group 40.
var encodings = func() map[objectType]encoding {
	table := map[objectType]encoding{}
	for _, row := range []struct {
		group, variation byte
		format           valueFormat
		hasTime          bool
		aliases          []byte
	}{
		{groupBinaryInput, 2, formatBit, false, []byte{0, 1}},
		{groupBinaryEvent, 1, formatBit, false, nil},
		{groupBinaryEvent, 2, formatBit, true, []byte{0, 3}},
		{groupBinaryOutputStatus, 2, formatBit, false, []byte{0, 1}},
		{groupAnalogInput, 1, formatInt32, false, []byte{0, 3}},
		{groupAnalogInput, 2, formatInt16, false, []byte{4}},
		{groupAnalogInput, 5, formatFloat32, false, nil},
		{groupAnalogEvent, 1, formatInt32, false, []byte{0}},
		{groupAnalogEvent, 2, formatInt16, false, nil},
		{groupAnalogEvent, 3, formatInt32, true, nil},
		{groupAnalogEvent, 4, formatInt16, true, nil},
		{groupAnalogEvent, 5, formatFloat32, false, nil},
		{groupAnalogEvent, 7, formatFloat32, true, nil},
		{groupAnalogOutputStatus, 1, formatInt32, false, []byte{0}},
		{groupAnalogOutputStatus, 2, formatInt16, false, nil},
		{groupAnalogOutputStatus, 3, formatFloat32, false, nil},
	} {
		for _, requested := range append(row.aliases, row.variation) {
			table[objectType{row.group, requested}] = encoding{
				objectType{row.group, row.variation},
				row.format,
				row.hasTime,
			}
		}
	}
	return table
}()

// object is the value of one DNP3 point.
type object struct {
	index int
	value float64
	flags byte
	// hasCommand is set if a master learns a feeder's command from the object.
	hasCommand bool
	command    model.FeederCommandRead
	// hasSuccessor is set for the first of two objects that must be in one fragment.
	hasSuccessor bool
}

func (e encoding) appendObject(buffer []byte, sent object, timestamp fieldbus.Timestamp) []byte {
	limit := integerLimits[e.format]
	if limit > 0 && (sent.value > limit || sent.value < -limit-1) {
		sent.value, sent.flags = min(max(sent.value, -limit-1), limit), sent.flags|flagOverRange
	}
	switch e.format {
	case formatBit:
		buffer = append(buffer, sent.flags|flagIsOn*byte(sent.value))
	case formatInt32:
		buffer = binary.LittleEndian.AppendUint32(append(buffer, sent.flags), uint32(int32(sent.value)))
	case formatInt16:
		buffer = binary.LittleEndian.AppendUint16(append(buffer, sent.flags), uint16(int16(sent.value)))
	case formatFloat32:
		buffer = binary.LittleEndian.AppendUint32(append(buffer, sent.flags), math.Float32bits(float32(sent.value)))
	}
	if e.hasTime {
		const timeBytes = 6
		milliseconds := uint64(timestamp.UnixTime.Milliseconds())
		buffer = binary.LittleEndian.AppendUint64(buffer, milliseconds)[:len(buffer)+timeBytes]
	}
	return buffer
}

// convertQuality keeps a value that equipment must follow online, because masters can discard an offline one.
func convertQuality(quality fieldbus.Quality) byte {
	switch {
	case quality&fieldbus.QualityMissing != 0:
		return flagRestart
	case quality != 0:
		return flagOnline | flagCommunicationLost
	default:
		return flagOnline
	}
}

func isAnalog(block fieldbus.Block) bool { return block.GetLayout().Type == fieldbus.PointLoad }

// appendPoint appends one object, or for a feeder's command the binary inputs "open" and "close".
// Double-bit inputs would exceed level 2.
func appendPoint(objects []object, point fieldbus.Point) []object {
	layout, flags := point.Block.GetLayout(), convertQuality(point.Quality)
	if layout.Type != fieldbus.PointCommand {
		return append(objects, object{index: layout.DNP3Index + point.Index, value: float64(point.Number), flags: flags})
	}
	command := model.FeederCommandRead{Point: uint8(point.Index), Command: model.FeederCommand(point.Number)}
	opening := object{index: layout.DNP3Index + 2*point.Index, flags: flags, command: command, hasSuccessor: true}
	closing := object{index: opening.index + 1, flags: flags, command: command}
	switch command.Command {
	case model.FeederCommandOpen:
		opening.value, opening.hasCommand = 1, true
	case model.FeederCommandClose:
		closing.value, closing.hasCommand = 1, true
	default:
		opening.hasCommand = true
	}
	return append(objects, opening, closing)
}

// listStaticObjects returns the points of a static group, ascending by index.
func listStaticObjects(group byte, snapshot fieldbus.Snapshot) (objects []object) {
	if group != groupAnalogInput {
		objects = make([]object, 0, 3*len(snapshot.State.Feeders)+16)
	}
	if group == groupBinaryOutputStatus || group == groupAnalogOutputStatus {
		objects = appendOutputStatuses(objects, group == groupAnalogOutputStatus, snapshot.State)
	}
	for block := range fieldbus.BlockCount {
		if group == groupAnalogInput && isAnalog(block) || group == groupBinaryInput && !isAnalog(block) {
			for point := range snapshot.Points.ListBlock(block) {
				objects = appendPoint(objects, point)
			}
		}
	}
	slices.SortFunc(objects, func(a, b object) int { return cmp.Compare(a.index, b.index) })
	return objects
}

// hasOutput reports whether a control is an analog output, or else a binary one. A position is both.
func hasOutput(controlType fieldbus.ControlType, isAnalogOutput bool) bool {
	isNumber := controlType == fieldbus.ControlSetpoint || controlType == fieldbus.ControlMeasurement
	return isNumber == isAnalogOutput || controlType == fieldbus.ControlPosition
}

func appendOutputStatuses(objects []object, isAnalogOutput bool, state fieldbus.State) []object {
	for _, control := range state.ListControls() {
		layout := control.Target.GetLayout()
		status := object{index: layout.DNP3Index + control.Index, value: control.Value, flags: flagOnline}
		switch {
		case !hasOutput(layout.Type, isAnalogOutput):
			continue
		case math.IsNaN(control.Value):
			// An output stays online, because masters can refuse to operate an offline one.
			status.value, status.flags = 0, flagOnline|flagRestart
		case layout.Type == fieldbus.ControlPosition && !isAnalogOutput:
			status.value -= float64(model.BreakerOpen)
		}
		objects = append(objects, status)
	}
	return objects
}
