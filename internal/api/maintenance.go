package api

import (
	"cmp"
	"context"
	"net/http"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// newMaintenanceHandler takes this controller out of service, or puts it back.
func (s *service) newMaintenanceHandler(isOn bool) http.HandlerFunc {
	return jsonreply.NewHandler(func(request *http.Request) (client.CommandResult, error) {
		if err := s.admitSiteCommand(request); err != nil {
			return client.CommandResult{}, err
		}
		if err := s.backend.SetMaintenance(context.WithoutCancel(request.Context()), isOn, getSource(request)); err != nil {
			return client.CommandResult{}, convertRequestError(err)
		}
		status, err := s.backend.GetStatus(request.Context())
		if err != nil {
			// The controller is stopping, but it has stored the change.
			status.Slot, status.Reason = model.GetSlot(timeutil.GetUnixTime()), err.Error()
		}
		configuration := s.backend.GetConfiguration()
		return client.CommandResult{Slot: int64(status.Slot), Controller: new(convertSite(configuration, configuration.ID)), NotArmedReason: status.Reason}, nil
	})
}

// admitSiteCommand checks a command without parameters for this site, and lets its handler wait for the result.
func (s *service) admitSiteCommand(request *http.Request) error {
	if err := cmp.Or(readBody(request), checkNoQuery(request)); err != nil {
		return err
	}
	if err := cmp.Or(s.checkWriter(request), s.checkWriteAge(request)); err != nil {
		return convertRequestError(err)
	}
	admission.LeaveLane(request)
	admission.PinConnection(request)
	return nil
}
