package api

import (
	"net/http"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
)

func (s *service) getStatus(request *http.Request) (client.Status, error) {
	status, err := s.backend.GetStatus(request.Context())
	return s.convertStatus(status), err
}

func (s *service) getHealth(request *http.Request) (map[string]bool, error) {
	status, err := s.backend.GetStatus(request.Context())
	if err == nil && !status.Live {
		err = jsonreply.NewError(http.StatusServiceUnavailable, "fenced: %s", status.Reason)
	}
	return map[string]bool{"live": true}, err
}
