package csvtable

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/mistral-grid/gridpact/internal/numeral"
)

// getDecimalMark returns the mark for the number text, whose unit has factor. In a larger unit than the
// column's own, such as MW for kW, three decimals are as plausible as thousands, so 1,250 needs a stated mark.
func (h *header) getDecimalMark(text string, factor float64) numeral.DecimalMark {
	if h.statedMark == numeral.MarkUnknown && h.separator == ',' && (factor <= 1 || !strings.Contains(text, ",")) {
		return numeral.MarkPoint
	}
	return h.statedMark
}

// markEvidence detects a number that was read with the default decimal point, in a file whose other numbers contradict it.
type markEvidence struct {
	decimalCommaLine int
	// ambiguity describes the first number that has two readings.
	ambiguity error
}

func (e *markEvidence) observeNumber(row Row, column int, text string) {
	hasDecimalComma, err := numeral.HasDecimalComma(text)
	if hasDecimalComma {
		e.decimalCommaLine = cmp.Or(e.decimalCommaLine, row.Line)
	} else if errors.Is(err, numeral.ErrAmbiguous) && e.ambiguity == nil {
		e.ambiguity = fmt.Errorf("line %d: %w", row.Line, row.WrapError(column, err))
	}
}

func (e *markEvidence) checkConsistency() error {
	if e.decimalCommaLine == 0 || e.ambiguity == nil {
		return nil
	}
	return fmt.Errorf("line %d has a decimal comma, so in %w", e.decimalCommaLine, e.ambiguity)
}
