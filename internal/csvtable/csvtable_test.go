package csvtable

import (
	"reflect"
	"strings"
	"testing"
)

var testColumns = []Column{{Name: "name"}, {Name: "setpoint_kw", Aliases: []string{"load"}}, {Name: "zone", Optional: true}}

func readRows(text string) (rows [][]string, err error) {
	err = Read(strings.NewReader(text), testColumns, func(row Row) error {
		rows = append(rows, append([]string(nil), row.Fields...))
		return nil
	})
	return rows, err
}

func TestVariantsReadLikeTheCleanFile(t *testing.T) {
	expected := [][]string{{"a", "1", ""}, {"b", "2", ""}}
	for name, text := range map[string]string{
		"clean":           "name,setpoint_kw\na,1\nb,2\n",
		"BOM and CRLF":    "\ufeffname,setpoint_kw\r\na,1\r\nb,2",
		"CR":              "name,setpoint_kw\ra,1\rb,2\r",
		"UTF-16":          "\xff\xfe" + strings.Join(strings.Split("name\tload\na\t1\nb\t2\n", ""), "\x00") + "\x00",
		"semicolons":      "sep=;\nName;Setpoint (kW)\na;1\n;\nb;2\n",
		"title":           "\"Export, January\nof loads\"\n\nname,load\n\na,1\nb,2\n",
		"quotes, spaces":  "\"name\", \"load\"\n\"a\", \"1\"\n b , 2 \n",
		"other columns":   "load|note|name|\n1|x|a|\n2||b|\n",
		"repeated header": "name,load\na,1\nname,load\nb,2\n",
	} {
		if rows, err := readRows(text); err != nil || !reflect.DeepEqual(rows, expected) {
			t.Errorf("%s: rows=%q error=%v, expected %q", name, rows, err, expected)
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                  "missing columns name, setpoint_kw",
		"name;kw\na;1\n":                    "missing columns setpoint_kw",
		"name,load,setpoint_kw\n":           `line 1: more than one column matches "setpoint_kw"`,
		"title\nname,load\n\na,1,000\n":     "line 4: 3 fields, expected at most 2",
		"name,load\na,1\n\"b,2\n":           "line 3: extraneous or missing \"",
		strings.Repeat("x", 1<<17):          "line 1: length=",
		strings.Repeat("\n", 64<<20) + "\n": "exceeds the limit",
	} {
		if _, err := readRows(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("text=%.30q: error=%v, expected %q", text, err, expected)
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
