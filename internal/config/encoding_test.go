package config

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func decodeContent(content model.ConfigurationContent) (*Config, error) {
	return Decode(&model.Configuration{ConfigurationContent: content})
}

func hasEqualEncoding(first, second *Config) bool {
	return reflect.DeepEqual(Encode(first.Normalize()), Encode(second.Normalize()))
}

func requireRoundTrip(t *testing.T, config *Config) {
	t.Helper()
	testutil.RequireNoError(t, config.Validate())
	expected := config.Normalize()
	decoded, err := decodeContent(Encode(expected))
	testutil.RequireNoError(t, err)
	if expected.KeyFile = KeyFileName; !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded %+v, expected %+v", decoded, expected)
	}
}

// With another encoding, two releases would take one cluster file for two.
func TestEncodingIsStable(t *testing.T) {
	testutil.RequireEqual(t, "digest", fmt.Sprintf("%x", sha256.Sum256(Encode(loadExample(t)).Attachment)), "8a4d97753ef9d4422c43a31672ebee2e6af7715f7099141b3bcc771a4365da9e")
}

func TestEachChangeIsEncodedAndListed(t *testing.T) {
	for expected, change := range map[string]func(*Config){
		"cluster_id: example -> other":                  func(c *Config) { c.ClusterID = "other" },
		"max_faults: 1 -> 2":                            func(c *Config) { c.Cluster.MaxFaults++ },
		"depth: 2 -> 3":                                 func(c *Config) { c.Cluster.Depth++ },
		"action_wait_ms: 0 -> 300":                      func(c *Config) { c.Cluster.ActionWait = 300 * time.Millisecond },
		"pause_allowance_ms: 300 -> 50":                 func(c *Config) { c.Cluster.SetPauseAllowance(50 * time.Millisecond) },
		"max_excluded: 2 -> 1":                          func(c *Config) { c.Cluster.MaxExcluded-- },
		"max_setpoint_kw: 56000 -> 56001":               func(c *Config) { c.Cluster.MaxSetpointKilowatts++ },
		"retention_slots: 10368000 -> 10368001":         func(c *Config) { c.Cluster.RetentionSlots++ },
		"trunk_kbit_s: 10000 -> 0":                      func(c *Config) { c.Cluster.TrunkKbitPerSecond = 0 },
		"policy.confirmation_count: 2 -> 1":             func(c *Config) { c.Cluster.Policy.ConfirmationCount = 0 },
		"policy.min_hold_ms: 30000 -> 30000.000001":     func(c *Config) { c.Cluster.Policy.MinHold++ },
		"policy.restore_step_kw: 5000 -> 5001":          func(c *Config) { c.Cluster.Policy.RestoreStepKilowatts++ },
		"policy.restore_interval_ms: 10000 -> 20000":    func(c *Config) { c.Cluster.Policy.RestoreInterval *= 2 },
		"policy.restore_only_on_release: false -> true": func(c *Config) { c.Cluster.Policy.RestoresOnlyOnRelease = true },
		"policy.shadow: true -> false":                  func(c *Config) { c.Cluster.Policy.IsShadow = false },
		"committee: removed 5; committee: added 4":      func(c *Config) { c.Cluster.Committee[4] = 4 },
		"controllers[1].name: Aston Cross -> Ast":       func(c *Config) { c.Controllers[1].Name = "Ast" },
		"controllers[0].zone: North -> West":            func(c *Config) { c.Controllers[0].Zone = "West" },
		"controllers[0].link: added lte":                func(c *Config) { c.Cluster.Links[0] = c.Cluster.Links[5] },
		"controllers[3].sheddable_kw: 0 -> 7":           func(c *Config) { c.Cluster.Policy.SheddableKilowatts[3] = 7 },
		"controllers[4].proposal_cap_kw: removed 0":     func(c *Config) { c.Cluster.Policy.ProposalCaps[4] = model.NoProposalCap },
		"controllers[0].address: 10.1.0.2:12000 -> 10.9.0.2:1": func(c *Config) {
			c.Controllers[0].Address = netip.MustParseAddrPort("10.9.0.2:1")
		},
		"link_classes.lte.overhead_bytes: 56 -> 57": func(c *Config) {
			c.Cluster.Links[5].OverheadBytes++
			c.LinkClasses[1].Link.OverheadBytes++
		},
		"controllers[6]: added {id: 6, name: Fulham, address: 10.6.0.2:1, zone: West, sheddable_kw: 1, proposal_cap_kw: 2}": func(c *Config) {
			cluster, policy := &c.Cluster, &c.Cluster.Policy
			c.Controllers = append(c.Controllers, Controller{Name: "Fulham", Address: netip.MustParseAddrPort("10.6.0.2:1"), Zone: "West"})
			cluster.Zones, cluster.Links = append(cluster.Zones, 3), append(cluster.Links, cluster.Link)
			policy.SheddableKilowatts, policy.ProposalCaps = append(policy.SheddableKilowatts, 1), append(policy.ProposalCaps, 2)
		},
	} {
		original, changed := loadExample(t), loadExample(t)
		change(changed)
		requireRoundTrip(t, changed)
		var lines []string
		for _, difference := range Diff(original, changed) {
			difference.Site = ""
			lines = append(lines, difference.String())
		}
		if actual := strings.Join(lines, "; "); actual != expected || hasEqualEncoding(original, changed) {
			t.Errorf("diff=%q, expected %q and another encoding", actual, expected)
		}
	}
}

func TestEquivalentConfigurationsEncodeAlike(t *testing.T) {
	implicit := newLoopbackConfig(t, 9)
	explicit := implicit.Normalize()
	explicit.KeyFile, explicit.API = "/etc/other.key", API{ListenHost: netip.IPv4Unspecified(), TokenFile: "tokens"}
	explicit.LinkClasses = []LinkClass{{"default", implicit.Cluster.Link}}
	explicit.Cluster.Links = slices.Repeat([]model.Link{implicit.Cluster.Link}, 9)
	explicit.Cluster.Policy = model.Policy{ConfirmationCount: 1, ProposalCaps: slices.Repeat([]uint32{model.NoProposalCap}, 9)}
	if changes := Diff(implicit, explicit); len(changes) > 0 || !hasEqualEncoding(implicit, explicit) {
		t.Errorf("diff=%v, expected none and equal bytes", changes)
	}
	requireRoundTrip(t, implicit)
	requireRoundTrip(t, newMixedConfig(t, 1000))
}

func TestDecodeRefusesDamagedContent(t *testing.T) {
	content := Encode(loadExample(t))
	for len(content.Attachment) > 0 {
		content.Attachment = content.Attachment[:len(content.Attachment)-1]
		if _, err := decodeContent(content); err == nil {
			t.Fatalf("length=%d: no error, expected one", len(content.Attachment))
		}
	}
	content.Attachment = Encode(newLoopbackConfig(t, 5)).Attachment
	_, err := decodeContent(content)
	requireErrorText(t, err, "has 5 names")
}

func FuzzDecode(f *testing.F) {
	example := loadExample(f)
	f.Add(Encode(example).Attachment)
	f.Fuzz(func(t *testing.T, attachment []byte) {
		config, err := decodeContent(model.ConfigurationContent{Cluster: example.Cluster, ProtocolVersion: 1, Attachment: attachment})
		if err != nil || config.Validate() != nil {
			return
		}
		formatted, err := FormatClusterFile(config)
		testutil.RequireNoError(t, err)
		reparsed, err := parseClusterFile(formatted)
		testutil.RequireNoError(t, err)
		if changes := Diff(config, reparsed); len(changes) > 0 {
			t.Fatalf("the cluster file changes the configuration: %v", changes)
		}
	})
}

// A controller does this on its event loop when it receives a configuration.
func BenchmarkDecodeAndMatchThousandControllers(b *testing.B) {
	file := newMixedConfig(b, 1000).Normalize()
	content := Encode(file)
	for b.Loop() {
		if decoded, err := decodeContent(content); err != nil || !file.MatchesEpoch(decoded) {
			b.Fatalf("error=%v, expected a match", err)
		}
	}
}

func TestEpochSharesOnlyEqualFeederNamesWithItsBase(t *testing.T) {
	content := newFeederConfig(t)
	base := &model.Configuration{ConfigurationContent: Encode(content)}
	content.Controllers[0].Name = "renamed"
	for _, changesName := range []bool{false, true} {
		edited := *content
		if changesName {
			edited.FeederNames = slices.Concat([]string{"F2"}, content.FeederNames[1:])
		}
		next := &model.Configuration{ConfigurationContent: Encode(&edited)}
		expected, err := Decode(next)
		testutil.RequireNoError(t, err)
		decoded, err := DecodeWithBase(next, base, content)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "configuration", decoded, expected)
		testutil.RequireEqual(t, "shares the names", &decoded.FeederNames[0] == &content.FeederNames[0], !changesName)
	}
}
