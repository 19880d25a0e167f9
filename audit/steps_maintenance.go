package main

import (
	"fmt"
	"net/http"
	"syscall"
	"time"
)

// setMaintenance runs gridpact maintenance with state, on or off, and returns when it did.
func (i *injector) setMaintenance(controller int, state string) interval {
	sent := getNow()
	err := i.runClient(controller, &struct{}{}, "maintenance", state)
	period := interval{sent, getNow()}
	i.getNode(controller).addOperation(Probe{Sent: sent, Request: "maintenance " + state, Expected: fmt.Sprint(nil), Actual: fmt.Sprint(err)})
	i.addAbsence(Fault{Controller: controller, Kind: absenceMaintenanceCommand, Start: period.start, End: period.end})
	return period
}

// drawRoleHolders returns up to t controllers: a relay, an acceptor and a coordinator.
func (i *injector) drawRoleHolders() (targets []int) {
	for _, role := range []string{"relay", "acceptor", "coordinator"} {
		targets = append(targets, i.drawTargets(role, min(1, i.options.maxFaults-len(targets)), targets)...)
	}
	return targets
}

// runMaintenance takes sites out at once, one of them with a hold. Each is killed and restarted, gets proposals, and is put back.
func (i *injector) runMaintenance() {
	targets := i.drawRoleHolders()
	defer i.holdDuringStages(targets[0])()
	runConcurrently(targets, len(targets), func(controller int) {
		entered := i.setMaintenance(controller, "on")
		i.getNode(controller).isExitPlanned.Store(true)
		i.killNodes([]int{controller})
		time.Sleep(time.Second)
		i.restartNodes([]int{controller}, useDisk(diskKept))
		i.proposeRepeatedly([]int{controller}, stepInterval)
		left := i.setMaintenance(controller, "off")
		i.addAbsence(Fault{Controller: controller, Kind: absenceMaintenance, Start: entered.end, End: left.start})
	})
	time.Sleep(time.Second)
}

// restartInTurn follows the rolling restart of docs/deployment.md. Every second controller stays down for 1 s,
// because an immediate restart can be on time even if the controller has not left the roster.
func (i *injector) restartInTurn() {
	targets := i.drawRoleHolders()
	defer i.holdDuringStages(targets[0])()
	for index, controller := range targets {
		signaled := i.terminateNode(controller)
		time.Sleep(time.Duration(1-index%2) * time.Second)
		i.restartNodes([]int{controller}, useDisk(diskKept))
		restarted := i.getNode(controller)
		i.addAbsence(Fault{Controller: controller, Kind: absenceShutdown, Start: signaled, End: restarted.Started})
		for deadline := getNow() + requestTimeout; !restarted.isVoting() && getNow() < deadline; {
			time.Sleep(slotLength / 2)
		}
	}
	time.Sleep(time.Second)
}

// terminateNode returns when it sent SIGTERM. It kills a process that has not exited after requestTimeout.
func (i *injector) terminateNode(controller int) Instant {
	target, signaled := i.getNode(controller), getNow()
	target.isExitPlanned.Store(true)
	_ = target.command.Process.Signal(syscall.SIGTERM) // waitForExit has reported an earlier exit.
	select {
	case <-target.lifetime.Done():
	case <-time.After(requestTimeout):
		i.killNodes([]int{controller})
	}
	target.addOperation(Probe{Sent: signaled, Request: "SIGTERM", Expected: "exit status 0", Actual: target.command.ProcessState.String()})
	return signaled
}

func (n *node) isVoting() bool {
	var reply struct {
		Live          bool
		VotingProblem string `json:"voting_problem"`
	}
	return n.sendRequest(http.MethodGet, "/v1/status", "", &reply) == nil && reply.Live && reply.VotingProblem == ""
}

func (n *node) addOperation(probe Probe) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.Operations = append(n.Operations, probe)
}
