// Package goose publishes a controller's output and its feeders' commands as IEC 61850-8-1 GOOSE messages, and
// describes them in an ICD file. It receives nothing. See docs/goose.md.
package goose

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// The interval between the frames of one state doubles from minInterval to maxInterval.
	minInterval = 10 * time.Millisecond
	maxInterval = time.Second
	// maxStateAge keeps a process that was paused after its read of the state from sending that state.
	maxStateAge = 100 * time.Millisecond
	// stallTimeout is the longest time without an iteration of the event loop in which frames are still sent.
	stallTimeout       = time.Second
	stallCheckInterval = 50 * time.Millisecond
)

// controlBlock is the publishing state of one data set. It is silent while its stateNumber is 0.
type controlBlock struct {
	message
	commands []model.FeederCommandRead
	// isSent is set once the first frame of the state has left.
	isSent   bool
	interval time.Duration
	dueAt    time.Time
}

// Controller is what a publisher reads.
type Controller struct {
	backend.Backend
	// WaitForLoop returns nil once the event loop has iterated, or an error when ctx ends.
	WaitForLoop func(ctx context.Context) error
}

// sendFunction passes the interface's address to encodeFrame, and sends the result.
type sendFunction func(encodeFrame func(source net.HardwareAddr) []byte) error

// Publisher sends until it is closed.
type Publisher struct {
	identity
	controller Controller
	sendFrame  sendFunction
	warning    *inbound.Warning
	// isSending is set while the last frame that was due has left without an error.
	isSending atomic.Bool
	// iteratedAt is when the event loop was last seen to run. It is nil before that.
	iteratedAt atomic.Pointer[time.Time]
	stop       func()

	blocks [controlBlockCount]controlBlock
	// outputChangedAt is that of the last published output.
	outputChangedAt time.Duration
}

// Start publishes on the interface in the background. Each error is one of configuration.
// An interface that is missing or down is logged, and tried again with each frame.
func Start(interfaceName string, options Options, controller Controller, logger *slog.Logger) (*Publisher, error) {
	validated, err := newIdentity(options, controller.GetConfiguration().ID)
	if err != nil {
		return nil, err
	}
	socket, err := openPacketSocket(interfaceName)
	if err != nil {
		return nil, err
	}
	logger = logger.With("interface", "goose", "network_interface", interfaceName)
	logger.Info("publishing GOOSE", "ied_name", validated.DeviceName)
	return startPublisher(validated, controller, socket.sendFrame, socket.closeSocket, logger), nil
}

func startPublisher(
	validated identity, controller Controller, sendFrame sendFunction, closeSocket func(), logger *slog.Logger,
) *Publisher {
	p := &Publisher{
		identity: validated, controller: controller, sendFrame: sendFrame,
		warning: inbound.NewWarning(logger, "cannot send a GOOSE frame"),
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { p.runLoop(ctx) })
	running.Go(func() { p.watchEventLoop(ctx) })
	p.stop = func() {
		cancel()
		running.Wait()
		closeSocket()
	}
	return p
}

// Close returns when no further frame can be sent.
func (p *Publisher) Close() { p.stop() }

// IsSending reports whether the last frame that was due has left without an error.
func (p *Publisher) IsSending() bool { return p.isSending.Load() }

func (p *Publisher) watchEventLoop(ctx context.Context) {
	for p.controller.WaitForLoop(ctx) == nil {
		p.iteratedAt.Store(new(time.Now()))
		if !timeutil.SleepUnlessDone(ctx, model.SlotDuration) {
			return
		}
	}
}

// runLoop reads the state before each frame, and at least once per slot. It sends nothing while the controller is
// stalled or stopping, so that the subscribers' time to live expires.
func (p *Publisher) runLoop(ctx context.Context) {
	changes, timer := backend.WatchChanges(ctx, p.controller), time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		readAt, iteratedAt := time.Now(), p.iteratedAt.Load()
		state, err := fieldbus.ReadControllerState(ctx, p.controller)
		if err != nil || iteratedAt == nil || time.Since(*iteratedAt) > stallTimeout {
			p.isSending.Store(false)
			timer.Reset(stallCheckInterval)
		} else {
			timer.Reset(time.Until(p.publishState(state, readAt)))
		}
		select {
		case <-changes:
		case <-timer.C:
		}
	}
}

// publishState sends the frames that are due, and returns the time of its next call. readAt precedes the read of state.
func (p *Publisher) publishState(state fieldbus.State, readAt time.Time) (nextTime time.Time) {
	points := state.ListPoints()
	nextTime = time.Now().Add(model.SlotDuration)
	for index := range p.blocks {
		block := &p.blocks[index]
		p.updateBlock(index, state, points)
		if block.stateNumber == 0 {
			continue
		}
		if time.Since(readAt) > maxStateAge {
			return time.Now()
		}
		if !time.Now().Before(block.dueAt) {
			p.sendBlock(index)
		}
		if block.dueAt.Before(nextTime) {
			nextTime = block.dueAt
		}
	}
	return nextTime
}

// updateBlock starts a new state if a value or a quality has changed. A block of feeders starts with its first feeder.
// It continues without any, so that the relays learn that their commands have ended.
func (p *Publisher) updateBlock(index int, state fieldbus.State, points fieldbus.Pages) {
	block := &p.blocks[index]
	values, commands := dataSets[index].encodeValues(points)
	if bytes.Equal(values, block.values) || index > 0 && block.stateNumber == 0 && len(commands) == 0 {
		return
	}
	changedAt := fieldbus.Timestamp{UnixTime: state.At, IsClockVerified: state.ClockVerified}
	if index == 0 {
		if block.stateNumber != 0 && state.ChangedAt > p.outputChangedAt {
			changedAt.UnixTime = state.ChangedAt
		}
		p.outputChangedAt = state.ChangedAt
	}
	*block = controlBlock{
		message:  message{values: values, changedAt: changedAt, stateNumber: incrementNumber(block.stateNumber)},
		commands: commands, interval: minInterval,
	}
}

// sendBlock counts a sent command as read. Nothing acknowledges it, and a relay can have followed it.
func (p *Publisher) sendBlock(index int) {
	block := &p.blocks[index]
	if !block.isSent {
		fieldbus.RecordCommandReads(p.controller, model.Source{}, fieldbus.ListUnacknowledgedOpens(block.commands))
	}
	err := p.sendFrame(func(source net.HardwareAddr) []byte {
		return p.encodeFrame(source, &dataSets[index], block.message)
	})
	p.isSending.Store(err == nil)
	block.dueAt, block.interval = time.Now().Add(block.interval), min(2*block.interval, maxInterval)
	if err != nil {
		p.warning.Log("error", err)
		return
	}
	block.isSent, block.sequenceNumber = true, incrementNumber(block.sequenceNumber)
	fieldbus.RecordCommandReads(p.controller, model.Source{}, block.commands)
}
