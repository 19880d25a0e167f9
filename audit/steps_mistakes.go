package main

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"time"
)

// overwriteWithZero has a Modbus master write 0 twice a second to the controller on which an operator has proposed.
func (i *injector) overwriteWithZero() {
	defer i.setLoadPattern(patternNone)()
	controller := i.drawRange(1).first
	i.establishOutput(controller, Proposal{SetpointKilowatts: i.createSetpoint(50), SlotCount: daySlots})
	for range 6 {
		i.submitProposal(controller, Proposal{Modbus: true})
		time.Sleep(2 * slotLength)
	}
	i.submitProposal(controller, Proposal{Withdrawal: true})
}

func (n *node) addMistake(probe Probe) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.Mistakes = append(n.Mistakes, probe)
}

// editMaxFaults starts an acceptor on its data directory with a cluster file that has a lower max_faults.
func (i *injector) editMaxFaults() {
	const line = "max_faults: %d\n"
	editedPath := filepath.Join(i.options.outputDirectory, "edited.yaml")
	if err := editFile(i.getConfigPath(), editedPath, fmt.Sprintf(line, i.options.maxFaults), fmt.Sprintf(line, i.options.maxFaults-1)); err != nil {
		i.addError("%v", err)
		return
	}
	for _, controller := range i.drawTargets("acceptor", 1, nil) {
		i.killNodes([]int{controller})
		ctx, cancel := context.WithTimeout(context.Background(), observationLength)
		sent := getNow()
		err := i.createCommand(ctx, editedPath, controller, i.getDataDirectory(controller)).Run()
		cancel()
		i.getNode(controller).addMistake(Probe{Sent: sent, Request: "a start with an edited max_faults", Expected: "exit status 2", Actual: fmt.Sprint(err)})
		i.restartNodes([]int{controller}, useDisk(diskKept))
	}
}

// duplicateController runs a second process with one controller's id on another port, and proposes to it. The proposals
// are not recorded, so a decision of one fails the validity check.
func (i *injector) duplicateController() {
	controller, address := i.drawRange(1).first, "127.0.0.1:"+strconv.Itoa(basePort+i.options.controllerCount)
	ctx, cancel := context.WithTimeout(context.Background(), observationLength)
	defer cancel()
	command := i.createCommand(ctx, i.getConfigPath(), controller, i.getDataDirectory(controller)+".duplicate", "--listen", address, "--api-listen", address)
	start := getNow()
	if err := command.Start(); err != nil {
		i.addError("start a duplicate of controller %d: %v", controller, err)
		return
	}
	duplicate, replyCount := &node{url: "http://" + address, client: &http.Client{}, lifetime: ctx}, 0
	for ; ctx.Err() == nil; time.Sleep(slotLength) {
		if proposal := (Proposal{SetpointKilowatts: i.createSetpoint(99), SlotCount: 2}); duplicate.sendProposal(&proposal) || proposal.Answered {
			replyCount++
		}
	}
	if err := command.Wait(); replyCount == 0 {
		i.addError("the duplicate of controller %d answered no proposal, and ended with: %v", controller, err)
	}
	i.addFault(Fault{Controller: controller, Kind: faultDuplicate, Start: start, End: getNow()})
}
