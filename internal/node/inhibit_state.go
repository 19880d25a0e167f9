package node

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// unreadableDigest is the LostDigest for inhibits of which nothing is known.
const unreadableDigest = 1

// epochGapDigest is part of the witnesses' digest while inhibitState.GapEndEpoch is set.
const epochGapDigest = 0x67617021

// noPoint is that of a removed feeder whose inhibit no longer covers its point.
const noPoint = model.MaxFeedersPerSite

// storedFeeder identifies a feeder by its name or its point, so that a change of either keeps its inhibit.
type storedFeeder struct {
	Name        string `json:"name"`
	Point       uint8  `json:"point"`
	IsInhibited bool   `json:"inhibited"`
	// HasSuccessor is set for a removed feeder whose inhibit has passed to the feeders with new names.
	HasSuccessor bool `json:"has_successor,omitempty"`
}

// inhibitState is stored as JSON.
type inhibitState struct {
	IsSiteInhibited bool `json:"site"`
	// Feeders has all feeders of the site, from the first inhibit of one on.
	Feeders []storedFeeder `json:"feeders"`
	// Removed has the inhibited feeders whose names the table lacks.
	Removed []storedFeeder `json:"removed,omitempty"`
	// LostDigest, unless 0, is that of inhibits that the site had, and lacks. The whole site is inhibited meanwhile.
	LostDigest uint32 `json:"lost_digest,omitempty"`
	// IsUnverified is set from a start with a new or copied directory until the witnesses or an operator have confirmed the inhibits.
	IsUnverified bool `json:"unverified,omitempty"`
	// FollowsRemoval is set, only with IsUnverified, if the site can have been added in place of a removed site.
	FollowsRemoval bool `json:"follows_removal,omitempty"`
	// InheritanceEpoch is the newest epoch for which config.MayInheritFeeders has held, or that of the upgrade, the new directory, the last confirmation or the last inhibitNewNames.
	// IsInheritancePending is set from such an epoch until the site has feeders, and so gets a LostDigest.
	InheritanceEpoch     uint32               `json:"inheritance_epoch,omitempty"`
	IsInheritancePending bool                 `json:"inheritance_pending,omitempty"`
	Stamps               []model.InhibitStamp `json:"stamps,omitempty"`
	// GapEndEpoch is set if config.MayInheritFeeders or config.MayInheritInGap has held only across missing epochs after GapStartEpoch.
	// The whole site is inhibited until all epochs of that range have been compared, or an operator confirms.
	GapStartEpoch uint32 `json:"gap_start_epoch,omitempty"`
	GapEndEpoch   uint32 `json:"gap_end_epoch,omitempty"`
}

func hasFeederName(feeders []storedFeeder, name string) bool {
	return slices.ContainsFunc(feeders, func(feeder storedFeeder) bool { return feeder.Name == name })
}

// adoptTable ends no inhibit. A new or moved feeder is inhibited if an inhibited one had its name or its point. If an
// inhibited name is gone, the next new names are inhibited too, because each can be that feeder at another point.
func (s *inhibitState) adoptTable(table []backend.Feeder) {
	inhibited := slices.DeleteFunc(slices.Concat(s.Feeders, s.Removed), func(stored storedFeeder) bool { return !stored.IsInhibited })
	var feeders, removed []storedFeeder
	for _, feeder := range table {
		feeders = append(feeders, storedFeeder{Name: feeder.Name, Point: feeder.Point})
	}
	isNew := func(feeder storedFeeder) bool {
		return !hasFeederName(s.Feeders, feeder.Name) && !hasFeederName(s.Removed, feeder.Name)
	}
	inhibitsNewNames := false
	for _, stored := range inhibited {
		if !hasFeederName(feeders, stored.Name) {
			inhibitsNewNames = inhibitsNewNames || !stored.HasSuccessor
			stored.HasSuccessor = stored.HasSuccessor || slices.ContainsFunc(feeders, isNew)
			removed = append(removed, stored)
		}
	}
	for index, feeder := range feeders {
		// feeder is not inhibited yet, so this finds an unchanged entry without an inhibit.
		feeders[index].IsInhibited = !slices.Contains(s.Feeders, feeder) && (inhibitsNewNames && isNew(feeder) ||
			slices.ContainsFunc(inhibited, func(stored storedFeeder) bool { return stored.Name == feeder.Name || stored.Point == feeder.Point }))
	}
	s.Feeders, s.Removed = feeders, removed
}

// inhibitNewNames inhibits the feeders of table whose names previousTable lacks.
func (s *inhibitState) inhibitNewNames(previousTable, table []backend.Feeder) {
	s.adoptTable(table)
	for index, stored := range s.Feeders {
		if !slices.ContainsFunc(previousTable, func(feeder backend.Feeder) bool { return feeder.Name == stored.Name }) {
			s.Feeders[index].IsInhibited = true
		}
	}
}

// applyChange returns the name of the feeder that change concerns, or "" for the site.
func (s *inhibitState) applyChange(table []backend.Feeder, change backend.Inhibit) (name string, err error) {
	index := slices.IndexFunc(table, func(feeder backend.Feeder) bool { return feeder.Point == change.Point })
	switch {
	case change.IsForSite:
		if change.ConfirmsLoss {
			s.GapStartEpoch, s.GapEndEpoch = 0, 0
		} else if s.GapEndEpoch != 0 && !change.IsOn {
			return "", errInhibitsLost
		}
		hasFeederInhibits := s.LostDigest == s.computeDigest(true) || s.LostDigest == s.computeDigest(false)
		// After unreadableDigest, the witnesses still report any inhibit that they know of.
		if change.ConfirmsLoss || hasFeederInhibits || s.LostDigest == unreadableDigest && !change.IsOn {
			s.LostDigest = 0
		} else if s.LostDigest != 0 && !change.IsOn {
			return "", errInhibitsLost
		}
		s.IsSiteInhibited = change.IsOn
	case index < 0:
		return "", fmt.Errorf("%w: point=%d, expected that of a feeder of this site", model.ErrRefused, change.Point)
	default:
		s.adoptTable(table)
		if name, s.Feeders[index].IsInhibited = table[index].Name, change.IsOn; !change.IsOn {
			// A removed feeder of that point can be another breaker, so its name stays inhibited.
			for index := range s.Removed {
				if stored := &s.Removed[index]; stored.Point == change.Point {
					stored.Point = noPoint
				}
			}
		}
	}
	if s.LostDigest == s.computeDigest(s.IsSiteInhibited) {
		s.LostDigest = 0
	}
	return name, nil
}

// computeDigest returns 0 if nothing is inhibited, and never unreadableDigest.
func (s *inhibitState) computeDigest(isSiteInhibited bool) uint32 {
	var names []string
	for _, feeder := range slices.Concat(s.Feeders, s.Removed) {
		// An operator has ended the inhibit at the point of an entry with noPoint, so its loss needs no confirmation.
		if feeder.IsInhibited && feeder.Point != noPoint {
			names = append(names, feeder.Name)
		}
	}
	if len(names) == 0 && !isSiteInhibited {
		return 0
	}
	slices.Sort(names)
	return max(crc32.ChecksumIEEE(fmt.Appendf(nil, "%t%q", isSiteInhibited, names)), unreadableDigest+1)
}

func (s *inhibitState) getFeederInhibits() model.FeederInhibits {
	// The witnesses' digest covers the lost inhibits and the ones in force.
	digest := cmp.Or(s.computeDigest(s.IsSiteInhibited)^s.LostDigest, s.LostDigest)
	if s.GapEndEpoch != 0 {
		digest ^= epochGapDigest
	}
	inhibits := model.FeederInhibits{IsSiteInhibited: s.IsSiteInhibited || s.LostDigest != 0 || s.GapEndEpoch != 0, Digest: digest}
	for _, feeder := range s.Feeders {
		if feeder.IsInhibited {
			inhibits.Points = append(inhibits.Points, feeder.Point)
		}
	}
	return inhibits
}
