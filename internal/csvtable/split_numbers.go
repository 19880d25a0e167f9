package csvtable

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
)

// ErrSplitNumber is wrapped by the error for an unquoted number such as 12,500. Format.IsStrict reads it as two fields.
var ErrSplitNumber = errors.New("can be one number or two fields")

var groupedNumberPattern = regexp.MustCompile(`^[1-9]\d{0,2},\d{3}(\.\d+)?( ?[a-zA-Z/]+)?$`)

// split is two adjacent fields that are also one number with a thousands separator. The zero value is none.
type split struct {
	line       int
	columnName string
	text       string
}

// splitEvidence decides whether a split is ambiguous. As one number, it leaves its row without the last field.
// So it is two fields if the other rows show that the file's author does not omit that one.
type splitEvidence struct {
	// first is the first split, firstLikely the first in a column with HasThousands, and
	// firstUnnamed the first of those whose second field has no column.
	first, firstLikely, firstUnnamed split
	// shortLine is a row that omits its last field, and emptyLine one that leaves it empty. Each is 0 if there is none.
	shortLine, emptyLine int
	// hasPlainRow is set if some row has no split in a column with HasThousands.
	hasPlainRow bool
}

// observeRow takes the last record of records, as Row.setFields does.
func (e *splitEvidence) observeRow(records *csv.Reader, row Row, record []string, fieldCount int) {
	header := row.header
	if header.separator != ',' || header.isStrict {
		return
	}
	if fieldCount < len(header.names) {
		e.shortLine = row.Line
	} else if len(record) < len(header.names) {
		e.emptyLine = row.Line
	}
	isPlain := true
	for column, index := range header.indexes {
		properties := &header.columns[column]
		if !properties.HasThousands && !properties.CanHaveThousands || !isSplit(records, record, index) {
			continue
		}
		found := split{row.Line, properties.Name, record[index] + "," + record[index+1]}
		if e.first = cmp.Or(e.first, found); !properties.HasThousands {
			continue
		}
		e.firstLikely, isPlain = cmp.Or(e.firstLikely, found), false
		if index+1 >= len(header.names) || header.names[index+1] == "" {
			e.firstUnnamed = cmp.Or(e.firstUnnamed, found)
		}
	}
	e.hasPlainRow = e.hasPlainRow || isPlain
}

// isSplit examines the fields index and index+1 of the last record of records.
func isSplit(records *csv.Reader, record []string, index int) bool {
	if index < 0 || index+1 >= len(record) {
		return false
	}
	// Quotes or spaces at the comma show two fields.
	_, start := records.FieldPos(index)
	_, nextStart := records.FieldPos(index + 1)
	return nextStart == start+len(record[index])+1 && groupedNumberPattern.MatchString(record[index]+","+record[index+1])
}

func (e *splitEvidence) checkAmbiguity() error {
	switch {
	case e.firstUnnamed.line != 0:
		return e.firstUnnamed.newError("the header does not name the next column")
	case e.first.line != 0 && e.shortLine != 0:
		return cmp.Or(e.firstLikely, e.first).newError(fmt.Sprintf("line %d has fewer fields than the header", e.shortLine))
	case e.firstLikely.line != 0 && e.emptyLine != 0:
		return e.firstLikely.newError(fmt.Sprintf("line %d shows that the last column needs no value", e.emptyLine))
	case e.firstLikely.line != 0 && !e.hasPlainRow:
		return e.firstLikely.newError("every row has such a number")
	default:
		return nil
	}
}

func (s split) newError(reason string) error {
	return fmt.Errorf("line %d: %.64q %w, from the column %s on, because %s: "+
		"remove the comma if it is one number, or else put a space after it", s.line, s.text, ErrSplitNumber, s.columnName, reason)
}
