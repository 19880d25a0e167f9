package main

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"time"
)

// keyLoadTimeout is twice the documented interval at which a controller reads the key file.
const keyLoadTimeout = 4 * time.Second

// rotateKey follows docs/deployment.md. It records no fault, so the checks of fault-free slots apply throughout.
func (i *injector) rotateKey() {
	for _, action := range []string{"add", "activate", "retire"} {
		waiting, loadCounts := i.listControllers(), map[int]int{}
		for _, controller := range waiting {
			loadCounts[controller] = i.countKeyLoads(controller)
		}
		if output, err := exec.Command(i.options.binary, "key", action, "--config", i.getConfigPath()).CombinedOutput(); err != nil {
			i.addError("gridpact key %s: %v: %s", action, err, output)
			return
		}
		for deadline := getNow() + keyLoadTimeout; len(waiting) > 0; time.Sleep(slotLength) {
			isOverdue := getNow() > deadline
			waiting = slices.DeleteFunc(waiting, func(controller int) bool { return i.countKeyLoads(controller) > loadCounts[controller] })
			if isOverdue && len(waiting) > 0 {
				i.addError("%d controllers have not loaded the keys %v after gridpact key %s, such as %d", len(waiting), keyLoadTimeout, action, waiting[0])
				return
			}
		}
	}
}

// countKeyLoads returns 0 for an unreadable log, which rotateKey then reports as a timeout.
func (c *cluster) countKeyLoads(controller int) int {
	content, _ := os.ReadFile(c.getLogPath(controller))
	return bytes.Count(content, []byte("loaded keys"))
}
