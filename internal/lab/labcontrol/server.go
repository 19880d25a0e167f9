package labcontrol

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/lab/history"
)

// Server is the controller's end. It lives as long as the process.
type Server struct {
	Settings Settings
	memory   *sharedMemory
	commands *json.Decoder
	codec    recordCodec
	batch    []byte
}

// OpenInherited opens the descriptors that Attach passed to this process.
func OpenInherited() (*Server, error) {
	// Only a memory file has seals.
	if _, err := unix.FcntlInt(memoryDescriptor, unix.F_GET_SEALS, 0); err != nil {
		return nil, errors.New("--lab needs the descriptors of a launcher: use gridpact run or gridpact up")
	}
	memoryFile := os.NewFile(memoryDescriptor, "lab memory")
	defer memoryFile.Close()
	settings, err := readSettings(io.NewSectionReader(memoryFile, settingsOffset, math.MaxInt32))
	if err != nil {
		return nil, fmt.Errorf("read lab settings: %w", err)
	}
	memory, err := mapMemory[sharedMemory](memoryFile)
	if err != nil {
		return nil, err
	}
	if memory.version != memoryVersion {
		return nil, fmt.Errorf("lab memory version=%d, expected %d", memory.version, memoryVersion)
	}
	networkFile := os.NewFile(networkDescriptor, "lab network")
	defer networkFile.Close()
	settings.Network = new(Network)
	if settings.Network.memory, err = mapMemory[networkMemory](networkFile); err != nil {
		return nil, err
	}
	// A non-blocking descriptor waits in the runtime's poller instead of occupying a thread.
	if err := unix.SetNonblock(commandDescriptor, true); err != nil {
		return nil, fmt.Errorf("open lab socket: %w", err)
	}
	return &Server{
		Settings: settings,
		memory:   memory,
		codec:    newRecordCodec(),
		commands: json.NewDecoder(os.NewFile(commandDescriptor, "lab socket")),
	}, nil
}

// ReceiveCommand blocks until the next command. It fails when the launcher has closed its end.
func (s *Server) ReceiveCommand() (command Command, err error) {
	err = s.commands.Decode(&command)
	return command, err
}

// WriteRecords never blocks. The launcher learns of an overflow from Client.ReadRecords.
func (s *Server) WriteRecords(records []history.Record) {
	s.batch = s.batch[:0]
	for index := range records {
		s.batch = s.codec.appendRecord(s.batch, records[index])
	}
	_, _ = s.memory.Write(s.batch)
}

// GetDatagramCounter returns the counter that Client.GetSentDatagrams reads.
func (s *Server) GetDatagramCounter() *atomic.Uint64 { return &s.memory.sentDatagrams }

// SetFiredChainID sets the result of Client.GetFiredChainID.
func (s *Server) SetFiredChainID(id int) { s.memory.firedChainID.Store(int64(id)) }
