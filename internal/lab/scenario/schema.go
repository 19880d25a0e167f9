package scenario

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

const nullTag = "!!null"

// checkSchema returns an error, with the line and the path of the key, for an
// unknown, repeated or missing key, or a value that does not fit valueType.
func checkSchema(node *yaml.Node, valueType reflect.Type, path string) error {
	node = cmp.Or(node.Alias, node)
	if valueType.Kind() == reflect.Pointer {
		valueType = valueType.Elem()
	}
	var expected string
	switch {
	case reflect.PointerTo(valueType).Implements(reflect.TypeFor[yaml.Unmarshaler]()):
		if node.Value == randomKeyword {
			return nil
		}
		return checkSchema(node, valueType.Field(0).Type, path)
	case valueType.Kind() == reflect.Struct:
		if expected = "a mapping"; node.Kind == yaml.MappingNode {
			return checkMapping(node, valueType, path)
		}
	case valueType.Kind() == reflect.Slice:
		if expected = "a list"; node.Kind == yaml.SequenceNode || node.Tag == nullTag {
			var err error
			for index := 0; index < len(node.Content) && err == nil; index++ {
				err = checkSchema(node.Content[index], valueType.Elem(), fmt.Sprintf("%s[%d]", path, index))
			}
			return err
		}
	default:
		expected = cmp.Or(scalarDescriptions[valueType.Kind()], "an integer")
		// The decoder would truncate a fraction to an integer.
		truncated := expected == "an integer" && node.Tag != "!!int"
		if node.Tag != nullTag && !truncated && node.Decode(reflect.New(valueType).Interface()) == nil {
			return nil
		}
		if node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0 {
			expected += " without quotes"
		}
	}
	return fmt.Errorf("line %d: %s=%.40q, expected %s", node.Line, cmp.Or(path, "scenario"), node.Value, expected)
}

var scalarDescriptions = map[reflect.Kind]string{reflect.Float64: "a number", reflect.String: "text", reflect.Bool: "true or false"}

func checkMapping(node *yaml.Node, structType reflect.Type, path string) error {
	if path != "" {
		path += "."
	}
	var fields []reflect.StructField
	var keys, seenKeys []string
	for _, field := range reflect.VisibleFields(structType) {
		if key, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); key != "" {
			fields, keys = append(fields, field), append(keys, key)
		}
	}
	for pair := range slices.Chunk(node.Content, 2) {
		key, index := pair[0], slices.Index(keys, pair[0].Value)
		if index < 0 {
			return fmt.Errorf("line %d: unknown key %.80q, expected one of %s", key.Line, path+key.Value, strings.Join(keys, ", "))
		}
		if slices.Contains(seenKeys, key.Value) {
			return fmt.Errorf("line %d: %s%s is repeated", key.Line, path, key.Value)
		}
		seenKeys = append(seenKeys, key.Value)
		if err := checkSchema(pair[1], fields[index].Type, path+key.Value); err != nil {
			return err
		}
	}
	for index, field := range fields {
		if field.Tag.Get("required") != "" && !slices.Contains(seenKeys, keys[index]) {
			return fmt.Errorf("line %d: %s%s is required", node.Line, path, keys[index])
		}
	}
	return nil
}
