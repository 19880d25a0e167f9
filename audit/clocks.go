package main

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// clockGettimeCode is amd64 code for clock_gettime. It adds the nanoseconds in the 8 bytes before it to CLOCK_REALTIME.
var clockGettimeCode = []byte{
	0xb8, 0xe4, 0, 0, 0, // mov eax, SYS_clock_gettime
	0x0f, 0x05, // syscall
	0x85, 0xff, // test edi, edi
	0x75, 0x25, // jnz to ret
	0x48, 0x69, 0x06, 0x00, 0xca, 0x9a, 0x3b, // imul rax, [rsi], 1e9
	0x48, 0x03, 0x46, 0x08, // add rax, [rsi+8]
	0x48, 0x03, 0x05, 0xdb, 0xff, 0xff, 0xff, // add rax, [rip-37]
	0x31, 0xd2, // xor edx, edx
	0xb9, 0x00, 0xca, 0x9a, 0x3b, // mov ecx, 1e9
	0x48, 0xf7, 0xf1, // div rcx
	0x48, 0x89, 0x06, // mov [rsi], rax
	0x48, 0x89, 0x56, 0x08, // mov [rsi+8], rdx
	0x31, 0xc0, // xor eax, eax
	0xc3, // ret
}

// wallClock offsets the wall clock of one child process. Linux has no namespace for CLOCK_REALTIME, and a static binary
// ignores LD_PRELOAD, so it replaces clock_gettime in the child's private copy of the vDSO.
type wallClock struct {
	memory        *os.File
	offsetAddress int64
}

// startWithWallClock starts command with its wall clock ahead by offset from its first instruction.
func startWithWallClock(command *exec.Cmd, offset time.Duration) (*wallClock, error) {
	if runtime.GOARCH != "amd64" {
		return nil, fmt.Errorf("GOARCH=%s, expected amd64 for a clock offset", runtime.GOARCH)
	}
	runtime.LockOSThread() // Only the thread that started the child can detach from it.
	defer runtime.UnlockOSThread()
	command.SysProcAttr.Ptrace = true
	if err := command.Start(); err != nil {
		return nil, err
	}
	pid, clock := command.Process.Pid, &wallClock{}
	_, err := unix.Wait4(pid, nil, 0, nil)
	if err == nil {
		err = clock.replaceClockGettime(pid, offset)
	}
	if err = errors.Join(err, unix.PtraceDetach(pid)); err != nil {
		return nil, errors.Join(err, command.Process.Kill())
	}
	return clock, nil
}

func findVDSO(pid int) (start, end int64, err error) {
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	for line := range strings.Lines(string(mappings)) {
		if strings.Contains(line, "[vdso]") {
			_, err = fmt.Sscanf(line, "%x-%x", &start, &end)
			return start, end, err
		}
	}
	return 0, 0, errors.Join(err, fmt.Errorf("process %d has no vDSO", pid))
}

// replaceClockGettime writes the offset and clockGettimeCode to the vDSO's padding, and a jump to the function's entry.
func (w *wallClock) replaceClockGettime(pid int, offset time.Duration) error {
	const paddingBytes, offsetBytes, jumpOpcode, jumpBytes = 64, 8, 0xe9, 5
	start, end, err := findVDSO(pid)
	if err != nil {
		return err
	}
	if w.memory, err = os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0); err != nil {
		return err
	}
	image := make([]byte, end-start)
	if _, err := w.memory.ReadAt(image, start); err != nil {
		return err
	}
	library, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return err
	}
	symbols, err := library.DynamicSymbols()
	index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "__vdso_clock_gettime" })
	if index < 0 || !bytes.HasSuffix(image, make([]byte, paddingBytes)) {
		return errors.Join(err, fmt.Errorf("the vDSO lacks __vdso_clock_gettime or %d bytes of padding", paddingBytes))
	}
	w.offsetAddress = end - paddingBytes
	entryAddress, codeAddress := start+int64(symbols[index].Value), w.offsetAddress+offsetBytes
	_, codeErr := w.memory.WriteAt(clockGettimeCode, codeAddress)
	_, jumpErr := w.memory.WriteAt(binary.LittleEndian.AppendUint32([]byte{jumpOpcode}, uint32(codeAddress-entryAddress-jumpBytes)), entryAddress)
	return errors.Join(codeErr, jumpErr, w.setOffset(offset))
}

func (w *wallClock) setOffset(offset time.Duration) error {
	_, err := w.memory.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(offset)), w.offsetAddress)
	return err
}

// clockSetting is an offset of a process's wall clock. It took effect shortly after since.
type clockSetting struct {
	since  Instant
	offset time.Duration
}

// convertToHostTime returns the latest host time up to received at which a process with settings can have read reported.
func convertToHostTime(settings []clockSetting, reported, received Instant) Instant {
	for _, setting := range slices.Backward(settings) {
		if at := reported - setting.offset; setting.since <= at && at <= received+eventTimeTolerance {
			return at
		}
	}
	return reported
}
