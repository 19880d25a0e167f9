package csvtable

import (
	"encoding/csv"
	"fmt"
	"regexp"
)

var groupedNumberPattern = regexp.MustCompile(`^[1-9]\d{0,2},\d{3}(\.\d+)?( ?[a-zA-Z]+)?$`)

// splitEvidence finds an unquoted 12,500 that can be one number or two fields. It is two if every row of the file has all its fields.
type splitEvidence struct {
	// shortLine is a row that omits its last fields, and splitLine the first one with splitText. Each is 0 if there is none.
	shortLine, splitLine int
	splitText            string
	// lacksColumn is set if the header does not name the second field of splitText.
	lacksColumn bool
	// shiftedLine is the longest row with a possible split, shiftedText, in a column with CanHaveThousands. shiftedLength counts its fields.
	shiftedLine, shiftedLength int
	shiftedText                string
	// unshiftedLength is the field count of the longest other row.
	unshiftedLength int
}

// observeRow takes the last record of records, as Row.setFields does.
func (e *splitEvidence) observeRow(records *csv.Reader, row Row, record []string, fieldCount int) {
	if fieldCount < len(row.header.names) {
		e.shortLine = row.Line
	}
	var shiftedText string
	for column, index := range row.header.indexes {
		properties := &row.header.columns[column]
		if !properties.HasThousands && !properties.CanHaveThousands || row.header.separator != ',' || index < 0 || index+1 >= len(record) {
			continue
		}
		// Quotes or spaces at the comma show two fields.
		_, start := records.FieldPos(index)
		_, nextStart := records.FieldPos(index + 1)
		switch text := record[index] + "," + record[index+1]; {
		case nextStart != start+len(record[index])+1 || !groupedNumberPattern.MatchString(text):
		case properties.HasThousands && e.splitLine == 0:
			e.splitLine, e.splitText = row.Line, text
			e.lacksColumn = index+1 >= len(row.header.names) || row.header.names[index+1] == ""
		case properties.CanHaveThousands && row.header.canShiftLargeValue(index, len(record)):
			shiftedText = text
		}
	}
	if shiftedText == "" {
		e.unshiftedLength = max(e.unshiftedLength, fieldCount)
	} else if fieldCount > e.shiftedLength {
		e.shiftedLine, e.shiftedLength, e.shiftedText = row.Line, fieldCount, shiftedText
	}
}

// canShiftLargeValue reports whether a split at index would change a column with HasThousands, in a row of length fields.
// A count after index, such as the budget in 512,128, ordinarily has three digits, so it is no evidence of a split.
func (h *header) canShiftLargeValue(index, length int) (canShift bool) {
	for column, otherIndex := range h.indexes {
		if otherIndex == index+1 && h.columns[column].Units == nil {
			return false
		}
		canShift = canShift || h.columns[column].HasThousands && index < otherIndex && otherIndex < length
	}
	return canShift
}

func (e *splitEvidence) checkAmbiguity() error {
	if e.lacksColumn {
		return fmt.Errorf("line %d: %.64q can be one number or two fields: remove the comma if it is one number, or else name the second field's column", e.splitLine, e.splitText)
	}
	line, text := e.splitLine, e.splitText
	// Without its comma, the longest row would have the length of the others.
	if line == 0 && e.unshiftedLength > 0 && e.shiftedLength > e.unshiftedLength {
		line, text = e.shiftedLine, e.shiftedText
	}
	if e.shortLine == 0 || line == 0 {
		return nil
	}
	return fmt.Errorf("line %d: %.64q can be one number or two fields, because line %d has fewer fields than the header: "+
		"remove the comma if it is one number, or else give every row all its fields", line, text, e.shortLine)
}
