package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const minimalClusterFile = `version: 1
cluster_id: test
max_faults: 1
controllers:
  - {id: 0, name: a, address: "10.0.0.1:12000", zone: north}
  - {id: 1, name: b, address: "10.0.0.2:12000", zone: south}
  - {id: 2, name: c, address: "10.0.0.3:12000", zone: north}
`

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error=%v, expected one that contains %q", err, expected)
	}
}

func writeTemporaryFile(t testing.TB, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func newLoopbackConfig(t testing.TB, controllerCount int) *Config {
	t.Helper()
	config, err := NewLoopback(model.NewCluster(controllerCount, 2, 3), DefaultBasePort)
	testutil.RequireNoError(t, err)
	return config
}

func TestWrittenDirectoryLoadsUnchanged(t *testing.T) {
	expected := newLoopbackConfig(t, 9)
	expected.Controllers[1].Name = `no: "a", {b} # ü`
	expected.Controllers[2].Name = "007"
	expected.Cluster.Link.Jitter, expected.Cluster.MaxExcluded = 1_100_001, 0
	directory := filepath.Join(t.TempDir(), "new")
	path, err := WriteDirectory(directory, expected)
	testutil.RequireNoError(t, err)
	actual, err := Load(path)
	testutil.RequireNoError(t, err)
	expected.KeyFile = filepath.Join(directory, KeyFileName)
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("loaded %+v, expected %+v", actual, expected)
	}
	_, err = LoadKeys(actual.KeyFile)
	testutil.RequireNoError(t, err)
}

func TestWriteDirectoryNeverOverwrites(t *testing.T) {
	for _, name := range []string{ClusterFileName, KeyFileName} {
		directory := t.TempDir()
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte("existing"), 0o600))
		_, err := WriteDirectory(directory, newLoopbackConfig(t, 5))
		content, _ := os.ReadFile(filepath.Join(directory, name))
		entries, _ := os.ReadDir(directory)
		if !errors.Is(err, fs.ErrExist) || string(content) != "existing" || len(entries) != 1 {
			t.Errorf("%s: error=%v content=%q entries=%v, expected ErrExist and no change", name, err, content, entries)
		}
	}
}

func TestOmittedKeysGetDefaults(t *testing.T) {
	config, err := parseClusterFile([]byte("\ufeff" + strings.ReplaceAll(minimalClusterFile, "\n", "\r\n")))
	testutil.RequireNoError(t, err)
	expected := model.NewCluster(3, 1, 1)
	expected.Zones = []int{0, 1, 0}
	if !reflect.DeepEqual(config.Cluster, expected) || config.GetAPIAddress(2).String() != "127.0.0.1:12000" {
		t.Fatalf("config=%+v, expected cluster %+v and a loopback API", config, expected)
	}
}

func TestBadClusterFileIsNamed(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"max_faults: 1", "max_fault: 1", `line 3: unknown key "max_fault"`},
		{"max_faults: 1", "", "max_faults is missing"},
		{"max_faults: 1", "max_faults: 2", "max_faults=2, expected 0 to 1"},
		{"max_faults: 1", "max_faults: 1.5", `line 3: value="1.5", expected an integer`},
		{"max_faults: 1", "max_faults: 1\nmax_faults: 1", `"max_faults" already defined`},
		{"version: 1", "version: 2\nfuture: 1", "version=2, expected 1"},
		{"version: 1", "", "version=0"},
		{"cluster_id: test", "", "cluster_id="},
		{"test", "test\nmax_setpoint_kw: 4294967297", "max_setpoint_kw=4294967297"},
		{"test", "test\nlink: {delay_ms: .nan}", "link.delay_ms="},
		{"test", "test\nlink: {rate: 1}", `unknown key "rate"`},
		{"test", "test\napi: {listen_host: 'a:1'}", "api.listen_host="},
		{"test", "test\napi: {tls_key_file: a}", "expected both or neither"},
		{"id: 1,", "id: 2,", "controllers[1]: id=2"},
		{"name: b", "name: A", `controllers[1]: name="A" duplicates controllers[0]`},
		{"10.0.0.3", "10.0.0.1", "controllers[2]: address=10.0.0.1:12000 duplicates controllers[0]"},
		{"10.0.0.3", "host", "controllers[2]: address="},
		{"10.0.0.3", "0.0.0.0", "expected a unicast"},
		{"10.0.0.3", "[fd00::1]", "one IP version"},
		{", zone: south", "", "controllers[1]: zone="},
		{"controllers:", "---\ncontrollers:", "second YAML document"},
		{minimalClusterFile, "", "empty"},
		{"test", strings.Repeat("x", maxClusterFileBytes), "exceeds the limit"},
		{"test", strings.Repeat("[", 100_000), "depth"},
	} {
		t.Run(test.expected, func(t *testing.T) {
			path := writeTemporaryFile(t, strings.Replace(minimalClusterFile, test.old, test.replacement, 1))
			_, err := Load(path)
			requireErrorText(t, err, test.expected)
			requireErrorText(t, err, path)
		})
	}
}

func FuzzClusterFile(f *testing.F) {
	f.Add([]byte(minimalClusterFile))
	f.Fuzz(func(t *testing.T, content []byte) {
		config, err := parseClusterFile(content)
		if err != nil {
			return
		}
		formatted, err := formatClusterFile(config)
		testutil.RequireNoError(t, err)
		reparsed, err := parseClusterFile(formatted)
		if err != nil || !reflect.DeepEqual(reparsed, config) {
			t.Fatalf("reparsed %+v with error=%v, expected %+v", reparsed, err, config)
		}
	})
}

func BenchmarkLoadThousandControllers(b *testing.B) {
	path, err := WriteDirectory(b.TempDir(), newLoopbackConfig(b, 1000))
	testutil.RequireNoError(b, err)
	b.ReportAllocs()
	for b.Loop() {
		_, err := Load(path)
		testutil.RequireNoError(b, err)
	}
}
