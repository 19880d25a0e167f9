package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/mistral-grid/gridpact/internal/inputfile"
	"github.com/mistral-grid/gridpact/internal/sitekey"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/strictyaml"
)

// MaxClusterFileBytes is the size of the largest cluster file.
const MaxClusterFileBytes = 8 << 20

// emptyControllerLines stands in for the result of formatControllerLines while the YAML library has the file.
const emptyControllerLines = "\ncontrollers: []\n"

// ErrUnloadable is the error for a configuration whose cluster file Load would refuse.
var ErrUnloadable = errors.New("a controller could not load the cluster file")

// Load reads and validates a cluster file that determines its committee.
func Load(path string) (*Config, error) { return loadClusterFile(path, parseClusterFile) }

// LoadEdited is Load for a file that can have an OpenCommittee.
func LoadEdited(path string) (*Config, error) { return loadClusterFile(path, ParseEdited) }

// LoadSimilar is LoadEdited, but several times faster if the file has the controllers of similar, as gridpact writes them.
// similar can be nil.
func LoadSimilar(path string, similar *Config) (*Config, error) {
	return loadClusterFile(path, func(content []byte) (*Config, error) {
		if parsed := parseWithKnownControllers(content, similar); parsed != nil {
			return parsed, nil
		}
		return ParseEdited(content)
	})
}

// parseWithKnownControllers spares the YAML library the lines of the controllers. It returns nil unless content has
// exactly those of known, and is valid.
func parseWithKnownControllers(content []byte, known *Config) *Config {
	if known == nil {
		return nil
	}
	entries := newDocument(known.copyWithoutFeeders()).Controllers
	lines, err := formatControllerLines(entries)
	before, after, hasLines := bytes.Cut(content, lines)
	if err != nil || !hasLines {
		return nil
	}
	// A further entry after the lines is a syntax error here.
	parsed, err := decodeDocument(slices.Concat(before, []byte(emptyControllerLines), after))
	if err != nil || len(parsed.Controllers) > 0 {
		return nil
	}
	parsed.Controllers = entries
	config, _ := parsed.buildConfig() // ParseEdited reports the error.
	return config
}

func loadClusterFile(path string, parse func([]byte) (*Config, error)) (*Config, error) {
	content, err := inputfile.Read(path, MaxClusterFileBytes)
	if err != nil {
		return nil, err
	}
	config, err := parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, file := range config.listPaths() {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return config, nil
}

func (c *Config) listPaths() []*string {
	return []*string{&c.KeyFile, &c.API.TLSCertificateFile, &c.API.TLSKeyFile, &c.API.TokenFile}
}

// HostSettings holds the keys of a cluster file that are no part of an epoch.
type HostSettings struct {
	KeyFile string
	API     API
}

// GetHostSettings returns those of the cluster file at path, with the paths inside its directory relative again.
func (c *Config) GetHostSettings(path string) HostSettings {
	settings := *c
	for _, file := range settings.listPaths() {
		if relative, err := filepath.Rel(filepath.Dir(path), *file); *file != "" && err == nil && (filepath.IsLocal(relative) || !filepath.IsAbs(*file)) {
			*file = relative
		}
	}
	return HostSettings{settings.KeyFile, settings.API}
}

func parseClusterFile(content []byte) (*Config, error) {
	config, err := ParseEdited(content)
	if err == nil && config.GetCommitteeProblem() != "" {
		return nil, errors.New(config.GetCommitteeProblem())
	}
	return config, err
}

// ParseEdited is LoadEdited for the content of a file. It leaves the paths as they are.
func ParseEdited(content []byte) (*Config, error) {
	parsed, err := decodeDocument(content)
	if err != nil {
		return nil, err
	}
	return parsed.buildConfig()
}

func decodeDocument(content []byte) (*document, error) {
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
	return &parsed, nil
}

// FormatClusterFile is RenderClusterFile, and also verifies that a controller can load the result.
func FormatClusterFile(config *Config) ([]byte, error) {
	content, err := RenderClusterFile(config)
	if err != nil {
		return nil, err
	}
	if _, err := parseClusterFile(content); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnloadable, err)
	}
	return content, nil
}

// FormatSuccessor is FormatClusterFile for a result of BuildSuccessor that a controller will pass to it again.
// It states every feeder's ID, so that the second call keeps them.
func FormatSuccessor(next *Config) ([]byte, error) {
	stated := *next
	stated.statesDefaultFeederIDs = true
	return FormatClusterFile(&stated)
}

// RenderClusterFile returns a valid configuration as a cluster file of the newest version. Paths are written as they are.
func RenderClusterFile(config *Config) ([]byte, error) {
	parameters := newDocument(config)
	controllerLines, err := formatControllerLines(parameters.Controllers)
	if err != nil {
		return nil, err
	}
	parameters.Controllers = nil
	var root yaml.Node
	if err := root.Encode(parameters); err != nil {
		return nil, err
	}
	root.HeadComment = "gridpact cluster file. Once the cluster has run, an edit takes effect through `gridpact config apply`."
	// Each link class takes one line.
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
	file := bytes.Replace(content.Bytes(), []byte(emptyControllerLines), controllerLines, 1)
	// Long names can take a valid configuration beyond the limits of a file.
	if len(file) > MaxClusterFileBytes {
		return nil, fmt.Errorf("%w: size=%d bytes, expected at most %d", ErrUnloadable, len(file), MaxClusterFileBytes)
	}
	return file, nil
}

// WriteDirectory creates directory if needed, writes the cluster file, fresh keys and the first-start tokens
// into it, and returns the path of the cluster file. It sets the public keys of config. If the cluster
// file or a key exists, it writes nothing and returns an error that wraps fs.ErrExist.
func WriteDirectory(directory string, config *Config) (string, error) {
	siteKeys := make([]sitekey.PrivateKey, len(config.Controllers))
	for id := range siteKeys {
		siteKeys[id] = sitekey.GeneratePrivateKey()
	}
	return WriteDirectoryWithKeys(directory, config, siteKeys)
}

// WriteDirectoryWithKeys is WriteDirectory with siteKeys, which is indexed by ID and can include sites of later epochs.
func WriteDirectoryWithKeys(directory string, config *Config, siteKeys []sitekey.PrivateKey) (string, error) {
	config.AssignSiteKeys(siteKeys)
	if err := config.Validate(); err != nil {
		return "", err
	}
	initial := *config
	initial.InitialControllerCount = len(config.Controllers)
	content, err := FormatClusterFile(&initial)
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
	if err := writeSiteKeys(clusterPath, siteKeys); err != nil {
		return "", errors.Join(err, os.Remove(clusterPath), os.Remove(keyPath))
	}
	return clusterPath, errors.Join(writeFirstStartTokens(keyPath, config), storage.OSFS{}.SyncDirectory(directory))
}
