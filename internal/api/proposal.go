package api

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

func (s *service) setProposal(request *http.Request) (client.ProposalRange, error) {
	body := client.Proposal{SlotCount: 1}
	if err := readBody(request, listProposalFields(&body, s.backend.GetConfiguration().Cluster.MaxSetpointKilowatts)...); err != nil {
		return client.ProposalRange{}, err
	}
	proposal := model.ProposalRequest{Source: getSource(request), Kilowatts: uint32(body.SetpointKilowatts), SlotCount: body.SlotCount}
	var first, last model.Slot
	err := s.runWrite(request, proposal, func(write inbound.Write) (confirmation backend.Confirmation, err error) {
		first, last, confirmation, err = s.backend.SetProposal(request.Context(), write.GetDelayedProposal())
		return confirmation, err
	})
	shortfall := shares.GetShortfall(&s.backend.GetConfiguration().Cluster, proposal.Kilowatts)
	return client.ProposalRange{FirstSlot: int64(first), LastSlot: int64(last), ShortfallKilowatts: int64(shortfall)}, err
}

func (s *service) withdrawProposal(request *http.Request) (client.Withdrawal, error) {
	if err := readBody(request); err != nil {
		return client.Withdrawal{}, err
	}
	source := getSource(request)
	var last model.Slot
	err := s.runWrite(request, model.ProposalRequest{Source: source}, func(inbound.Write) (confirmation backend.Confirmation, err error) {
		last, confirmation, err = s.backend.WithdrawProposal(request.Context(), source)
		return confirmation, err
	})
	return client.Withdrawal{LastSlot: int64(last)}, err
}

// runWrite calls applyWrite and waits for its confirmation, unless the request is superseded or its client is gone.
func (s *service) runWrite(request *http.Request, proposal model.ProposalRequest, applyWrite func(inbound.Write) (backend.Confirmation, error)) error {
	return s.runOrderedWrite(request, s.backend.GetSourceMap().GetOrderKey(proposal.Source), proposal, false, applyWrite)
}

// runOrderedWrite is runWrite among the writes with orderKey. isSafeIfLate is that of inbound.Write.
func (s *service) runOrderedWrite(
	request *http.Request, orderKey string, proposal model.ProposalRequest, isSafeIfLate bool, applyWrite func(inbound.Write) (backend.Confirmation, error),
) error {
	sentAfter, err := parseRedirectTime(request)
	if err == nil {
		err = s.checkWriteAge(request)
	}
	if err != nil {
		return err
	}
	write := admission.NewRedirectedWrite(request, sentAfter)
	write.Proposal, write.IsSafeIfLate = proposal, isSafeIfLate
	var confirmation backend.Confirmation
	err = s.writeGuard.RunWrite(orderKey, write, func() (err error) {
		// The probe of the client can have outlasted the request's lifetime, or its token.
		if err = cmp.Or(s.checkWriteAge(request), s.checkTokenInForce(request)); err == nil {
			confirmation, err = applyWrite(write)
		}
		return err
	})
	if errors.Is(err, inbound.ErrOrderUnknown) {
		return jsonreply.AddHeader(convertRequestError(err), newRedirectHeader(request))
	} else if err == nil {
		admission.LeaveLane(request)
		admission.PinConnection(request)
		err = <-confirmation
	}
	return convertRequestError(err)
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
	case errors.Is(err, model.ErrCommandRepeated):
		return jsonreply.NewError(http.StatusGatewayTimeout, "%v", err)
	case errors.Is(err, model.ErrUnknownGroup), errors.Is(err, model.ErrInvalidAmount), errors.Is(err, model.ErrInvalidTime):
		return jsonreply.NewError(http.StatusBadRequest, "%v", err)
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
