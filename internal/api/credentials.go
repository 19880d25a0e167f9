package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"

	"golang.org/x/time/rate"

	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/config"
)

// tokenPattern is compiled on use: that takes 1 ms, which a start without a token need not spend.
const tokenPattern = `^[!-~]{16,512}$`

// ReadTokenFile returns the token in a private file. An error never quotes the content.
func ReadTokenFile(path string) (string, error) {
	content, err := config.ReadPrivateFile(path)
	if err != nil {
		return "", fmt.Errorf("token file: %w", err)
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if !regexp.MustCompile(tokenPattern).MatchString(token) {
		return "", fmt.Errorf("token file %s: expected one line of 16 to 512 printable ASCII characters without spaces, such as the output of: openssl rand -hex 32", path)
	}
	return token, nil
}

// loadCredentials returns nil and "" for the credentials that options does not name.
func loadCredentials(options Options, isLoopback bool) (tlsConfig *tls.Config, token string, err error) {
	if !isLoopback && (options.TLSCertificateFile == "" || options.TLSKeyFile == "" || options.TokenFile == "") {
		return nil, "", fmt.Errorf("API address=%q is not loopback, which requires TLS and a token: set api.tls_certificate_file, api.tls_key_file and api.token_file", options.Address)
	}
	if options.TLSCertificateFile != "" || options.TLSKeyFile != "" {
		certificate, err := loadCertificate(options.TLSCertificateFile, options.TLSKeyFile)
		if err != nil {
			return nil, "", fmt.Errorf("TLS certificate file=%q and key file=%q: %w", options.TLSCertificateFile, options.TLSKeyFile, err)
		}
		// Only HTTP/1.1 is offered, so that the connection limit also bounds concurrent requests.
		tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}}
	}
	if options.TokenFile != "" {
		token, err = ReadTokenFile(options.TokenFile)
	}
	return tlsConfig, token, err
}

func loadCertificate(certificateFile, keyFile string) (tls.Certificate, error) {
	certificate, err := os.ReadFile(certificateFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := config.ReadPrivateFile(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// requireToken accepts token as a bearer token or as the password of Basic authentication. A browser
// prompts for the latter and then adds it to the dashboard's requests, so no session state is needed.
func requireToken(token string, failures *rate.Limiter, next http.Handler) http.Handler {
	// Comparing digests hides the length of the token too.
	expected := sha256.Sum256([]byte(token))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, presented, _ := request.BasicAuth()
		if scheme, value, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
			presented = value
		}
		actual := sha256.Sum256([]byte(presented))
		if subtle.ConstantTimeCompare(actual[:], expected[:]) == 1 {
			next.ServeHTTP(writer, request)
			return
		}
		// An unauthorized client must not keep one of the limited connections.
		writer.Header().Set("Connection", "close")
		writer.Header()["Www-Authenticate"] = []string{`Bearer realm="gridpact"`, `Basic realm="gridpact"`}
		err := takeTokens(failures, 1)
		if err == nil {
			err = jsonreply.NewError(http.StatusUnauthorized, "the token is missing or wrong: send it as Authorization: Bearer TOKEN, or as the password in a browser")
		}
		jsonreply.WriteError(writer, err)
	})
}
