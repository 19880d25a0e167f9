package api

import (
	"crypto/tls"
	"encoding/base64"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/api/apitest"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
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
		if _, err := Start(options, backendtest.NewBackend()); err == nil || !strings.Contains(err.Error(), testCase.substring) || strings.Contains(err.Error(), "secret") {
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
		f.assertJSON(f.sendRequest("GET", "/healthz", "", header, "Host: substation.example"), `{"live": true, "armed": false}`)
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
		f.assertJSON(f.sendRequest("GET", "/healthz", "", headers...), `{"live": true, "armed": false}`)
	}
}
