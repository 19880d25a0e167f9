package model

import (
	"slices"
)

// NodeSet is an ascending, immutable list of controllers.
type NodeSet []NodeID

// Contains reports whether id is a member.
func (s NodeSet) Contains(id NodeID) bool {
	_, found := slices.BinarySearch(s, id)
	return found
}

// Equals takes constant time for two sets that share their memory, as those of consecutive slots usually do.
func (s NodeSet) Equals(other NodeSet) bool {
	return len(other) == len(s) && (len(s) == 0 || &s[0] == &other[0] || slices.Equal(s, other))
}

// Includes reports whether every member of other is a member of s.
func (s NodeSet) Includes(other NodeSet) bool {
	if len(other) >= len(s) {
		return s.Equals(other)
	}
	for _, id := range other {
		if s = s.skipBelow(id); len(s) == 0 || s[0] != id {
			return false
		}
	}
	return true
}

// skipBelow returns the members from id on. Its exponential search takes time logarithmic in the number skipped,
// so a merge is linear for similar sets, and logarithmic in the larger one if the other is small.
func (s NodeSet) skipBelow(id NodeID) NodeSet {
	end := 0
	for end < len(s) && s[end] < id {
		end = 2*end + 1
	}
	if end <= 1 {
		return s[end:]
	}
	index, _ := slices.BinarySearch(s[:min(end, len(s))], id)
	return s[index:]
}

// Union returns the union. It returns s itself if other adds nothing.
func (s NodeSet) Union(other NodeSet) NodeSet {
	if len(s) == 0 {
		return other
	}
	if s.Includes(other) {
		return s
	}
	return s.mergeSet(other, true)
}

// Toggle returns the symmetric difference. It returns s itself if other is empty.
func (s NodeSet) Toggle(other NodeSet) NodeSet {
	if len(other) == 0 {
		return s
	}
	if s.Equals(other) {
		return NodeSet{}
	}
	return s.mergeSet(other, false)
}

// mergeSet returns the members of exactly one of the sets, and those of both if keepsCommon is set.
func (s NodeSet) mergeSet(other NodeSet, keepsCommon bool) NodeSet {
	merged := NodeSet{}
	for _, id := range other {
		rest := s.skipBelow(id)
		merged, s = append(merged, s[:len(s)-len(rest)]...), rest
		isCommon := len(s) > 0 && s[0] == id
		if isCommon {
			s = s[1:]
		}
		if keepsCommon || !isCommon {
			merged = append(merged, id)
		}
	}
	return append(merged, s...)
}

// Subtract returns the members of s that are not in other.
func (s NodeSet) Subtract(other NodeSet) (difference NodeSet) {
	if s.Equals(other) {
		return nil
	}
	for _, id := range s {
		if other = other.skipBelow(id); len(other) == 0 || other[0] != id {
			difference = append(difference, id)
		}
	}
	return difference
}

// Intersect returns the members of both sets. It returns s itself if other includes it.
func (s NodeSet) Intersect(other NodeSet) NodeSet { return s.Toggle(s.Subtract(other)) }

// NewNodeSet sorts ids in place and removes duplicates.
func NewNodeSet(ids []NodeID) NodeSet {
	slices.Sort(ids)
	return slices.Compact(ids)
}
