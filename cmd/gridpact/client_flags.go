package main

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/inputfile"
)

// clientFlags selects a controller and the output format for the commands that call the API.
type clientFlags struct {
	isTimeoutSet        func() bool
	address, configPath string
	id                  int
	tokenFile, caFile   string
	tokenName           string
	timeout             time.Duration
	printsJSON          bool
	// clusterConfig caches the file configPath.
	clusterConfig *config.Config
}

// configureClientCommand adds the flags to command, and makes it call run with a client.
func configureClientCommand(command *cobra.Command, run func(controller *client.Client, printsJSON bool) error) *cobra.Command {
	var flags clientFlags
	set := command.Flags()
	set.StringVar(&flags.address, "address", fmt.Sprint("127.0.0.1:", config.DefaultBasePort), "controller's API as host:port or URL; HTTPS by default with --token-file or --ca-file")
	set.StringVar(&flags.configPath, "config", "", "cluster file that gives the address, token and certificate of controller --id")
	set.IntVar(&flags.id, "id", 0, "controller ID in --config")
	flags.addRequestFlags(command)
	command.MarkFlagsMutuallyExclusive("address", "config")
	command.MarkFlagsRequiredTogether("config", "id")
	command.RunE = func(*cobra.Command, []string) error {
		controller, err := flags.newClient()
		if err != nil {
			return newUsageError(err)
		}
		defer controller.Close()
		err = run(controller, flags.printsJSON)
		if client.HasStatusCode(err, http.StatusBadRequest) {
			return newUsageError(err)
		}
		if client.HasStatusCode(err, http.StatusUnauthorized) {
			return fmt.Errorf("the token is missing or wrong (HTTP 401): --token-file=%q, expected a token from the controller's api.token_file", flags.tokenFile)
		}
		return err
	}
	return command
}

// addRequestFlags adds the flags that do not select a controller.
func (f *clientFlags) addRequestFlags(command *cobra.Command) {
	set := command.Flags()
	set.StringVar(&f.tokenFile, "token-file", "", "private file that holds the API token")
	set.StringVar(&f.tokenName, "token-name", "", "name of the token to use, if the token file holds several")
	set.StringVar(&f.caFile, "ca-file", "", "PEM certificates to trust instead of the system's")
	set.DurationVar(&f.timeout, "timeout", client.DefaultTimeout,
		fmt.Sprintf("timeout of each request; unless it is set, a proposal or command gets %v", client.GetDefaultCommandTimeout()))
	f.isTimeoutSet = func() bool { return set.Changed("timeout") }
	set.BoolVar(&f.printsJSON, "json", false, "print JSON")
}

func (f *clientFlags) newClient() (*client.Client, error) {
	if f.timeout <= 0 {
		return nil, fmt.Errorf("--timeout=%v, expected a positive duration", f.timeout)
	}
	var options client.Options
	if f.isTimeoutSet() {
		options.Timeout = f.timeout
	}
	var err error
	if f.configPath != "" {
		if options.TLSConfig, err = f.applyClusterFile(); err != nil {
			return nil, err
		}
		// If the API is on loopback, every ID with this port has the same address.
		options.ControllerIdentity = client.FormatControllerIdentity(f.clusterConfig.ClusterID, f.id)
	}
	if f.caFile != "" {
		if options.TLSConfig, err = newTLSConfig(x509.NewCertPool(), f.caFile); err != nil {
			return nil, fmt.Errorf("--ca-file: %w", err)
		}
	}
	if options.Token, err = f.readToken(); err != nil {
		return nil, err
	}
	return client.New(f.address, options)
}

// readToken returns "" without a token file.
func (f *clientFlags) readToken() (string, error) {
	if f.tokenFile == "" {
		if f.tokenName != "" {
			return "", fmt.Errorf("--token-name=%q needs a token file, from --token-file or --config", f.tokenName)
		}
		return "", nil
	}
	set, err := tokens.ReadFile(f.tokenFile)
	if err != nil {
		return "", err
	}
	if set = set.ListClearTokens(); len(set) == 0 {
		return "", fmt.Errorf("%s has only digests, expected --token-file with a token itself", f.tokenFile)
	}
	token, err := set.FindByName(f.tokenName)
	if err != nil {
		return "", fmt.Errorf("select a token of %s with --token-name: %w", f.tokenFile, err)
	}
	return token.Secret, nil
}

// applyClusterFile sets the address and the default token file. Without --ca-file,
// it trusts the configured certificate, which may be self-signed, besides the system's.
func (f *clientFlags) applyClusterFile() (_ *tls.Config, err error) {
	if f.clusterConfig == nil {
		if f.clusterConfig, err = config.LoadEdited(f.configPath); err != nil {
			return nil, err
		}
	}
	clusterConfig := f.clusterConfig
	id, err := parseControllerID(f.id, clusterConfig)
	if err != nil {
		return nil, err
	}
	address := clusterConfig.GetAPIAddress(id)
	if address.Addr().IsUnspecified() {
		address = netip.AddrPortFrom(clusterConfig.Controllers[id].Address.Addr(), address.Port())
	}
	if address.Addr().IsUnspecified() {
		return nil, fmt.Errorf("--id=%d is an edge site without an address, and api.listen_host is unspecified: use --address", id)
	}
	f.tokenFile = cmp.Or(f.tokenFile, clusterConfig.API.TokenFile)
	if clusterConfig.API.TLSCertificateFile == "" {
		f.address = "http://" + address.String()
		return nil, nil
	}
	f.address = "https://" + address.String()
	if f.caFile != "" {
		return nil, nil
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	return newTLSConfig(roots, clusterConfig.API.TLSCertificateFile)
}

func newTLSConfig(roots *x509.CertPool, certificateFile string) (*tls.Config, error) {
	certificates, err := inputfile.Read(certificateFile, inputfile.MaxCertificateBytes)
	if err != nil {
		return nil, err
	}
	if !roots.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s: expected at least one PEM certificate", certificateFile)
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, nil
}
