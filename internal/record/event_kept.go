package record

import (
	"cmp"
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shares"
)

// This file accounts for the load that equipment keeps shed while its controller is down, cut off or in maintenance.

// keptOutput is the last output that a site's equipment saw. The configuration of appliedSlot gives its share.
type keptOutput struct{ appliedSlot, kilowatts int64 }

// keptRun is a range of slots, from first to before end, in which a site was not armed and had one output.
type keptRun struct {
	first, end int64
	keptOutput
	state client.RunState
}

// addKeptSlot requires a slot after all earlier ones.
func (s *SiteResult) addKeptSlot(slot int64, output *client.SiteOutput) {
	run := keptRun{slot, slot + 1, keptOutput{output.KeptSlot, output.KeptKilowatts}, output.State}
	if output.State == client.RunStateRunning {
		run.keptOutput = keptOutput{output.AppliedSlot, getEquipmentKilowatts(output)}
	}
	if count := len(s.keptRuns); count > 0 {
		if last := &s.keptRuns[count-1]; last.end == slot && last.keptOutput == run.keptOutput && last.state == run.state {
			last.end++
			return
		}
	}
	s.keptRuns = append(s.keptRuns, run)
}

// findKeptRun returns nil if no run contains slot.
func (s *SiteResult) findKeptRun(slot int64) *keptRun {
	index, _ := slices.BinarySearchFunc(s.keptRuns, slot+1, func(run keptRun, end int64) int { return cmp.Compare(run.end, end) })
	if index == len(s.keptRuns) || s.keptRuns[index].first > slot {
		return nil
	}
	return &s.keptRuns[index]
}

// keptLoad is the load that sites keep shed in one slot.
type keptLoad struct {
	// unobservedKilowatts is the part of the output that sites had taken before they stopped, or before their records end.
	// It is not rounded, like the other terms of computeBalance.
	unobservedKilowatts float64
	// strandedKilowatts holds, by site, what it keeps shed beyond its share.
	strandedKilowatts map[int]int64
}

// keptLoadScan computes the keptLoad of ascending slots. It visits the sites only in slots in which an input changes.
type keptLoadScan struct {
	event *Event
	// isRunBound is set for the slots at which a keptRun of any site begins or ends.
	isRunBound map[int64]bool
	// departures holds, for each absent site, the cluster's output when it became absent.
	departures map[int]keptOutput

	// These are the inputs of result.
	offset    int
	kilowatts int64
	cluster   *model.Cluster
	absent    []int
	result    keptLoad
}

func (e *Event) newKeptLoadScan() *keptLoadScan {
	scan := &keptLoadScan{event: e, isRunBound: map[int64]bool{}}
	for _, site := range e.sites {
		for _, run := range site.keptRuns {
			scan.isRunBound[run.first], scan.isRunBound[run.end] = true, true
		}
	}
	return scan
}

// getKeptLoad returns the zero value if the cluster's output at offset is unknown.
func (s *keptLoadScan) getKeptLoad(offset int, absent []int) keptLoad {
	if !s.event.isOutputKnown(offset) {
		return keptLoad{}
	}
	outputs, cluster, slot := &s.event.outputs[offset], s.event.getOutputCluster(offset), s.event.FirstSlot+int64(offset)
	isUnchanged := offset == s.offset+1 && outputs.kilowatts == s.kilowatts && cluster == s.cluster && slices.Equal(absent, s.absent)
	if s.offset, s.kilowatts, s.cluster, s.absent = offset, outputs.kilowatts, cluster, absent; !isUnchanged || s.isRunBound[slot] {
		current := keptOutput{outputs.appliedSlot, int64(shares.GetEquipmentKilowatts(cluster, uint32(outputs.kilowatts)))}
		departures := map[int]keptOutput{}
		for _, id := range absent {
			departures[id] = cmp.Or(s.departures[id], current)
		}
		s.departures = departures
		s.result = s.computeKeptLoad(slot, current)
	}
	return s.result
}

func (s *keptLoadScan) computeKeptLoad(slot int64, current keptOutput) keptLoad {
	outputs, isObserved := maps.Clone(s.departures), map[int]bool{}
	for id, site := range s.event.sites {
		_, isAbsent := s.departures[id]
		// A site that reads as crashed, and that the marks include, has run on with a failed disk.
		if run := site.findKeptRun(slot); run != nil && (isAbsent || run.state != client.RunStateCrashed) {
			outputs[id], isObserved[id] = run.keptOutput, run.state == client.RunStateRunning
		} else if site.hasRecord(slot) {
			delete(outputs, id)
		}
	}
	load := keptLoad{strandedKilowatts: map[int]int64{}}
	for id, output := range outputs {
		kept, expected := s.event.getSiteKilowatts(id, output), s.event.getSiteKilowatts(id, current)
		if !isObserved[id] {
			load.unobservedKilowatts += min(s.event.getExactShare(id, output), s.event.getExactShare(id, current))
		}
		if kept > expected {
			load.strandedKilowatts[id] = kept - expected
		}
	}
	return load
}

func (e *Event) getShareTable(cluster *model.Cluster) shares.Table {
	if _, found := e.shareTables[cluster]; !found {
		e.shareTables[cluster] = shares.NewTable(cluster)
	}
	return e.shareTables[cluster]
}

func (e *Event) getSiteKilowatts(id int, output keptOutput) int64 {
	table := e.getShareTable(e.epochs.getCluster(output.appliedSlot))
	return int64(table.GetSiteKilowatts(model.NodeID(id), uint32(output.kilowatts)))
}

func (e *Event) getExactShare(id int, output keptOutput) float64 {
	cluster := e.epochs.getCluster(output.appliedSlot)
	return e.scaleOutput(outputLevel{cluster, output.kilowatts, getLoad(cluster, id)})
}
