package strictyaml

import (
	"reflect"
	"runtime"
	"strings"
	"testing"
)

type testLink struct {
	Rate   float64 `yaml:"rate"`
	Budget *uint16 `yaml:"budget,omitempty"`
}

type testOffset struct {
	value    int
	isRandom bool
}

func (o *testOffset) UnmarshalKeyword(text string) any {
	if o.isRandom = text == "random"; o.isRandom {
		return nil
	}
	return &o.value
}

type testDocument struct {
	Count    int `yaml:"count" required:"true"`
	testLink `yaml:",inline"`
	Name     string              `yaml:"name"`
	Shadow   bool                `yaml:"shadow"`
	Links    []testLink          `yaml:"links"`
	Classes  map[string]testLink `yaml:"classes"`
	Offsets  [][]testOffset      `yaml:"offsets"`
}

func TestOrdinaryFormsDecodeAlike(t *testing.T) {
	link := testLink{1500.5, new(uint16(64))}
	expected := testDocument{
		Count: 1000, testLink: testLink{Rate: 2}, Name: "007", Shadow: true,
		Links: []testLink{link}, Classes: map[string]testLink{"a": link}, Offsets: [][]testOffset{{{100, false}, {0, true}}},
	}
	for _, content := range []string{
		"count: 1000\nrate: 2\nname: 007\nshadow: true\nlinks: [{rate: 1500.5, budget: 64}]\nclasses: {a: {rate: 1500.5, budget: 64}}\noffsets: [[100, random]]\n",
		"\ufeff---\r\ncount: 1,000\r\nrate: '2'\r\nname: '007'\r\nshadow: Yes\r\nlinks: [&l {rate: \"1,500.5\", budget: 064}]\r\nclasses: {a: *l}\r\noffsets: [[0100, random]]\r\n---\r\n",
		"count: 1_000\nrate: 2,0\nname: 007\nshadow: 'on'\nlinks: [&l {<<: {budget: 0x40, rate: 1}, rate: 1 500.5}]\nclasses: {a: {<<: [*l, *l]}}\noffsets: [['100', random]]\n",
	} {
		var actual testDocument
		if err := Decode([]byte(content), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("content=%q: document=%+v error=%v, expected %+v", content, actual, err, expected)
		}
	}
}

func TestErrorsNameTheLineAndTheKey(t *testing.T) {
	for content, expected := range map[string]string{
		"":                            "the file is empty",
		"text":                        `line 1: document="text", expected a mapping`,
		"name:\nlinks:\nclasses:":     "line 1: count is required",
		"count:":                      `line 1: count="", expected an integer`,
		"count: 1.5":                  `line 1: count="1.5", expected an integer`,
		"count: 605.000":              "cannot mean both thousands and decimals",
		"count: 1\ncount: 1":          "line 2: count is repeated",
		"count: 1\n---\n---\na: 1":    "more than one YAML document",
		"rate: .nan":                  `rate=".nan", expected a number`,
		"name: [a]":                   `name="", expected text`,
		"shadow: 2":                   `shadow="2", expected true or false`,
		"links: 1":                    `links="1", expected a list`,
		"links: [{}, {budget: -1}]":   `links[1].budget="-1", expected an integer from 0 to 65535`,
		"links:\n- rat: 1":            `line 2: unknown key "links[0].rat", expected one of rate, budget`,
		"links: [{rate: 1,000}]":      "put a number with a comma in quotes",
		"classes: {a: {}, a: {}}":     "classes.a is repeated",
		"classes: {[]: {}}":           "classes has a key without text",
		"offsets: [[1, never]]":       `offsets[0][1]="never", expected an integer`,
		"links: [&a {<<: *a}]":        "links[0].<<, expected a mapping, at most 16 merges deep",
		"links: [{<<: 1}]":            "links[0].<<, expected a mapping",
		"count: 1\n\tname: 'a'\nb: [": "starts with a tab",
	} {
		if err := Decode([]byte(content), new(testDocument)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content=%q: error=%v, expected %q", content, err, expected)
		}
	}
}

func TestLargeInputIsRefusedWithBoundedAllocation(t *testing.T) {
	const maxAllocatedBytes = 128 << 20
	for expected, content := range map[string]string{
		`unknown key "links[0].a"`:    "links: [{" + strings.Repeat("a,", 8000) + "}]",
		"classes.a is repeated":       "classes: {" + strings.Repeat("a,", 8000) + "}",
		"exceeds the limit of 500000": "links: {" + strings.Repeat("a,", 2<<20) + "}",
		"aliases expand":              "offsets: [&a [" + strings.Repeat("1,", 10_000) + "]" + strings.Repeat(",*a", 10_000) + "]",
		"%TAG directives":             strings.Repeat("%TAG !a! b\n", 100_000),
		"depth":                       strings.Repeat("[", 100_000),
		"unknown anchor":              "count: *" + strings.Repeat("a", 1<<20),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := Decode([]byte(content), new(testDocument))
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; err == nil || !strings.Contains(err.Error(), expected) || len(err.Error()) > 400 || allocated > maxAllocatedBytes {
			t.Errorf("error=%.500v allocated=%d bytes, expected a short error with %q and at most %d bytes", err, allocated, expected, maxAllocatedBytes)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("count: 1\nlinks: [&l {rate: 1}, {<<: *l}]\nclasses: {a: *l}\noffsets: [[1, random]]\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if err := Decode(content, new(testDocument)); err != nil && len(err.Error()) > 1500 {
			t.Fatalf("error has %d bytes, expected at most 1500", len(err.Error()))
		}
	})
}
