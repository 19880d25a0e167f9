package auditlog

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// recentCopyCount exceeds the number of commands whose decisions can arrive interleaved.
const recentCopyCount = 32

// RecordCopy records a command that another controller received, and that a decision named at the Unix time at.
// The command then outlives that controller's disk. Several decisions name it, so repetitions are ignored.
func (l *Log) RecordCopy(at time.Duration, applied model.AppliedCommand, getName func(model.NodeID) string) {
	entry := Command{Command: applied.Command, TargetName: getName(applied.Target)}.newEntry(at, nil)
	entry.Outcome, entry.Slot = client.AuditDecided, int64(applied.AppliedSlot)
	entry.Origin = &client.Site{ID: int(applied.Origin), Name: getName(applied.Origin)}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.copiedCommands, applied.Command) {
		l.copiedCommands = append(l.copiedCommands[max(len(l.copiedCommands)-recentCopyCount, 0):], applied.Command)
		l.enqueueEntry(&l.commands, entry)
	}
}
