package labcontrol

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxUnreadDatagrams bounds the datagrams that wait in a socket for the timer. So many fit the default receive buffer.
const maxUnreadDatagrams = 64

// Inbox wakes one controller when a datagram in its socket reaches the end of its emulated path. The senders set its
// timer, so no process wakes up while the datagram is under way. It is in shared memory, and its times are Unix times.
//
// The receiver calls ResetExpiredWake, reads its socket, and calls ScheduleWake for the earliest datagram that it holds.
type Inbox struct {
	// wakeTime is the earliest argument of ScheduleWake since the last reset, or model.Never.
	wakeTime      atomic.Int64
	datagramCount atomic.Uint64
	killTime      atomic.Int64
	// timerDescriptor is a timerfd. Every controller inherits it under the launcher's number.
	timerDescriptor int64
	// The padding gives each inbox a cache line.
	_ [32]byte
}

// OpenInboxes gives an Inbox to the first controllerCount controllers, which must all run in lab mode on this host.
// The launcher calls it before it starts any of them.
func (n *Network) OpenInboxes(controllerCount int) error {
	highest := networkDescriptor
	for id := range controllerCount {
		timer, err := unix.TimerfdCreate(unix.CLOCK_REALTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err == nil {
			// The duplicate is not closed by exec.
			highest, err = unix.FcntlInt(uintptr(timer), unix.F_DUPFD, highest+1)
			err = errors.Join(err, unix.Close(timer))
		}
		if err != nil {
			return fmt.Errorf("create the timer of controller %d: %w", id, err)
		}
		n.memory.inboxes[id].wakeTime.Store(int64(model.Never))
		n.memory.inboxes[id].timerDescriptor, n.memory.inboxCount = int64(highest), int64(id+1)
	}
	// Between fork and exec, os/exec overwrites the descriptors that follow the highest of its ExtraFiles.
	moved, err := unix.FcntlInt(n.file.Fd(), unix.F_DUPFD_CLOEXEC, highest+1)
	if err != nil {
		return fmt.Errorf("duplicate the network's descriptor: %w", err)
	}
	previous := n.file
	n.file = os.NewFile(uintptr(moved), previous.Name())
	return previous.Close()
}

// FindInbox returns nil if controller id has none.
func (n *Network) FindInbox(id model.NodeID) *Inbox {
	if int64(id) >= n.memory.inboxCount {
		return nil
	}
	return &n.memory.inboxes[id]
}

func (n *Network) closeInboxes() (err error) {
	for id := range n.memory.inboxCount {
		err = errors.Join(err, unix.Close(int(n.memory.inboxes[id].timerDescriptor)))
	}
	return err
}

// OpenTimer returns a file that becomes readable at each wake time. The caller must close it.
func (i *Inbox) OpenTimer() (*os.File, error) {
	descriptor, err := unix.FcntlInt(uintptr(i.timerDescriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open the inbox's timer: %w", err)
	}
	return os.NewFile(uintptr(descriptor), "inbox timer"), nil
}

// AnnounceDatagram must follow the send of a datagram that is due at dueTime.
func (i *Inbox) AnnounceDatagram(dueTime time.Duration) {
	if i.datagramCount.Add(1)%maxUnreadDatagrams == 0 {
		dueTime = 1
	}
	i.ScheduleWake(dueTime)
}

// GetDatagramCount returns the number of calls of AnnounceDatagram.
func (i *Inbox) GetDatagramCount() uint64 { return i.datagramCount.Load() }

// ScheduleWake makes the timer expire at wakeTime or earlier. It takes no lock, because any caller can be killed.
func (i *Inbox) ScheduleWake(wakeTime time.Duration) {
	for {
		previous := i.wakeTime.Load()
		if previous <= int64(wakeTime) {
			return
		}
		if i.wakeTime.CompareAndSwap(previous, int64(wakeTime)) {
			break
		}
	}
	// A concurrent caller can have set an earlier time just before this one's system call, so the last one repeats it.
	for applied := model.Never; wakeTime != applied && wakeTime != model.Never; {
		i.setTimer(wakeTime)
		applied, wakeTime = wakeTime, time.Duration(i.wakeTime.Load())
	}
}

func (i *Inbox) setTimer(wakeTime time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wakeTime))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME,
		uintptr(i.timerDescriptor), unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		panic("timerfd_settime: " + errno.Error())
	}
}

// ResetExpiredWake lets ScheduleWake set the timer again, if the wake time is at most now.
func (i *Inbox) ResetExpiredWake(now time.Duration) {
	if i.wakeTime.Load() <= int64(now) {
		i.wakeTime.Store(int64(model.Never))
	}
}

// SetKillTime records the instant at which the controller was last killed.
func (i *Inbox) SetKillTime(killTime time.Duration) { i.killTime.Store(int64(killTime)) }

// WasKilledBetween reports whether the last kill lies between start and end.
func (i *Inbox) WasKilledBetween(start, end time.Duration) bool {
	killTime := time.Duration(i.killTime.Load())
	return start <= killTime && killTime < end
}
