package inbound

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const ioTimeout = 30 * time.Second

type guardFixture struct {
	*testing.T
	listener      *Listener
	guard         WriteGuard
	lastKilowatts uint32
}

func newGuardFixture(t *testing.T) *guardFixture {
	t.Parallel()
	listener, err := Listen(t.Context(), "127.0.0.1:0", Options{MaxConnections: 8, AcceptsPerSecond: 1000, AcceptBurst: 8, SendBufferBytes: 4096})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return &guardFixture{T: t, listener: listener}
}

func (f *guardFixture) dialListener() net.Conn {
	client, err := new(net.Dialer).DialContext(f.Context(), "tcp", f.listener.Addr().String())
	testutil.RequireNoError(f, err)
	f.Cleanup(func() { _ = client.Close() })
	return client
}

func (f *guardFixture) acceptConnection() *Conn {
	server, err := f.listener.AcceptConnection()
	testutil.RequireNoError(f, err)
	f.Cleanup(func() { _ = server.Close() })
	testutil.RequireNoError(f, server.SetDeadline(time.Now().Add(ioTimeout)))
	return server
}

func (f *guardFixture) openConnection() (client net.Conn, server *Conn) {
	return f.dialListener(), f.acceptConnection()
}

func newWrite(connection *Conn, receivedAt time.Time) Write {
	return Write{Connection: connection, ReceivedAt: receivedAt, IsUndelayed: true, ProbeClient: func() error {
		connection.WaitForPendingClose()
		return nil
	}}
}

// requireResult expects write to run if expectedCause is empty, and otherwise a refusal that contains it. Each write is a rise.
func (f *guardFixture) requireResult(source string, write Write, expectedCause string) {
	f.Helper()
	f.lastKilowatts++
	write.Proposal.Kilowatts = f.lastKilowatts
	var hasRun bool
	err := f.guard.RunWrite(source, write, func() error {
		hasRun = true
		return nil
	})
	if hasRun != (expectedCause == "") || !hasRun && (!errors.Is(err, model.ErrRefused) || !strings.Contains(err.Error(), expectedCause)) {
		f.Fatalf("hasRun=%t error=%v, expected the cause %q", hasRun, err, expectedCause)
	}
}

func TestRetransmittedWriteOfClosedConnectionDoesNotRun(t *testing.T) {
	f := newGuardFixture(t)
	oldClient, oldServer := f.openConnection()
	// A socket filter that drops every segment stands for the failed network.
	oldServer.controlSocket(func(descriptor int) {
		testutil.RequireNoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}))
	})
	_, _ = oldClient.Write([]byte{0})
	_ = oldClient.Close()
	_, newServer := f.openConnection()
	f.requireResult("a", newWrite(newServer, time.Now()), "")
	oldServer.controlSocket(func(descriptor int) {
		testutil.RequireNoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	})
	_, err := oldServer.Read(make([]byte, 1))
	testutil.RequireNoError(t, err)
	f.requireResult("a", newWrite(oldServer, oldServer.GetReceiveTime()), "closed its connection")
}

func TestPooledConnectionsAlternateAndOnlySwitchIsProbed(t *testing.T) {
	f := newGuardFixture(t)
	_, first := f.openConnection()
	_, second := f.openConnection()
	var probedIndexes []int
	replyTimes := map[*Conn]time.Time{}
	for index, connection := range []*Conn{first, first, second, second, first} {
		sentAfter := replyTimes[connection]
		replyTimes[connection] = time.Now().Add(time.Minute)
		f.requireResult("a", Write{Connection: connection, SentAfter: sentAfter, ReceivedAt: replyTimes[connection], IsUndelayed: true, ProbeClient: func() error {
			probedIndexes = append(probedIndexes, index)
			return nil
		}}, "")
	}
	testutil.RequireEqual(t, "probed writes", probedIndexes, []int{2, 4})
}

func TestDelayedWriteIsProbedIfPooledConnectionWroteAsItOpened(t *testing.T) {
	f := newGuardFixture(t)
	_, pooled := f.openConnection()
	_, delayed := f.openConnection()
	delayed.openedAt = time.Now().Add(-concurrencyWindow)
	f.requireResult("a", newWrite(pooled, delayed.openedAt), "")
	f.requireResult("a", Write{Connection: delayed, ReceivedAt: time.Now(), IsUndelayed: true, ProbeClient: func() error { return net.ErrClosed }}, "closed its connection")
}

func TestOrderOfArrivalDecidesBetweenOpenConnections(t *testing.T) {
	f := newGuardFixture(t)
	_, first := f.openConnection()
	_, second := f.openConnection()
	now := time.Now()
	f.requireResult("a", newWrite(second, now), "")
	f.requireResult("a", newWrite(first, now.Add(-concurrencyWindow-1)), "superseded")
	f.requireResult("b", newWrite(first, now.Add(-time.Hour)), "")
	blocked := newWrite(first, now.Add(-1))
	blocked.WasBlocked = true
	f.requireResult("a", blocked, "superseded")
	f.requireResult("a", newWrite(first, now.Add(-concurrencyWindow)), "")
}

func TestClosedConnectionIsServedOnlyWhileNew(t *testing.T) {
	f := newGuardFixture(t)
	client, server := f.openConnection()
	testutil.RequireNoError(t, client.(*net.TCPConn).CloseWrite())
	testutil.WaitUntil(t, ioTimeout, "the FIN arrives", server.isClosed)
	write := newWrite(server, time.Now())
	server.openedAt = time.Now().Add(time.Hour) // The connection stays new on a loaded host.
	f.requireResult("a", write, "")
	testutil.RequireNoError(t, write.CheckClient())
	server.openedAt = time.Now().Add(-concurrencyWindow)
	f.requireResult("a", write, "closed its connection")
	testutil.RequireEqual(t, "error", write.CheckClient(), errClientClosed)
}

func TestTimesAreThoseOfKernel(t *testing.T) {
	f := newGuardFixture(t)
	start := time.Now()
	_, _ = f.dialListener().Write([]byte{0})
	sentAt := time.Now()
	const delay = 2 * time.Second
	time.Sleep(delay)
	server := f.acceptConnection()
	for name, actual := range map[string]time.Time{"open time": server.openedAt, "receive time": server.GetReceiveTime()} {
		if actual.Before(start.Add(-delay/2)) || actual.After(sentAt.Add(delay/2)) {
			t.Errorf("%s=%v after the send, expected about 0 and not the accept delay of %v", name, actual.Sub(sentAt), delay)
		}
	}
}

func TestGuardForgetsOldestSource(t *testing.T) {
	f := newGuardFixture(t)
	_, server := f.openConnection()
	for index := range maxTrackedSources + 1 {
		f.requireResult(fmt.Sprint(index), newWrite(server, time.Unix(int64(index), 0)), "")
	}
	if _, found := f.guard.sources["0"]; found || len(f.guard.sources) != maxTrackedSources {
		t.Errorf("oldest source found=%t source count=%d, expected the newest %d", found, len(f.guard.sources), maxTrackedSources)
	}
}

func TestWriteOfAnOpenConnectionRunsOnlyIfItProvablyFollowsTheLastOne(t *testing.T) {
	f := newGuardFixture(t)
	_, oldServer := f.openConnection()
	_, newServer := f.openConnection()
	writtenAt := time.Now().Add(time.Minute)
	f.requireResult("a", Write{Connection: newServer, ReceivedAt: writtenAt}, "")
	for sentAfter, expectedIsFinal := range map[time.Time]bool{newServer.openedAt.Add(-time.Second): true, newServer.openedAt: false, writtenAt.Add(-1): false} {
		err := f.guard.RunWrite("a", Write{Connection: oldServer, SentAfter: sentAfter, IdleSince: sentAfter, ReceivedAt: writtenAt.Add(time.Second)}, func() error { return nil })
		if !errors.Is(err, ErrOrderUnknown) || errors.Is(err, model.ErrRefused) != expectedIsFinal {
			t.Errorf("error=%v, expected an unknown order, and a final refusal=%t", err, expectedIsFinal)
		}
	}
	f.requireResult("a", Write{Connection: oldServer, SentAfter: writtenAt, ReceivedAt: writtenAt.Add(time.Second)}, "")
}

func TestConcurrentRequestToShedOnAPooledConnectionCanBeRepeated(t *testing.T) {
	f := newGuardFixture(t)
	_, pooledServer := f.openConnection()
	_, newServer := f.openConnection()
	openedAt := newServer.openedAt
	f.requireResult("a", Write{Connection: newServer, ReceivedAt: openedAt}, "")
	for delay, expectedIsFinal := range map[time.Duration]bool{0: false, MinRetransmissionTimeout - 1: false, MinRetransmissionTimeout: true} {
		write := Write{Connection: pooledServer, SentAfter: openedAt.Add(-time.Second), ReceivedAt: openedAt.Add(delay), Proposal: model.ProposalRequest{Kilowatts: 7}}
		if err := f.guard.RunWrite("a", write, func() error { return nil }); !errors.Is(err, ErrOrderUnknown) || errors.Is(err, model.ErrRefused) != expectedIsFinal {
			t.Errorf("delay=%v: error=%v, expected an unknown order, and a final refusal=%t", delay, err, expectedIsFinal)
		}
	}
}

func TestTimeTagFromBeforeABackwardClockStepIsIgnored(t *testing.T) {
	f := newGuardFixture(t)
	_, server := f.openConnection()
	now := time.Now().Round(0)
	f.requireResult("a", Write{Connection: server, TimeTag: now.Add(time.Hour)}, "")
	f.requireResult("a", Write{Connection: server, TimeTag: now}, "")
	f.requireResult("a", Write{Connection: server, TimeTag: now.Add(-time.Second)}, "time tag")
}

func TestConcurrentWriteRunsOnlyIfItAsksForNoLess(t *testing.T) {
	f := newGuardFixture(t)
	_, first := f.openConnection()
	_, second := f.openConnection()
	for proposal, isRefused := range map[model.ProposalRequest]bool{
		{}: true, {Kilowatts: 4, SlotCount: 40}: true, {Kilowatts: 6, SlotCount: 1}: true, {Kilowatts: 5, SlotCount: 40}: false, {Kilowatts: 6, SlotCount: 40}: false,
	} {
		var guard WriteGuard
		newer, older := newWrite(second, time.Now()), newWrite(first, time.Now().Add(-concurrencyWindow/2))
		newer.Proposal, older.Proposal = model.ProposalRequest{Kilowatts: 5, SlotCount: 40}, proposal
		testutil.RequireNoError(t, guard.RunWrite("a", newer, func() error { return nil }))
		if err := guard.RunWrite("a", older, func() error { return nil }); errors.Is(err, ErrOrderUnknown) != isRefused {
			t.Errorf("proposal=%+v: error=%v, expected a refusal=%t", proposal, err, isRefused)
		}
	}
}

func TestConnectionThatOpenedBeforeTheOtherWriteWasAnsweredProvesNoOrder(t *testing.T) {
	openedAt := time.Now().Add(-time.Second)
	for replyDelay, expected := range map[time.Duration]bool{-time.Millisecond: true, 100 * time.Millisecond: false} {
		pooled := &Conn{acceptEvent: 1}
		pooled.repliedAt.Store(new(openedAt.Add(replyDelay)))
		pooled.closedAt.Store(new(openedAt.Add(101 * time.Millisecond)))
		write := Write{Connection: &Conn{acceptEvent: 2, openedAt: openedAt}}
		testutil.RequireEqual(t, fmt.Sprint("isProvablyLater with replyDelay=", replyDelay), write.isProvablyLater(sourceState{connection: pooled, receivedAt: openedAt}), expected)
	}
}

func TestWaitForACloseHasItsWholeMarginOnAFastNetwork(t *testing.T) {
	_, server := newGuardFixture(t).openConnection()
	start := time.Now()
	server.WaitForPendingClose()
	testutil.RequireEqual(t, "the wait lasts at least 20 ms", time.Since(start) >= 20*time.Millisecond, true)
}

func TestConnectionThatIsAcceptedAfterAWriteNeedsProofOfOrder(t *testing.T) {
	f := newGuardFixture(t)
	_, active := f.openConnection()
	f.dialListener()
	time.Sleep(MinRetransmissionTimeout + 2*kernelTick)
	f.requireResult("a", newWrite(active, time.Now()), "")
	testutil.RequireEqual(t, "needs proof", f.guard.NeedsProof("a", f.acceptConnection()), true)
}
