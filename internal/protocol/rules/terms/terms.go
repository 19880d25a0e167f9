// Package terms maps each slot to the committee that decides it. A term is the consecutive epochs that have the same committee and max_faults.
package terms

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

const (
	// LeadSlots is how many slots before its first one a term binds the tags of datagrams, and its committee serves the
	// probes. A datagram concerns at most the second slot after its timestamp, so this includes all that concern the slot before the term.
	LeadSlots = 3
	// MaxNoticeSlots exceeds the time from the choice of a term to its start. A clock that is further behind is wrong.
	MaxNoticeSlots = 256
)

// Term is immutable.
type Term struct {
	ID model.TermID
	// FirstSlot is the first slot that Committee decides, or 0 in the first term.
	FirstSlot model.Slot
	Committee []model.NodeID
	Quorums   consensus.Quorums
	// LastEpoch is the newest epoch of the term that the controller holds, and Cluster that epoch's.
	LastEpoch uint32
	Cluster   *model.Cluster

	// digest covers the fields up to Quorums.
	digest uint64
}

func newTerm(configuration *model.Configuration) *Term {
	cluster := &configuration.Cluster
	t := &Term{
		ID: configuration.Term, FirstSlot: configuration.GetTermFirstSlot(), LastEpoch: configuration.Epoch, Cluster: cluster,
		Committee: cluster.Committee, Quorums: consensus.NewQuorums(cluster.CountMembers(), cluster.MaxFaults),
	}
	digest := sha256.Sum256(fmt.Append(nil, t.ID, t.FirstSlot, t.Committee, cluster.MaxFaults))
	t.digest = binary.BigEndian.Uint64(digest[:])
	return t
}

// IsAcceptor reports whether id is in the committee. It is false for a nil term.
func (t *Term) IsAcceptor(id model.NodeID) bool { return t != nil && slices.Contains(t.Committee, id) }

// HasSameCommittee reports whether other differs at most in its epoch.
func (t *Term) HasSameCommittee(other *Term) bool { return t.digest == other.digest }

// GetInheritedHorizon returns the last slot in which the previous committee's horizon lets a controller act.
// Every horizon read in the term includes it, because the term's own committee has not stored it.
func (t *Term) GetInheritedHorizon() model.Slot { return t.FirstSlot + 1 }

// Table holds the terms that one controller has stored.
type Table struct {
	// terms is ascending and not empty. It can have gaps.
	terms   []*Term
	current *Term
	// highestEntered is the highest argument of EnterTerm.
	highestEntered model.TermID
}

// NewTable returns the table of configurations, which are as for SetConfigurations.
func NewTable(configurations ...*model.Configuration) *Table {
	t := &Table{current: &Term{}}
	t.SetConfigurations(configurations)
	return t
}

// SetConfigurations takes the committed configurations in ascending order of epoch or, without any, the cluster file. A term that has not changed keeps its address.
func (t *Table) SetConfigurations(configurations []*model.Configuration) {
	previous, currentID := t.terms, t.current.ID
	t.terms = nil
	for index, configuration := range configurations {
		if index+1 < len(configurations) && configurations[index+1].Term == configuration.Term {
			continue
		}
		if kept := slices.IndexFunc(previous, func(term *Term) bool { return term.Cluster == &configuration.Cluster }); kept >= 0 {
			t.terms = append(t.terms, previous[kept])
		} else {
			t.terms = append(t.terms, newTerm(configuration))
		}
	}
	t.current = t.terms[0]
	t.EnterTerm(currentID)
}

// ListTerms returns the terms in ascending order. The caller must not change the list.
func (t *Table) ListTerms() []*Term { return t.terms }

// GetNewest returns the newest term, which may not have begun.
func (t *Table) GetNewest() *Term { return t.terms[len(t.terms)-1] }

// GetCurrent returns the term whose committee has the time and the horizon. It never goes back to an earlier one.
func (t *Table) GetCurrent() *Term { return t.current }

// EnterTerm makes the newest known term up to id the current one, unless a later one is.
func (t *Table) EnterTerm(id model.TermID) {
	t.highestEntered = max(t.highestEntered, id)
	for _, term := range t.terms {
		if term.ID > t.current.ID && term.ID <= id {
			t.current = term
		}
	}
}

// IsOutdated reports whether a term has begun that is newer than all in the table.
func (t *Table) IsOutdated() bool { return t.highestEntered > t.GetNewest().ID }

// ForgetMissingTerms makes IsOutdated false, until a peer states such a term again.
func (t *Table) ForgetMissingTerms() { t.highestEntered = min(t.highestEntered, t.GetNewest().ID) }

// EnterSlot advances the current term to that of a controller whose time is in slot.
func (t *Table) EnterSlot(slot model.Slot) {
	if newest := t.GetNewest(); newest != t.current && newest.FirstSlot > slot+MaxNoticeSlots {
		t.current = newest
	} else if newest != t.current {
		t.EnterTerm(t.terms[t.findIndex(slot+LeadSlots)].ID)
	}
}

func (t *Table) findIndex(slot model.Slot) int {
	index := len(t.terms) - 1
	for index > 0 && t.terms[index].FirstSlot > slot {
		index--
	}
	return index
}

// GetTagContext returns what the tag of a datagram binds whose timestamp is in slot.
func (t *Table) GetTagContext(slot model.Slot) uint64 {
	return t.terms[t.findIndex(slot+LeadSlots)].digest
}

// Find returns the term of slot, or nil if a term that the controller lacks can have it.
func (t *Table) Find(slot model.Slot) *Term {
	index := t.findIndex(slot)
	if term := t.terms[index]; term.FirstSlot <= slot && (index == len(t.terms)-1 || uint32(t.terms[index+1].ID) == term.LastEpoch) {
		return term
	}
	return nil
}

// HasAcceptor reports whether id is in the committee of any term.
func (t *Table) HasAcceptor(id model.NodeID) bool {
	return slices.ContainsFunc(t.terms, func(term *Term) bool { return term.IsAcceptor(id) })
}
