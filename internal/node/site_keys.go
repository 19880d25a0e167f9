package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/sitekey"
)

const (
	// SiteKeyOverlap is for how long a controller still accepts the keys of the previous epoch.
	SiteKeyOverlap = 10 * time.Second
	// derivationTimeLimit bounds one batch of secrets, during which the event loop can lack its processor.
	derivationTimeLimit = 2 * time.Millisecond
)

// siteKeyState says which public keys apply. Node.mutex guards it.
type siteKeyState struct {
	file sitekey.File
	// current is the configuration in force. previous is accepted until the monotonic time previousExpiry.
	current, previous *config.Config
	previousExpiry    time.Duration
	// accepted holds the configurations of the keyring, the signing one first.
	accepted []*config.Config
	// overrides applies to each of accepted.
	overrides config.KeyOverrides
	isLive    bool
	// abandonedKeys is the result of config.AddMissingKeys for the abandoned change abandoned.
	abandoned     *backend.Configuration
	abandonedKeys *config.Config
	proof         keyProofState
	// reloadError is the result of the last reload of the key files.
	reloadError error
}

// loadSiteKeys returns no keys if the file is missing, unless isRequired.
func (n *Node) loadSiteKeys(isRequired bool) (sitekey.File, error) {
	file, err := n.siteKeyLoader.LoadFile(n.options.SiteKeyFile)
	switch {
	case !errors.Is(err, fs.ErrNotExist):
		return file, err
	case isRequired:
		return nil, fmt.Errorf("%w; install this site's file from the directory %q that `gridpact init` wrote, "+
			"or name it with --site-key", err, config.SiteKeyDirectoryName)
	default:
		return nil, nil
	}
}

// loadStartSiteKeys refuses a file that belongs to another controller of the configuration start.
func (n *Node) loadStartSiteKeys(start *config.Config) (err error) {
	ownKey := start.Controllers[n.options.ID].PublicKey
	if n.siteKeys.file, err = n.loadSiteKeys(!ownKey.IsZero()); err != nil || n.siteKeys.file.CanActAs(ownKey) {
		return err
	}
	for id, controller := range start.Controllers {
		if slices.Contains(n.siteKeys.file.ListPublicKeys(), controller.PublicKey) {
			return fmt.Errorf("%s is the key of controller %d (%s), expected that of --id=%d",
				n.options.SiteKeyFile, id, controller.Name, n.options.ID)
		}
	}
	return nil
}

// isFileOfMissingEpoch reports whether the cluster file can stem from an operator's change that the stored epochs lack.
// After a restore, automatic changes reuse the numbers of such epochs without storing their keys.
func (n *Node) isFileOfMissingEpoch() bool {
	file := n.options.Config
	isSource := func(held *backend.Configuration) bool {
		return held.Record.Epoch == file.Epoch && slices.Equal(held.Cluster.Substitutions, file.Cluster.Substitutions)
	}
	return file.Epoch > n.epochs.current.Record.GetEditedEpoch() && !slices.ContainsFunc(n.epochs.committed, isSource)
}

// loadKeyOverrides keeps a restored data directory from undoing the replacements and removals in the cluster file.
func (n *Node) loadKeyOverrides() {
	file, current := n.options.Config, n.epochs.current
	// A removed controller needs its stored key to learn of its removal.
	if !n.isFileOfMissingEpoch() || !current.Record.IsCommitted || !file.Cluster.IsMember(n.options.ID) {
		return
	}
	var committed []*config.Config
	for _, epoch := range n.epochs.committed {
		committed = append(committed, epoch.Content)
	}
	var pending *config.Config
	if n.epochs.pending != nil {
		pending = n.epochs.pending.Content
	}
	n.siteKeys.overrides = file.FindKeyOverrides(committed, pending)
}

// listAcceptedConfigurations returns the configurations whose keys a peer can be using, the signing one first.
func (n *Node) listAcceptedConfigurations(now time.Duration) []*config.Config {
	accepted, pending := n.listPeerConfigurations(), n.epochs.pending
	if pending != nil && pending.Record.IsAbandoned {
		if accepted = accepted[:len(accepted)-1]; !n.siteKeys.isLive {
			accepted = append(accepted, n.getAbandonedKeys())
		}
	}
	if pending != nil && !n.siteKeys.isLive && n.siteKeys.accepted != nil && now/(2*hostCheckInterval)%2 == 1 {
		// A fenced controller can have missed the start of the pending epoch, after which its peers refuse its old key.
		slices.Reverse(accepted)
	}
	if state := &n.siteKeys; state.previous != nil && now < state.previousExpiry {
		accepted = append(accepted, state.previous)
	}
	return accepted
}

// getAbandonedKeys returns the keys of the abandoned change that admit no further peer. A fenced controller can miss a repetition of that change.
func (n *Node) getAbandonedKeys() *config.Config {
	state, pending := &n.siteKeys, n.epochs.pending
	if state.abandoned != pending {
		state.abandoned, state.abandonedKeys = pending, n.epochs.current.Content.AddMissingKeys(pending.Content, n.options.ID)
	}
	return state.abandonedKeys
}

// updateSiteKeys follows the configurations and the time.
func (n *Node) updateSiteKeys(now model.Instant) {
	state := &n.siteKeys
	if current := n.epochs.current.Content; current != state.current {
		state.current, state.previous, state.previousExpiry = current, state.current, now.Monotonic+SiteKeyOverlap
		state.abandoned, state.abandonedKeys = nil, nil
	}
	if accepted := n.listAcceptedConfigurations(now.Monotonic); !slices.Equal(accepted, state.accepted) {
		state.accepted = accepted
		// The overlap with the previous epoch must not revive its overridden keys.
		if !slices.Contains(accepted, state.previous) {
			state.overrides = state.overrides.SelectApplicable(state.current)
		}
		n.setSiteKeys(state.file)
	}
}

func (n *Node) setSiteKeys(file sitekey.File) {
	var directories []sitekey.Directory
	for _, configuration := range n.siteKeys.accepted {
		directories = append(directories, n.siteKeys.overrides.BuildKeyDirectory(configuration))
	}
	n.siteKeys.file = file
	n.keyring.SetSiteKeys(file, directories...)
	n.resetKeyProof()
	var unusable model.ConfigurationHash
	if n.lacksPendingKey() {
		unusable = n.epochs.pending.Record.Hash
	}
	n.engine.SetUnusableConfiguration(unusable)
}

// lacksPendingKey reports whether the pending epoch would cut this controller off.
func (n *Node) lacksPendingKey() bool {
	pending, id := n.epochs.pending, n.options.ID
	if pending == nil || !pending.Cluster.IsMember(id) {
		return false
	}
	// If the file lacks the key in force, the peers accept its successor also in the next epoch.
	// They also do so if that epoch has a key between those two. A cluster file can override the stored key in force.
	current, key := n.epochs.current.Content, pending.Content.Controllers[id].PublicKey
	file, stored := n.siteKeys.file, current.Controllers[id].PublicKey
	return !file.CanActAs(key) && key != stored && !file.ProvesSuccession(stored, key) &&
		!file.ProvesSuccession(n.siteKeys.overrides.GetKey(current, id), key)
}

// describeSiteKeyProblem returns "" if the controller has the private keys that it needs.
func (n *Node) describeSiteKeyProblem() string {
	current, id := n.epochs.current, n.options.ID
	ownKey := current.Content.Controllers[id].PublicKey
	lacksOwnKey := current.Cluster.IsMember(id) && !n.siteKeys.file.CanActAs(ownKey)
	switch overrideCount := len(n.GetConfiguration().KeyOverrides); {
	case overrideCount > 0 && n.siteKeys.file.CanActAs(n.options.Config.Controllers[id].PublicKey):
		return fmt.Sprintf("the cluster file of epoch %d has replaced or revoked %d public keys of the stored epoch %d, so those "+
			"are refused. To store that, delete any removed site from the output of `gridpact config show`, and apply it",
			n.options.Config.Epoch, overrideCount, current.Record.Epoch)
	case lacksOwnKey && n.siteKeys.file.ProvesSuccession(ownKey, ownKey):
		return fmt.Sprintf("the key in %s has replaced this site's public_key of epoch %d, so keep that file. If another controller has a later epoch, "+
			"restart with its `gridpact config show` as the cluster file. If all data directories were restored, run `gridpact key replace` here", n.options.SiteKeyFile, current.Record.Epoch)
	case lacksOwnKey:
		return fmt.Sprintf("%s lacks the private key of this site's public_key in epoch %d. Install that key, or put the "+
			"output of `gridpact key generate` into the configuration", n.options.SiteKeyFile, current.Record.Epoch)
	case n.engine.IsDelayingConfiguration():
		return fmt.Sprintf("a change of the configuration waits, because %s lacks the private key of this site's new "+
			"public_key. Unless that key is installed, the change will be abandoned", n.options.SiteKeyFile)
	default:
		return ""
	}
}

// deriveSecrets computes one batch of the pairs' secrets ahead of their first use, without the mutex.
// A head or a coordinator needs those of the whole committee within one slot, so they fill the batch.
// Other peers are first met a few at a time, and a batch has only one of them. See journal/site-keys.md.
func (n *Node) deriveSecrets() {
	for start := time.Now(); time.Since(start) < derivationTimeLimit; {
		n.mutex.Lock()
		committee := n.epochs.current.Cluster.Committee
		derivation, isForAcceptor := n.keyring.FindDerivation(committee)
		n.mutex.Unlock()
		if derivation == nil {
			return
		}
		derivation.ComputeSecret()
		n.mutex.Lock()
		derivation.StoreSecret()
		n.mutex.Unlock()
		if !isForAcceptor && !slices.Contains(committee, n.options.ID) {
			return
		}
	}
}
