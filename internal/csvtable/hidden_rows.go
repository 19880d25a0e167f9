package csvtable

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// listDataLines returns the numbers, from 1, of the lines of text that a Column.IsData recognizes.
func (h *header) listDataLines(text string) (lineNumbers []int) {
	for lineIndex, line := range strings.Split(text, "\n") {
		// After an error, record has the fields before it.
		record, _ := newRecordReader(strings.NewReader(line), h.separator).Read()
		for column, index := range h.indexes {
			if isData := h.columns[column].IsData; isData != nil && index >= 0 && index < len(record) && isData(strings.TrimSpace(record[index])) {
				lineNumbers = append(lineNumbers, lineIndex+1)
				break
			}
		}
	}
	return lineNumbers
}

// checkTitleLines refuses a file that was sorted together with its header. text ends with the header.
func (h *header) checkTitleLines(text string) error {
	if lineNumbers := h.listDataLines(text); len(lineNumbers) > 0 {
		return fmt.Errorf("line %d is a data row above the header in line %d: move the header to the top", lineNumbers[0], h.line)
	}
	return nil
}

// checkQuotedLines refuses a record in which two stray quotes enclose other rows.
// record must be untrimmed: if the second quote starts a row, the line break is at the end of the field.
func (h *header) checkQuotedLines(record []string) error {
	hasLineBreak := func(field string) bool { return strings.Contains(field, "\n") }
	if !slices.ContainsFunc(record, hasLineBreak) {
		return nil
	}
	fields, separator := slices.Clone(record), string(h.separator)
	for index, field := range fields {
		if !hasLineBreak(field) {
			fields[index] = strings.NewReplacer(separator, "", `"`, "").Replace(field)
		} else if !strings.Contains(field, separator) {
			// The field encloses no row, so a line break around its value is only white space.
			fields[index] = strings.TrimSpace(field)
		}
	}
	if len(h.listDataLines(strings.Join(fields, separator))) > 1 {
		return errors.New("a quoted field includes the next rows: remove the stray quote")
	}
	return nil
}
