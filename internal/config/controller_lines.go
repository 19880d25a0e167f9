package config

import (
	"bytes"
	"fmt"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// The YAML library takes over a second and 300 MB for 10,000 controllers, in a process that also runs the slots.
// So their lines are written here, and the library only quotes the values that match neither pattern.
var (
	// plainPattern matches text that YAML reads as no number, boolean or null: a word and a number, or a public key with a letter of no exponent.
	plainPattern = regexp.MustCompile(`^([a-zA-Z][\w-]*\d|\d[0-9a-f]{2,}[a-df][0-9a-f]*)$`)
	// quotedPattern matches an IPv4 address with a port.
	quotedPattern = regexp.MustCompile(`^\d+\.[\d.]+:\d+$`)
)

// flowFormatter formats the values of flow mappings. It holds the results of the library, by the Go syntax of their values.
type flowFormatter map[string]string

func (f flowFormatter) formatValue(value any) (string, error) {
	switch typed := value.(type) {
	case int, uint32, bool:
		return fmt.Sprint(value), nil
	case string:
		if plainPattern.MatchString(typed) {
			return typed, nil
		} else if quotedPattern.MatchString(typed) {
			return "'" + typed + "'", nil
		}
	}
	key := fmt.Sprintf("%#v", value)
	if f[key] == "" {
		content, err := yaml.Marshal(struct {
			List []any `yaml:"list,flow"`
		}{[]any{value}})
		if err != nil {
			return "", err
		}
		f[key] = strings.TrimSuffix(strings.TrimPrefix(string(content), "list: ["), "]\n")
	}
	return f[key], nil
}

// formatControllerLines returns the key controllers of a cluster file, with one line for each of entries.
func formatControllerLines(entries []controllerDocument) ([]byte, error) {
	content, formatter := bytes.NewBufferString("\ncontrollers:\n"), flowFormatter{}
	fields := reflect.VisibleFields(reflect.TypeFor[controllerDocument]())
	for index := range entries {
		entry, separator := reflect.ValueOf(&entries[index]).Elem(), "  - {"
		for _, field := range fields {
			value := entry.FieldByIndex(field.Index)
			if value.IsZero() && strings.Contains(string(field.Tag), ",omitempty") {
				continue
			}
			text, err := formatter.formatValue(reflect.Indirect(value).Interface())
			if err != nil {
				return nil, fmt.Errorf("controllers[%d].%s: %w", index, getKey(field), err)
			}
			fmt.Fprintf(content, "%s%s: %s", separator, getKey(field), text)
			separator = ", "
		}
		content.WriteString("}\n")
	}
	return content.Bytes(), nil
}
