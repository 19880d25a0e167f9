package model

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"
)

// Limits of a FeederTable.
const (
	MaxFeeders         = 100_000
	MaxFeedersPerSite  = 250
	MaxFeederKilowatts = 2_000_000
	MaxFeederPriority  = 255
)

// MinRotationPeriod bounds a Policy.RotationPeriod other than 0.
const MinRotationPeriod = 10 * time.Second

// PriorityExempt is the priority of a feeder that is never shed.
const PriorityExempt = 0

// Feeder is one breaker, with the load behind it.
type Feeder struct {
	Site NodeID
	// Point identifies the feeder within its site, and determines its Modbus and IEC 104 addresses.
	Point uint8
	// Priority 1 is shed first.
	Priority         uint8
	NominalKilowatts uint32
	// CustomID is 0 if the feeder has the default ID of its site and point. Use GetID and SetID.
	CustomID FeederID
}

// CompareFeeders orders by site, and then by point.
func CompareFeeders(a, b Feeder) int {
	return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Point, b.Point))
}

// FeederTable lists the feeders of all sites in the order of CompareFeeders.
type FeederTable []Feeder

// FindSite returns the index range [start, end) of the feeders of site.
func (t FeederTable) FindSite(site NodeID) (start, end int) {
	start = sort.Search(len(t), func(index int) bool { return t[index].Site >= site })
	return start, sort.Search(len(t), func(index int) bool { return t[index].Site > site })
}

// SumSheddableKilowatts returns the nominal load of the feeders that are not exempt.
func (t FeederTable) SumSheddableKilowatts() (sum uint64) {
	for _, feeder := range t {
		if feeder.Priority != PriorityExempt {
			sum += uint64(feeder.NominalKilowatts)
		}
	}
	return sum
}

// GetMemberFeeders returns Policy.Feeders with a nominal load of 0 at the removed sites. Their rows remain until the next
// change of the table, so that a removal moves no other feeder in the merit order.
func (c *Cluster) GetMemberFeeders() FeederTable {
	table := slices.Clone(c.Policy.Feeders)
	for _, id := range c.Removed {
		for index, end := table.FindSite(id); index < end; index++ {
			table[index].NominalKilowatts = 0
		}
	}
	return table
}

func (c *Cluster) validateFeeders() error {
	table := c.Policy.Feeders
	if len(table) > MaxFeeders {
		return fmt.Errorf("feeders has %d rows, expected at most %d", len(table), MaxFeeders)
	}
	if len(table) > 0 && len(c.Policy.SheddableKilowatts) > 0 {
		return errors.New("sheddable_kw is set beside feeders, expected only one of them: equipment would shed both")
	}
	for index, feeder := range table {
		switch {
		case int(feeder.Site) >= c.GetSize() || feeder.Point >= MaxFeedersPerSite:
			return fmt.Errorf("feeders: site=%d point=%d, expected the ID of a site and a point below %d",
				feeder.Site, feeder.Point, MaxFeedersPerSite)
		case feeder.NominalKilowatts > MaxFeederKilowatts || feeder.NominalKilowatts == 0 && feeder.Priority != PriorityExempt:
			return fmt.Errorf("feeders: nominal_kw=%d, expected 1 to %d", feeder.NominalKilowatts, MaxFeederKilowatts)
		case index > 0 && CompareFeeders(table[index-1], feeder) >= 0:
			return fmt.Errorf("feeders: site=%d point=%d is repeated or out of order", feeder.Site, feeder.Point)
		}
	}
	if sum := table.SumSheddableKilowatts(); len(table) > 0 && (sum == 0 || sum > MaxKilowatts) {
		return fmt.Errorf("the feeders that are not exempt sum to %d kW, expected 1 to %d", sum, uint32(MaxKilowatts))
	}
	rotationPeriod := cmp.Or(c.Policy.RotationPeriod, MinRotationPeriod)
	return cmp.Or(
		table.validateIDs(),
		checkDuration("policy.rotation_period_ms", rotationPeriod, MinRotationPeriod, MaxPolicyDuration),
		checkDuration("policy.breaker_timeout_ms", c.Policy.GetBreakerTimeout(), SlotDuration, time.Minute),
	)
}

const (
	encodedFeederBytes   = 7
	encodedFeederIDBytes = 8
	// customIDsPrefix is not valid base64, so it cannot begin a table without custom IDs.
	customIDsPrefix = "ids:"
)

// MarshalText returns the form in a stored configuration: base64 of one big-endian entry for each feeder.
// If any feeder has a custom ID, the text begins with customIDsPrefix, and each entry has the last field.
//
//	site (2 bytes) | point (1) | priority (1) | nominal kW (3) | custom ID (8)
func (t FeederTable) MarshalText() ([]byte, error) {
	var text []byte
	hasCustomIDs := t.hasCustomIDs()
	if hasCustomIDs {
		text = []byte(customIDsPrefix)
	}
	entries := make([]byte, 0, len(t)*encodedFeederBytes)
	for _, feeder := range t {
		entries = append(binary.BigEndian.AppendUint16(entries, uint16(feeder.Site)), feeder.Point)
		entries = binary.BigEndian.AppendUint32(entries, uint32(feeder.Priority)<<24|feeder.NominalKilowatts)
		if hasCustomIDs {
			entries = binary.BigEndian.AppendUint64(entries, uint64(feeder.CustomID))
		}
	}
	return base64.StdEncoding.AppendEncode(text, entries), nil
}

// UnmarshalText is the inverse of MarshalText. Cluster.Validate checks the values.
func (t *FeederTable) UnmarshalText(text []byte) error {
	entryBytes := encodedFeederBytes
	encoded, hasCustomIDs := bytes.CutPrefix(text, []byte(customIDsPrefix))
	if hasCustomIDs {
		entryBytes += encodedFeederIDBytes
	}
	entries, err := base64.StdEncoding.AppendDecode(nil, encoded)
	if err != nil || len(entries)%entryBytes != 0 {
		return fmt.Errorf("feeder table=%.40q, expected base64 of %d-byte entries", text, entryBytes)
	}
	*t = nil
	for entry := range slices.Chunk(entries, entryBytes) {
		feeder := Feeder{
			Site: NodeID(binary.BigEndian.Uint16(entry)), Point: entry[2], Priority: entry[3],
			NominalKilowatts: binary.BigEndian.Uint32(entry[3:]) & (1<<24 - 1),
		}
		if hasCustomIDs {
			feeder.CustomID = FeederID(binary.BigEndian.Uint64(entry[encodedFeederBytes:]))
		}
		*t = append(*t, feeder)
	}
	return nil
}
