package model

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// FeederID identifies a breaker across changes of its name, its point and its site. It is never 0.
// It is a function of the label that users write, so equal labels give equal IDs in every epoch.
//
//	a default ID, with the label "s3p0":  1 (bit 24) | site (16 bits) | point (8 bits)
//	any other label:                      1 (bit 63) | 63 bits of the SHA-256 of the label in lower case
type FeederID uint64

const (
	defaultFeederIDFlag FeederID = 1 << 24
	hashedFeederIDFlag  FeederID = 1 << 63
)

var defaultFeederLabelPattern = regexp.MustCompile(`^s(0|[1-9][0-9]{0,3})p(0|[1-9][0-9]{0,2})$`)

// GetDefaultFeederID returns the ID of a feeder that is added at point of site without a stated one.
func GetDefaultFeederID(site NodeID, point uint8) FeederID {
	return defaultFeederIDFlag | FeederID(site)<<8 | FeederID(point)
}

// ComputeFeederID returns the ID for label, whose case does not matter.
func ComputeFeederID(label string) FeederID {
	label = strings.ToLower(label)
	if match := defaultFeederLabelPattern.FindStringSubmatch(label); match != nil {
		// The pattern admits only short decimal numbers.
		site, _ := strconv.Atoi(match[1])
		point, _ := strconv.Atoi(match[2])
		if point < MaxFeedersPerSite {
			return GetDefaultFeederID(NodeID(site), uint8(point))
		}
	}
	digest := sha256.Sum256([]byte(label))
	return hashedFeederIDFlag | FeederID(binary.BigEndian.Uint64(digest[:]))
}

// FormatDefaultLabel returns the label of a default ID, and "" for any other.
func (id FeederID) FormatDefaultLabel() string {
	if id&hashedFeederIDFlag != 0 {
		return ""
	}
	return "s" + strconv.Itoa(int(uint16(id>>8))) + "p" + strconv.Itoa(int(uint8(id)))
}

// GetID returns the permanent ID of the feeder.
func (f Feeder) GetID() FeederID { return cmp.Or(f.CustomID, GetDefaultFeederID(f.Site, f.Point)) }

// SetID must follow any change of Site or Point. It stores the default as 0, so that equal tables have equal encodings.
func (f *Feeder) SetID(id FeederID) {
	f.CustomID = id
	if id == GetDefaultFeederID(f.Site, f.Point) {
		f.CustomID = 0
	}
}

func (t FeederTable) hasCustomIDs() bool {
	return slices.ContainsFunc(t, func(feeder Feeder) bool { return feeder.CustomID != 0 })
}

func (t FeederTable) validateIDs() error {
	if !t.hasCustomIDs() {
		return nil
	}
	feedersByID := make(map[FeederID]Feeder, len(t))
	for _, feeder := range t {
		if other, found := feedersByID[feeder.GetID()]; found {
			return fmt.Errorf("feeders: site=%d point=%d has the id of site=%d point=%d, expected a unique one",
				feeder.Site, feeder.Point, other.Site, other.Point)
		}
		feedersByID[feeder.GetID()] = feeder
	}
	return nil
}
