package auditlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	directory            = "/data"
	firstSlot model.Slot = 7_200_000_000
)

var (
	discardLogger = slog.New(slog.DiscardHandler)
	alice         = model.Source{Interface: model.InterfaceHTTP, Name: "alice"}
	relay         = model.Source{Interface: model.InterfaceModbus, Name: "192.0.2.7"}
	release       = Command{Command: model.Command{Kind: model.CommandRelease, Source: alice}}
)

type fixture struct {
	t *testing.T
	*Log
	disk *memfs.FS
	// stop ends Run, and returns after it.
	stop func()
}

// startLog must run in a synctest bubble.
func startLog(t *testing.T, disk *memfs.FS) fixture {
	log, err := Open(disk, directory, discardLogger)
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() { log.Run(ctx, time.Second) })
	stop := func() {
		cancel()
		writer.Wait()
	}
	t.Cleanup(stop)
	return fixture{t, log, disk, stop}
}

// recordProposal records a request for 20 slots that arrives slotOffset slots after firstSlot, and lets the writer run.
func (f fixture) recordProposal(slotOffset model.Slot, source model.Source, kilowatts uint32, err error) {
	slot := firstSlot + slotOffset
	f.RecordProposal(slot.GetStart(), model.ProposalRequest{Source: source, Kilowatts: kilowatts, SlotCount: 20}, slot+1, err)
	synctest.Wait()
}

// listSummaries returns "sequence source action [kW] outcome [+superseded]" for every entry.
func listSummaries(t *testing.T, log *Log) (summaries []string) {
	t.Helper()
	page, err := log.ListEntries(client.AuditQuery{Count: math.MaxInt32})
	testutil.RequireNoError(t, err)
	for _, entry := range page.Entries {
		summary := fmt.Sprint(entry.Sequence, " ", entry.Source, " ", entry.Action)
		if entry.SetpointKilowatts != nil {
			summary += fmt.Sprint(" ", *entry.SetpointKilowatts)
		}
		if summary += " " + string(entry.Outcome); entry.SupersededCount != 0 {
			summary += fmt.Sprint(" +", entry.SupersededCount)
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

// listDurableSummaries returns what a power loss would leave.
func (f fixture) listDurableSummaries() []string {
	log, err := Open(f.disk.Clone(), directory, discardLogger)
	testutil.RequireNoError(f.t, err)
	return listSummaries(f.t, log)
}

func TestOnlyChangesAreRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLog(t, memfs.New())
		for offset := model.Slot(0); offset <= 480; offset += 4 {
			f.recordProposal(offset, relay, 0, nil)
		}
		for offset := model.Slot(500); offset <= 740; offset += 20 { // The last one is a minute after the first.
			f.recordProposal(offset, relay, 60, nil)
		}
		f.recordProposal(761, relay, 60, nil) // The proposal has lapsed.
		f.recordProposal(762, alice, 60, nil)
		f.recordProposal(762, model.Source{Interface: model.InterfaceLab}, 1, nil)
		f.recordProposal(763, relay, 60, model.ErrRefused)
		f.recordProposal(764, relay, 60, model.ErrRefused)
		f.RecordSubmission((firstSlot + 765).GetStart(), release, nil)
		f.recordProposal(766, alice, 60, nil)
		for range 2 {
			f.RecordWithdrawal((firstSlot + 767).GetStart(), alice, firstSlot+767)
		}
		testutil.RequireEqual(t, "entries", listSummaries(t, f.Log), []string{
			"1 192.0.2.7 propose 0 accepted", "2 192.0.2.7 propose 60 accepted", "3 192.0.2.7 propose 60 accepted", "4 192.0.2.7 propose 60 accepted",
			"5 alice propose 60 accepted", "6 192.0.2.7 propose 60 refused", "7 alice release accepted", "8 alice propose 60 accepted", "9 alice withdraw accepted",
		})
	})
}

func TestLastRequestBeforeCutOffSupersedesOthers(t *testing.T) {
	log, err := Open(memfs.New(), directory, discardLogger)
	testutil.RequireNoError(t, err)
	record := func(source model.Source, kilowatts uint32, first model.Slot, err error) {
		log.RecordProposal(firstSlot.GetStart(), model.ProposalRequest{Source: source, Kilowatts: kilowatts, SlotCount: 1}, first, err)
	}
	for kilowatts := range uint32(10_000) {
		record(alice, kilowatts, firstSlot+1, nil)
		record(relay, kilowatts+1, firstSlot+1, nil)
	}
	record(alice, 1, 0, model.ErrRefused)
	record(relay, 2, firstSlot+2, nil)
	log.RecordSubmission(firstSlot.GetStart(), release, nil)
	record(relay, 3, firstSlot+2, nil)
	testutil.RequireEqual(t, "entries", listSummaries(t, log), []string{
		"1 alice propose 9999 accepted +9999", "2 192.0.2.7 propose 10000 accepted +9999", "3 alice propose 1 refused",
		"4 192.0.2.7 propose 2 accepted", "5 alice release accepted", "6 192.0.2.7 propose 3 accepted",
	})
}

func TestDurability(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLog(t, memfs.New())
		f.RecordSubmission(firstSlot.GetStart(), release, nil)
		f.WaitForCommandSync(t.Context())
		testutil.RequireEqual(t, "entries after WaitForCommandSync", f.listDurableSummaries(), []string{"1 alice release accepted"})
		for offset := range model.Slot(40) {
			f.recordProposal(offset, relay, uint32(offset), nil)
		}
		time.Sleep(SyncInterval)
		testutil.RequireEqual(t, "entry count after SyncInterval", len(f.listDurableSummaries()), 41)
		f.recordProposal(50, relay, 50, nil)
		f.stop()
		testutil.RequireEqual(t, "entry count after a stop", len(f.listDurableSummaries()), 42)

		f = startLog(t, f.disk)
		f.recordProposal(60, relay, 60, nil)
		f.disk.KillProcess()
		restarted, err := Open(f.disk, directory, discardLogger)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "last entry after a crash", listSummaries(t, restarted)[42:], []string{"43 192.0.2.7 propose 60 accepted"})
	})
}

func TestPowerLossKeepsSyncedEntriesAndLogContinues(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			f := startLog(t, memfs.New())
			f.recordProposal(0, relay, 1, nil)
			time.Sleep(SyncInterval)
			for offset := range model.Slot(5) {
				f.recordProposal(1+offset, relay, 2+uint32(offset), nil)
			}
			f.disk.TearWrites(rand.New(rand.NewPCG(seed, 0)), 64)
			restarted := startLog(t, f.disk.Clone())
			restarted.recordProposal(9, alice, 9, nil)
			restarted.stop()
			summaries := restarted.listDurableSummaries()
			if len(summaries) < 2 || summaries[0] != "1 192.0.2.7 propose 1 accepted" || !strings.HasSuffix(summaries[len(summaries)-1], "alice propose 9 accepted") {
				t.Errorf("seed=%d: entries=%q, expected the synced entry first and the new entry last", seed, summaries)
			}
		})
	}
}

func TestFailedDiskLosesNothingWithinQueueLimit(t *testing.T) {
	for name, setFailing := range map[string]func(*memfs.FS, bool){"full": (*memfs.FS).SetFull, "sync failure": (*memfs.FS).SetSyncFailure} {
		synctest.Test(t, func(t *testing.T) {
			f := startLog(t, memfs.New())
			setFailing(f.disk, true)
			for offset := range model.Slot(maxQueuedEntries + 3) {
				f.recordProposal(offset, relay, uint32(offset), nil)
			}
			f.RecordSubmission(firstSlot.GetStart(), release, nil)
			time.Sleep(2 * SyncInterval)
			if health := f.GetHealth(); health.WriteError == nil || health.DroppedCount != 3 {
				t.Errorf("%s: health=%+v, expected an error and 3 dropped entries", name, health)
			}
			expected := listSummaries(t, f.Log)
			testutil.RequireEqual(t, "newest entries", expected[maxQueuedEntries-1:], []string{"4096 192.0.2.7 propose 4095 accepted", "4100 alice release accepted"})
			setFailing(f.disk, false)
			time.Sleep(SyncInterval)
			testutil.RequireNoError(t, f.GetHealth().WriteError)
			testutil.RequireEqual(t, "durable entries", f.listDurableSummaries(), expected)
		})
	}
}

func TestProposalsAreBoundedAndNeverDisplaceCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLog(t, memfs.New())
		f.retention.maxSegmentCount = 64
		f.RecordSubmission(firstSlot.GetStart(), release, nil)
		const entryCount = 24_000 // 26 MB
		source := model.Source{Name: strings.Repeat("x", 900)}
		for offset := range model.Slot(entryCount) {
			if f.recordProposal(offset, source, uint32(offset), nil); offset%20 == 0 {
				time.Sleep(SyncInterval)
			}
		}
		if usedBytes := f.disk.GetUsedBytes(); usedBytes < 15<<20 || usedBytes > 18<<20 {
			t.Errorf("used bytes=%d, expected about 16 MiB", usedBytes)
		}
		page, err := f.ListEntries(client.AuditQuery{Count: 5, CommandsOnly: true})
		if err != nil || len(page.Entries) != 1 || page.Entries[0].Action != client.AuditRelease {
			t.Errorf("page=%+v error=%v, expected the release", page, err)
		}
		page, err = f.ListEntries(client.AuditQuery{Count: 1000, Before: 20_000})
		if err != nil || len(page.Entries) != 1000 || page.Entries[0].Sequence != 19_000 || page.Entries[999].Sequence != 19_999 {
			t.Errorf("entry count=%d error=%v, expected the sequence numbers 19,000 to 19,999", len(page.Entries), err)
		}
	})
}

func TestUnreadableSegmentIsReportedAndLogContinues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLog(t, memfs.New())
		f.recordProposal(0, relay, 1, nil)
		f.stop()
		f.disk.SetHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationRead && strings.HasSuffix(path, "01.jsonl") {
				return syscall.EIO
			}
			return nil
		})
		f = startLog(t, f.disk)
		f.recordProposal(1, relay, 2, nil)
		f.stop()
		if page, err := f.ListEntries(client.AuditQuery{Count: 9}); err != nil || len(page.Entries) != 1 || page.DamagedLineCount != 1 {
			t.Errorf("page=%+v error=%v, expected the new entry and one damaged line", page, err)
		}
		f.disk.SetHook(nil)
		testutil.RequireEqual(t, "entries", listSummaries(t, f.Log), []string{"1 192.0.2.7 propose 1 accepted", "2 192.0.2.7 propose 2 accepted"})
	})
}

// formatVersion1 is the content of a segment. It must stay readable.
const formatVersion1 = `{"sequence":1,"time":"2027-01-15T08:00:00Z","interface":"http","source":"alice","action":"block","outcome":"accepted","controller":{"id":3,"name":"D\n"}}
{"sequence":2,"time":"2027-01-15T08:00:00.25Z","interface":"http","source":"alice","action":"block","outcome":"decided","controller":{"id":3,"name":"D\n"},"slot":7200000001}
{"sequence":3,"time":"2027-01-15T08:00:00.5Z","interface":"http","source":"alice","action":"order","outcome":"unknown","setpoint_kw":0,"slot_count":8,"error":"timeout"}
`

func TestFileFormat(t *testing.T) {
	path := t.TempDir()
	log, err := Open(storage.OSFS{}, path, discardLogger)
	testutil.RequireNoError(t, err)
	block := Command{Command: model.Command{Kind: model.CommandBlock, Source: alice, Target: 3}, TargetName: "D\n"}
	log.RecordSubmission(firstSlot.GetStart(), block, nil)
	log.RecordCompletion((firstSlot + 1).GetStart(), block, firstSlot+1, nil)
	log.RecordCompletion((firstSlot + 2).GetStart(), Command{Command: model.Command{Kind: model.CommandOrder, Source: alice, SlotCount: 8}}, 0, errors.New("timeout"))
	testutil.RequireNoError(t, log.syncStreams())
	content, err := os.ReadFile(filepath.Join(path, "audit-v1-commands-000000000001.jsonl"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "content", string(content), formatVersion1)
}

func FuzzParseSegment(f *testing.F) {
	f.Add([]byte(formatVersion1))
	f.Add([]byte("\x00\x00\nnull\n{\"sequence\":9223372036854775807}\n{\"sequence\":4"))
	f.Fuzz(func(t *testing.T, content []byte) {
		entries, damagedIndexes := parseSegment(content)
		damagedLineCount := len(damagedIndexes)
		if lineCount := bytes.Count(content, []byte("\n")); len(entries)+damagedLineCount != lineCount {
			t.Fatalf("%d entries and %d damaged lines, expected %d in all", len(entries), damagedLineCount, lineCount)
		}
		for _, entry := range entries {
			if entry.Sequence+1 <= 1 {
				t.Fatalf("sequence=%d, expected a positive one with a successor", entry.Sequence)
			}
		}
	})
}

func TestUnconfirmedWriteIsRecordedOncePerRefreshInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLog(t, memfs.New())
		for slotOffset := range model.Slot(3) {
			f.recordProposal(slotOffset, relay, 5, nil)
			f.RecordUnconfirmedWrite((firstSlot + slotOffset).GetStart(), model.ProposalRequest{Source: relay, Kilowatts: 5, SlotCount: 20}, context.DeadlineExceeded)
		}
		f.RecordUnconfirmedWrite((firstSlot + 3).GetStart(), model.ProposalRequest{Source: alice}, context.DeadlineExceeded)
		testutil.RequireEqual(t, "entries", listSummaries(t, f.Log), []string{"1 192.0.2.7 propose 5 accepted", "2 192.0.2.7 propose 5 unknown", "3 alice withdraw unknown"})
	})
}

func TestRepeatOfARequestThatAnotherControllersCommandEndedIsRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLog(t, memfs.New())
		for slotOffset := range model.Slot(6) {
			f.ForgetEndedRequest(relay, func(first model.Slot) bool { return slotOffset > 2 && first <= firstSlot+2 })
			f.recordProposal(slotOffset, relay, 5, nil)
		}
		testutil.RequireEqual(t, "entries", listSummaries(t, f.Log), []string{"1 192.0.2.7 propose 5 accepted", "2 192.0.2.7 propose 5 accepted"})
	})
}

func TestEntriesAreKeptFor90Days(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// 90 days then take 24 MB, which exceeds the segments that are kept at any age.
		const entriesPerDay, dayCount, slotsPerDay = 240, 100, model.Slot(24 * time.Hour / model.SlotDuration)
		f, source := startLog(t, memfs.New()), model.Source{Name: strings.Repeat("x", 900)}
		for index := range model.Slot(dayCount * entriesPerDay) {
			if f.recordProposal(index*slotsPerDay/entriesPerDay, source, uint32(index), nil); index%20 == 0 {
				time.Sleep(SyncInterval)
			}
		}
		if keptDays := len(listSummaries(t, f.Log)) / entriesPerDay; keptDays < 90 || keptDays > 92 {
			t.Errorf("kept days=%d, expected 90 to 92", keptDays)
		}
	})
}
