package api

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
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
	record, status, err := s.executeTestOrder(request, command)
	if err != nil {
		return client.TestOrderResult{}, err
	}
	result := newTestOrderResult(configuration, cluster.ListMembers(), &record, &status)
	if table := cluster.GetMemberFeeders(); len(table) > 0 {
		released := allocation.Decision{State: allocation.State{LoadPercent: uint8(status.Feeders.LoadPercent)}}
		order := allocation.NewMeritOrder(table).ExcludeSites(record.Excluded)
		rise := allocation.Decide(released, allocation.Input{Slot: record.Slot, OutputKilowatts: command.Kilowatts, Order: order})
		result.FeederCount, result.EstimatedKilowatts = new(order.CountMemberFeeders(rise.Window)), new(order.SumKilowatts(rise.Window)*rise.GetLoadPercent()/100)
		if inoperable := s.waitForSurvey(request.Context(), record.Slot); inoperable != nil {
			result.InoperableCount = new(int(inoperable.Count))
			result.Inoperable = convertInoperableSites(configuration, inoperable)
		}
	}
	return result, nil
}

// runGroupTestOrder computes the shares from the present output and the raised levels, without shadow mode.
func (s *service) runGroupTestOrder(request *http.Request) (client.TestOrderResult, error) {
	configuration := s.backend.GetConfiguration()
	cluster := &configuration.Cluster
	command, err := s.readGroupCommand(request, model.CommandTest)
	if err != nil {
		return client.TestOrderResult{}, err
	}
	var sites roster.Set
	var levels model.GroupLevels
	for id := range command.Group.Groups.ListIDs() {
		group := cluster.GetGroup(id)
		if group == nil {
			return client.TestOrderResult{}, jsonreply.NewError(http.StatusConflict, "the groups have changed; repeat the test")
		}
		load := cluster.SumGroupLoad(group)
		kilowatts := command.Group.Amount.ConvertToKilowatts(load)
		if kilowatts == 0 || kilowatts > load {
			return client.TestOrderResult{}, jsonreply.NewError(http.StatusBadRequest,
				"amount=%v, expected from 1 kW to the load of group %s, %d kW", command.Group.Amount, group.Name, load)
		}
		sites, levels = sites.Union(group.Sites), levels.ReplaceLevel(id, kilowatts)
	}
	record, status, err := s.executeTestOrder(request, command)
	if err != nil {
		return client.TestOrderResult{}, err
	}
	present := status.Output.GetOutput()
	raised := present
	for id, kilowatts := range levels.ListLevels() {
		raised.Levels = raised.Levels.ReplaceLevel(id, max(kilowatts, present.Levels.GetKilowatts(id)))
	}
	before, after := shares.DivideOutput(cluster, present).SiteKilowatts, shares.DivideOutput(cluster, raised).SiteKilowatts
	result := newTestOrderResult(configuration, sites, &record, &status)
	result.EstimatedKilowatts = new(int64)
	failedSites := roster.Set(record.Excluded).Union(status.Fenced)
	for _, id := range sites {
		share, rise := int64(after[id]), int64(after[id])-int64(before[id])
		result.Shares = append(result.Shares, client.TestShare{Site: convertSite(configuration, id), ShareKilowatts: share, RiseKilowatts: rise})
		if !failedSites.Contains(id) {
			*result.EstimatedKilowatts += rise
		}
	}
	return result, nil
}

// executeTestOrder returns the marked record of the slot that has decided command, and the status after that.
func (s *service) executeTestOrder(request *http.Request, command model.Command) (model.SlotRecord, model.Status, error) {
	decided, err := s.executeCommand(request, command)
	if err != nil {
		return model.SlotRecord{}, model.Status{}, err
	}
	// The mark of a test is evidence even if the disk has not stored it.
	record, _, _ := s.backend.GetRecord(request.Context(), model.Slot(decided.Slot))
	status, err := s.backend.GetStatus(request.Context())
	if err != nil || record.KnownDepth == 0 {
		return record, status, jsonreply.NewError(http.StatusServiceUnavailable,
			"the controller cannot read the mark of slot=%d; repeat the test", decided.Slot)
	}
	return record, status, nil
}

// newTestOrderResult says which of sites have answered.
func newTestOrderResult(
	configuration *backend.Configuration, sites roster.Set, record *model.SlotRecord, status *model.Status,
) client.TestOrderResult {
	unanswered := sites.Intersect(record.Excluded)
	fenced := slices.DeleteFunc(slices.Clone(sites.Intersect(status.Fenced)), unanswered.Contains)
	return client.TestOrderResult{
		Slot: int64(record.Slot), SiteCount: len(sites), AnsweredCount: len(sites) - len(unanswered),
		Unanswered: convertSites(configuration, unanswered), Fenced: convertSites(configuration, fenced),
	}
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

func convertInoperableSites(configuration *backend.Configuration, sites *model.InoperableSites) (converted []client.InoperableSite) {
	for _, site := range sites.ListNamed() {
		converted = append(converted, client.InoperableSite{Site: convertSite(configuration, site.ID), Reason: inoperableReasons[site.Reason]})
	}
	return converted
}
