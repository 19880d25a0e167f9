package record

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// ErrUnknownEpoch is wrapped by the error for an epoch that a controller does not hold.
var ErrUnknownEpoch = errors.New("the controller does not hold the epoch")

// FormatAuthor returns model.ConfigurationContent.Author. A token's name has no space.
func FormatAuthor(tokenName, source string) string {
	return strings.TrimSpace(tokenName + " " + source)
}

// NewEpoch describes held, which is one of current.Epochs.
func NewEpoch(current, held *backend.Configuration) client.Epoch {
	stored := held.Record
	epoch := client.Epoch{Number: int64(stored.Epoch), EditedEpoch: int64(stored.EditedEpoch)}
	if stored.Epoch == 1 {
		return epoch
	}
	epoch.StartSlot, epoch.StartTime = int64(stored.StartSlot), new(time.Unix(0, int64(stored.StartSlot.GetStart())).UTC())
	epoch.Origin = &client.Site{ID: int(stored.Origin), Name: held.GetName(stored.Origin)}
	epoch.Author, epoch.Source, _ = strings.Cut(stored.Author, " ")
	if previous := current.FindEpoch(stored.Epoch - 1); previous != nil {
		epoch.Changes = config.Diff(previous.Content, held.Content)
	}
	return epoch
}

// ListEpochs describes those of current.Epochs with a number above after, until their changes have pageBytes of text.
func ListEpochs(current *backend.Configuration, after uint32, pageBytes int64) client.EpochList {
	page := client.EpochList{Epochs: []client.Epoch{}}
	for _, held := range current.Epochs {
		if held.Record.Epoch <= after {
			continue
		}
		if page.HasMore = pageBytes <= 0; page.HasMore {
			break
		}
		epoch := NewEpoch(current, held)
		page.Epochs = append(page.Epochs, epoch)
		for _, change := range epoch.Changes {
			pageBytes -= int64(len(change.Key) + len(change.Site) + len(change.Old) + len(change.New))
		}
	}
	return page
}

// NewConfiguration returns epoch, or current if that is 0, as a cluster file with settings.
func NewConfiguration(current *backend.Configuration, epoch uint32, settings config.HostSettings) (client.Configuration, error) {
	held := current.FindEpoch(cmp.Or(epoch, current.Record.Epoch))
	if held == nil {
		return client.Configuration{}, fmt.Errorf("%w: epoch=%d, and its newest is %d", ErrUnknownEpoch, epoch, current.Record.Epoch)
	}
	content := *held.Content
	if settings != (config.HostSettings{}) {
		content.KeyFile, content.API = settings.KeyFile, settings.API
	}
	text, err := config.RenderClusterFile(&content)
	return client.Configuration{Epoch: NewEpoch(current, held), ClusterFile: string(text)}, err
}

// ReadStoredConfiguration returns the newest committed configuration in the data directory of controller id, with the selected Epochs, or nil without one.
func ReadStoredConfiguration(path string, id model.NodeID, selection storage.EpochSelection) (*backend.Configuration, error) {
	records, err := storage.ReadConfigurations(migration.NewReadOnlyFS(storage.OSFS{IsReadOnly: true}), path, selection)
	var epochs []*backend.Configuration
	for _, encoded := range records {
		if stored, err := catalog.ParseRecord(encoded.Encoded); err == nil && stored.IsCommitted {
			held, err := backend.NewConfiguration(id, stored)
			if err != nil {
				return nil, fmt.Errorf("data directory %s: %w", path, err)
			}
			epochs = append(epochs, held)
		}
	}
	if len(epochs) == 0 {
		return nil, err
	}
	newest := *epochs[len(epochs)-1]
	newest.Epochs = epochs
	return &newest, nil
}
