package feeders_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// runCommandSlots returns the feeder's command after a few slots with an output of 0.
func (f *fixture) runCommandSlots() model.FeederCommand {
	for range 5 {
		f.runSlot(0)
	}
	return f.ListStatuses(f.Now)[0].Command
}

func newStampFixture(stored []model.InhibitStamp, unlisted ...model.NodeID) *fixture {
	f := newFixture(feederSite, unlisted...)
	f.dropsStamps = true
	f.GetInhibitStamps().Restore(stored, stored != nil)
	for _, id := range f.listOtherAcceptors() {
		f.answerStamp(id, 0, 0)
	}
	return f
}

// listOtherAcceptors returns the acceptors that are neither feederSite nor its witnesses.
func (f *fixture) listOtherAcceptors() []model.NodeID {
	return slices.DeleteFunc(slices.Clone(f.Decisions.Topology.Committee), func(id model.NodeID) bool {
		return id == feederSite || slices.Contains(witnesses, id)
	})
}

func TestSiteWithoutStoredInhibitsWaitsForAMajorityOfItsWitnesses(t *testing.T) {
	f := newStampFixture(nil, 11, 30)
	f.answerStamp(witnesses[0], 0, 0)
	testutil.RequireEqual(t, "command after one answer", f.runCommandSlots(), model.FeederCommandNone)
	testutil.RequireEqual(t, "is known", f.GetInhibitStamps().IsKnown(), false)
	f.answerStamp(witnesses[1], 0, 0)
	testutil.RequireEqual(t, "command after two answers", f.runCommandSlots(), model.FeederCommandClose)
}

func TestSiteWithoutWitnessesNeedsItsDiskOrAnOperator(t *testing.T) {
	unlisted := []model.NodeID{11, 20, 30}
	kept := newStampFixture([]model.InhibitStamp{{Site: feederSite}}, unlisted...)
	testutil.RequireEqual(t, "command with a kept disk", kept.runCommandSlots(), model.FeederCommandClose)
	f := newStampFixture(nil, unlisted...)
	testutil.RequireEqual(t, "command with a new disk", f.runCommandSlots(), model.FeederCommandNone)
	testutil.RequireEqual(t, "needs a confirmation", f.GetInhibitStamps().NeedsConfirmation(), true)
	f.GetInhibitStamps().ConfirmInhibits()
	testutil.RequireEqual(t, "command after the confirmation", f.runCommandSlots(), model.FeederCommandClose)
}

func TestChangesAtARestoredSiteDoNotHideItsLostInhibits(t *testing.T) {
	f := newStampFixture([]model.InhibitStamp{{Site: feederSite, Revision: 2}})
	for digest := range uint32(5) {
		f.SetInhibits(model.FeederInhibits{Digest: 10 + digest})
	}
	f.answerStamp(witnesses[0], 3, 77)
	testutil.RequireEqual(t, "command", f.runCommandSlots(), model.FeederCommandNone)
	testutil.RequireEqual(t, "lost digest", f.GetInhibitStamps().TakeLostDigest(), 77)
}

func TestSiteThatFollowsARemovalNeedsAStampOrAnOperator(t *testing.T) {
	for revision, expectedDigest := range []uint32{model.RemovedSiteDigest, 0} {
		f := newStampFixture(nil)
		f.GetInhibitStamps().RequireStamp()
		for index, witness := range witnesses {
			f.answerStamp(witness, uint64(min(index, revision)), 0)
		}
		testutil.RequireEqual(t, "has a command", f.runCommandSlots() != model.FeederCommandNone, expectedDigest == 0)
		testutil.RequireEqual(t, "lost digest", f.GetInhibitStamps().TakeLostDigest(), expectedDigest)
	}
}

func TestSiteWithoutInhibitsGetsAStampAfterARemoval(t *testing.T) {
	f := newFixture(feederSite)
	f.runCommandSlots()
	testutil.RequireEqual(t, "stamp count", len(f.GetInhibitStamps().List()), 0)
	f.Decisions.Topology.Cluster.Removed = []model.NodeID{39}
	f.runCommandSlots()
	testutil.RequireEqual(t, "stamps", f.GetInhibitStamps().List(), []model.InhibitStamp{{Site: feederSite, Revision: 1}})
}

func TestWitnessWithANewDiskFetchesTheStampOfAnUnlistedSite(t *testing.T) {
	f := newFixture(witnesses[0], feederSite)
	f.GetInhibitStamps().Restore(nil, false)
	f.dropsStamps = true
	f.runSlot(0)
	f.StartSlot()
	sent := componenttest.TakeSent[*wire.Witness](f.Fixture)
	index := slices.IndexFunc(sent.Messages, func(message *wire.Witness) bool { return message.IsInhibitStamp })
	testutil.RequireEqual(t, "asks the last witness", index >= 0 && sent.To[index] == witnesses[2], true)
}

func TestSiteFromBeforeTheUpgradeNeedsItsDiskOrAnOperator(t *testing.T) {
	witness := newFixture(witnesses[0])
	witness.GetInhibitStamps().MarkUnstamped()
	stamp := witness.GetInhibitStamps().List()[0]
	for expectedDigest, stored := range map[uint32][]model.InhibitStamp{model.UnstampedDigest: nil, 0: {}} {
		f := newStampFixture(stored)
		for _, id := range witnesses {
			f.answerStamp(id, uint64(stamp.Revision), stamp.Digest)
		}
		testutil.RequireEqual(t, "has a command", f.runCommandSlots() != model.FeederCommandNone, expectedDigest == 0)
		testutil.RequireEqual(t, "lost digest", f.GetInhibitStamps().TakeLostDigest(), expectedDigest)
		testutil.RequireEqual(t, "digest of the stamp", f.GetInhibitStamps().List()[0].Digest, expectedDigest)
	}
}

func TestWitnessGivesASiteItsStoredCopyBeforeTheFirstDecision(t *testing.T) {
	previous, report := newFixture(witnesses[0]), allocation.Report{OffKilowatts: 8000}
	previous.runSlot(1)
	previous.HandleWitness(feederSite, &wire.Witness{Site: feederSite, Version: uint64(previous.Slot) * 256, Report: report, OffPoints: model.PointSet{0, 100}})
	previous.runSlot(1)
	f := newFixture(witnesses[0])
	f.RestoreCopies(previous.GetCopies())
	f.SetTime(previous.Slot.GetStart())
	f.StartSlot()
	f.HandleWitness(feederSite, &wire.Witness{Site: feederSite, IsInhibitStamp: true})
	sent := componenttest.TakeSent[*wire.Witness](f.Fixture)
	testutil.RequireEqual(t, "receivers of the request and the reply", sent.To, []model.NodeID{feederSite, feederSite})
	for _, message := range sent.Messages {
		testutil.RequireEqual(t, "report", message.Report, report)
		testutil.RequireEqual(t, "off points", message.OffPoints, model.PointSet{0, 100})
	}
}
