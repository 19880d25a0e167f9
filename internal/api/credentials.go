package api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/inputfile"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// expiryWarningPeriod is how long before the certificate's expiry the warnings begin.
	expiryWarningPeriod = 30 * 24 * time.Hour
	expiryCheckInterval = 24 * time.Hour
)

// credentials is the immutable content of the files that Options names.
type credentials struct {
	// certificate is nil without TLS, and tokens without a token file.
	certificate *tls.Certificate
	tokens      tokens.Set
	// notBefore and notAfter bound the time in which every certificate of the chain is valid.
	notBefore, notAfter time.Time
}

// credentialStore holds the credentials in use. It is safe for concurrent use.
type credentialStore struct {
	options Options
	// loadMutex keeps an older reading of the files from replacing a newer one.
	loadMutex       sync.Mutex
	current         atomic.Pointer[credentials]
	hasReloadFailed atomic.Bool
}

// loadFiles replaces all credentials, or none if a file is unusable.
func (s *credentialStore) loadFiles() error {
	s.loadMutex.Lock()
	defer s.loadMutex.Unlock()
	loaded, err := readCredentials(s.options)
	s.hasReloadFailed.Store(err != nil)
	if err == nil {
		s.current.Store(loaded)
		if len(loaded.tokens.ListClearTokens()) > 0 {
			s.options.Logger.Warn("the token file has tokens in clear text; replace it with the output of gridpact hash-tokens", "file", s.options.TokenFile)
		}
		s.logCertificateProblem()
	}
	return err
}

func readCredentials(options Options) (loaded *credentials, err error) {
	loaded = &credentials{}
	if options.TLSCertificateFile != "" || options.TLSKeyFile != "" {
		if err := loaded.readCertificate(options.TLSCertificateFile, options.TLSKeyFile); err != nil {
			return nil, fmt.Errorf("TLS certificate file=%q and key file=%q: %w", options.TLSCertificateFile, options.TLSKeyFile, err)
		}
	}
	if options.TokenFile != "" {
		loaded.tokens, err = tokens.ReadFile(options.TokenFile)
	}
	return loaded, err
}

func (c *credentials) readCertificate(certificateFile, keyFile string) error {
	chain, err := inputfile.Read(certificateFile, inputfile.MaxCertificateBytes)
	if err != nil {
		return err
	}
	key, err := config.ReadPrivateFile(keyFile)
	if err != nil {
		return err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return err
	}
	c.certificate = &certificate
	for index, encoded := range certificate.Certificate {
		parsed, err := x509.ParseCertificate(encoded)
		if err != nil {
			return fmt.Errorf("certificate %d of the chain: %w", index+1, err)
		}
		if index == 0 || parsed.NotAfter.Before(c.notAfter) {
			c.notAfter = parsed.NotAfter
		}
		if parsed.NotBefore.After(c.notBefore) {
			c.notBefore = parsed.NotBefore
		}
	}
	return nil
}

// newTLSConfig offers only HTTP/1.1, so that the connection limit also bounds concurrent requests.
func (s *credentialStore) newTLSConfig() *tls.Config {
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.current.Load().certificate, nil },
		MinVersion:     tls.VersionTLS12, NextProtos: []string{"http/1.1"},
	}
}

// runExpiryChecks repeats logCertificateProblem until ctx ends.
func (s *credentialStore) runExpiryChecks(ctx context.Context) {
	for timeutil.SleepUnlessDone(ctx, expiryCheckInterval) {
		s.logCertificateProblem()
	}
}

// logCertificateProblem only logs: an invalid certificate must not keep the controller from starting.
func (s *credentialStore) logCertificateProblem() {
	current, now := s.current.Load(), time.Now()
	if current.certificate == nil {
		return
	}
	logger := s.options.Logger.With("file", s.options.TLSCertificateFile, "not_before", current.notBefore, "not_after", current.notAfter)
	switch {
	case now.After(current.notAfter):
		logger.Error("the TLS certificate has expired, so clients reject it; replace it and send SIGHUP")
	case now.Before(current.notBefore):
		logger.Error("the TLS certificate is not valid yet; check it and the host clock")
	case current.notAfter.Sub(now) < expiryWarningPeriod:
		logger.Warn("the TLS certificate expires within 30 days; replace it and send SIGHUP")
	}
}
