package roster

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Set is an ascending, immutable list of controllers.
type Set []model.NodeID

// Contains reports whether id is a member.
func (s Set) Contains(id model.NodeID) bool {
	_, found := slices.BinarySearch(s, id)
	return found
}

// Includes reports whether every member of other is a member of s.
func (s Set) Includes(other Set) bool {
	return !slices.ContainsFunc(other, func(id model.NodeID) bool { return !s.Contains(id) })
}

// Union returns the union. It returns s itself if other adds nothing.
func (s Set) Union(other Set) Set {
	if len(s) == 0 {
		return other
	}
	if s.Includes(other) {
		return s
	}
	return NewSet(slices.Concat(s, other))
}

// Toggle returns the symmetric difference. It returns s itself if other is empty.
func (s Set) Toggle(other Set) Set {
	if len(other) == 0 {
		return s
	}
	return NewSet(slices.DeleteFunc(slices.Concat(s, other), func(id model.NodeID) bool {
		return s.Contains(id) && other.Contains(id)
	}))
}

// NewSet sorts ids in place and removes duplicates.
func NewSet(ids []model.NodeID) Set {
	slices.Sort(ids)
	return slices.Compact(ids)
}
