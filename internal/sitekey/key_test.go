package sitekey

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The vector is from RFC 7748, section 6.1.
func TestPublicKeyMatchesTheStandardVector(t *testing.T) {
	seed, err := hex.DecodeString("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a")
	testutil.RequireNoError(t, err)
	const expected = "8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a"
	testutil.RequireEqual(t, "public key", NewPrivateKey([32]byte(seed)).Public.String(), expected)
}

func TestParseFile(t *testing.T) {
	file := File{NewPrivateKey([32]byte{8}), NewPrivateKey([32]byte{16})}
	content := file.FormatPEM()
	parsed, err := ParseFile(bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n")))
	if err != nil || !slices.Equal(parsed.ListPublicKeys(), file.ListPublicKeys()) {
		t.Fatalf("keys=%v error=%v, expected %v", parsed.ListPublicKeys(), err, file.ListPublicKeys())
	}
	for name, invalid := range map[string][]byte{
		"empty": nil, "truncated": content[:60], "four keys": bytes.Repeat(content, 2),
		"Ed25519": bytes.ReplaceAll(content, []byte("K2Vu"), []byte("K2Vw")),
	} {
		if _, err := ParseFile(invalid); err == nil {
			t.Errorf("%s: no error, expected one", name)
		}
	}
}

func FuzzKeys(f *testing.F) {
	key := NewPrivateKey([32]byte{8})
	f.Add(File{key}.FormatPEM())
	f.Add([]byte(key.Public.String()))
	f.Fuzz(func(t *testing.T, content []byte) {
		if file, err := ParseFile(content); err == nil {
			if reparsed, _ := ParseFile(file.FormatPEM()); !slices.Equal(reparsed.ListPublicKeys(), file.ListPublicKeys()) {
				t.Fatalf("keys=%v after a round trip, expected %v", reparsed.ListPublicKeys(), file.ListPublicKeys())
			}
		}
		if public, err := ParsePublicKey(string(content)); err == nil && !bytes.EqualFold([]byte(public.String()), content) {
			t.Fatalf("public key=%s, expected %s", public, content)
		}
	})
}

func TestKeyFileCanBeginWithAByteOrderMark(t *testing.T) {
	written := File{GeneratePrivateKey()}
	keys, err := ParseFile(append([]byte("\ufeff"), written.FormatPEM()...))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "public keys", keys.ListPublicKeys(), written.ListPublicKeys())
}

func TestFileProvesOnlyTheOrderOfItsReplacements(t *testing.T) {
	first := GeneratePrivateKey()
	second := first.GenerateSuccessor()
	file := File{second.GenerateSuccessor()}
	testutil.RequireEqual(t, "first to second", file.ProvesSuccession(first.Public, second.Public), true)
	testutil.RequireEqual(t, "second to first", file.ProvesSuccession(second.Public, first.Public), false)
	testutil.RequireEqual(t, "without a proof", File{first}.ProvesSuccession(first.Public, first.Public), false)
}
