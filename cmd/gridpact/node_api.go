package main

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/node"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// movableAPI is a controller's API server, which is replaced when its port changes.
type movableAPI struct {
	atomic.Pointer[api.Server]
}

// followPort moves the API to the controller's port in each new epoch, until ctx ends. address is that of the present server.
func (m *movableAPI) followPort(ctx context.Context, address netip.AddrPort, options api.Options, controller backend.Backend) {
	changed := make(chan struct{}, 1)
	defer controller.ObserveEvents(func(event *model.Event) {
		if event.Kind == model.EventConfigurationChanged && len(changed) == 0 {
			changed <- struct{}{}
		}
	})()
	for {
		current := controller.GetConfiguration()
		if moved := netip.AddrPortFrom(address.Addr(), current.Content.Controllers[current.ID].Address.Port()); moved != address {
			options.Address = moved.String()
			if server, err := api.Start(options, controller); err != nil {
				options.Logger.Error("cannot move the API; keeping its address", "api", address.String(), "error", err)
			} else {
				previous := m.Swap(server)
				// The previous server can still owe the reply to this change.
				time.AfterFunc(node.AddressOverlap, func() { _ = previous.Close() })
				options.Logger.Info("moved the API", "api", options.Address)
				address = moved
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}
