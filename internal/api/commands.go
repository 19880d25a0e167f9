package api

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (s *service) releaseHolds(request *http.Request) (client.CommandResult, error) {
	if err := readBody(request); err != nil {
		return client.CommandResult{}, err
	}
	return s.executeCommand(request, model.Command{Kind: model.CommandRelease})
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

func (s *service) executeCommand(request *http.Request, command model.Command) (client.CommandResult, error) {
	// A parameter that limits the command must not be ignored.
	if query := request.URL.RawQuery; query != "" {
		return client.CommandResult{}, jsonreply.NewError(http.StatusBadRequest, "query=%.80q, expected none", query)
	}
	command.Source = getSource(request)
	admission.LeaveLane(request)
	admission.PinConnection(request)
	slot, err := s.backend.ExecuteCommand(request.Context(), command)
	return client.CommandResult{Slot: int64(slot)}, convertRequestError(err)
}

// findController resolves an ID, a name, "id:ID" or "name:NAME". It refuses a selector that fits two controllers.
func findController(configuration *backend.Configuration, selector string) (model.NodeID, error) {
	var matches []model.NodeID
	for index := range configuration.Cluster.GetSize() {
		id := model.NodeID(index)
		digits, name := strconv.Itoa(index), configuration.GetName(id)
		if strings.TrimPrefix(selector, "id:") == digits || name != "" && (selector == name || selector == "name:"+name) {
			matches = append(matches, id)
		}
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
