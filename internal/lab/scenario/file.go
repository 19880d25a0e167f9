package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"go.yaml.in/yaml/v3"
)

// MaxFileSizeBytes is the size above which a scenario file is refused.
const MaxFileSizeBytes = 1 << 20

// Load reads and validates a scenario file, and the proposal file that it names.
func Load(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	defer func() { _ = file.Close() }()
	content, err := io.ReadAll(io.LimitReader(file, MaxFileSizeBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(content, path)
	return scenario, addPrefix(path+": ", err)
}

// Parse validates the content of a scenario file. path gives the default name,
// and the directory against which proposals.path is resolved.
func Parse(content []byte, path string) (*Scenario, error) {
	scenario := New(0, 0, 0)
	scenario.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	if err := decodeDocument(content, scenario); err != nil {
		return nil, err
	}
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	if proposals := &scenario.Proposals; proposals.Pattern == PatternFile {
		proposalPath := proposals.Path
		if !filepath.IsAbs(proposalPath) {
			proposalPath = filepath.Join(filepath.Dir(path), proposalPath)
		}
		var err error
		if proposals.rowsBySlot, err = readProposalFile(proposalPath, scenario.Controllers); err != nil {
			return nil, fmt.Errorf("proposals.path: %w", err)
		}
	}
	return scenario, nil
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

func decodeDocument(content []byte, scenario *Scenario) error {
	if len(content) > MaxFileSizeBytes {
		return fmt.Errorf("file exceeds the limit of %d bytes", MaxFileSizeBytes)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	var document, second yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return errors.New("file is empty, expected at least controllers, max_faults and slots")
	} else if err != nil {
		return err
	}
	if err := decoder.Decode(&second); !errors.Is(err, io.EOF) && (err != nil || second.Content[0].Tag != nullTag) {
		return errors.New("file has more than one YAML document, expected one")
	}
	// Decode runs first because it bounds alias expansion. Its type errors do not name the key.
	err := document.Decode(scenario)
	if _, isTypeError := errors.AsType[*yaml.TypeError](err); err != nil && !isTypeError {
		return err
	}
	if schemaError := checkSchema(document.Content[0], reflect.TypeFor[Scenario](), ""); schemaError != nil {
		return schemaError
	}
	return err
}
