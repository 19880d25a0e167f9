package model

import (
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"strconv"
	"time"
)

// Limits of the orders of all groups together. A command for several groups adds one order to each.
const (
	MaxGroupOrders = 48
	// MaxTimedGroupOrders bounds the orders with a start or an end, so that a schedule leaves room for raises.
	MaxTimedGroupOrders = 32
	// MaxScheduleSlots bounds the distance from a command to the start and the end of its order.
	MaxScheduleSlots = Slot(31 * 24 * time.Hour / SlotDuration)
)

// Errors that accompany ErrRefused in the failure of a command for groups.
var (
	ErrUnknownGroup = errors.New("unknown group")
	// ErrInvalidAmount means that an amount is 0, or exceeds the group's load or its max_kw.
	ErrInvalidAmount = errors.New("invalid amount")
	// ErrInvalidTime means that a start or an end is in the past, too far ahead, or in the wrong sequence.
	ErrInvalidTime = errors.New("invalid time")
	// ErrBelowLevel means that an order would have to lower a level or shorten another order, which only a release does.
	ErrBelowLevel = errors.New("an order only raises a level")
	// ErrTooManyOrders means that MaxGroupOrders or MaxTimedGroupOrders is reached.
	ErrTooManyOrders = errors.New("too many orders")
	// ErrNotPermitted means that the controller may not give the command.
	ErrNotPermitted = errors.New("not permitted")
	// ErrSitesAbsent means that at least half of a group's sites are absent, and GroupRequest.IsForced is not set.
	ErrSitesAbsent = errors.New("too many sites are absent")
)

// GroupSet has a bit for each GroupID. The zero value is empty.
type GroupSet [4]uint64

// NewGroupSet returns the set of ids.
func NewGroupSet(ids ...GroupID) (set GroupSet) {
	for _, id := range ids {
		set.Add(id)
	}
	return set
}

// Add inserts id.
func (s *GroupSet) Add(id GroupID) { s[id/64] |= 1 << (id % 64) }

// Contains reports whether s has id.
func (s GroupSet) Contains(id GroupID) bool { return s[id/64]>>(id%64)&1 != 0 }

// CountGroups returns the size of s.
func (s GroupSet) CountGroups() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// ListIDs yields the groups in ascending order.
func (s GroupSet) ListIDs() iter.Seq[GroupID] {
	return func(yield func(GroupID) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(GroupID(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// AmountUnit is the unit of an Amount. The values are part of the wire and disk formats.
type AmountUnit uint8

const (
	// UnitKilowatts is for a fixed level.
	UnitKilowatts AmountUnit = iota
	// UnitBasisPoints counts hundredths of a percent of the load that the group has when the order starts.
	UnitBasisPoints
	// UnitAll follows the group's whole load, also through a change of the configuration. It ignores Amount.Value.
	UnitAll
)

// BasisPointsPerPercent converts a percentage for UnitBasisPoints.
const BasisPointsPerPercent = 100

// Amount is a level as a client states it. The zero value is 0 kW.
type Amount struct {
	Unit  AmountUnit
	Value uint32
}

// ConvertToKilowatts returns the level of a group with loadKilowatts. It rounds up.
func (a Amount) ConvertToKilowatts(loadKilowatts uint32) uint32 {
	const whole = 100 * BasisPointsPerPercent
	switch a.Unit {
	case UnitBasisPoints:
		return uint32(min((uint64(a.Value)*uint64(loadKilowatts)+whole-1)/whole, MaxKilowatts))
	case UnitAll:
		return loadKilowatts
	default:
		return a.Value
	}
}

func (a Amount) String() string {
	switch a.Unit {
	case UnitBasisPoints:
		return strconv.FormatFloat(float64(a.Value)/BasisPointsPerPercent, 'f', -1, 64) + "%"
	case UnitAll:
		return "all"
	default:
		return fmt.Sprint(a.Value, " kW")
	}
}

// GroupRequest is the part of a Command for load groups. The command applies to all of Groups, or to none.
type GroupRequest struct {
	Groups GroupSet
	// Amount applies to each group. For CommandGroupRelease it is the level that remains.
	Amount Amount
	// StartSlot is the first slot of an order, or 0 for now.
	StartSlot Slot `json:",omitempty"`
	// EndSlot is the first slot after an order. If it is 0, Command.SlotCount gives the duration, or is 0 for no end.
	EndSlot Slot `json:",omitempty"`
	// IsForced accepts an order for now although at least half of a group's sites are absent.
	IsForced bool `json:",omitempty"`
	// KeepsSchedule makes a release to 0 kW leave the orders that have not started. Any other release leaves them.
	KeepsSchedule bool `json:",omitempty"`
}

// GroupOrder is a decided order or raise. The level of a group is the highest Amount of its started orders.
type GroupOrder struct {
	Group GroupID
	// Amount.Value is in kW once the order has started, also for UnitAll.
	Amount Amount
	// StartSlot is 0 once the order has started. EndSlot is the first slot after it, or 0 if only a release ends it.
	StartSlot, EndSlot Slot
}

// HasStarted reports whether the order counts for the level of its group.
func (o GroupOrder) HasStarted() bool { return o.StartSlot == 0 }

// GroupStatus is the state of one group at a controller. Its loads are in kW.
type GroupStatus struct {
	// Group belongs to the configuration of the output, and is immutable.
	*Group
	// LoadKilowatts is the sheddable load, and LevelKilowatts the level in the controller's output.
	LoadKilowatts, LevelKilowatts uint32
	// ShedKilowatts is what the sites are known to shed for the group and the groups nested in it. It is 0 in shadow mode.
	ShedKilowatts uint32
	// AbsentKilowatts is the further part, which the AbsentSiteCount absent sites may not have applied.
	AbsentKilowatts uint32
	AbsentSiteCount int
	// ShortfallKilowatts is the part of the level for which the group's sites have no load left.
	ShortfallKilowatts uint32
}
