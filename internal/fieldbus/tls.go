package fieldbus

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// handshakeTimeout is the default t0 of IEC 60870-5-104.
	handshakeTimeout = 30 * time.Second
	// An open connection is verified again by each reload, and once in each verificationInterval.
	verificationInterval = time.Minute
)

// authenticator runs mutual TLS on the connections of one station. It is safe for concurrent use.
type authenticator struct {
	flagPrefix      string
	options         TLSOptions
	logger          *slog.Logger
	refusalWarning  *inbound.Warning
	current         atomic.Pointer[credentials]
	hasReloadFailed atomic.Bool

	mutex sync.Mutex
	// chains holds the certificates that the master of each open connection has presented.
	chains map[*Connection][]*x509.Certificate
}

// loadFiles replaces all credentials, or none if a file is unusable. It closes the connections that the new ones refuse.
func (a *authenticator) loadFiles() error {
	loaded, err := readCredentials(a.flagPrefix, a.options)
	if a.hasReloadFailed.Store(err != nil); err == nil {
		a.current.Store(loaded)
		a.verifyConnections()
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
func (a *authenticator) secureConnection(connection *Connection, warnings *warnings) (isAuthenticated bool) {
	ctx, cancel := context.WithTimeout(connection.GetContext(), handshakeTimeout)
	defer cancel()
	stream := tls.Server(connection, a.current.Load().newTLSConfig())
	if err := stream.HandshakeContext(ctx); err != nil {
		// A TCP health check presents nothing, and must not use up the rate limit of the refusals.
		if connection.hasInput {
			a.refusalWarning.Log("master", connection.Host, "error", err)
		}
		return false
	}
	chain := stream.ConnectionState().PeerCertificates
	connection.Stream, connection.ClientName = tlsStream{stream, connection.Conn, warnings}, chain[0].Subject.CommonName
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.chains[connection] = chain
	context.AfterFunc(connection.GetContext(), func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(a.chains, connection)
	})
	// A reload can have replaced the credentials during the handshake.
	return a.verifyConnection(connection)
}

// tlsStream logs the errors of the TLS layer, which a server would take for a closed connection.
type tlsStream struct {
	*tls.Conn
	master   *inbound.Conn
	warnings *warnings
}

func (s tlsStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	// Package tls reports an alert as a net.OpError too, but with another Op.
	socketError, isSocketError := errors.AsType[*net.OpError](err)
	isClosed := isSocketError && socketError.Op == "read" ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, net.ErrClosed)
	if err != nil && !isClosed {
		s.warnings.LogDisconnection(s.master, fmt.Errorf("%w; a master must reconnect instead of renegotiating TLS", err))
	}
	return byteCount, err
}

// runVerifications closes each connection whose certificate expires, until ctx ends.
func (a *authenticator) runVerifications(ctx context.Context) {
	for timeutil.SleepUnlessDone(ctx, verificationInterval) {
		a.verifyConnections()
	}
}

func (a *authenticator) verifyConnections() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for connection := range a.chains {
		a.verifyConnection(connection)
	}
}

// verifyConnection closes connection if its certificate has expired or is revoked. It requires the mutex.
func (a *authenticator) verifyConnection(connection *Connection) (isValid bool) {
	err := a.current.Load().verifyMaster(a.chains[connection])
	if err != nil {
		a.refusalWarning.Log("master", connection.Host, "error", err)
		_ = connection.Close()
	}
	return err == nil
}
