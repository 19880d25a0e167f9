package node

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"syscall"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/node/labcontrol"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// labState is the emulated link, the injected faults and the record stream. Node.mutex guards it.
type labState struct {
	id     model.NodeID
	server *labcontrol.Server

	link            *linkmodel.AccessLink
	idsByAddress    map[netip.AddrPort]model.NodeID
	egress, ingress delayQueue

	// faults holds the active commands by ID. clockStep and syncDelay derive from it.
	faults               map[int]labcontrol.Command
	clockStep, syncDelay time.Duration
	// firedChain is the command that demands this process's death after the present output.
	firedChain *labcontrol.Command

	// traffic holds the KindTraffic records that are still counting.
	traffic []history.Record
	batch   []history.Record
}

func (n *Node) enableLab() {
	server, id := n.options.Lab, n.options.ID
	n.sentDatagrams = server.GetDatagramCounter()
	n.lab = &labState{
		id: id, server: server, link: linkmodel.NewAccessLink(id, server.Settings.Profiles, server.Settings.Seed),
		idsByAddress: make(map[netip.AddrPort]model.NodeID, len(n.options.Config.Controllers)), faults: map[int]labcontrol.Command{},
	}
	for peer, controller := range n.options.Config.Controllers {
		n.lab.idsByAddress[controller.Address] = model.NodeID(peer)
	}
	for _, command := range server.Settings.Commands {
		n.lab.applyCommand(command)
	}
}

// serveLabCommands returns when the launcher disconnects.
func (n *Node) serveLabCommands() {
	for {
		command, err := n.lab.server.ReceiveCommand()
		if err != nil {
			return
		}
		if command.Kind == labcontrol.CommandPropose {
			n.proposeUnlessUserProposed(command.Kilowatts)
			continue
		}
		n.mutex.Lock()
		n.lab.applyCommand(command)
		n.mutex.Unlock()
	}
}

func (n *Node) proposeUnlessUserProposed(kilowatts uint32) {
	// A stopped controller needs no proposal.
	_ = n.callEngine(func(now model.Instant) {
		n.engine.ObserveClock(now, &n.output)
		if n.engine.GetStatus(now).Slot >= n.lastUserProposalSlot {
			_, _, _ = n.engine.SetProposal(now, model.ProposalRequest{Kilowatts: min(kilowatts, n.options.Config.Cluster.MaxSetpointKilowatts), SlotCount: 1}, &n.output)
		}
	})
}

func (l *labState) applyCommand(command labcontrol.Command) {
	l.link.RemoveImpairment(command.ID)
	l.faults[command.ID] = command
	switch command.Kind {
	case labcontrol.CommandEndFault:
		delete(l.faults, command.ID)
	case labcontrol.CommandImpairLink:
		l.link.AddImpairment(command.ID, command.Impairment)
	}
	l.clockStep, l.syncDelay = 0, 0
	for _, fault := range l.faults {
		switch fault.Kind {
		case labcontrol.CommandStepClock:
			l.clockStep += fault.Duration
		case labcontrol.CommandSlowDisk:
			l.syncDelay = max(l.syncDelay, fault.Duration)
		}
	}
}

// waitForInjectedSyncDelay emulates a slow disk. The caller must not hold the mutex.
func (n *Node) waitForInjectedSyncDelay(ctx context.Context) {
	if n.lab == nil {
		return
	}
	n.mutex.Lock()
	delay := n.lab.syncDelay
	n.mutex.Unlock()
	if delay > 0 {
		timeutil.SleepUnlessDone(ctx, delay)
	}
}

func (l *labState) findFiredChain(turns []protocol.Turn) *labcontrol.Command {
	for _, turn := range turns {
		for _, fault := range l.faults {
			if fault.Kind == labcontrol.CommandArmChain && fault.Slot == turn.Slot && turn.Ordinal < fault.Count {
				return new(fault)
			}
		}
	}
	return nil
}

// killByChain does not return. The caller holds the mutex, so the engine
// is dead from now on; the process stays only to emulate the datagrams in flight.
func (n *Node) killByChain(now model.Instant) {
	lab, chain := n.lab, n.lab.firedChain
	kill := history.Record{Kind: history.KindFaultStarted, Fault: history.FaultKill, Controller: lab.id, At: lab.getTrueInstant(now).Wall, Until: model.Never}
	if chain.Duration > 0 {
		kill.Until = kill.At + chain.Duration
	}
	lab.writeTraffic(now, func(history.Record) bool { return true })
	lab.server.WriteRecords([]history.Record{kill})
	lab.server.SetFiredChainID(chain.ID)
	n.drainEgress()
	err := syscall.Kill(os.Getpid(), syscall.SIGKILL)
	panic(fmt.Sprint("the process survived SIGKILL: ", err))
}
