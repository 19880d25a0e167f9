package config

import (
	"bytes"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// FuzzKnownControllers replaces one part of a cluster file. The shortcut must then give the result of the full parser, or none.
func FuzzKnownControllers(f *testing.F) {
	cluster := model.NewCluster(9, 1, 3)
	for id := range uint32(9) {
		link := model.GetReferenceLink()
		link.CPUFactor = float64(id % 2 * 20)
		cluster.Links, cluster.Policy.SheddableKilowatts = append(cluster.Links, link), append(cluster.Policy.SheddableKilowatts, id)
	}
	initial, err := NewLoopback(cluster, DefaultBasePort)
	testutil.RequireNoError(f, err)
	original, err := FormatClusterFile(initial)
	testutil.RequireNoError(f, err)
	stored, err := Decode(&model.Configuration{Epoch: 1, ConfigurationContent: Encode(initial)})
	testutil.RequireNoError(f, err)
	if parseWithKnownControllers(original, stored) == nil {
		f.Fatal("the shortcut has refused the unchanged file")
	}
	const lastLineEnd = "sheddable_kw: 8}\n"
	for _, edit := range [][2]string{
		{"", ""}, {"depth: 2", "depth: 3"}, {"depth: 2", "depth: 99"}, {"cpu_factor: 20", "cpu_factor: 30"},
		{"sheddable_kw: 4", "sheddable_kw: 44"}, {lastLineEnd, lastLineEnd + "# comment\n"},
		{lastLineEnd, lastLineEnd + "\n  - {id: 9, name: added, address: '127.0.0.1:13000', zone: z, sheddable_kw: 9}\n"},
		{lastLineEnd, lastLineEnd + "controllers: []\n"}, {"\ncontrollers:", "\n---\ncontrollers:"},
	} {
		if !bytes.Contains(original, []byte(edit[0])) {
			f.Fatalf("the file lacks %q:\n%s", edit[0], original)
		}
		f.Add(edit[0], edit[1])
	}
	f.Fuzz(func(t *testing.T, oldText, newText string) {
		content := bytes.Replace(original, []byte(oldText), []byte(newText), 1)
		if actual := parseWithKnownControllers(content, stored); actual != nil {
			expected, err := ParseEdited(content)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "configuration", actual, expected)
		}
	})
}
