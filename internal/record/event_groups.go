package record

import (
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

// This file accounts for load groups. With a level, shares are no longer in proportion to the loads.

// encodeLevels returns the decided levels of output, also in shadow mode.
func encodeLevels(output *client.SiteOutput) model.GroupLevels {
	var storage [model.MaxGroupLevelsBytes]byte
	buffer := storage[:0]
	for _, level := range output.Levels {
		buffer = model.AppendGroupLevel(buffer, model.GroupID(level.ID), uint32(level.Kilowatts))
	}
	return model.GroupLevels(buffer)
}

// HasGroups reports whether any configuration of the event has load groups.
func (e *Event) HasGroups() bool {
	return slices.ContainsFunc(e.epochs, func(epoch EpochStart) bool { return len(epoch.Cluster.Policy.Groups) > 0 })
}

// sumOutput returns the load that output asks for, in kW.
func (e *Event) sumOutput(output keptOutput) int64 {
	return shares.SumOutput(e.epochs.getCluster(output.appliedSlot), output.getOutput())
}

// sumSiteShares returns the parts of the cluster's output at offset that the sites' records show as taken, and that
// falls on the sites without a record which are not absent.
func (e *Event) sumSiteShares(offset int, absent []int) (takenKilowatts, unconfirmedKilowatts float64) {
	slot, current := e.FirstSlot+int64(offset), e.outputs[offset].keptOutput
	isAbsent := map[int]bool{}
	for _, id := range absent {
		isAbsent[id] = true
	}
	for id := range e.getOutputCluster(offset).Policy.SheddableKilowatts {
		share := e.getSiteKilowatts(id, current)
		switch site := e.sites[id]; {
		case share == 0:
		case site.hasRecord(slot):
			if run := site.shownRuns.findRun(slot); run != nil {
				takenKilowatts += float64(min(share, e.getSiteKilowatts(id, run.keptOutput)))
			}
		case !isAbsent[id]:
			unconfirmedKilowatts += float64(share)
		}
	}
	return takenKilowatts, unconfirmedKilowatts
}

// IsForGroups reports whether the request is an order, a raise or a release of groups.
func (r *Request) IsForGroups() bool {
	return r.Amount != nil && r.Action != client.AuditTestOrder
}

// endsSchedule reports whether the decided command has removed all orders of a group of request.
func (r *Request) endsSchedule(request *Request) bool {
	return r.Action == client.AuditGroupRelease && !r.KeepsSchedule && r.Amount != nil &&
		convertAmount(r.Amount).Value == 0 &&
		slices.ContainsFunc(r.Groups, func(name string) bool { return slices.Contains(request.Groups, name) })
}

func convertAmount(amount *client.Amount) model.Amount {
	switch {
	case amount.Percent != nil:
		return model.Amount{Unit: model.UnitBasisPoints,
			Value: uint32(math.Round(*amount.Percent * model.BasisPointsPerPercent))}
	case amount.Kilowatts != nil:
		return model.Amount{Value: uint32(*amount.Kilowatts)}
	default:
		return model.Amount{Unit: model.UnitAll}
	}
}

// setGroupEffect is SetEffect for a decided request for groups.
func (e *Event) setGroupEffect(request *Request) {
	start, end := request.Slot, e.FirstSlot+int64(len(e.outputs))
	if request.From != nil {
		start = max(start, int64(model.GetSlot(time.Duration(request.From.UnixNano()))))
	}
	if request.Until != nil {
		request.endSlot = min(request.endSlot, int64(model.GetSlot(time.Duration(request.Until.UnixNano()))))
	}
	if start >= end && request.endSlot > start {
		request.UnknownReason = "it starts after this range"
	}
	// A slot is applied after its midpoint, at which the outputs are sampled.
	for slot := max(start, e.FirstSlot); slot < end && start < request.endSlot && slot <= request.endSlot; slot++ {
		offset := int(slot - e.FirstSlot)
		switch outputs := &e.outputs[offset]; {
		case !e.isOutputKnown(offset):
			request.UnknownReason = "the cluster's output of that time is not in the record"
		case slot == end-1 && !e.hasLevelsOf(offset, request):
			request.UnknownReason = "the output has not reached it by the end of this range"
		case e.hasLevelsOf(offset, request):
			// The output can have had these levels before the request.
			first := max(outputs.appliedSlot, start, e.FirstSlot) - e.FirstSlot
			index := slices.IndexFunc(e.outputs[first:], func(o slotOutputs) bool { return o.firstAppliedAt != 0 })
			if index >= 0 {
				request.AppliedAt = new(time.UnixMicro(e.outputs[int(first)+index].firstAppliedAt).UTC())
				request.OutputKilowatts, request.UnknownReason = new(e.sumOutput(outputs.keptOutput)), ""
				return
			}
		}
	}
}

// hasLevelsOf reports whether the cluster's output at offset has reached the amount of request in each of its groups.
func (e *Event) hasLevelsOf(offset int, request *Request) bool {
	cluster := e.getOutputCluster(offset)
	return !slices.ContainsFunc(request.Groups, func(name string) bool {
		group := cluster.FindGroup(name)
		if group == nil {
			return true
		}
		level := e.outputs[offset].groupLevels.GetKilowatts(group.ID)
		kilowatts := convertAmount(request.Amount).ConvertToKilowatts(cluster.SumGroupLoad(group))
		if request.Action == client.AuditGroupRelease {
			return level > kilowatts
		}
		return level < kilowatts
	})
}
