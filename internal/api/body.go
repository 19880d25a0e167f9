package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
)

// integerField is one key of a request body. Its value stays as it is if the key is absent.
type integerField struct {
	key        string
	value      *int64
	low, high  int64
	isRequired bool
	// keywords, unless nil, makes the key take a string. The value is then its index. An empty element is no keyword.
	keywords []string
	// isMeasurement makes the key take any number, which is rounded, or null for nullMeasurement.
	isMeasurement bool
	// parse, unless nil, converts the key's value in place of all the above.
	parse func(key string, value json.RawMessage) (int64, error)
}

const nullMeasurement = math.MinInt64 + 1

func (f integerField) parseValue(value json.RawMessage) (int64, error) {
	if f.parse != nil {
		return f.parse(f.key, value)
	}
	if number := new(float64); f.isMeasurement && json.Unmarshal(value, &number) == nil {
		if number == nil {
			return nullMeasurement, nil
		}
		value = strconv.AppendFloat(nil, *number, 'f', 0, 64)
	}
	if f.keywords == nil {
		return parseInteger(f.key, string(value), f.low, f.high)
	}
	var keyword string
	if json.Unmarshal(value, &keyword) == nil && keyword != "" && slices.Contains(f.keywords, keyword) {
		return int64(slices.Index(f.keywords, keyword)), nil
	}
	expected := slices.DeleteFunc(slices.Clone(f.keywords), func(keyword string) bool { return keyword == "" })
	return 0, fmt.Errorf("%s=%.40s, expected one of %q", f.key, value, expected)
}

// readBody parses the request's body into fields. Its errors have status 400.
func readBody(request *http.Request, fields ...integerField) error {
	body, _ := io.ReadAll(request.Body) // It is in memory.
	if err := parseBody(body, fields); err != nil {
		return jsonreply.NewError(http.StatusBadRequest, "%v", err)
	}
	return nil
}

// parseBody walks the tokens, because json.Unmarshal accepts null, repeated keys
// and keys in another letter case. Without fields, the body can be empty.
func parseBody(body []byte, fields []integerField) error {
	if len(body) == 0 && len(fields) == 0 {
		return nil
	}
	var keys []string
	for _, field := range fields {
		keys = append(keys, field.key)
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	if token, _ := decoder.Token(); token != json.Delim('{') || !json.Valid(body) {
		return fmt.Errorf("the body is not one JSON object, expected one with the keys %v", keys)
	}
	isSeen := make([]bool, len(fields))
	for decoder.More() {
		// Neither call can fail on valid JSON.
		var value json.RawMessage
		key, _ := decoder.Token()
		_ = decoder.Decode(&value)
		index := slices.Index(keys, key.(string))
		if index < 0 {
			return fmt.Errorf("key %q is unknown, expected the keys %v", key, keys)
		}
		if isSeen[index] {
			return fmt.Errorf("key %q is repeated", key)
		}
		field := fields[index]
		number, err := field.parseValue(value)
		if err != nil {
			return err
		}
		*field.value, isSeen[index] = number, true
	}
	for index, field := range fields {
		if field.isRequired && !isSeen[index] {
			return fmt.Errorf("%s is missing, expected an integer from %d to %d", field.key, field.low, field.high)
		}
	}
	return nil
}

// parseInteger accepts decimal digits only, and a minus sign if low is negative.
func parseInteger(name, text string, low, high int64) (int64, error) {
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value < low || value > high || text[0] == '+' || text[0] == '-' && low >= 0 {
		return 0, fmt.Errorf("%s=%.40s, expected an integer from %d to %d", name, text, low, high)
	}
	return value, nil
}
