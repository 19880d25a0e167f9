package api

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// newCommandHandler serves kind, which has no parameters.
func (s *service) newCommandHandler(kind model.CommandKind) http.HandlerFunc {
	return jsonreply.NewHandler(func(request *http.Request) (client.CommandResult, error) {
		if err := readBody(request); err != nil {
			return client.CommandResult{}, err
		}
		return s.executeCommand(request, model.Command{Kind: kind})
	})
}

func (s *service) orderSetpoint(request *http.Request) (client.CommandResult, error) {
	var order client.Proposal
	if err := readBody(request, listProposalFields(&order, s.backend.GetConfiguration().Cluster.MaxSetpointKilowatts)...); err != nil {
		return client.CommandResult{}, err
	}
	return s.executeCommand(request, model.Command{Kind: model.CommandOrder, Kilowatts: uint32(order.SetpointKilowatts), SlotCount: order.SlotCount})
}

// newBlockHandler serves kind, which is CommandBlock or CommandUnblock.
func (s *service) newBlockHandler(kind model.CommandKind) http.HandlerFunc {
	return jsonreply.NewHandler(func(request *http.Request) (client.CommandResult, error) {
		if err := readBody(request); err != nil {
			return client.CommandResult{}, err
		}
		configuration := s.backend.GetConfiguration()
		target, err := findController(configuration, request.PathValue("controller"))
		if err != nil {
			return client.CommandResult{}, err
		}
		result, err := s.executeCommand(request, model.Command{Kind: kind, Target: target})
		result.Controller = new(convertSite(configuration, target))
		return result, err
	})
}

// checkNoQuery keeps a parameter that is meant to limit a command from being ignored.
func checkNoQuery(request *http.Request) error {
	if query := request.URL.RawQuery; query != "" {
		return jsonreply.NewError(http.StatusBadRequest, "query=%.80q, expected none", query)
	}
	return nil
}

func (s *service) executeCommand(request *http.Request, command model.Command) (client.CommandResult, error) {
	if err := checkNoQuery(request); err != nil {
		return client.CommandResult{}, err
	}
	write := admission.NewWrite(request)
	previous, err := s.backend.GetStatus(request.Context())
	if err == nil {
		command.Slot, err = getCommandSlot(request, admission.GetEarliestArrival(request), previous.Slot)
	}
	if err == nil {
		command.SentAfterSlot, err = parseEarliestSlot(request, command.Slot)
	}
	if err == nil {
		err = s.checkWriter(request)
	}
	if err != nil {
		return client.CommandResult{}, convertRequestError(err)
	}
	command.Source = getSource(request)
	admission.LeaveLane(request)
	admission.PinConnection(request)
	// net/http also ends the request's context for a client that has closed only its sending side.
	ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
	defer cancel()
	defer context.AfterFunc(request.Context(), func() {
		if !write.IsCurrent() {
			cancel()
		}
	})()
	slot, err := s.backend.ExecuteCommand(ctx, command)
	if err != nil {
		return client.CommandResult{}, convertRequestError(err)
	}
	status, _ := s.backend.GetStatus(ctx) // The command is decided even if the controller is stopping.
	result := client.CommandResult{Slot: int64(slot), NotArmedReason: status.Reason}
	isForGroups := command.Kind.IsForGroups()
	// The output of a controller that is not armed precedes the command.
	isFallPending := status.Shedding.IsRestoring || command.Kind == model.CommandRelease && status.Output.Kilowatts > 0 && !status.Output.Armed
	if policy := &s.backend.GetConfiguration().Cluster.Policy; isFallPending && policy.RestoreStepKilowatts > 0 && !isForGroups {
		result.RestoreStepKilowatts = int64(policy.RestoreStepKilowatts)
		result.RestoreIntervalMilliseconds = max(policy.RestoreInterval, model.SlotDuration).Milliseconds()
	}
	if isForGroups || command.Kind == model.CommandOrder || command.Kind == model.CommandRelease {
		result.Groups = s.listAffectedGroups(&command, &status)
		kilowatts := command.Kilowatts
		if command.Kind != model.CommandRelease {
			// The order is applied by now, and holds or an additive order can make the output higher.
			kilowatts = max(kilowatts, status.Output.Kilowatts)
		}
		balance := computeBalance(s.backend.GetConfiguration(), &status, kilowatts)
		if status.Feeders.FeederCount > 0 {
			s.fetchStrandedLoad(ctx, &balance, &previous, &status, kilowatts)
		}
		if balance.ShortfallKilowatts > 0 || balance.StrandedKilowatts > 0 || balance.IsStrandedLoadIncomplete ||
			len(balance.Sites)+balance.UnnamedSiteCount > 0 {
			result.Balance = &balance
		}
	}
	return result, nil
}

// getCommandSlot returns the slot that the request states, or else the one in which it reached the host, at receivedAt.
func getCommandSlot(request *http.Request, receivedAt time.Time, currentSlot model.Slot) (model.Slot, error) {
	receiveSlot := inbound.ConvertToSlot(receivedAt, currentSlot)
	values := request.Header.Values(client.CommandSlotHeader)
	if len(values) == 0 {
		return receiveSlot, nil
	}
	// The client can have read its slot from a controller whose clock is slightly ahead.
	slot, err := parseInteger(client.CommandSlotHeader, strings.Join(values, ","), 1, int64(currentSlot)+1)
	if err != nil {
		return 0, jsonreply.NewError(http.StatusBadRequest, "%v", err)
	}
	return min(model.Slot(slot), receiveSlot), nil
}

// parseEarliestSlot returns 0 unless the request states a slot before commandSlot in which its client has begun it.
func parseEarliestSlot(request *http.Request, commandSlot model.Slot) (model.Slot, error) {
	values := request.Header.Values(client.EarliestSlotHeader)
	if len(values) == 0 {
		return 0, nil
	}
	slot, err := parseInteger(client.EarliestSlotHeader, strings.Join(values, ","), 1, math.MaxInt64)
	if err != nil {
		return 0, jsonreply.NewError(http.StatusBadRequest, "%v", err)
	}
	if model.Slot(slot) >= commandSlot {
		return 0, nil
	}
	return model.Slot(slot), nil
}

// getStatusOrSlot serves /v1/status. A client that needs only the slot does not have to wait for the status of a large cluster.
func (s *service) getStatusOrSlot(request *http.Request) (any, error) {
	switch only := request.URL.Query().Get("only"); only {
	case "":
		return s.getStatus(request)
	case "slot":
		status, err := s.backend.GetStatus(request.Context())
		return client.CurrentSlot{Slot: int64(status.Slot)}, err
	default:
		return nil, jsonreply.NewError(http.StatusBadRequest, "only=%.40q, expected slot", only)
	}
}

// findController resolves an ID, a name, "id:ID" or "name:NAME". It refuses a selector that fits two members.
func findController(configuration *backend.Configuration, selector string) (model.NodeID, error) {
	var matches []model.NodeID
	for index := range configuration.Cluster.GetSize() {
		id := model.NodeID(index)
		digits, name := strconv.Itoa(index), configuration.GetName(id)
		if strings.TrimPrefix(selector, "id:") == digits || name != "" && (selector == name || selector == "name:"+name) {
			matches = append(matches, id)
		}
	}
	// A site that was removed and added again has its name under both IDs.
	isRemoved := func(id model.NodeID) bool { return !configuration.Cluster.IsMember(id) }
	if members := slices.DeleteFunc(slices.Clone(matches), isRemoved); len(members) > 0 {
		matches = members
	}
	switch len(matches) {
	case 1:
		return matches[0], nil
	case 0:
		return 0, jsonreply.NewError(http.StatusBadRequest, "controller=%.80q, expected an ID from 0 to %d or an exact name", selector, configuration.Cluster.GetSize()-1)
	default:
		return 0, jsonreply.NewError(http.StatusBadRequest, "controller=%.80q fits the controllers %v, expected id:ID or name:NAME", selector, matches)
	}
}
