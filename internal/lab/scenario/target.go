package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

// changingRoles holds the roles whose holders depend on the slot.
var changingRoles = []model.Role{model.RoleCoordinator, model.RoleRelay, model.RoleHub}

// Target selects controllers. Exactly one of Random, IDs, Zone, Role, Every and All is set.
type Target struct {
	Random *int           `yaml:"random,omitempty"`
	IDs    []int          `yaml:"ids,omitempty"`
	Zone   *Drawable[int] `yaml:"zone,omitempty"`
	Role   model.Role     `yaml:"role,omitempty"`
	All    bool           `yaml:"all,omitempty"`
	// Every selects the IDs whose remainder, divided by it, is Offset.
	Every  *int `yaml:"every,omitempty"`
	Offset *int `yaml:"offset,omitempty"`
	// Count limits Zone, and is required with Role.
	Count *int `yaml:"count,omitempty"`
}

// Select returns the targeted controllers in ascending order. zones is
// model.Cluster.Zones, and roleHolders lists the holders of Role in order of
// preference. A target with a count skips the controllers for which isDown is
// true, and yields fewer than the count if too few remain. The order of a draw
// does not depend on isDown.
func (t *Target) Select(random *rand.Rand, zones []int, roleHolders []model.NodeID, isDown func(model.NodeID) bool) []model.NodeID {
	candidates := slices.Clone(roleHolders)
	if t.Role == "" {
		candidates = t.listCandidates(random, zones)
	}
	if count := cmp.Or(t.Random, t.Count); count != nil {
		var selected []model.NodeID
		for index := 0; index < len(candidates) && len(selected) < *count; index++ {
			if t.Role == "" {
				other := index + random.IntN(len(candidates)-index)
				candidates[index], candidates[other] = candidates[other], candidates[index]
			}
			if id := candidates[index]; !isDown(id) && (t.Role == "" || !slices.Contains(selected, id)) {
				selected = append(selected, id)
			}
		}
		candidates = selected
	}
	slices.Sort(candidates)
	return slices.Compact(candidates)
}

// selectFixed is Select for a target that passed validateFixed. The acceptors are those of cluster.
func (t *Target) selectFixed(random *rand.Rand, zones []int, cluster *model.Cluster, isSkipped func(model.NodeID) bool) []model.NodeID {
	var acceptors []model.NodeID
	if t.Role != "" {
		committee := membership.GetCommittee(cluster)
		for _, member := range random.Perm(len(committee)) {
			acceptors = append(acceptors, committee[member])
		}
	}
	return t.Select(random, zones, acceptors, isSkipped)
}

func (t *Target) listCandidates(random *rand.Rand, zones []int) (candidates []model.NodeID) {
	if t.IDs != nil {
		for _, id := range t.IDs {
			candidates = append(candidates, model.NodeID(id))
		}
		return candidates
	}
	var selectedZone int
	if t.Zone != nil {
		if selectedZone = t.Zone.Value; t.Zone.Random {
			selectedZone = random.IntN(slices.Max(zones) + 1)
		}
	}
	for id, zone := range zones {
		if (t.Zone == nil || zone == selectedZone) && (t.Every == nil || id%*t.Every == *cmp.Or(t.Offset, new(0))) {
			candidates = append(candidates, model.NodeID(id))
		}
	}
	return candidates
}

// validateFixed is validate for a target that is resolved before the run. It accepts nil.
func (t *Target) validateFixed(scenario *Scenario) error {
	switch {
	case t == nil:
		return nil
	case slices.Contains(changingRoles, t.Role):
		return fmt.Errorf("target.role=%s changes in every slot, but this target is resolved before the run: expected acceptor", t.Role)
	}
	return t.validate(scenario)
}

func (t *Target) validate(scenario *Scenario) error {
	selectorCount := 0
	for _, isSet := range []bool{t.Random != nil, len(t.IDs) > 0, t.Zone != nil, t.Role != "", t.Every != nil, t.All} {
		if isSet {
			selectorCount++
		}
	}
	switch {
	case selectorCount != 1 || (t.IDs != nil && len(t.IDs) == 0):
		return errors.New("target: expected exactly one of random, ids (not empty), zone, role, every and all")
	case t.Offset != nil && t.Every == nil:
		return errors.New("target.offset applies only with every")
	case t.Count != nil && t.Zone == nil && t.Role == "":
		return errors.New("target.count applies only with zone or role")
	case t.Role != "" && t.Role != model.RoleAcceptor && !slices.Contains(changingRoles, t.Role):
		return fmt.Errorf("target.role=%q, expected coordinator, acceptor, relay or hub", t.Role)
	case t.Role != "" && t.Count == nil:
		return errors.New("target.count is required with role")
	}
	err, maxCount := checkOptionalRange("target.random", t.Random, 1, scenario.Controllers), scenario.Controllers
	if t.Zone != nil {
		err = checkRange("target.zone", t.Zone.Value, 0, scenario.Zones-1)
		maxCount = (scenario.Controllers + scenario.Zones - 1) / scenario.Zones
	}
	if t.Every != nil {
		err = cmp.Or(checkRange("target.every", *t.Every, 1, model.MaxControllers), checkOptionalRange("target.offset", t.Offset, 0, *t.Every-1))
	}
	for _, id := range t.IDs {
		err = cmp.Or(err, checkRange("target.ids", id, 0, scenario.Controllers-1))
	}
	return cmp.Or(err, checkOptionalRange("target.count", t.Count, 1, maxCount))
}
