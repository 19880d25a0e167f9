package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"github.com/mistral-grid/gridpact/internal/inputfile"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/strictyaml"
)

const maxClusterFileBytes = 8 << 20

// ErrUnloadable is the error for a configuration whose cluster file Load would refuse.
var ErrUnloadable = errors.New("a controller could not load the cluster file")

// Load reads and validates a cluster file.
func Load(path string) (*Config, error) {
	content, err := inputfile.Read(path, maxClusterFileBytes)
	if err != nil {
		return nil, err
	}
	config, err := parseClusterFile(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, file := range []*string{&config.KeyFile, &config.API.TLSCertificateFile, &config.API.TLSKeyFile, &config.API.TokenFile} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return config, nil
}

func parseClusterFile(content []byte) (*Config, error) {
	parsed := newDefaultDocument()
	err := strictyaml.Decode(content, &parsed)
	switch {
	case errors.Is(err, strictyaml.ErrEmpty):
		return nil, fmt.Errorf("%w; gridpact init writes a cluster file", err)
	case parsed.Version > clusterFileVersion || err == nil && parsed.Version < 1:
		// The keys of a later version are not reported as unknown.
		return nil, fmt.Errorf("version=%d, expected 1 to %d", parsed.Version, clusterFileVersion)
	case err != nil:
		return nil, err
	}
	return parsed.buildConfig()
}

// FormatClusterFile returns a valid configuration as a cluster file of the newest version. Paths are written as they are.
func FormatClusterFile(config *Config) ([]byte, error) {
	var root yaml.Node
	if err := root.Encode(newDocument(config)); err != nil {
		return nil, err
	}
	root.HeadComment = "gridpact cluster file. Every controller needs the same copy."
	// Each link class and each controller takes one line.
	for _, value := range root.Content {
		for _, entry := range value.Content {
			if entry.Kind == yaml.MappingNode {
				entry.Style = yaml.FlowStyle
			}
		}
	}
	var content bytes.Buffer
	encoder := yaml.NewEncoder(&content)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(&root), encoder.Close()); err != nil {
		return nil, err
	}
	// Long names can take a valid configuration beyond the limits of a file.
	if content.Len() > maxClusterFileBytes {
		return nil, fmt.Errorf("%w: size=%d bytes, expected at most %d", ErrUnloadable, content.Len(), maxClusterFileBytes)
	}
	if _, err := parseClusterFile(content.Bytes()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnloadable, err)
	}
	return content.Bytes(), nil
}

// WriteDirectory creates directory if needed, writes the cluster file, a fresh key
// and the first-start tokens into it, and returns the path of the cluster file. If either file
// exists, it changes nothing and returns an error that wraps fs.ErrExist.
func WriteDirectory(directory string, config *Config) (string, error) {
	if err := config.Validate(); err != nil {
		return "", err
	}
	content, err := FormatClusterFile(config)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	clusterPath, keyPath := filepath.Join(directory, ClusterFileName), filepath.Join(directory, config.KeyFile)
	if err := createFile(clusterPath, content, 0o644); err != nil {
		return "", err
	}
	if err := createFile(keyPath, Keys{Signing: generateKey()}.formatFile(), 0o600); err != nil {
		return "", errors.Join(err, os.Remove(clusterPath))
	}
	return clusterPath, errors.Join(writeFirstStartTokens(keyPath, config), storage.OSFS{}.SyncDirectory(directory))
}
