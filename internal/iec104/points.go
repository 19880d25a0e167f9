package iec104

import (
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// overflowAddress is the only information object outside the point table of package fieldbus.
const overflowAddress = 1200

var qualityBits = map[fieldbus.Quality]asdu.Quality{
	fieldbus.QualityInvalid:  asdu.QualityInvalid,
	fieldbus.QualityOutdated: asdu.QualityNotTopical,
	fieldbus.QualityMissing:  asdu.QualitySubstituted,
}

func getAddress(id fieldbus.PointID) asdu.IOA {
	return asdu.IOA(id.Block.GetLayout().IEC104Address + id.Index)
}

// newObject returns point with a time tag, or without one if timestamp is zero.
// A short float holds every integer up to 2^24; a higher load is rounded to the nearest float.
func newObject(point fieldbus.Point, timestamp asdu.Timestamp) asdu.InformationObject {
	address, quality := getAddress(point.PointID), asdu.QualityGood
	for flag, bit := range qualityBits {
		if point.Quality&flag != 0 {
			quality |= bit
		}
	}
	switch point.Block.GetLayout().Type {
	case fieldbus.PointCommand:
		return asdu.DoublePoint{IOA: address, Value: asdu.DoubleState(point.Number), Quality: quality, Time: timestamp}
	case fieldbus.PointFlag:
		return asdu.SinglePoint{IOA: address, Value: point.Number != 0, Quality: quality, Time: timestamp}
	default:
		return asdu.MeasuredFloat{IOA: address, Value: float32(point.Number), Quality: quality, Time: timestamp}
	}
}

func convertTimestamp(timestamp fieldbus.Timestamp) asdu.Timestamp {
	return asdu.Timestamp{Time: time.Unix(0, int64(timestamp.UnixTime)), Invalid: !timestamp.IsClockVerified}
}

func convertChanges(changes []fieldbus.Change) (objects []asdu.InformationObject) {
	for _, change := range changes {
		objects = append(objects, newObject(change.Point, convertTimestamp(change.Timestamp)))
	}
	return objects
}

func convertEvent(event fieldbus.Event) (asdu.Cause, []asdu.InformationObject) {
	switch event.Kind {
	case fieldbus.EventStart:
		return asdu.CauseInitialized, []asdu.InformationObject{asdu.EndOfInitialization{}}
	case fieldbus.EventOverflow:
		timestamp := convertTimestamp(event.Timestamp)
		return asdu.CauseSpontaneous, []asdu.InformationObject{
			asdu.SinglePoint{IOA: overflowAddress, Value: true, Time: timestamp},
			asdu.SinglePoint{IOA: overflowAddress, Time: timestamp},
		}
	default:
		return asdu.CauseSpontaneous, convertChanges(event.Changes)
	}
}

func listCommands(message *asdu.ASDU) (commands []model.FeederCommandRead) {
	for _, object := range message.Objects {
		if command, isCommand := object.(asdu.DoublePoint); isCommand {
			point := int(command.IOA) - fieldbus.BlockFeederCommands.GetLayout().IEC104Address
			commands = append(
				commands,
				model.FeederCommandRead{Point: uint8(point), Command: model.FeederCommand(command.Value)},
			)
		}
	}
	return commands
}
