// Package catalog holds the configurations that a controller knows, and defines their stored form.
package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// Item is a configuration with its record. It is immutable.
type Item struct {
	*model.Configuration
	Record []byte
	// firstEpoch is the result of BuildCommitted(0) for an item from NewSharedFile, and else nil.
	firstEpoch *Item
}

// NewItem returns the item of a valid configuration that is not committed, and sets its Hash.
func NewItem(configuration model.Configuration) *Item {
	body := encodeBody(&configuration)
	configuration.Hash = computeHash(body)
	return bindRecord(&configuration, encodeRecord(body, statePending, 0))
}

// bindRecord makes the attachment alias the end of record, as ParseRecord does, so that no second copy stays in memory.
func bindRecord(configuration *model.Configuration, record []byte) *Item {
	if size := len(configuration.Attachment); size > 0 {
		configuration.Attachment = record[len(record)-size:]
	}
	return &Item{Configuration: configuration, Record: record}
}

// GetBody returns the part of the record that Hash covers.
func (i *Item) GetBody() []byte { return i.Record[recordHeaderBytes:] }

// BuildPendingRecord returns the record that the item had before it was committed.
func (i *Item) BuildPendingRecord() []byte { return encodeRecord(i.GetBody(), statePending, 0) }

// BuildUncommitted returns the item of an uncommitted configuration, with IsAbandoned set to isAbandoned.
func (i *Item) BuildUncommitted(isAbandoned bool) *Item {
	configuration, state := *i.Configuration, statePending
	if configuration.IsAbandoned = isAbandoned; isAbandoned {
		state = stateAbandoned
	}
	return bindRecord(&configuration, encodeRecord(i.GetBody(), state, 0))
}

// BuildCommitted returns the item as the committed configuration of an epoch that begins with startSlot.
func (i *Item) BuildCommitted(startSlot model.Slot) *Item {
	if startSlot == 0 && i.firstEpoch != nil {
		return i.firstEpoch
	}
	committed := *i.Configuration
	committed.IsCommitted, committed.IsAbandoned, committed.StartSlot = true, false, startSlot
	return bindRecord(&committed, encodeRecord(i.GetBody(), stateCommitted, startSlot))
}

// Catalog belongs to one controller.
type Catalog struct {
	id model.NodeID
	// file is the cluster file as epoch 1, and fileTopology its topology.
	file         *Item
	fileTopology *overlay.Topology
	// committed is ascending by epoch, and can have gaps.
	committed []*Item
	// pending is nil, or of a later epoch than all items in committed. It is committed itself while it is scheduled.
	pending *Item
}

func newFileItem(topology *overlay.Topology, attachment []byte) *Item {
	content := model.ConfigurationContent{Cluster: topology.Cluster, ProtocolVersion: 1, Attachment: attachment}
	content.Cluster.Committee = topology.Committee
	return NewItem(model.Configuration{Epoch: 1, ConfigurationContent: content})
}

// NewSharedFile returns a cluster file without an attachment as epoch 1. All catalogs that NewWithFile
// creates from it share its record, also once they have committed it.
func NewSharedFile(topology *overlay.Topology) *Item {
	file := newFileItem(topology, nil)
	file.firstEpoch = file.BuildCommitted(0)
	return file
}

// New returns the catalog of controller id. It ignores stored records that are unreadable, because peers can replace them.
func New(id model.NodeID, fileTopology *overlay.Topology, fileAttachment []byte, stored []model.ConfigurationRecord) *Catalog {
	return NewWithFile(id, fileTopology, newFileItem(fileTopology, fileAttachment), stored)
}

// NewWithFile is New for a cluster file that is encoded already.
func NewWithFile(id model.NodeID, fileTopology *overlay.Topology, file *Item, stored []model.ConfigurationRecord) *Catalog {
	c := &Catalog{id: id, fileTopology: fileTopology, file: file}
	for _, record := range stored {
		if file.firstEpoch != nil && bytes.Equal(record.Encoded, file.firstEpoch.Record) {
			c.AddItem(file.firstEpoch)
		} else if item, err := ParseItem(record.Encoded, c.GetCurrent()); err == nil {
			c.AddItem(item)
		}
	}
	return c
}

// ParseItem is ParseRecord. The result shares the feeder table of similar if that is equal.
func ParseItem(record []byte, similar *Item) (*Item, error) {
	configuration, err := ParseRecord(record)
	if err != nil {
		return nil, err
	}
	if held := similar.Cluster.Policy.Feeders; len(held) > 0 && slices.Equal(held, configuration.Cluster.Policy.Feeders) {
		configuration.Cluster.Policy.Feeders = held
	}
	return &Item{Configuration: configuration, Record: record}, nil
}

// GetCurrent returns the newest committed configuration if that has an entry for the controller, and else the cluster file.
func (c *Catalog) GetCurrent() *Item {
	if newest := c.GetNewestCommitted(); newest != nil && int(c.id) < newest.Cluster.GetSize() {
		return newest
	}
	return c.file
}

// GetNewestCommitted returns nil if the controller holds no committed configuration.
func (c *Catalog) GetNewestCommitted() *Item {
	if len(c.committed) == 0 {
		return nil
	}
	return c.committed[len(c.committed)-1]
}

// GetPending returns the last configuration that was added without being committed, or nil.
func (c *Catalog) GetPending() *Item { return c.pending }

// ListCommitted returns the committed configurations in ascending order of epoch. The caller must not change the list.
func (c *Catalog) ListCommitted() []*Item { return c.committed }

func (c *Catalog) searchEpoch(epoch uint32) (index int, found bool) {
	return slices.BinarySearchFunc(c.committed, epoch, func(item *Item, epoch uint32) int { return cmp.Compare(item.Epoch, epoch) })
}

// FindCommitted returns the configuration of epoch, or nil.
func (c *Catalog) FindCommitted(epoch uint32) *Item {
	if index, found := c.searchEpoch(epoch); found {
		return c.committed[index]
	}
	return nil
}

// FindLastMembership returns the newest committed configuration of which id is a member, or nil.
func (c *Catalog) FindLastMembership(id model.NodeID) *Item {
	for _, item := range slices.Backward(c.committed) {
		if item.Cluster.IsMember(id) {
			return item
		}
	}
	return nil
}

// FindByHash returns the configuration with hash, or nil.
func (c *Catalog) FindByHash(hash model.ConfigurationHash) *Item {
	for _, items := range [][]*Item{c.committed, {c.pending, c.file}} {
		for _, item := range slices.Backward(items) {
			if item != nil && item.Hash == hash {
				return item
			}
		}
	}
	return nil
}

// AddItem reports whether item is new. A committed epoch never changes, and only the last pending configuration is kept.
func (c *Catalog) AddItem(item *Item) (isNew bool) {
	index, found := c.searchEpoch(item.Epoch)
	keepsPending := c.pending != nil && (c.pending.IsCommitted || c.pending.Hash == item.Hash && c.pending.IsAbandoned == item.IsAbandoned)
	switch {
	case found || !item.IsCommitted && (index < len(c.committed) || keepsPending):
		return false
	case !item.IsCommitted:
		c.pending = item
	default:
		if c.committed = slices.Insert(c.committed, index, item); c.pending != nil && c.pending.Epoch <= item.Epoch {
			c.pending = nil
		}
		// The cluster file is never current again, so its copy of the record is released.
		if item.Hash == c.file.Hash {
			c.file = item
		}
	}
	return true
}

// BuildTopology returns the topology of item, of which the controller must be a member.
func (c *Catalog) BuildTopology(item *Item) *overlay.Topology {
	if !item.Cluster.IsMember(c.id) {
		panic(fmt.Sprintf("catalog: controller=%d builds the topology of epoch=%d, expected a member", c.id, item.Epoch))
	}
	if item.Hash == c.file.Hash {
		return c.fileTopology
	}
	return c.fileTopology.DeriveTopology(item.Configuration)
}

// GetFileTopology returns the topology from which BuildTopology derives all others.
func (c *Catalog) GetFileTopology() *overlay.Topology { return c.fileTopology }
