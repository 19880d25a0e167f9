package labcontrol

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/lab/history"
)

// Client is the launcher's end, for one start of one controller. It is safe for concurrent use.
// Records and counts stay readable after the process has ended, until Close.
type Client struct {
	socket *os.File

	mutex      sync.Mutex
	childFiles []*os.File
	// memory is a private copy of the counters after Close.
	memory *sharedMemory
	closed bool
	buffer bytes.Buffer
	codec  recordCodec
}

// Attach adds --lab and the three descriptors to a gridpact node command, whose
// ExtraFiles must be empty. Start the command, then call CloseChildFiles.
func Attach(command *exec.Cmd, settings Settings) (*Client, error) {
	memoryFile, memory, err := createMemory[sharedMemory]("gridpact-lab")
	if err != nil {
		return nil, err
	}
	if err := writeSettings(io.NewOffsetWriter(memoryFile, settingsOffset), settings); err != nil {
		return nil, errors.Join(err, unmapMemory(memory), memoryFile.Close())
	}
	memory.version = memoryVersion
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create lab socket: %w", err), unmapMemory(memory), memoryFile.Close())
	}
	command.Args = append(command.Args, "--lab")
	command.ExtraFiles = []*os.File{os.NewFile(uintptr(sockets[1]), "lab socket"), memoryFile, settings.Network.file}
	return &Client{
		socket: os.NewFile(uintptr(sockets[0]), "lab socket"), childFiles: command.ExtraFiles[:2],
		memory: memory, codec: newRecordCodec(),
	}, nil
}

// CloseChildFiles closes the launcher's copies of the descriptors that the process inherited.
func (c *Client) CloseChildFiles() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range c.childFiles {
		file.Close()
	}
	c.childFiles = nil
}

// Send queues a command and does not wait for its effect. A paused controller
// applies it when it resumes. Send fails if the process has ended.
func (c *Client) Send(command Command) error {
	const writeTimeout = 100 * time.Millisecond
	if err := c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	return json.NewEncoder(c.socket).Encode(command)
}

// ReadRecords appends the records written since the last call, in order, and
// never blocks. The controller emits its engine events, its clients' requests, KindTraffic, and the
// KindFaultStarted of a chain kill; the launcher emits all other kinds. The ring
// holds about a minute of records, after which ReadRecords returns ErrOverflow.
func (c *Client) ReadRecords(records []history.Record) ([]history.Record, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The flag is read first, so that no record follows ErrOverflow.
	hasOverflowed := c.memory.overflowed.Load()
	c.buffer.Reset()
	if _, err := c.buffer.ReadFrom(c.memory); err != nil {
		return records, err
	}
	for rest := c.buffer.Bytes(); len(rest) > 0; {
		var record history.Record
		record, rest = c.codec.decodeRecord(rest)
		records = append(records, record)
	}
	if hasOverflowed {
		return records, ErrOverflow
	}
	return records, nil
}

// GetSentDatagrams returns the number of datagrams that the process has given to its socket.
func (c *Client) GetSentDatagrams() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.memory.sentDatagrams.Load()
}

// GetFiredChainID returns the ID of the CommandArmChain that killed the process, or 0.
func (c *Client) GetFiredChainID() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int(c.memory.firedChainID.Load())
}

// Close releases the client, and stops the controller if it still runs.
func (c *Client) Close() error {
	c.CloseChildFiles()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return nil
	}
	mapped := c.memory
	c.memory, c.closed = new(sharedMemory), true
	c.memory.sentDatagrams.Store(mapped.sentDatagrams.Load())
	c.memory.firedChainID.Store(mapped.firedChainID.Load())
	return errors.Join(c.socket.Close(), unmapMemory(mapped))
}
