package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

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

// newMixedConfig has three links, and a load and a cap for each controller.
func newMixedConfig(t testing.TB, controllerCount int) *Config {
	config := newLoopbackConfig(t, controllerCount)
	cluster, policy := &config.Cluster, &config.Cluster.Policy
	for id := range controllerCount {
		link := cluster.Link
		link.Delay += time.Duration(id%3) * time.Millisecond
		cluster.Links = append(cluster.Links, link)
		policy.SheddableKilowatts, policy.ProposalCaps = append(policy.SheddableKilowatts, uint32(id*37)), append(policy.ProposalCaps, uint32(id*91))
	}
	return config
}

const examplePath = "testdata/version-2.yaml"

func loadExample(t testing.TB) *Config {
	t.Helper()
	config, err := Load(examplePath)
	testutil.RequireNoError(t, err)
	return config
}

func TestVersion1OpensWithItsCommittee(t *testing.T) {
	config, err := Load("testdata/version-1.yaml")
	testutil.RequireNoError(t, err)
	expected := model.NewCluster(15, 3, 1)
	expected.Zones, expected.Depth, expected.Link.RateKbitPerSecond = []int{0, 1, 1, 2, 0, 1, 3, 1, 2, 1, 0, 1, 1, 2, 1}, 3, 48
	// The release that wrote the file computes this committee from it.
	expected.Committee = []model.NodeID{0, 1, 3, 6, 4, 2, 8, 10, 5}
	// An upgrade must not begin to move the acceptors.
	expected.AcceptorTimeout = 0
	if !reflect.DeepEqual(config.Cluster, expected) {
		t.Errorf("cluster=%+v, expected %+v", config.Cluster, expected)
	}
}

func TestVersion2SetsLinksCommitteeAndPolicy(t *testing.T) {
	expected := model.NewCluster(6, 1, 1)
	expected.Zones, expected.Committee = []int{0, 0, 1, 2, 3, 1}, []model.NodeID{0, 2, 1, 3, 5}
	expected.MaxSetpointKilowatts, expected.TrunkKbitPerSecond, expected.AcceptorTimeout = 56_000, 10_000, 0
	expected.Link.RateKbitPerSecond, expected.Link.OverheadBytes = 2048, 56
	expected.Links = slices.Repeat([]model.Link{expected.Link}, 6)
	channel, lte := &expected.Links[4], &expected.Links[5]
	channel.RateKbitPerSecond, channel.Delay, channel.BudgetPerSlot = 64, 9*time.Millisecond, 16
	lte.Delay, lte.Jitter, lte.LossPercent = 30*time.Millisecond, 25*time.Millisecond, 1.5
	expected.Policy = model.Policy{
		ConfirmationCount: 2, MinHold: 30 * time.Second, RestoreStepKilowatts: 5000, RestoreInterval: 10 * time.Second, IsShadow: true,
		SheddableKilowatts: []uint32{12_000, 8500, 30_000, 0, 1500, 4000},
		ProposalCaps:       []uint32{model.NoProposalCap, model.NoProposalCap, 40_000, model.NoProposalCap, 0, model.NoProposalCap},
	}
	if config := loadExample(t); !reflect.DeepEqual(config.Cluster, expected) || !slices.Equal(config.LinkClasses, []LinkClass{{"channel", *channel}, {"lte", *lte}}) {
		t.Errorf("config=%+v, expected %+v and the two classes in use", config, expected)
	}
}

func TestLargestClusterFitsTheLimitsOfAFile(t *testing.T) {
	config := newMixedConfig(t, model.MaxControllers)
	for id := range config.Cluster.Links {
		config.Cluster.Links[id].Jitter += time.Duration(id)
	}
	_, err := FormatClusterFile(config)
	testutil.RequireNoError(t, err)
	for id := range config.Controllers {
		config.Controllers[id].Name += strings.Repeat("-", 100)
	}
	if _, err := FormatClusterFile(config); !errors.Is(err, ErrUnloadable) {
		t.Errorf("error=%v, expected ErrUnloadable", err)
	}
}

func TestWrittenDirectoryLoadsUnchanged(t *testing.T) {
	expected := newLoopbackConfig(t, 9)
	expected.Controllers[1].Name = `no: "a", {b} # ü`
	expected.Controllers[2].Name = "007"
	expected.Cluster.Link.Jitter, expected.Cluster.MaxExcluded = 1_100_001, 0
	expected.Cluster.Links = slices.Repeat([]model.Link{expected.Cluster.Link}, 9)
	expected.Cluster.Links[3].LossPercent, expected.Cluster.Links[4].LossPercent, expected.Cluster.Links[5].LossPercent = 1e-7, 1.125, 2
	expected.LinkClasses = []LinkClass{{"<<", expected.Cluster.Links[5]}}
	expected = expected.Normalize()
	directory := filepath.Join(t.TempDir(), "new")
	path, err := WriteDirectory(directory, expected)
	testutil.RequireNoError(t, err)
	actual, err := Load(path)
	testutil.RequireNoError(t, err)
	expected.KeyFile, expected.InitialControllerCount = filepath.Join(directory, KeyFileName), 9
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
	expected.Zones, expected.Committee, expected.AcceptorTimeout = []int{0, 1, 0}, []model.NodeID{0, 1, 2}, 0
	if !reflect.DeepEqual(config.Cluster, expected) || config.GetAPIAddress(2).String() != "127.0.0.1:12000" {
		t.Fatalf("config=%+v, expected cluster %+v and a loopback API", config, expected)
	}
}

func TestBadClusterFileIsNamed(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"max_faults: 1", "max_fault: 1", `line 3: unknown key "max_fault"`},
		{"max_faults: 1", "", "max_faults is required"},
		{"max_faults: 1", "max_faults: 2", "max_faults=2, expected 0 to 1"},
		{"max_faults: 1", "max_faults: 1.5", `line 3: max_faults="1.5", expected an integer`},
		{"max_faults: 1", "max_faults: 1\nmax_faults: 1", "line 4: max_faults is repeated"},
		{"version: 1", "version: 6\nfuture: 1", "version=6, expected 1 to 5"},
		{"version: 1", "version: 0", "version=0, expected 1 to 5"},
		{"version: 1", "version: 2", `committee is required; a cluster that was created with version 1 has "committee: [0, 1, 2]"`},
		{"version: 1", "version: 2\ncommittee: [0, 1, 65536]", `committee[2]="65536"`},
		{"version: 1", "version: 2\ncommittee: [0, 1]", "committee has 2 acceptors, expected 3"},
		{"test", "test\npolicy: {shadow: true}", "version=1, but the file has keys of version 2"},
		{"test", "test\nlink_classes: {lte: {delay_ms: 101}}", "link_classes.lte.delay_ms=101"},
		{"zone: south", "zone: south, link: lte", `controllers[1]: link="lte", expected a name in link_classes`},
		{"zone: south", "zone: south, sheddable_kw: -1", `line 6: controllers[1].sheddable_kw="-1"`},
		{"zone: south", "zone: south, sheddable_kw: 4294967295", "sheddable_kw sums to 4294967295"},
		{"test", "test\nlink: {" + strings.Repeat("a,", 8000) + "}", `unknown key "link.a"`},
		{"version: 1", "", "version is required"},
		{"cluster_id: test", "", "cluster_id is required"},
		{"test", "test\nmax_setpoint_kw: 4294967297", `max_setpoint_kw="4294967297"`},
		{"test", "test\nlink: {delay_ms: .nan}", "link.delay_ms="},
		{"test", "test\nlink: {rate: 1}", `unknown key "link.rate"`},
		{"test", "test\napi: {listen_host: 'a:1'}", "api.listen_host="},
		{"test", "test\napi: {tls_key_file: a}", "expected both or neither"},
		{"id: 1,", "id: 2,", "controllers[2]: id=2"},
		{"name: b", "name: A", `controllers[1]: name="A" duplicates controllers[0]`},
		{"10.0.0.3", "10.0.0.1", "controllers[2]: address=10.0.0.1:12000 duplicates controllers[0]"},
		{"10.0.0.3", "host", "controllers[2]: address="},
		{"10.0.0.3", "0.0.0.0", "expected a unicast"},
		{"10.0.0.3", "[fd00::1]", "one IP version"},
		{", zone: south", "", "controllers[1].zone is required"},
		{"controllers:", "---\ncontrollers:", "more than one YAML document"},
		{minimalClusterFile, "", "empty"},
		{"test", strings.Repeat("x", MaxClusterFileBytes), "exceeds the limit"},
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
	example, err := os.ReadFile(examplePath)
	testutil.RequireNoError(f, err)
	f.Add(example)
	f.Fuzz(func(t *testing.T, content []byte) {
		config, err := parseClusterFile(content)
		if err != nil {
			return
		}
		formatted, err := FormatClusterFile(config)
		testutil.RequireNoError(t, err)
		reparsed, err := parseClusterFile(formatted)
		// Unlike version 1, the written file states the committee.
		if config.OpenCommittee = nil; err != nil || !reflect.DeepEqual(reparsed, config) {
			t.Fatalf("reparsed %+v with error=%v, expected %+v", reparsed, err, config)
		}
	})
}

func BenchmarkLoadThousandControllers(b *testing.B) {
	for name, config := range map[string]*Config{"equal": newLoopbackConfig(b, 1000), "mixed": newMixedConfig(b, 1000)} {
		path, err := WriteDirectory(b.TempDir(), config)
		testutil.RequireNoError(b, err)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, err := Load(path)
				testutil.RequireNoError(b, err)
			}
			b.ReportMetric(float64(len(Encode(config).Attachment)), "attachment-bytes")
		})
	}
}

func TestFileOfAnEarlierVersionKeepsItsDefaultOfMaxExcluded(t *testing.T) {
	config, err := NewLoopback(model.NewCluster(200, 2, 1), DefaultBasePort)
	testutil.RequireNoError(t, err)
	content, err := FormatClusterFile(config)
	testutil.RequireNoError(t, err)
	withoutKey := strings.Replace(string(content), "max_excluded: 12\n", "", 1)
	for version, expected := range map[string]int{"\nversion: 4": 4, "\nversion: 5": 12} {
		parsed, err := ParseEdited([]byte(strings.Replace(withoutKey, "\nversion: 5", version, 1)))
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, version, parsed.Cluster.MaxExcluded, expected)
	}
}
