package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/apitest"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// recordStart begins at 2020-09-13T12:26:40Z.
const recordStart = model.Slot(6_400_000_000)

// writeSiteDirectory returns a stopped controller's directory in which it decides 60,000 kW in 40
// slots. A site that is cut off holds 0 kW meanwhile, and learns them after 20 s.
func writeSiteDirectory(t *testing.T, id model.NodeID, isCutOff bool) string {
	t.Helper()
	path := t.TempDir()
	store, _, err := storage.Open(storage.OSFS{}, path, storage.Identity{ClusterID: "grid", ControllerID: id}, model.DefaultRetentionSlots)
	testutil.RequireNoError(t, err)
	start := recordStart.GetStart()
	store.BufferStart(start)
	for slot := recordStart; slot < recordStart+40; slot++ {
		record := model.SlotRecord{Slot: slot, Decision: backendtest.NewDecision(60_000), KnownDepth: 2, DecidedAt: slot.GetStart() + 90*time.Millisecond}
		if record.Round = 1; isCutOff {
			record.DecidedAt = start + 20*time.Second
		}
		testutil.RequireNoError(t, store.BufferRecords([]model.SlotRecord{record}))
	}
	output := model.Actuation{Slot: recordStart, Kilowatts: 60_000, Armed: true, Valid: true}
	if isCutOff {
		output = model.Actuation{Slot: recordStart - 1}
	}
	store.BufferOutputs(model.Instant{Wall: start + model.SlotDuration}, []model.Event{{Kind: model.EventOutputChanged, Output: output}})
	output.Valid = false
	store.BufferOutputs(model.Instant{Wall: start + 10*time.Second}, []model.Event{{Kind: model.EventOutputChanged, Output: output}})
	store.BufferStop(start + 21*time.Second)
	testutil.RequireNoError(t, errors.Join(store.SyncHistory(), store.Close()))
	return path
}

func TestExportOfStoppedControllerSaysWhatTheSiteOutput(t *testing.T) {
	directory := writeSiteDirectory(t, 4, true)
	runCommand(t, "slots --format csv --last 1 --data-dir "+directory, 0,
		"\n6400000039,2020-09-13T12:26:49.750Z,decided,60000,2,,1,2,,,,,,,,false,,60000,2020-09-13T12:27:00.000Z,running,0,false,false,false,true,,\n")
	runCommand(t, "slots --format csv --from 2020-09-13T12:30:00Z --data-dir "+directory, 0, ",pending,", ",stopped,")
	runCommand(t, "slots --data-dir "+t.TempDir(), exitUsage, `"identity" does not exist`)

	segmentPath := filepath.Join(directory, fmt.Sprint("history-", recordStart))
	contents, err := os.ReadFile(segmentPath)
	testutil.RequireNoError(t, err)
	contents[39*64] ^= 1
	testutil.RequireNoError(t, os.WriteFile(segmentPath, contents, 0o600))
	runCommand(t, "slots --data-dir "+directory, exitFailure, "6400000038", "1 records are corrupt")
	directory = writeSiteDirectory(t, 0, false)
	testutil.RequireNoError(t, os.Truncate(filepath.Join(directory, filepath.Base(segmentPath)), 64))
	runCommand(t, fmt.Sprintf("slots --from %d --to %d --data-dir %s", recordStart, recordStart+39, directory), exitFailure, "truncated or missing")
}

func TestRecordAnswersForAnInstant(t *testing.T) {
	directories := strings.Join([]string{writeSiteDirectory(t, 0, false), writeSiteDirectory(t, 2, false), writeSiteDirectory(t, 4, true)}, " ")
	runCommand(t, "record --at 2020-09-13T14:26:43+02:00 "+directories, 0,
		"2 of 3 sites: 60000 kW, valid", "1 of 3 sites: 0 kW, invalid, not armed",
		"Slot 6400000012: decided 60000 kW from site 2, output 60000 kW. Late: agreement was on time (90 ms)", "site 4 was last, at 17000 ms")
	runCommand(t, "record --at 2020-09-13T12:27:05Z "+directories, 0, "2 of 3 sites: not running (stopped)\n", "1 of 3 sites: not running (stopped) (by an unverified clock)")
	runCommand(t, "record --at 2020-09-13T12:26:39Z "+directories, 0, "3 of 3 sites: unknown")
	var report instantReport
	testutil.RequireNoError(t, json.Unmarshal([]byte(runCommand(t, "record --json --at 6400000001 "+directories, 0)), &report))
	testutil.RequireEqual(t, "output", *report.Sites[1].Output, client.SiteOutput{State: client.RunStateRunning, AppliedSlot: int64(recordStart), Kilowatts: 60_000, Armed: true, Valid: true})
}

func TestRecordGathersARangeAndNamesWhatItCannotRead(t *testing.T) {
	directory, outputDirectory := writeSiteDirectory(t, 0, false), filepath.Join(t.TempDir(), "incident")
	stopped := startFakeController(t, apitest.Credentials{})
	stopped.server.Close()
	arguments := fmt.Sprintf("record --from %d --to %d --out %s %s %s", recordStart, recordStart+client.MaxHistorySlots, outputDirectory, directory, writeSiteDirectory(t, 4, true))
	runCommand(t, arguments+" "+stopped.address, exitFailure, "6400000000  2020-09-13T12:26:40.000Z  10s ", "agreement was on time", "1 of 3 controllers could not be read", "connection refused")
	for name, expected := range map[string]string{
		"site-0-outputs.csv": `from,until,site_state,site_output_kw,site_armed,site_valid,site_shadow,site_time_unverified,site_levels
2020-09-13T12:26:40.000Z,2020-09-13T12:26:40.250Z,running,,false,false,false,false,
2020-09-13T12:26:40.250Z,2020-09-13T12:26:50.000Z,running,60000,true,true,false,false,
2020-09-13T12:26:50.000Z,2020-09-13T12:27:01.000Z,running,60000,true,false,false,false,
2020-09-13T12:27:01.000Z,2020-09-13T12:43:44.250Z,stopped,,,,,false,
`,
		"site-4-slots.csv": runCommand(t, "slots --format csv --last 1 --data-dir "+directory, 0)[:100],
		"slots.csv":        "\n6400000001,2020-09-13T12:26:40.250Z,decided,60000,2,60000,1,90,19750,4,1,0,",
	} {
		if contents, err := os.ReadFile(filepath.Join(outputDirectory, name)); err != nil || !strings.Contains(string(contents), expected) {
			t.Errorf("%s: contents=%.600s error=%v, expected %s", name, contents, err, expected)
		}
	}
	runCommand(t, arguments, exitUsage, "expected a new or empty directory")
	runCommand(t, "record --at 6400000001 "+directory+" "+directory, exitFailure, "already read")
	for arguments, cause := range map[string]string{"--at 5": "expected --config", "--at noon " + directory: "--at=", "--from 1 --to 2419201 " + directory: "expected 1 to 2419200"} {
		runCommand(t, "record "+arguments, exitUsage, cause)
	}
}

func TestRecordEscapesNamesFromAController(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	runCommand(t, "record --at 7199999999 "+controller.address, 0, `1 (B\x1b[2J)`, "no site has an outcome")
}

func TestTimeOfDayIsTheLastOneThatHasPassed(t *testing.T) {
	now := time.Date(2027, 1, 6, 10, 0, 0, 0, time.FixedZone("", 3600))
	for text, expected := range map[string]string{"09:59:59.5": "2027-01-06T09:59:59.500+01:00", "16:52:33": "2027-01-05T16:52:33.000+01:00"} {
		timeOfDay, err := time.Parse(time.TimeOnly, text)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, text, formatOptionalTime(new(findLastTimeOfDay(timeOfDay, now))), expected)
	}
}

func TestRecordIncludesTheRequestsOfItsRange(t *testing.T) {
	controller, outputDirectory := startFakeController(t, apitest.Credentials{}), t.TempDir()
	log, first := controller.GetAuditLog(), backendtest.CurrentSlot-3000
	for slot := first - 5; slot < backendtest.CurrentSlot; slot++ {
		log.RecordProposal(slot.GetStart(), model.ProposalRequest{Source: model.Source{Name: "=relay"}, Kilowatts: uint32(slot - first + 5), SlotCount: 1}, slot+1, nil)
		if slot == first+1 {
			log.RecordSubmission(slot.GetStart(), auditlog.Command{Command: model.Command{Kind: model.CommandRelease, Source: localSource}}, nil)
		}
	}
	// A later boot has a clock in 1970.
	log.RecordMaintenance(time.Minute, localSource, true, nil)
	arguments := fmt.Sprintf("record --from %d --to %d %s", first, first+1, controller.address)
	for _, flags := range []string{"", " --out " + outputDirectory} {
		runCommand(t, arguments+flags, 0, `2027-01-15T07:47:30.250Z  1 (B\x1b[2J)  http:local   release`, "http:=relay  propose 5 kW for 250ms  unknown: the cluster's output", "propose 6 kW for 250ms  NOT APPLIED")
	}
	contents, err := os.ReadFile(filepath.Join(outputDirectory, "site-1-audit.csv"))
	testutil.RequireNoError(t, err)
	if lines := strings.Split(string(contents), "\n"); len(lines) != 5 || !strings.HasPrefix(lines[1], "2027-01-15T07:47:30.000Z,6,http,'=relay,propose,accepted,5,7199997001,") {
		t.Errorf("lines=%q, expected a header, 2 proposals and a release", lines)
	}
}

func TestPrunedSlotsAreNotExportedAsPending(t *testing.T) {
	const prunedEnd = backendtest.CurrentSlot - 100
	controller := startFakeController(t, apitest.Credentials{})
	controller.UpdateState(func(state *backendtest.State) { state.Status.PrunedEnd = prunedEnd })
	formatRange := func(last model.Slot) string {
		return fmt.Sprintf(" --from %d --to %d %s", prunedEnd-3, last, controller.address)
	}
	for _, command := range []string{"slots", "record"} {
		runCommand(t, command+formatRange(prunedEnd-1), exitFailure, "past retention")
	}
	output := runCommand(t, "slots --format csv"+formatRange(prunedEnd), 0, "3 of the slots")
	testutil.RequireEqual(t, "pending slots", strings.Count(output, "pending"), 1)
	runCommand(t, "record"+formatRange(prunedEnd), 0, "1 of the 4 slots")
}

// Site 0 shows a share of 30 MW for 20.75 s, and then stops. The range has two days.
func TestRecordGivesEnergyAndOffTimeOverSeveralDays(t *testing.T) {
	cluster := model.NewCluster(3, 1, 1)
	cluster.Policy.SheddableKilowatts = []uint32{50_000, 25_000, 25_000}
	clusterConfig, err := config.NewLoopback(cluster, config.DefaultBasePort)
	testutil.RequireNoError(t, err)
	clusterConfig.ClusterID, clusterConfig.Controllers[0].Name = "grid", "=North"
	configPath, err := config.WriteDirectory(t.TempDir(), clusterConfig)
	testutil.RequireNoError(t, err)
	arguments := fmt.Sprintf("record --config %s %s --from %d", configPath, writeSiteDirectory(t, 0, false), recordStart)
	// With a directory for each site, the command calls no API.
	arguments += " " + writeSiteDirectory(t, 1, true) + " " + writeSiteDirectory(t, 2, true)
	runCommand(t, fmt.Sprintf("%s --to %d", arguments, recordStart+2*345_600-1), 0,
		"0.173     20.75s", "share kept without a controller for 47h59m39s", "shed 0.173 MWh.", "shed 1439.825 MWh more.")
	outputDirectory := t.TempDir()
	runCommand(t, fmt.Sprintf("%s --to %d --out %s", arguments, recordStart+83+14_400, outputDirectory), 0)
	contents, err := os.ReadFile(filepath.Join(outputDirectory, "sites.csv"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "sites.csv", strings.Split(string(contents), "\n")[:2],
		[]string{"site,name,shed_mwh,off_s,kept_mwh,kept_off_s,unknown_s", "0,'=North,0.173,20.75,30.000,3600,0"})
}
