package sitekey

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// cachedPairCount is the size of the direct-mapped cache of pair keys. A miss costs three HMACs for each cluster key.
const cachedPairCount = 256

// cachedPair holds the keys that follow from secret and the cluster keys.
type cachedPair struct {
	isValid       bool
	secret        pairSecret
	authenticator wire.Keyring
}

// Keyring is the wire.Authenticator of one site. It is not safe for concurrent use.
type Keyring struct {
	id          model.NodeID
	clusterKeys [][]byte
	// file and directories are the arguments of SetSiteKeys.
	file        File
	directories []Directory
	successors  map[model.NodeID]successor
	// The first table that has a peer signs for it. All verify.
	tables []*secretTable
	// nextKeyTable is nil unless the key file has a newer key than any table. A change that the site has
	// forgotten with its disk can have put that key in force. It signs for the peers that use it.
	nextKeyTable *secretTable
	nextKeyPeers map[model.NodeID]bool
	pairs        [cachedPairCount]cachedPair
}

// NewKeyring returns the keyring of site id. Call SetClusterKeys and SetSiteKeys before use.
func NewKeyring(clusterID string, id model.NodeID) *Keyring {
	keyring, authenticator := &Keyring{id: id, successors: map[model.NodeID]successor{}}, wire.NewKeyring(clusterID)
	for index := range keyring.pairs {
		keyring.pairs[index].authenticator = *authenticator
	}
	return keyring
}

// SetClusterKeys makes the keyring sign under signingKey, and accept it and otherKeys.
func (k *Keyring) SetClusterKeys(signingKey []byte, otherKeys ...[]byte) {
	k.clusterKeys = append([][]byte{signingKey}, otherKeys...)
	for index := range k.pairs {
		k.pairs[index].isValid = false
	}
}

// SetSiteKeys makes the keyring sign under the first of directories, and accept all of them.
// It keeps the secret of each pair whose keys are unchanged.
func (k *Keyring) SetSiteKeys(file File, directories ...Directory) {
	var tables []*secretTable
	k.file, k.directories = file, directories
	for _, directory := range directories {
		directory = k.applySuccessors(directory)
		own := file.selectKey(directory.getKey(k.id))
		isEqual := func(table *secretTable) bool { return table.own.Public == own.Public && table.isEqual(directory) }
		switch index := slices.IndexFunc(k.tables, isEqual); {
		case slices.ContainsFunc(tables, isEqual):
		case index >= 0:
			tables = append(tables, k.tables[index])
		default:
			tables = append(tables, newSecretTable(k.id, own, directory, k.tables))
		}
	}
	k.tables, k.nextKeyTable, k.nextKeyPeers = tables, nil, map[model.NodeID]bool{}
	isNewestUsed := func(table *secretTable) bool { return table.own.Public == file[len(file)-1].Public }
	if len(file) > 1 && !slices.ContainsFunc(tables, isNewestUsed) {
		k.nextKeyTable = newSecretTable(k.id, file[len(file)-1], tables[0].Directory, nil)
	}
}

// Sign implements wire.Authenticator. The tag for a peer without a usable key is zero.
func (k *Keyring) Sign(peer model.NodeID, message []byte) wire.Tag {
	if k.nextKeyPeers[peer] {
		secret, _ := k.nextKeyTable.getSecret(peer)
		return k.getAuthenticator(peer, secret).Sign(peer, message)
	}
	for _, requiresEntry := range []bool{true, false} {
		for _, table := range k.tables {
			if secret, isUsable := table.getSecret(peer); isUsable && (int(peer) < len(table.Keys) || !requiresEntry) {
				return k.getAuthenticator(peer, secret).Sign(peer, message)
			}
		}
	}
	return wire.Tag{}
}

// Verify implements wire.Authenticator.
func (k *Keyring) Verify(peer model.NodeID, message []byte, tag wire.Tag) bool {
	isValid := func(table *secretTable) bool {
		secret, isUsable := table.getSecret(peer)
		return isUsable && k.getAuthenticator(peer, secret).Verify(peer, message, tag)
	}
	switch {
	case slices.ContainsFunc(k.tables, isValid):
		delete(k.nextKeyPeers, peer)
	case k.nextKeyTable != nil && isValid(k.nextKeyTable):
		k.nextKeyPeers[peer] = true
	default:
		return false
	}
	return true
}

// getAuthenticator serves both directions, because each message names its sender and its receiver.
// The result is valid until the next call.
func (k *Keyring) getAuthenticator(peer model.NodeID, secret pairSecret) *wire.Keyring {
	pair := &k.pairs[peer%cachedPairCount]
	if !pair.isValid || pair.secret != secret {
		pair.isValid, pair.secret = true, secret
		signingKey := derivePairKey(secret, k.clusterKeys[0])
		pair.authenticator.SetKeys(signingKey[:])
		for _, clusterKey := range k.clusterKeys[1:] {
			otherKey := derivePairKey(secret, clusterKey)
			pair.authenticator.AddKey(otherKey[:])
		}
	}
	return &pair.authenticator
}

// derivePairKey returns the first block of HKDF-SHA-256, as in RFC 5869, with clusterKey as the salt.
func derivePairKey(secret pairSecret, clusterKey []byte) wire.Digest {
	extracted := wire.ComputeHMAC(clusterKey, secret[:])
	return wire.ComputeHMAC(extracted[:], []byte("gridpact pair key\x01"))
}

// Derivation computes one pair's secret ahead of its first use, which would otherwise delay a datagram.
type Derivation struct {
	table  *secretTable
	peer   model.NodeID
	result secretEntry
}

// FindDerivation returns a derivation that is still to do, and whether it is for one of preferredPeers.
// Those come first. The result is nil if all secrets are known.
func (k *Keyring) FindDerivation(preferredPeers []model.NodeID) (derivation *Derivation, isPreferred bool) {
	for _, table := range k.tables {
		if index := slices.IndexFunc(preferredPeers, table.lacksSecret); index >= 0 {
			return &Derivation{table: table, peer: preferredPeers[index]}, true
		}
	}
	for _, table := range k.tables {
		for ; table.firstMissing < len(table.Keys); table.firstMissing++ {
			if peer := model.NodeID(table.firstMissing); table.lacksSecret(peer) {
				return &Derivation{table: table, peer: peer}, false
			}
		}
	}
	return nil, false
}

// ComputeSecret is the slow part. It may run concurrently with the keyring's methods.
func (d *Derivation) ComputeSecret() { d.result = d.table.computeEntry(d.peer) }

// StoreSecret follows ComputeSecret. It must not run concurrently with the keyring's methods.
func (d *Derivation) StoreSecret() { d.table.entries[d.peer] = d.result }
