package backendtest

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func newConfig() *config.Config {
	var controllers []config.Controller
	for id, zone := range []string{"north", "north", "south", "south"} {
		controllers = append(controllers, config.Controller{Name: string(rune('A' + id)), Address: netip.AddrPortFrom(config.LoopbackHost, uint16(config.DefaultBasePort+id)), Zone: zone})
	}
	return config.New(controllers, 1)
}

// commitConfiguration brings record, which has a valid attachment, into force.
func (b *Backend) commitConfiguration(record model.Configuration) {
	record.IsCommitted = true
	held, _ := backend.NewConfiguration(1, &record)
	current := *held
	if previous := b.GetConfiguration(); previous != nil {
		current.Epochs = slices.Clone(previous.Epochs)
	}
	current.Epochs, current.FileState = append(current.Epochs, held), client.ClusterFileCurrent
	b.configuration.Store(&current)
}

// CheckConfiguration implements backend.Backend.
func (b *Backend) CheckConfiguration(context.Context, *model.ConfigurationChange) (err error) {
	b.UpdateState(func(state *State) { err = cmp.Or(state.Error, state.RequestError) })
	return err
}

// ApplyConfiguration implements backend.Backend. The new epoch starts in the current slot.
func (b *Backend) ApplyConfiguration(ctx context.Context, change *model.ConfigurationChange, _ model.Source) error {
	if err := b.CheckConfiguration(ctx, change); err != nil {
		return err
	}
	b.UpdateState(func(state *State) {
		state.Status.Epoch++
		b.commitConfiguration(model.Configuration{Epoch: state.Status.Epoch, ConfigurationContent: change.ConfigurationContent, Origin: state.Status.ID, StartSlot: state.Status.Slot})
	})
	return nil
}

// SetConfiguration replaces the configuration in force, with its Epochs.
func (b *Backend) SetConfiguration(current *backend.Configuration) { b.configuration.Store(current) }
