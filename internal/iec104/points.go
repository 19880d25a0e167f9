package iec104

import (
	"slices"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Information object addresses, besides those in listPoints.
const (
	outputAddress        = 1000
	overflowAddress      = 1200
	proposalAddress      = 2000
	orderAddress         = 2001
	releaseAddress       = 2100
	releaseAbsentAddress = 2101
)

// pointValue is the part of a point whose change is reported.
type pointValue struct {
	isSet     bool
	kilowatts uint32
	command   model.FeederCommand
	quality   asdu.Quality
	// isOverwritten makes a sent value differ from every current one, because another connection has replaced it.
	isOverwritten bool
}

// point is one monitored information object: a flag, a feeder's command, or a load in kW.
type point struct {
	pointValue
	address           asdu.IOA
	isFlag, isCommand bool
	// changedAt is the Unix time of the last change of the output, for a load that follows it, or else 0.
	changedAt time.Duration
}

// pointGroups holds the loads, the flags and the feeders. Each group has one type, and fits in one ASDU. The loads are
// sent first, so that the flags "valid" and "has output" never rise while the master has an older value.
type pointGroups [2 + feederGroupCount][]point

func newFlag(address asdu.IOA, isSet bool, quality asdu.Quality) point {
	return point{address: address, isFlag: true, pointValue: pointValue{isSet: isSet, quality: quality}}
}

func newLoad(address asdu.IOA, kilowatts uint32, quality asdu.Quality, changedAt time.Duration) point {
	return point{address: address, pointValue: pointValue{kilowatts: kilowatts, quality: quality}, changedAt: changedAt}
}

// listPoints returns all monitored points in a fixed order.
func listPoints(state fieldbus.State) pointGroups {
	var outputQuality, siteQuality, clusterQuality asdu.Quality
	if !state.Armed {
		clusterQuality = asdu.QualityNotTopical
	}
	if !state.Valid {
		outputQuality = asdu.QualityInvalid | clusterQuality
	}
	// "Substituted" marks a 0 that stands for no value. Equipment follows an invalid output, but not this one.
	if !state.HasOutput {
		outputQuality |= asdu.QualitySubstituted
	}
	if !state.HasShare {
		siteQuality = asdu.QualityInvalid | asdu.QualitySubstituted
	}
	groups := pointGroups{{
		newLoad(outputAddress, state.EquipmentKilowatts, outputQuality, state.ChangedAt),
		newLoad(1001, state.ShareKilowatts, outputQuality|siteQuality, state.ChangedAt),
		newLoad(1002, state.Kilowatts, outputQuality, state.ChangedAt),
		newLoad(1003, state.IntendedShareKilowatts, outputQuality|siteQuality, state.ChangedAt),
		newLoad(1004, state.SheddableKilowatts, siteQuality, 0),
		newLoad(1005, state.ProposalCapKilowatts, asdu.QualityGood, 0),
		newLoad(1006, state.CountedOutKilowatts, clusterQuality|siteQuality, 0),
	}, {
		newFlag(1100, state.Valid, asdu.QualityGood),
		newFlag(1101, state.Armed, asdu.QualityGood),
		newFlag(1102, state.Live, asdu.QualityGood),
		newFlag(1103, state.HasOutput, asdu.QualityGood),
		newFlag(1104, state.HasShare, asdu.QualityGood),
		newFlag(1105, state.IsShadow, asdu.QualityGood),
		newFlag(1106, state.HasHold, clusterQuality),
		newFlag(1107, state.HasOrder, clusterQuality),
		newFlag(1108, state.IsRestoring, clusterQuality),
		newFlag(1109, state.IsBlocked, clusterQuality),
		newFlag(1110, state.HasBound, clusterQuality),
	}}
	addFeederPoints(groups[2:], state.FeederList, outputQuality)
	return groups
}

// newObject returns the point with a time tag, or without one if timestamp is zero.
// A short float holds every integer up to 2^24; a higher load is rounded to the nearest float.
func (p point) newObject(timestamp asdu.Timestamp) asdu.InformationObject {
	if p.isCommand {
		return asdu.DoublePoint{IOA: p.address, Value: asdu.DoubleState(p.command), Quality: p.quality, Time: timestamp}
	}
	if p.isFlag {
		return asdu.SinglePoint{IOA: p.address, Value: p.isSet, Quality: p.quality, Time: timestamp}
	}
	return asdu.MeasuredFloat{IOA: p.address, Value: float32(p.kilowatts), Quality: p.quality, Time: timestamp}
}

func newTimestamp(unixTime time.Duration, state fieldbus.State) asdu.Timestamp {
	return asdu.Timestamp{Time: time.Unix(0, int64(unixTime)), Invalid: !state.ClockVerified}
}

// findPoint returns the index of address in group, or -1. A change of the configuration can add and remove points.
func findPoint(group []point, address asdu.IOA) int {
	return slices.IndexFunc(group, func(candidate point) bool { return candidate.address == address })
}

// listChanges returns the points of group that differ from previous, with time tags. That includes those that previous lacks.
func listChanges(previous, group []point, state fieldbus.State) (objects []asdu.InformationObject) {
	for _, current := range group {
		changedAt := state.At
		if index := findPoint(previous, current.address); index >= 0 {
			if current.pointValue == previous[index].pointValue {
				continue
			}
			if current.kilowatts != previous[index].kilowatts && current.changedAt > previous[index].changedAt {
				changedAt = current.changedAt
			}
		}
		objects = append(objects, current.newObject(newTimestamp(changedAt, state)))
	}
	// A master keeps the last command of a feeder that has left the table.
	for _, removed := range previous {
		if removed.isCommand && findPoint(group, removed.address) < 0 {
			removed.command, removed.quality = model.FeederCommandNone, asdu.QualityInvalid|asdu.QualitySubstituted
			objects = append(objects, removed.newObject(newTimestamp(state.At, state)))
		}
	}
	return objects
}
