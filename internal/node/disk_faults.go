package node

import (
	"cmp"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// fileLossReportDuration outlasts the pending time of the alert, although most files are restored within seconds.
const fileLossReportDuration = 10 * time.Minute

// appendFileLoss appends the problem of a recently deleted or replaced file, if there is one.
func (n *Node) appendFileLoss(problems []model.HostProblem, now model.Instant) []model.HostProblem {
	host := &n.host
	if loss := cmp.Or(n.store.TakeFileLoss(), n.auditLog.TakeFileLoss()); loss != nil {
		host.fileLoss, host.fileLossEnd = loss, now.Monotonic+fileLossReportDuration
	}
	if host.fileLoss == nil || now.Monotonic >= host.fileLossEnd {
		return problems
	}
	reason := host.fileLoss.Error() + ". Stop that program. The controller restores lost files, except its past outputs and the audit log's older files. " +
		"If the directory itself is lost, move it back, or restart the controller"
	return append(problems, model.HostProblem{Kind: model.HostProblemLostFile, Reason: reason})
}

func (n *Node) reportRecovery(recovered storage.Recovered) {
	if recovered.TornTail {
		n.logger.Info("discarded an interrupted write at the end of the vote log", "data_directory", n.options.DataDirectory)
	}
	if recovered.Corruption != nil {
		n.handleCorruption(recovered.Corruption)
	}
	if recovered.WriteFailure != nil {
		now := n.readClock()
		n.handleDiskFailure(now, recovered.WriteFailure)
		n.applyOutput(now)
	}
}

func (n *Node) handleCorruption(cause error) {
	n.logger.Warn("stored data is corrupt; repairing from peers", "data_directory", n.options.DataDirectory, "error", cause)
	n.engine.HandleCorruption()
}

// handleDiskFailure passes the first error of a failure to the engine, and starts the attempts to recover. The caller applies the output.
func (n *Node) handleDiskFailure(now model.Instant, cause error) {
	if n.hasDiskFailed.Swap(true) {
		return
	}
	sendSignal(n.votesQueued)
	n.logger.Error("disk failed; not voting until it can be written again", "data_directory", n.options.DataDirectory, "error", cause)
	n.engine.HandleDiskFailure(now, cause, &n.output)
}

// reportStoredConflicts counts and logs the decisions that contradicted the history.
func (n *Node) reportStoredConflicts() {
	if conflictCount, conflict := n.store.TakeConflicts(); conflictCount > 0 {
		n.storedConflictCount.Add(uint64(conflictCount))
		n.logConflict("count", conflictCount, "error", conflict)
	}
}
