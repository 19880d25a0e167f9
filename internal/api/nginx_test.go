package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

// nginxConfiguration sets only paths and proxy_pass, so buffering is at its default.
const nginxConfiguration = `daemon off; master_process off; pid nginx.pid; events {}
http {
	access_log off;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	server { listen unix:%s; location / { proxy_pass %s; } }
}`

func TestEventsPassDefaultNginxUnbuffered(t *testing.T) {
	testutil.RequireProbeSuccess(t, "nginx", "-v")
	f, directory := startFixture(t, newOptions()), t.TempDir()
	socketPath, configurationPath := filepath.Join(directory, "s"), filepath.Join(directory, "nginx.conf")
	testutil.RequireNoError(t, os.WriteFile(configurationPath, fmt.Appendf(nil, nginxConfiguration, socketPath, f.baseURL), 0o600))
	nginx := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", configurationPath, "-e", "stderr")
	nginx.Stderr = t.Output()
	testutil.RequireNoError(t, nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() })
	var connection net.Conn
	testutil.WaitUntil(t, ioTimeout, "nginx to listen", func() bool {
		connection, _ = net.Dial("unix", socketPath)
		return connection != nil
	})
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(ioTimeout))
	_, _ = io.WriteString(connection, "GET /v1/events HTTP/1.1\r\nHost: substation.example\r\n\r\n")
	// With buffering, one event and the heartbeats of ioTimeout would stay in nginx's buffer of 4 kB.
	f.assertStreamDelivers(f.readReplyHeader(rawConnection{connection, bufio.NewReader(connection)}))
}
