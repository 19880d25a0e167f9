package fieldbus

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"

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

type certificateID struct{ issuer, serialNumber string }

// credentials is the immutable content of the files that TLSOptions names.
type credentials struct {
	certificate *inbound.Certificate
	authorities *x509.CertPool
	isRevoked   map[certificateID]bool
	masters     []string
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
	loaded := &credentials{certificate, x509.NewCertPool(), map[certificateID]bool{}, options.Masters}
	for _, authority := range authorities {
		loaded.authorities.AddCert(authority)
	}
	if options.RevocationFile == "" {
		return loaded, nil
	}
	if err := loaded.readRevocations(options.RevocationFile, authorities); err != nil {
		return nil, fmt.Errorf("%s-tls-crl=%q: %w", flagPrefix, options.RevocationFile, err)
	}
	return loaded, nil
}

// readRevocations accepts an expired CRL, so that a missed update does not disconnect the control room.
func (c *credentials) readRevocations(path string, authorities []*x509.Certificate) error {
	lists, err := readPEMFile(path, "X509 CRL", parseRevocationList)
	for _, list := range lists {
		if !slices.ContainsFunc(authorities, func(signer *x509.Certificate) bool { return list.CheckSignatureFrom(signer) == nil }) {
			return fmt.Errorf("issuer=%q, expected a signature by a certificate of the CA file", list.Issuer)
		}
		for _, entry := range list.RevokedCertificateEntries {
			c.isRevoked[certificateID{string(list.RawIssuer), entry.SerialNumber.String()}] = true
		}
	}
	return err
}

func parseRevocationList(encoded []byte) (*x509.RevocationList, error) {
	list, err := x509.ParseRevocationList(encoded)
	// Package x509 has no sentinel for a CRL without a version field.
	if err != nil && strings.HasSuffix(err.Error(), "unsupported crl version") {
		return nil, errors.New("CRL version=1, expected 2: issue it again with a CRL number; " +
			"for `openssl ca -gencrl`, set crlnumber in the CA's section of openssl.cnf")
	}
	return list, err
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
	for _, certificate := range slices.Concat(chains...) {
		if c.isRevoked[certificateID{string(certificate.RawIssuer), certificate.SerialNumber.String()}] {
			err = fmt.Errorf("serial number %x of issuer %q is revoked", certificate.SerialNumber, certificate.Issuer)
		}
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
