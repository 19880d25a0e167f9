// Package labhost wraps a controller's clock, transport and disk with the lab's
// emulated link and injected faults, and records what the controller does.
package labhost

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/node"
	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Lab is the lab's part of one controller process.
type Lab struct {
	server *labcontrol.Server
	clock  *steppedClock
	disk   *slowFS

	// mutex guards the fields below. It is taken after the node's mutex.
	mutex     sync.Mutex
	transport *emulatedTransport
	recorder  *recorder
	// faults holds the active commands by ID.
	faults map[int]labcontrol.Command
	// firedChain is the command that demands this process's death after the present effects.
	firedChain *labcontrol.Command
}

// steppedClock adds the injected steps to the wall clock.
type steppedClock struct {
	trueClock node.Clock
	step      atomic.Int64
	// hasStepped is set before the first step.
	hasStepped atomic.Bool
}

func (c *steppedClock) ReadInstant() model.Instant {
	now := c.trueClock.ReadInstant()
	now.Wall += time.Duration(c.step.Load())
	return now
}

// removeStep goes by the monotonic time, because the step can have changed since now was read.
func (c *steppedClock) removeStep(now model.Instant) model.Instant {
	if c.hasStepped.Load() {
		present := c.trueClock.ReadInstant()
		now.Wall = now.Monotonic + present.Wall - present.Monotonic
	}
	return now
}

// WrapHost returns the host on which controller id runs in the lab. host must stem from node.OpenHost.
// Injected disk delays end with ctx.
func WrapHost(ctx context.Context, host node.Host, server *labcontrol.Server, clusterConfig *config.Config, id model.NodeID) (*Lab, node.Host) {
	sites := cmp.Or(server.Settings.Sites, labcontrol.NewSites(clusterConfig.Controllers, clusterConfig.Cluster.Zones))
	lab := &Lab{
		server: server, clock: &steppedClock{trueClock: host.Clock}, disk: &slowFS{FS: host.FS, ctx: ctx},
		recorder: &recorder{id: id, writeRecords: server.WriteRecords}, faults: map[int]labcontrol.Command{},
	}
	lab.transport = &emulatedTransport{
		inner: host.Transport.(*hostio.Transport), inbox: server.Settings.Network.FindInbox(id),
		clock: lab.clock, mutex: &lab.mutex, sentDatagrams: server.GetDatagramCounter(),
		link: newEmulatedLink(id, sites.Addresses, sites.Zones, &server.Settings, lab.recorder), deadline: model.Never, sendLimit: noSendLimit,
	}
	for _, command := range server.Settings.Commands {
		lab.applyCommand(command)
	}
	return lab, node.Host{Clock: lab.clock, Transport: lab.transport, FS: lab.disk, Kernel: host.Kernel, Observer: lab}
}

// ServeCommands executes the launcher's commands until it disconnects.
func (l *Lab) ServeCommands(propose func(model.ProposalRequest)) {
	for {
		command, err := l.server.ReceiveCommand()
		if err != nil {
			return
		}
		if command.Kind == labcontrol.CommandPropose {
			propose(model.ProposalRequest{Source: model.Source{Interface: model.InterfaceLab}, Kilowatts: command.Kilowatts, SlotCount: 1})
		} else {
			l.applyCommand(command)
		}
	}
}

func (l *Lab) applyCommand(command labcontrol.Command) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	link := l.transport.link.access
	link.RemoveImpairment(command.ID)
	l.faults[command.ID] = command
	switch command.Kind {
	case labcontrol.CommandEndFault:
		delete(l.faults, command.ID)
	case labcontrol.CommandImpairLink:
		link.AddImpairment(command.ID, command.Impairment)
	}
	var clockStep, syncDelay time.Duration
	for _, fault := range l.faults {
		switch fault.Kind {
		case labcontrol.CommandStepClock:
			clockStep += fault.Duration
		case labcontrol.CommandSlowDisk:
			syncDelay = max(syncDelay, fault.Duration)
		}
	}
	if clockStep != 0 {
		l.clock.hasStepped.Store(true)
	}
	l.clock.step.Store(int64(clockStep))
	l.disk.syncDelay.Store(int64(syncDelay))
}

// BeginEffects implements node.Observer. A turn that an armed chain covers sends only a quarter of its datagrams.
func (l *Lab) BeginEffects(_ model.Instant, effects *protocol.Effects) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, turn := range effects.Turns {
		for _, fault := range l.faults {
			if fault.Kind == labcontrol.CommandArmChain && fault.Slot == turn.Slot && turn.Ordinal < fault.Count {
				l.firedChain, l.transport.sendLimit = new(fault), (len(effects.Datagrams)+3)/4
				return
			}
		}
	}
}

// EndEffects implements node.Observer.
func (l *Lab) EndEffects(now model.Instant, effects *protocol.Effects) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now = l.clock.removeStep(now)
	l.recorder.writeEvents(now, effects.Events)
	if l.firedChain != nil {
		l.killByChain(now)
	}
}

// ObserveTimer implements node.Observer.
func (l *Lab) ObserveTimer(now model.Instant, lateness time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recorder.observeHostDelay(l.clock.removeStep(now), lateness)
}

// ObserveVoteSync implements node.Observer. The duration of a sync with an injected delay is not the host's.
func (l *Lab) ObserveVoteSync(now model.Instant, duration time.Duration) {
	if !l.disk.wasDelayedWithin(duration) {
		l.ObserveTimer(now, duration)
	}
}

// killByChain does not return. The caller holds the node's mutex, so the engine
// is dead from now on; the process stays only to emulate the datagrams in flight.
func (l *Lab) killByChain(now model.Instant) {
	chain := l.firedChain
	kill := history.Record{Kind: history.KindFaultStarted, Fault: history.FaultKill, Controller: l.recorder.id, At: now.Wall, Until: model.Never}
	if chain.Duration > 0 {
		kill.Until = kill.At + chain.Duration
	}
	l.recorder.writeTraffic(now, func(history.Record) bool { return true })
	l.server.WriteRecords([]history.Record{kill})
	l.server.SetFiredChainID(chain.ID)
	l.transport.drainEgress()
	err := syscall.Kill(os.Getpid(), syscall.SIGKILL)
	panic(fmt.Sprint("the process survived SIGKILL: ", err))
}
