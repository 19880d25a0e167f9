package overlay

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// lossyPercent is the loss from which a slow leaf gets two copies instead of one.
	lossyPercent = 0.3
	// minCopyBudget is the budget that two copies in each direction need.
	minCopyBudget = 24
)

// deriveArrivals sets each position's Hop and Arrival from the send orders, and Timing.Spread.
func (b *builder) deriveArrivals() {
	b.Timing.Spread = 0
	serializations := make([]int, len(b.Positions))
	for index := range b.Positions {
		position, path := &b.Positions[index], b.getPathAt(index)
		if position.IsHead() {
			position.Hop, position.Arrival = b.Timing.Hop, b.voter.getBurst(position.Group)
		}
		for rank, receiver := range position.Receivers {
			if child := &b.Positions[receiver]; child.Parent == index {
				childPath := b.getPathAt(receiver)
				serializations[receiver] = serializations[index] + rank + 2
				b.Timing.serializations = max(b.Timing.serializations, serializations[receiver])
				child.Hop, child.Arrival = path.GetHop(childPath), position.Arrival+path.getBurst(rank)+path.GetLatency(childPath)
				if child.IsSlow = child.IsLeaf() && child.Hop > 2*b.Timing.Hop; !child.IsSlow {
					b.Timing.Spread = max(b.Timing.Spread, child.Arrival)
				}
			}
		}
	}
}

// countCopies returns how many copies of the decision a position gets from other groups. A relay gets one,
// so that no loss delays a subtree by a round trip. A leaf gets some only where a repair would be too late.
func (b *builder) countCopies(index int) int {
	position, path, timing := &b.Positions[index], b.getPathAt(index), &b.Timing
	arrival := timing.Announce + position.Arrival
	switch {
	case position.IsHead():
		return 0
	case !position.IsLeaf():
		return 1
	case timing.GetPullOffset(position)+2*position.Hop <= model.DecisionDeadline || !position.IsSlow && arrival > model.DecisionDeadline:
		return 0
	case path.Budget < minCopyBudget:
		return 1
	case position.IsSlow && path.LossPercent < lossyPercent && b.links.IsPreferred(b.occupants[index]):
		return 1
	default:
		return 2
	}
}

// addCopies gives each copy to the sender that can send it first, at the level of the receiver's parent.
// Slow leaves are served before all others, and the other copies after the sender's children.
func (b *builder) addCopies() {
	depths, sendersByDepth := make([]int, len(b.Positions)), map[int][]int{}
	slowCounts := make([]int, len(b.Positions))
	for index := range b.Positions {
		position := &b.Positions[index]
		if !position.IsHead() {
			depths[index] = depths[position.Parent] + 1
		}
		if position.IsSlow {
			slowCounts[position.Parent]++
		} else if !position.IsLeaf() {
			sendersByDepth[depths[index]] = append(sendersByDepth[depths[index]], index)
		}
	}
	for index := range b.Positions {
		position, copyCount := &b.Positions[index], b.countCopies(index)
		if position.IsSlow {
			position.AckCopies = copyCount
		}
		usedGroups := []int{position.Group}
		for range copyCount {
			best, bestTime, bestRank := -1, model.Never, 0
			for _, candidate := range sendersByDepth[depths[index]-1] {
				sender, path := &b.Positions[candidate], b.getPathAt(candidate)
				rank := len(sender.Receivers)
				if position.IsSlow {
					rank = slowCounts[candidate]
				}
				sendTime := sender.Arrival + time.Duration(rank)*path.SerializationDelay
				if sendTime < bestTime && len(sender.Receivers) < path.Budget/2 && !slices.Contains(usedGroups, sender.Group) {
					best, bestTime, bestRank = candidate, sendTime, rank
				}
			}
			if best < 0 {
				break
			}
			sender := &b.Positions[best]
			sender.Receivers, usedGroups = slices.Insert(sender.Receivers, bestRank, index), append(usedGroups, sender.Group)
			if position.IsSlow {
				slowCounts[best]++
			}
		}
	}
}
