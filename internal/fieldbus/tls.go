package fieldbus

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// handshakeTimeout is the default t0 of IEC 60870-5-104.
	handshakeTimeout = 30 * time.Second
	// An open connection is verified again within reloadPollInterval of a reload, and once in each verificationInterval.
	reloadPollInterval   = 250 * time.Millisecond
	verificationInterval = time.Minute
)

// authenticator runs mutual TLS on the connections of one station. It is safe for concurrent use.
type authenticator struct {
	flagPrefix     string
	options        TLSOptions
	logger         *slog.Logger
	refusalWarning *inbound.Warning
	current        atomic.Pointer[credentials]
}

// loadFiles replaces all credentials, or none if a file is unusable.
func (a *authenticator) loadFiles() error {
	loaded, err := readCredentials(a.flagPrefix, a.options)
	if err == nil {
		a.current.Store(loaded)
		loaded.certificate.LogProblem(a.logger)
	}
	return err
}

func (a *authenticator) getCertificate() *inbound.Certificate { return a.current.Load().certificate }

func (c *credentials) newTLSConfig() *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{c.certificate.Certificate}, MinVersion: tls.VersionTLS12, SessionTicketsDisabled: true,
		CipherSuites: []uint16{
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
			tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
		},
		// verifyMaster verifies the chain, so that new and open connections get the same checks.
		ClientAuth: tls.RequireAnyClientCert, ClientCAs: c.authorities,
		VerifyConnection: func(state tls.ConnectionState) error { return c.verifyMaster(state.PeerCertificates) },
	}
}

// secureConnection runs the handshake, and replaces Stream and ClientName. It logs a failure.
func (a *authenticator) secureConnection(connection *Connection) (isAuthenticated bool) {
	ctx, cancel := context.WithTimeout(connection.GetContext(), handshakeTimeout)
	defer cancel()
	verifiedWith := a.current.Load()
	stream := tls.Server(connection, verifiedWith.newTLSConfig())
	if err := stream.HandshakeContext(ctx); err != nil {
		a.refusalWarning.Log("master", connection.Host, "error", err)
		return false
	}
	connection.Stream, connection.ClientName = stream, stream.ConnectionState().PeerCertificates[0].Subject.CommonName
	go a.repeatVerification(connection, stream, verifiedWith)
	return true
}

// repeatVerification closes connection once its certificate has expired or is revoked.
func (a *authenticator) repeatVerification(connection *Connection, stream *tls.Conn, verifiedWith *credentials) {
	for verifiedAt := time.Now(); timeutil.SleepUnlessDone(connection.GetContext(), reloadPollInterval); {
		if verifiedWith == a.current.Load() && time.Since(verifiedAt) < verificationInterval {
			continue
		}
		verifiedWith, verifiedAt = a.current.Load(), time.Now()
		if err := verifiedWith.verifyMaster(stream.ConnectionState().PeerCertificates); err != nil {
			a.refusalWarning.Log("master", connection.Host, "error", err)
			_ = connection.Close()
		}
	}
}
