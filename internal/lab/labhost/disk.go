package labhost

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// slowFS adds syncDelay to each sync of a file, until ctx ends.
type slowFS struct {
	storage.FS
	ctx       context.Context
	syncDelay atomic.Int64
	// lastDelayEnd is when the last injected delay ended, or nil.
	lastDelayEnd atomic.Pointer[time.Time]
}

// slowFile keeps the descriptor accessible, for the event loop's raw reads and writes.
type slowFile struct {
	storage.File
	syscall.Conn
	fs *slowFS
}

func (fs *slowFS) OpenFile(path string, create bool) (storage.File, error) {
	file, err := fs.FS.OpenFile(path, create)
	if err != nil {
		return nil, err
	}
	return &slowFile{file, file.(syscall.Conn), fs}, nil
}

func (fs *slowFS) wasDelayedWithin(duration time.Duration) bool {
	end := fs.lastDelayEnd.Load()
	return end != nil && time.Since(*end) <= duration
}

func (f *slowFile) Sync() error {
	if delay := time.Duration(f.fs.syncDelay.Load()); delay > 0 {
		timeutil.SleepUnlessDone(f.fs.ctx, delay)
		f.fs.lastDelayEnd.Store(new(time.Now()))
	}
	return f.File.Sync()
}
