package requests

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// CommitteeTime is the committee's clock as a controller has measured it. The zero value is "unknown".
type CommitteeTime struct {
	// Now is a Unix time, and Offset its distance from the controller's monotonic clock.
	Now, Offset time.Duration
}

// stepReference is the committee's time at the last decision that the controller has observed while it was recent.
type stepReference struct {
	isSet             bool
	offset            time.Duration
	totalSkippedSlots model.Slot
}

// followClockStep follows each observed state. previousSlot and previousStep are those of the one before.
func (r *Registry) followClockStep(previousSlot model.Slot, previousStep shedding.ClockStep) {
	step, now := r.observed.GetClockStep(), r.config.GetCommitteeTime()
	if now.Now != 0 && (now.Now-r.observed.GetSlot().GetStart()).Abs() < model.Slot(shedding.MaxCensusAge).GetStart() {
		r.stepReference = stepReference{isSet: true, offset: now.Offset, totalSkippedSlots: step.TotalSlots}
	}
	if previousSlot == 0 || step.TotalSlots <= previousStep.TotalSlots {
		return
	}
	missedSteps := shedding.ClockStep{SkippedSlots: step.TotalSlots - previousStep.TotalSlots}
	r.inherited = r.inherited.MoveExpiries(missedSteps.PostponeSlot)
	for sourceIndex := range r.sources {
		writer := &r.sources[sourceIndex]
		writer.recentHolds = writer.recentHolds.MoveExpiries(missedSteps.PostponeSlot)
		for index := range writer.writes {
			w, postponeSlot := &writer.writes[index], step.PostponeSlot
			// A later write is unconfirmed, and can follow any step but the last.
			if w.first <= previousSlot+shedding.MaxCensusAge {
				postponeSlot = missedSteps.PostponeSlot
			}
			if step.IsAfter(w.first) && w.last != 0 {
				w.offeredThrough, w.last = postponeSlot(w.offeredThrough), postponeSlot(w.last)
			}
		}
	}
}

// measureSkippedSlots returns shedding.Evidence.TotalSkippedSlots.
func (r *Registry) measureSkippedSlots() model.Slot {
	now := r.config.GetCommitteeTime()
	if now.Now == 0 || !r.stepReference.isSet {
		return 0
	}
	// Rounding to the nearest slot lets the coordinators agree on a step of whole seconds.
	gain := (now.Offset - r.stepReference.offset).Round(model.SlotDuration)
	return r.stepReference.totalSkippedSlots + model.Slot(gain/model.SlotDuration)
}

// MeasureUndecidedStep returns shedding.Evidence.TotalSkippedSlots if that has a step which the observed state lacks, and else 0.
func (r *Registry) MeasureUndecidedStep() model.Slot {
	if totalSlots := r.measureSkippedSlots(); totalSlots-r.observed.GetClockStep().TotalSlots >= shedding.MinStepSlots {
		return totalSlots
	}
	return 0
}
