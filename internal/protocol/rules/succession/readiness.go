package succession

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A sealed change cannot be abandoned, so both committees must be able to complete it before it is sealed.

func listUnready(cluster *model.Cluster, isReady func(model.NodeID) bool) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(cluster.Committee), isReady)
}

// CanHandOver reports whether a majority of the committee of current is ready.
func CanHandOver(current *model.Cluster, isReady func(model.NodeID) bool) bool {
	return len(listUnready(current, isReady)) <= len(current.Committee)/2
}

// CanTakeOver reports whether all but MaxFaults acceptors of next are ready. A majority suffices if the others are all
// acceptors of current: those have vote logs, and the change then adds no absent acceptor.
func CanTakeOver(current, next *model.Cluster, isReady func(model.NodeID) bool) bool {
	unready := listUnready(next, isReady)
	isJoining := func(id model.NodeID) bool { return !slices.Contains(current.Committee, id) }
	return len(unready) <= next.MaxFaults ||
		len(unready) <= len(next.Committee)/2 && !slices.ContainsFunc(unready, isJoining)
}
