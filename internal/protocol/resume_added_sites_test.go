package protocol_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Three added sites have never run, and exceed max_excluded. Each seed draws what precedes the resume.
func TestResumeAlwaysExemptsAddedSitesThatNeverRan(t *testing.T) {
	t.Parallel()
	// In the last three, a coordinator outside the committee has an empty disk.
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 9, 214, 347} {
		random := rand.New(rand.NewPCG(seed, 0))
		hasOfflineChange, isFullStop, isRestricted := random.IntN(2) == 0, random.IntN(2) == 0, random.IntN(2) == 0
		size, kilowatts := 7+random.IntN(6), uint32(random.IntN(2))*shedKilowatts
		erasedCount := 4 + random.IntN(size-4)
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := watchChanges(startZoneCluster(t, size, 1))
			c.applyChange(0, addMembers(3))
			c.runFor(5*time.Second + time.Duration(random.IntN(3000))*time.Millisecond)
			c.onEvent = nil
			c.writeRegisters(kilowatts, 6)
			switch {
			case hasOfflineChange:
				c.changeOffline(func(next *model.Cluster) { next.Policy.MinHold = time.Second })
			case isFullStop:
				c.stopMembers(c.listRunning()...)
			default:
				c.stopMembers(listIDs(0, erasedCount)...)
			}
			if c.eraseDisks(model.DiskEmpty, listIDs(0, erasedCount)...); isRestricted {
				c.restrictCoordinators()
			}
			for _, id := range listIDs(0, size) {
				if c.members[id].engine == nil {
					c.startMembers(id)
				}
			}
			c.runFor(5*time.Second + time.Duration(random.IntN(8000))*time.Millisecond)
			testutil.RequireNoError(t, c.submitResume(0))
			c.runFor(15 * time.Second)
			testutil.RequireEqual(t, "armed", c.getStatus(6).Output.Armed, true)
		})
	}
}

// The coordinator of the new epoch's first slot has lost the set of added sites with its disk.
func TestResumeExemptsAddedSitesAfterAnOfflineChange(t *testing.T) {
	c := watchChanges(startZoneCluster(t, 7, 1))
	c.applyChange(0, addMembers(3))
	c.runFor(5 * time.Second)
	c.onEvent = nil
	c.changeOffline(func(next *model.Cluster) { next.Policy.MinHold = time.Second })
	c.eraseDisks(model.DiskEmpty, listIDs(0, 5)...)
	c.restrictCoordinators()
	c.startMembers(listIDs(0, 7)...)
	c.runFor(5 * time.Second)
	testutil.RequireNoError(t, c.submitResume(6))
	c.runFor(15 * time.Second)
	testutil.RequireEqual(t, "live", c.getStatus(6).Live, true)
	testutil.RequireEqual(t, "armed", c.getStatus(6).Output.Armed, true)
}
