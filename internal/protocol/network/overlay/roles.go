package overlay

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// CertifierCount is the number of controllers that act as the root of an acknowledgement round.
const CertifierCount = 3

// Roles holds the rotating roles of one slot. They come from one sequence of candidates: the coordinators of round 1,
// the heads, the previous slot's certifiers, and the coordinators of rounds 3 and later. The first heads coordinate round 2.
type Roles struct {
	Slot model.Slot
	// Source is the previous slot's layout.
	Source *Layout
	// Coordinators are those of the prepared ballot.
	Coordinators []model.NodeID
	Heads        []model.NodeID
	// Collectors receive the offers of a later slot. They are the heads, and the candidates after the certifiers if those are too few.
	Collectors []model.NodeID

	certifiers []model.NodeID
	topology   *Topology
	// turn numbers the consensus instances. The roles rotate with it.
	turn      model.Slot
	ringStart int
	// balanced precedes the ring if its members have other roles, or if the roster gives the roles to the committee.
	balanced []model.NodeID
	// The first pairCount of acceptors have the next pairCount as their partners.
	acceptors []model.NodeID
	pairCount int
}

func computeGCD(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// getRingStart returns the index after stepCount steps around a ring of length. A step is the first one from stride on that visits every index.
func getRingStart(stepCount uint64, stride, length int) int {
	for computeGCD(stride, length) != 1 {
		stride++
	}
	return int(stepCount % uint64(length) * uint64(stride) % uint64(length))
}

func (t *Topology) buildRoles(slot model.Slot, source *Layout) *Roles {
	// The slots after an instance have the roles of the next one, so that a stride skips no turn.
	stride := source.Roster.GetName().Stride
	turn := stride.RoundUp(slot) / stride.CountSlots()
	roles := &Roles{Slot: slot, Source: source, topology: t, turn: turn, ringStart: t.getTurnStart(turn, source.Tree)}
	if source.Roster.GetName().HasCommitteeRoles() {
		roles.balanced = t.listCommitteeCandidates(turn)
	} else if !source.isRingIdle {
		roles.balanced = t.balanceCandidates(turn, source)
	}
	headsEnd := t.PreparedSetSize + len(source.Heads)
	candidates := roles.listCandidates(roles.getFirstRoundsCount())
	// A controller with two indexes of the prepared ballot would count twice toward its majority.
	if len(candidates) < t.PreparedSetSize {
		panic(fmt.Sprintf("overlay: slot=%d candidates=%v, expected at least %d coordinators", slot, candidates, t.PreparedSetSize))
	}
	for index := 0; len(candidates) < roles.getFirstRoundsCount(); index++ {
		candidates = append(candidates, candidates[index])
	}
	roles.Coordinators, roles.Heads, roles.certifiers = candidates[:t.PreparedSetSize], candidates[t.PreparedSetSize:headsEnd], candidates[headsEnd:]
	roles.assignCollectors()
	if source.Roster.GetName().HasCommitteeRoles() {
		roles.assignCommitteeCertifiers(headsEnd)
	}
	return roles
}

// getTurnStart returns the index in the ring of the first candidate of turn. The step grows with the number of roles.
func (t *Topology) getTurnStart(turn model.Slot, tree *Tree) int {
	addedCount := max(0, len(tree.Heads)-maxBaseHeadCount, len(tree.Collectors)-maxBaseHeadCount)
	return getRingStart(uint64(turn), t.stride+addedCount, len(tree.ring))
}

// assignCollectors sets r.Collectors. It repeats candidates if there are too few.
func (r *Roles) assignCollectors() {
	count, firstRank := len(r.Source.Collectors), r.getFirstRoundsCount()
	if r.Collectors = slices.Clip(r.Heads[:min(count, len(r.Heads))]); count > len(r.Heads) {
		candidates := r.listCandidates(firstRank + count - len(r.Heads))
		for rank := firstRank; len(r.Collectors) < count; rank++ {
			r.Collectors = append(r.Collectors, candidates[rank%len(candidates)])
		}
	}
}

func (r *Roles) getFirstRoundsCount() int {
	return r.topology.PreparedSetSize + len(r.Source.Heads) + CertifierCount
}

// listCandidates returns the first count candidates, or all if there are fewer.
func (r *Roles) listCandidates(count int) []model.NodeID {
	source, members := r.Source, r.Source.Roster
	candidates := make([]model.NodeID, 0, count)
	lists := [][]model.NodeID{r.balanced, source.ring[r.ringStart:], source.ring[:r.ringStart]}
	appendEligible := func(limit int, isEligible func(model.NodeID) bool) {
		for _, ids := range lists {
			for index := 0; index < len(ids) && len(candidates) < limit; index++ {
				if isEligible(ids[index]) && !slices.Contains(candidates, ids[index]) {
					candidates = append(candidates, ids[index])
				}
			}
		}
	}
	isFit := func(id model.NodeID) bool { return source.IsFit(members, id) }
	appendEligible(count, func(id model.NodeID) bool {
		return isFit(id) && (!source.isRingIdle || source.GetPosition(id).IsLeaf())
	})
	appendEligible(count, isFit)
	// Controllers that are not preferred only make up a full set, unless the slot needs later rounds.
	fullSet := max(r.topology.PreparedSetSize, len(source.Heads))
	ringLimit, reserveLimit, unlistedLimit := fullSet, fullSet, fullSet
	if count > r.getFirstRoundsCount() {
		// It takes two crashes to stop a round, so t crashes cannot stop t/2+1 disjoint sets. Unlisted controllers may be back.
		ringLimit, unlistedLimit = count, max(fullSet, 2*consensus.CoordinatorsPerRound)
		reserveLimit = max(unlistedLimit, min(count, consensus.CoordinatorsPerRound*(r.topology.Cluster.MaxFaults/2+1)))
	}
	appendEligible(ringLimit, members.Lists)
	// The schedule does not allow for the links outside the ring.
	lists = append(lists, source.reserve)
	appendEligible(reserveLimit, members.Lists)
	// A controller in maintenance usually runs, unlike one that has timed out.
	appendEligible(unlistedLimit, func(id model.NodeID) bool { return members.GetAbsence(id) == roster.DefectMaintenance })
	appendEligible(unlistedLimit, func(model.NodeID) bool { return true })
	return candidates
}

// GetCertifiers returns the certifiers of the previous slot.
func (r *Roles) GetCertifiers() []model.NodeID { return r.certifiers }

// GetCoordinators returns the coordinators of a round's gathered ballot.
func (r *Roles) GetCoordinators(round int) []model.NodeID {
	const size = consensus.CoordinatorsPerRound
	switch round {
	case 1:
		return r.Coordinators[:size]
	case 2:
		return r.Heads[:size]
	default:
		// Nobody coordinates twice before all candidates have had a turn, so each round that fails needs crashes of its own.
		// The other heads and the certifiers are busy, so they follow the idle candidates that are preferred too.
		candidates := r.listCandidates(r.getFirstRoundsCount() + (round-2)*size)
		getRank := func(id model.NodeID) int {
			switch hasFirstTurn, hasSecondTurn := slices.Contains(r.Coordinators, id), slices.Contains(r.Heads[:size], id); {
			case hasFirstTurn && hasSecondTurn:
				return 4
			case hasFirstTurn || hasSecondTurn:
				return 3
			case !r.Source.IsFit(r.Source.Roster, id) || r.Source.isInReserve[id]:
				return 2
			case r.HasRootDuty(id):
				return 1
			default:
				return 0
			}
		}
		slices.SortStableFunc(candidates, func(a, b model.NodeID) int { return getRank(a) - getRank(b) })
		coordinators := make([]model.NodeID, size)
		for index := range coordinators {
			coordinators[index] = candidates[((round-3)*size+index)%len(candidates)]
		}
		return coordinators
	}
}

// ListAnnouncers returns the receivers of the votes of the round before round, which is at least 3. They are round's coordinators. Once the rotation
// has wrapped around, all of them can have crashed in an earlier turn, so the coordinators that have just proposed follow them.
func (r *Roles) ListAnnouncers(round int) []model.NodeID {
	announcers := r.GetCoordinators(round)
	if r.topology.Cluster.MaxFaults >= len(announcers) && r.GetOrdinal(round+1, 0) > len(r.Source.ring)-len(r.Source.Roster.Unlisted) {
		for _, id := range r.GetCoordinators(round - 1) {
			if !slices.Contains(announcers, id) {
				announcers = append(announcers, id)
			}
		}
	}
	return announcers
}

// GetOrdinal returns how many coordinators precede the one with index in round.
func (r *Roles) GetOrdinal(round, index int) int {
	if round == 1 {
		return index
	}
	return len(r.Coordinators) + (round-2)*consensus.CoordinatorsPerRound + index
}

// HasRootDuty reports whether id is a coordinator of round 1, a head, or a certifier of the previous slot.
func (r *Roles) HasRootDuty(id model.NodeID) bool {
	return slices.Contains(r.Coordinators, id) || slices.Contains(r.Heads, id) || slices.Contains(r.certifiers, id)
}

// ListDuties returns the duties of slot under the roster that Status.Unlisted and Status.Weak describe.
func (t *Topology) ListDuties(slot model.Slot, unlisted, weak []model.NodeID) []model.Duty {
	members := &roster.Roster{Unlisted: unlisted}
	for _, id := range weak {
		// Each defect has the same effect on the roles.
		members.Conditions = append(members.Conditions, roster.Entry{ID: id, Condition: roster.Condition{Defects: roster.DefectLoss}})
	}
	layout := t.buildLayout(int(slot/RotationSlots), members)
	return t.buildRoles(slot, t.buildLayout(int((slot-1)/RotationSlots), members)).ListDuties(layout, t.buildRoles(slot+1, layout))
}

// ListDuties returns the slot's coordinators of rounds 1 and 2, its acceptors and its relays. Within a role,
// the holders are in the order in which they act. The relays are the heads, those of layout, and the certifiers that next names.
func (r *Roles) ListDuties(layout *Layout, next *Roles) (duties []model.Duty) {
	addDuty := func(id model.NodeID, role model.Role, end time.Duration) {
		if !slices.ContainsFunc(duties, func(duty model.Duty) bool { return duty.ID == id && duty.Role == role }) {
			duties = append(duties, model.Duty{ID: id, Role: role, End: end})
		}
	}
	timing := &layout.Timing
	getSendEnd := func(index int) time.Duration {
		return timing.Announce + layout.Positions[index].Arrival + timing.Core.getBurst(len(layout.Positions[index].Children))
	}
	for _, id := range r.Coordinators {
		addDuty(id, model.RoleCoordinator, timing.Collect+timing.Core.getBurst(timing.ProposeFanOut))
	}
	for group, id := range r.Heads {
		// The heads follow the previous roster, whose tree can have more groups than layout.
		end := getSendEnd(layout.Heads[group%len(layout.Heads)])
		if group < consensus.CoordinatorsPerRound {
			addDuty(id, model.RoleCoordinator, end)
		}
		addDuty(id, model.RoleRelay, end)
	}
	for index, id := range r.GetAcceptors() {
		addDuty(id, model.RoleAcceptor, timing.Collect+timing.Hop+timing.Core.getBurst(index)+timeconst.HostAllowance)
	}
	for _, index := range layout.relays {
		addDuty(layout.GetOccupant(index), model.RoleRelay, getSendEnd(index))
	}
	for _, index := range layout.hubPositions {
		addDuty(layout.GetOccupant(index), model.RoleHub, getSendEnd(index))
	}
	for _, id := range next.GetCertifiers() {
		addDuty(id, model.RoleRelay, timing.ActionDeadline)
	}
	return duties
}
