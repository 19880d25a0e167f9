package model

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// MaxSourceCount bounds Policy.SourceNames.
const MaxSourceCount = 16

// LoopbackSourceSuffix follows an interface's name in the source of an unmapped master on a secondary loopback
// address. Those sources share the bit of InterfaceLab, so no write of a declared source ends their inherited holds.
const LoopbackSourceSuffix = "@loopback"

// SourceSet is a bit mask of source names. Bit i+1 is Cluster.GetSourceNames()[i]. Bit 0 is the default name of
// InterfaceLab, which every site with a source has implicitly.
type SourceSet uint32

const (
	labSource SourceSet = 1
	// AllSources contains every source of any configuration.
	AllSources SourceSet = 1<<(MaxSourceCount+1) - 1
	// DeclarableSources lacks the implicit source, for which a restarted site must not wait unless it was used.
	DeclarableSources = AllSources &^ labSource
	// MigratedSource owns the holds that an earlier release stored. They can belong to any client of their site,
	// so no name maps to it, and no write ends them.
	MigratedSource = AllSources + 1
)

var (
	defaultSourceNames = []string{InterfaceHTTP.String(), InterfaceModbus.String(), InterfaceIEC104.String()}
	// impliedSourceName is a source of each site that has all of defaultSourceNames. As a fourth default name, it would
	// change the masks and the hash of the configurations that earlier releases have stored.
	impliedSourceName = InterfaceDNP3.String()
	sourceNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,31}$`)
)

// GetDeclaredName returns the source name under which the client writes.
func (s Source) GetDeclaredName() string { return cmp.Or(s.DeclaredName, s.Interface.String()) }

// IsDeclarableSource reports whether a cluster file can declare name.
func IsDeclarableSource(name string) bool {
	return sourceNamePattern.MatchString(name) && name != InterfaceLab.String()
}

// GetDeclaredSourceNames returns the source names of the cluster file. The caller must not modify the result.
func (c *Cluster) GetDeclaredSourceNames() []string {
	if len(c.Policy.SourceNames) == 0 {
		return defaultSourceNames
	}
	return c.Policy.SourceNames
}

// GetSourceNames returns the declared source names, followed by impliedSourceName unless it is declared or exceeds
// MaxSourceCount. The caller must not modify the result.
func (c *Cluster) GetSourceNames() []string {
	names := c.GetDeclaredSourceNames()
	if c.FindSource(impliedSourceName) <= c.getDeclaredSources() {
		return names
	}
	return append(slices.Clip(names), impliedSourceName)
}

// FindSource returns the set that contains only name, or 0 if the cluster has no such source.
func (c *Cluster) FindSource(name string) SourceSet {
	names := c.GetDeclaredSourceNames()
	switch index := slices.Index(names, name); {
	case name == InterfaceLab.String() || strings.HasSuffix(name, LoopbackSourceSuffix):
		return labSource
	case index >= 0:
		return 2 << index
	case name == impliedSourceName && len(names) < MaxSourceCount:
		return 2 << len(names)
	default:
		return 0
	}
}

func (c *Cluster) getDeclaredSources() SourceSet { return 2<<len(c.GetDeclaredSourceNames()) - 1 }

// GetDeclaredSiteSources is GetSiteSources without the implied source.
func (c *Cluster) GetDeclaredSiteSources(id NodeID) SourceSet {
	switch declared := c.Policy.SiteSources; {
	case !c.IsMember(id):
		return 0
	case len(declared) == 0:
		return c.getDeclaredSources()
	case declared[id] == 0:
		return 0
	default:
		return declared[id] | labSource
	}
}

// GetSiteSources returns the sources that may write at controller id. It is empty unless id is a member.
func (c *Cluster) GetSiteSources(id NodeID) SourceSet {
	sources := c.GetDeclaredSiteSources(id)
	for _, name := range defaultSourceNames {
		if sources&c.FindSource(name) == 0 {
			return sources
		}
	}
	return sources | c.FindSource(impliedSourceName)
}

func (c *Cluster) validateSources() error {
	names := c.Policy.SourceNames
	if len(names) > MaxSourceCount {
		return fmt.Errorf("sources has %d distinct names, expected at most %d", len(names), MaxSourceCount)
	}
	for index, name := range names {
		if !sourceNamePattern.MatchString(name) {
			return fmt.Errorf("sources has name=%q, expected 1 to 32 letters, digits, '_', '.' or '-'", name)
		}
		if c.FindSource(name) != 2<<index {
			return fmt.Errorf("sources has name=%q, expected distinct names other than %q", name, InterfaceLab)
		}
	}
	for id, declared := range c.Policy.SiteSources {
		if declared&^c.getDeclaredSources() != 0 {
			return fmt.Errorf("controllers[%d].sources has mask=%#x, expected only the names %q",
				id, declared, c.GetDeclaredSourceNames())
		}
	}
	return c.checkPerControllerLength("sources", len(c.Policy.SiteSources))
}

// WriteProgress describes the writes of one source name at one controller. Write IDs ascend from 1 in each process.
// A write that a later one has replaced counts as protected or confirmed once the later one is.
type WriteProgress struct {
	// NewestID is that of the last accepted proposal or withdrawal.
	NewestID uint64
	// The values of the writes up to ProtectedID survive the loss of the site.
	ProtectedID uint64
	// The writes up to ConfirmedID are protected, and the values that they replaced have ended.
	ConfirmedID uint64
	// The writes up to DiscardedID make no further progress. Their outcome is unknown.
	DiscardedID uint64
}
