package api

import (
	"crypto/tls"
	"sync"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// credentials is the immutable content of the files that Options names.
type credentials struct {
	// certificate is nil without TLS, and tokens without a token file.
	certificate *inbound.Certificate
	tokens      tokens.Set
}

// credentialStore holds the credentials in use. It is safe for concurrent use.
type credentialStore struct {
	options Options
	sources *sourcemap.Map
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
		s.sources.SetWriters(model.InterfaceHTTP, loaded.listWriters())
		if len(loaded.tokens.ListClearTokens()) > 0 {
			s.options.Logger.Warn("the token file has tokens in clear text; replace it with the output of gridpact hash-tokens", "file", s.options.TokenFile)
		}
		loaded.certificate.LogProblem(s.options.Logger)
	}
	return err
}

// listWriters returns the names of the tokens that are meant for proposals. Those with the role admin count only if
// none has the role propose, so that an operator's token does not make the source of a site's one client ambiguous.
func (c *credentials) listWriters() []string {
	if c.tokens == nil {
		return []string{localTokenName}
	}
	namesByRole := map[tokens.Role][]string{}
	for _, token := range c.tokens {
		namesByRole[token.Role] = append(namesByRole[token.Role], token.Name)
	}
	if names := namesByRole[tokens.RolePropose]; names != nil {
		return names
	}
	return namesByRole[tokens.RoleAdmin]
}

func readCredentials(options Options) (loaded *credentials, err error) {
	loaded = &credentials{}
	if options.TLSCertificateFile != "" || options.TLSKeyFile != "" {
		if loaded.certificate, err = inbound.ReadCertificate(options.TLSCertificateFile, options.TLSKeyFile); err != nil {
			return nil, err
		}
	}
	if options.TokenFile != "" {
		loaded.tokens, err = tokens.ReadFile(options.TokenFile)
	}
	return loaded, err
}

// newTLSConfig offers only HTTP/1.1, so that the connection limit also bounds concurrent requests.
func (s *credentialStore) newTLSConfig() *tls.Config {
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &s.getCertificate().Certificate, nil },
		MinVersion:     tls.VersionTLS12, NextProtos: []string{"http/1.1"},
	}
}

func (s *credentialStore) getCertificate() *inbound.Certificate { return s.current.Load().certificate }
