package faults

import (
	"math"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// A drift within both limits is normal operation, and leaves its target healthy.
const (
	toleratedDriftPPM     = 100
	toleratedDriftErrorMs = 2
)

var historyFaults = map[scenario.Action]history.Fault{
	scenario.ActionKill:             history.FaultKill,
	scenario.ActionShutdown:         history.FaultKill,
	scenario.ActionPowerLoss:        history.FaultKill,
	scenario.ActionTornWrite:        history.FaultKill,
	scenario.ActionCoordinatorChain: history.FaultKill,
	scenario.ActionMaintenance:      history.FaultPlannedAbsence,
	scenario.ActionPause:            history.FaultPause,
	scenario.ActionIsolate:          history.FaultIsolate,
	scenario.ActionPartition:        history.FaultPartition,
	scenario.ActionWrongKey:         history.FaultPartition,
	scenario.ActionWrongConfig:      history.FaultPartition,
	scenario.ActionClockStep:        history.FaultClock,
	scenario.ActionClockDrift:       history.FaultClock,
	scenario.ActionSlowDisk:         history.FaultDisk,
	scenario.ActionBitFlip:          history.FaultDisk,
	scenario.ActionFsyncError:       history.FaultDisk,
	scenario.ActionDiskFull:         history.FaultDisk,
	scenario.ActionLossBurst:        history.FaultLink,
	scenario.ActionLinkChange:       history.FaultLink,
	scenario.ActionReorder:          history.FaultLink,
}

// GetStartFault returns the Fault of the KindStarted record of a restart with disk.
func GetStartFault(disk scenario.Disk) history.Fault {
	switch disk {
	case scenario.DiskOld:
		return history.FaultDisk
	case scenario.DiskEmpty:
		return history.FaultEmptyDisk
	default:
		return 0
	}
}

// GetHistoryFault returns the class under which a history records the fault, or 0 for a tolerated drift,
// an address change, a command or an inhibit.
func (s *Step) GetHistoryFault() history.Fault {
	fault := s.Fault
	if ppm := math.Abs(fault.DriftPPM); fault.Action == scenario.ActionClockDrift && fault.DurationMs != nil &&
		ppm <= toleratedDriftPPM && *fault.DurationMs*ppm/1e6 <= toleratedDriftErrorMs {
		return 0
	}
	return historyFaults[fault.Action]
}
