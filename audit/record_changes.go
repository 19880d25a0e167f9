package main

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Parameters are the values of a cluster file that the steps edit. Both lists ascend.
type Parameters struct {
	// Acceptors is empty if the file leaves the committee to gridpact.
	Members, Acceptors                   []int
	MaxFaults, ConfirmationCount         int
	MaxSetpointKilowatts, RetentionSlots int64
}

func (p *Parameters) isMember(controller int) bool {
	_, found := slices.BinarySearch(p.Members, controller)
	return found
}

// Epoch is a reply of gridpact config show.
type Epoch struct {
	Number    int
	StartSlot Slot
	Parameters
	// Cluster is the input of the reference specification.
	Cluster model.Cluster
}

// ChangeKind says which results of gridpact config apply are correct.
type ChangeKind string

const (
	changeRequired ChangeKind = "required"
	// changeConcurrent may be refused if another change replaces its base epoch.
	changeConcurrent ChangeKind = "concurrent"
	changeDryRun     ChangeKind = "dry run"
	changeMistaken   ChangeKind = "mistaken"
)

// Change is a file that was given to gridpact config apply. Sent and Received span all attempts, and the rest describes the last.
type Change struct {
	Kind ChangeKind
	// BaseEpoch is the epoch of which the file is an edited copy.
	BaseEpoch int
	Parameters
	Sent, Received Instant
	// Failure is empty after exit status 0. EpochNumber and StartSlot are then those of the reply, which has no slot if an earlier attempt made the change.
	Failure     string
	EpochNumber int
	StartSlot   Slot
}

// Kinds of Record.Absences.
const (
	// absenceJoining lasts until the site has both its epoch and its first process.
	absenceJoining FaultKind = "joining"
	// absenceRemoval starts with the request for the change, and never ends.
	absenceRemoval FaultKind = "removal"
	// absenceShutdown lasts from SIGTERM until the next start.
	absenceShutdown FaultKind = "shutdown"
	// absenceMaintenance lasts from the success of "maintenance on" until the request of "maintenance off".
	absenceMaintenance FaultKind = "maintenance"
	// absenceMaintenanceCommand lasts while either command runs.
	absenceMaintenanceCommand FaultKind = "maintenance command"
)
