package inhibits

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// The rows of absent sites take the path of a write, from the keeper on.

// RowSource returns the acceptor's rows in the order of model.CompareAbsentRows.
// isCurrent is false while those of the register can be newer.
type RowSource func() (rows []model.AbsentRow, isCurrent bool)

// FindSnapshot returns that of the newest decision, or nil if the controller lacks it.
func (i *Inhibits) FindSnapshot() *register.Snapshot { return i.findDecided() }

// SelectKeeper returns the keeper of slot, whose roster is members. It is unlisted only if all acceptors are.
func (i *Inhibits) SelectKeeper(committee []model.NodeID, members *roster.Roster, slot model.Slot) model.NodeID {
	acceptors, preferredCount := sortAcceptors(committee, members)
	return acceptors[getKeeperIndex(slot, preferredCount)]
}

func getKeeperIndex(slot model.Slot, preferredCount int) int {
	return int(slot/keeperRotationSlots) % preferredCount
}

// selectRowChanges returns the next batch of the differences between the decided rows and the acceptor's.
func (i *Inhibits) selectRowChanges(batchBytes int) register.RowChanges {
	snapshot := i.findDecided()
	rows, isCurrent := i.listRows()
	if snapshot == nil || !isCurrent {
		return register.RowChanges{}
	}
	return snapshot.CompareRows(rows, batchBytes, maxBatchBytes)
}
