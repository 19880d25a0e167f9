package csvtable

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

const (
	maxHeaderLine        = 50
	maxHeaderLengthBytes = 64 << 10
	separators           = ",;\t|"
)

type header struct {
	line       int
	separator  rune
	fieldCount int
	names      []string
	// indexes holds the field index of each requested column, or -1.
	indexes []int
}

// findHeader returns the first line that names every required column, and the text after it.
func findHeader(text string, columns []Column) (header, string, error) {
	var fewestMissing []string
	for line := 1; line <= maxHeaderLine; line++ {
		var candidate string
		candidate, text, _ = strings.Cut(text, "\n")
		if len(candidate) > maxHeaderLengthBytes {
			return header{}, "", fmt.Errorf("line %d: length=%d bytes, expected at most %d", line, len(candidate), maxHeaderLengthBytes)
		}
		for _, separator := range separators {
			// A title line need not be valid CSV; it then names no column.
			record, _ := newRecordReader(candidate, separator).Read()
			result := header{line: line, separator: separator, fieldCount: len(record), names: trimRecord(record)}
			missing, err := result.matchColumns(columns)
			if len(missing) == 0 {
				return result, text, err
			}
			if fewestMissing == nil || len(missing) < len(fewestMissing) {
				fewestMissing = missing
			}
		}
	}
	return header{}, "", fmt.Errorf("no header row in the first %d lines: missing columns %s", maxHeaderLine, strings.Join(fewestMissing, ", "))
}

// matchColumns sets indexes. It returns the missing required columns, and an error for a repeated column.
func (h *header) matchColumns(columns []Column) (missing []string, err error) {
	for _, column := range columns {
		matches := func(name string) bool {
			equals := func(other string) bool { return normalizeName(name) == normalizeName(other) }
			return equals(column.Name) || slices.ContainsFunc(column.Aliases, equals)
		}
		index := slices.IndexFunc(h.names, matches)
		h.indexes = append(h.indexes, index)
		if index < 0 && !column.Optional {
			missing = append(missing, column.Name)
		}
		if slices.ContainsFunc(h.names[index+1:], matches) {
			err = fmt.Errorf("line %d: more than one column matches %q; rename or remove all but one", h.line, column.Name)
		}
	}
	return missing, err
}

// normalizeName makes "Setpoint (kW)" equal to "setpoint_kw".
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}
