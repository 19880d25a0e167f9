package sitekey

import (
	"crypto/hkdf"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var testMessage = make([]byte, 100)

func newSites(count int) (files []File, directory Directory) {
	for range count {
		key := GeneratePrivateKey()
		files, directory.Keys = append(files, File{key}), append(directory.Keys, key.Public)
	}
	directory.IsComplete = true
	return files, directory
}

func newTestKeyring(id model.NodeID, file File, directories ...Directory) *Keyring {
	keyring := NewKeyring("cluster", id)
	keyring.SetClusterKeys([]byte("cluster key"))
	keyring.SetSiteKeys(file, directories...)
	return keyring
}

func replaceKey(directory Directory, id model.NodeID, key PublicKey) Directory {
	keys := append(slices.Clone(directory.Keys), make([]PublicKey, max(0, int(id)+1-len(directory.Keys)))...)
	keys[id] = key
	return Directory{keys, !key.IsZero()}
}

func isAccepted(sender, receiver *Keyring) bool {
	return receiver.Verify(sender.id, testMessage, sender.Sign(receiver.id, testMessage))
}

func TestSiteKeyAuthenticatesOnlyItsOwnID(t *testing.T) {
	files, directory := newSites(3)
	receiver := newTestKeyring(0, files[0], directory)
	testutil.RequireEqual(t, "own ID", isAccepted(newTestKeyring(2, files[2], directory), receiver), true)
	for _, id := range []model.NodeID{0, 1, 3, 9999} {
		for name, sender := range map[string]*Keyring{
			"unchanged file": newTestKeyring(id, files[2], directory),
			"own public key": newTestKeyring(id, files[2], replaceKey(directory, id, directory.Keys[2])),
			"no public key":  newTestKeyring(id, nil, replaceKey(directory, id, PublicKey{})),
		} {
			if isAccepted(sender, receiver) {
				t.Errorf("id=%d with %s is accepted, expected a refusal", id, name)
			}
		}
	}
}

func TestSiteKeyDoesNotActAsAPeerTowardItsOwnSite(t *testing.T) {
	files, directory := newSites(3)
	exchanged := replaceKey(replaceKey(directory, 0, directory.Keys[1]), 1, directory.Keys[0])
	sender, receiver := newTestKeyring(1, files[0], exchanged), newTestKeyring(0, files[0], directory)
	testutil.RequireEqual(t, "is accepted", isAccepted(sender, receiver), false)
}

func TestSiteWithAnOldConfigurationSignsWithTheKeyThatAPeerUses(t *testing.T) {
	files, before := newSites(3)
	both := append(files[1], GeneratePrivateKey())
	site, oldPeer := newTestKeyring(1, both, before), newTestKeyring(2, files[2], before)
	newPeer := newTestKeyring(0, files[0], replaceKey(before, 1, both[1].Public))
	testutil.RequireEqual(t, "accepted before the peer has sent", isAccepted(site, newPeer), false)
	testutil.RequireEqual(t, "peer with the new key", isAccepted(newPeer, site) && isAccepted(site, newPeer), true)
	testutil.RequireEqual(t, "peer with the old key", isAccepted(site, oldPeer) && isAccepted(oldPeer, site), true)
	restoredPeer := newTestKeyring(0, files[0], before)
	testutil.RequireEqual(t, "peer that has gone back", isAccepted(restoredPeer, site) && isAccepted(site, restoredPeer), true)
}

func TestPairNeedsAnAcceptedClusterKey(t *testing.T) {
	files, directory := newSites(2)
	sender, receiver := newTestKeyring(1, files[1], directory), newTestKeyring(0, files[0], directory)
	testutil.RequireEqual(t, "same key", isAccepted(sender, receiver), true)
	sender.SetClusterKeys([]byte("next key"))
	testutil.RequireEqual(t, "unknown key", isAccepted(sender, receiver), false)
	receiver.SetClusterKeys([]byte("cluster key"), []byte("next key"))
	testutil.RequireEqual(t, "added key", isAccepted(sender, receiver), true)
}

func TestSiteWithoutPublicKeyUsesTheClusterKey(t *testing.T) {
	files, directory := newSites(3)
	directory = replaceKey(directory, 1, PublicKey{})
	keyed, unkeyed := newTestKeyring(0, files[0], directory), newTestKeyring(1, nil, directory)
	testutil.RequireEqual(t, "both directions", isAccepted(keyed, unkeyed) && isAccepted(unkeyed, keyed), true)
	testutil.RequireEqual(t, "ID with a key", isAccepted(newTestKeyring(2, nil, Directory{}), keyed), false)
}

func TestSitesOneStepApartInAReplacementAcceptEachOther(t *testing.T) {
	files, before := newSites(2)
	both := append(files[1], GeneratePrivateKey())
	after := replaceKey(before, 1, both[1].Public)
	steps := [][]Directory{{before}, {before, after}, {after, before}, {after}}
	for ownIndex, ownStep := range steps {
		for peerIndex, peerStep := range steps {
			site, peer := newTestKeyring(1, both, ownStep...), newTestKeyring(0, files[0], peerStep...)
			actual, expected := isAccepted(site, peer) && isAccepted(peer, site), max(ownIndex-peerIndex, peerIndex-ownIndex) <= 1
			// The site follows a peer that signs with its next key, and that peer still accepts the old one.
			if expected = expected || ownIndex == 0 && peerIndex == 2; actual != expected {
				t.Errorf("steps %d and %d: accepted=%v, expected %v", ownIndex, peerIndex, actual, expected)
			}
		}
	}
	outdated := newTestKeyring(1, both[1:], before)
	testutil.RequireEqual(t, "outdated configuration", isAccepted(outdated, newTestKeyring(0, files[0], after)), true)
}

func TestLowOrderPublicKeyAuthenticatesNobody(t *testing.T) {
	files, directory := newSites(2)
	receiver := newTestKeyring(0, files[0], replaceKey(directory, 1, PublicKey{1}))
	testutil.RequireEqual(t, "zero secret", isAccepted(newTestKeyring(1, nil, Directory{}), receiver), false)
	testutil.RequireEqual(t, "zero tag", receiver.Verify(1, testMessage, receiver.Sign(1, testMessage)), false)
}

func runDerivations(keyring *Keyring, preferredPeers []model.NodeID, maxCount int) (peers []model.NodeID) {
	for range maxCount {
		derivation, _ := keyring.FindDerivation(preferredPeers)
		if derivation == nil {
			break
		}
		derivation.ComputeSecret()
		derivation.StoreSecret()
		peers = append(peers, derivation.peer)
	}
	return peers
}

func TestEachSecretIsDerivedOnce(t *testing.T) {
	files, directory := newSites(5)
	keyring := newTestKeyring(0, files[0], directory)
	requirePeers := func(expected ...model.NodeID) {
		t.Helper()
		if actual := runDerivations(keyring, []model.NodeID{4, 0}, 3); !slices.Equal(actual, expected) {
			t.Fatalf("derived peers=%v, expected %v", actual, expected)
		}
	}
	requirePeers(4, 0, 1)
	requirePeers(2, 3)
	requirePeers()
	keyring.SetSiteKeys(files[0], replaceKey(directory, 2, GeneratePrivateKey().Public))
	requirePeers(2)
	testutil.RequireEqual(t, "unchanged key", isAccepted(newTestKeyring(3, files[3], directory), keyring), true)
	testutil.RequireEqual(t, "replaced key", isAccepted(newTestKeyring(2, files[2], directory), keyring), false)
}

func TestPairKeyEqualsTheStandardLibrary(t *testing.T) {
	secret, clusterKey := pairSecret{1, 2, 3}, []byte("cluster key")
	expected, err := hkdf.Key(sha256.New, secret[:], clusterKey, "gridpact pair key", sha256.Size)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "pair key", derivePairKey(secret, clusterKey), wire.Digest(expected))
}

func TestPeersThatShareACacheEntryKeepTheirOwnKeys(t *testing.T) {
	files, directory := newSites(cachedPairCount + 2)
	receiver := newTestKeyring(0, files[0], directory)
	first := newTestKeyring(1, files[1], directory)
	second := newTestKeyring(1+cachedPairCount, files[1+cachedPairCount], directory)
	testutil.RequireEqual(t, "first peer", isAccepted(first, receiver), true)
	testutil.RequireEqual(t, "first peer's tag", receiver.Verify(second.id, testMessage, first.Sign(0, testMessage)), false)
	testutil.RequireEqual(t, "both peers", isAccepted(second, receiver) && isAccepted(first, receiver), true)
}

func BenchmarkSign(b *testing.B) {
	files, directory := newSites(1000)
	keyring := newTestKeyring(0, files[0], directory)
	runDerivations(keyring, nil, len(files))
	for name, peerCount := range map[string]int{"cached": 16, "evicted": len(files)} {
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				keyring.Sign(model.NodeID(index%peerCount), testMessage)
			}
		})
	}
}

func BenchmarkComputeSecret(b *testing.B) {
	files, directory := newSites(2)
	derivation, _ := newTestKeyring(0, files[0], directory).FindDerivation(nil)
	for b.Loop() {
		derivation.ComputeSecret()
	}
}

// Both directions of a pair use one secret, so the receiver's private key is enough to derive the key of each sender.
func TestKnownIssueSiteKeyDerivesTheSigningSecretOfAPeer(t *testing.T) {
	files, directory := newSites(3)
	deriveSecret := func(id, peer model.NodeID) pairSecret {
		secret, isUsable := newSecretTable(id, files[id][0], directory, nil).getSecret(peer)
		testutil.RequireEqual(t, "is usable", isUsable, true)
		return secret
	}
	testutil.RequireEqual(t, "site 0 derives the secret of sites 1 and 2", slices.Contains([]pairSecret{deriveSecret(0, 1), deriveSecret(0, 2)}, deriveSecret(1, 2)), false)
	testutil.ExpectFailure(t, "SE8", "site 0 derives the secret under which site 1 signs for it", deriveSecret(0, 1) == deriveSecret(1, 0), true, false)
}
