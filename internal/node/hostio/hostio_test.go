package hostio

import (
	"errors"
	"io"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/storage"
)

func listenOnFreePort(t *testing.T, host string) (*Socket, netip.AddrPort) {
	t.Helper()
	socket, err := Listen(netip.AddrPortFrom(netip.MustParseAddr(host), 0), 0)
	if errors.Is(err, unix.EAFNOSUPPORT) || errors.Is(err, unix.EADDRNOTAVAIL) {
		t.Skipf("%s is not available: %v", host, err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	bound, _ := unix.Getsockname(socket.descriptor)
	if address, isIPv4 := bound.(*unix.SockaddrInet4); isIPv4 {
		return socket, netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	}
	address := bound.(*unix.SockaddrInet6)
	return socket, netip.AddrPortFrom(netip.AddrFrom16(address.Addr), uint16(address.Port))
}

// runPoller fails the test if handle does not return true within the timeout.
func runPoller(t *testing.T, socket *Socket, handle func(poller *Poller, timerExpired bool) bool) {
	t.Helper()
	poller, err := NewPoller(socket)
	if err != nil {
		t.Fatal(err)
	}
	defer poller.Close()
	err = errors.Join(poller.epoll.SetReadDeadline(time.Now().Add(10*time.Second)),
		poller.Run(func(readiness Readiness) bool { return handle(poller, readiness.HasTimerExpired) }))
	if err != nil {
		t.Fatal(err)
	}
}

func TestEachDatagramWakesThePoller(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			socket, address := listenOnFreePort(t, host)
			start, receivedCount := time.Duration(time.Now().UnixNano()), 0
			sendNext := func() {
				if err := socket.Send(address, []byte{byte(receivedCount), 7}); err != nil {
					t.Fatal(err)
				}
			}
			sendNext()
			runPoller(t, socket, func(*Poller, bool) bool {
				for _, packet := range socket.ReceiveBatch() {
					if packet.From != address || string(packet.Payload) != string([]byte{byte(receivedCount), 7}) || packet.ReceivedAt < start.Truncate(time.Microsecond) {
						t.Fatalf("packet %d=%+v, expected one from %s after %v", receivedCount, packet, address, start)
					}
					receivedCount++
					sendNext()
				}
				return receivedCount >= 1000
			})
			if _, err := Listen(address, 0); !errors.Is(err, unix.EADDRINUSE) {
				t.Fatalf("second Listen: error=%v, expected EADDRINUSE", err)
			}
			if allocations := testing.AllocsPerRun(100, func() { sendNext(); socket.ReceiveBatch() }); allocations != 0 {
				t.Fatalf("allocations=%v per datagram, expected 0", allocations)
			}
		})
	}
}

func TestTimerExpiresRepeatedlyAndNeverEarly(t *testing.T) {
	socket, _ := listenOnFreePort(t, "127.0.0.1")
	var deadline time.Time
	expiryCount := 0
	runPoller(t, socket, func(poller *Poller, timerExpired bool) bool {
		if timerExpired && time.Now().Before(deadline) {
			t.Fatalf("the timer expired %v early", time.Until(deadline))
		}
		if timerExpired || deadline.IsZero() {
			delay := time.Duration(expiryCount%4-1) * 200 * time.Microsecond
			deadline = time.Now().Add(delay)
			poller.SetTimer(delay)
			expiryCount++
		}
		return expiryCount == 200
	})
}

func TestRawFileFollowsReaderAtAndWriterAtContracts(t *testing.T) {
	fs := FS{FS: storage.OSFS{}}
	fs.isRaw.Store(true)
	file, err := fs.OpenFile(filepath.Join(t.TempDir(), "file"), true)
	if err != nil {
		t.Fatal(err)
	}
	if count, err := file.WriteAt([]byte("abc"), 2); count != 3 || err != nil {
		t.Fatalf("WriteAt: count=%d error=%v, expected 3 bytes", count, err)
	}
	buffer := make([]byte, 8)
	if count, err := file.ReadAt(buffer, 1); string(buffer[:count]) != "\x00abc" || !errors.Is(err, io.EOF) {
		t.Errorf("ReadAt: bytes=%q error=%v, expected the last 4 bytes and io.EOF", buffer[:count], err)
	}
	if _, err := file.WriteAt(buffer, -1); !errors.Is(err, unix.EINVAL) {
		t.Errorf("WriteAt at offset -1: error=%v, expected EINVAL", err)
	}
	file.Close()
	if _, err := file.ReadAt(buffer, 0); err == nil {
		t.Error("ReadAt after Close succeeded")
	}
}

func TestFirstReadingAfterASuspendIncludesIt(t *testing.T) {
	const suspendDuration = time.Hour
	var clock Clock
	clock.ReadInstant()
	// This is the state of a reading from before a suspend, in which only the wall clock and CLOCK_BOOTTIME advance.
	clock.suspended -= suspendDuration
	clock.wallOffset -= suspendDuration
	clock.anchor.Wall -= suspendDuration
	clock.anchor.Monotonic -= suspendDuration
	clock.latest = clock.anchor
	before := clock.latest
	if elapsed := clock.ReadInstant().Monotonic - before.Monotonic; elapsed < suspendDuration-time.Second {
		t.Fatalf("elapsed=%v, expected %v", elapsed, suspendDuration)
	}
}

func TestMonotonicTimeNeverDecreases(t *testing.T) {
	var clock Clock
	first := clock.ReadInstant()
	previous := first
	for range 10_000 {
		now := clock.ReadInstant()
		if now.Monotonic < previous.Monotonic {
			t.Fatalf("monotonic time went from %v to %v", previous.Monotonic, now.Monotonic)
		}
		previous = now
	}
	if previous.Monotonic == first.Monotonic || time.Since(time.Unix(0, int64(previous.Wall))).Abs() > time.Minute {
		t.Fatalf("first=%+v last=%+v, expected advancing clocks near the host time", first, previous)
	}
}
