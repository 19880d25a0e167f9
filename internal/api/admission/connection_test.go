package admission

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestWriteOutlastsItsDeadlineOnlyWhileTheClientReads(t *testing.T) {
	listener, err := Listen(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testutil.RequireNoError(t, err)
	defer listener.Close()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer client.Close()
	testutil.RequireNoError(t, client.(*net.TCPConn).SetReadBuffer(128<<10))
	server, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer server.Close()

	part := make([]byte, 1<<20)
	go func() { _, _ = io.CopyN(io.Discard, client, 2*int64(len(part))) }()
	for range 2 {
		_, err = server.Write(part)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, server.SetWriteDeadline(time.Now()))
	}
	go func() {
		// Each extension expires early, until the connection is closed.
		for server.SetWriteDeadline(time.Now()) == nil {
			time.Sleep(50 * time.Millisecond)
		}
	}()
	if _, err := server.Write(part); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error=%v, expected a timeout", err)
	}
}
