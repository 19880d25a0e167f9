package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/hubs"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

// PlannedChange is a Change with every random choice made.
type PlannedChange struct {
	AtSlot int
	Origin model.NodeID
	// Cluster is the edited file. Its retention is longer than that of all earlier files, so that no two are equal.
	Cluster model.Cluster
	// The operator applies Cluster while one of the files BaseIndexes is in force. File 0 is the initial one, and file i+1 that of change i.
	BaseIndexes []int
	// The controllers Added start in StartSlot, with Cluster as their cluster file.
	Added     []model.NodeID
	StartSlot int
}

// IsDue reports whether the operator makes a request in a measured slot, unless an earlier one is still open. That is once a second from AtSlot on.
func (c *PlannedChange) IsDue(slot int) bool {
	const retrySlots = 4
	return slot >= c.AtSlot && (slot-c.AtSlot)%retrySlots == 0
}

// PlanChanges requires a validated scenario.
func (s *Scenario) PlanChanges() []PlannedChange {
	planned, _ := s.planChanges()
	return planned
}

// ListClusterFiles returns the initial cluster, and then that of each change. It requires a validated scenario.
func (s *Scenario) ListClusterFiles() []model.Cluster {
	files := []model.Cluster{s.GetCluster()}
	for _, change := range s.PlanChanges() {
		files = append(files, change.Cluster)
	}
	return files
}

// GetFinalFileIndex returns the index of the cluster file that is in force after all changes.
func (s *Scenario) GetFinalFileIndex() int {
	index := len(s.Changes)
	for index > 0 && s.Changes[index-1].IsRival {
		index--
	}
	return index
}

func (s *Scenario) planChanges() (planned []PlannedChange, err error) {
	if len(s.Changes) == 0 {
		return nil, nil
	}
	complete, _ := s.configureCluster()
	editors := []fileEditor{{cluster: s.omitAddedControllers(complete), hasMaxExcluded: s.MaxExcluded != nil, zones: complete.Zones, links: complete.Links}}
	editors[0].scenario, editors[0].groups = s, s.Groups.getDeclared()
	editors[0].cluster.Committee = membership.GetCommittee(&editors[0].cluster)
	// newestIndex is the file of the newest change that is no rival, and baseIndex the file that it edits.
	baseIndex, newestIndex := 0, 0
	for index := range s.Changes {
		change := &s.Changes[index]
		if change.IsRival {
			planned[newestIndex-1].BaseIndexes = append(planned[newestIndex-1].BaseIndexes, index+1)
		} else {
			baseIndex, newestIndex = newestIndex, index+1
		}
		editor, base := editors[baseIndex], &editors[baseIndex].cluster
		editor.random, editor.cluster.RetentionSlots = s.NewRandom(streamChanges, index), editors[index].cluster.RetentionSlots+1
		editor.unstarted = listUnstarted(planned, change.AtSlot)
		if err := editor.applyChange(base, change); err != nil {
			return nil, fmt.Errorf("changes[%d]: %w", index, err)
		}
		members := base.ListMembers()
		origin := model.NodeID(*cmp.Or(change.Origin, new(int(members[editor.random.IntN(len(members))]))))
		if !base.IsMember(origin) {
			return nil, fmt.Errorf("changes[%d].origin=%d, expected a controller that is a member before the change", index, origin)
		}
		editors, planned = append(editors, editor), append(planned, PlannedChange{
			AtSlot: change.AtSlot, Origin: origin, Cluster: editor.cluster, BaseIndexes: []int{baseIndex},
			Added: slices.DeleteFunc(editor.cluster.ListMembers(), base.IsMember), StartSlot: *cmp.Or(change.StartSlot, &change.AtSlot),
		})
	}
	return planned, nil
}

// listUnstarted returns the controllers that the changes in planned add, and that start after slotIndex.
func listUnstarted(planned []PlannedChange, slotIndex int) (ids []model.NodeID) {
	for _, change := range planned {
		if change.StartSlot > slotIndex {
			ids = append(ids, change.Added...)
		}
	}
	return ids
}

// fileEditor edits a copy of a cluster file. It never writes to the lists that the copy shares with the original.
type fileEditor struct {
	cluster model.Cluster
	// hasMaxExcluded is false while max_excluded has its default, which follows max_faults and the number of members.
	hasMaxExcluded bool
	// zones and links also cover the controllers that later changes add. links is nil if all are the default link.
	zones  []int
	links  []model.Link
	random *rand.Rand
	// unstarted lists the added controllers that have not run by the time of the change.
	unstarted []model.NodeID
	// usedFeeders has the site and the point of each row of all earlier tables.
	usedFeeders model.FeederTable
	// groups has the declarations in force, which scenario resolves.
	groups   []Group
	scenario *Scenario
}

func (e *fileEditor) applyChange(base *model.Cluster, change *Change) error {
	cluster := &e.cluster
	if change.Zones != nil {
		e.zones = model.NewCluster(len(e.zones), 0, *change.Zones).Zones
	}
	cluster.Zones, cluster.Committee = e.zones[:base.GetSize()+change.AddedCount], nil
	cluster.Removed = slices.Sorted(slices.Values(slices.Concat(base.Removed, e.selectMembers(change.Removed, base, base))))
	cluster.MaxFaults, cluster.Depth = *cmp.Or(change.MaxFaults, &base.MaxFaults), *cmp.Or(change.Depth, &base.Depth)
	if e.hasMaxExcluded = e.hasMaxExcluded || change.MaxExcluded != nil; e.hasMaxExcluded {
		cluster.MaxExcluded = *cmp.Or(change.MaxExcluded, &base.MaxExcluded)
	} else {
		cluster.MaxExcluded = model.NewCluster(cluster.CountMembers(), cluster.MaxFaults, 1).MaxExcluded
	}
	e.editLinks(base, change)
	cluster.Cells = hubs.AssignCells(cluster)
	e.editPolicy(base, change)
	e.editFeeders(base, change)
	if change.Groups != nil {
		e.groups = change.Groups
	}
	e.scenario.configureGroups(cluster, e.groups)
	setPauseAllowance(cluster, change.PauseAllowanceMs)
	if change.ActionWaitMs != nil {
		cluster.ActionWait = ConvertMilliseconds(*change.ActionWaitMs)
	}
	if err := cmp.Or(validatePauseAllowance(change.PauseAllowanceMs), cluster.Validate()); err != nil {
		return err
	}
	e.selectCommittee(base, e.selectMembers(change.ReplacedAcceptors, base, cluster))
	return nil
}

// selectMembers returns the members of cluster that target selects, which can be nil. The acceptors are those of base.
func (e *fileEditor) selectMembers(target *Target, base, cluster *model.Cluster) []model.NodeID {
	if target == nil {
		return nil
	}
	isNoMember := func(id model.NodeID) bool { return !cluster.IsMember(id) }
	return slices.DeleteFunc(target.selectFixed(e.random, e.zones, base, isNoMember), isNoMember)
}

func (e *fileEditor) editLinks(base *model.Cluster, change *Change) {
	e.links = slices.Clone(e.links)
	for _, declared := range change.Links {
		if e.links == nil {
			e.links = slices.Repeat([]model.Link{base.Link}, len(e.zones))
		}
		declared.updateLinks(e.links, e.selectMembers(&declared.Target, base, &e.cluster))
	}
	e.cluster.Links = e.links[:min(len(e.links), e.cluster.GetSize())]
}

func (e *fileEditor) editPolicy(base *model.Cluster, change *Change) {
	cluster := &e.cluster
	if change.Policy != nil {
		cluster.Policy = change.Policy.convertToModel()
	}
	if change.MaxSetpointKilowatts != nil {
		cluster.MaxSetpointKilowatts = uint32(*change.MaxSetpointKilowatts)
	}
	if len(base.Policy.ProposalCaps)+len(change.ProposalCaps) > 0 {
		cluster.Policy.ProposalCaps = slices.Repeat([]uint32{model.NoProposalCap}, cluster.GetSize())
		copy(cluster.Policy.ProposalCaps, base.Policy.ProposalCaps)
	}
	for _, limit := range change.ProposalCaps {
		for _, id := range e.selectMembers(&limit.Target, base, cluster) {
			cluster.Policy.ProposalCaps[id] = uint32(limit.Kilowatts)
		}
	}
}

// selectCommittee fills the seats as if the acceptors among replaced were removed. Those that the committee cannot spare stay.
func (e *fileEditor) selectCommittee(base *model.Cluster, replaced []model.NodeID) {
	candidates, memberCount := e.cluster, e.cluster.CountMembers()
	replaced = slices.DeleteFunc(replaced, func(id model.NodeID) bool { return !slices.Contains(base.Committee, id) })
	replaced = replaced[:min(len(replaced), memberCount-model.GetCommitteeSize(memberCount, candidates.MaxFaults))]
	candidates.Removed = slices.Sorted(slices.Values(slices.Concat(candidates.Removed, replaced)))
	membership.UpdateCommittee(base, &candidates, e.unstarted...)
	e.cluster.Committee = candidates.Committee
}
