package hostio

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller waits for sockets and one timer in the runtime's poller, without a thread of its own.
//
// The runtime rounds its own timers up to 1 ms, so the timer is a timerfd. The runtime also waits for
// writability, which each transmitted datagram signals, so the sockets are in an epoll instance that
// passes on only their readability. The runtime's poller is edge-triggered, so neither file is ever read.
type Poller struct {
	epoll, timer                     *os.File
	epollDescriptor, timerDescriptor int
	// sources holds further files whose readability counts as that of a socket.
	sources []*os.File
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
	poller := &Poller{os.NewFile(uintptr(epoll), "epoll"), os.NewFile(uintptr(timer), "timerfd"), epoll, timer, nil}
	if err := errors.Join(err, poller.addDescriptor(socket.descriptor)); err != nil {
		return nil, errors.Join(fmt.Errorf("configure epoll instance: %w", err), poller.Close())
	}
	return poller, nil
}

// addDescriptor waits for descriptor too, until it is closed.
func (p *Poller) addDescriptor(descriptor int) error {
	return unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
}

func (p *Poller) removeDescriptor(descriptor int) error {
	return unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
}

// SetTimer replaces the timer. It expires at once if delay is not positive.
func (p *Poller) SetTimer(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, int64(delay)))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timerDescriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		panic("timerfd_settime: " + errno.Error())
	}
}

// Readiness says why a Poller woke.
type Readiness struct {
	HasTimerExpired, IsReadable bool
}

// Run calls handle once for each kind of readiness, then whenever a datagram arrives or the timer expires, until
// handle returns true. The calls do not overlap. If it leaves datagrams in the socket, handle must set the timer.
func (p *Poller) Run(handle func(Readiness) (done bool)) error {
	var mutex sync.Mutex
	isDone := false
	var servers sync.WaitGroup
	files := p.listFiles()
	results := make(chan error, len(files))
	for _, file := range files {
		readiness := Readiness{HasTimerExpired: file == p.timer, IsReadable: file != p.timer}
		servers.Go(func() {
			results <- serveEdges(file, func(uintptr) bool {
				mutex.Lock()
				defer mutex.Unlock()
				isDone = isDone || handle(readiness)
				return isDone
			})
		})
	}
	err := <-results
	for _, file := range files {
		err = errors.Join(err, file.SetReadDeadline(time.Now()))
	}
	servers.Wait()
	return err
}

// serveEdges calls handle once, and then each time that file signals readability, until handle returns true.
func serveEdges(file *os.File, handle func(descriptor uintptr) (done bool)) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	return connection.Read(handle)
}

// Close releases the poller. Run must have returned.
func (p *Poller) Close() (err error) {
	for _, file := range p.listFiles() {
		err = errors.Join(err, file.Close())
	}
	return err
}

func (p *Poller) listFiles() []*os.File { return append([]*os.File{p.epoll, p.timer}, p.sources...) }
