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
}

// observeRow takes the last record of records, as Row.setFields does.
func (e *splitEvidence) observeRow(records *csv.Reader, row Row, record []string, fieldCount int) {
	if fieldCount < len(row.header.names) {
		e.shortLine = row.Line
	}
	for column, index := range row.header.indexes {
		if e.splitLine != 0 || row.header.separator != ',' || !row.header.columns[column].HasThousands || index < 0 || index+1 >= len(record) {
			continue
		}
		// Quotes or spaces at the comma show two fields.
		_, start := records.FieldPos(index)
		_, nextStart := records.FieldPos(index + 1)
		if text := record[index] + "," + record[index+1]; nextStart == start+len(record[index])+1 && groupedNumberPattern.MatchString(text) {
			e.splitLine, e.splitText = row.Line, text
			e.lacksColumn = index+1 >= len(row.header.names) || row.header.names[index+1] == ""
		}
	}
}

func (e *splitEvidence) checkAmbiguity() error {
	if e.lacksColumn {
		return fmt.Errorf("line %d: %.64q can be one number or two fields: remove the comma if it is one number, or else name the second field's column", e.splitLine, e.splitText)
	}
	if e.shortLine == 0 || e.splitLine == 0 {
		return nil
	}
	return fmt.Errorf("line %d: %.64q can be one number or two fields, because line %d has fewer fields than the header: "+
		"remove the comma if it is one number, or else give every row all its fields", e.splitLine, e.splitText, e.shortLine)
}
