package api

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
)

const surveyTimeout, surveyPollPeriod = time.Second, 50 * time.Millisecond

var inoperableReasons = []client.InoperableReason{
	model.InoperableInhibited: client.InoperableInhibited, model.InoperableNoGateway: client.InoperableNoGateway,
	model.InoperableWaiting: client.InoperableWaiting, model.InoperableDisarmed: client.InoperableDisarmed,
}

func (s *service) runTestOrder(request *http.Request) (client.TestOrderResult, error) {
	var order client.Proposal
	configuration := s.backend.GetConfiguration()
	cluster := &configuration.Cluster
	if err := readBody(request, listProposalFields(&order, cluster.MaxSetpointKilowatts)[0]); err != nil {
		return client.TestOrderResult{}, err
	}
	command := model.Command{Kind: model.CommandTest, Kilowatts: uint32(order.SetpointKilowatts)}
	decided, err := s.executeCommand(request, command)
	if err != nil {
		return client.TestOrderResult{}, err
	}
	// The mark of a test is evidence even if the disk has not stored it.
	record, _, _ := s.backend.GetRecord(request.Context(), model.Slot(decided.Slot))
	status, err := s.backend.GetStatus(request.Context())
	if err != nil || record.KnownDepth == 0 {
		return client.TestOrderResult{}, jsonreply.NewError(http.StatusServiceUnavailable,
			"the controller cannot read the mark of slot=%d; repeat the test", decided.Slot)
	}
	fenced := slices.DeleteFunc(slices.Clone(status.Fenced), roster.Set(record.Excluded).Contains)
	result := client.TestOrderResult{
		Slot: decided.Slot, SiteCount: cluster.CountMembers(), AnsweredCount: cluster.CountMembers() - len(record.Excluded),
		Unanswered: convertSites(configuration, record.Excluded), Fenced: convertSites(configuration, fenced),
	}
	if table := cluster.GetMemberFeeders(); len(table) > 0 {
		released := allocation.Decision{State: allocation.State{LoadPercent: uint8(status.Feeders.LoadPercent)}}
		order := allocation.NewMeritOrder(table).ExcludeSites(record.Excluded)
		rise := allocation.Decide(released, allocation.Input{Slot: record.Slot, OutputKilowatts: command.Kilowatts, Order: order})
		result.FeederCount, result.EstimatedKilowatts = new(order.CountMemberFeeders(rise.Window)), new(order.SumKilowatts(rise.Window)*rise.GetLoadPercent()/100)
		if inoperable := s.waitForSurvey(request.Context(), record.Slot); inoperable != nil {
			result.InoperableCount = new(int(inoperable.Count))
			for _, site := range inoperable.ListNamed() {
				converted := convertSites(configuration, []model.NodeID{site.ID})[0]
				result.Inoperable = append(result.Inoperable, client.InoperableSite{Site: converted, Reason: inoperableReasons[site.Reason]})
			}
		}
	}
	return result, nil
}

// waitForSurvey returns the inoperable sites of slot or a later one, or nil if no sum of their reports is complete in time.
func (s *service) waitForSurvey(ctx context.Context, slot model.Slot) *model.InoperableSites {
	for deadline := time.Now().Add(surveyTimeout); time.Now().Before(deadline); time.Sleep(surveyPollPeriod) {
		status, err := s.backend.GetStatus(ctx)
		if err != nil {
			return nil
		}
		if status.Feeders.AvailableSlot >= slot {
			return &status.Feeders.Inoperable
		}
	}
	return nil
}
