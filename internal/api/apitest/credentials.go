// Package apitest provides credentials for tests of the HTTP server and its clients.
package apitest

import (
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

// Token is the content of Credentials.TokenFile.
const Token = "test-token-0123456789"

// Credentials names private files. The certificate is self-signed and valid for 127.0.0.1.
type Credentials struct {
	CertificateFile, KeyFile, TokenFile string
	Roots                               *x509.CertPool
}

// WriteCredentials writes the standard library's test certificate and Token to a temporary directory.
func WriteCredentials(t testing.TB) Credentials {
	t.Helper()
	server := httptest.NewTLSServer(nil)
	server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return Credentials{
		CertificateFile: writeFile("api.crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})),
		KeyFile:         writeFile("api.key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
		TokenFile:       writeFile("api.token", []byte(Token+"\r\n")),
		Roots:           roots,
	}
}
