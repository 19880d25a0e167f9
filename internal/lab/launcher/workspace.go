package launcher

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
)

const (
	temporaryPattern = "gridpact-lab-*"
	// setupDirectoryName is the subdirectory that each launch writes anew, while it holds the lock.
	setupDirectoryName = "launcher-setup"
)

// workspace is the locked directory with the cluster file, the key and the controllers' data.
type workspace struct {
	directory, clusterPath string
	isTemporary            bool
	lock                   io.Closer
	// loadedConfig is the content of clusterPath, as a controller would load it.
	loadedConfig *config.Config
}

func openWorkspace(clusterConfig *config.Config, placement *Placement) (opened *workspace, err error) {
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
	if err := opened.writeSetup(clusterConfig, placement.KeyFile); err != nil {
		return nil, errors.Join(err, opened.close())
	}
	return opened, nil
}

func (w *workspace) writeSetup(clusterConfig *config.Config, keyFile string) (err error) {
	directory := filepath.Join(w.directory, setupDirectoryName)
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	if w.clusterPath, err = config.WriteDirectory(directory, clusterConfig); err != nil {
		return err
	}
	if w.loadedConfig, err = config.Load(w.clusterPath); err != nil {
		return err
	}
	if keyFile != "" {
		keys, err := config.LoadKeys(keyFile)
		if err != nil {
			return InputError{fmt.Errorf("--key-file: %w", err)}
		}
		if err := config.ReplaceKeys(filepath.Join(directory, config.KeyFileName), keys); err != nil {
			return err
		}
	}
	// The target stays valid if the binary is replaced or deleted, and the link gives the processes their name.
	return os.Symlink("/proc/self/exe", w.getExecutablePath())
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
