package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/mistral-grid/gridpact/internal/storage"
)

const maxClusterFileBytes = 4 << 20

// Load reads and validates a cluster file.
func Load(path string) (*Config, error) {
	content, _, err := readBoundedFile(path, maxClusterFileBytes)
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
	parsed := newDocument(New(nil, 0))
	parsed.Version, parsed.ClusterID, parsed.MaxFaults, parsed.MaxExcluded = 0, "", nil, nil
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	var typeError *yaml.TypeError
	switch err := decoder.Decode(&parsed); {
	case errors.Is(err, io.EOF):
		return nil, errors.New("the file is empty; gridpact init writes a cluster file")
	case parsed.Version > clusterFileVersion:
		// Keys of a later version are not reported as unknown: buildConfig reports the version.
	case errors.As(err, &typeError):
		unknownField := regexp.MustCompile(`field (.*) not found in type .*`)
		return nil, errors.New(unknownField.ReplaceAllString(typeError.Errors[0], `unknown key "$1"`))
	case err != nil:
		return nil, err
	case !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF):
		return nil, errors.New("the file has a second YAML document, expected one")
	}
	return parsed.buildConfig()
}

func formatClusterFile(config *Config) ([]byte, error) {
	var root yaml.Node
	if err := root.Encode(newDocument(config)); err != nil {
		return nil, err
	}
	root.HeadComment = "gridpact cluster file. Every controller needs the same copy."
	// The last value is the controller list: one line per controller.
	for _, entry := range root.Content[len(root.Content)-1].Content {
		entry.Style = yaml.FlowStyle
	}
	var content strings.Builder
	encoder := yaml.NewEncoder(&content)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(&root), encoder.Close())
	return []byte(content.String()), err
}

// WriteDirectory creates directory if needed, writes the cluster file and a
// fresh key into it, and returns the path of the cluster file. If either file
// exists, it changes nothing and returns an error that wraps fs.ErrExist.
func WriteDirectory(directory string, config *Config) (string, error) {
	if err := config.Validate(); err != nil {
		return "", err
	}
	content, err := formatClusterFile(config)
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
	return clusterPath, storage.OSFS{}.SyncDirectory(directory)
}
