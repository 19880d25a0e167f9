package hostio

import (
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller waits for a socket and one timer. The runtime rounds its own timers up
// to 1 ms, so the timer is a timerfd. Both descriptors are in an epoll instance,
// on which one goroutine waits in the runtime's poller, without a thread of its own.
type Poller struct {
	epoll                  *os.File
	epollDescriptor, timer int
}

// NewPoller returns a poller whose timer is not set.
func NewPoller(socket *Socket) (*Poller, error) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create epoll instance: %w", err), unix.Close(timer))
	}
	err = unix.SetNonblock(epoll, true)
	poller := &Poller{epoll: os.NewFile(uintptr(epoll), "epoll"), epollDescriptor: epoll, timer: timer}
	if err := errors.Join(err, poller.addDescriptor(timer), poller.addDescriptor(socket.descriptor)); err != nil {
		return nil, errors.Join(fmt.Errorf("configure epoll instance: %w", err), poller.Close())
	}
	return poller, nil
}

// addDescriptor waits for descriptor too, until it is closed.
func (p *Poller) addDescriptor(descriptor int) error {
	return unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
}

// SetTimer replaces the timer. It expires at once if delay is not positive.
func (p *Poller) SetTimer(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, int64(delay)))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		panic("timerfd_settime: " + errno.Error())
	}
}

// Readiness says why a Poller woke.
type Readiness struct {
	HasTimerExpired, IsReadable bool
}

// Run calls handle once, then whenever a datagram arrives or the timer expires,
// until handle returns true. If the timer has expired, or if it leaves datagrams
// in the socket, handle must set the timer.
func (p *Poller) Run(handle func(Readiness) (done bool)) error {
	connection, err := p.epoll.SyscallConn()
	if err != nil {
		return err
	}
	var events [2]unix.EpollEvent
	return connection.Read(func(epoll uintptr) bool {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 0, 0, 0)
		if errno != 0 {
			return handle(Readiness{HasTimerExpired: true, IsReadable: true})
		}
		var readiness Readiness
		for _, event := range events[:count] {
			if int(event.Fd) == p.timer {
				readiness.HasTimerExpired = true
			} else {
				readiness.IsReadable = true
			}
		}
		return handle(readiness)
	})
}

// Close releases the poller. Run must have returned.
func (p *Poller) Close() error { return errors.Join(p.epoll.Close(), unix.Close(p.timer)) }
