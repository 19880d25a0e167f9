package goose

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A data set never changes. That of feeders has all of its points, whether or not they have a feeder, so that a change
// of the table does not make the relays of all other feeders reject the frames.
const (
	logicalDevice = "SHED"
	// revision is the confRev of every control block. A release that changes a data set must raise it.
	revision = 1

	feedersPerControlBlock = 25
	controlBlockCount      = 1 + (model.MaxFeedersPerSite+feedersPerControlBlock-1)/feedersPerControlBlock
)

// member is one data object of a GGIO node. A data set has its value stVal, and then its quality q.
type member struct {
	// Prefix and Instance name the node. These fields are exported for the template.
	Prefix              string
	Instance            int
	Object, Description string
	point               fieldbus.PointID
	// command is the feeder's command for which the value is true.
	command model.FeederCommand
}

// dataSet is published by one control block. Index is added to Options.ApplicationID.
type dataSet struct {
	Index   int
	Name    string
	Members []member
}

// flagDescriptions has the order of fieldbus.BlockFlags.
var flagDescriptions = []string{
	"Valid",
	"Armed",
	"Live",
	"Has output",
	"Has share",
	"Shadow mode",
	"Hold",
	"Order",
	"Restoring",
	"Blocked",
	"Bound",
}

// dataSets has the output first, and then the feeders by point.
var dataSets = func() (sets [controlBlockCount]dataSet) {
	sets[0].Name = "Output"
	addMember := func(setIndex int, added member) { sets[setIndex].Members = append(sets[setIndex].Members, added) }
	for index, description := range []string{"Output in kW", "Share in kW"} {
		point := fieldbus.PointID{Block: fieldbus.BlockLoads, Index: index}
		addMember(0, member{"OUT", 1, fmt.Sprint("IntIn", index+1), description, point, 0})
	}
	for index, description := range flagDescriptions {
		point := fieldbus.PointID{Block: fieldbus.BlockFlags, Index: index}
		addMember(0, member{"OUT", 1, fmt.Sprint("Ind", index+1), description, point, 0})
	}
	for index := range model.MaxFeedersPerSite {
		setIndex, point := getSetIndex(index), fieldbus.PointID{Block: fieldbus.BlockFeederCommands, Index: index}
		sets[setIndex].Index, sets[setIndex].Name = setIndex, fmt.Sprint("Feeders", setIndex)
		addMember(setIndex, member{"FDR", index, "Ind1", "Open", point, model.FeederCommandOpen})
		addMember(setIndex, member{"FDR", index, "Ind2", "Close", point, model.FeederCommandClose})
	}
	return sets
}()

func getSetIndex(feederPoint int) int { return 1 + feederPoint/feedersPerControlBlock }

// Validity and oldData in the first byte of a quality. Bit 0 of a bit string is the highest.
const (
	qualityInvalid      = 0b0100_0000
	qualityQuestionable = 0b1100_0000
	qualityOldData      = 0b0000_0001
)

// convertQuality reserves "invalid" for a value that means nothing, because relays must still follow the others.
func convertQuality(quality fieldbus.Quality) byte {
	switch {
	case quality&fieldbus.QualityMissing != 0:
		return qualityInvalid
	case quality != 0:
		return qualityQuestionable | qualityOldData
	default:
		return 0
	}
}

// encodeValues returns the content of allData, and the feeders' commands in it.
func (d *dataSet) encodeValues(points fieldbus.Pages) (values []byte, commands []model.FeederCommandRead) {
	for _, current := range d.Members {
		value := points.GetValue(current.point)
		switch current.point.Block.GetLayout().Type {
		case fieldbus.PointLoad:
			values = appendInteger(values, tagInteger, min(value.Number, maxInteger))
		case fieldbus.PointFlag:
			values = appendBoolean(values, tagBoolean, value.Number != 0)
		case fieldbus.PointCommand:
			command := model.FeederCommand(value.Number)
			values = appendBoolean(values, tagBoolean, command == current.command)
			if current.command == model.FeederCommandOpen && points.HasPoint(current.point) {
				commands = append(
					commands,
					model.FeederCommandRead{Point: uint8(current.point.Index), Command: command},
				)
			}
		}
		const unusedBitCount = 3
		values = appendField(values, tagBitString, unusedBitCount, convertQuality(value.Quality), 0)
	}
	return values, commands
}
