package main

import (
	"context"
	"fmt"
	"net/http"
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

// probeRefusedStart starts controller from the cluster file of init, and expects it to exit at once.
func (i *injector) probeRefusedStart(description string, controller int) Probe {
	ctx, cancel := context.WithTimeout(context.Background(), observationLength)
	defer cancel()
	sent := getNow()
	err := i.createCommand(ctx, i.getConfigPath(), controller, i.getDataDirectory(controller)).Run()
	return Probe{Sent: sent, Request: description, Expected: "exit status 2", Actual: fmt.Sprint(err)}
}

// editMaxFaults restarts an acceptor with a cluster file that has a lower max_faults, which nobody has applied.
func (i *injector) editMaxFaults() {
	for _, controller := range i.drawTargets("acceptor", 1, nil) {
		file, before := i.showConfiguration(controller)
		i.killNodes([]int{controller})
		if err := i.startNodeFromFile(i.saveFile(file.setKey("max_faults", before.MaxFaults-1)), controller, diskKept, i.getNode(controller).index, nil); err != nil {
			i.addError("%v", err)
			return
		}
		time.Sleep(recoveryLimit)
		var reply struct {
			Configuration struct {
				ClusterFile string `json:"cluster_file"`
			}
		}
		const format = "cluster_file=%s max_faults=%d error=%v"
		target := i.getNode(controller)
		err := target.sendRequest(http.MethodGet, "/v1/status", "", &reply)
		_, after := i.showConfiguration(controller)
		target.addMistake(Probe{
			Sent: target.Started, Request: "a start with an edited max_faults",
			Expected: fmt.Sprintf(format, "edited", before.MaxFaults, nil), Actual: fmt.Sprintf(format, reply.Configuration.ClusterFile, after.MaxFaults, err),
		})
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
