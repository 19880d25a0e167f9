package scenario

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/mistral-grid/gridpact/internal/inputfile"
	"github.com/mistral-grid/gridpact/internal/strictyaml"
)

// MaxFileSizeBytes is the size above which a scenario file is refused.
const MaxFileSizeBytes = 1 << 20

// Load reads and validates a scenario file, and the tables that it names.
func Load(path string) (*Scenario, error) {
	content, err := inputfile.Read(path, MaxFileSizeBytes)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(content, path)
	return scenario, addPrefix(path+": ", err)
}

// Parse validates the content of a scenario file. path gives the default name,
// and the directory against which the paths in the file are resolved.
func Parse(content []byte, path string) (*Scenario, error) {
	scenario := New(0, 0, 0)
	scenario.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	if err := strictyaml.Decode(content, scenario); errors.Is(err, strictyaml.ErrEmpty) {
		return nil, fmt.Errorf("%w, expected at least controllers, max_faults and slots", err)
	} else if err != nil {
		return nil, err
	}
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	if proposals := &scenario.Proposals; proposals.Pattern == PatternFile {
		if err := proposals.readFile(resolvePath(path, proposals.Path), scenario.Controllers); err != nil {
			return nil, fmt.Errorf("proposals.path: %w", err)
		}
	}
	if trace := scenario.Simulator.HostTrace; trace != nil {
		if err := trace.readFile(resolvePath(path, trace.Path)); err != nil {
			return nil, fmt.Errorf("simulator.host_trace.path: %w", err)
		}
	}
	if feeders := scenario.Feeders; feeders != nil && feeders.Path != "" {
		if err := feeders.readFile(resolvePath(path, feeders.Path), scenario.GetCluster()); err != nil {
			return nil, fmt.Errorf("feeders.path: %w", err)
		}
		if err := scenario.Validate(); err != nil {
			return nil, err
		}
	}
	return scenario, nil
}

func resolvePath(scenarioPath, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(scenarioPath), path)
}

// Encode returns the scenario as a file that Parse accepts.
func (s *Scenario) Encode() ([]byte, error) {
	var document yaml.Node
	if err := document.Encode(s); err != nil {
		return nil, err
	}
	for _, value := range document.Content {
		for _, item := range value.Content {
			if item.Kind == yaml.MappingNode {
				item.Style = yaml.FlowStyle
			}
		}
	}
	return yaml.Marshal(&document)
}
