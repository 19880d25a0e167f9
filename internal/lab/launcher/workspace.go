package launcher

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/sitekey"
	"github.com/mistral-grid/gridpact/internal/storage"
)

const (
	temporaryPattern = "gridpact-lab-*"
	// setupDirectoryName is the subdirectory that each launch writes anew, while it holds the lock.
	setupDirectoryName = "launcher-setup"
)

// workspace is the locked directory with the cluster file, the key and the controllers' data.
type workspace struct {
	directory   string
	isTemporary bool
	lock        io.Closer
	// files holds the initial cluster file, and each later one that adds controllers.
	files []clusterFile
}

type clusterFile struct {
	path string
	// loaded is the content of path, as a controller would load it.
	loaded *config.Config
}

func openWorkspace(files []*config.Config, placement *Placement) (opened *workspace, err error) {
	opened = &workspace{directory: placement.DataDirectory, isTemporary: placement.DataDirectory == ""}
	if opened.isTemporary {
		removeAbandonedWorkspaces()
		if opened.directory, err = os.MkdirTemp("", temporaryPattern); err != nil {
			return nil, err
		}
	} else if err := os.MkdirAll(opened.directory, 0o700); err != nil {
		return nil, InputError{fmt.Errorf("--data-dir: %w", err)}
	}
	if opened.lock, err = (storage.OSFS{}).LockDirectory(opened.directory); err != nil {
		return nil, InputError{fmt.Errorf("--data-dir=%s: %w", opened.directory, err)}
	}
	if err := opened.writeSetup(files, placement.KeyFile); err != nil {
		return nil, errors.Join(err, opened.close())
	}
	return opened, nil
}

func (w *workspace) writeSetup(files []*config.Config, keyFile string) (err error) {
	directory := filepath.Join(w.directory, setupDirectoryName)
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	var keys config.Keys
	if keyFile == "" {
		rand.Read(keys.Signing[:])
	} else if keys, err = config.LoadKeys(keyFile); err != nil {
		return InputError{fmt.Errorf("--key-file: %w", err)}
	}
	if err := w.writeClusterFiles(directory, files, deriveSiteKeys(keys.Signing, files)); err != nil {
		return err
	}
	if err := config.ReplaceKeys(filepath.Join(directory, config.KeyFileName), keys); err != nil {
		return err
	}
	// The target stays valid if the binary is replaced or deleted, and the link gives the processes their name.
	return os.Symlink("/proc/self/exe", w.getExecutablePath())
}

// deriveSiteKeys returns a key for each ID in files. The hosts of one run share only clusterKey, and must agree on them.
func deriveSiteKeys(clusterKey config.Key, files []*config.Config) (keys []sitekey.PrivateKey) {
	for _, file := range files {
		for id := len(keys); id < len(file.Controllers); id++ {
			keys = append(keys, sitekey.NewPrivateKey(sha256.Sum256(fmt.Append(clusterKey[:], id))))
		}
	}
	return keys
}

func (w *workspace) writeClusterFiles(directory string, files []*config.Config, siteKeys []sitekey.PrivateKey) (err error) {
	for index, file := range files {
		file.AssignSiteKeys(siteKeys)
		written := clusterFile{path: filepath.Join(directory, fmt.Sprintf("cluster-%d.yaml", index))}
		switch {
		case index == 0:
			written.path, err = config.WriteDirectoryWithKeys(directory, file, siteKeys)
		case len(file.Controllers) > len(w.files[len(w.files)-1].loaded.Controllers):
			content, formatError := config.FormatClusterFile(file)
			err = errors.Join(formatError, os.WriteFile(written.path, content, 0o600))
		default:
			continue
		}
		if err != nil {
			return err
		}
		if written.loaded, err = config.Load(written.path); err != nil {
			return err
		}
		w.files = append(w.files, written)
	}
	return nil
}

// findFile returns a controller's cluster file: the first that has it. Nobody updates the file after a change.
func (w *workspace) findFile(id model.NodeID) clusterFile {
	return w.files[slices.IndexFunc(w.files, func(file clusterFile) bool { return file.loaded.Cluster.IsMember(id) })]
}

func (w *workspace) getExecutablePath() string {
	return filepath.Join(w.directory, setupDirectoryName, "gridpact")
}

func (w *workspace) getDataDirectory(id model.NodeID) string {
	return filepath.Join(w.directory, "controller-"+strconv.Itoa(int(id)))
}

func (w *workspace) close() (err error) {
	if w.isTemporary {
		err = os.RemoveAll(w.directory)
	}
	return errors.Join(err, w.lock.Close())
}

// removeAbandonedWorkspaces removes the temporary data of launchers that ended by SIGKILL.
// A directory without the setup subdirectory is not a workspace, or is about to be locked.
func removeAbandonedWorkspaces() {
	setupPaths, _ := filepath.Glob(filepath.Join(os.TempDir(), temporaryPattern, setupDirectoryName))
	for _, setupPath := range setupPaths {
		directory := filepath.Dir(setupPath)
		if lock, err := (storage.OSFS{}).LockDirectory(directory); err == nil {
			// A failure leaves the directory to the next launch, and does not affect this one.
			_ = errors.Join(os.RemoveAll(directory), lock.Close())
		}
	}
}
