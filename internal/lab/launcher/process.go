package launcher

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	maxLogTailBytes = 16 << 10
	stopTimeout     = 10 * time.Second
)

// process is one start of one controller.
type process struct {
	command *exec.Cmd
	lab     *labcontrol.Client
	output  *os.File
	// isExitExpected is set before the launcher sends a signal that ends the process.
	isExitExpected atomic.Bool
	// exited is closed when the process has been reaped and its records are queued.
	exited chan struct{}
	// logTail is valid once waitForExit has returned.
	logTail []byte
}

// startProcess must be called inside spawner.runOnThread.
func startProcess(files *workspace, id model.NodeID, settings labcontrol.Settings) (*process, error) {
	command := &exec.Cmd{Path: files.getExecutablePath(), Args: []string{
		"gridpact", "node", "--config", files.findFile(id).path, "--id", strconv.Itoa(int(id)), "--data-dir", files.getDataDirectory(id),
	}}
	lab, err := labcontrol.Attach(command, settings)
	if err != nil {
		return nil, err
	}
	defer lab.CloseChildFiles()
	output, childOutput, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, lab.Close())
	}
	defer childOutput.Close()
	command.Stdout, command.Stderr = childOutput, childOutput
	if err := startCommand(command); err != nil {
		return nil, errors.Join(err, lab.Close(), output.Close())
	}
	return &process{command: command, lab: lab, output: output, exited: make(chan struct{})}, nil
}

// waitForExit reads the output to its end before it reaps the process, so that
// the wait occupies no thread. log can be nil.
func (p *process) waitForExit(id model.NodeID, log io.Writer) {
	reader := bufio.NewReader(p.output)
	for {
		line, _, err := reader.ReadLine()
		if err != nil {
			break
		}
		p.logTail = append(append(p.logTail, line...), '\n')
		p.logTail = p.logTail[max(0, len(p.logTail)-maxLogTailBytes):]
		if log != nil {
			_, _ = fmt.Fprintf(log, "controller %d: %s\n", id, line)
		}
	}
	p.output.Close()
	// The outcome is in command.ProcessState.
	_ = p.command.Wait()
}

// sendSignal has no effect on a process that has ended.
func (p *process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

func (p *process) wasKilled() bool {
	status, ok := p.command.ProcessState.Sys().(syscall.WaitStatus)
	return ok && status.Signal() == syscall.SIGKILL
}

// stopWithSignal sends SIGKILL only after a timeout, because that can fall between a send and its count.
// A controller in the lab leaves the roster after SIGTERM, and stops at once after SIGINT.
func (p *process) stopWithSignal(signal syscall.Signal) {
	p.isExitExpected.Store(true)
	p.sendSignal(signal)
	p.sendSignal(syscall.SIGCONT)
	timer := time.AfterFunc(stopTimeout, func() { p.sendSignal(syscall.SIGKILL) })
	defer timer.Stop()
	<-p.exited
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}
