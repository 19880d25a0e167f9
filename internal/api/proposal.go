package api

import (
	"errors"
	"net/http"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (s *service) setProposal(request *http.Request) (client.ProposalRange, error) {
	proposal := client.Proposal{SlotCount: 1}
	if err := readBody(request, listProposalFields(&proposal, s.backend.GetConfiguration().Cluster.MaxSetpointKilowatts)...); err != nil {
		return client.ProposalRange{}, err
	}
	var first, last model.Slot
	err := s.runWrite(request, proposal.SetpointKilowatts > 0, func(source model.Source) (err error) {
		first, last, _, err = s.backend.SetProposal(request.Context(), model.ProposalRequest{Source: source, Kilowatts: uint32(proposal.SetpointKilowatts), SlotCount: proposal.SlotCount})
		return err
	})
	return client.ProposalRange{FirstSlot: int64(first), LastSlot: int64(last)}, err
}

func (s *service) withdrawProposal(request *http.Request) (client.Withdrawal, error) {
	var last model.Slot
	err := s.runWrite(request, false, func(source model.Source) (err error) {
		last, _, err = s.backend.WithdrawProposal(request.Context(), source)
		return err
	})
	return client.Withdrawal{LastSlot: int64(last)}, err
}

// runWrite calls applyWrite, unless the request is superseded or its client is gone.
func (s *service) runWrite(request *http.Request, shedsLoad bool, applyWrite func(model.Source) error) error {
	source, write := getSource(request), admission.NewWrite(request)
	write.ShedsLoad = shedsLoad
	return convertRequestError(s.writeGuard.RunWrite(source.Name, write, func() error { return applyWrite(source) }))
}

// listProposalFields describes the body of a proposal or an order.
func listProposalFields(proposal *client.Proposal, maxKilowatts uint32) []integerField {
	return []integerField{
		{key: "setpoint_kw", value: &proposal.SetpointKilowatts, high: int64(maxKilowatts), isRequired: true},
		{key: "slot_count", value: &proposal.SlotCount, low: 1, high: client.MaxSlotCount},
	}
}

// convertRequestError gives an error of the backend its status code. The default,
// which covers model.ErrUndeliverable, is 503.
func convertRequestError(err error) error {
	switch {
	case errors.Is(err, model.ErrRefused), errors.Is(err, model.ErrCommandExpired), errors.Is(err, model.ErrCommandSuperseded):
		return jsonreply.NewError(http.StatusConflict, "%v", err)
	case errors.Is(err, inbound.ErrOrderUnknown):
		return jsonreply.NewError(http.StatusTemporaryRedirect, "%v", err)
	case errors.Is(err, backend.ErrOutcomeUnknown), errors.Is(err, backend.ErrOrderNotApplied):
		return jsonreply.NewError(http.StatusGatewayTimeout, "%v", err)
	default:
		return err
	}
}
