package config

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/strictyaml"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func FuzzControllerLinesKeepEveryName(f *testing.F) {
	for _, name := range []string{"site-1", "null", "~", "1e5", "0b11", "10.0.0.1:5", "[::1]:5", "a, b: {c}", "it's #1", " é\u2028x ", `"\`, "<<"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if validateLabel("name", name) != nil {
			return
		}
		expected := []controllerDocument{
			{Name: name, Address: name, Zone: name, SheddableKilowatts: new(uint32), Sources: &[]string{}},
			{ID: 7, LinkClass: name, Sources: &[]string{name, "http"}, IsRemoved: true},
		}
		content, err := formatControllerLines(expected)
		testutil.RequireNoError(t, err)
		var parsed struct {
			Controllers []controllerDocument `yaml:"controllers"`
		}
		testutil.RequireNoError(t, strictyaml.Decode(content, &parsed))
		testutil.RequireEqual(t, string(content), parsed.Controllers, expected)
	})
}

func BenchmarkRenderTenThousandControllers(b *testing.B) {
	config, err := NewLoopback(model.NewCluster(model.MaxControllers, 30, 40), DefaultBasePort)
	testutil.RequireNoError(b, err)
	b.ReportAllocs()
	for b.Loop() {
		_, err := RenderClusterFile(config)
		testutil.RequireNoError(b, err)
	}
}
