package strictyaml

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/mistral-grid/gridpact/internal/numeral"
)

// field is one key of a struct.
type field struct {
	key        string
	index      []int
	isRequired bool
}

// pathElement is a key or, if that is empty, a list index.
type pathElement struct {
	key   string
	index int
}

type decoder struct {
	fieldsByType map[reflect.Type][]field
	path         []pathElement
	valueCount   int
}

func (d *decoder) formatPath(lastKeys ...string) string {
	var parts []string
	for _, element := range d.path {
		if element.key == "" && len(parts) > 0 {
			parts[len(parts)-1] += fmt.Sprintf("[%d]", element.index)
		} else {
			parts = append(parts, element.key)
		}
	}
	return fmt.Sprintf("%.200s", cmp.Or(strings.Join(append(parts, lastKeys...), "."), "document"))
}

func (d *decoder) countValue(node *yaml.Node) error {
	if d.valueCount++; d.valueCount > maxValueCount {
		return fmt.Errorf("line %d: aliases expand to more than the limit of %d values", node.Line, maxValueCount)
	}
	return nil
}

func (d *decoder) decodeChild(element pathElement, node *yaml.Node, target reflect.Value) error {
	d.path = append(d.path, element)
	err := d.decodeValue(node, target)
	d.path = d.path[:len(d.path)-1]
	return err
}

// decodeValue treats null as absent for text, a list or a mapping. For a number or a boolean, null is more likely an unfinished edit.
func (d *decoder) decodeValue(node *yaml.Node, target reflect.Value) error {
	if err := d.countValue(node); err != nil {
		return err
	}
	node = cmp.Or(node.Alias, node)
	if target.Kind() == reflect.Pointer {
		target.Set(reflect.New(target.Type().Elem()))
		target = target.Elem()
	}
	if unmarshaler, ok := target.Addr().Interface().(Unmarshaler); ok {
		pointer := unmarshaler.UnmarshalKeyword(node.Value)
		if pointer == nil {
			return nil
		}
		target = reflect.ValueOf(pointer).Elem()
	}
	var err error
	switch kind, isNull := target.Kind(), node.Tag == nullTag; {
	case isNull && (kind == reflect.String || kind == reflect.Slice || kind == reflect.Map):
	case kind == reflect.Struct && (isNull || node.Kind == yaml.MappingNode):
		return d.decodeStruct(node, target)
	case kind == reflect.Map && node.Kind == yaml.MappingNode:
		return d.decodeMap(node, target)
	case kind == reflect.Struct || kind == reflect.Map:
		err = errors.New("expected a mapping")
	case kind == reflect.Slice && node.Kind == yaml.SequenceNode:
		return d.decodeList(node, target)
	case kind == reflect.Slice:
		err = errors.New("expected a list")
	case kind == reflect.String && node.Kind != yaml.ScalarNode:
		err = errors.New("expected text")
	default:
		err = setScalar(node.Value, target)
	}
	if err != nil {
		return fmt.Errorf("line %d: %s=%.40q, %w", node.Line, d.formatPath(), node.Value, err)
	}
	return nil
}

var booleans = map[string]bool{"true": true, "yes": true, "y": true, "on": true, "false": false, "no": false, "n": false, "off": false}

// setScalar does not depend on quotes: the type of target decides how text is read.
func setScalar(text string, target reflect.Value) error {
	switch {
	case target.Kind() == reflect.String:
		target.SetString(text)
	case target.Kind() == reflect.Bool:
		value, found := booleans[strings.ToLower(text)]
		if !found {
			return errors.New("expected true or false")
		}
		target.SetBool(value)
	case target.CanFloat():
		value, err := numeral.ParseFloat(text, numeral.MarkPoint)
		target.SetFloat(value)
		return err
	default:
		return setInteger(text, target)
	}
	return nil
}

func setInteger(text string, target reflect.Value) error {
	value, err := numeral.ParseInt(text, numeral.MarkPoint)
	if len(text) > 2 && slices.Contains([]string{"0x", "0o", "0b"}, text[:2]) {
		if prefixed, prefixError := strconv.ParseInt(text, 0, 64); prefixError == nil {
			value, err = prefixed, nil
		}
	}
	switch bits := target.Type().Bits(); {
	case err != nil:
		return err
	case target.CanInt() && !target.OverflowInt(value):
		target.SetInt(value)
	case target.CanInt():
		return fmt.Errorf("expected a signed integer of %d bits", bits)
	case value >= 0 && !target.OverflowUint(uint64(value)):
		target.SetUint(uint64(value))
	default:
		return fmt.Errorf("expected an integer from 0 to %d", uint64(1)<<bits-1)
	}
	return nil
}

func (d *decoder) decodeList(node *yaml.Node, target reflect.Value) error {
	// The list grows with its valid items, so that a long invalid one allocates nothing.
	target.Set(reflect.MakeSlice(target.Type(), 0, 0))
	for index, item := range node.Content {
		target.Grow(1)
		target.SetLen(index + 1)
		if err := d.decodeChild(pathElement{index: index}, item, target.Index(index)); err != nil {
			return err
		}
	}
	return nil
}

// visitEntries calls visit for each key of a mapping, and then for those that it inherits through "<<" and does not override.
// owners maps each visited key to the mapping that set it.
func (d *decoder) visitEntries(node *yaml.Node, owners map[string]*yaml.Node, depth int, visit func(key, value *yaml.Node) error) error {
	var parents []*yaml.Node
	for pair := range slices.Chunk(node.Content, 2) {
		key, value := cmp.Or(pair[0].Alias, pair[0]), pair[1]
		err := d.countValue(key)
		switch owner := owners[key.Value]; {
		case err != nil:
		case key.Tag == mergeTag && value.Kind == yaml.SequenceNode:
			parents = append(parents, value.Content...)
			d.valueCount += len(value.Content)
		case key.Tag == mergeTag:
			parents = append(parents, value)
		case owner == node:
			err = fmt.Errorf("line %d: %s is repeated", key.Line, d.formatPath(key.Value))
		case owner == nil:
			owners[key.Value] = node
			err = visit(key, value)
		}
		if err != nil {
			return err
		}
	}
	for _, parent := range parents {
		if parent = cmp.Or(parent.Alias, parent); parent.Kind != yaml.MappingNode || depth == maxMergeDepth {
			return fmt.Errorf("line %d: %s, expected a mapping, at most %d merges deep", node.Line, d.formatPath("<<"), maxMergeDepth)
		}
		// The copy has its own identity, so that a mapping which is inherited twice does not repeat its keys.
		if err := d.visitEntries(new(*parent), owners, depth+1, visit); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) decodeMap(node *yaml.Node, target reflect.Value) error {
	target.Set(reflect.MakeMap(target.Type()))
	return d.visitEntries(node, map[string]*yaml.Node{}, 0, func(key, value *yaml.Node) error {
		if key.Value == "" {
			return fmt.Errorf("line %d: %s has a key without text, expected a name", key.Line, d.formatPath())
		}
		element := reflect.New(target.Type().Elem()).Elem()
		err := d.decodeChild(pathElement{key: key.Value}, value, element)
		target.SetMapIndex(reflect.ValueOf(key.Value), element)
		return err
	})
}

func (d *decoder) listFields(structType reflect.Type) []field {
	if d.fieldsByType[structType] == nil {
		for _, visible := range reflect.VisibleFields(structType) {
			if key, _, _ := strings.Cut(visible.Tag.Get("yaml"), ","); key != "" && key != "-" {
				d.fieldsByType[structType] = append(d.fieldsByType[structType], field{key, visible.Index, visible.Tag.Get("required") != ""})
			}
		}
	}
	return d.fieldsByType[structType]
}

func (d *decoder) decodeStruct(node *yaml.Node, target reflect.Value) error {
	fields, owners := d.listFields(target.Type()), map[string]*yaml.Node{}
	err := d.visitEntries(node, owners, 0, func(key, value *yaml.Node) error {
		index := slices.IndexFunc(fields, func(candidate field) bool { return candidate.key == key.Value })
		if index < 0 {
			return d.newUnknownKeyError(key, fields)
		}
		return d.decodeChild(pathElement{key: key.Value}, value, target.FieldByIndex(fields[index].index))
	})
	for _, expected := range fields {
		if err == nil && expected.isRequired && owners[expected.key] == nil {
			err = fmt.Errorf("line %d: %s is required", node.Line, d.formatPath(expected.key))
		}
	}
	return err
}

func (d *decoder) newUnknownKeyError(key *yaml.Node, fields []field) error {
	if _, err := numeral.ParseFloat(key.Value, numeral.MarkPoint); err == nil {
		return fmt.Errorf("line %d: unknown key %.80q: inside braces a comma ends a value, so put a number with a comma in quotes", key.Line, d.formatPath(key.Value))
	}
	var keys []string
	for _, known := range fields {
		keys = append(keys, known.key)
	}
	return fmt.Errorf("line %d: unknown key %.80q, expected one of %s", key.Line, d.formatPath(key.Value), strings.Join(keys, ", "))
}
