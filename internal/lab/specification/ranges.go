package specification

import (
	"fmt"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const noSlot = model.Slot(math.MaxInt64)

// Range holds the possible values of a quantity in kW.
type Range struct{ Low, High uint32 }

func (r Range) String() string { return fmt.Sprintf("%d to %d kW", r.Low, r.High) }

func (r Range) getMaximum(other Range) Range {
	return Range{max(r.Low, other.Low), max(r.High, other.High)}
}

func (r Range) getUnion(other Range) Range {
	return Range{min(r.Low, other.Low), max(r.High, other.High)}
}

func subtractKilowatts(minuend, subtrahend uint32) uint32 { return minuend - min(minuend, subtrahend) }

// slotRange holds the slots in which something can have happened.
type slotRange struct{ earliest, latest model.Slot }

// Ranking holds the highest values of distinct sites, in ascending order.
type Ranking [model.MaxConfirmationCount]uint32

// AddSite takes the value of one more site.
func (r *Ranking) AddSite(kilowatts uint32) {
	if kilowatts > r[0] {
		r[0] = kilowatts
		slices.Sort(r[:])
	}
}

// GetKilowatts returns the highest value that siteCount sites reach. A siteCount of 0 means 1.
func (r *Ranking) GetKilowatts(siteCount int) uint32 { return r[len(r)-max(siteCount, 1)] }

type peak struct {
	slot      model.Slot
	kilowatts uint32
}

// slidingMaximum is a monotonic queue: slots ascend and values descend.
type slidingMaximum []peak

// addValue merges the two oldest entries beyond maxResponseSlots, which only prolongs the maximum.
func (s *slidingMaximum) addValue(slot model.Slot, kilowatts uint32) {
	if kilowatts == 0 {
		return
	}
	*s = append(slices.DeleteFunc(*s, func(p peak) bool { return p.kilowatts <= kilowatts }), peak{slot, kilowatts})
	if peaks := *s; len(peaks) > maxResponseSlots {
		peaks[1].kilowatts, *s = peaks[0].kilowatts, peaks[1:]
	}
}

func (s *slidingMaximum) discardBefore(slot model.Slot) {
	*s = slices.DeleteFunc(*s, func(p peak) bool { return p.slot < slot })
}

// getKilowatts returns the maximum from firstSlot on.
func (s slidingMaximum) getKilowatts(firstSlot model.Slot) uint32 {
	if index := slices.IndexFunc(s, func(p peak) bool { return p.slot >= firstSlot }); index >= 0 {
		return s[index].kilowatts
	}
	return 0
}
