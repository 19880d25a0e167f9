package history

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// clockPayloadBytes bounds the UDP payload of a clock check.
const clockPayloadBytes = 64

// LinkLimits are the properties of a link on which the checks depend.
type LinkLimits struct {
	BudgetPerSlot uint32        `json:"budget_per_slot"`
	RoundTrip     time.Duration `json:"round_trip_ns"`
}

// GetLinkLimits returns the budget, and the longest round trip of a clock check on the idle link.
func GetLinkLimits(link model.Link) LinkLimits {
	roundTrip := 2 * (link.Delay + link.Jitter + link.GetSerializationTime(clockPayloadBytes))
	return LinkLimits{BudgetPerSlot: uint32(link.BudgetPerSlot), RoundTrip: roundTrip.Truncate(Resolution)}
}

// GetProfileLimits is GetLinkLimits for a real link, whose clock checks can cross to another zone and back.
func GetProfileLimits(profile linkmodel.Profile) LinkLimits {
	profile.Delay += profile.ZoneDelay
	return GetLinkLimits(profile.Link)
}

// LinkClasses holds the real link of each controller at the start of a run.
type LinkClasses struct {
	// Profiles are distinct, in the order of their lowest controller.
	Profiles []linkmodel.Profile `json:"profiles"`
	// Indexes holds each controller's index in Profiles.
	Indexes []int `json:"indexes"`
}

// NewLinkClasses groups the links of all controllers.
func NewLinkClasses(profiles []linkmodel.Profile) *LinkClasses {
	classes, indexByProfile := &LinkClasses{}, map[linkmodel.Profile]int{}
	for _, profile := range profiles {
		if _, isKnown := indexByProfile[profile]; !isKnown {
			indexByProfile[profile] = len(classes.Profiles)
			classes.Profiles = append(classes.Profiles, profile)
		}
		classes.Indexes = append(classes.Indexes, indexByProfile[profile])
	}
	return classes
}

// GetProfile returns the link of a controller.
func (c *LinkClasses) GetProfile(id model.NodeID) *linkmodel.Profile {
	return &c.Profiles[c.Indexes[id]]
}

func (c *LinkClasses) validate(controllerCount int) error {
	if len(c.Indexes) != controllerCount || len(c.Profiles) > controllerCount {
		return fmt.Errorf("links has %d indexes and %d profiles, expected %d indexes and no more profiles", len(c.Indexes), len(c.Profiles), controllerCount)
	}
	for id, index := range c.Indexes {
		if index < 0 || index >= len(c.Profiles) {
			return fmt.Errorf("links.indexes[%d]=%d, expected 0 to %d", id, index, len(c.Profiles)-1)
		}
	}
	return nil
}

// GetLinkClasses returns Links or, if that is nil, the declared links.
func (h *Header) GetLinkClasses() *LinkClasses {
	if h.Links != nil {
		return h.Links
	}
	profiles := make([]linkmodel.Profile, h.CountControllers())
	for id := range profiles {
		profiles[id].Link = h.Cluster.GetLink(model.NodeID(id))
	}
	return NewLinkClasses(profiles)
}
