package feeders_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newAcceptorFixture returns the fixture of id in a cluster whose committee has neither feederSite nor a witness.
func newAcceptorFixture(id model.NodeID) *fixture {
	cluster := newTopology(40).Cluster
	cluster.Committee = []model.NodeID{4, 5, 6, 7, 8}
	return newTopologyFixture(overlay.NewTopology(cluster), id)
}

func newEmptyDiskFixture() *fixture {
	f := newAcceptorFixture(feederSite)
	f.dropsStamps = true
	f.GetInhibitStamps().Restore(nil, false)
	return f
}

func (f *fixture) answerStamps(senders []model.NodeID, revision uint64, digest uint32) {
	for _, id := range senders {
		f.answerStamp(id, revision, digest)
	}
}

// BR1: the site and all its witnesses have lost their disks.
func TestAcceptorShowsAnInhibitThatAllWitnessesHaveLost(t *testing.T) {
	f := newEmptyDiskFixture()
	f.answerStamps(witnesses, 0, 0)
	testutil.RequireEqual(t, "command without the acceptors", f.runCommandSlots(), model.FeederCommandNone)
	f.answerStamps(f.listOtherAcceptors(), 1, 77)
	testutil.RequireEqual(t, "command", f.runCommandSlots(), model.FeederCommandNone)
	testutil.RequireEqual(t, "lost digest", f.GetInhibitStamps().TakeLostDigest(), 77)
}

func TestOutdatedAcceptorThatAnswersFirstInhibitsNothing(t *testing.T) {
	f := newEmptyDiskFixture()
	f.answerStamps(f.listOtherAcceptors(), 1, 77)
	f.answerStamps(witnesses, 2, 0)
	testutil.RequireEqual(t, "command", f.runCommandSlots(), model.FeederCommandClose)
}

func TestInhibitIsReplicatedOnceAcceptorsHaveIt(t *testing.T) {
	f := newAcceptorFixture(feederSite)
	f.runCommandSlots()
	f.SetInhibits(model.FeederInhibits{Digest: 77})
	f.answerStamps(witnesses, 1, 77)
	testutil.RequireEqual(t, "is replicated at the witnesses", f.GetInhibitStamps().IsReplicated(), false)
	f.runCommandSlots()
	testutil.RequireEqual(t, "is replicated at the acceptors", f.GetInhibitStamps().IsReplicated(), true)
}

func TestAcceptorAnswersAQueryWithTheStampThatItHasStored(t *testing.T) {
	f := newAcceptorFixture(4)
	query := &wire.Witness{Site: feederSite, IsInhibitStamp: true}
	for _, request := range []*wire.Witness{query, {Site: feederSite, IsInhibitStamp: true, Version: 1, InhibitDigest: 77}, query} {
		f.HandleWitness(feederSite, request)
	}
	var digests []uint32
	for _, reply := range componenttest.TakeSent[*wire.Witness](f.Fixture).Messages {
		digests = append(digests, reply.InhibitDigest)
	}
	testutil.RequireEqual(t, "digests of the replies", digests, []uint32{0, 77, 77})
}

// N1000
func TestConfirmationCoversTheStampOfTheAcceptors(t *testing.T) {
	f := newEmptyDiskFixture()
	f.answerStamps(f.listOtherAcceptors(), 1, 77)
	f.GetInhibitStamps().ConfirmInhibits()
	f.answerStamps(witnesses, 1, 77)
	testutil.RequireEqual(t, "command", f.runCommandSlots(), model.FeederCommandClose)
	testutil.RequireEqual(t, "lost digest", f.GetInhibitStamps().TakeLostDigest(), 0)
}

// BR1: the committee changes, and an acceptor replaces its disk, while the site is down.
func TestHolderPassesTheStampOfAnUnlistedSiteToTheAcceptors(t *testing.T) {
	for name, test := range map[string]struct {
		holder   model.NodeID
		digest   uint32
		expected []model.NodeID
	}{
		"witness":         {witnesses[0], 77, []model.NodeID{5, 6, 7, 8, 9, 9}},
		"former acceptor": {4, 77, []model.NodeID{5, 6, 7, 8, 9, 9}},
		"acceptor":        {5, 77, nil},
		"no inhibit":      {witnesses[0], 0, nil},
	} {
		f := newAcceptorFixture(test.holder)
		f.runSlot(0)
		f.HandleWitness(feederSite, &wire.Witness{Site: feederSite, IsInhibitStamp: true, Version: 1, InhibitDigest: test.digest})
		cluster := f.Decisions.Topology.Cluster
		cluster.Committee = []model.NodeID{5, 6, 7, 8, 9}
		f.Decisions.Topology = overlay.NewTopology(cluster)
		f.AdoptTopology()
		var receivers []model.NodeID
		for _, unlisted := range []roster.Set{nil, {feederSite}, {feederSite, 9}, {feederSite}} {
			receivers = append(receivers, f.listAskedAcceptors(unlisted...)...)
		}
		testutil.RequireEqual(t, name+": receivers", receivers, test.expected)
	}
}

// listAskedAcceptors runs slots whose roster lacks unlisted, and returns the acceptors that get a request with a stamp in them.
func (f *fixture) listAskedAcceptors(unlisted ...model.NodeID) []model.NodeID {
	f.members, f.stampReceivers = f.NewRoster(f.Slot-1, 1, roster.Roster{Unlisted: unlisted}), nil
	f.runAnsweredSlots(20, 0)
	return slices.DeleteFunc(f.stampReceivers, func(id model.NodeID) bool { return !f.Decisions.Topology.IsAcceptor(id) })
}

func TestSiteWithANewDirectoryAsksEachAcceptor(t *testing.T) {
	f := newAcceptorFixture(feederSite)
	f.GetInhibitStamps().Restore(nil, false)
	testutil.RequireEqual(t, "receivers", f.listAskedAcceptors(), f.listOtherAcceptors())
}

func TestAcceptorGetsTheStampAfterItsReturnAndAfterTheEndOfAnInhibit(t *testing.T) {
	f := newAcceptorFixture(feederSite)
	testutil.RequireEqual(t, "receivers without an inhibit", len(f.listAskedAcceptors()), 0)
	f.SetInhibits(model.FeederInhibits{Digest: 77})
	testutil.RequireEqual(t, "receivers of the inhibit", f.listAskedAcceptors(), f.listOtherAcceptors())
	f.listAskedAcceptors(4)
	testutil.RequireEqual(t, "receivers after a return", f.listAskedAcceptors(), []model.NodeID{4})
	f.SetInhibits(model.FeederInhibits{})
	testutil.RequireEqual(t, "receivers of its end", f.listAskedAcceptors(), f.listOtherAcceptors())
}

func TestInhibitIsNotReplicatedWithoutHalfOfTheWitnesses(t *testing.T) {
	f := newAcceptorFixture(feederSite)
	f.runCommandSlots()
	f.SetInhibits(model.FeederInhibits{Digest: 77})
	f.answerStamps(f.listOtherAcceptors(), 1, 77)
	for index, expected := range []bool{false, true} {
		f.answerStamp(witnesses[index], 1, 77)
		testutil.RequireEqual(t, "is replicated", f.GetInhibitStamps().IsReplicated(), expected)
	}
}
