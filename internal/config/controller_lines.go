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
// So their lines are written here, and the library only quotes the values that are neither plain nor an address.

// quotedPattern matches an IPv4 address with a port.
var quotedPattern = regexp.MustCompile(`^\d+\.[\d.]+:\d+$`)

// isPlain reports whether YAML reads text as no number, boolean or null: it is a word and a number, or a public key
// with a letter of no exponent. A regular expression takes 3 µs for each key.
func isPlain(text string) bool {
	const digits, letters = "0123456789", "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	consistsOf := func(part, characters string) bool { return strings.TrimLeft(part, characters) == "" }
	switch {
	case len(text) < 2:
		return false
	case consistsOf(text[:1], letters):
		return consistsOf(text, letters+digits+"_-") && consistsOf(text[len(text)-1:], digits)
	default:
		return len(text) > 3 && consistsOf(text, digits+"abcdef") && strings.ContainsAny(text[3:], "abcdf")
	}
}

// flowFormatter formats the values of flow mappings. It holds the results of the library, by the Go syntax of their values.
type flowFormatter map[string]string

func (f flowFormatter) formatValue(value any) (string, error) {
	switch typed := value.(type) {
	case int, uint32, bool:
		return fmt.Sprint(value), nil
	case string:
		if isPlain(typed) {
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
