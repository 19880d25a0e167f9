package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/sitekey"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// SiteKeyDirectoryName is the directory beside the cluster file that holds private keys.
const SiteKeyDirectoryName = "keys"

// GetSiteKeyPath returns the default path of the private key of controller id.
func GetSiteKeyPath(clusterFilePath string, id model.NodeID) string {
	return filepath.Join(filepath.Dir(clusterFilePath), SiteKeyDirectoryName, fmt.Sprint(id, ".key"))
}

// LoadSiteKeys reads a site's key file. It refuses one to which other users have access.
func LoadSiteKeys(path string) (sitekey.File, error) { return new(SiteKeyLoader).LoadFile(path) }

// SiteKeyLoader parses a key file only if its content has changed, because that takes a scalar multiplication.
// The zero value is ready. It is not safe for concurrent use.
type SiteKeyLoader struct {
	content []byte
	keys    sitekey.File
}

// LoadFile is LoadSiteKeys. The caller must not modify the result.
func (l *SiteKeyLoader) LoadFile(path string) (sitekey.File, error) {
	content, err := ReadPrivateFile(path)
	if err != nil {
		return nil, err
	}
	if l.keys == nil || !bytes.Equal(content, l.content) {
		if l.keys, err = sitekey.ParseFile(content); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		l.content = content
	}
	return l.keys, nil
}

// CreateSiteKey writes a fresh key to path, which must not exist. It gets the owner of the
// file clusterKeyPath, if that exists, so that a service account can read a key that root has created.
func CreateSiteKey(path, clusterKeyPath string) (sitekey.File, error) {
	keys, directory := sitekey.File{sitekey.GeneratePrivateKey()}, filepath.Dir(path)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	err := createFile(path, keys.FormatPEM(), 0o600)
	if status := new(unix.Stat_t); err == nil && unix.Stat(clusterKeyPath, status) == nil {
		err = os.Chown(path, int(status.Uid), -1)
	}
	return keys, errors.Join(err, storage.OSFS{}.SyncDirectory(directory))
}

// ReplaceSiteKeys atomically replaces an existing key file of a site.
func ReplaceSiteKeys(path string, keys sitekey.File) error {
	return replacePrivateFile(path, keys.FormatPEM())
}

// AssignSiteKeys sets each controller's public key from keys, which is indexed by ID.
func (c *Config) AssignSiteKeys(keys []sitekey.PrivateKey) {
	for id := range c.Controllers {
		c.Controllers[id].PublicKey = keys[id].Public
	}
}

// writeSiteKeys creates the key directory, which must not exist. It syncs once, because there can be 10,000 files.
func writeSiteKeys(clusterFilePath string, keys []sitekey.PrivateKey) error {
	directoryPath := filepath.Dir(GetSiteKeyPath(clusterFilePath, 0))
	if err := os.Mkdir(directoryPath, 0o755); err != nil {
		return err
	}
	for id, key := range keys {
		path := GetSiteKeyPath(clusterFilePath, model.NodeID(id))
		if err := os.WriteFile(path, sitekey.File{key}.FormatPEM(), 0o600); err != nil {
			return errors.Join(err, os.RemoveAll(directoryPath))
		}
	}
	return storage.SyncFileSystem(directoryPath)
}

// ListMembersWithoutKey returns the members that only the cluster key authenticates.
func (c *Config) ListMembersWithoutKey() (ids []model.NodeID) {
	for id := range model.NodeID(len(c.Controllers)) {
		if c.Controllers[id].PublicKey.IsZero() && c.Cluster.IsMember(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// BuildKeyDirectory returns the public keys, including those of removed controllers.
func (c *Config) BuildKeyDirectory() sitekey.Directory {
	keys := make([]sitekey.PublicKey, len(c.Controllers))
	for id := range keys {
		keys[id] = c.Controllers[id].PublicKey
	}
	return sitekey.Directory{Keys: keys, IsComplete: len(c.ListMembersWithoutKey()) == 0}
}

// AddMissingKeys returns a copy of c with the public keys that next has for ownID, and for the members without one.
// Whoever can use such a key can already act as that member under c.
func (c *Config) AddMissingKeys(next *Config, ownID model.NodeID) *Config {
	merged := *c
	merged.Controllers = slices.Clone(c.Controllers)
	for _, id := range append(c.ListMembersWithoutKey(), ownID) {
		merged.Controllers[id].PublicKey = next.getPublicKey(id)
	}
	return &merged
}

// validatePublicKeys also covers removed controllers, so that no member gets a revoked key.
func validatePublicKeys(controllers []Controller, formatLocation func(id model.NodeID) string) error {
	idsByKey := make(map[sitekey.PublicKey]model.NodeID, len(controllers))
	for id := range model.NodeID(len(controllers)) {
		key := controllers[id].PublicKey
		if earlier, found := idsByKey[key]; found && !key.IsZero() {
			return fmt.Errorf("%s: public_key duplicates %s, expected a new key for each id",
				formatLocation(id), formatLocation(earlier))
		}
		idsByKey[key] = id
	}
	return nil
}

// inheritPublicKeys keeps each key of current that c omits, so that no edit takes a key away.
// It refuses an invalid new key, and a new site without a key if a removed site, which has the cluster key, could then act as it.
func (c *Config) inheritPublicKeys(current *Config) error {
	for id, controller := range current.Controllers {
		if c.Controllers[id].PublicKey.IsZero() {
			c.Controllers[id].PublicKey = controller.PublicKey
		}
	}
	for _, id := range c.Cluster.ListMembers() {
		if key := c.Controllers[id].PublicKey; key != current.getPublicKey(id) && !key.IsValid() {
			return fmt.Errorf("controller %q has a public_key that no private key can have, expected the output of `gridpact key generate`", c.Controllers[id].Name)
		}
	}
	unkeyed := c.ListMembersWithoutKey()
	if len(unkeyed) > 0 && len(c.Cluster.Removed) > 0 && len(current.ListMembersWithoutKey()) == 0 {
		return fmt.Errorf("new controller %q has no public_key, so a removed site could act as it: "+
			"run `gridpact key generate --id %d` at the site, and add the key that it prints",
			c.Controllers[unkeyed[0]].Name, unkeyed[0])
	}
	return nil
}

// encodePublicKeys concatenates the keys by ID. It returns nil if no controller has one.
func encodePublicKeys(controllers []Controller) (encoded []byte) {
	if !slices.ContainsFunc(controllers, func(controller Controller) bool { return !controller.PublicKey.IsZero() }) {
		return nil
	}
	encoded = make([]byte, 0, len(controllers)*len(sitekey.PublicKey{}))
	for _, controller := range controllers {
		encoded = append(encoded, controller.PublicKey[:]...)
	}
	return encoded
}

func decodePublicKeys(encoded []byte, controllers []Controller) error {
	const keyBytes = len(sitekey.PublicKey{})
	if expected := keyBytes * len(controllers); len(encoded) != 0 && len(encoded) != expected {
		return fmt.Errorf("the attachment has %d bytes of public keys, expected 0 or %d", len(encoded), expected)
	}
	for id := range len(encoded) / keyBytes {
		controllers[id].PublicKey = sitekey.PublicKey(encoded[id*keyBytes:])
	}
	return nil
}
