package specification

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// floorsByCount has at index count-1 the load in kW that stays shed while count sites hold it.
type floorsByCount [model.MaxConfirmationCount]uint32

// raiseFloor adds a rise under the confirmation count count. From then on, no earlier rise needs more sites either.
func (f *floorsByCount) raiseFloor(count int, kilowatts uint32) {
	for _, earlier := range f[count-1:] {
		kilowatts = max(kilowatts, earlier)
	}
	f[count-1] = kilowatts
}

// lowerFloors limits each floor to the result of getLimit for its count, and returns the highest floor.
func (f *floorsByCount) lowerFloors(getLimit func(count int) uint32) (highest uint32) {
	for index := range f {
		f[index] = min(f[index], getLimit(index+1))
		highest = max(highest, f[index])
	}
	return highest
}

// advanceFloor takes the levels of the last responseSlots slots. A rise needs confirmation_count sites with an active
// request. A fall needs the end of a hold, never mere silence.
func (m *Model) advanceFloor(seen *Observation, window []levels) {
	present := &window[len(window)-1]
	lowestCount := min(m.cluster.GetConfirmationCount(), m.admission.GetConfirmationCount())
	rise, deliverable := Range{Low: present.replied}, present.deliverable
	for index := range window {
		rise.High = max(rise.High, window[index].activeSites.GetKilowatts(lowestCount))
		deliverable = min(deliverable, window[index].deliverable)
	}
	if seen.Decision.HasOutput && seen.Decision.Kilowatts > present.highestOneSlot {
		rise.Low = max(rise.Low, seen.Decision.Kilowatts)
	}
	m.highFloors.raiseFloor(lowestCount, rise.High)
	m.floor.High = max(m.floor.High, rise.High)
	if m.isResponsive {
		rise.Low, m.floor.High = max(rise.Low, deliverable), m.highFloors.lowerFloors(present.possible.GetKilowatts)
	}
	m.lowFloors.raiseFloor(m.getRequiredCount(), rise.Low)
	m.floor.Low = m.lowFloors.lowerFloors(present.certain.GetKilowatts)
}
