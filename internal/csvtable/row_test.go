package csvtable

import (
	"fmt"
	"strings"
	"testing"
)

func TestTypedCellsAreReadOrExplained(t *testing.T) {
	columns := []Column{{Name: "name"}, {Name: "load_kw", Units: PowerUnits}}
	for line, expected := range map[string]string{
		"a,１２．５ ＭＷ":        "load=12500 ",
		"a,12 kVA":         "no other unit than",
		"Exported in June": "delete it if it is a note",
	} {
		var load float64
		_, err := Read([]byte("name,load_kw\n"+line+"\n"), Format{}, columns, func(row Row) (err error) {
			load, err = row.ParseRounded(1, 0, 1e6)
			return err
		})
		if actual := fmt.Sprintf("load=%g error=%v", load, err); !strings.Contains(actual, expected) {
			t.Errorf("line=%q: %s, expected %q", line, actual, expected)
		}
	}
}
