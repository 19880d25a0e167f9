package dashboard_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/webpage/browsertest"
)

const (
	presentSlot = backendtest.CurrentSlot
	// shedKilowatts is the output of every slot that newController records.
	shedKilowatts = 38_799
)

// newController returns a controller that has decided and applied the last minute's slots on time.
func newController() *backendtest.Backend {
	controller := backendtest.NewBackend()
	controller.UpdateState(func(state *backendtest.State) {
		decision := backendtest.NewDecision(shedKilowatts)
		for slot := presentSlot - 240; slot < presentSlot; slot++ {
			state.Records[slot] = model.SlotRecord{Slot: slot, Decision: decision, DecidedAt: slot.GetStart() + 90*time.Millisecond, AppliedAt: (slot + 1).GetStart()}
		}
		state.Status.Output = model.Actuation{Slot: presentSlot - 1, Kilowatts: shedKilowatts, Armed: true, Valid: true, ChangedAt: (presentSlot - 239).GetStart()}
		state.Status.Shedding.Setpoint = decision.Proposal
		state.OutputSpans = []model.OutputSpan{{From: (presentSlot - 245).GetStart(), Until: model.Never, State: model.RunStateRunning, Slot: presentSlot - 247, Kilowatts: shedKilowatts}}
	})
	return controller
}

func editRecord(controller *backendtest.Backend, slot model.Slot, edit func(*model.SlotRecord)) {
	controller.UpdateState(func(state *backendtest.State) {
		record := state.Records[slot]
		edit(&record)
		state.Records[slot] = record
	})
}

// startServer returns the URL of the page.
func startServer(t testing.TB, controller *backendtest.Backend) string {
	server, err := api.Start(api.Options{Address: "127.0.0.1:0"}, controller)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	return fmt.Sprintf("http://%s/", server.GetAddress())
}

func TestPageShowsOutputThroughOutage(t *testing.T) {
	controller := newController()
	page := browsertest.OpenPage(t, startServer(t, controller))
	page.WaitForText("#output", "38,799 kW", "\nvalid", "Proposed by C (controller 2).", "Unchanged for 59 s.")
	page.WaitForText("#notices", "Target met.")
	page.WaitUntil(`document.getElementById("controls").hidden`)

	// The controller decides a lower setpoint, and is cut off before it can apply it.
	editRecord(controller, presentSlot, func(record *model.SlotRecord) {
		*record = model.SlotRecord{Slot: presentSlot, Decision: backendtest.NewDecision(38_093), DecidedAt: presentSlot.GetStart() + 90*time.Millisecond}
	})
	controller.UpdateState(func(state *backendtest.State) {
		status := &state.Status
		status.Slot, status.NewestDecidedSlot, status.Reason = presentSlot+400, presentSlot, "no datagram for 100 s"
		status.Live, status.Output.Armed, status.Output.Valid = false, false, false
	})
	page.WaitForText("#notices", "No new decisions. The newest known decision is that of slot 7200000000, 100 s ago.", "fenced. no datagram for 100 s", "Target not met.")
	page.WaitForText("#output", "38,799 kW", "invalid", "not armed", "Slot 7199999999, 100 s old.")
	page.WaitForText("#figures", "In the roster\nunknown")
	page.WaitForText("#cluster.outdated", "Outdated")
	page.WaitForText("#misses", "7200000001\t08:00:00 to now\t398 (99.5 s)\tNo decision reached this controller: no datagram for 100 s")
	page.WaitUntil(fmt.Sprintf("dashboard.timelineView.slots.every((slot) => slot.outputKilowatts === %d && slot.setpointKilowatts === null)", shedKilowatts))
}

func TestOnlyMissesAreDrawnAsLate(t *testing.T) {
	controller := newController()
	editRecord(controller, presentSlot-200, func(record *model.SlotRecord) { record.DecidedAt = 0 })
	editRecord(controller, presentSlot-160, func(record *model.SlotRecord) { record.Proposal = model.Proposal{} })
	editRecord(controller, presentSlot-80, func(record *model.SlotRecord) { *record = model.SlotRecord{Slot: record.Slot} })
	editRecord(controller, presentSlot-40, func(record *model.SlotRecord) {
		record.Round, record.DecidedAt = 4, record.Slot.GetStart()+180*time.Millisecond
	})
	page := browsertest.OpenPage(t, startServer(t, controller))
	// The idle slot and the unknown latency do not count, and the newest slot is not in the log yet.
	page.WaitForText("#notices", "235 of 237 counted slots")
	testutil.RequireEqual(t, "red pixels of the unknown latency and the idle slot", page.CountPixels("chart-latency", "alarm", 0, 0.6), 0)
	if page.CountPixels("chart-latency", "alarm", 0.6, 0.75) == 0 || page.CountPixels("chart-latency", "alarm", 0.75, 1) == 0 {
		t.Error("a miss has no red dot")
	}
	const lateRow, lostRow = "7199999960\t07:59:50 UTC\t1\tCoordinators failed or were unreachable: round 4, known here after 180 ms", "7199999920\t07:59:40 UTC\t1\tLost in an outage"
	page.WaitForText("#misses", lateRow, lostRow)

	// The rows keep their elements after their slots have left the charts.
	page.WaitUntil(`(window.lateRow = document.querySelector("#misses tbody tr")) !== null`)
	controller.UpdateState(func(state *backendtest.State) { state.Status.Slot += 2000 })
	page.WaitForText("#misses", "7200000000\t", lateRow, lostRow)
	page.WaitUntil("window.lateRow.isConnected")
}

func TestPageExplainsOutputAndPeers(t *testing.T) {
	controller := newController()
	controller.UpdateState(func(state *backendtest.State) {
		status := &state.Status
		status.Shedding.Setpoint.Kilowatts = 0
		status.Shedding.Holds = []model.Hold{{Kilowatts: shedKilowatts, Owner: 3, HasOwner: true, Interface: model.InterfaceModbus}}
		status.Unlisted, status.Weak = []model.NodeID{3}, []model.NodeID{0}
		status.PeerProblems = []model.PeerProblem{{ID: 0, Reason: "slow disk"}, {ID: 3, Reason: "silent"}}
		status.VotingProblem, status.Counters.ConflictingDecisions = "disk full", 1
	})
	page := browsertest.OpenPage(t, startServer(t, controller))
	page.WaitForText("#output", "38,799 kW", "Held for D (controller 3) over modbus, until it is lowered or released.")
	page.WaitForText("#holds", "38,799 kW\tD (controller 3) over modbus")
	page.WaitForText("#problems", "A (0)\tweak\tslow disk", "B (1)\tlive\tdisk full", "D (3)\tunlisted\tsilent")
	page.WaitForText("#notices", "Conflicting decisions.", "does not vote. disk full")

	controller.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster.Policy.IsShadow = true })
	page.WaitForText("#output", "shadow mode", "Without shadow mode the output would be 38,799 kW.")
	page.WaitUntil(`document.getElementById("output-value").innerText === "0 kW"`)
}

func TestPageListsEveryOrderHoldAndBlock(t *testing.T) {
	controller := newController()
	setShedding := func(shedding model.SheddingStatus) {
		controller.UpdateState(func(state *backendtest.State) { state.Status.Shedding = shedding })
	}
	order := model.Hold{Kilowatts: 9000, Owner: 0, HasOwner: true}
	setShedding(model.SheddingStatus{
		Holds: []model.Hold{{Kilowatts: shedKilowatts, Owner: 3, HasOwner: true, IsOwnerAbsent: true}}, Order: order, HasOrder: true,
		Blocked: []model.NodeID{2}, Bounds: []model.SiteBound{{Site: 3, Kilowatts: 500, IsInherited: true}},
	})
	page := browsertest.OpenPage(t, startServer(t, controller))
	page.WaitForText("#holds", "Order of 9,000 kW\tA (controller 0) over http", "Hold of 38,799 kW\tD (controller 3) over http, which is down or cut off",
		"Blocked proposals\tC (controller 2)", "Bound of 500 kW\tD (controller 3), which has restarted", "release would end the order too")
	page.WaitForText("#notices", "Load cannot be restored.")

	order.Kilowatts = shedKilowatts
	setShedding(model.SheddingStatus{Order: order, HasOrder: true})
	page.WaitForText("#holds", "Order of 38,799 kW")
	page.WaitUntil(`!/None|release (would|ends)/.test(document.getElementById("holds").innerText)`)

	setShedding(model.SheddingStatus{IsUnknown: true})
	page.WaitForText("#holds", "Unknown")
	page.WaitForText("#output", "The last output before this controller's restart.")

	controller.UpdateState(func(state *backendtest.State) {
		state.Status.Shedding.IsUnknown, state.Status.Output.Armed = false, false
	})
	page.WaitForText("#holds", "As of 07:59:59 UTC; later changes are unknown here.")
}

func BenchmarkSnapshotOfThousandControllers(b *testing.B) {
	controller := newController()
	controller.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster = model.NewCluster(1000, 30, 20) })
	url := startServer(b, controller) + "dashboard/snapshot"
	for b.Loop() {
		response, err := http.Get(url)
		testutil.RequireNoError(b, err)
		byteCount, err := io.Copy(io.Discard, response.Body)
		testutil.RequireNoError(b, errors.Join(err, response.Body.Close()))
		b.ReportMetric(float64(byteCount), "B/reply")
	}
}

func TestPageStatesNothingOutdatedAsCurrent(t *testing.T) {
	controller := newController()
	controller.UpdateState(func(state *backendtest.State) {
		status := &state.Status
		status.Shedding.Holds = []model.Hold{{Kilowatts: shedKilowatts, Owner: 3, HasOwner: true, IsOwnerAbsent: true}}
		status.InMaintenance, status.Shedding.Blocked, status.Link.MeasuredRoundTrip = []model.NodeID{3}, []model.NodeID{2}, 23*time.Millisecond
	})
	page := browsertest.OpenPage(t, startServer(t, controller))
	page.WaitForText("#holds", "D (controller 3) over http, which is in maintenance")
	page.WaitForText("#notices", "Blocked. The proposals of C")
	page.WaitForText("#figures", "Link round trip\n23 ms")

	controller.UpdateState(func(state *backendtest.State) {
		state.Status.Slot, state.Status.Live, state.Status.Output.Armed = presentSlot+400, false, false
	})
	page.WaitForText("#notices", "Blocked. As of 07:59:59 UTC; later changes are unknown here.")
	page.WaitForText("#figures", "Link round trip\nunknown")
}

func TestPageRaisesNoAlarmForRepeatedShortRequestsThatAreServed(t *testing.T) {
	controller := newController()
	page := browsertest.OpenPage(t, startServer(t, controller))
	publishSlots := func(first model.Slot, interval model.Slot, outputs ...uint32) {
		for slot := first; slot <= first+36; slot += interval {
			events := []model.Event{{Kind: model.EventProposed, Slot: slot, Decision: backendtest.NewDecision(120_000)}}
			for _, kilowatts := range outputs {
				events = append(events, model.Event{Kind: model.EventOutputChanged, Output: model.Actuation{Slot: slot, Kilowatts: kilowatts}})
			}
			controller.Publish(model.Instant{}, events)
		}
		controller.UpdateState(func(state *backendtest.State) {
			state.Status.Slot, state.Status.VotingProblem = first+37, fmt.Sprint("marker ", first)
		})
		page.WaitForText("#notices", fmt.Sprint("marker ", first))
	}
	publishSlots(presentSlot, 6, 120_000, 0)
	page.WaitUntil(`!document.getElementById("notices").innerText.includes("not being served")`)
	publishSlots(presentSlot+40, 1)
	page.WaitForText("#notices", "not being served")
}

func TestPageCallsNoPeerLiveWithoutARecentDecision(t *testing.T) {
	controller := newController()
	page := browsertest.OpenPage(t, startServer(t, controller))
	page.WaitForText("#state-legend", "4 live")
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.Slot, state.Status.Live, state.Status.Reason = presentSlot+400, false, "no quorum"
		state.Status.Output.Armed, state.Status.Output.Valid = false, false
	})
	page.WaitForText("#state-legend", "1 fenced", "3 unknown")
	page.WaitForText("#problems", "A (0), C (2), D (3)\tunknown")
	page.WaitUntil(`!/live|coordinator|relay/.test(document.getElementById("controller-0").ariaLabel)`)
}

func TestPageShowsHostProblems(t *testing.T) {
	controller := newController()
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.Host.Problems = []model.HostProblem{{Kind: model.HostProblemClusterFile, Reason: "edited " + browsertest.Markup}}
		state.Status.PendingReason = "peers are down"
	})
	page := browsertest.OpenPage(t, startServer(t, controller))
	page.WaitForText("#notices", "Host problem. edited "+browsertest.Markup, "Past slots are pending. peers are down")
}

func TestPageNamesTheLoadOfAbsentSites(t *testing.T) {
	controller := newController()
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.Cluster.Policy.SheddableKilowatts = []uint32{5000, 5000, 10_000, 10_000}
	})
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.InMaintenance = []model.NodeID{0}
		state.Status.AbsentSites = []model.AbsentSite{
			{ID: 0, IsKnown: true}, {ID: 2}, {ID: 3, IsKnown: true, MinKilowatts: 13_000, MaxKilowatts: 13_000},
		}
	})
	page := browsertest.OpenPage(t, startServer(t, controller))
	page.WaitForText("#notices", "exceeds the total sheddable load by 8,799 kW", "do not shed 5,000 kW",
		"may not shed 10,000 kW", "may still shed 3,000 kW that the output has restored: 3,000 kW at D (controller 3)")
	page.WaitForText("#absent-sites", "C (controller 2)\tunknown", "D (controller 3)\t13,000 kW\tup to 3,000 kW still shed")
}
