package protocol_test

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// loadFormat1Disks returns the data directories that 30 processes of release 9b27cf8 wrote, with max_faults=5.
// All applied 1,000 kW. Controllers 9 to 18 then stopped, and the others applied 5,000 kW.
func loadFormat1Disks(t *testing.T) (disks [30]*memfs.FS) {
	compressed, err := os.Open("testdata/format1-cluster.tar.gz")
	testutil.RequireNoError(t, err)
	defer compressed.Close()
	reader, err := gzip.NewReader(compressed)
	testutil.RequireNoError(t, err)
	archive := tar.NewReader(reader)
	for header, err := archive.Next(); !errors.Is(err, io.EOF); header, err = archive.Next() {
		testutil.RequireNoError(t, err)
		id, err := strconv.Atoi(path.Dir(header.Name))
		if err == nil && header.Typeflag == tar.TypeDir {
			disks[id] = memfs.New()
		} else if err == nil {
			file, err := disks[id].OpenFile(path.Join("data", path.Base(header.Name)), true)
			testutil.RequireNoError(t, err)
			_, err = io.CopyN(io.NewOffsetWriter(file, 0), archive, header.Size)
			testutil.RequireNoError(t, errors.Join(err, file.Sync(), disks[id].SyncDirectory("data")))
		}
	}
	return disks
}

func TestUpgradeFromFormat1ContinuesTheNewestOutputWhoeverCoordinates(t *testing.T) {
	disks := loadFormat1Disks(t)
	for startSlot := range model.Slot(len(disks)) {
		t.Run(fmt.Sprint("startSlot=", startSlot), func(t *testing.T) {
			c := newZoneCluster(t, len(disks), 5)
			c.stopMembers(listIDs(0, len(disks))...)
			for id, disk := range disks {
				c.members[id].files, c.members[id].emptyDisk = disk.Clone(), model.DiskEmpty
			}
			c.clusterID, c.elapsed = "OEYQ47CBKASUJTUJ4AX27YTZHY", startSlot.GetStart()
			c.startMembers(listIDs(0, len(disks))...)
			if missed, newest := c.getStatus(9).Output.Kilowatts, c.getStatus(0).Output.Kilowatts; missed != 1000 || newest != shedKilowatts {
				t.Fatalf("outputs=%d,%d kW at the start, expected the stored 1000 and %d", missed, newest, shedKilowatts)
			}
			c.waitForOutputs(shedKilowatts)
		})
	}
}

func TestRestartedAcceptorsPromiseDoesNotCompleteAMajority(t *testing.T) {
	c := loseTheOnlyCommonDisk(t, 1, false)
	// Controller 0 completes the horizon reads, but takes no part in the rounds.
	c.loseMessages(func(from, to model.NodeID, message wire.Message) bool {
		_, hasSlot := wire.GetSlot(message)
		return hasSlot && (from == 0 || to == 0)
	})
	c.startMembers(0)
	if c.runFor(10 * time.Second); c.getStatus(1).Output.Armed {
		t.Fatalf("output=%+v without the promise of controller 0, expected none that is armed", c.getStatus(1).Output)
	}
	c.isLost = nil
	c.waitForOutputs(shedKilowatts)
}

// recordBindingSlots loses every report, and collects the slots of those that are promises or votes.
func (c *cluster) recordBindingSlots() *[]model.Slot {
	var slots []model.Slot
	c.loseMessages(func(_, _ model.NodeID, message wire.Message) bool {
		report, isReport := message.(*wire.Report)
		if isReport && report.Binding {
			slots = append(slots, report.Slot)
		}
		return isReport
	})
	return &slots
}

func TestDecisionPermitsExactlyTheSlotsUpToItsHorizon(t *testing.T) {
	c := startZoneCluster(t, 5, 1)
	slots := c.recordBindingSlots()
	c.runFor(5 * time.Second)
	status := c.getStatus(0)
	if actual, expected := slices.Max(*slots), status.NewestDecidedSlot+model.Slot(status.ActionDelay)+1; actual != expected {
		t.Errorf("newest promised slot=%d, expected the horizon %d of the last decision", actual, expected)
	}
}

// In both cases the controllers have promised in slots that are not decided, and no longer hold the state of their rounds.
func TestNobodyActsInASlotAgainAfterAllClocksGoBack(t *testing.T) {
	const size, clockStep = 5, -3 * clock.Validity
	for _, restarts := range []bool{false, true} {
		c := startZoneCluster(t, size, 1)
		c.loseMessages(func(_, _ model.NodeID, message wire.Message) bool {
			_, isPropose := message.(*wire.Propose)
			return isPropose
		})
		if c.runFor(-clockStep); restarts {
			c.stopMembers(listIDs(0, size)...)
		}
		for id := range c.members {
			c.members[id].clockStep = clockStep
		}
		if restarts {
			c.startMembers(listIDs(0, size)...)
		}
		lastSlot := model.GetSlot(launchTime+c.elapsed) - 40
		c.loseMessages(func(from, _ model.NodeID, message wire.Message) bool {
			if report, isReport := message.(*wire.Report); isReport && report.Slot <= lastSlot {
				t.Fatalf("restarts=%t: controller=%d sent %+v, expected no report up to slot %d", restarts, from, *report, lastSlot)
			}
			_, isPropose := message.(*wire.Propose)
			return isPropose
		})
		c.runFor(2 * clock.Validity)
		propose := &wire.Propose{Slot: c.getStatus(0).Slot, Ballot: consensus.GetGatheredBallot(100), IsReproposal: true, Value: model.Value{Roster: c.members[0].topology.Initial.ID}}
		c.deliverDatagram(0, c.newEndpoint(1).Seal(0, c.getInstant(1).Wall, propose))
		c.runFor(time.Second)
		if status := c.getStatus(0); status.Slot > lastSlot || status.VotingProblem == "" {
			t.Errorf("restarts=%t: slot=%d voting problem=%q, expected an acceptor that waits for slot %d", restarts, status.Slot, status.VotingProblem, lastSlot)
		}
	}
}

func TestReasonNamesTheClocksUntilTheyHavePassedTheLastDecidedSlot(t *testing.T) {
	for _, clockStep := range []time.Duration{-3 * time.Second, -8 * time.Second, -40 * time.Second, -120 * time.Second} {
		c := startZoneCluster(t, 3, 1)
		for id := range c.members {
			c.members[id].clockStep = clockStep
		}
		waitingCount := 0
		for range 2000 {
			c.runFor(model.SlotDuration / 2)
			if status := c.getStatus(0); !status.Output.Armed && status.NewestDecidedSlot > status.Slot+1 {
				if waitingCount++; !strings.Contains(status.Reason, "clock") {
					t.Fatalf("clockStep=%v: reason=%q, expected the clocks", clockStep, status.Reason)
				}
			}
		}
		if waitingCount == 0 {
			t.Errorf("clockStep=%v: waitingCount=0, expected statuses before the last decided slot", clockStep)
		}
	}
}
