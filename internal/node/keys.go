package node

import (
	"context"
	"log/slog"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

func (n *Node) setKeys(keys config.Keys) {
	n.keys = keys
	n.keyring.SetKeys(keys.Signing[:], keys.ListOtherKeys()...)
}

// runKeyReloads applies changes of the key file. An unusable file leaves the keys as they are, and is logged once.
func (n *Node) runKeyReloads(ctx context.Context) {
	var loggedError string
	for timeutil.SleepUnlessDone(ctx, config.KeyReloadInterval) {
		keys, err := config.LoadKeys(n.options.Config.KeyFile)
		if err != nil {
			if err.Error() != loggedError {
				loggedError = err.Error()
				n.log.addEntry(slog.LevelError, "cannot reload the key file; keeping the loaded keys", "error", err)
			}
			continue
		}
		n.mutex.Lock()
		if keys != n.keys || loggedError != "" {
			n.setKeys(keys)
			n.log.addEntry(slog.LevelInfo, "loaded keys", "fingerprints", keys.String())
		}
		n.mutex.Unlock()
		loggedError = ""
	}
}
