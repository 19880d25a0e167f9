package iec104

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// issueCertificate returns a self-signed CA if issuer is nil.
func issueCertificate(t *testing.T, issuer *tls.Certificate, name string, lifetime time.Duration) *tls.Certificate {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, NotAfter: time.Now().Add(lifetime), IsCA: issuer == nil,
		BasicConstraintsValid: true, KeyUsage: x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}
	issuer = cmp.Or(issuer, &tls.Certificate{Leaf: template, PrivateKey: private})
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, public, issuer.PrivateKey)
	testutil.RequireNoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	testutil.RequireNoError(t, err)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: private, Leaf: leaf}
}

func writePEMFile(t *testing.T, path, blockType string, content []byte) string {
	testutil.RequireNoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600))
	return path
}

func writeRevocations(t *testing.T, path string, issuer, revoked *tls.Certificate) string {
	entries := []x509.RevocationListEntry{{SerialNumber: revoked.Leaf.SerialNumber, RevocationTime: time.Now()}}
	list := &x509.RevocationList{Number: big.NewInt(1), RevokedCertificateEntries: entries}
	encoded, err := x509.CreateRevocationList(rand.Reader, list, issuer.Leaf, issuer.PrivateKey.(ed25519.PrivateKey))
	testutil.RequireNoError(t, err)
	return writePEMFile(t, path, "X509 CRL", encoded)
}

func newTLSOptions(t *testing.T) (options Options, authority *tls.Certificate) {
	options, authority = newTestOptions(), issueCertificate(t, nil, "authority", time.Hour)
	station, directory := issueCertificate(t, authority, "station", time.Hour), t.TempDir()
	key, _ := x509.MarshalPKCS8PrivateKey(station.PrivateKey)
	options.TLS = fieldbus.TLSOptions{
		CertificateFile: writePEMFile(t, filepath.Join(directory, "station.crt"), "CERTIFICATE", station.Leaf.Raw),
		KeyFile:         writePEMFile(t, filepath.Join(directory, "station.key"), "PRIVATE KEY", key),
		AuthorityFile:   writePEMFile(t, filepath.Join(directory, "ca.crt"), "CERTIFICATE", authority.Leaf.Raw),
		RevocationFile:  writeRevocations(t, filepath.Join(directory, "ca.crl"), authority, issueCertificate(t, authority, "old", 0)),
		Masters:         []string{"scada"},
	}
	return options, authority
}

// dialTLS presents no certificate if master is nil.
func dialTLS(t *testing.T, server *fieldbus.Station, authority, master *tls.Certificate, version uint16) *tls.Conn {
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "station", MinVersion: version, MaxVersion: version}
	config.RootCAs.AddCert(authority.Leaf)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return cmp.Or(master, &tls.Certificate{}), nil
	}
	return tls.Client(fieldbustest.DialFrom(t, "127.0.0.1", server.GetAddress()), config)
}

func answersTestFrame(connection io.ReadWriter) bool {
	reply := make([]byte, apciBytes)
	_, _ = connection.Write(fieldbustest.DecodeHex(testActivation))
	_, _ = io.ReadFull(connection, reply)
	return string(reply) == string(fieldbustest.DecodeHex(testConfirmation))
}

func TestTLSAdmitsOnlyAValidCertificateOfANamedMaster(t *testing.T) {
	options, authority := newTLSOptions(t)
	server, _ := startServer(t, options)
	for name, master := range map[string]*tls.Certificate{
		"valid": issueCertificate(t, authority, "scada", time.Hour), "missing": nil,
		"expired": issueCertificate(t, authority, "scada", -time.Hour), "unnamed": issueCertificate(t, authority, "laptop", time.Hour),
		"foreign": issueCertificate(t, issueCertificate(t, nil, "authority", time.Hour), "scada", time.Hour),
	} {
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			isServed := answersTestFrame(dialTLS(t, server, authority, master, version))
			testutil.RequireEqual(t, name+" certificate is served with "+tls.VersionName(version), isServed, name == "valid")
		}
	}
	isServed := answersTestFrame(fieldbustest.DialFrom(t, "127.0.0.1", server.GetAddress()))
	testutil.RequireEqual(t, "a master without TLS is served", isServed, false)
}

func TestVersion1CRLIsRefusedWithTheRemedy(t *testing.T) {
	options, _ := newTLSOptions(t)
	algorithm := pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 3, 101, 112}}
	content := []any{algorithm, pkix.Name{CommonName: "authority"}.ToRDNSequence(), time.Now().UTC()}
	encoded, err := asn1.Marshal([]any{content, algorithm, asn1.BitString{}})
	testutil.RequireNoError(t, err)
	writePEMFile(t, options.TLS.RevocationFile, "X509 CRL", encoded)
	_, err = Start(options, backendtest.NewBackend())
	if expected := "CRL version=1, expected 2: issue it again with a CRL number"; !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("error=%v, expected %q", err, expected)
	}
}

func TestReloadRevokesOpenConnectionsAndKeepsCredentialsAfterAnError(t *testing.T) {
	options, authority := newTLSOptions(t)
	server, _ := startServer(t, options)
	revoked, renewed := issueCertificate(t, authority, "scada", time.Hour), issueCertificate(t, authority, "scada", time.Hour)
	connectMaster := func(master *tls.Certificate) *tls.Conn {
		return dialTLS(t, server, authority, master, tls.VersionTLS13)
	}
	first, second := connectMaster(revoked), connectMaster(renewed)
	testutil.RequireEqual(t, "both are served", answersTestFrame(first) && answersTestFrame(second), true)
	writeRevocations(t, options.TLS.RevocationFile, authority, revoked)
	server.ReloadCredentials()
	fieldbustest.RequireDisconnected(t, first)

	testutil.RequireNoError(t, os.Truncate(options.TLS.RevocationFile, 100))
	server.ReloadCredentials()
	isServed := []bool{answersTestFrame(connectMaster(revoked)), answersTestFrame(connectMaster(renewed)), answersTestFrame(second)}
	testutil.RequireEqual(t, "revoked, renewed and open connection are served", isServed, []bool{false, true, true})
}

func TestInvalidTLSOptionsNameTheirCause(t *testing.T) {
	foreign := issueCertificate(t, nil, "foreign", time.Hour)
	for expected, modify := range map[string]func(*Options){
		"requires all of":              func(o *Options) { o.TLS.Masters = nil },
		"key file=":                    func(o *Options) { o.TLS.CertificateFile = o.TLS.AuthorityFile },
		"--iec104-tls-ca=":             func(o *Options) { o.TLS.AuthorityFile = o.TLS.KeyFile },
		"expected a signature":         func(o *Options) { writeRevocations(t, o.TLS.RevocationFile, foreign, foreign) },
		"one of the certificate names": func(o *Options) { o.Operators = []string{"10.0.0.1"} },
		"expected an IP address":       func(o *Options) { o.TLS, o.Operators = fieldbus.TLSOptions{}, []string{"scada"} },
	} {
		options, _ := newTLSOptions(t)
		modify(&options)
		if _, err := Start(options, fieldbustest.NewBackend()); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error=%v, expected one that contains %q", err, expected)
		}
	}
}
