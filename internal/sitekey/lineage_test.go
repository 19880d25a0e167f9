package sitekey

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

// replaceRepeatedly returns the key file after count replacements, each of which is stored and read again.
func replaceRepeatedly(t testing.TB, file File, count int) File {
	for range count {
		var err error
		file, err = ParseFile(File{file[0].GenerateSuccessor()}.FormatPEM())
		testutil.RequireNoError(t, err)
	}
	return file
}

func acceptProof(receiver *Keyring, proof []byte) bool {
	_, _, isAccepted := receiver.AcceptProof(proof)
	return isAccepted
}

func TestProofReplacesTheKeyOfARestoredConfiguration(t *testing.T) {
	for count := 1; count <= maxLinkCount+1; count++ {
		files, directory := newSites(2)
		site, peer := newTestKeyring(1, replaceRepeatedly(t, files[1], count), directory), newTestKeyring(0, files[0], directory)
		testutil.RequireEqual(t, "new key before the proof", isAccepted(site, peer), false)
		expected := count <= maxLinkCount
		testutil.RequireEqual(t, "proof", acceptProof(peer, site.BuildProof()), expected)
		peer.SetSiteKeys(files[0], directory)
		testutil.RequireEqual(t, "new key", isAccepted(site, peer) && isAccepted(peer, site), expected)
		testutil.RequireEqual(t, "old key", isAccepted(newTestKeyring(1, files[1], directory), peer), !expected)
	}
}

func TestOnlyTheAcceptedKeyCanNameASuccessor(t *testing.T) {
	files, before := newSites(3)
	replaced := replaceRepeatedly(t, files[1], 1)
	proof := newTestKeyring(1, replaced, before).BuildProof()
	forkProof := newTestKeyring(1, replaceRepeatedly(t, files[1], 1), before).BuildProof()
	after := replaceKey(before, 1, replaced[0].Public)
	testutil.RequireEqual(t, "proof size with the key in force", len(newTestKeyring(1, replaced, after).BuildProof()), 0)
	testutil.RequireEqual(t, "fork after the change", acceptProof(newTestKeyring(0, files[0], after), forkProof), false)

	// Site 2 has the cluster key, and signs in place of site 1.
	impostor := PrivateKey{Public: before.Keys[1], secret: files[2][0].secret}.GenerateSuccessor()
	peer := newTestKeyring(0, files[0], before)
	testutil.RequireEqual(t, "other signer", acceptProof(peer, newTestKeyring(1, File{impostor}, before).BuildProof()), false)
	for index := range proof {
		corrupt := slices.Clone(proof)
		corrupt[index]++
		testutil.RequireEqual(t, "corrupt proof", acceptProof(peer, corrupt), false)
	}
	testutil.RequireEqual(t, "proof", acceptProof(peer, proof), true)
	testutil.RequireEqual(t, "fork after the proof", acceptProof(peer, forkProof), false)
	peer.SetSiteKeys(files[0], replaceKey(before, 1, GeneratePrivateKey().Public))
	testutil.RequireEqual(t, "proven key after another change", isAccepted(newTestKeyring(1, replaced, before), peer), false)
}

func FuzzProof(f *testing.F) {
	files, directory := newSites(2)
	replaced := replaceRepeatedly(f, files[1], 2)
	f.Add(newTestKeyring(1, replaced, directory).BuildProof())
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if _, key, isAccepted := newTestKeyring(0, files[0], directory).AcceptProof(datagram); isAccepted && key != replaced[0].Public {
			t.Fatalf("accepted key=%s, expected %s", key, replaced[0].Public)
		}
	})
}

func TestWeakKeysNeitherSignNorSucceed(t *testing.T) {
	key, lowOrder := GeneratePrivateKey(), PublicKey{1}
	unreduced := key.Public
	unreduced[31] |= 0x80
	// The identity and the scalar 0 are a signature of a quarter of all messages under lowOrder.
	forged := make([]byte, 64)
	forged[0] = 1
	for range 100 {
		next := GeneratePrivateKey().Public
		testutil.RequireEqual(t, "valid signer", key.Public.verifySuccessor(next, key.signSuccessor(next)), true)
		testutil.RequireEqual(t, "unreduced signer", unreduced.verifySuccessor(next, key.signSuccessor(next)), false)
		testutil.RequireEqual(t, "signer of low order", lowOrder.verifySuccessor(next, forged), false)
	}
	testutil.RequireEqual(t, "successor of low order", key.Public.verifySuccessor(lowOrder, key.signSuccessor(lowOrder)), false)
}
