// Package knowledge holds the rules of epistemic gossip: what an
// acknowledgement states, and how acknowledgements merge.
package knowledge

// WindowSlots is how many slots one acknowledgement or certificate covers.
const WindowSlots = 64

// Levels states what a group of controllers holds. Index i is the slot i before
// the anchor. The value is 0 if a member lacks the decision, and otherwise the
// lowest level of a member plus 1: the depth that the statement proves once the
// group covers every live controller.
type Levels [WindowSlots]uint8

// Intersect lowers l to what both groups hold.
func (l *Levels) Intersect(other *Levels) {
	if *l == *other {
		return
	}
	for index, depth := range other {
		l[index] = min(l[index], depth)
	}
}
