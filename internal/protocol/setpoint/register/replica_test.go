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

// Random histories rarely take all feeders from an inhibited site, erase its disk, and give it a feeder again.
func TestSiteWithoutRowsKeepsItsInhibit(t *testing.T) {
	withRows, withoutRows := register.NewTable(twoRows), register.NewTable(model.FeederTable{{Site: 1}})
	tables := map[uint64]*register.Table{withRows.Digest: withRows, withoutRows.Digest: withoutRows}
	replica, base := register.NewReplica(nil), register.Reference{Kind: register.KindInitial}
	write := register.Write{Slot: 99, States: register.States{Site: register.Inhibited}}
	for _, update := range []register.Update{
		{Version: 100, TableDigest: withRows.Digest, Writes: []register.Write{write}},
		{Version: 101, TableDigest: withoutRows.Digest},
		{Version: 102, TableDigest: withRows.Digest},
	} {
		update.Base = base
		base = replica.AddDraft(&update, func(digest uint64) *register.Table { return tables[digest] }).GetReference()
	}
	testutil.RequireEqual(t, "state", replica.FindStored(base).ReadSite(withRows, 0).States.Site, register.Inhibited)
}
