package membership

import (
	"cmp"
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A substitute holds the seat of a dead acceptor until that has returned. The declared committee never changes by
// itself, so the operator's cluster file stays true, and the spread returns with the sites.

// SetSubstitutions replaces those of cluster, whose other fields must be valid. It omits each of substitutions that
// does not apply: its acceptor is not declared, its substitute is declared or cannot be an acceptor, or the cluster
// replaces none.
func SetSubstitutions(cluster *model.Cluster, substitutions []model.Substitution) {
	cluster.DropSubstitutions()
	declared := slices.Clone(cluster.Committee)
	for _, entry := range substitutions {
		seat := slices.Index(declared, entry.Acceptor)
		isEligible := cluster.IsMember(entry.Substitute) && GetVoteTime(cluster, entry.Substitute) != model.Never
		isIdle := !slices.Contains(declared, entry.Substitute) && !slices.Contains(cluster.Committee, entry.Substitute)
		if cluster.AcceptorTimeout != 0 && isEligible && isIdle && seat >= 0 &&
			cluster.Committee[seat] == entry.Acceptor {
			cluster.Committee[seat], cluster.Substitutions = entry.Substitute, append(cluster.Substitutions, entry)
		}
	}
	slices.SortFunc(
		cluster.Substitutions,
		func(a, b model.Substitution) int { return cmp.Compare(a.Acceptor, b.Acceptor) },
	)
}

// PlanSubstitutions returns the cluster that answers request. It equals that of request.Base if nothing can be
// improved.
func PlanSubstitutions(request *model.ReplacementRequest) model.Cluster {
	plan := newSeatPlan(request, func(entry model.Substitution) bool {
		return slices.Contains(request.Returned, entry.Acceptor) || slices.Contains(request.Dead, entry.Substitute)
	})
	// An early return frees a substitute. It is the last resort, because two groups of sites that fail in turn would
	// otherwise move the committee each time.
	if len(plan.vacancies) > 0 {
		early := newSeatPlan(request, func(model.Substitution) bool { return true })
		if len(early.vacancies) < len(plan.vacancies) {
			plan = early
		}
	}
	var substitutions []model.Substitution
	for _, acceptor := range slices.Sorted(maps.Keys(plan.substitutes)) {
		substitutions = append(
			substitutions,
			model.Substitution{Acceptor: acceptor, Substitute: plan.substitutes[acceptor]},
		)
	}
	cluster := request.Base.Cluster
	SetSubstitutions(&cluster, substitutions)
	return cluster
}

// seatPlan names each seat by its declared acceptor.
type seatPlan struct {
	cluster     *model.Cluster
	declared    []model.NodeID
	substitutes map[model.NodeID]model.NodeID
	// vacancies holds the seats whose holders are dead.
	vacancies []model.NodeID
}

// newSeatPlan ends the substitutions for which mayEnd holds and whose acceptors are available, and then fills the
// vacancies.
func newSeatPlan(request *model.ReplacementRequest, mayEnd func(model.Substitution) bool) *seatPlan {
	cluster := &request.Base.Cluster
	p := &seatPlan{
		cluster:     cluster,
		declared:    cluster.GetDeclaredCommittee(),
		substitutes: map[model.NodeID]model.NodeID{},
	}
	for _, entry := range cluster.Substitutions {
		if !mayEnd(entry) || containsID(request.Unavailable, entry.Acceptor) {
			p.substitutes[entry.Acceptor] = entry.Substitute
		}
	}
	var seated []model.NodeID
	for _, seat := range p.declared {
		if holder := p.getHolder(seat); slices.Contains(request.Dead, holder) {
			p.vacancies = append(p.vacancies, seat)
		} else {
			seated = append(seated, holder)
		}
	}
	ids := slices.DeleteFunc(cluster.ListMembers(), func(id model.NodeID) bool {
		return containsID(request.Unavailable, id) || slices.Contains(p.declared, id) || slices.Contains(seated, id)
	})
	getPreference := func(id model.NodeID) preference {
		if containsID(request.Unreliable, id) {
			return preferenceAbsent
		}
		return preferenceRunning
	}
	for _, next := range rankCandidates(cluster, seated, ids, getPreference) {
		if len(p.vacancies) > 0 && next.preference != preferenceIneligible {
			p.offerVacancy(next.id)
		}
	}
	return p
}

func containsID(ascendingIDs []model.NodeID, id model.NodeID) bool {
	_, isFound := slices.BinarySearch(ascendingIDs, id)
	return isFound
}

func (p *seatPlan) getHolder(seat model.NodeID) model.NodeID {
	if substitute, hasSubstitute := p.substitutes[seat]; hasSubstitute {
		return substitute
	}
	return seat
}

// offerVacancy gives id a vacant seat, unless that could take its zone beyond getZoneLimit. A seat counts for the
// zones of both its declared acceptor and its holder, so the limit also holds whichever acceptors return.
func (p *seatPlan) offerVacancy(id model.NodeID) {
	countsForZone := func(seat model.NodeID) bool {
		return p.cluster.AreInSameZone(seat, id) || p.cluster.AreInSameZone(p.getHolder(seat), id)
	}
	index := slices.IndexFunc(p.vacancies, countsForZone)
	if index < 0 {
		seatCount := 0
		for _, seat := range p.declared {
			if countsForZone(seat) {
				seatCount++
			}
		}
		if seatCount >= getZoneLimit(p.cluster) {
			return
		}
		index = 0
	}
	p.substitutes[p.vacancies[index]] = id
	p.vacancies = slices.Delete(p.vacancies, index, index+1)
}
