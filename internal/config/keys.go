package config

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"
)

// KeyReloadInterval is how often a running controller reads its key file.
const KeyReloadInterval = 2 * time.Second

// A key file is text: the header line, then "signing HEX", then at most one of
// "next HEX" and "previous HEX", then "rewind SLOT" for each rewind. It is not YAML, because YAML errors quote the input.
const keyFileHeader = "gridpact-keys 1"

// Key is a 256-bit secret. The zero value is "no key".
type Key [32]byte

func generateKey() (key Key) {
	rand.Read(key[:])
	return key
}

// String returns a fingerprint that identifies the key without disclosing it, or "none".
func (k Key) String() string {
	if k == (Key{}) {
		return "none"
	}
	digest := sha256.Sum256(append([]byte("gridpact key fingerprint "), k[:]...))
	return hex.EncodeToString(digest[:4])
}

// Keys is the content of a key file. A controller signs with Signing and accepts all keys.
type Keys struct {
	Signing, Next, Previous Key
	rewinds                 rewindList
}

// String lists the fingerprints.
func (k Keys) String() string {
	return fmt.Sprintf("signing=%s next=%s previous=%s", k.Signing, k.Next, k.Previous)
}

// ListOtherKeys returns the keys that are accepted besides Signing.
func (k Keys) ListOtherKeys() (keys [][]byte) {
	for _, key := range []Key{k.Next, k.Previous} {
		if key != (Key{}) {
			keys = append(keys, key[:])
		}
	}
	return keys
}

// AddNext is rotation step 1: controllers accept a fresh key.
func (k Keys) AddNext() (Keys, error) {
	if len(k.ListOtherKeys()) > 0 {
		return k, fmt.Errorf("a rotation is in progress (%s): finish it with key activate and key retire", k)
	}
	return Keys{Signing: k.Signing, Next: generateKey(), rewinds: k.rewinds}, nil
}

// ActivateNext is rotation step 2: controllers sign with the fresh key and still accept the old one.
func (k Keys) ActivateNext() (Keys, error) {
	if k.Next == (Key{}) {
		return k, errors.New("there is no next key: run key add first")
	}
	return Keys{Signing: k.Next, Previous: k.Signing, rewinds: k.rewinds}, nil
}

// RetirePrevious is rotation step 3: controllers refuse the old key.
func (k Keys) RetirePrevious() (Keys, error) {
	if k.Previous == (Key{}) {
		return k, errors.New("there is no previous key: run key add and key activate first")
	}
	return Keys{Signing: k.Signing, rewinds: k.rewinds}, nil
}

func (k Keys) formatFile() []byte {
	content := fmt.Appendf(nil, "%s\nsigning %x\n", keyFileHeader, k.Signing[:])
	if k.Next != (Key{}) {
		content = fmt.Appendf(content, "next %x\n", k.Next[:])
	}
	if k.Previous != (Key{}) {
		content = fmt.Appendf(content, "previous %x\n", k.Previous[:])
	}
	for _, slot := range k.ListRewindSlots() {
		content = fmt.Appendf(content, "rewind %d\n", slot)
	}
	return content
}

// parseKeys never quotes content in an error.
func parseKeys(content []byte) (Keys, error) {
	lines := strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n")
	if strings.TrimSpace(lines[0]) != keyFileHeader {
		return Keys{}, fmt.Errorf("line 1: expected %q", keyFileHeader)
	}
	var keys Keys
	keysByRole := map[string]*Key{"signing": &keys.Signing, "next": &keys.Next, "previous": &keys.Previous}
	for index, line := range lines[1:] {
		role, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		if role == "" {
			continue
		}
		if role == "rewind" {
			if err := keys.rewinds.parseSlot(digits); err != nil {
				return Keys{}, fmt.Errorf("line %d: %w", index+2, err)
			}
			continue
		}
		key := keysByRole[role]
		secret, err := hex.DecodeString(digits)
		if key == nil || err != nil || len(secret) != len(key) || Key(secret) == (Key{}) {
			return Keys{}, fmt.Errorf("line %d: expected signing, next or previous, each at most once, and a non-zero key of 64 hexadecimal digits", index+2)
		}
		*key = Key(secret)
		delete(keysByRole, role)
	}
	if keys.Signing == (Key{}) || len(keys.ListOtherKeys()) > 1 {
		return Keys{}, errors.New("expected a signing key, and at most one next or previous key")
	}
	return keys, nil
}

// LoadKeys reads a key file. It refuses one to which other users have access.
func LoadKeys(path string) (Keys, error) {
	content, err := ReadPrivateFile(path)
	if err != nil {
		return Keys{}, err
	}
	keys, err := parseKeys(content)
	if err != nil {
		return Keys{}, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

// ReplaceKeys atomically replaces an existing key file.
func ReplaceKeys(path string, keys Keys) error { return replacePrivateFile(path, keys.formatFile()) }
