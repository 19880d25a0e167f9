package csvtable

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Units maps the lower-case letters of each unit's name to the factor that converts it to the unit of the column.
type Units map[string]float64

// PowerUnits converts to kW.
var PowerUnits = Units{"kw": 1, "mw": 1e3, "gw": 1e6}

func (u Units) String() string { return strings.Join(slices.Sorted(maps.Keys(u)), ", ") }

// placeholders are what a row of units holds, without brackets, for a column that has none.
var placeholders = []string{"", "unit", "units", "na", "none", "text", "name", "id", "no", "number", "count", "index", "ip", "ipv4", "ipv6", "ipport", "yesno", "bytes"}

// holdsUnits reports whether each field is a unit, a placeholder or in brackets. A data row always has a field that is not.
func (r Row) holdsUnits() bool {
	for column, text := range r.Fields {
		name, isBracketed := NormalizeName(text), strings.IndexAny(text, "([") == 0 && !strings.ContainsAny(text, "0123456789")
		if r.header.columns[column].Units[name] == 0 && !slices.Contains(placeholders, name) && !isBracketed {
			return false
		}
	}
	return true
}

// setUnits applies a row of units.
func (h *header) setUnits(fields []string) error {
	for index, column := range h.columns {
		name := NormalizeName(fields[index])
		if column.Units == nil || slices.Contains(placeholders, name) {
			continue
		}
		if column.Units[name] == 0 {
			return fmt.Errorf("%s has unit=%.40q, expected one of %v", column.Name, fields[index], column.Units)
		}
		if h.factors[index] != 0 && h.factors[index] != column.Units[name] {
			return fmt.Errorf("unit=%.40q contradicts the header %.40q", fields[index], h.names[h.indexes[index]])
		}
		h.factors[index] = column.Units[name]
	}
	return nil
}
