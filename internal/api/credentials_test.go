package api

import (
	"bufio"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/api/apitest"
	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func getSecret(name string) string { return name + "-0123456789abcdef" }

func getAuthorization(name string) string { return "Authorization: Bearer " + getSecret(name) }

// writeTokens takes entries in the form "name role".
func writeTokens(t *testing.T, path string, entries ...string) {
	t.Helper()
	var content strings.Builder
	for _, entry := range entries {
		fmt.Fprintln(&content, entry, getSecret(strings.Fields(entry)[0]))
	}
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content.String()), 0o600))
}

func startTokenFixture(t *testing.T, entries ...string) (f *fixture, tokenFile string) {
	options := newOptions()
	options.TokenFile = filepath.Join(t.TempDir(), "api.token")
	writeTokens(t, options.TokenFile, entries...)
	return startFixture(t, options), options.TokenFile
}

func TestRoles(t *testing.T) {
	f, _ := startTokenFixture(t, "prometheus read", "scada propose", "alice admin")
	for _, request := range []struct {
		method, path, body string
		role               tokens.Role
	}{
		{"GET", "/metrics", "", tokens.RoleRead}, {"GET", "/v1/audit", "", tokens.RoleRead}, {"GET", "/", "", tokens.RoleRead},
		{"PUT", "/v1/proposal", `{"setpoint_kw": 1}`, tokens.RolePropose}, {"DELETE", "/v1/proposal", "", tokens.RolePropose},
		{"PUT", "/v1/maintenance", "", tokens.RoleAdmin}, {"DELETE", "/v1/maintenance", "", tokens.RoleAdmin},
		{"POST", "/v1/release", "", tokens.RoleAdmin}, {"PUT", "/v1/order", `{"setpoint_kw": 1}`, tokens.RoleAdmin},
		{"PUT", "/v1/blocked/1", "", tokens.RoleAdmin}, {"DELETE", "/v1/blocked/1", "", tokens.RoleAdmin},
	} {
		for role, name := range []string{"prometheus", "scada", "alice"} {
			actual := f.sendRequest(request.method, request.path, request.body, getAuthorization(name))
			if tokens.Role(role) < request.role {
				f.assertError(actual, 403, "needs the role "+request.role.String())
			} else if actual.statusCode != http.StatusOK {
				t.Errorf("request=%v token=%s: status=%d, expected 200", request, name, actual.statusCode)
			}
		}
	}
	var sources []string
	for _, proposal := range f.backend.ListProposals() {
		sources = append(sources, proposal.Source.Name)
	}
	for _, command := range f.backend.ListCommands() {
		sources = append(sources, command.Source.Name)
	}
	testutil.RequireEqual(t, "sources", strings.Join(sources, " "), "scada alice scada alice alice alice alice alice")
	f.assertError(f.sendRequest("GET", "/readyz", ""), 401, "token")
	f.assertMetrics([]string{getAuthorization("prometheus")}, `api_denied_requests_total{reason="role"} 14`, `api_denied_requests_total{reason="token"} 1`)
}

func TestEachKindOfDenialIsLoggedAtBoundedRate(t *testing.T) {
	logPath := filepath.Join(t.TempDir(), "log")
	logFile, err := os.Create(logPath)
	testutil.RequireNoError(t, err)
	defer logFile.Close()
	options := newOptions()
	options.TokenFile, options.Logger = logPath+".token", slog.New(slog.NewTextHandler(logFile, nil))
	writeTokens(t, options.TokenFile, "prometheus read")
	f := startFixture(t, options)
	for range 20 {
		for _, header := range []string{getAuthorization("alice"), getAuthorization("prometheus"), "Sec-Fetch-Site: cross-site"} {
			f.sendRequest("POST", "/v1/release?token="+getSecret("alice"), "", header)
		}
	}
	log, _ := os.ReadFile(logPath)
	for text, expected := range map[string]int{"wrong token": 5, "token_name=prometheus": 5, "origin": 5, `request="POST /v1/release"`: 15, "in clear text": 1, getSecret(""): 0} {
		testutil.RequireEqual(t, "log entries with "+text, strings.Count(string(log), text), expected)
	}
}

func TestReloadReplacesTokensOrKeepsThem(t *testing.T) {
	f, tokenFile := startTokenFixture(t, "alice admin", "bob admin")
	openStream := func(name string) *bufio.Reader {
		return f.readReplyHeader(f.openConnection(1, "GET /v1/events HTTP/1.1\r\nHost: localhost\r\n"+getAuthorization(name)+"\r\n\r\n"))
	}
	aliceStream, bobStream := openStream("alice"), openStream("bob")
	// An empty file must not open the server to everyone.
	writeTokens(t, tokenFile)
	if err := f.server.Reload(); err == nil || !strings.Contains(err.Error(), tokenFile) {
		t.Errorf("error=%v, expected one that names the file", err)
	}
	f.assertError(f.sendRequest("GET", "/healthz", ""), 401, "token")
	f.assertMetrics([]string{getAuthorization("bob")}, "api_reload_failed 1")

	writeTokens(t, tokenFile, "alice read", "carol admin")
	testutil.RequireNoError(t, f.server.Reload())
	f.assertMetrics([]string{getAuthorization("carol")}, "api_reload_failed 0")
	f.assertError(f.sendRequest("POST", "/v1/release", "", getAuthorization("alice")), 403, "role read")
	f.assertError(f.sendRequest("GET", "/healthz", "", getAuthorization("bob")), 401, "token")
	f.assertStreamDelivers(aliceStream)
	if rest, err := io.ReadAll(bobStream); err != nil || strings.Contains(string(rest), "data:") {
		t.Errorf("stream=%q error=%v, expected the removed token's stream to end without an event", rest, err)
	}
}

// renewCertificate replaces the certificate file with one for the same key that expires at notAfter.
func renewCertificate(t *testing.T, credentials apitest.Credentials, notAfter time.Time) {
	t.Helper()
	pair, err := tls.LoadX509KeyPair(credentials.CertificateFile, credentials.KeyFile)
	testutil.RequireNoError(t, err)
	pair.Leaf.NotAfter = notAfter
	encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(credentials.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
}

func TestCertificateExpiryIsReportedAndReloadRenews(t *testing.T) {
	const day = 24 * time.Hour
	var log strings.Builder
	credentials, now := apitest.WriteCredentials(t), time.Now().Truncate(time.Second)
	options := newSecureOptions(credentials)
	options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	renewCertificate(t, credentials, now.Add(-day))
	testutil.RequireNoError(t, os.WriteFile(options.TokenFile, fmt.Appendf(nil, "a read sha256 %x", sha256.Sum256([]byte(apitest.Token))), 0o600))
	f := startFixture(t, options)
	f.baseURL = "https://" + f.server.GetAddress().String()
	var presentedExpiry time.Time
	f.httpClient.Transport = &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{
		InsecureSkipVerify: true, // A verifying client could not read the metric of an expired certificate.
		VerifyConnection: func(state tls.ConnectionState) error {
			presentedExpiry = state.PeerCertificates[0].NotAfter
			return nil
		},
	}}
	for index, step := range []struct {
		remaining time.Duration
		message   string
	}{{-day, `level=ERROR msg="the TLS certificate has expired`}, {29 * day, `level=WARN msg="the TLS certificate expires`}, {31 * day, ""}} {
		expiry := now.Add(step.remaining)
		if index > 0 {
			log.Reset()
			renewCertificate(t, credentials, expiry)
			testutil.RequireNoError(t, f.server.Reload())
		}
		f.assertMetrics([]string{"Authorization: Bearer " + apitest.Token}, fmt.Sprint("tls_certificate_expiry_timestamp_seconds ", float64(expiry.Unix())))
		if !presentedExpiry.Equal(expiry) || !strings.Contains(log.String(), step.message) || (step.message == "") != (log.Len() == 0) {
			t.Errorf("presented expiry=%v log=%q, expected %v and %q", presentedExpiry, &log, expiry, step.message)
		}
	}
}
