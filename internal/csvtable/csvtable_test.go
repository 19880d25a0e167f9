package csvtable

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/numeral"
)

var testColumns = []Column{{Name: "name"}, {Name: "setpoint_kw", Aliases: []string{"load"}, Units: PowerUnits}, {Name: "zone", Optional: true}}

func readRows(text string) (rows [][]string, err error) {
	_, err = Read([]byte(text), Format{}, testColumns, func(row Row) error {
		rows = append(rows, append([]string(nil), row.Fields...))
		return nil
	})
	return rows, err
}

func TestVariantsReadLikeTheCleanFile(t *testing.T) {
	expected := [][]string{{"a", "1", ""}, {"b", "2", ""}}
	for name, text := range map[string]string{
		"clean":             "name,setpoint_kw\na,1\nb,2\n",
		"BOM and CRLF":      "\ufeffname,setpoint_kw\r\na,1\r\nb,2",
		"CR":                "name,setpoint_kw\ra,1\rb,2\r",
		"UTF-16":            "\xff\xfe" + strings.Join(strings.Split("name\tload\na\t1\nb\t2\n", ""), "\x00") + "\x00",
		"semicolons":        "sep=;\nName;Setpoint (kW)\na;1\n;\nb;2\n",
		"title":             "\"Export, January\nof loads\"\n\nname,load\n\na,1\nb,2\n",
		"quotes, spaces":    "\"name\", \"load\"\n\"a\", \"1\"\n b , 2 \n",
		"other columns":     "load|note|name|\n1|x|a|\n2||b|\n",
		"units":             "name,load\n(text),[kW]\na,1\nb,2\n",
		"name before alias": "load,name,setpoint_kw\n7,a,1\n8,b,2\n",
		"trailing commas":   "name,load\na,1,\nb,2,,\n,,,\n",
		"repeated header":   "name,load\na,1\nname,load\nb,2\n",
	} {
		if rows, err := readRows(text); err != nil || !reflect.DeepEqual(rows, expected) {
			t.Errorf("%s: rows=%q error=%v, expected %q", name, rows, err, expected)
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                               "missing columns name, setpoint_kw",
		"name;kw\na;1\n":                                 "missing columns setpoint_kw",
		"name,load,Load (MW)\n":                          `line 1: more than one column matches "setpoint_kw": "load" and "Load (MW)"`,
		"title\nname,load\n\na,1,000\n":                  "line 4: 3 fields, expected at most 2",
		"name,load,zone\na,12,500,\n":                    "line 2: 4 fields, expected at most 3",
		"name,load,zone\na,12,000\n":                     `line 2: setpoint_kw="12", followed by "000"`,
		"name,load\na,1\n\"b,2\n":                        "line 3: extraneous or missing \"",
		strings.Repeat("x", 1<<17):                       "line 1: length=",
		"name,load\n" + strings.Repeat(",", 1<<20):       "after line 1: the next row exceeds the limit",
		"name,load\n" + strings.Repeat("\"\n\",", 1<<20): "after line 1: the next row exceeds the limit",
		"name,setpoint_kw\n-,MW\n":                       `line 2: unit="MW" contradicts the header "setpoint_kw"`,
		"name,load\n,(MVA)\n":                            `line 2: setpoint_kw has unit="(MVA)", expected one of gw, kw, mw`,
	} {
		if _, err := readRows(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("text=%.30q: error=%v, expected %q", text, err, expected)
		}
	}
}

func TestNumbersUnitsAndTotals(t *testing.T) {
	for _, test := range []struct {
		text     string
		format   Format
		expected string
	}{
		{"name,setpoint_kw,note\na,\"1,500\"\nTotal,1 500\n", Format{}, "[a=1500 Total=1500] {[note] []} <nil>"},
		{"name,Load (MW)\na,1.5\nb,20 kW\nTotal:,=SUM(B2:B3)\n", Format{}, "[a=1500 b=20] {[] [4]} <nil>"},
		{"name;load\n;MW\na;1,001\n", Format{DecimalMark: numeral.MarkComma}, "[a=1001]"},
		{"name;setpoint_kw\nRh\xf4ne;1.500\n", Format{Encoding: "windows-1252", DecimalMark: numeral.MarkComma}, "[Rhône=1500]"},
		{"name;setpoint_kw\na;1.500\n", Format{}, `line 2: setpoint_kw="1.500", expected a number whose separator`},
		{"name,load mw\na,\"1,250\"\n", Format{}, `line 2: setpoint_kw="1,250", expected a number whose separator`},
		{"name,load mw\na,\"1,250\"\nb,\"0,5\"\n", Format{DecimalMark: numeral.MarkComma}, "[a=1250 b=500] {[] []} <nil>"},
		{"name,load mw\na,1.250\n", Format{}, "[a=1250] {[] []} <nil>"},
		{"name,setpoint_kw\na,\"1,000\"\nb,\"12,0\"\n", Format{}, `line 3 has a decimal comma, so in line 2: setpoint_kw="1,000", expected a number whose separator`},
		{"name,load\na,1\n", Format{}, `line 2: setpoint_kw="1", expected a unit (gw, kw, mw) in the header "load"`},
		{"name,load mw\na,0.0001\n", Format{}, "expected an integer after the conversion"},
		{"name,load mw\nTotal Refinery,-1\n", Format{}, `setpoint_kw="-1", expected 0 to 2000`},
		{"", Format{Encoding: "ebcdic"}, `encoding="ebcdic"`},
	} {
		var values []string
		skipped, err := Read([]byte(test.text), test.format, testColumns, func(row Row) error {
			value, err := row.ParseInteger(1, 0, 2000)
			if err == nil {
				values = append(values, fmt.Sprint(row.Fields[0], "=", value))
			}
			return err
		})
		if actual := fmt.Sprint(values, skipped, err); !strings.Contains(actual, test.expected) {
			t.Errorf("text=%q: result=%s, expected %s", test.text, actual, test.expected)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("title\nname;load;zone\n\"a\";1;x\n")
	f.Fuzz(func(t *testing.T, text string) {
		rows, _ := readRows(text)
		for _, row := range rows {
			if len(row) != len(testColumns) || row[0] != strings.TrimSpace(row[0]) {
				t.Fatalf("row=%q, expected %d trimmed fields", row, len(testColumns))
			}
		}
	})
}
