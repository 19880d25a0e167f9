// Package csvtable reads named columns from a CSV file as spreadsheets save it:
// with any common separator, title lines, a row of units, empty rows, totals,
// extra columns, and column names in any letter case and order.
package csvtable

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/mistral-grid/gridpact/internal/inputfile"
	"github.com/mistral-grid/gridpact/internal/numeral"
)

const (
	maxRowSizeBytes = 64 << 10
	// maxTotalCount allows a subtotal for each controller of the largest cluster.
	maxTotalCount = 10_000
	// maxListedErrorCount bounds the invalid rows that ReadAll reports.
	maxListedErrorCount = 1000
)

// ErrTooManyRows ends ReadAll at once if the error of a row wraps it.
var ErrTooManyRows = errors.New("too many rows")

// Column describes one column to read.
type Column struct {
	// Name takes precedence over Aliases.
	Name    string
	Aliases []string
	// Optional columns may be absent from the header; their fields are then empty.
	Optional bool
	// Units is nil for a column without a unit. Otherwise Name implies the factor 1, and an
	// alias needs a unit: after it in the header, in a row of units, or after each value.
	Units Units
	// HasThousands is set if most values exceed 999, so that users write thousands separators.
	HasThousands bool
	// CanHaveThousands is set if some values exceed 999, but a value and the next field also resemble such a number in ordinary rows.
	CanHaveThousands bool
	// IsData, unless nil, recognizes a value that only a data row has. Read refuses such a row in the title lines or inside a quoted field.
	IsData func(text string) bool
}

// Format holds what cannot be told from the content of a file.
type Format struct {
	// Encoding is a WHATWG label, or empty for UTF-8. A byte order mark overrides it.
	Encoding string
	// DecimalMark defaults to a point in a file that commas separate, unless one of its numbers has a decimal comma.
	DecimalMark numeral.DecimalMark
	// IsStrict states that every unquoted comma separates two fields, as in a file that a program has written.
	IsStrict bool
	// IgnoredColumns holds headers that are neither read nor listed in Skipped.
	IgnoredColumns []string
}

// Skipped lists what a file holds besides the requested data.
type Skipped struct {
	Columns    []string
	TotalLines []int
}

// ReadFile is Read for a file. Errors name the path.
func ReadFile(path string, maxSizeBytes int64, format Format, columns []Column, visit func(Row) error) (Skipped, error) {
	content, err := inputfile.Read(path, maxSizeBytes)
	if err != nil {
		return Skipped{}, err
	}
	skipped, err := Read(content, format, columns, visit)
	if err != nil {
		return skipped, fmt.Errorf("%s: %w", path, err)
	}
	return skipped, nil
}

// Read calls visit for each data row. Errors name the line. A row that is labelled as a
// total is skipped if visit refuses it, so visit must have no effect when it returns an error.
func Read(content []byte, format Format, columns []Column, visit func(Row) error) (Skipped, error) {
	return readTable(content, format, columns, visit, func(err error) error { return err })
}

// ReadAll is Read that continues after an invalid row, and returns all errors.
func ReadAll(content []byte, format Format, columns []Column, visit func(Row) error) (Skipped, []error) {
	var rowErrors []error
	skipped, err := readTable(content, format, columns, visit, func(err error) error {
		if errors.Is(err, ErrTooManyRows) {
			return err
		}
		if rowErrors = append(rowErrors, err); len(rowErrors) == maxListedErrorCount {
			return fmt.Errorf("stopped after %d invalid rows", maxListedErrorCount)
		}
		return nil
	})
	if err != nil {
		rowErrors = append(rowErrors, err)
	}
	return skipped, rowErrors
}

// errorHandler receives the error of a row. Reading continues if it returns nil.
type errorHandler func(error) error

func readTable(content []byte, format Format, columns []Column, visit func(Row) error, handleError errorHandler) (Skipped, error) {
	encoding, err := htmlindex.Get(cmp.Or(format.Encoding, "utf-8"))
	if err != nil {
		return Skipped{}, fmt.Errorf("encoding=%.40q, expected a name such as utf-8, windows-1252 or utf-16le", format.Encoding)
	}
	if !slices.Contains([]numeral.DecimalMark{numeral.MarkUnknown, numeral.MarkPoint, numeral.MarkComma}, format.DecimalMark) {
		return Skipped{}, fmt.Errorf(`decimal mark=%.8q, expected "." or ","`, format.DecimalMark)
	}
	var text strings.Builder
	text.Grow(len(content))
	if _, err := io.Copy(&text, transform.NewReader(bytes.NewReader(content), unicode.BOMOverride(encoding.NewDecoder()))); err != nil {
		return Skipped{}, err
	}
	unified := unifyLineEndings(text.String())
	header, body, err := findHeader(unified, columns, format.IgnoredColumns)
	if err == nil {
		err = header.checkTitleLines(unified[:len(unified)-len(body)])
	}
	if err != nil {
		return Skipped{}, err
	}
	header.statedMark, header.isStrict = format.DecimalMark, format.IsStrict
	totalLines, err := header.readRows(body, visit, handleError)
	return Skipped{header.listOtherColumns(), totalLines}, err
}

func (h *header) readRows(body string, visit func(Row) error, handleError errorHandler) (totalLines []int, err error) {
	// The limit is renewed for each row. It keeps a row of millions of empty fields from being allocated.
	limited := &io.LimitedReader{R: strings.NewReader(body)}
	records, row := newRecordReader(limited, h.separator), Row{header: h, Fields: make([]string, len(h.columns))}
	var splits splitEvidence
	for rowCount := 0; ; {
		limited.N = maxRowSizeBytes
		record, err := records.Read()
		parseError, isParseError := errors.AsType[*csv.ParseError](err)
		switch {
		case errors.Is(err, io.EOF) && limited.N > 0:
			return totalLines, cmp.Or(h.marks.checkConsistency(), splits.checkAmbiguity())
		case limited.N == 0:
			return nil, fmt.Errorf("after line %d: the next row exceeds the limit of %d bytes, or a quote is not closed", max(row.Line, h.line), maxRowSizeBytes)
		case isParseError:
			return nil, fmt.Errorf("line %d: %w", h.line+parseError.StartLine, parseError.Err)
		}
		line, _ := records.FieldPos(0)
		row.Line = h.line + line
		fieldCount, quoteError := len(record), h.checkQuotedLines(record)
		if record = trimRecord(record); len(record) == 0 || slices.Equal(record, h.names) {
			continue
		}
		rowCount++
		switch err = cmp.Or(quoteError, row.setFields(record, fieldCount)); {
		case err != nil:
		case rowCount == 1 && row.holdsUnits():
			err = h.setUnits(row.Fields)
		default:
			if err = visit(row); err == nil {
				splits.observeRow(records, row, record, fieldCount)
				h.observeUnnamedFields(record)
			} else if isTotal(record) && len(totalLines) < maxTotalCount {
				totalLines, err = append(totalLines, row.Line), nil
			} else if len(record) == 1 && len(h.names) > 1 {
				err = fmt.Errorf("%w; the row has only the field %.40q, so delete it if it is a note", err, record[0])
			}
		}
		if err == nil {
			continue
		}
		if err := handleError(fmt.Errorf("line %d: %w", row.Line, err)); err != nil {
			return nil, err
		}
	}
}

// isTotal examines the first field that is not empty.
func isTotal(record []string) bool {
	return slices.Contains([]string{"total", "totals", "grandtotal", "subtotal", "sum"}, NormalizeName(cmp.Or(record...)))
}

// unifyLineEndings copies text only if it has a carriage return.
func unifyLineEndings(text string) string {
	for _, ending := range []string{"\r\r\n", "\r\n", "\r"} {
		text = strings.ReplaceAll(text, ending, "\n")
	}
	return text
}

func newRecordReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.ReuseRecord = true
	reader.TrimLeadingSpace = separator != '\t'
	return reader
}

// trimRecord trims each field in place and removes trailing empty fields.
func trimRecord(record []string) []string {
	length := 0
	for index := range record {
		if record[index] = strings.TrimSpace(record[index]); record[index] != "" {
			length = index + 1
		}
	}
	return record[:length]
}
