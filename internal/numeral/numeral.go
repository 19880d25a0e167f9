// Package numeral parses numbers as people and spreadsheets write them: with
// thousands separators, a decimal comma or leading zeros. It refuses ambiguous ones.
package numeral

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
)

// DecimalMark resolves numbers such as 1,500 and 1.500. Other numbers have only one reading, and it does not affect them.
type DecimalMark string

// Decimal marks.
const (
	MarkUnknown DecimalMark = ""
	MarkPoint   DecimalMark = "."
	MarkComma   DecimalMark = ","
)

// Each error continues a message of the form `key="text", `.
var (
	ErrNotNumber  = errors.New("expected a number")
	ErrNotInteger = errors.New("expected an integer")
	ErrAmbiguous  = errors.New("expected a number whose separator cannot mean both thousands and decimals")
)

type patternSet struct{ number, ambiguous *regexp.Regexp }

// The patterns are compiled on first use, because a controller's files hold plain numbers.
var getPatterns = sync.OnceValue(func() patternSet {
	return patternSet{
		// After the separators are unified: sign, integer part with optional Western or Indian grouping, fraction, exponent.
		number:    regexp.MustCompile(`^([+-]?)(\d*|[1-9]\d{0,2}(?: \d{3})+|[1-9]\d?(?: \d\d)+ \d{3})(\.\d*)?([eE][+-]?\d{1,3})?$`),
		ambiguous: regexp.MustCompile(`^[+-]?[1-9]\d{0,2}[.,]\d{3}$`),
	}
})

var symbols = strings.NewReplacer("\u00a0", " ", "\u202f", " ", "\u2009", " ", "'", " ", "’", " ", "_", "", "−", "-")

const maxLengthBytes = 64

// Normalize returns text as a decimal literal without thousands separators or leading zeros.
func Normalize(text string, mark DecimalMark) (string, error) {
	if len(text) > maxLengthBytes {
		return "", ErrNotNumber
	}
	if value, err := strconv.ParseInt(text, 10, 64); err == nil {
		return strconv.FormatInt(value, 10), nil
	}
	text = symbols.Replace(strings.TrimSpace(text))
	// The last point or comma is the decimal mark, unless it repeats or mark says otherwise.
	index := strings.LastIndexAny(text, ".,")
	isDecimal := index >= 0 && strings.Count(text, text[index:index+1]) == 1
	if getPatterns().ambiguous.MatchString(text) {
		if mark == MarkUnknown {
			return "", ErrAmbiguous
		}
		isDecimal = text[index:index+1] == string(mark)
	}
	var fraction string
	if isDecimal {
		text, fraction = text[:index], "."+text[index+1:]
	}
	parts := getPatterns().number.FindStringSubmatch(strings.ReplaceAll(strings.ReplaceAll(text, ",", " "), ".", " ") + fraction)
	if parts == nil || parts[2] == "" && len(parts[3]) < 2 {
		return "", ErrNotNumber
	}
	digits := strings.TrimLeft(strings.ReplaceAll(parts[2], " ", ""), "0")
	if digits == "" {
		digits = "0"
	}
	return strings.TrimPrefix(parts[1], "+") + digits + parts[3] + parts[4], nil
}

// HasDecimalComma reports whether the only reading of the number text has a decimal comma, or points that separate thousands.
func HasDecimalComma(text string) (bool, error) {
	literal, err := Normalize(text, MarkUnknown)
	index := strings.LastIndexAny(text, ".,")
	return err == nil && index >= 0 && (text[index] == ',') == strings.Contains(literal, "."), err
}

// ParseFloat returns a finite number.
func ParseFloat(text string, mark DecimalMark) (float64, error) {
	literal, err := Normalize(text, mark)
	if err != nil {
		return 0, err
	}
	value, err := strconv.ParseFloat(literal, 64)
	if err != nil {
		return 0, ErrNotNumber
	}
	// Adding 0 turns -0 into 0.
	return value + 0, nil
}

// ParseInt accepts a fraction of zeros, but not 605.000: whoever writes that for an integer probably means thousands.
func ParseInt(text string, mark DecimalMark) (int64, error) {
	literal, err := Normalize(text, mark)
	if errors.Is(err, ErrAmbiguous) || len(literal) > 4 && literal[len(literal)-4] == '.' && getPatterns().ambiguous.MatchString(literal) {
		return 0, ErrAmbiguous
	}
	// Up to this magnitude, a float64 holds each integer and tells it from a fraction.
	const maxExponentValue = 1e15
	if strings.ContainsAny(literal, "eE") {
		if value, err := strconv.ParseFloat(literal, 64); err == nil && math.Abs(value) < maxExponentValue {
			literal = strconv.FormatFloat(value, 'f', -1, 64)
		}
	}
	digits, fraction, _ := strings.Cut(literal, ".")
	value, err := strconv.ParseInt(digits, 10, 64)
	if err != nil || strings.Trim(fraction, "0") != "" {
		return 0, ErrNotInteger
	}
	return value, nil
}
