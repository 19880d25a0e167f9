package node_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const releaseRequest = "POST /v1/release HTTP/1.1\r\nHost: localhost\r\n\r\n"

// pauseController returns when the process is stopped.
func (c *testCluster) pauseController(id int) (resume func()) {
	process := c.processes[id].command.Process
	testutil.RequireNoError(c.t, process.Signal(syscall.SIGSTOP))
	testutil.WaitUntil(c.t, conditionTimeout, "all threads are stopped", func() bool {
		threads, err := procfs.AllThreads(process.Pid)
		for _, thread := range threads {
			if stat, _ := thread.Stat(); stat.State != "T" {
				return false
			}
		}
		return err == nil
	})
	return func() { testutil.RequireNoError(c.t, process.Signal(syscall.SIGCONT)) }
}

// sendRawRequest opens a connection that ends with the test.
func sendRawRequest(t *testing.T, address, request string) net.Conn {
	t.Helper()
	target, err := net.ResolveTCPAddr("tcp", address)
	testutil.RequireNoError(t, err)
	connection := fieldbustest.DialFrom(t, "127.0.0.1", target)
	_, err = io.WriteString(connection, request)
	testutil.RequireNoError(t, err)
	return connection
}

// requireReply reads until the input contains one of the alternatives. It answers an IEC 104 test frame.
func requireReply(t *testing.T, connection net.Conn, alternatives ...string) {
	t.Helper()
	for received, buffer := "", make([]byte, 1024); ; {
		byteCount, err := connection.Read(buffer)
		received += string(buffer[:byteCount])
		if before, after, found := strings.Cut(received, "\x68\x04\x43\x00\x00\x00"); found {
			received = before + after
			_, _ = connection.Write(fieldbustest.DecodeHex("68 04 83000000"))
		}
		for _, expected := range alternatives {
			if strings.Contains(received, expected) {
				return
			}
		}
		if err != nil {
			t.Fatalf("reply=%q error=%v, expected one of %q", received, err, alternatives)
		}
	}
}

func TestReleaseSentToPausedControllerDoesNotEndLaterOrder(t *testing.T) {
	// The short pause ends within the lifetime of the release, so only the order of the commands stops it.
	for _, pause := range []time.Duration{0, 5 * time.Second} {
		t.Run(fmt.Sprint("further pause of ", pause), func(t *testing.T) {
			c := newTestCluster(t, 5, 2)
			c.startAll(nil)
			all, address := []int{0, 1, 2, 3, 4}, c.config.GetAPIAddress(4).String()
			c.waitForSheddingState(all, 120_000, func(client.Status) bool { return true })
			resume := c.pauseController(4)
			waiting := sendRawRequest(t, address, releaseRequest)
			sendRawRequest(t, address, releaseRequest).Close()
			clientError := make(chan error, 1)
			go func(apiClient *client.Client) {
				_, err := apiClient.ReleaseHolds(t.Context())
				clientError <- err
			}(c.getClient(4))
			time.Sleep(time.Second)
			c.runClientCommand(1, 0, "order", "200000")
			time.Sleep(pause)
			resume()
			requireReply(t, waiting, "HTTP/1.1 409", "HTTP/1.1 503")
			if err := <-clientError; !client.HasStatusCode(err, 409) && !client.HasStatusCode(err, 503) {
				t.Errorf("error=%v, expected status 409 or 503", err)
			}
			c.waitForOutcome(1, getCurrentSlot()+8)
			c.waitForSheddingState(all, 200_000, func(status client.Status) bool { return status.Order != nil })
		})
	}
}

func TestPausedControllerRunsOnlyLastProposalOfSource(t *testing.T) {
	for name, protocol := range map[string]struct {
		encodeProposal      func(kilowatts uint32) string
		acceptance, refusal string
	}{
		"http": {func(kilowatts uint32) string {
			body := fmt.Sprintf(`{"setpoint_kw": %d, "slot_count": 1000}`, kilowatts)
			return fmt.Sprintf("PUT /v1/proposal HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		}, "HTTP/1.1 200", `"error"`},
		"modbus": {func(kilowatts uint32) string {
			return string(binary.BigEndian.AppendUint32(fieldbustest.DecodeHex("0001 0000 000b 01 10 0000 0002 04"), kilowatts))
		}, "\x01\x10", "\x01\x90"},
		"iec104": {func(kilowatts uint32) string {
			header := fieldbustest.DecodeHex("68 04 07000000 68 12 0000 0000 32 01 0600 0100 d00700")
			return string(binary.LittleEndian.AppendUint32(header, math.Float32bits(float32(kilowatts)))) + "\x00"
		}, "\x32\x01\x07", "\x32\x01\x47"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 1)
			address, flags := c.config.GetAPIAddress(0).String(), []string(nil)
			if name != "http" {
				address = fmt.Sprint("127.0.0.1:", findFreePort())
				flags = []string{"--" + name + "-listen", address}
			}
			c.startController(0, nil, flags...)
			c.startController(1, nil)
			c.startController(2, nil)
			c.waitForLiveness(0, true)
			resume := c.pauseController(0)
			var abandoned []net.Conn
			for range 8 {
				abandoned = append(abandoned, sendRawRequest(t, address, protocol.encodeProposal(0)))
			}
			time.Sleep(300 * time.Millisecond)
			last := sendRawRequest(t, address, protocol.encodeProposal(5000))
			closed := sendRawRequest(t, address, protocol.encodeProposal(9000))
			testutil.RequireNoError(t, closed.(*net.TCPConn).CloseWrite())
			time.Sleep(300 * time.Millisecond)
			resume()
			_, _ = io.ReadAll(closed)
			for _, connection := range append(abandoned, last) {
				requireReply(t, connection, protocol.acceptance, protocol.refusal)
			}
			// The log has the request even if the controller, having been paused, could not deliver it.
			page, err := c.getClient(0).ListAuditEntries(t.Context(), client.AuditQuery{Count: 1})
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "kW of the last request that reached the engine", *page.Entries[0].SetpointKilowatts, 5000)
		})
	}
}

func TestOrderFailsWhileClusterIsDisarmed(t *testing.T) {
	c := newTestCluster(t, 7, 1)
	c.startAll(nil)
	// Four of the five acceptors remain, so slots are decided. But three absent controllers exceed max_excluded.
	survivors, stopped := []int{0, 1, 2, 3}, []int{4, 5, 6}
	hasNoOrder := func(status client.Status) bool { return status.Order == nil }
	c.waitForSheddingState(survivors, 120_000, hasNoOrder)
	for _, id := range stopped {
		c.processes[id].stop(syscall.SIGKILL)
	}
	// The controller is still armed for about a second, so it takes this order unless the host is overloaded.
	if output := c.runClientCommand(0, 1, "order", "200000"); !strings.Contains(output, "armed") {
		t.Errorf("output=%s, expected it to say that the cluster is not armed", output)
	}
	if output := c.runClientCommand(0, 0, "release"); !strings.Contains(output, "The output has not followed") {
		t.Errorf("output=%s, expected it to say that the output has not followed", output)
	}
	if output := c.runClientCommand(0, 1, "order", "300000"); !strings.Contains(output, "HTTP 503") {
		t.Errorf("output=%s, expected HTTP 503", output)
	}
	for _, id := range stopped {
		c.startController(id, nil)
	}
	c.waitForSheddingState(survivors, 0, hasNoOrder)
}
