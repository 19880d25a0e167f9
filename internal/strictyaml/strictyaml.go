// Package strictyaml decodes one YAML document into a struct, in bounded time and
// memory. An unknown, repeated or missing key, or a value of the wrong type, is an
// error that names the line and the key.
//
// The YAML library only parses. Its own decoder needs quadratic memory for
// repeated keys, reads 0100 as octal, and truncates fractions.
package strictyaml

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// indicators are the characters of which each entry of a mapping or a list, and each comment, needs at least one.
	indicators = ",:-?[{#"
	// maxIndicatorCount bounds the parsed tree to about 300 MB. A file of 10,000 controllers with 10,000 distinct links has about 350,000.
	maxIndicatorCount = 500_000
	// maxValueCount bounds the expansion of aliases.
	maxValueCount = 2 * maxIndicatorCount
	maxMergeDepth = 16
	// The parser compares each %TAG directive with all earlier ones.
	maxTagDirectiveCount = 16

	nullTag  = "!!null"
	mergeTag = "!!merge"
)

// ErrEmpty is returned for content without a document.
var ErrEmpty = errors.New("the file is empty")

// Unmarshaler is a type that accepts keywords besides the values of another type.
type Unmarshaler interface {
	// UnmarshalKeyword receives the text of a scalar. It returns nil if that is a keyword, or else a pointer into which the value is decoded.
	UnmarshalKeyword(text string) any
}

// Decode fills the struct to which target points. Keys are named by `yaml` tags, and those of an embedded struct are
// inline. A key with the tag `required:"true"` must be present; any other that is absent leaves its field unchanged.
// After an error, the keys before the invalid one are set.
func Decode(content []byte, target any) error {
	root, err := parseDocument(content)
	if err != nil {
		return err
	}
	return (&decoder{fieldsByType: map[reflect.Type][]field{}}).decodeValue(root, reflect.ValueOf(target).Elem())
}

func parseDocument(content []byte) (*yaml.Node, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	if count := bytes.Count(content, []byte("%TAG")); count > maxTagDirectiveCount {
		return nil, fmt.Errorf("the file has %d %%TAG directives and exceeds the limit of %d", count, maxTagDirectiveCount)
	}
	indicatorCount := 0
	for _, indicator := range []byte(indicators) {
		indicatorCount += bytes.Count(content, []byte{indicator})
	}
	if indicatorCount > maxIndicatorCount {
		return nil, fmt.Errorf("the file has %d of the characters %s and exceeds the limit of %d", indicatorCount, strings.Join(strings.Split(indicators, ""), " "), maxIndicatorCount)
	}
	parser := yaml.NewDecoder(bytes.NewReader(content))
	var document, second yaml.Node
	if err := parser.Decode(&document); errors.Is(err, io.EOF) {
		return nil, ErrEmpty
	} else if err != nil && bytes.Contains(content, []byte("\n\t")) {
		return nil, fmt.Errorf("%.300s; a line starts with a tab, expected spaces", err.Error())
	} else if err != nil {
		return nil, fmt.Errorf("%.300s", err.Error())
	}
	// A file may end with a document separator.
	err = parser.Decode(&second)
	if err == nil && second.Content[0].Tag == nullTag {
		err = parser.Decode(&second)
	}
	if !errors.Is(err, io.EOF) {
		return nil, errors.New("the file has more than one YAML document, expected one")
	}
	return document.Content[0], nil
}
