package record

import (
	"cmp"
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

// This file accounts for the load that equipment keeps shed while its controller is down, cut off or in maintenance.

// keptOutput is the last output that a site's equipment saw. The configuration of appliedSlot gives its share.
type keptOutput struct {
	appliedSlot, kilowatts int64
	groupLevels            model.GroupLevels
}

func (o keptOutput) getOutput() model.Output {
	return model.Output{Kilowatts: uint32(o.kilowatts), Levels: o.groupLevels}
}

// keptRun is a range of slots, from first to before end, in which a site had one output.
type keptRun struct {
	first, end int64
	keptOutput
	state client.RunState
}

// getFollowedOutput returns what a running controller shows, or else what it showed last.
func getFollowedOutput(output *client.SiteOutput) keptOutput {
	switch {
	case output.State != client.RunStateRunning:
		return keptOutput{output.KeptSlot, output.KeptKilowatts, encodeLevels(output)}
	case output.IsShadow:
		return keptOutput{appliedSlot: output.AppliedSlot}
	default:
		return keptOutput{output.AppliedSlot, output.Kilowatts, encodeLevels(output)}
	}
}

// keptRuns is ascending.
type keptRuns []keptRun

// addSlot requires a slot after all earlier ones.
func (r *keptRuns) addSlot(slot int64, output *client.SiteOutput) {
	run := keptRun{slot, slot + 1, getFollowedOutput(output), output.State}
	if count := len(*r); count > 0 {
		if last := &(*r)[count-1]; last.end == slot && last.keptOutput == run.keptOutput && last.state == run.state {
			last.end++
			return
		}
	}
	*r = append(*r, run)
}

// findRun returns nil if no run contains slot.
func (r keptRuns) findRun(slot int64) *keptRun {
	index, _ := slices.BinarySearchFunc(r, slot+1, func(run keptRun, end int64) int { return cmp.Compare(run.end, end) })
	if index == len(r) || r[index].first > slot {
		return nil
	}
	return &r[index]
}

// keptLoad is the load that sites keep shed in one slot.
type keptLoad struct {
	// unobservedKilowatts is the part of the output that sites had taken before they stopped, or before their records end.
	// It is not rounded, like the other terms of computeBalance.
	unobservedKilowatts float64
	// strandedKilowatts holds, by site, what it keeps shed beyond its share.
	strandedKilowatts map[int]int64
}

// keptSite is a site that does not follow the output. isObserved is set while its own record shows its output.
type keptSite struct {
	id int
	keptOutput
	isObserved bool
}

// keptLoadScan computes the keptLoad of ascending slots. It visits all sites only in slots in which the state of one changes.
type keptLoadScan struct {
	event *Event
	// isRangeBound is set for the slots at which a keptRun or a record of any site begins or ends.
	isRangeBound map[int64]bool

	// The other fields describe the last slot with a known output.
	offset int
	absent []int
	// departures holds, for each of absent, the cluster's output when it became absent.
	departures map[int]keptOutput
	sites      []keptSite
	current    keptOutput
	result     keptLoad
}

func (e *Event) newKeptLoadScan() *keptLoadScan {
	scan := &keptLoadScan{event: e, isRangeBound: map[int64]bool{}}
	for _, site := range e.sites {
		for _, run := range site.keptRuns {
			scan.isRangeBound[run.first], scan.isRangeBound[run.end] = true, true
		}
		for _, slot := range site.recordedRanges {
			scan.isRangeBound[slot] = true
		}
	}
	return scan
}

// getKeptLoad returns the zero value if the cluster's output at offset is unknown.
func (s *keptLoadScan) getKeptLoad(offset int, absent []int) keptLoad {
	if !s.event.isOutputKnown(offset) {
		return keptLoad{}
	}
	outputs, slot := &s.event.outputs[offset], s.event.FirstSlot+int64(offset)
	shown := shares.GetEquipmentOutput(s.event.getOutputCluster(offset), outputs.getOutput())
	current := keptOutput{outputs.appliedSlot, int64(shown.Kilowatts), shown.Levels}
	haveSitesChanged := s.departures == nil || offset != s.offset+1 || s.isRangeBound[slot] || !slices.Equal(absent, s.absent)
	if haveSitesChanged {
		s.updateSites(slot, absent, current)
	}
	if haveSitesChanged || current != s.current {
		s.result = s.computeKeptLoad(current)
	}
	s.offset, s.absent, s.current = offset, absent, current
	return s.result
}

func (s *keptLoadScan) updateSites(slot int64, absent []int, current keptOutput) {
	departures, sites := map[int]keptOutput{}, map[int]keptSite{}
	for _, id := range absent {
		departures[id] = cmp.Or(s.departures[id], current)
		sites[id] = keptSite{id: id, keptOutput: departures[id]}
	}
	for id, site := range s.event.sites {
		_, isAbsent := departures[id]
		// A site that reads as crashed, and that the marks include, has run on with a failed disk.
		if run := site.keptRuns.findRun(slot); run != nil && (isAbsent || run.state != client.RunStateCrashed) {
			sites[id] = keptSite{id, run.keptOutput, run.state == client.RunStateRunning}
		} else if site.hasRecord(slot) {
			delete(sites, id)
		}
	}
	s.departures, s.sites = departures, slices.Collect(maps.Values(sites))
}

func (s *keptLoadScan) computeKeptLoad(current keptOutput) keptLoad {
	e, load := s.event, keptLoad{strandedKilowatts: map[int]int64{}}
	for _, site := range s.sites {
		if !site.isObserved {
			load.unobservedKilowatts += min(e.getExactShare(site.id, site.keptOutput), e.getExactShare(site.id, current))
		}
		if excess := e.getSiteKilowatts(site.id, site.keptOutput) - e.getSiteKilowatts(site.id, current); excess > 0 {
			load.strandedKilowatts[site.id] = excess
		}
	}
	return load
}

func (e *Event) getSiteKilowatts(id int, output keptOutput) int64 {
	return int64(e.shares.GetSiteKilowatts(e.epochs.getCluster(output.appliedSlot), model.NodeID(id), output.getOutput()))
}

func (e *Event) getExactShare(id int, output keptOutput) float64 {
	if output.groupLevels != "" {
		return float64(e.getSiteKilowatts(id, output))
	}
	cluster := e.epochs.getCluster(output.appliedSlot)
	return e.scaleOutput(outputLevel{cluster, output.kilowatts, getLoad(cluster, id)})
}
