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
	"math/big"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// issueNumberedCertificate returns a certificate that has been valid for age. It is self-signed if issuer is nil.
func issueNumberedCertificate(t *testing.T, issuer *tls.Certificate, name string, serialNumber int64, age time.Duration) *tls.Certificate {
	certificate := issueCertificate(t, nil, name, time.Hour)
	certificate.Leaf.SerialNumber, certificate.Leaf.NotBefore = big.NewInt(serialNumber), time.Now().Add(-age)
	issuer = cmp.Or(issuer, certificate)
	encoded, err := x509.CreateCertificate(rand.Reader, certificate.Leaf, issuer.Leaf, certificate.Leaf.PublicKey, issuer.PrivateKey)
	testutil.RequireNoError(t, err)
	certificate.Leaf, err = x509.ParseCertificate(encoded)
	testutil.RequireNoError(t, err)
	certificate.Certificate = [][]byte{encoded}
	return certificate
}

// encodeRevocation returns a PEM CRL whose issuer name is a UTF8String. In the certificates, it is a PrintableString.
func encodeRevocation(t *testing.T, signer *tls.Certificate, serialNumber int64, entry x509.RevocationListEntry) string {
	issuer, name := *signer.Leaf, asn1.RawValue{Tag: asn1.TagUTF8String, Bytes: []byte(signer.Leaf.Subject.CommonName)}
	issuer.RawSubject, _ = asn1.Marshal(pkix.RDNSequence{{{Type: asn1.ObjectIdentifier{2, 5, 4, 3}, Value: name}}})
	entry.SerialNumber, entry.RevocationTime = big.NewInt(serialNumber), time.Now()
	list := &x509.RevocationList{Number: big.NewInt(1), RevokedCertificateEntries: []x509.RevocationListEntry{entry}}
	encoded, err := x509.CreateRevocationList(rand.Reader, list, &issuer, signer.PrivateKey.(ed25519.PrivateKey))
	testutil.RequireNoError(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: encoded}))
}

func encodeCertificates(certificates ...*tls.Certificate) (encoded []byte) {
	for _, certificate := range certificates {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Leaf.Raw})...)
	}
	return encoded
}

func TestCRLCoversTheCertificatesOfItsSigner(t *testing.T) {
	root, successor := issueNumberedCertificate(t, nil, "root", 1, time.Hour), issueNumberedCertificate(t, nil, "root", 1, time.Minute)
	intermediate := issueNumberedCertificate(t, root, "intermediate", 2, time.Hour)
	issuing := issueNumberedCertificate(t, intermediate, "issuing", 3, time.Hour)
	authorityFile := encodeCertificates(root, successor, intermediate, issuing)
	revoke := func(signer *tls.Certificate, serialNumber int64) string {
		return encodeRevocation(t, signer, serialNumber, x509.RevocationListEntry{})
	}
	const masterSerialNumber = 7
	for name, test := range map[string]struct {
		issuer   *tls.Certificate
		lists    string
		isServed bool
	}{
		"revoked master":                      {root, revoke(root, masterSerialNumber), false},
		"revoked CA in the CA file":           {intermediate, revoke(root, 2), false},
		"revoked CA two levels up":            {issuing, revoke(root, 2), false},
		"revoked by the new key of its CA":    {root, revoke(successor, masterSerialNumber), false},
		"serial number of the root":           {root, revoke(root, 1), true},
		"serial number of another CA":         {intermediate, revoke(root, masterSerialNumber), true},
		"serial number of the earlier key":    {successor, revoke(root, masterSerialNumber), true},
		"serial number of the new key":        {root, revoke(root, 9) + revoke(successor, masterSerialNumber), true},
		"entry with the reason removeFromCRL": {root, encodeRevocation(t, root, masterSerialNumber, x509.RevocationListEntry{ReasonCode: 8}), true},
	} {
		t.Run(name, func(t *testing.T) {
			options, stationAuthority := newTLSOptions(t)
			testutil.RequireNoError(t, os.WriteFile(options.TLS.AuthorityFile, authorityFile, 0o600))
			testutil.RequireNoError(t, os.WriteFile(options.TLS.RevocationFile, []byte(test.lists), 0o600))
			server, _ := startServer(t, options)
			master := issueNumberedCertificate(t, test.issuer, "scada", masterSerialNumber, time.Minute)
			testutil.RequireEqual(t, "master is served", answersTestFrame(dialTLS(t, server, stationAuthority, master, tls.VersionTLS13)), test.isServed)
		})
	}
}

func TestIndirectCRLIsRefused(t *testing.T) {
	options, authority := newTLSOptions(t)
	entry := x509.RevocationListEntry{ExtraExtensions: []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 29}, Critical: true, Value: []byte{0x30, 0}}}}
	testutil.RequireNoError(t, os.WriteFile(options.TLS.RevocationFile, []byte(encodeRevocation(t, authority, 7, entry)), 0o600))
	if _, err := Start(options, fieldbustest.NewBackend()); !strings.Contains(fmt.Sprint(err), "expected a direct CRL") {
		t.Errorf("error=%v, expected the refusal of an indirect CRL", err)
	}
}

func TestRevokedMasterIsNotServedOnceTheReloadHasReturned(t *testing.T) {
	options, authority := newTLSOptions(t)
	server, _ := startServer(t, options)
	master := issueCertificate(t, authority, "scada", time.Hour)
	connection := dialTLS(t, server, authority, master, tls.VersionTLS13)
	testutil.RequireEqual(t, "is served before the reload", answersTestFrame(connection), true)
	writeRevocations(t, options.TLS.RevocationFile, authority, master)
	server.ReloadCredentials()
	testutil.RequireEqual(t, "is served after the reload", answersTestFrame(connection), false)
}

func TestHealthStatesTheExpiriesAndTheResultOfTheLastReload(t *testing.T) {
	options, authority := newTLSOptions(t)
	server, _ := startServer(t, options)
	writeAuthorities := func(certificates ...*tls.Certificate) {
		testutil.RequireNoError(t, os.WriteFile(options.TLS.AuthorityFile, encodeCertificates(certificates...), 0o600))
		server.ReloadCredentials()
	}
	writeAuthorities()
	health := server.GetHealth()
	testutil.RequireEqual(t, "flags", []bool{health.IsListening, health.HasReloadFailed, health.CertificateExpiry.IsZero()}, []bool{true, true, false})

	replaced, other := issueCertificate(t, nil, "authority", time.Minute), issueCertificate(t, nil, "other", 30*time.Minute)
	writeAuthorities(replaced, authority, other)
	testutil.RequireEqual(t, "the reload has failed", server.GetHealth().HasReloadFailed, false)
	testutil.RequireEqual(t, "expiry of the CAs", server.GetHealth().AuthorityExpiry, other.Leaf.NotAfter)
}
