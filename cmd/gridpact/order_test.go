package main

import (
	"fmt"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/mistral-grid/gridpact/internal/api/apitest"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func requireResultContains(t *testing.T, input string, result any, err error, expected string) {
	t.Helper()
	if err != nil {
		result = err
	}
	if actual := fmt.Sprint(result); !strings.Contains(actual, expected) {
		t.Errorf("input=%q gives %q, expected it to contain %q", input, actual, expected)
	}
}

func TestParseAmount(t *testing.T) {
	for text, expected := range map[string]string{
		"40000": "40000 kW", "40MW": "40000 kW", "1,5 mw": "1500 kW", "0.125MW": "125 kW", "2GW": "2000000 kW", "7kW": "7 kW",
		"ALL": "all", "10%": "10%", "0.29%": "0.29%", "1.500MW": "ambiguous", "1,500kW": "ambiguous", "0.5kW": "whole number",
		"101%": "at most 100%", "0.001%": "2 decimals", "-5MW": "expected", "1.5": "expected", "40M": "expected", "": "expected",
	} {
		amount, err := parseAmount("AMOUNT", text)
		requireResultContains(t, text, amount, err, expected)
	}
}

func TestScheduleTimesAreUnambiguous(t *testing.T) {
	location, err := time.LoadLocation("Europe/Berlin")
	testutil.RequireNoError(t, err)
	// The date in UTC is still 30 October.
	now := time.Date(2027, time.October, 31, 0, 30, 0, 0, location)
	for text, expected := range map[string]string{
		"16:00": "2027-10-31T16:00:00+01:00", "1:59:30": "2027-10-31T01:59:30+02:00", "23:00Z": "2027-10-30T23:00:00Z",
		"02:30": "2027-10-31T02:30:00+02:00 or 2027-10-31T02:30:00+01:00", "02:30+01:00": "2027-10-30T02:30:00+01:00",
		"2027-10-31 02:30+0200": "2027-10-31T02:30:00+02:00", "2028-03-26T02:30": "does not exist",
		"2028-03-26T03:00": "2028-03-26T03:00:00+02:00", "4pm": "expected a time", "2027-02-30T01:00": "expected a time",
		"0001-01-01T00:00Z": "in the past",
	} {
		instant, err := parseScheduleTime("--from", text, now)
		requireResultContains(t, text, instant.Format(time.RFC3339), err, expected)
	}
	t.Setenv("TZ", "Europe/Londn")
	_, err = parseScheduleTime("--from", "16:00", now.UTC())
	requireResultContains(t, "16:00", nil, err, "no known time zone")
}

func FuzzOrderArguments(f *testing.F) {
	f.Add("1,5MW")
	f.Add("2027-10-31 02:30+02:00")
	f.Fuzz(func(t *testing.T, text string) {
		instant, err := parseScheduleTime("--from", text, time.Unix(1e9, 0).UTC())
		if err == nil && instant.IsZero() {
			t.Errorf("text=%q gives the zero time, which means now", text)
		}
		amount, err := parseAmount("AMOUNT", text)
		if err != nil || amount.Kilowatts != nil && (*amount.Kilowatts < 0 || *amount.Kilowatts > model.MaxKilowatts) {
			return
		}
		reparsed, err := parseAmount("AMOUNT", amount.String())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "amount", reparsed, amount)
	})
}

func TestGroupCommands(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	controller.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster = model.NewCluster(4, 1, 1) })
	controller.SetGroups(map[model.GroupID]uint32{backendtest.NorthID: 20_000})
	for arguments, substring := range map[string]string{
		"order 5 --group=": "--group", "release --group=": "--group", "release --group North,,South": "--group",
		"order 5 --group West": "unknown group", "order 5 --from 16:00": "need --group", "release --to 5": "need --group",
		"release --group North --to all": "restore nothing", "release --group North --to=": "--to",
		"order 5 --group North --for 0s": "at least 250ms", "order 5 --group North --from=": "expected a time",
	} {
		runCommand(t, arguments+" "+controller.address, exitUsage, substring)
	}
	testutil.RequireEqual(t, "command count", len(controller.ListCommands()), 0)

	runCommand(t, "order 10% --group South --group North/Pocket --from 2027-01-15T09:00:01+01:00 --for 3h "+controller.address, 0,
		"Scheduled 10% for each of South, North/Pocket", "from "+time.Unix(1_800_000_001, 0).Format(time.RFC3339))
	runCommand(t, "release --group North --to 5MW "+controller.address, 0, "North to at most 5000 kW")
	runCommand(t, "order 2.5% --for 1m "+controller.address, 0, "Ordered 2500 kW", "REMAIN IN FORCE", "North: level 20000 kW")
	testutil.RequireEqual(t, "commands", controller.ListCommands(), []model.Command{
		{Kind: model.CommandGroupOrder, Source: localSource, SlotCount: 43_200, Group: model.GroupRequest{
			Groups: model.NewGroupSet(backendtest.PocketID, backendtest.SouthID),
			Amount: model.Amount{Unit: model.UnitBasisPoints, Value: 1000}, StartSlot: backendtest.CurrentSlot + 4,
		}},
		{Kind: model.CommandGroupRelease, Source: localSource, Group: model.GroupRequest{
			Groups: model.NewGroupSet(backendtest.NorthID), Amount: model.Amount{Value: 5000},
		}},
		{Kind: model.CommandOrder, Source: localSource, Kilowatts: 2500, SlotCount: 240},
	})
	runCommand(t, "release "+controller.address, 0, "REMAIN IN FORCE")
	runCommand(t, "status "+controller.address, 0, "20000 kW (grid-wide 0 kW; North 20000 kW)", "15000 kW at this site")
	runCommand(t, "fleet --groups "+controller.address, 0, "20.0 MW until a release", "North/Pocket")
}
