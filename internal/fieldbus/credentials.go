package fieldbus

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/inputfile"
)

// TLSOptions configures mutual TLS. The zero value turns it off. All files are PEM.
type TLSOptions struct {
	CertificateFile, KeyFile string
	// AuthorityFile holds the CAs of the masters, and RevocationFile, which is optional, their CRLs.
	AuthorityFile, RevocationFile string
	// Masters holds the common names of the certificates that may connect.
	Masters []string
}

func (o TLSOptions) isEnabled() bool {
	return o.CertificateFile+o.KeyFile+o.AuthorityFile+o.RevocationFile != "" || len(o.Masters) > 0
}

// credentials is the immutable content of the files that TLSOptions names.
type credentials struct {
	certificate *inbound.Certificate
	authorities *x509.CertPool
	revocations revocations
	masters     []string
	// authorityExpiry is when the first CA expires, not counting one that the file also has with a later expiry.
	authorityExpiry time.Time
}

func readCredentials(flagPrefix string, options TLSOptions) (*credentials, error) {
	required := append([]string{options.CertificateFile, options.KeyFile, options.AuthorityFile}, options.Masters...)
	if len(options.Masters) == 0 || slices.Contains(required, "") {
		return nil, fmt.Errorf("TLS requires all of %s-tls-cert, %[1]s-tls-key, %[1]s-tls-ca and %[1]s-tls-masters", flagPrefix)
	}
	certificate, err := inbound.ReadCertificate(options.CertificateFile, options.KeyFile)
	if err != nil {
		return nil, err
	}
	authorities, err := readPEMFile(options.AuthorityFile, "CERTIFICATE", x509.ParseCertificate)
	if err != nil {
		return nil, fmt.Errorf("%s-tls-ca=%q: %w", flagPrefix, options.AuthorityFile, err)
	}
	loaded := &credentials{certificate, x509.NewCertPool(), nil, options.Masters, findFirstExpiry(authorities)}
	for _, authority := range authorities {
		loaded.authorities.AddCert(authority)
	}
	if options.RevocationFile == "" {
		return loaded, nil
	}
	if loaded.revocations, err = readRevocations(options.RevocationFile, authorities); err != nil {
		return nil, fmt.Errorf("%s-tls-crl=%q: %w", flagPrefix, options.RevocationFile, err)
	}
	return loaded, nil
}

// findFirstExpiry takes at least one certificate.
func findFirstExpiry(authorities []*x509.Certificate) time.Time {
	expiryByName := map[string]time.Time{}
	for _, authority := range authorities {
		if name := authority.Subject.String(); authority.NotAfter.After(expiryByName[name]) {
			expiryByName[name] = authority.NotAfter
		}
	}
	return slices.MinFunc(slices.Collect(maps.Values(expiryByName)), time.Time.Compare)
}

// readPEMFile requires at least one block, and that all are complete and have blockType.
func readPEMFile[Item any](path, blockType string, parse func([]byte) (Item, error)) (items []Item, _ error) {
	content, err := inputfile.Read(path, inputfile.MaxCertificateBytes)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(content); block != nil && block.Type == blockType; block, rest = pem.Decode(rest) {
		item, err := parse(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("PEM block %d: %w", len(items)+1, err)
		}
		items = append(items, item)
	}
	if blockCount := max(1, bytes.Count(content, []byte("-----BEGIN"))); len(items) < blockCount {
		return nil, fmt.Errorf("found %d complete PEM blocks of type %s, expected %d", len(items), blockType, blockCount)
	}
	return items, nil
}

// verifyMaster takes the chain that a master has presented, which is not empty.
func (c *credentials) verifyMaster(presented []*x509.Certificate) error {
	options := x509.VerifyOptions{
		Roots: c.authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, intermediate := range presented[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := presented[0].Verify(options)
	if err == nil {
		err = c.revocations.checkCertificates(slices.Concat(chains...))
	}
	name := presented[0].Subject.CommonName
	if err == nil && !slices.Contains(c.masters, name) {
		err = errors.New("it is not in the list of masters")
	}
	if err != nil {
		return fmt.Errorf("certificate with common name=%.64q: %w", name, err)
	}
	return nil
}
