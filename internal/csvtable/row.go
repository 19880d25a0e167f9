package csvtable

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"unicode"

	"golang.org/x/text/width"

	"github.com/mistral-grid/gridpact/internal/numeral"
)

// Row is one non-empty data row.
type Row struct {
	// Line is the line number in the file, from 1.
	Line int
	// Fields holds the trimmed text of each requested column, in the requested
	// order. The slice is reused for the next row.
	Fields []string
	header *header
}

// setFields takes a record without its trailing empty fields, which fieldCount includes. Those can
// exceed the header only if no unquoted number, such as 12,000, can have shifted the fields after it.
func (r Row) setFields(record []string, fieldCount int) error {
	if len(record) > r.header.fieldCount || fieldCount > r.header.fieldCount && r.header.canHaveSplitNumber(record) {
		return fmt.Errorf("%d fields, expected at most %d as in the header; quote a value that contains %q", fieldCount, r.header.fieldCount, r.header.separator)
	}
	for column, index := range r.header.indexes {
		if r.Fields[column] = ""; index < 0 || index >= len(record) {
			continue
		}
		r.Fields[column] = record[index]
		// A row that omits its last empty field has the right count, but no value is written as 000.
		if next := index + 1; r.header.columns[column].Units != nil && next < len(record) &&
			len(record[next]) == 3 && record[next][0] == '0' && r.header.canHaveSplitNumber(record[index:next+1]) && !strings.Contains(record[next], ".") {
			return r.WrapError(column, fmt.Errorf("followed by %q: quote a number that contains a comma, or else remove the leading zeros", record[next]))
		}
	}
	return nil
}

// canHaveSplitNumber reports whether one of fields is a number that a comma and a digit follow.
func (h *header) canHaveSplitNumber(fields []string) bool {
	for index := 1; h.separator == ',' && index < len(fields); index++ {
		if _, err := numeral.Normalize(fields[index-1], numeral.MarkPoint); err == nil && strings.IndexAny(fields[index], "0123456789") == 0 {
			return true
		}
	}
	return false
}

// WrapError puts the name and the text of a field before err.
func (r Row) WrapError(column int, err error) error {
	return fmt.Errorf("%s=%.64q, %w", r.header.columns[column].Name, r.Fields[column], err)
}

// splitUnit returns the number in a field, and the factor of the unit that follows it or else of the column's.
func (r Row) splitUnit(column int) (text string, factor float64, err error) {
	text, units := width.Fold.String(r.Fields[column]), r.header.columns[column].Units
	if units == nil {
		return text, 1, nil
	}
	end := strings.LastIndexAny(text, "0123456789") + 1
	if end > 0 && end < len(text) {
		if factor := units[NormalizeName(text[end:])]; factor != 0 {
			return text[:end], factor, nil
		}
		if strings.ContainsFunc(text[end:], unicode.IsLetter) {
			return "", 0, fmt.Errorf("expected a number, with no other unit than %v", units)
		}
	}
	if r.header.factors[column] == 0 {
		return "", 0, fmt.Errorf("expected a unit (%v) in the header %.40q, in a row below it, or after the value", units, r.header.names[r.header.indexes[column]])
	}
	return text, r.header.factors[column], nil
}

// ParseNumber returns the value of a field in the unit of its column. It must be from low to high.
func (r Row) ParseNumber(column int, low, high float64) (float64, error) {
	return r.parseField(column, low, high, func(text string, factor float64) (float64, error) {
		value, err := numeral.ParseFloat(text, r.header.getDecimalMark(text, factor))
		// Rounding removes the binary error of the product, as in 2.048 * 1000.
		return math.Round(value*factor*1e9) / 1e9, err
	})
}

// ParseInteger is ParseNumber for an integer.
func (r Row) ParseInteger(column, low, high int) (int, error) {
	value, err := r.parseField(column, float64(low), float64(high), func(text string, factor float64) (float64, error) {
		if factor == 1 {
			value, err := numeral.ParseInt(text, r.header.getDecimalMark(text, factor))
			return float64(value), err
		}
		value, err := numeral.ParseFloat(text, r.header.getDecimalMark(text, factor))
		if value *= factor; math.Abs(value-math.Round(value)) > 1e-6 {
			err = errors.New("expected an integer after the conversion of its unit")
		}
		return math.Round(value), err
	})
	return int(value), err
}

// ParseRounded is ParseInteger that rounds a fraction. In the column's own unit, it reads 12.000 only with a stated decimal mark.
func (r Row) ParseRounded(column int, low, high float64) (float64, error) {
	return r.parseField(column, low, high, func(text string, factor float64) (float64, error) {
		mark := r.header.getDecimalMark(text, factor)
		if factor == 1 && strings.Contains(text, ".") {
			mark = r.header.statedMark
		}
		value, err := numeral.ParseFloat(text, mark)
		return math.Round(value * factor), err
	})
}

func (r Row) parseField(column int, low, high float64, parse func(text string, factor float64) (float64, error)) (value float64, err error) {
	text, factor, err := r.splitUnit(column)
	if err == nil {
		value, err = parse(text, factor)
	}
	if err == nil && r.header.statedMark == numeral.MarkUnknown {
		r.header.marks.observeNumber(r, column, text)
	}
	if err == nil && (value < low || value > high) {
		err = fmt.Errorf("expected %.12g to %.12g", low, high)
	}
	if err != nil {
		return 0, r.WrapError(column, err)
	}
	return value, nil
}
