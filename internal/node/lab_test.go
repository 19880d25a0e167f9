package node_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestInjectedFaultsFenceUntilTheyEnd(t *testing.T) {
	cluster := newTestCluster(t, 5, 1)
	cluster.startAll(cluster.newLabSettings())
	lab := cluster.processes[4].lab
	for _, command := range []labcontrol.Command{
		{Kind: labcontrol.CommandImpairLink, ID: 1, Impairment: linkmodel.Impairment{Cut: true, Direction: linkmodel.DirectionIn}},
		{Kind: labcontrol.CommandImpairLink, ID: 2, Impairment: linkmodel.Impairment{Cut: true, Direction: linkmodel.DirectionOut}},
		{Kind: labcontrol.CommandStepClock, ID: 3, Duration: time.Hour},
	} {
		testutil.RequireNoError(t, lab.Send(command))
		cluster.waitForLiveness(4, false)
		testutil.RequireNoError(t, lab.Send(labcontrol.Command{Kind: labcontrol.CommandEndFault, ID: command.ID}))
		cluster.waitForLiveness(4, true)
	}
	fencings := cluster.listRecords(4, history.KindFenced)
	if len(fencings) == 0 {
		t.Error("no KindFenced record")
	}
	for _, record := range fencings {
		if at := time.Unix(0, int64(record.At)); at.After(time.Now()) {
			t.Errorf("record at %v, expected true host time without the clock step", at)
		}
	}
	if !slices.ContainsFunc(cluster.listRecords(4, history.KindTraffic), func(record history.Record) bool { return record.Traffic.LostDatagrams > 0 }) {
		t.Error("no KindTraffic record counts a cut datagram")
	}
}

func TestLinkDelayAndSlowDiskDelayEachDecision(t *testing.T) {
	const syncDelay = 20 * time.Millisecond
	cluster := newTestCluster(t, 3, 1)
	settings := cluster.newLabSettings()
	settings.Commands = []labcontrol.Command{{Kind: labcontrol.CommandSlowDisk, ID: 1, Duration: syncDelay}}
	cluster.startAll(settings)
	cluster.waitForOutcome(0, getCurrentSlot()+6)
	// A decision needs a proposal to reach an acceptor, a sync, and a report.
	lowerBound := 2*cluster.config.Cluster.Link.Delay + syncDelay
	decisions := cluster.listRecords(0, history.KindDecided)
	for _, record := range decisions {
		if latency := record.At - record.Slot.GetStart(); latency < lowerBound {
			t.Errorf("slot %d: latency=%v, expected at least %v", record.Slot, latency, lowerBound)
		}
	}
	if len(decisions) == 0 {
		t.Error("no KindDecided record")
	}
}

func TestChainKillsOneCoordinatorAndKeepsItsRecords(t *testing.T) {
	cluster := newTestCluster(t, 7, 2)
	cluster.startAll(cluster.newLabSettings())
	chain := labcontrol.Command{Kind: labcontrol.CommandArmChain, ID: 9, Slot: getCurrentSlot() + 4, Count: 1, Duration: time.Second}
	for _, process := range cluster.processes {
		testutil.RequireNoError(t, process.lab.Send(chain))
	}
	targetID := -1
	testutil.WaitUntil(t, conditionTimeout, "a controller exits", func() bool {
		targetID = slices.IndexFunc(cluster.processes, (*testProcess).hasExited)
		return targetID >= 0
	})
	target, kills := cluster.processes[targetID], cluster.listRecords(targetID, history.KindFaultStarted)
	signal := target.command.ProcessState.Sys().(syscall.WaitStatus).Signal()
	if signal != syscall.SIGKILL || target.lab.GetFiredChainID() != chain.ID || len(kills) != 1 || kills[0].Until-kills[0].At != chain.Duration {
		t.Fatalf("signal=%v chain=%d records=%+v, expected SIGKILL by chain %d and its record", signal, target.lab.GetFiredChainID(), kills, chain.ID)
	}
	// The links are lossless and the target drains its egress, so each offered datagram reached the socket.
	var offeredCount uint64
	for _, record := range cluster.listRecords(targetID, history.KindTraffic) {
		offeredCount += uint64(record.Traffic.SentDatagrams)
	}
	if sentCount := target.lab.GetSentDatagrams(); sentCount == 0 || sentCount != offeredCount {
		t.Errorf("sent=%d, expected the %d offered datagrams", sentCount, offeredCount)
	}
	for id := range cluster.processes {
		if id != targetID {
			cluster.waitForOutcome(id, chain.Slot)
		}
	}
}

func TestLabProposalIsOffered(t *testing.T) {
	const labKilowatts = 7
	cluster := newTestCluster(t, 3, 1)
	cluster.startAll(cluster.newLabSettings())
	testutil.WaitUntil(t, conditionTimeout, "controller 1 offers the lab proposal", func() bool {
		testutil.RequireNoError(t, cluster.processes[1].lab.Send(labcontrol.Command{Kind: labcontrol.CommandPropose, Kilowatts: labKilowatts}))
		return slices.ContainsFunc(cluster.listRecords(1, history.KindProposed), func(record history.Record) bool { return record.Decision.Kilowatts == labKilowatts })
	})
}

func TestControllerStopsWhenItsLauncherDisconnects(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	cluster.startController(0, cluster.newLabSettings())
	cluster.waitForLog(0, "started")
	testutil.RequireNoError(t, cluster.processes[0].lab.Close())
	testutil.WaitUntil(t, conditionTimeout, "the controller exits", cluster.processes[0].hasExited)
}
