// Package sitekey gives each site an X25519 key pair, and each pair of sites its own datagram key.
//
// The key of a pair is HKDF-SHA-256 of their X25519 secret and public keys, with the cluster key as the salt. If
// either site has no public key in the configuration, that secret is zero, and only the cluster key protects the pair.
package sitekey

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxFileKeyCount allows for the key in force and its replacement.
const maxFileKeyCount = 2

const lineagePrefix = "lineage: "

// PublicKey is an X25519 public key. The zero value is "no key".
type PublicKey [32]byte

// ParsePublicKey is the inverse of String. It never quotes text in an error, because that can be a misplaced secret.
func ParsePublicKey(text string) (key PublicKey, err error) {
	if text == "" {
		return key, nil
	}
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(key) || PublicKey(decoded).IsZero() {
		return key, errors.New("expected the 64 hexadecimal digits that `gridpact key generate` prints")
	}
	return PublicKey(decoded), nil
}

// IsZero reports whether k is "no key".
func (k PublicKey) IsZero() bool { return k == PublicKey{} }

// String returns 64 hexadecimal digits, or "" for the zero value.
func (k PublicKey) String() string {
	if k.IsZero() {
		return ""
	}
	return hex.EncodeToString(k[:])
}

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) (err error) {
	*k, err = ParsePublicKey(string(text))
	return err
}

// PrivateKey is an X25519 private key. The zero value is "no key".
type PrivateKey struct {
	Public PublicKey
	secret *ecdh.PrivateKey
	// lineage is empty unless the key has replaced another.
	lineage lineage
}

// NewPrivateKey returns the key whose scalar is seed.
func NewPrivateKey(seed [32]byte) PrivateKey {
	secret, err := ecdh.X25519().NewPrivateKey(seed[:])
	if err != nil {
		panic(fmt.Sprintf("sitekey: X25519 refuses a scalar of 32 bytes: %v", err))
	}
	return PrivateKey{Public: PublicKey(secret.PublicKey().Bytes()), secret: secret}
}

// GeneratePrivateKey returns a random key.
func GeneratePrivateKey() PrivateKey {
	var seed [32]byte
	rand.Read(seed[:])
	return NewPrivateKey(seed)
}

// File is the content of a site's key file: its key and, during a replacement, the next one.
// On disk, each is a PEM block in PKCS #8 form, as `openssl genpkey -algorithm X25519` writes it.
// A line with its lineage can follow, which other readers of PEM ignore.
type File []PrivateKey

// ParseFile never quotes content in an error.
func ParseFile(content []byte) (keys File, err error) {
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
		secret, isX25519 := parsed.(*ecdh.PrivateKey)
		if err != nil || !isX25519 {
			return nil, fmt.Errorf("PEM block %d is no unencrypted X25519 private key", len(keys)+1)
		}
		public := PublicKey(secret.PublicKey().Bytes())
		keys = append(keys, PrivateKey{public, secret, findLineage(content, public)})
	}
	if len(keys) == 0 || len(keys) > maxFileKeyCount {
		return nil, fmt.Errorf("it has %d PEM blocks, expected 1 to %d private keys", len(keys), maxFileKeyCount)
	}
	return keys, nil
}

// findLineage returns the lineage of key in the content of a key file, or "" if that has no readable one.
func findLineage(content []byte, key PublicKey) lineage {
	for line := range strings.Lines(string(content)) {
		text, hasPrefix := strings.CutPrefix(strings.TrimSpace(line), lineagePrefix)
		decoded, err := hex.DecodeString(text)
		if hasPrefix && err == nil && lineage(decoded).isWellFormed() && bytes.HasSuffix(decoded, key[:]) {
			return lineage(decoded)
		}
	}
	return ""
}

// FormatPEM is the inverse of ParseFile.
func (f File) FormatPEM() (content []byte) {
	for _, key := range f {
		encoded, err := x509.MarshalPKCS8PrivateKey(key.secret)
		if err != nil {
			panic(fmt.Sprintf("sitekey: cannot encode the private key of public key %s: %v", key.Public, err))
		}
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})...)
		if key.lineage != "" {
			content = fmt.Appendf(content, "%s%x\n", lineagePrefix, string(key.lineage))
		}
	}
	return content
}

// ListPublicKeys returns the public key of each private key.
func (f File) ListPublicKeys() (keys []PublicKey) {
	for _, key := range f {
		keys = append(keys, key.Public)
	}
	return keys
}

// CanActAs reports whether the file has the private key of public. The zero key needs none.
func (f File) CanActAs(public PublicKey) bool {
	return public.IsZero() || slices.Contains(f.ListPublicKeys(), public)
}

// selectKey returns the private key of public. If the file lacks it, the likely cause is a configuration
// from before a replacement, as on an empty disk. The peers then expect the file's newest key.
func (f File) selectKey(public PublicKey) PrivateKey {
	if public.IsZero() || len(f) == 0 {
		return PrivateKey{}
	}
	if index := slices.Index(f.ListPublicKeys(), public); index >= 0 {
		return f[index]
	}
	return f[len(f)-1]
}
