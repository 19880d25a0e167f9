package csvtable

import (
	"fmt"
	"regexp"
)

var groupedNumberPattern = regexp.MustCompile(`^[1-9]\d{0,2},\d{3}(\.\d+)?( ?[a-zA-Z]+)?$`)

// splitEvidence finds an unquoted 12,500 that can be one number or two fields. It is two if every row of the file has all its fields.
type splitEvidence struct {
	// shortLine is a row that omits its last fields, and splitLine the first one with splitText. Each is 0 if there is none.
	shortLine, splitLine int
	splitText            string
}

// observeRow takes the arguments of Row.setFields.
func (e *splitEvidence) observeRow(row Row, record []string, fieldCount int) {
	if fieldCount < row.header.fieldCount {
		e.shortLine = row.Line
	}
	for column, index := range row.header.indexes {
		if e.splitLine != 0 || row.header.separator != ',' || !row.header.columns[column].HasThousands || index < 0 || index+1 >= len(record) {
			continue
		}
		if text := record[index] + "," + record[index+1]; groupedNumberPattern.MatchString(text) {
			e.splitLine, e.splitText = row.Line, text
		}
	}
}

func (e *splitEvidence) checkAmbiguity() error {
	if e.shortLine == 0 || e.splitLine == 0 {
		return nil
	}
	return fmt.Errorf("line %d: %.64q can be one number or two fields, because line %d has fewer fields than the header: "+
		"remove the comma if it is one number, or else give every row all its fields", e.splitLine, e.splitText, e.shortLine)
}
