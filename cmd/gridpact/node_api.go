package main

import (
	"context"
	"log/slog"
	"time"

	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const apiBindRetryInterval = time.Second

// followPort moves server from port to the controller's port in each new epoch, until ctx ends.
func followPort(ctx context.Context, server *api.Server, port uint16, controller backend.Backend, logger *slog.Logger) {
	bindWarning := inbound.NewWarning(logger, "cannot move the API; retrying every second")
	changed := make(chan struct{}, 1)
	defer controller.ObserveEvents(func(event *model.Event) {
		if event.Kind == model.EventConfigurationChanged && len(changed) == 0 {
			changed <- struct{}{}
		}
	})()
	for {
		var retry <-chan time.Time
		current := controller.GetConfiguration()
		if moved := current.Content.Controllers[current.ID].Address.Port(); moved != port {
			if err := server.ChangePort(ctx, moved); err != nil {
				bindWarning.Log("api", server.GetAddress().String(), "error", err)
				retry = time.After(apiBindRetryInterval)
			} else {
				logger.Info("moved the API", "api", server.GetAddress().String())
				port = moved
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-retry:
		}
	}
}
