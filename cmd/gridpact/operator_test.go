package main

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/apitest"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOperatorCommands(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	for arguments, substring := range map[string]string{
		"release": "Released every hold, standing proposal and order in slot 7200000001", "release --json": `{"slot":7200000001}`,
		"order 60000": "60000 kW in slot 7200000001, until a release", "order 5 --slot-count 8": "for 8 slots",
		"block A": "Blocked controller 0 (A) in slot", "unblock 1": `Unblocked controller 1 (B\x1b[2J)`,
	} {
		runCommand(t, arguments+" "+controller.address, 0, substring)
	}
	for arguments, substring := range map[string]string{
		"release 2": "unknown command", "order": "1 arg", "order 60,000": "integer", "order 100000001": "0 to 100000000",
		"order 1 --slot-count 0": "at least 1", "order 1 --slot-count=-1": "slot_count=-1", "block Z": "0 to 2",
	} {
		runCommand(t, arguments+" "+controller.address, exitUsage, substring)
	}
	testutil.RequireEqual(t, "command count", len(controller.ListCommands()), 6)
	runCommand(t, "release --absent "+controller.address, 0, "Released the holds of absent sites")
	testutil.RequireEqual(t, "kind", controller.ListCommands()[6].Kind, model.CommandReleaseAbsent)
	controller.UpdateState(func(state *backendtest.State) { state.Status.Reason = "no certificate" })
	runCommand(t, "release "+controller.address, 0, "has not followed", "no certificate")
	for cause, substring := range map[error]string{model.ErrUndeliverable: "cannot deliver", model.ErrRefused: "refused", backend.ErrOutcomeUnknown: "may still take effect"} {
		controller.UpdateState(func(state *backendtest.State) { state.RequestError = cause })
		runCommand(t, "release "+controller.address, exitFailure, substring)
	}
}

func TestCommandsSelectNamedToken(t *testing.T) {
	credentials := apitest.WriteCredentials(t)
	controller := startFakeController(t, credentials)
	flags := fmt.Sprintf(" %s --ca-file %s --token-file %s", controller.address, credentials.CertificateFile, credentials.TokenFile)
	runCommand(t, "propose 1"+flags, 0)
	runCommand(t, "release"+flags, exitFailure, `token "default" has the role propose`)
	testutil.RequireNoError(t, os.WriteFile(credentials.TokenFile, []byte("scada propose "+apitest.Token+"\nalice admin alice-0123456789abcdef\n"), 0o600))
	testutil.RequireNoError(t, controller.server.Reload())
	runCommand(t, "release"+flags, exitUsage, "--token-name", "scada, alice")
	runCommand(t, "release --token-name alice "+controller.address, exitUsage, "needs a token file")
	runCommand(t, "release --token-name alice"+flags, 0)
	testutil.RequireEqual(t, "commands", controller.ListCommands(), []model.Command{{Kind: model.CommandRelease, Source: model.Source{Name: "alice"}}})
}

func TestAuditCommandReadsPages(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	runCommand(t, "audit --json "+controller.address, 0, "[]")
	log, slot := controller.GetAuditLog(), backendtest.CurrentSlot
	log.RecordCompletion(slot.GetStart(), auditlog.Command{Command: model.Command{Kind: model.CommandBlock, Source: localSource, Target: 1}, TargetName: "B\n"}, slot, nil)
	for offset := range model.Slot(2500) {
		log.RecordProposal((slot + offset).GetStart(), model.ProposalRequest{Source: localSource, Kilowatts: uint32(offset), SlotCount: 40}, slot+offset+1, nil)
	}
	runCommand(t, "audit --commands "+controller.address, 0, `1 2027-01-15T08:00:00.000Z http:local block 1 (B\n): decided, slot 7200000000`)
	runCommand(t, "audit --last 1 "+controller.address, 0, "2501 2027-01-15T08:10:24.750Z http:local propose 2499 kW for 10s: accepted, slot 7200002500")
	for count, expectedFirst := range map[int]int64{2200: 302, 9000: 1} {
		var entries []client.AuditEntry
		testutil.RequireNoError(t, json.Unmarshal([]byte(runCommand(t, fmt.Sprint("audit --json --last ", count, " ", controller.address), 0)), &entries))
		testutil.RequireEqual(t, "entry count", len(entries), min(count, 2501))
		for index, entry := range entries {
			testutil.RequireEqual(t, "sequence", entry.Sequence, expectedFirst+int64(index))
		}
	}
}

func TestStatusCommandExplainsOutput(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		*configuration = *backendtest.NewBackend().GetConfiguration()
	})
	controller.SetEmergency(true)
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.Output.Armed, state.Status.Output.Valid, state.Status.Reason = false, false, "no certificate for 2 s"
	})
	const expected = `Controller  1 (B)
State       live, but not armed, so no new setpoint can be applied: no certificate for 2 s
CONFLICT    3 decisions of peers contradict this controller's; see its log
Host        fast
Output      0 kW, held and invalid; from slot 7199999998 at depth 1, 500ms old
Share       0 kW at this site
Shadow mode on: equipment sees 0 kW; otherwise the output would be 700 kW, 140 kW of it at this site
Changed     2027-01-15T07:59:50.000Z
As of       2027-01-15T07:59:59.500Z; the holds, the order, the blocks, the link and the peers can have changed since
Setpoint    100 kW, proposed by 2 (C)
Order       700 kW from 1 (B) over http, through slot 7200000004 (1s left)
Hold        600 kW from 0 (A) over modbus, until it is lowered or released
Hold        500 kW from a site that is not known here, through slot 7200000008 (2s left)
Restoring   the restoration policy keeps the output above the setpoint and the holds
Blocked     3 (D)
Slot        7200000000 in epoch 1; action delay 375ms; roles: relay
Decided     slot 7199999999
Clock       verified; offset +0.0 ms
Datagrams   0 sent, 0 received, 0 throttled; dropped: 0 malformed, 0 forged, 0 replayed
Link        declared: 1000 kbit/s, delay 5 ms + jitter 2 ms, 0.1% loss
            scheduled as slower: 256 kbit/s, delay 5 ms + jitter 2 ms, 0.1% loss
            measured: 300 kbit/s, round trip 31.0 ms, 1.5% loss
Usage       today: 0.0 MB sent, 0.0 MB received; this month: 0.0 MB sent, 0.0 MB received
Projection  0.74 GB by the end of the month
Counted out 0 3 (may not follow the output, with 5000 kW of sheddable load)
`
	if actual := runCommand(t, "status "+controller.address, 0); actual != expected {
		t.Errorf("status:\n%s\nexpected:\n%s", actual, expected)
	}
	for expected, shedding := range map[string]model.SheddingStatus{
		"the slot was refused, which keeps the last setpoint of 700 kW": {RetainedKilowatts: 700},
		"Holds       unknown":                    {IsUnknown: true},
		"that site is down or cut off":           {Holds: []model.Hold{{Kilowatts: 700, HasOwner: true, IsOwnerAbsent: true}}},
		"up to 700 kW at 3 (D), which is absent": {Bounds: []model.SiteBound{{Site: 3, Kilowatts: 700, IsAbsent: true}}},
	} {
		controller.UpdateState(func(state *backendtest.State) { state.Status.Shedding = shedding })
		runCommand(t, "status "+controller.address, 0, expected)
	}
}

func TestReleaseStatesTheRestorationSteps(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		policy := &configuration.Cluster.Policy
		policy.RestoreStepKilowatts, policy.RestoreInterval = 10_000, 20*model.SlotDuration
	})
	runCommand(t, "release --json "+controller.address, 0, `{"slot":7200000001}`)
	controller.UpdateState(func(state *backendtest.State) { state.Status.Shedding.IsRestoring = true })
	runCommand(t, "release "+controller.address, 0, "steps of at most 10000 kW, one every 5s")
	runCommand(t, "release --json "+controller.address, 0, `"restore_step_kw":10000,"restore_interval_ms":5000`)
}
