package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/securitylog"
)

func (n *Node) setKeys(keys config.Keys) {
	n.keys = keys
	n.keyring.SetClusterKeys(keys.Signing[:], keys.ListOtherKeys()...)
}

// Reload asks the running controller to read its key file and the kernel's settings now, and to log the result. It does not wait.
func (n *Node) Reload() { sendSignal(n.reloadRequested) }

// runReloads applies changes of the key file. An unusable file leaves the keys as they are, and is logged once.
func (n *Node) runReloads(ctx context.Context) {
	n.readNeighborTable()
	var loggedError string
	for {
		isRequested := false
		select {
		case <-ctx.Done():
			return
		case <-time.After(getPeriodicDelay(n.options.ID, config.KeyReloadInterval)):
		case <-n.reloadRequested:
			isRequested, loggedError = true, ""
			n.readNeighborTable()
		}
		n.readLeapSecond()
		n.deriveSecrets()
		keys, err := config.LoadKeys(n.options.Config.KeyFile)
		if err == nil {
			err = n.checkSameRewind(keys)
		}
		err = errors.Join(err, n.reloadSiteKeys())
		n.mutex.Lock()
		n.siteKeys.reloadError = err
		n.mutex.Unlock()
		if err != nil {
			if err.Error() != loggedError {
				loggedError = err.Error()
				n.logger.Error("cannot reload the key file; keeping the loaded keys", "error", err)
			}
			continue
		}
		n.mutex.Lock()
		if keys != n.keys || loggedError != "" || isRequested {
			n.setKeys(keys)
			securitylog.NewLogger(n.logger, securitylog.Configuration).Info("loaded keys", "fingerprints", keys.String())
		}
		n.mutex.Unlock()
		loggedError = ""
	}
}

// reloadSiteKeys applies a change of the site's key file.
func (n *Node) reloadSiteKeys() error {
	n.mutex.Lock()
	loaded := n.siteKeys.file.ListPublicKeys()
	n.mutex.Unlock()
	file, err := n.loadSiteKeys(len(loaded) > 0)
	if err != nil || slices.Equal(file.ListPublicKeys(), loaded) {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	inForce := n.epochs.current.Content.Controllers[n.options.ID].PublicKey
	if n.siteKeys.isLive && !file.CanActAs(inForce) {
		return fmt.Errorf("%s lacks the private key of public_key=%s, which is in force", n.options.SiteKeyFile, inForce)
	}
	n.setSiteKeys(file)
	securitylog.NewLogger(n.logger, securitylog.Configuration).Info("loaded site keys", "public_keys", fmt.Sprint(file.ListPublicKeys()))
	return nil
}

// checkSameRewind refuses the key of a rewound cluster, with which this process would send its future horizon and slots.
func (n *Node) checkSameRewind(keys config.Keys) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if slot := keys.GetRewindSlot(); slot != n.keys.GetRewindSlot() {
		return fmt.Errorf("it names the rewind from slot %d, expected %d; stop this controller and run `gridpact rewind apply`", slot, n.keys.GetRewindSlot())
	}
	return nil
}
