package backend

import (
	"slices"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Configuration is one controller's view of a configuration. It is immutable.
type Configuration struct {
	ID      model.NodeID
	Cluster model.Cluster
	// Names is indexed by controller ID, and ZoneNames by zone index. Either can be nil.
	Names, ZoneNames []string
	// Record is the engine's form, and Content that of a cluster file. Both are nil in a view that has only names.
	Record  *model.Configuration
	Content *config.Config

	// Only the configuration in force has the remaining fields. Epochs holds the committed configurations up to this one, ascending and possibly with gaps.
	Epochs    []*Configuration
	FileState client.ClusterFileState
	// BeforeStart, unless nil, is the configuration under which the previous process applied its last output.
	BeforeStart *Configuration
	// uncertainFromSlot, unless 0, is the first slot that can belong to a later epoch.
	uncertainFromSlot model.Slot
	// KeyOverrides holds the public keys of Content that the cluster file has replaced or revoked.
	KeyOverrides config.KeyOverrides
	// lastShare, unless nil, caches the last result of getSiteShare.
	lastShare *atomic.Pointer[siteShare]
}

// NewConfiguration returns the view of controller id on record.
func NewConfiguration(id model.NodeID, record *model.Configuration) (*Configuration, error) {
	content, err := config.Decode(record)
	if err != nil {
		return nil, err
	}
	return NewDecodedConfiguration(id, record, content), nil
}

// NewDecodedConfiguration is NewConfiguration for a caller that has the result of config.Decode.
func NewDecodedConfiguration(id model.NodeID, record *model.Configuration, content *config.Config) *Configuration {
	names, zoneNames := content.ListNames()
	return &Configuration{
		ID: id, Cluster: record.Cluster, Names: names, ZoneNames: zoneNames, Record: record, Content: content,
		lastShare: new(atomic.Pointer[siteShare]),
	}
}

// GetName returns "" for a controller that has no name or no entry.
func (c *Configuration) GetName(id model.NodeID) string {
	if int(id) < len(c.Names) {
		return c.Names[id]
	}
	return ""
}

// FindEpoch returns nil if the controller does not hold epoch.
func (c *Configuration) FindEpoch(epoch uint32) *Configuration {
	for _, held := range slices.Backward(c.Epochs) {
		if held.Record.Epoch == epoch {
			return held
		}
	}
	return nil
}

// LimitToKnownSlots returns a view whose GetSlotConfiguration allows for a later epoch that the controller lacks. status must be newer than the slots' records.
func (c *Configuration) LimitToKnownSlots(status *model.Status) *Configuration {
	// Even a live controller can fetch history before any decision has told it of the epoch in force.
	view := *c
	view.uncertainFromSlot = max(status.Configuration.ConfirmedSlot, status.Output.Slot, c.Record.StartSlot) + 1
	return &view
}

// GetSlotConfiguration returns the configuration that was in force in slot. If the
// controller cannot tell, because it lacks an epoch, that is the next one that it holds, and epoch is 0.
func (c *Configuration) GetSlotConfiguration(slot model.Slot) (configuration *Configuration, epoch uint32) {
	if c.uncertainFromSlot != 0 && slot >= c.uncertainFromSlot {
		return c, 0
	}
	configuration = c
	for index, held := range slices.Backward(c.Epochs) {
		if index < len(c.Epochs)-1 && held.Record.Epoch+1 != configuration.Record.Epoch {
			break
		}
		if configuration = held; held.Record.StartSlot <= slot {
			return held, held.Record.Epoch
		}
	}
	return configuration, 0
}

// GetOutputConfiguration returns the configuration that gives the shares and the shadow mode of output.
func (c *Configuration) GetOutputConfiguration(output model.Actuation) *Configuration {
	if held := c.FindEpoch(output.Epoch); held != nil {
		return held
	}
	if output.Epoch == 0 && output.Slot != 0 && c.BeforeStart != nil {
		return c.BeforeStart
	}
	return c
}
