package sitekey

import (
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// maxCachedPairCount bounds the HMAC states, which take about 1 kB each. A miss takes a few microseconds.
const maxCachedPairCount = 256

// Keyring is the wire.Authenticator of one site. It is not safe for concurrent use.
type Keyring struct {
	id          model.NodeID
	clusterID   string
	clusterKeys [][]byte
	// The first table that has a peer signs for it. All verify.
	tables         []*secretTable
	authenticators map[pairSecret]*wire.Keyring
}

// NewKeyring returns the keyring of site id. Call SetClusterKeys and SetSiteKeys before use.
func NewKeyring(clusterID string, id model.NodeID) *Keyring {
	return &Keyring{id: id, clusterID: clusterID, authenticators: map[pairSecret]*wire.Keyring{}}
}

// SetClusterKeys makes the keyring sign under signingKey, and accept it and otherKeys.
func (k *Keyring) SetClusterKeys(signingKey []byte, otherKeys ...[]byte) {
	k.clusterKeys = append([][]byte{signingKey}, otherKeys...)
	clear(k.authenticators)
}

// SetSiteKeys makes the keyring sign under the first of directories, and accept all of them.
// It keeps the secret of each pair whose keys are unchanged.
func (k *Keyring) SetSiteKeys(file File, directories ...Directory) {
	var tables []*secretTable
	for _, directory := range directories {
		own := file.selectKey(directory.getKey(k.id))
		isEqual := func(table *secretTable) bool { return table.own.Public == own.Public && table.isEqual(directory) }
		switch index := slices.IndexFunc(k.tables, isEqual); {
		case slices.ContainsFunc(tables, isEqual):
		case index >= 0:
			tables = append(tables, k.tables[index])
		default:
			tables = append(tables, newSecretTable(own, directory, k.tables))
		}
	}
	k.tables = tables
}

// Sign implements wire.Authenticator. The tag for a peer without a usable key is zero.
func (k *Keyring) Sign(peer model.NodeID, message []byte) wire.Tag {
	for _, requiresEntry := range []bool{true, false} {
		for _, table := range k.tables {
			if secret, isUsable := table.getSecret(peer); isUsable && (int(peer) < len(table.Keys) || !requiresEntry) {
				return k.getAuthenticator(secret).Sign(peer, message)
			}
		}
	}
	return wire.Tag{}
}

// Verify implements wire.Authenticator.
func (k *Keyring) Verify(peer model.NodeID, message []byte, tag wire.Tag) bool {
	for _, table := range k.tables {
		if secret, isUsable := table.getSecret(peer); isUsable && k.getAuthenticator(secret).Verify(peer, message, tag) {
			return true
		}
	}
	return false
}

func (k *Keyring) getAuthenticator(secret pairSecret) *wire.Keyring {
	authenticator := k.authenticators[secret]
	if authenticator == nil {
		if len(k.authenticators) >= maxCachedPairCount {
			clear(k.authenticators)
		}
		authenticator = k.buildAuthenticator(secret)
		k.authenticators[secret] = authenticator
	}
	return authenticator
}

// buildAuthenticator serves both directions, because each message names its sender and its receiver.
func (k *Keyring) buildAuthenticator(secret pairSecret) *wire.Keyring {
	var pairKeys [][]byte
	for _, clusterKey := range k.clusterKeys {
		pairKey, err := hkdf.Key(sha256.New, secret[:], clusterKey, "gridpact pair key", sha256.Size)
		if err != nil {
			panic(fmt.Sprintf("sitekey: HKDF refuses a salt of %d bytes: %v", len(clusterKey), err))
		}
		pairKeys = append(pairKeys, pairKey)
	}
	authenticator := wire.NewKeyring(k.clusterID)
	authenticator.SetKeys(pairKeys[0], pairKeys[1:]...)
	return authenticator
}

// Derivation computes one pair's secret ahead of its first use, which would otherwise delay a datagram.
type Derivation struct {
	table  *secretTable
	peer   model.NodeID
	result secretEntry
}

// ListDerivations returns up to maxCount of the derivations that are still to do, those of preferredPeers first.
func (k *Keyring) ListDerivations(preferredPeers []model.NodeID, maxCount int) (derivations []Derivation) {
	for _, table := range k.tables {
		addPeer := func(peer model.NodeID) {
			derivation := Derivation{table: table, peer: peer}
			if len(derivations) < maxCount && table.lacksSecret(peer) && !slices.Contains(derivations, derivation) {
				derivations = append(derivations, derivation)
			}
		}
		for _, peer := range preferredPeers {
			addPeer(peer)
		}
		for table.firstMissing < len(table.Keys) && !table.lacksSecret(model.NodeID(table.firstMissing)) {
			table.firstMissing++
		}
		for peer := table.firstMissing; peer < len(table.Keys) && len(derivations) < maxCount; peer++ {
			addPeer(model.NodeID(peer))
		}
	}
	return derivations
}

// ComputeSecret is the slow part. It may run concurrently with the keyring's methods.
func (d *Derivation) ComputeSecret() { d.result = d.table.computeEntry(d.peer) }

// StoreSecret follows ComputeSecret. It must not run concurrently with the keyring's methods.
func (d *Derivation) StoreSecret() { d.table.entries[d.peer] = d.result }
