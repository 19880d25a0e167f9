package roster

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A controller requests a planned absence as a defect. A roster that records the defect also unlists the controller, until that requests its end.

// PlannedAbsences holds the defects that are planned absences.
const PlannedAbsences = DefectMaintenance | DefectShutdown

// GetAbsence returns the planned absence of id, or 0.
func (r *Roster) GetAbsence(id model.NodeID) Defects {
	return r.Conditions.Find(id).Defects & PlannedAbsences
}

// ListAbsent returns the controllers that have one of absences.
func (r *Roster) ListAbsent(absences Defects) (ids Set) {
	for _, entry := range r.Conditions {
		if entry.Defects&absences != 0 {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

// ChangesAbsence reports whether request begins or ends a planned absence, or reports a failed disk, which limits the absences.
func (r *Roster) ChangesAbsence(request Entry) bool {
	return request.Defects&PlannedAbsences != r.GetAbsence(request.ID) || request.Defects&^r.Conditions.Find(request.ID).Defects&DefectFailedDisk != 0
}

// CheckAbsence returns an error if the cluster cannot afford the planned absence of id, given the controllers that are unlisted already.
// The limits of maintenance also apply if id is one of those, because ending the maintenance would list it again.
func (r *Roster) CheckAbsence(id model.NodeID, absence Defects, cluster *model.Cluster, committee []model.NodeID) error {
	if err := r.CheckCommittee(id, absence, committee, cluster.MaxFaults); err != nil {
		return err
	}
	if absentCount := len(r.OmitInTransition(r.Unlisted).Union(Set{id})); (r.Lists(id) || absence == DefectMaintenance) && absentCount > cluster.MaxExcluded {
		return fmt.Errorf("the number of controllers that are down or in maintenance would be %d, and max_excluded is %d: no setpoint could be applied", absentCount, cluster.MaxExcluded)
	}
	return nil
}

// CanVote reports whether id is listed, and has not reported a failed disk.
func (r *Roster) CanVote(id model.NodeID) bool {
	return r.Lists(id) && r.Conditions.Find(id).Defects&DefectFailedDisk == 0
}

// CheckCommittee returns an error if committee needs id. That can also be an unlisted controller, which votes while it runs.
// Only maintenance is limited to maxFaults acceptors, because a refusal does not prevent a shutdown.
func (r *Roster) CheckCommittee(id model.NodeID, absence Defects, committee []model.NodeID, maxFaults int) error {
	hasDisk := func(acceptor model.NodeID) bool { return r.Conditions.Find(acceptor).Defects&DefectFailedDisk == 0 }
	others := slices.DeleteFunc(slices.Clone(committee), func(acceptor model.NodeID) bool { return acceptor == id })
	unlisted := slices.DeleteFunc(slices.Clone(others), r.Lists)
	unavailable := slices.DeleteFunc(slices.Clone(others), r.CanVote)
	switch remainingCount, majority := len(others)-len(unavailable), len(committee)/2+1; {
	case !slices.Contains(committee, id):
	case remainingCount < majority && hasDisk(id):
		return fmt.Errorf("%d of the %d acceptors would remain, and a quorum needs %d; the acceptors %v are down, in maintenance or without a disk", remainingCount, len(committee), majority, unavailable)
	case absence == DefectMaintenance && len(unlisted) >= maxFaults:
		return fmt.Errorf("the number of absent acceptors would be %d, and max_faults is %d: a controller that restarts would stay fenced; the acceptors %v are down or in maintenance", len(unlisted)+1, maxFaults, unlisted)
	}
	return nil
}

// LimitMaintenance drops the maintenance that a draft has newly admitted, as far as next, a pending configuration, cannot afford it.
func (r *Roster) LimitMaintenance(base *Roster, next *model.Configuration) {
	admitted := slices.DeleteFunc(r.ListAbsent(DefectMaintenance), func(id model.NodeID) bool { return !base.Lists(id) || r.Lists(id) })
	r.Unlisted = r.Unlisted.Toggle(admitted)
	r.admitAbsences(base, &next.Cluster, next.Cluster.Committee)
}

// admitAbsences unlists the controllers of a draft that have a planned absence. It drops the
// absences that the cluster cannot afford, so that concurrent requests cannot exceed the limits together.
func (r *Roster) admitAbsences(base *Roster, cluster *model.Cluster, committee []model.NodeID) {
	requesters := r.ListAbsent(PlannedAbsences)
	r.Unlisted = r.Unlisted.Union(slices.DeleteFunc(slices.Clone(requesters), base.Lists))
	for _, id := range requesters {
		if !r.Lists(id) || r.CheckAbsence(id, r.GetAbsence(id), cluster, committee) == nil {
			r.Unlisted = r.Unlisted.Union(Set{id})
			continue
		}
		condition := r.Conditions.Find(id)
		condition.Defects &^= PlannedAbsences
		r.Conditions = r.Conditions.Override(Entries{{id, condition}}).normalize(r.Network)
	}
}
