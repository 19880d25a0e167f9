package report

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestShedTimeFollowsTheClientsRequests(t *testing.T) {
	// The synthetic output rises in each slot, and reaches servedKilowatts three slots after targetIndex.
	servedKilowatts, unservedKilowatts := historytest.GetProposal(targetIndex+3, 0).Kilowatts, uint32(900_000)
	addRequest := func(r *run, id model.NodeID, kilowatts uint32, slotCount int64) {
		first := historytest.FirstSlot + targetIndex
		request := history.NewProposalRecord(&model.ProposalRequest{Kilowatts: kilowatts}, first, first+model.Slot(slotCount)-1)
		request.Controller, request.At = id, getTime(targetIndex, -100*ms)
		r.Add(request)
	}
	addRefusals := func(r *run, count int, slotCount int64) {
		for index := targetIndex; index < targetIndex+count; index++ {
			refusal := history.NewRefusalRecord(historytest.FirstSlot+model.Slot(index), unservedKilowatts, slotCount)
			refusal.Controller, refusal.At = subjectID, getTime(index, -100*ms)
			r.Add(refusal)
		}
	}
	for _, test := range []struct {
		name        string
		alter       func(*run)
		expectedMax Milliseconds
	}{
		{"served late", func(r *run) { addRequest(r, subjectID, servedKilowatts, 100) }, 1000},
		{"the last healthy controller counts", func(r *run) {
			addRequest(r, subjectID, servedKilowatts, 100)
			r.Remove(matchRecords(history.KindApplied, targetIndex+3, 0))
		}, 1250},
		{"a killed controller counts until its kill", func(r *run) {
			addRequest(r, subjectID, servedKilowatts, 100)
			r.Kill(0, getTime(targetIndex+1, 10*ms))
		}, 1000},
		{"ends unserved", func(r *run) { addRequest(r, subjectID, unservedKilowatts, 6) }, 1500},
		{"a fault after the end does not prolong it", func(r *run) {
			addRequest(r, subjectID, unservedKilowatts, 2)
			r.AddFault(history.FaultPause, 0, getTime(targetIndex+8, 0), model.Never)
		}, 500},
		{"cut short by the run's end", func(r *run) { addRequest(r, subjectID, unservedKilowatts, 100) }, never},
		{"refused in each slot", func(r *run) { addRefusals(r, 6, 1) }, 1500},
		{"refused once, and not repeated", func(r *run) { addRefusals(r, 1, 6) }, 1500},
		{"refused until the run's end", func(r *run) { addRefusals(r, 1, 100) }, never},
		{"unhealthy requester", func(r *run) {
			addRequest(r, subjectID, unservedKilowatts, 100)
			r.AddFault(history.FaultIsolate, subjectID, getTime(targetIndex, 0), model.Never)
		}, 250},
		{"unconfirmed", func(r *run) {
			r.Header.Cluster.Policy.ConfirmationCount = 2
			addRequest(r, subjectID, unservedKilowatts, 100)
		}, 250},
		{"confirmed at the lower value", func(r *run) {
			r.Header.Cluster.Policy.ConfirmationCount = 2
			addRequest(r, subjectID, unservedKilowatts, 100)
			addRequest(r, 0, servedKilowatts, 100)
		}, 1000},
	} {
		testutil.RequireEqual(t, test.name+": shed_ms.max", measureAlteredRun(t, test.alter).ShedMs.Max, test.expectedMax)
	}
}

func TestSummaryHasTheKeysThatScriptsUse(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) { r.Header.Simulated = false })
	summary.Resources = history.Resources{UDPDatagramsTotal: 1, CPUCores: 1, MemoryMBPerController: 1}
	var encoded bytes.Buffer
	var decoded map[string]any
	if err := summary.WriteJSON(&encoded); err != nil || json.Unmarshal(encoded.Bytes(), &decoded) != nil {
		t.Fatalf("summary.json=%s error=%v, expected a JSON object", &encoded, err)
	}
	for key := range strings.FieldsSeq(`slots violations slots_without_proposal on_time_fraction longest_miss_run decision_ms known_ms known_fraction
		applied_fraction uninformed_changes action_ms shed_ms link_classes counted_fraction counted_survivors_fraction valid_fraction output_mismatch_ms highest_fraction
		healthy_excluded_slots rounds_max hops_max datagrams_per_slot bytes_per_slot calls_per_slot busiest_link_datagrams udp_datagrams_total
		cpu_cores memory_mb_per_controller`) {
		if _, exists := decoded[key]; !exists {
			t.Errorf("summary.json lacks the key %q", key)
		}
	}
}
