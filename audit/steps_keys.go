package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// revocationDelay is the documented time from a change until controllers refuse the keys that it has revoked.
const revocationDelay = 10 * time.Second

// runKeyCommand returns the standard output of gridpact key with action, for the site key of controller.
func (c *cluster) runKeyCommand(action string, controller int) ([]byte, error) {
	return c.runBinary("key", action, "--config", c.getConfigPath(), "--id", strconv.Itoa(controller))
}

// generateSiteKey returns the public key.
func (c *cluster) generateSiteKey(controller int) string {
	output, err := c.runKeyCommand("generate", controller)
	if err != nil {
		c.addError("%v", err)
	}
	return strings.TrimSpace(string(output))
}

// drawAcceptorAndOther returns two distinct controllers, of which the first is an acceptor.
func (i *injector) drawAcceptorAndOther() (acceptor, other int) {
	sites := i.drawOrdinaryControllers(2)
	// drawTargets records an error if it cannot read the roles.
	copy(sites, i.drawTargets("acceptor", 1, sites[1:]))
	return sites[0], sites[1]
}

// replaceSiteKeys replaces the keys of an acceptor and of a site with a hold. The acceptor then runs from its earlier files.
func (i *injector) replaceSiteKeys() {
	acceptor, holder := i.drawAcceptorAndOther()
	files := i.copySiteFiles(acceptor)
	defer i.holdDuringStages(holder)()
	replaced := i.replaceSiteKey(acceptor)
	i.replaceSiteKey(holder)
	sleepUntil(replaced.Received + revocationDelay + time.Second)
	i.killNodes([]int{acceptor})
	i.runRevokedSite(files)
	i.restartNodes([]int{acceptor}, useDisk(diskKept))
	time.Sleep(recoveryLimit)
}

// replaceSiteKey runs gridpact key replace, and records it as a change that must keep all Parameters.
func (i *injector) replaceSiteKey(controller int) Change {
	_, base := i.showConfiguration(controller)
	change := Change{
		Kind: changeRequired, BaseEpoch: base.Number, EpochNumber: base.Number + 1, Parameters: base.Parameters, Sent: getNow(),
	}
	if _, err := i.runKeyCommand("replace", controller); err != nil {
		change.Failure = err.Error()
	}
	change.Received = getNow()
	i.addChange(change)
	i.recordNewEpochs(controller)
	return change
}

// revokeSite removes an acceptor, which then runs from its files of before the removal.
func (i *injector) revokeSite() {
	removed, holder := i.drawAcceptorAndOther()
	files := i.copySiteFiles(removed)
	defer i.holdDuringStages(holder)()
	file, _ := i.showConfiguration(holder)
	change := i.changeConfiguration(i.beginRemoval(file, []int{removed}), holder)
	i.killNodes([]int{removed})
	sleepUntil(change.Received + revocationDelay + time.Second)
	i.runRevokedSite(files)
}

// siteFiles locates a copy of everything that one site needs to start.
type siteFiles struct {
	controller                         int
	configPath, keyPath, dataDirectory string
}

// copySiteFiles restarts controller, and copies its files meanwhile.
func (i *injector) copySiteFiles(controller int) siteFiles {
	file, _ := i.showConfiguration(controller)
	configPath := i.saveFile(file)
	files := siteFiles{controller, configPath, configPath + ".key", getBackupDirectory(i.getDataDirectory(controller))}
	key, err := os.ReadFile(filepath.Join(i.options.outputDirectory, "keys", fmt.Sprintf("%d.key", controller)))
	if err == nil {
		err = os.WriteFile(files.keyPath, key, 0o600)
	}
	if err != nil {
		i.addError("copy the key of controller %d: %v", controller, err)
	}
	i.backUpDisks([]int{controller})
	time.Sleep(stepInterval)
	return files
}

// runRevokedSite runs a process from files at its site's address, and then deletes the data directory. Its requests
// are recorded only as probes, so any effect of one also fails the validity check or a bound.
func (i *injector) runRevokedSite(files siteFiles) {
	defer os.RemoveAll(files.dataDirectory)
	ctx, cancel := context.WithTimeout(context.Background(), observationLength)
	defer cancel()
	command := i.createCommand(ctx, files.configPath, files.controller, files.dataDirectory, "--site-key", files.keyPath)
	if err := command.Start(); err != nil {
		i.addError("start controller %d with a revoked key: %v", files.controller, err)
		return
	}
	previous := i.getNode(files.controller)
	revoked := &node{url: previous.url, client: &http.Client{}, lifetime: ctx}
	var probes []Probe
	for ; ctx.Err() == nil; time.Sleep(slotLength) {
		body := fmt.Sprintf(`{"setpoint_kw": %d, "slot_count": 8}`, i.createSetpoint(99))
		probes = slices.Concat(probes,
			revoked.probeRefusal(http.MethodGet, "/healthz", ""), revoked.probeRefusal(http.MethodPut, "/v1/proposal", body),
			revoked.probeRefusal(http.MethodPut, "/v1/order", body), revoked.probeRefusal(http.MethodPost, "/v1/release", ""))
	}
	if err := command.Wait(); len(probes) == 0 {
		i.addError("controller %d answered no request with a revoked key, and ended with: %v", files.controller, err)
	}
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	previous.Revocations = probes
}

// probeRefusal returns one probe that expects a status other than 200, or none if the process does not answer.
func (n *node) probeRefusal(method, path, body string) []Probe {
	sent := getNow()
	statusCode, _, err := n.fetchReply(method, path, body, time.Second)
	if err != nil {
		return nil
	}
	actual := fmt.Sprint("success=", statusCode == http.StatusOK)
	return []Probe{{Sent: sent, Request: method + " " + path + " with a revoked key", Expected: "success=false", Actual: actual}}
}
