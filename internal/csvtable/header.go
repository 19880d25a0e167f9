package csvtable

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/mistral-grid/gridpact/internal/numeral"
)

const (
	maxHeaderLine = 50
	separators    = ",;\t|"
)

type header struct {
	line           int
	separator      rune
	statedMark     numeral.DecimalMark
	isStrict       bool
	fieldCount     int
	names          []string
	columns        []Column
	ignoredColumns []string
	// unnamedIndexes holds the field index of each column that has values but no header.
	unnamedIndexes []int
	// indexes holds the field index of each column, or -1.
	indexes []int
	// factors holds the factor of each column's unit, or 0 while the unit is unknown.
	factors []float64
	marks   markEvidence
}

// findHeader returns the first line that names every required column, and the text after it.
func findHeader(text string, columns []Column, ignoredColumns []string) (*header, string, error) {
	var fewestMissing []string
	for line := 1; line <= maxHeaderLine; line++ {
		var candidate string
		candidate, text, _ = strings.Cut(text, "\n")
		if len(candidate) > maxRowSizeBytes {
			return nil, "", fmt.Errorf("line %d: length=%d bytes, expected at most %d", line, len(candidate), maxRowSizeBytes)
		}
		for _, separator := range separators {
			// A title line need not be valid CSV; it then names no column.
			record, _ := newRecordReader(strings.NewReader(candidate), separator).Read()
			result := &header{line: line, separator: separator, fieldCount: len(record), names: trimRecord(record), columns: columns}
			result.ignoredColumns = ignoredColumns
			missing, err := result.matchColumns()
			if len(missing) == 0 {
				return result, text, err
			}
			if fewestMissing == nil || len(missing) < len(fewestMissing) {
				fewestMissing = missing
			}
		}
	}
	return nil, "", fmt.Errorf("no header row in the first %d lines: missing columns %s; expected CSV text", maxHeaderLine, strings.Join(fewestMissing, ", "))
}

// listSpellings returns the normalized names of the column with the factors of their units, in order of precedence.
func (c *Column) listSpellings() []map[string]float64 {
	aliases := map[string]float64{}
	for _, alias := range c.Aliases {
		aliases[NormalizeName(alias)] = 0
		for unit, factor := range c.Units {
			aliases[NormalizeName(alias)+unit] = factor
		}
	}
	return []map[string]float64{{NormalizeName(c.Name): 1}, aliases}
}

// matchColumns sets indexes and factors. It returns the missing required columns, and an error for a repeated column.
func (h *header) matchColumns() (missing []string, err error) {
	names := make([]string, len(h.names))
	for index, name := range h.names {
		if !h.isIgnored(name) {
			names[index] = NormalizeName(name)
		}
	}
	for _, column := range h.columns {
		index, factor := -1, 0.0
		for _, spellings := range column.listSpellings() {
			matches := func(name string) bool { _, found := spellings[name]; return found }
			if index = slices.IndexFunc(names, matches); index < 0 {
				continue
			}
			if other := slices.IndexFunc(names[index+1:], matches); other >= 0 {
				err = fmt.Errorf("line %d: more than one column matches %q: %.40q and %.40q; rename or remove one", h.line, column.Name, h.names[index], h.names[index+1+other])
			}
			factor = spellings[names[index]]
			break
		}
		h.indexes, h.factors = append(h.indexes, index), append(h.factors, factor)
		if index < 0 && !column.Optional {
			missing = append(missing, column.Name)
		}
	}
	return missing, err
}

func (h *header) isIgnored(name string) bool {
	return slices.ContainsFunc(h.ignoredColumns, func(other string) bool { return NormalizeName(other) == NormalizeName(name) })
}

// observeUnnamedFields records the columns without a header in which the trimmed record has a value.
func (h *header) observeUnnamedFields(record []string) {
	for index, field := range record {
		if field != "" && (index >= len(h.names) || h.names[index] == "") && !slices.Contains(h.unnamedIndexes, index) {
			h.unnamedIndexes = append(h.unnamedIndexes, index)
		}
	}
}

// listOtherColumns calls a column with values but no header "column N", counting from 1.
func (h *header) listOtherColumns() (names []string) {
	for _, index := range h.unnamedIndexes {
		if name := fmt.Sprintf("column %d", index+1); !h.isIgnored(name) {
			names = append(names, name)
		}
	}
	for index, name := range h.names {
		if name != "" && !h.isIgnored(name) && !slices.Contains(h.indexes, index) {
			names = append(names, name)
		}
	}
	return names
}

// NormalizeName makes "Setpoint (kW)" equal to "setpoint_kw", and "Loss %" to "loss_percent".
func NormalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, strings.ReplaceAll(name, "%", "percent"))
}
