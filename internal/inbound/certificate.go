package inbound

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"time"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/inputfile"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// expiryWarningPeriod is how long before a certificate's expiry the warnings begin.
	expiryWarningPeriod = 30 * 24 * time.Hour
	expiryCheckInterval = 24 * time.Hour
)

// Certificate is a server's certificate chain and key. It is immutable.
type Certificate struct {
	tls.Certificate
	// NotBefore and NotAfter bound the time in which every certificate of the chain is valid.
	NotBefore, NotAfter time.Time
	path                string
}

// ReadCertificate reads two PEM files. The key file must be private.
func ReadCertificate(certificateFile, keyFile string) (*Certificate, error) {
	certificate := &Certificate{path: certificateFile}
	if err := certificate.readFiles(keyFile); err != nil {
		return nil, fmt.Errorf("TLS certificate file=%q and key file=%q: %w", certificateFile, keyFile, err)
	}
	return certificate, nil
}

func (c *Certificate) readFiles(keyFile string) error {
	chain, err := inputfile.Read(c.path, inputfile.MaxCertificateBytes)
	if err != nil {
		return err
	}
	key, err := config.ReadPrivateFile(keyFile)
	if err != nil {
		return err
	}
	if c.Certificate, err = tls.X509KeyPair(chain, key); err != nil {
		return err
	}
	for index, encoded := range c.Certificate.Certificate {
		parsed, err := x509.ParseCertificate(encoded)
		if err != nil {
			return fmt.Errorf("certificate %d of the chain: %w", index+1, err)
		}
		if index == 0 || parsed.NotAfter.Before(c.NotAfter) {
			c.NotAfter = parsed.NotAfter
		}
		if parsed.NotBefore.After(c.NotBefore) {
			c.NotBefore = parsed.NotBefore
		}
	}
	return nil
}

// RunExpiryChecks calls LogProblem on the current certificate once a day, until ctx ends.
func RunExpiryChecks(ctx context.Context, logger *slog.Logger, getCertificate func() *Certificate) {
	for timeutil.SleepUnlessDone(ctx, expiryCheckInterval) {
		getCertificate().LogProblem(logger)
	}
}

// LogProblem only logs: an invalid certificate must not keep the controller from starting. c can be nil.
func (c *Certificate) LogProblem(logger *slog.Logger) {
	if c == nil {
		return
	}
	logger = logger.With("file", c.path, "not_before", c.NotBefore, "not_after", c.NotAfter)
	switch now := time.Now(); {
	case now.After(c.NotAfter):
		logger.Error("the TLS certificate has expired, so clients reject it; replace it and send SIGHUP")
	case now.Before(c.NotBefore):
		logger.Error("the TLS certificate is not valid yet; check it and the host clock")
	case c.NotAfter.Sub(now) < expiryWarningPeriod:
		logger.Warn("the TLS certificate expires within 30 days; replace it and send SIGHUP")
	}
}
