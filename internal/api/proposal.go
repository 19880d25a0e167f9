package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (s *service) setProposal(request *http.Request) (client.ProposalRange, error) {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxBodyBytes+1))
	if err != nil {
		return client.ProposalRange{}, jsonreply.NewError(http.StatusBadRequest, "read body: %v", err)
	}
	proposal, err := parseProposal(body, int64(s.backend.GetConfiguration().Cluster.MaxSetpointKilowatts))
	if err != nil {
		return client.ProposalRange{}, jsonreply.NewError(http.StatusBadRequest, "%v", err)
	}
	first, last, err := s.backend.SetProposal(request.Context(), model.ProposalRequest{Kilowatts: uint32(proposal.SetpointKilowatts), SlotCount: proposal.SlotCount})
	return client.ProposalRange{FirstSlot: int64(first), LastSlot: int64(last)}, err
}

func (s *service) withdrawProposal(request *http.Request) (client.Withdrawal, error) {
	last, err := s.backend.WithdrawProposal(request.Context(), model.Source{})
	return client.Withdrawal{LastSlot: int64(last)}, err
}

// parseProposal walks the tokens, because json.Unmarshal accepts null,
// repeated keys and keys in another letter case.
func parseProposal(body []byte, maxKilowatts int64) (client.Proposal, error) {
	proposal := client.Proposal{SlotCount: 1}
	if len(body) > maxBodyBytes {
		return proposal, fmt.Errorf("the body exceeds the limit of %d bytes", maxBodyBytes)
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	if token, _ := decoder.Token(); token != json.Delim('{') || !json.Valid(body) {
		return proposal, fmt.Errorf(`the body is not one JSON object, expected for example {"setpoint_kw": 120000, "slot_count": 40}`)
	}
	seenKeys := map[json.Token]bool{}
	for decoder.More() {
		// Neither call can fail on valid JSON.
		var value json.RawMessage
		key, _ := decoder.Token()
		_ = decoder.Decode(&value)
		var err error
		switch {
		case seenKeys[key]:
			err = fmt.Errorf("key %q is repeated", key)
		case key == "setpoint_kw":
			proposal.SetpointKilowatts, err = parseInteger("setpoint_kw", string(value), 0, maxKilowatts)
		case key == "slot_count":
			proposal.SlotCount, err = parseInteger("slot_count", string(value), 1, client.MaxSlotCount)
		default:
			err = fmt.Errorf("key %q is unknown, expected setpoint_kw or slot_count", key)
		}
		if err != nil {
			return proposal, err
		}
		seenKeys[key] = true
	}
	if !seenKeys["setpoint_kw"] {
		return proposal, fmt.Errorf("setpoint_kw is missing, expected an integer from 0 to %d", maxKilowatts)
	}
	return proposal, nil
}

// parseInteger accepts decimal digits only.
func parseInteger(name, text string, low, high int64) (int64, error) {
	value, err := strconv.ParseUint(text, 10, 63)
	if err != nil || int64(value) < low || int64(value) > high {
		return 0, fmt.Errorf("%s=%.40s, expected an integer from %d to %d", name, text, low, high)
	}
	return int64(value), nil
}
