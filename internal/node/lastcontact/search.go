// Package lastcontact finds what each absent site shed when it was last in contact with the cluster.
// It reads only the controller's history, so it causes no traffic, and its results survive a restart.
package lastcontact

import (
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

// outputSet summarizes the outputs of some slots. The zero value is empty.
type outputSet struct {
	// bounds holds the lowest and the highest grid-wide output under each condition, in kW.
	bounds map[shareCondition][2]uint32
	// isIncomplete is set if the outcome, the levels or the configuration of one of the slots are unknown.
	isIncomplete bool
}

// shareCondition is all that determines a site's share besides the grid-wide output.
type shareCondition struct {
	cluster *model.Cluster
	levels  model.GroupLevels
}

func (s *outputSet) addOutput(condition shareCondition, kilowatts uint32) {
	if s.bounds == nil {
		s.bounds = map[shareCondition][2]uint32{}
	}
	bounds, found := s.bounds[condition]
	if !found {
		bounds[0] = math.MaxUint32
	}
	s.bounds[condition] = [2]uint32{min(bounds[0], kilowatts), max(bounds[1], kilowatts)}
}

func (s *outputSet) addRecord(configuration *backend.Configuration, record *model.SlotRecord) {
	if !record.HasOutput {
		return
	}
	inForce, epoch := configuration.GetSlotConfiguration(record.Slot)
	output, isKnown := record.FindOutput(&inForce.Cluster)
	if epoch != 0 && isKnown {
		s.addOutput(shareCondition{&inForce.Cluster, output.Levels}, output.Kilowatts)
	} else {
		s.isIncomplete = true
	}
}

func (s *outputSet) addSet(other *outputSet) {
	s.isIncomplete = s.isIncomplete || other.isIncomplete
	for condition, bounds := range other.bounds {
		s.addOutput(condition, bounds[0])
		s.addOutput(condition, bounds[1])
	}
}

// describeSite returns the bounds for the site id, whose last output is one of s.
func (s *outputSet) describeSite(id model.NodeID, cache *shares.Cache) model.AbsentSite {
	site := model.AbsentSite{ID: id, IsKnown: true, HasNoContact: true, MinKilowatts: math.MaxUint32}
	for condition, bounds := range s.bounds {
		for _, bound := range bounds {
			kilowatts := getSiteKilowatts(condition.cluster, cache, id, model.Output{Kilowatts: bound, Levels: condition.levels})
			site.MinKilowatts, site.MaxKilowatts = min(site.MinKilowatts, kilowatts), max(site.MaxKilowatts, kilowatts)
		}
		site.HasNoContact = site.HasNoContact && !condition.cluster.IsMember(id)
	}
	return site
}

// getSiteKilowatts returns the value that the equipment of id follows at output.
func getSiteKilowatts(cluster *model.Cluster, cache *shares.Cache, id model.NodeID, output model.Output) uint32 {
	if !cluster.IsMember(id) {
		return 0 // A site sheds nothing before it is added.
	}
	return cache.GetSiteKilowatts(cluster, id, shares.GetEquipmentOutput(cluster, output))
}

// siteSearch is the state of the search for one site.
type siteSearch struct {
	// candidates holds the outputs of which the site can have applied one last.
	candidates outputSet
	// includedCount counts the consecutive applied slots whose first marks include the site. The last of them is lastIncluded.
	includedCount int
	lastIncluded  model.Slot
}

func (s *siteSearch) addAppliedSlot(configuration *backend.Configuration, record *model.SlotRecord, isIncluded bool) {
	if !isIncluded {
		s.includedCount = 0
		return
	}
	s.candidates.addRecord(configuration, record)
	if s.includedCount++; s.includedCount == 1 {
		s.lastIncluded = record.Slot
	}
}

// buildResult describes the site id once its search has settled. visited holds the outputs of all slots since then.
func (s *siteSearch) buildResult(id model.NodeID, visited *outputSet, cache *shares.Cache) model.AbsentSite {
	site := s.candidates.describeSite(id, cache)
	if s.candidates.isIncomplete {
		return model.AbsentSite{ID: id, MaxKilowatts: site.MaxKilowatts}
	}
	later := visited.describeSite(id, cache)
	site.AddLaterRange(later.MinKilowatts, later.MaxKilowatts)
	return site
}

// Query selects the sites of one search.
type Query struct {
	// The marks of the applied Slot count out Sites.
	Slot  model.Slot
	Sites []model.NodeID
	// PlannedSites have requested their absence. It can include other sites than Sites.
	PlannedSites roster.Set
	// ActionDelay is that of the cluster, in slots.
	ActionDelay int
}

// minSettlingMarks keeps slots without marks, in which no site applies anything, from counting as settling time.
const minSettlingMarks = 3

// getSettlingSlots returns for how many slots a site takes part in the marks before it has applied the first. A mark proves
// only that the site holds the decision. It applies that one action delay later, or two after a lost verdict.
func (q Query) getSettlingSlots() int { return 2*q.ActionDelay + 2 }

// getLookbackSlots returns how many of the last slots that include id can all be unapplied there. A
// site is fenced from its request for an absence, but takes part in the marks until a roster unlists it.
func (q Query) getLookbackSlots(id model.NodeID) int {
	if q.PlannedSites.Contains(id) {
		return GetPlannedLookbackSlots(q.ActionDelay)
	}
	return q.getSettlingSlots()
}

// GetPlannedLookbackSlots returns for how many slots the output must be constant before a planned absence, so that FindSites knows the site's exact share.
func GetPlannedLookbackSlots(actionDelay int) int {
	return Query{ActionDelay: actionDelay}.getSettlingSlots() + timeconst.AbsenceRequestSlots
}

// isLongGap reports whether a site can return and leave again between two slots that this controller has applied.
func (q Query) isLongGap(earlier, later model.Slot) bool {
	return int(later-earlier) > 2*q.getSettlingSlots()
}

// FindSites returns those of the query's sites of which the history shows a contact.
// records yields the stored slots in descending order, from the query's slot.
func FindSites(query Query, configuration *backend.Configuration, records iter.Seq[model.SlotRecord]) []model.AbsentSite {
	var found []model.AbsentSite
	searches, cache := map[model.NodeID]*siteSearch{}, new(shares.Cache)
	for _, id := range query.Sites {
		searches[id] = &siteSearch{}
	}
	// gap holds the slots since the last applied one. Other controllers can have applied them, with any site.
	var gap, visited outputSet
	laterStored, laterApplied, isAnyIncluded := query.Slot+1, model.SlotRecord{Slot: query.Slot + 1}, true
	for record := range records {
		gap.isIncomplete, laterStored = gap.isIncomplete || record.Slot != laterStored-1, record.Slot
		visited.addRecord(configuration, &record)
		if record.AppliedAt == 0 || record.KnownDepth == 0 {
			gap.addRecord(configuration, &record)
			continue
		}
		isGapLong := query.isLongGap(record.Slot, laterApplied.Slot)
		if isGapLong || isAnyIncluded || len(record.ExcludedLater) > 0 || !slices.Equal(record.Excluded, laterApplied.Excluded) {
			isAnyIncluded = false
			maps.DeleteFunc(searches, func(id model.NodeID, search *siteSearch) bool {
				isIncluded := !roster.Set(record.Excluded).Contains(id) || roster.Set(record.ExcludedLater).Contains(id)
				if isIncluded || isGapLong || search.includedCount > 0 {
					search.candidates.addSet(&gap)
				}
				search.addAppliedSlot(configuration, &record, isIncluded)
				isAnyIncluded = isAnyIncluded || isIncluded
				isSettled := search.includedCount >= minSettlingMarks && int(search.lastIncluded-record.Slot)+1 >= query.getLookbackSlots(id)
				if isSettled {
					found = append(found, search.buildResult(id, &visited, cache))
				}
				return isSettled
			})
		}
		if gap, laterApplied = (outputSet{}), record; len(searches) == 0 {
			break
		}
	}
	return found
}
