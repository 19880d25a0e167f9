package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// An empty data directory can belong to a new cluster or replace a lost one. A first-start token tells them apart: a
// file beside the key file, which `gridpact init` writes for each acceptor, and which the acceptor removes before its first vote.
// It holds the identity of its own inode, so a copy can be recognized.

// FirstStartToken is the path of one acceptor's token.
type FirstStartToken string

func getTokenDirectory(keyPath, clusterID string) string {
	return filepath.Join(filepath.Dir(keyPath), "first-start-"+url.PathEscape(clusterID))
}

func writeFirstStartTokens(keyPath string, config *Config) error {
	directory := getTokenDirectory(keyPath, config.ClusterID)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for _, id := range membership.GetCommittee(&config.Cluster) {
		path := filepath.Join(directory, strconv.Itoa(int(id)))
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			return err
		}
		if err := os.WriteFile(path, storage.ReadInodeIdentity(path), 0o600); err != nil {
			return err
		}
	}
	return storage.OSFS{}.SyncDirectory(directory)
}

// GetFirstStartToken returns the token of acceptor id, whether or not it exists.
func (c *Config) GetFirstStartToken(id model.NodeID) FirstStartToken {
	return FirstStartToken(filepath.Join(getTokenDirectory(c.KeyFile, c.ClusterID), strconv.Itoa(int(id))))
}

// ClassifyEmptyDisk returns the state of the acceptor's disk, which has no vote log. A token that cannot be removed proves nothing,
// and neither does a copy.
func (t FirstStartToken) ClassifyEmptyDisk() model.DiskState {
	if unix.Access(filepath.Dir(string(t)), unix.W_OK) != nil {
		return model.DiskEmpty
	}
	if _, err := os.Stat(string(t)); err != nil {
		return model.DiskLost
	}
	if t.IsCopied() {
		return model.DiskEmpty
	}
	return model.DiskUnused
}

// IsCopied reports whether the token is not the file that `gridpact init` created, and so can have been restored after its use.
func (t FirstStartToken) IsCopied() bool {
	contents, err := os.ReadFile(string(t))
	return err != nil || !bytes.Equal(contents, storage.ReadInodeIdentity(string(t)))
}

// RemoveFile durably removes the token, if it exists.
func (t FirstStartToken) RemoveFile() error {
	if err := os.Remove(string(t)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove the first-start token: %w", err)
	}
	return storage.OSFS{}.SyncDirectory(filepath.Dir(string(t)))
}
