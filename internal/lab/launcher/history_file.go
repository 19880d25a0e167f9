package launcher

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// historyFile is written under a temporary name until publishFile, so that the history it replaces survives a failure.
type historyFile struct {
	path   string
	file   *os.File
	writer *history.Writer
}

func createHistoryFile(path string, header *history.Header) (*historyFile, error) {
	file, err := os.Create(path + ".new")
	if err != nil {
		return nil, err
	}
	created := &historyFile{path: path, file: file}
	if created.writer, err = history.NewWriter(file, header); err != nil {
		return nil, errors.Join(err, created.discardFile())
	}
	return created, nil
}

func (h *historyFile) syncFile() error { return errors.Join(h.writer.Flush(), h.file.Sync()) }

// publishFile durably gives the file its name. Writing can continue.
func (h *historyFile) publishFile() error {
	if err := h.syncFile(); err != nil {
		return err
	}
	if err := os.Rename(h.file.Name(), h.path); err != nil {
		return err
	}
	return storage.OSFS{}.SyncDirectory(filepath.Dir(h.path))
}

// discardFile removes a file that has not been published.
func (h *historyFile) discardFile() error {
	return errors.Join(h.file.Close(), os.Remove(h.file.Name()))
}

func (h *historyFile) close(resources history.Resources) error {
	return errors.Join(h.writer.Close(resources), h.file.Sync(), h.file.Close())
}
