package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// One feeder has been off for three days, and more than a page of entries follows its own before the range of 10 s.
func TestRecordSumsFeedersThatOpenedBeforeTheRange(t *testing.T) {
	directory, start := writeSiteDirectory(t, 4, false), recordStart.GetStart()
	log, err := auditlog.Open(storage.OSFS{}, directory, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	operateFeeder := func(at time.Duration, name string, command model.FeederCommand, position model.BreakerPosition) {
		log.RecordFeederCommand(at, name, model.FeederChange{Command: command, Kilowatts: 7200})
		log.RecordBreakerPosition(at+time.Second, name, position)
	}
	operateFeeder(start-72*time.Hour, "=Quarry", model.FeederCommandOpen, model.BreakerOpen)
	for at := start - feederLookbackPageSize*time.Hour; at <= start; at += time.Hour {
		operateFeeder(at, "Mill", model.FeederCommandOpen, model.BreakerOpen)
		operateFeeder(at+5*time.Second, "Mill", model.FeederCommandClose, model.BreakerClosed)
	}
	operateFeeder(start+8*time.Second, "Park", model.FeederCommandOpen, model.BreakerClosed)
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	log.Run(stopped, 0)

	output := filepath.Join(t.TempDir(), "event")
	runCommand(t, fmt.Sprintf("record --from %d --to %d --out %s %s", recordStart, recordStart+39, output, directory), 0,
		"2 feeders shed 0.030 MWh. The longest outage lasted 10s.", "by their last reports: 1.",
		"NEVER REPORTED OPEN despite a command: 1.")
	content, err := os.ReadFile(filepath.Join(output, "feeders.csv"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "rows", strings.Fields(string(content))[1:], []string{
		"4,,'=Quarry,1,0.020,10.000,10.000,0.000,true,0.000", "4,,Mill,1,0.010,5.000,5.000,1.000,false,0.000",
		"4,,Park,0,0.000,0.000,0.000,2.000,false,0.000",
	})
}
