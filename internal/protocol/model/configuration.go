package model

import (
	"bytes"
	"cmp"
)

const (
	// ProtocolVersion is the newest protocol version that this build implements. A cluster starts with version 1.
	ProtocolVersion = 1
	// MaxConfigurationBytes bounds ConfigurationRecord.Encoded.
	MaxConfigurationBytes = 4 << 20
	// MaxAuthorBytes bounds Configuration.Author.
	MaxAuthorBytes = 256
	// MinRecentEpochs is how many epochs a start loads even beyond the retention, and so can pass to its peers.
	MinRecentEpochs = 32
)

// ConfigurationHash identifies a configuration. It is never 0.
type ConfigurationHash uint64

// ConfigurationContent is what an operator chooses of a configuration.
type ConfigurationContent struct {
	Cluster         Cluster
	ProtocolVersion int
	// Attachment holds what the engine distributes and stores without reading it, such as names and addresses.
	// It must not be compressed, because the engine sends its difference from the previous one.
	Attachment []byte
	// Author says who has made the change. It is empty in epoch 1.
	Author string
	// DropsInhibits lets the change remove feeders that are inhibited, or can be.
	DropsInhibits bool
	// EditedEpoch is 0 in an operator's change. In an automatic one, it is the newest epoch that an operator has made.
	EditedEpoch uint32
}

// IsReplacement reports whether the cluster has made the change by itself. Only Cluster.Substitutions then differ.
func (c *ConfigurationContent) IsReplacement() bool { return c.EditedEpoch != 0 }

// CutFeederNames returns the attachment before and after the key of the feeders' names, which are its last field.
func (c *ConfigurationContent) CutFeederNames() (head, names []byte) {
	head, names, _ = bytes.Cut(c.Attachment, []byte(`,"FeederNames":`))
	return head, names
}

// ConfigurationChange asks for the successor of the configuration of BaseEpoch.
type ConfigurationChange struct {
	BaseEpoch uint32
	ConfigurationContent
}

// Configuration is that of one epoch. It is immutable, so any goroutine may read it.
type Configuration struct {
	// Epoch counts from 1.
	Epoch uint32
	// Hash covers all fields but StartSlot, IsCommitted and IsAbandoned.
	Hash ConfigurationHash
	ConfigurationContent
	// Origin is the controller that took the change.
	Origin NodeID
	Term   TermID
	// TermFirstSlot is the result of GetTermFirstSlot, or 0 in an epoch that begins its term.
	TermFirstSlot Slot
	// Predecessor is the configuration from which an offline change was prepared, and 0 for any other.
	Predecessor ConfigurationHash

	// BaseHash is that of the previous epoch. It is 0 in epoch 1, after an offline change, and in a record of an earlier release.
	BaseHash ConfigurationHash
	// IsCommitted states that this is the one configuration of Epoch. It is false for a
	// change that is being prepared, and for a cluster file that no decision has confirmed yet.
	IsCommitted bool
	// IsAbandoned states that the change to this uncommitted configuration has ended.
	IsAbandoned bool
	// StartSlot is the first slot of a committed epoch. It is 0 for epoch 1.
	StartSlot Slot
}

// GetEditedEpoch returns the newest epoch, up to that of c, that an operator has made.
func (c *Configuration) GetEditedEpoch() uint32 { return cmp.Or(c.EditedEpoch, c.Epoch) }

// HasOtherBase reports whether c states that its previous epoch has another hash than hash.
func (c *Configuration) HasOtherBase(hash ConfigurationHash) bool {
	base := cmp.Or(c.BaseHash, c.Predecessor)
	return base != 0 && base != hash
}

// ConfigurationRecord is the stored form of a Configuration. A later record for Epoch replaces it.
type ConfigurationRecord struct {
	Epoch uint32
	// Encoded is opaque to storage, and immutable. catalog.ParseRecord reads it.
	Encoded []byte
}

// EpochStage is how far a change of the configuration has come. The values are part of the wire and disk formats.
type EpochStage uint8

const (
	// StageStable has no change in progress.
	StageStable EpochStage = iota
	// StagePreparing asks every controller to fetch and store the configuration of the next epoch. The change can still be abandoned.
	StagePreparing
	// StageStarting covers the first slots of an epoch, until the controllers have stored that it is committed.
	StageStarting
	// A change of the committee passes three more stages between StagePreparing and StageStarting. In StageChecking the
	// acceptors of both committees confirm that they are ready. From StageSealing on, the change cannot be abandoned, and the old
	// committee chooses the start slot. In StageScheduled, EpochState.Since is that slot.
	StageChecking
	StageSealing
	StageScheduled
	// StageCount is the number of stages.
	StageCount
)

// GetName returns the stage as the API states it.
func (s EpochStage) GetName() string {
	return [...]string{"stable", "preparing", "starting", "checking", "sealing", "scheduled"}[s]
}

// EpochState is the part of a slot's value that names its configuration. The zero value is epoch 1 without a change in progress.
type EpochState struct {
	// ChangeCount is the slot's epoch minus 1.
	ChangeCount uint32
	Stage       EpochStage
	// Origin and Hash are those of the configuration that is being prepared or started, and Since is the first slot of Stage. All are 0 in StageStable.
	Origin NodeID
	Hash   ConfigurationHash
	Since  Slot
}

// GetEpoch returns the epoch of the slot.
func (s EpochState) GetEpoch() uint32 { return s.ChangeCount + 1 }

// ConfigurationStatus is what a controller knows of the configurations.
type ConfigurationStatus struct {
	// Current is the newest committed configuration that the controller holds, or else its cluster file. It is never nil.
	Current *Configuration
	// Pending is the configuration that is being prepared. It is nil without one, and until the controller has fetched it.
	Pending *Configuration
	// Stage is that of the newest decision.
	Stage EpochStage
	// ConfirmedSlot is the newest slot that is known to belong to Current, or 0. A later one can belong to an epoch that the controller has missed.
	ConfirmedSlot Slot
	// IsFetching is set while the controller knows that it lacks the configuration in force, or the pending one.
	IsFetching bool
	// IsReplacing is set while an automatic change is known to be in progress, until it is in force.
	IsReplacing bool
	// IsRemoved is set once Current has removed this controller. Its output stays invalid, and only a former acceptor still answers.
	IsRemoved bool
	// MaxProtocolVersion is the newest protocol version that the controller implements.
	MaxProtocolVersion int
}
