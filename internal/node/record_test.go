package node_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/record"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRecordSaysWhatACutOffAndAKilledSiteOutput(t *testing.T) {
	const cutOffID, killedID = 5, 6
	cluster := newTestCluster(t, 7, 2)
	cluster.startAll(cluster.newLabSettings())
	for id := range cluster.processes {
		cluster.waitForValidOutput(id, 120_000)
	}
	// A later decision shows that the output change has been written.
	cluster.waitForOutcome(killedID, getCurrentSlot()+4)
	cluster.processes[killedID].stop(syscall.SIGKILL)
	lab := cluster.processes[cutOffID].lab
	testutil.RequireNoError(t, lab.Send(labcontrol.Command{Kind: labcontrol.CommandImpairLink, ID: 1, Impairment: linkmodel.Impairment{Cut: true, Direction: linkmodel.DirectionBoth}}))
	cluster.waitForLiveness(cutOffID, false)
	testutil.WaitUntil(t, conditionTimeout, "controller 0 accepts a proposal", func() bool {
		_, err := cluster.getClient(0).SetProposal(t.Context(), 150_000, 1000)
		return err == nil
	})
	slot := cluster.waitForValidOutput(0, 150_000).Slot + 1
	cluster.waitForOutcome(0, model.Slot(slot+2))
	testutil.RequireNoError(t, lab.Send(labcontrol.Command{Kind: labcontrol.CommandEndFault, ID: 1}))
	cluster.waitForValidOutput(cutOffID, 150_000)
	cluster.waitForOutcome(cutOffID, model.Slot(slot))

	report := cluster.requireCommandOutput(0, "late sites that were not armed", "record", "--config", cluster.configPath, "--at", fmt.Sprint(slot), cluster.getPath("data", killedID))
	for _, expected := range []string{"0 (controller-0) 150000 kW,", "5 (controller-5) 120000 kW, invalid, not armed", "6 (controller-6) not running (crashed)"} {
		if !strings.Contains(strings.Join(strings.Fields(report), " "), expected) {
			t.Errorf("report=%s, expected %q", report, expected)
		}
	}
	t.Log(report)

	for _, process := range cluster.processes {
		process.stop(syscall.SIGTERM)
	}
	cluster.requireCommandOutput(0, "1 of 1 sites: not running (stopped)", "record", "--at", time.Now().Format(time.RFC3339Nano), cluster.getPath("data", 0))
	cluster.startController(killedID, nil)
	cluster.waitForLiveness(killedID, false)
	status, err := cluster.getClient(killedID).GetStatus(t.Context())
	if output := status.Output; err != nil || output.Valid || output.SetpointKilowatts == nil || *output.SetpointKilowatts != 120_000 {
		t.Errorf("output=%+v error=%v, expected the last output of 120000 kW, invalid", output, err)
	}
}

func TestEventReportAfterADeadSiteWasReplaced(t *testing.T) {
	const replacedID = 4
	cluster := newTestCluster(t, 5, 1)
	cluster.config.Cluster.Policy.SheddableKilowatts = []uint32{50_000, 50_000, 50_000, 50_000, 100_000}
	cluster.config.Cluster.MaxSetpointKilowatts = 300_000
	cluster.config.KeyFile = filepath.Base(cluster.config.KeyFile)
	var err error
	cluster.configPath, err = config.WriteDirectory(t.TempDir(), cluster.config)
	testutil.RequireNoError(t, err)
	cluster.startAll(nil)
	for id := range cluster.processes {
		cluster.waitForLiveness(id, true)
	}
	cluster.processes[replacedID].stop(syscall.SIGKILL)
	testutil.WaitUntil(t, conditionTimeout, "the dead site is counted out", func() bool { return len(cluster.getStatus(0).CountedOut) == 1 })
	firstSlot := getCurrentSlot()
	testutil.WaitUntil(t, conditionTimeout, "controller 1 accepts a proposal", func() bool {
		_, err := cluster.getClient(1).SetProposal(t.Context(), 150_000, 1000)
		return err == nil
	})
	var lastSlot int64
	for id := range replacedID {
		lastSlot = cluster.waitForValidOutput(id, 150_000).Slot + 2
	}
	cluster.waitForOutcome(0, model.Slot(lastSlot+4))
	testutil.RequireNoError(t, os.RemoveAll(cluster.getPath("data", replacedID)))
	cluster.startController(replacedID, nil)
	cluster.waitForLiveness(replacedID, true)
	cluster.waitForOutcome(replacedID, firstSlot)

	text := cluster.requireCommandOutput(0, "", "record", "--json", "--config", cluster.configPath, "--from", fmt.Sprint(firstSlot), "--to", fmt.Sprint(lastSlot))
	if strings.Contains(text, fmt.Sprintf("site %d was last", replacedID)) {
		t.Errorf("report=%s, expected no arrival time of the replaced site", text)
	}
	var report struct {
		Requests []record.Request
		Outputs  []record.OutputPeriod
		Sites    []record.SiteResult
	}
	testutil.RequireNoError(t, json.Unmarshal([]byte(text), &report))
	request, period, site := report.Requests[len(report.Requests)-1], report.Outputs[len(report.Outputs)-1], report.Sites[replacedID]
	testutil.RequireEqual(t, "output after the last request", request.OutputKilowatts, new(int64(150_000)))
	// The site had a share of 40,000 kW when it was killed, which its equipment keeps.
	testutil.RequireEqual(t, "untaken and unconfirmed kW", []int64{*period.UntakenKilowatts, *period.UnconfirmedKilowatts}, []int64{10_000, 40_000})
	testutil.RequireEqual(t, "share and unknown slots", []int64{*site.ShareKilowatts, site.UnknownSlots}, []int64{50_000, lastSlot - int64(firstSlot) + 1})
}
