package api

import (
	"net/http"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (s *service) getStatus(request *http.Request) (client.Status, error) {
	status, err := s.backend.GetStatus(request.Context())
	return s.convertStatus(status), err
}

func (s *service) getOutput(request *http.Request) (client.OutputState, error) {
	output, err := s.backend.GetOutput(request.Context())
	return client.OutputState{Armed: output.Armed, Output: convertOutput(s.backend.GetConfiguration(), output.Actuation, model.GetSlot(output.At))}, err
}

// healthReply is the body of /healthz and /readyz with status 200.
type healthReply struct {
	Live   bool   `json:"live"`
	Armed  bool   `json:"armed"`
	Reason string `json:"reason,omitempty"`
}

// getHealth succeeds while the controller is live, because a restart does not arm a live controller.
func (s *service) getHealth(request *http.Request) (healthReply, error) {
	status, err := s.backend.GetStatus(request.Context())
	if err == nil && !status.Live {
		err = jsonreply.NewError(http.StatusServiceUnavailable, "fenced: %s", status.Reason)
	}
	return healthReply{Live: status.Live, Armed: status.Output.Armed, Reason: status.Reason}, err
}

func (s *service) getReadiness(request *http.Request) (healthReply, error) {
	reply, err := s.getHealth(request)
	if err == nil && !reply.Armed {
		err = jsonreply.NewError(http.StatusServiceUnavailable, "not armed: %s", reply.Reason)
	}
	return reply, err
}
