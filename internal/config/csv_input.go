package config

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/numeral"
)

// addFormatRemedy names the flag that resolves an ambiguous number in a CSV file.
func addFormatRemedy(err error) error {
	switch {
	case errors.Is(err, numeral.ErrAmbiguous):
		return fmt.Errorf(`%w: remove it, or set --decimal-mark to "." or ","`, err)
	case errors.Is(err, csvtable.ErrSplitNumber):
		return fmt.Errorf("%w, or set --strict-csv if a spreadsheet wrote the file", err)
	}
	return err
}

func listSkippedWarnings(skipped csvtable.Skipped) (warnings []string) {
	if len(skipped.Columns) > 0 {
		warnings = append(warnings, fmt.Sprintf("ignored the columns %.40q", skipped.Columns))
	}
	if len(skipped.TotalLines) > 0 {
		warnings = append(warnings, fmt.Sprintf("ignored the totals in lines %.200s", fmt.Sprint(skipped.TotalLines)))
	}
	return warnings
}

func checkEncoding(row csvtable.Row) error {
	for column, text := range row.Fields {
		if strings.ContainsRune(text, utf8.RuneError) {
			return row.WrapError(column, errors.New(
				"expected valid text: save the file as CSV UTF-8, or give its encoding, such as --encoding windows-1252"))
		}
	}
	return nil
}
