package shedding

import (
	"cmp"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/groups"
)

// This file connects package groups to the state, the offers and the queue of commands.

// GetOutput returns what equipment follows once the slot of s is applied.
func (s *State) GetOutput() model.Output {
	return model.Output{Kilowatts: s.policy.Output, Levels: s.groups.GetLevels()}
}

// GetGroups returns the part of the state that holds the orders of the load groups.
func (s *State) GetGroups() groups.State { return s.groups }

// advanceGroups follows the slot's other command, and precedes the bounds, whose room depends on the result.
func (s *State) advanceGroups(cluster *model.Cluster, offer *Offer, markedSlot model.Slot) {
	input := groups.Input{Slot: s.slot, MarkedSlot: markedSlot, Commands: offer.groupCommands, Blocked: s.blocked}
	s.groups = groups.Advance(s.groups, cluster, &input)
}

func writeGroups(buffer []byte, s *State) []byte { return s.groups.Append(buffer, s.slot) }

func readGroups(r *fieldReader, s *State) {
	var ok bool
	s.groups, r.buffer, ok = groups.ParseState(r.buffer, s.slot)
	r.requireTrue(ok)
}

func (r *fieldReader) readGroupCommands() (commands groups.Commands) {
	var ok bool
	commands, r.buffer, ok = groups.ParseCommands(r.buffer, r.slot, r.clusterSize)
	r.requireTrue(ok)
	return commands
}

// HalveGroupCommands shortens an offer that exceeds a datagram by the newer commands for groups, which their origins
// offer again. It reports whether there were any.
func (o *Offer) HalveGroupCommands() (hasChanged bool) {
	count := len(o.groupCommands)
	o.groupCommands = o.groupCommands[:count/2]
	return count > 0
}

func (s *State) getGroupView(cluster *model.Cluster) *groups.View {
	return &groups.View{Cluster: cluster, Slot: s.slot, State: s.groups, Blocked: s.blocked}
}

// submitGroupCommand is Submit for a request whose kind is for groups.
func (q *CommandQueue) submitGroupCommand(
	view *groups.View, origin model.NodeID, slot model.Slot, request model.Command,
) (uint64, error) {
	request.Slot = cmp.Or(request.Slot, slot)
	if request.Slot > slot+maxCommandLead {
		return 0, fmt.Errorf("%w: slot=%d, expected at most the current slot, %d", model.ErrRefused, request.Slot, slot)
	}
	if err := q.groups.Submit(view, origin, slot, &request, q.lastID+1); err != nil {
		return 0, err
	}
	q.lastID++
	return q.lastID, nil
}

// collectGroupResults is CollectResults for the commands for groups.
func (q *CommandQueue) collectGroupResults(cluster *model.Cluster, observed *State) (results []CommandResult) {
	for _, result := range q.groups.CollectResults(observed.getGroupView(cluster)) {
		results = append(results, CommandResult(result))
	}
	return results
}
