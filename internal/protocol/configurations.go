package protocol

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file holds the driver's calls for the configuration epochs, and connects them to the other components.

// GetConfiguration returns model.ConfigurationStatus.Current. A driver calls it after NewEngine, and then follows model.EventConfigurationChanged.
func (e *Engine) GetConfiguration() *model.Configuration { return e.catalog.GetCurrent().Configuration }

// ListConfigurations returns the committed configurations that the controller holds, in ascending order of epoch.
// A controller that was absent fetches the missing ones in the background, back to the start of the retention.
func (e *Engine) ListConfigurations() (configurations []*model.Configuration) {
	for _, item := range e.catalog.ListCommitted() {
		configurations = append(configurations, item.Configuration)
	}
	return configurations
}

// CheckConfiguration returns the error with which SubmitConfiguration would refuse change now. It changes no state.
func (e *Engine) CheckConfiguration(*model.ConfigurationChange) error {
	return fmt.Errorf("%w: this build cannot change the configuration of a running cluster", model.ErrRefused)
}

// SubmitConfiguration starts a change of the configuration, and retains change. An error wraps model.ErrRefused, model.ErrCommandSuperseded or
// model.ErrUndeliverable. EventCommandDone reports under the returned ID that the change is in force, and EventCommandFailed that it never will be.
func (e *Engine) SubmitConfiguration(now model.Instant, change *model.ConfigurationChange, effects *Effects) (uint64, error) {
	defer e.beginCall(now, effects).endCall()
	return 0, e.CheckConfiguration(change)
}

// HandleConfigurationSync confirms the writes up to an Effects.ConfigurationSequence.
func (e *Engine) HandleConfigurationSync(now model.Instant, _ uint64, effects *Effects) {
	e.beginCall(now, effects).endCall()
}
