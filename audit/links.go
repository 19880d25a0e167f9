package main

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"time"
)

// listSlowLinks returns the links of --mixed-links: the last 4% of the controllers, half narrow and half cellular.
func (o options) listSlowLinks() []*impairment {
	if !o.mixedLinks {
		return nil
	}
	controllerCount := o.controllerCount
	count := max(1, controllerCount/50)
	narrow, cellular := idRange{controllerCount - 2*count, controllerCount - count - 1}, idRange{controllerCount - count, controllerCount - 1}
	return []*impairment{
		{group: narrow, inbound: true, outbound: true, rateKilobits: 64, delay: 9 * time.Millisecond, jitter: 2 * time.Millisecond},
		{group: cellular, inbound: true, outbound: true, rateKilobits: 1000, delay: 40 * time.Millisecond, jitter: 20 * time.Millisecond},
	}
}

func getZoneCount(controllerCount int) int { return min(20, controllerCount) }

func getZone(controller, controllerCount int) int {
	return controller * getZoneCount(controllerCount) / controllerCount
}

// formatInventory declares slowLinks. The other controllers have the default link.
func formatInventory(controllerCount, basePort int, slowLinks []*impairment) []byte {
	var text strings.Builder
	text.WriteString("name,address,zone,rate_kbit_s,delay_ms,jitter_ms\n")
	for controller := range controllerCount {
		cells := ",,"
		for _, link := range slowLinks {
			if link.group.contains(controller) {
				cells = fmt.Sprintf("%d,%d,%d", link.rateKilobits, link.delay.Milliseconds(), link.jitter.Milliseconds())
			}
		}
		fmt.Fprintf(&text, "site-%d,127.0.0.1:%d,zone-%d,%s\n", controller, basePort+controller, getZone(controller, controllerCount), cells)
	}
	return []byte(text.String())
}

// editFile writes a copy of sourcePath to targetPath, with the first occurrence of before replaced by after.
func editFile(sourcePath, targetPath, before, after string) error {
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	if !bytes.Contains(content, []byte(before)) {
		return fmt.Errorf("%s does not contain %q", sourcePath, before)
	}
	return os.WriteFile(targetPath, bytes.Replace(content, []byte(before), []byte(after), 1), 0o644)
}
