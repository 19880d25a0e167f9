// Package csvtable reads named columns from a CSV file as spreadsheets save
// it: with any common separator, title lines, empty rows, extra columns, and
// column names in any letter case and order.
package csvtable

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileSizeBytes is the size above which a file is refused.
const MaxFileSizeBytes = 64 << 20

// Column describes one column to read.
type Column struct {
	Name    string
	Aliases []string
	// Optional columns may be absent from the header; their fields are then empty.
	Optional bool
}

// Row is one non-empty data row.
type Row struct {
	// Line is the line number in the file, from 1.
	Line int
	// Fields holds the trimmed text of each requested column, in the requested
	// order. The slice is reused for the next row.
	Fields []string
}

// ReadFile calls visit for each data row. Errors name the file and the line.
func ReadFile(path string, columns []Column, visit func(Row) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if err := Read(file, columns, visit); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Read calls visit for each data row. Errors name the line.
func Read(reader io.Reader, columns []Column, visit func(Row) error) error {
	limited := &io.LimitedReader{R: reader, N: MaxFileSizeBytes + 1}
	content, err := io.ReadAll(transform.NewReader(limited, unicode.BOMOverride(unicode.UTF8.NewDecoder())))
	if err != nil {
		return err
	}
	if limited.N == 0 {
		return fmt.Errorf("file exceeds the limit of %d bytes", MaxFileSizeBytes)
	}
	header, body, err := findHeader(lineEndings.Replace(string(content)), columns)
	if err != nil {
		return err
	}
	records := newRecordReader(body, header.separator)
	row := Row{Fields: make([]string, len(columns))}
	for {
		record, err := records.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", header.line+parseError.StartLine, parseError.Err)
		}
		line, _ := records.FieldPos(0)
		row.Line = header.line + line
		record = trimRecord(record)
		if len(record) == 0 || slices.Equal(record, header.names) {
			continue
		}
		if len(record) > header.fieldCount {
			return fmt.Errorf("line %d: %d fields, expected at most %d as in the header; quote a value that contains %q",
				row.Line, len(record), header.fieldCount, header.separator)
		}
		for column, index := range header.indexes {
			row.Fields[column] = ""
			if index >= 0 && index < len(record) {
				row.Fields[column] = record[index]
			}
		}
		if err := visit(row); err != nil {
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
}

var lineEndings = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n")

func newRecordReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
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
