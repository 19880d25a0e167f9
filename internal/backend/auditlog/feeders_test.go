package auditlog

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var (
	openCommand  = model.FeederChange{Command: model.FeederCommandOpen, Kilowatts: 7400}
	closeCommand = model.FeederChange{Command: model.FeederCommandClose}
)

// listFeederSummaries returns "feeder action kW shed-count" for every entry of a feeder.
func listFeederSummaries(t *testing.T, log *Log) (summaries []string) {
	page, err := log.ListEntries(client.AuditQuery{Count: 100, FeedersOnly: true})
	testutil.RequireNoError(t, err)
	for _, entry := range page.Entries {
		summaries = append(summaries, fmt.Sprint(entry.Feeder, " ", entry.Action, " ", entry.LoadKilowatts, entry.ShedFeederCount))
	}
	return summaries
}

func TestOnlyBreakerChangesCausedBySheddingAreRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, at := startLog(t, memfs.New()), firstSlot.GetStart()
		f.recordProposal(0, relay, 1, nil)
		f.RecordFeederCommand(at, "tripped", closeCommand)
		f.RecordBreakerPosition(at, "tripped", model.BreakerOpen)
		for _, name := range []string{"slow", "failed"} {
			f.RecordFeederCommand(at, name, openCommand)
			f.RecordBreakerPosition(at, name, model.BreakerClosed)
			f.RecordFeederCommand(at, name, closeCommand)
		}
		f.RecordBreakerPosition(at+time.Second, "slow", model.BreakerOpen)
		f.RecordBreakerPosition(at+10*time.Second, "failed", model.BreakerClosed)
		for _, position := range []model.BreakerPosition{model.BreakerOpen, model.BreakerUnknown} {
			f.RecordBreakerPosition(at+time.Hour, "slow", position)
			f.RecordBreakerPosition(at+time.Hour, "failed", position)
		}
		f.RetainFeeders(at+time.Hour, []string{"failed"}, func(string) string { return "" })
		testutil.RequireEqual(t, "entries", listFeederSummaries(t, f.Log), []string{
			"slow feeder_commanded 7400 1", "slow feeder_restored 7400 0",
			"failed feeder_commanded 7400 1", "failed feeder_restored 7400 0",
			"slow feeder_off 7400 1", "slow feeder_restored 7400 0",
		})
	})
}

func TestFeederOutageContinuesUnderANewName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, at := startLog(t, memfs.New()), firstSlot.GetStart()
		f.RecordFeederCommand(at, "old", openCommand)
		f.RecordBreakerPosition(at, "old", model.BreakerOpen)
		f.RecordFeederCommand(at, "old", closeCommand)
		f.RetainFeeders(at+time.Hour, []string{"new"}, func(string) string { return "new" })
		testutil.RequireEqual(t, "last entries", listFeederSummaries(t, f.Log)[2:], []string{"old feeder_restored 7400 0", "new feeder_off 7400 1"})
	})
}

func TestFeederOutageContinuesAcrossACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, at := startLog(t, memfs.New()), firstSlot.GetStart()
		for index := range 2 * syncBurst {
			f.RecordFeederCommand(at, fmt.Sprint("F", index), openCommand)
			f.RecordBreakerPosition(at, fmt.Sprint("F", index), model.BreakerOpen)
			synctest.Wait()
		}
		restarted := startLog(t, f.disk)
		restarted.RecordBreakerPosition(at, "F0", model.BreakerOpen)
		restarted.RecordFeederCommand(at, "F0", model.FeederChange{Command: model.FeederCommandOpen, Kilowatts: 8000})
		restarted.RecordFeederCommand(at, "F0", closeCommand)
		restarted.RecordBreakerPosition(at, "F0", model.BreakerClosed)
		testutil.RequireEqual(t, "last entries", listFeederSummaries(t, restarted.Log)[31:],
			[]string{"F15 feeder_off 7400 16", "F0 feeder_restored 7400 15"})
	})
}

func TestOpeningAfterAReclosingNeedsAnotherCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, at := startLog(t, memfs.New()), firstSlot.GetStart()
		for name, commands := range map[string][]model.FeederChange{"tripped": {closeCommand}, "slow": {closeCommand, openCommand, closeCommand}} {
			f.RecordFeederCommand(at, name, openCommand)
			f.RecordBreakerPosition(at, name, model.BreakerOpen)
			for _, command := range commands {
				f.RecordFeederCommand(at+time.Minute, name, command)
			}
			f.RecordBreakerPosition(at+time.Minute+time.Second, name, model.BreakerClosed)
		}
		f.RecordBreakerPosition(at+time.Minute+3*time.Second, "tripped", model.BreakerOpen)
		f.RecordBreakerPosition(at+time.Minute+3*time.Second, "slow", model.BreakerOpen)
		testutil.RequireEqual(t, "last entries", listFeederSummaries(t, f.Log)[6:], []string{"slow feeder_off 7400 1"})
	})
}

// restartWithShedFeeders returns the log of a process whose predecessor has added 5 entries at the Unix time at.
func restartWithShedFeeders(t *testing.T, at time.Duration) *Log {
	f := startLog(t, memfs.New())
	f.RecordFeederCommand(at, "commanded", openCommand)
	for _, name := range []string{"A", "B"} {
		f.RecordFeederCommand(at, name, openCommand)
		f.RecordBreakerPosition(at, name, model.BreakerOpen)
	}
	synctest.Wait()
	return startLog(t, f.disk).Log
}

func TestRestartEndsFeederCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		at := firstSlot.GetStart()
		log := restartWithShedFeeders(t, at)
		log.EndFeederCommands(at + time.Hour)
		log.RecordBreakerPosition(at+time.Hour, "commanded", model.BreakerOpen)
		log.RecordBreakerPosition(at+time.Hour, "A", model.BreakerClosed)
		log.RecordBreakerPosition(at+time.Hour, "A", model.BreakerOpen)
		testutil.RequireEqual(t, "last entries", listFeederSummaries(t, log)[5:],
			[]string{"commanded feeder_restored 7400 2", "commanded feeder_off 7400 3", "A feeder_restored 7400 2"})
	})
}

func TestFeedersOfACopiedLogAreUnknownUntilTheirReadings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		at := firstSlot.GetStart()
		log := restartWithShedFeeders(t, at)
		log.OutdateFeeders(at + time.Minute)
		log.RecordBreakerPosition(at+time.Hour, "A", model.BreakerClosed)
		log.RecordBreakerPosition(at+time.Hour, "B", model.BreakerOpen)
		testutil.RequireEqual(t, "last entries", listFeederSummaries(t, log)[5:], []string{
			"A feeder_unknown 7400 3", "B feeder_unknown 7400 3", "commanded feeder_restored 7400 2", "A feeder_restored 7400 1", "B feeder_off 7400 1",
		})
	})
}

func TestOnlyAVerifiedTimeDatesAFeederEntryBeforeItsPredecessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		at := firstSlot.GetStart()
		log := restartWithShedFeeders(t, at+time.Hour)
		log.EndFeederCommands(at)
		log.CorrectFeederTimes(at)
		log.CorrectFeederTimes(at + time.Second)
		log.RecordBreakerPosition(at+time.Minute, "A", model.BreakerClosed)
		log.RecordBreakerPosition(at+time.Minute, "B", model.BreakerClosed)
		log.CorrectFeederTimes(at + 2*time.Second)
		page, err := log.ListEntries(client.AuditQuery{Count: 6, FeedersOnly: true})
		testutil.RequireNoError(t, err)
		var summaries []string
		for _, entry := range page.Entries {
			summaries = append(summaries, fmt.Sprint(entry.Feeder, " ", entry.Action, " ", time.Duration(entry.Time.UnixNano())-at, entry.ClockCorrectionCount))
		}
		testutil.RequireEqual(t, "last entries", summaries, []string{
			"commanded feeder_restored 1h0m0s 0", "A feeder_off 0s 1", "B feeder_off 0s 1",
			"A feeder_restored 1m0s 1", "B feeder_restored 1m0s 1", "B feeder_restored 2s 2",
		})
	})
}

func TestDelayedPositionsOfTwoShortCommandsRecordTwoOutages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, at := startLog(t, memfs.New()), firstSlot.GetStart()
		for name, commands := range map[string][]model.FeederChange{
			"tripped": {closeCommand, openCommand, closeCommand}, "delayed": {closeCommand, openCommand, closeCommand, openCommand, closeCommand},
		} {
			for index, command := range commands {
				f.RecordFeederCommand(at+time.Duration(index)*time.Second, name, command)
			}
			f.RecordBreakerPosition(at+5*time.Second, name, model.BreakerOpen)
			f.RecordBreakerPosition(at+6*time.Second, name, model.BreakerClosed)
		}
		f.RecordBreakerPosition(at+7*time.Second, "tripped", model.BreakerOpen)
		f.RecordBreakerPosition(at+7*time.Second, "delayed", model.BreakerOpen)
		testutil.RequireEqual(t, "last entries", listFeederSummaries(t, f.Log)[10:], []string{"delayed feeder_off 7400 1"})
	})
}

// N872
func TestFirstPositionAfterAnUnconfirmedCommandIsAttributedToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, at := startLog(t, memfs.New()), firstSlot.GetStart()
		for _, name := range []string{"opened", "tripped"} {
			f.RecordFeederCommand(at, name, openCommand)
			f.RecordBreakerPosition(at, name, model.BreakerClosed)
			f.RecordFeederCommand(at+time.Second, name, closeCommand)
		}
		f.RecordBreakerPosition(at+time.Minute, "tripped", model.BreakerClosed)
		f.RecordBreakerPosition(at+time.Minute, "tripped", model.BreakerOpen)
		f.RecordBreakerPosition(at+time.Minute, "opened", model.BreakerOpen)
		testutil.RequireEqual(t, "last entries", listFeederSummaries(t, f.Log)[4:], []string{"opened feeder_off 7400 1"})
	})
}

// N873
func TestTripAfterAnExecutedReopeningIsNotRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, at := startLog(t, memfs.New()), firstSlot.GetStart()
		f.RecordFeederCommand(at, "A", openCommand)
		f.RecordBreakerPosition(at, "A", model.BreakerOpen)
		f.RecordFeederCommand(at, "A", closeCommand)
		f.RecordFeederCommand(at, "A", openCommand)
		f.RecordBreakerPosition(at+time.Second, "A", model.BreakerClosed)
		f.RecordBreakerPosition(at+2*time.Second, "A", model.BreakerOpen)
		f.RecordFeederCommand(at+3*time.Second, "A", closeCommand)
		f.RecordBreakerPosition(at+4*time.Second, "A", model.BreakerClosed)
		f.RecordBreakerPosition(at+5*time.Second, "A", model.BreakerOpen)
		testutil.RequireEqual(t, "last entries", listFeederSummaries(t, f.Log)[3:], []string{"A feeder_off 7400 1", "A feeder_restored 7400 0"})
	})
}
