package fieldbus

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// reasonRemoveFromCRL marks an entry of a delta CRL that ends a suspension. See RFC 5280, section 5.3.1.
const reasonRemoveFromCRL = 8

var certificateIssuerExtension = asn1.ObjectIdentifier{2, 5, 29, 29}

// authority is a certificate of the CA file, with the CRLs that cover the certificates which its key has signed.
// Signatures link a CA to its CRLs and certificates, because tools encode the same name in different ways.
type authority struct {
	*x509.Certificate
	lists []*x509.RevocationList
}

// revocations holds every certificate of the CA file, or none without a CRL file.
type revocations []authority

// readRevocations accepts an expired CRL, so that a missed update does not disconnect the control room.
func readRevocations(path string, certificates []*x509.Certificate) (revocations, error) {
	lists, err := readPEMFile(path, "X509 CRL", parseRevocationList)
	if err != nil {
		return nil, err
	}
	signers := make(revocations, len(certificates))
	for index, certificate := range certificates {
		signers[index].Certificate = certificate
	}
	for _, list := range lists {
		isSigned := false
		for index := range signers {
			if signer := &signers[index]; list.CheckSignatureFrom(signer.Certificate) == nil {
				signer.lists, isSigned = append(signer.lists, list), true
			}
		}
		if !isSigned {
			return nil, fmt.Errorf("issuer=%q, expected a signature by a certificate of the CA file", list.Issuer)
		}
	}
	return signers.inheritLists(), nil
}

// inheritLists gives a CA key without a CRL those of the later keys of the same name.
// After a key rollover, a CA can revoke its earlier certificates with its new key.
func (r revocations) inheritLists() revocations {
	completed := slices.Clone(r)
	for index, earlier := range r {
		for _, later := range r {
			if earlier.lists == nil && later.NotBefore.After(earlier.NotBefore) && strings.EqualFold(later.Subject.String(), earlier.Subject.String()) {
				completed[index].lists = append(completed[index].lists, later.lists...)
			}
		}
	}
	return completed
}

func parseRevocationList(encoded []byte) (*x509.RevocationList, error) {
	list, err := x509.ParseRevocationList(encoded)
	// Package x509 has no sentinel for a CRL without a version field.
	if err != nil && strings.HasSuffix(err.Error(), "unsupported crl version") {
		return nil, errors.New("CRL version=1, expected 2: issue it again with a CRL number; " +
			"for `openssl ca -gencrl`, set crlnumber in the CA's section of openssl.cnf")
	} else if err != nil {
		return nil, err
	}
	for _, entry := range list.RevokedCertificateEntries {
		if slices.ContainsFunc(entry.Extensions, func(extension pkix.Extension) bool { return extension.Id.Equal(certificateIssuerExtension) }) {
			return nil, fmt.Errorf("the entry with serial number %x names another issuer, expected a direct CRL of each CA", entry.SerialNumber)
		}
	}
	return list, nil
}

// checkCertificates returns an error if one of certificates is revoked, or a CA above it.
// A verified chain ends at its first certificate of the CA file, which another CA of that file can have revoked.
func (r revocations) checkCertificates(certificates []*x509.Certificate) error {
	for index := 0; index < len(certificates); index++ {
		certificate := certificates[index]
		for _, issuer := range r {
			if !issuer.isIssuerOf(certificate) {
				continue
			}
			if issuer.isRevoked(certificate) {
				return fmt.Errorf("serial number %x of issuer %q is revoked", certificate.SerialNumber, certificate.Issuer)
			}
			if !slices.ContainsFunc(certificates, issuer.Equal) {
				certificates = append(certificates, issuer.Certificate)
			}
		}
	}
	return nil
}

// isIssuerOf is false for a self-signed certificate, whose serial number need not be unique among those that its key has issued.
func (a authority) isIssuerOf(certificate *x509.Certificate) bool {
	return !bytes.Equal(a.RawSubjectPublicKeyInfo, certificate.RawSubjectPublicKeyInfo) &&
		a.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature) == nil
}

func (a authority) isRevoked(certificate *x509.Certificate) bool {
	return slices.ContainsFunc(a.lists, func(list *x509.RevocationList) bool {
		return slices.ContainsFunc(list.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool {
			return entry.SerialNumber.Cmp(certificate.SerialNumber) == 0 && entry.ReasonCode != reasonRemoveFromCRL
		})
	})
}
