package node_test

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/node"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// syncHookFS calls hook, once it is set, instead of each file sync.
type syncHookFS struct {
	storage.OSFS
	hook atomic.Pointer[func() error]
}

type syncHookFile struct {
	storage.File
	fs *syncHookFS
}

func (fs *syncHookFS) OpenFile(path string, create bool) (storage.File, error) {
	file, err := fs.OSFS.OpenFile(path, create)
	if err != nil {
		return nil, err
	}
	return syncHookFile{file, fs}, nil
}

func (f syncHookFile) Sync() error {
	if hook := f.fs.hook.Load(); hook != nil {
		return (*hook)()
	}
	return f.File.Sync()
}

func TestControllerKeepsLearningAfterSyncsFailOrStall(t *testing.T) {
	for expectedProblem, hook := range map[string]func(context.Context) error{
		syscall.EIO.Error(): func(context.Context) error { return syscall.EIO },
		"sync":              func(ctx context.Context) error { <-ctx.Done(); return nil },
	} {
		t.Run(expectedProblem, func(t *testing.T) {
			cluster := newTestCluster(t, 3, 1)
			cluster.startController(0, nil)
			cluster.startController(1, nil)
			var fs syncHookFS
			controller, err := node.Open(node.Options{
				Config: cluster.config, ID: 2, DataDirectory: cluster.getPath("data", 2), FS: &fs, Hub: api.NewHub(), Logger: slog.New(slog.DiscardHandler),
			})
			testutil.RequireNoError(t, err)
			var running sync.WaitGroup
			running.Go(func() { _ = controller.Run(t.Context()) })
			t.Cleanup(func() {
				running.Wait()
				controller.Close()
			})
			testutil.WaitUntil(t, conditionTimeout, "controller 2 is live and votes", func() bool {
				status, _ := controller.GetStatus(t.Context())
				return status.Live && status.VotingProblem == ""
			})

			fs.hook.Store(new(func() error { return hook(t.Context()) }))
			testutil.WaitUntil(t, conditionTimeout, "the status names the disk problem", func() bool {
				status, _ := controller.GetStatus(t.Context())
				return strings.Contains(status.VotingProblem, expectedProblem)
			})
			slot := getCurrentSlot() + 2
			testutil.WaitUntil(t, conditionTimeout, "controller 2 learns a later decision", func() bool {
				_, found, _ := controller.GetRecord(t.Context(), slot)
				return found
			})
		})
	}
}
