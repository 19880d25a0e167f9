package api

import (
	"cmp"
	"context"
	"net/http"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
)

// newMaintenanceHandler takes this controller out of service, or puts it back.
func (s *service) newMaintenanceHandler(isOn bool) http.HandlerFunc {
	return jsonreply.NewHandler(func(request *http.Request) (client.CommandResult, error) {
		if err := cmp.Or(readBody(request), checkNoQuery(request)); err != nil {
			return client.CommandResult{}, err
		}
		if err := admission.NewWrite(request).CheckClient(); err != nil {
			return client.CommandResult{}, convertRequestError(err)
		}
		admission.LeaveLane(request)
		admission.PinConnection(request)
		if err := s.backend.SetMaintenance(context.WithoutCancel(request.Context()), isOn, getSource(request)); err != nil {
			return client.CommandResult{}, convertRequestError(err)
		}
		status, err := s.backend.GetStatus(request.Context())
		return client.CommandResult{Slot: int64(status.Slot), Controller: new(convertSite(s.backend.GetConfiguration(), status.ID)), NotArmedReason: status.Reason}, err
	})
}
