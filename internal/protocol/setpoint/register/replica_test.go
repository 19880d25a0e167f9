package register_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// With an older base, each fetch would return an update that the replica has applied already.
func TestDelayedSnapshotDoesNotBecomeTheFetchBase(t *testing.T) {
	table, source := register.NewTable(twoRows), register.NewReplica(nil)
	addVersion := func(base register.Reference, version model.Slot) *register.Snapshot {
		update := &register.Update{Base: base, Version: version, TableDigest: table.Digest}
		return source.AddDraft(update, func(uint64) *register.Table { return table })
	}
	older := addVersion(register.Reference{Kind: register.KindInitial}, 100)
	newer := addVersion(older.GetReference(), 101)

	replica := register.NewReplica(nil)
	replica.AddDecided(newer)
	replica.AddDecided(older)
	testutil.RequireEqual(t, "base", replica.GetFetchBase(), newer.GetReference())
}
