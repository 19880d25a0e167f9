package numeral

import (
	"errors"
	"math"
	"strconv"
	"testing"
)

func TestUnambiguousNumbersIgnoreTheMark(t *testing.T) {
	for text, expected := range map[string]float64{
		"0100": 100, "+7": 7, "−2,5": -2.5, ".5": 0.5, "5.": 5, "0,100": 0.1, "1e3": 1000, "1,5E+03": 1500, "1_000": 1000, " 12 ": 12, "1234,567": 1234.567,
		"1,234,567": 1234567, "1.234.567": 1234567, "1 234": 1234, "1\u202f234,5": 1234.5, "1'234.5": 1234.5, "1.234,5": 1234.5, "1,234.500": 1234.5, "12,34,567": 1234567,
	} {
		for _, mark := range []DecimalMark{MarkUnknown, MarkPoint, MarkComma} {
			if actual, err := ParseFloat(text, mark); err != nil || actual != expected {
				t.Errorf("text=%q mark=%q: value=%v error=%v, expected %v", text, mark, actual, err, expected)
			}
		}
	}
}

func TestMalformedNumbersAreRefused(t *testing.T) {
	for _, text := range []string{"", ".", "-", "e5", "NaN", ".inf", "1e999", "1 2", "1,23,4", "10.0.0.1", "0,100,000", "1,2.3", "12 kW", "0x10"} {
		if value, err := ParseFloat(text, MarkPoint); !errors.Is(err, ErrNotNumber) {
			t.Errorf("text=%q: value=%v error=%v, expected ErrNotNumber", text, value, err)
		}
	}
}

func TestParseInt(t *testing.T) {
	for _, test := range []struct {
		text          string
		mark          DecimalMark
		expected      int64
		expectedError error
	}{
		{"1,500", MarkPoint, 1500, nil},
		{"1.500", MarkComma, 1500, nil},
		{"1,500", MarkUnknown, 0, ErrAmbiguous},
		{"605.000", MarkPoint, 0, ErrAmbiguous},
		{"605,000", MarkComma, 0, ErrAmbiguous},
		{"1500.000", MarkUnknown, 1500, nil},
		{"12,00", MarkUnknown, 12, nil},
		{"9,223,372,036,854,775,807", MarkUnknown, math.MaxInt64, nil},
		{"9223372036854775808", MarkPoint, 0, ErrNotInteger},
		{"1.5", MarkPoint, 0, ErrNotInteger},
		{"1.2E+06", MarkPoint, 1_200_000, nil},
		{"1.25e1", MarkPoint, 0, ErrNotInteger},
		{"1.0e30", MarkPoint, 0, ErrNotInteger},
		{"x", MarkPoint, 0, ErrNotInteger},
	} {
		if actual, err := ParseInt(test.text, test.mark); actual != test.expected || !errors.Is(err, test.expectedError) {
			t.Errorf("%+v: value=%d error=%v", test, actual, err)
		}
	}
}

func FuzzParseFloat(f *testing.F) {
	f.Add("1,234.5e2")
	f.Fuzz(func(t *testing.T, text string) {
		value, err := ParseFloat(text, MarkPoint)
		if err != nil {
			return
		}
		if reference, err := strconv.ParseFloat(text, 64); math.IsInf(value, 0) || math.IsNaN(value) || err == nil && reference != value {
			t.Fatalf("text=%q: value=%v, expected a finite value, and %v if strconv accepts the text", text, value, reference)
		}
		if integer, err := ParseInt(text, MarkPoint); err == nil && float64(integer) != value {
			t.Fatalf("text=%q: integer=%d, expected %v", text, integer, value)
		}
	})
}
