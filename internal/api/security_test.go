package api

import (
	"crypto/tls"
	"encoding/base64"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/api/apitest"
)

func newSecureOptions(credentials apitest.Credentials) Options {
	options := newOptions()
	options.TLSCertificateFile, options.TLSKeyFile, options.TokenFile = credentials.CertificateFile, credentials.KeyFile, credentials.TokenFile
	return options
}

func TestUnsafeOptionsAreRefused(t *testing.T) {
	for _, testCase := range []struct {
		substring string
		change    func(*Options) error
	}{
		{"requires TLS and a token", func(o *Options) error { o.Address, o.TokenFile = "0.0.0.0:0", ""; return nil }},
		{"requires TLS and a token", func(o *Options) error { o.Address, o.TLSCertificateFile, o.TLSKeyFile = ":0", "", ""; return nil }},
		{"api.token: mode=0644", func(o *Options) error { return os.Chmod(o.TokenFile, 0o644) }},
		{"api.key: mode=0644", func(o *Options) error { return os.Chmod(o.TLSKeyFile, 0o644) }},
		{"16 to 512", func(o *Options) error { return os.WriteFile(o.TokenFile, []byte("secret"), 0o600) }},
		{"api.crt", func(o *Options) error { return os.WriteFile(o.TLSCertificateFile, nil, 0o600) }},
		{"already in use", func(o *Options) error {
			o.Address = startFixture(t, newOptions()).server.GetAddress().String()
			return nil
		}},
	} {
		options := newSecureOptions(apitest.WriteCredentials(t))
		if err := testCase.change(&options); err != nil {
			t.Fatal(err)
		}
		if _, err := Start(options, apitest.NewBackend(), NewHub()); err == nil || !strings.Contains(err.Error(), testCase.substring) || strings.Contains(err.Error(), "secret") {
			t.Errorf("error=%v, expected one with %q and without the token", err, testCase.substring)
		}
	}
}

func TestTokenIsRequiredOnEveryPath(t *testing.T) {
	credentials := apitest.WriteCredentials(t)
	f := startFixture(t, newSecureOptions(credentials))
	f.baseURL = "https://" + f.server.GetAddress().String()
	f.httpClient.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: credentials.Roots}}
	for _, path := range []string{"/", "/dashboard/snapshot", "/v1/status", "/v1/events", "/metrics", "/healthz", "/missing"} {
		f.assertError(f.sendRequest("GET", path, ""), 401, "token")
	}
	for _, value := range []string{"Bearer", "Bearer " + apitest.Token + "0", apitest.Token} {
		f.assertError(f.sendRequest("PUT", "/v1/proposal", `{"setpoint_kw": 1}`, "Authorization: "+value), 401, "token")
	}
	basic := "Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte("operator:"+apitest.Token))
	for _, header := range []string{"Authorization: Bearer " + apitest.Token, basic} {
		f.assertJSON(f.sendRequest("GET", "/healthz", "", header, "Host: substation.example"), `{"live": true}`)
	}
	// A browser adds cached Basic credentials to the requests of any page.
	f.assertError(f.sendRequest("PUT", "/v1/proposal", `{"setpoint_kw": 1}`, basic, "Sec-Fetch-Site: cross-site"), 403, "cross-origin")
	if proposals := f.backend.ListProposals(); len(proposals) != 0 {
		t.Errorf("proposals=%v, expected none", proposals)
	}
}

func TestBrowserGuard(t *testing.T) {
	f := startFixture(t, newOptions())
	for _, headers := range [][]string{
		{"Origin: http://page.example"}, {"Origin: null"}, {"Origin: http://127.0.0.1:1"}, {"Sec-Fetch-Site: same-site"}, {"Sec-Fetch-Site: cross-site"},
		{"Host: page.example", "Origin: http://page.example", "Sec-Fetch-Site: same-origin"}, {"Host: localhost.example"},
	} {
		f.assertError(f.sendRequest("PUT", "/v1/proposal", `{"setpoint_kw": 1}`, headers...), 403, "")
		f.assertError(f.sendRequest("DELETE", "/v1/proposal", "", append(headers, "Sec-Fetch-Dest: document")...), 403, "")
		f.assertError(f.sendRequest("GET", "/v1/events", "", headers...), 403, "")
	}
	if proposals := f.backend.ListProposals(); len(proposals) != 0 {
		t.Errorf("proposals=%v, expected none", proposals)
	}
	for _, headers := range [][]string{{"Origin: " + f.baseURL}, {"Host: LOCALHOST:1"}, {"Host: [::1]:1"}, {"Sec-Fetch-Site: cross-site", "Sec-Fetch-Dest: document"}} {
		f.assertJSON(f.sendRequest("GET", "/healthz", "", headers...), `{"live": true}`)
	}
}

func TestRateLimitOfReadsLeavesOtherClassesAvailable(t *testing.T) {
	f := startFixture(t, newOptions())
	var last reply
	// Each of these requests takes 100 tokens and, being past retention, has a short reply.
	for range 10_000 {
		if last = f.sendRequest("GET", "/v1/slots?from=0&to=999", ""); last.statusCode != http.StatusGone {
			break
		}
	}
	f.assertError(last, 429, "2000 per second")
	if retryAfter := last.header.Get("Retry-After"); retryAfter != "1" {
		t.Errorf("Retry-After=%q, expected 1", retryAfter)
	}
	f.assertJSON(f.sendRequest("DELETE", "/v1/proposal", ""), `{"last_slot": 7200000000}`)
	// These requests exceed what remains in the bucket of reads.
	for range 2000 {
		if _, err := f.client.GetStatus(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if actual := f.sendRequest("GET", "/healthz", "", "Padding: "+strings.Repeat("x", 2*maxHeaderBytes)); actual.statusCode != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("large header: status=%d, expected 431", actual.statusCode)
	}
}

func TestIncompleteRequestIsDisconnected(t *testing.T) {
	t.Parallel()
	connection, err := net.Dial("tcp", startFixture(t, newOptions()).server.GetAddress().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(4 * readTimeout))
	_, _ = io.WriteString(connection, "PUT /v1/proposal HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n{")
	if _, err := io.ReadAll(connection); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the connection is open after %v, expected a timeout of %v", 4*readTimeout, readTimeout)
	}
}

func TestConnectionLimits(t *testing.T) {
	listener := &limitedListener{limits: ConnectionLimits{Total: 3, PerRemoteHost: 1}, countByHost: map[netip.Addr]int{}}
	remote, loopback := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("127.0.0.1")
	for index, step := range []struct {
		host     netip.Addr
		expected bool
	}{{remote, true}, {remote, false}, {loopback, true}, {loopback, true}, {loopback, false}} {
		if actual := listener.admitHost(step.host); actual != step.expected {
			t.Errorf("connection %d from %v: admitted=%t, expected %t", index, step.host, actual, step.expected)
		}
	}
	if listener.releaseHost(remote); len(listener.countByHost) != 1 || !listener.admitHost(remote) {
		t.Errorf("counts=%v, expected the released host to be removed and admitted again", listener.countByHost)
	}
}
