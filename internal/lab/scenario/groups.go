package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Groups describes the load groups, and the commands for them.
type Groups struct {
	// SiteKilowatts holds the sheddable loads, which repeat in the order of the IDs. A site that a change adds has none.
	SiteKilowatts []int          `yaml:"sheddable_kw,flow" required:"true"`
	Declared      []Group        `yaml:"declare" required:"true"`
	Commands      []GroupCommand `yaml:"commands,omitempty"`
}

// Group declares one load group.
type Group struct {
	// ID is 0 for the position in the list, counted from 1.
	ID   int    `yaml:"id,omitempty"`
	Name string `yaml:"name" required:"true"`
	// Sites is nil for a group that has only the sites of its nested groups.
	Sites        *Target `yaml:"sites,omitempty"`
	RaiseSites   *Target `yaml:"raise_sites,omitempty"`
	MaxKilowatts int     `yaml:"max_kw,omitempty"`
}

// GroupAction is the kind of a GroupCommand.
type GroupAction string

// Group actions.
const (
	GroupOrder   GroupAction = "order"
	GroupRaise   GroupAction = "raise"
	GroupRelease GroupAction = "release"
)

var groupCommandKinds = map[GroupAction]model.CommandKind{
	GroupOrder: model.CommandGroupOrder, GroupRaise: model.CommandGroupRaise, GroupRelease: model.CommandGroupRelease,
}

// GroupCommand is a command that a client sends once, late in a measured slot.
type GroupCommand struct {
	AtSlot int         `yaml:"at_slot" required:"true"`
	Action GroupAction `yaml:"action" required:"true"`
	Origin int         `yaml:"origin"`
	// Groups has names of the initial groups, or of those of a change.
	Groups []string `yaml:"groups,flow" required:"true"`
	// At most one of the amounts is set. Without any, the amount is 0 kW.
	Kilowatts int     `yaml:"kw,omitempty"`
	Percent   float64 `yaml:"percent,omitempty"`
	IsAll     bool    `yaml:"all,omitempty"`
	// FromSlot is the measured slot in which an order starts, or nil for now.
	FromSlot  *int `yaml:"from_slot,omitempty"`
	SlotCount int  `yaml:"slot_count,omitempty"`
	// DelaySlots is for how long the command has been on its way to Origin.
	DelaySlots    int  `yaml:"delay_slots,omitempty"`
	IsForced      bool `yaml:"force,omitempty"`
	KeepsSchedule bool `yaml:"keep_schedule,omitempty"`
}

// validate accepts a nil receiver. model.Cluster checks the names and the IDs.
func (g *Groups) validate(scenario *Scenario) error {
	if g == nil {
		if slices.ContainsFunc(scenario.Changes, func(change Change) bool { return change.Groups != nil }) {
			return errors.New("declare is required, because a change has the key groups")
		}
		return nil
	}
	err := checkRange("the length of sheddable_kw", len(g.SiteKilowatts), 1, model.MaxControllers)
	for _, kilowatts := range g.SiteKilowatts {
		err = cmp.Or(err, checkRange("sheddable_kw", kilowatts, 0, model.MaxGroupKilowatts))
	}
	err = cmp.Or(err, addPrefix("declare", validateGroupList(g.Declared, scenario)))
	ids := scenario.indexGroups()
	for index := range g.Commands {
		err = cmp.Or(err, addPrefix(fmt.Sprintf("commands[%d].", index), g.Commands[index].validate(scenario, ids)))
	}
	return err
}

func validateGroupList(groups []Group, scenario *Scenario) (err error) {
	for index, group := range groups {
		err = cmp.Or(err, addPrefix(fmt.Sprintf("[%d].", index), cmp.Or(
			checkRange("id", cmp.Or(group.ID, index+1), 1, model.MaxGroupID),
			checkRange("max_kw", group.MaxKilowatts, 0, model.MaxGroupKilowatts),
			addPrefix("sites: ", group.Sites.validateFixed(scenario)),
			addPrefix("raise_sites: ", group.RaiseSites.validateFixed(scenario)),
		)))
	}
	return err
}

func (c *GroupCommand) validate(scenario *Scenario, ids map[string]model.GroupID) error {
	if groupCommandKinds[c.Action] == 0 {
		return fmt.Errorf("action=%.64q, expected one of %v", c.Action, slices.Sorted(maps.Keys(groupCommandKinds)))
	}
	if c.Kilowatts != 0 && c.Percent != 0 || c.IsAll && (c.Kilowatts != 0 || c.Percent != 0) {
		return errors.New("kw, percent and all exclude each other")
	}
	for _, name := range c.Groups {
		if ids[name] == 0 {
			return fmt.Errorf("groups has %.64q, expected the name of a declared group", name)
		}
	}
	return cmp.Or(
		checkRange("at_slot", c.AtSlot, 0, MaxSlots),
		checkRange("origin", c.Origin, 0, scenario.Controllers-1),
		checkRange("kw", c.Kilowatts, 0, math.MaxInt32),
		checkRange("percent", c.Percent, 0, 1000),
		checkOptionalRange("from_slot", c.FromSlot, 0, MaxSlots),
		checkRange("slot_count", c.SlotCount, 0, MaxSlots),
		checkRange("delay_slots", c.DelaySlots, 0, MaxSlots),
	)
}

// indexGroups returns the ID of each name, in the first list that has it.
func (s *Scenario) indexGroups() map[string]model.GroupID {
	ids, lists := map[string]model.GroupID{}, [][]Group{s.Groups.Declared}
	for _, change := range s.Changes {
		lists = append(lists, change.Groups)
	}
	for _, list := range lists {
		for index, group := range list {
			ids[group.Name] = cmp.Or(ids[group.Name], model.GroupID(cmp.Or(group.ID, index+1)))
		}
	}
	return ids
}

// BuildGroupCommand returns the request of c, without its Slot. firstSlot is measured slot 0.
func (s *Scenario) BuildGroupCommand(c *GroupCommand, firstSlot model.Slot) model.Command {
	request, ids := model.GroupRequest{IsForced: c.IsForced, KeepsSchedule: c.KeepsSchedule}, s.indexGroups()
	for _, name := range c.Groups {
		request.Groups.Add(ids[name])
	}
	switch {
	case c.IsAll:
		request.Amount.Unit = model.UnitAll
	case c.Percent != 0:
		request.Amount.Unit = model.UnitBasisPoints
		request.Amount.Value = uint32(math.Round(c.Percent * model.BasisPointsPerPercent))
	default:
		request.Amount.Value = uint32(c.Kilowatts)
	}
	if c.FromSlot != nil {
		request.StartSlot = firstSlot + model.Slot(*c.FromSlot)
	}
	return model.Command{Kind: groupCommandKinds[c.Action], Group: request, SlotCount: int64(c.SlotCount)}
}

// configureGroups gives cluster, which can lack some controllers, its loads and the groups of declared.
// A target selects the same controllers in every cluster file.
func (s *Scenario) configureGroups(cluster *model.Cluster, declared []Group) {
	if s.Groups == nil {
		return
	}
	cluster.Policy.SheddableKilowatts = make([]uint32, cluster.GetSize())
	for id := range s.countInitialMembers() {
		if cluster.IsMember(model.NodeID(id)) {
			cluster.Policy.SheddableKilowatts[id] = uint32(s.Groups.SiteKilowatts[id%len(s.Groups.SiteKilowatts)])
		}
	}
	complete := model.NewCluster(s.Controllers, s.MaxFaults, s.Zones)
	selectSites := func(target *Target, indexes ...int) (sites []model.NodeID) {
		if target != nil {
			isSkipped := func(model.NodeID) bool { return false }
			sites = target.selectFixed(s.NewRandom(streamGroups, indexes...), complete.Zones, &complete, isSkipped)
		}
		sites = slices.DeleteFunc(sites, func(id model.NodeID) bool { return !cluster.IsMember(id) })
		return slices.Compact(slices.Sorted(slices.Values(sites)))
	}
	var groups []model.Group
	namesByID := make([][]string, cluster.GetSize())
	for index, group := range declared {
		id := cmp.Or(group.ID, index+1)
		for _, site := range selectSites(group.Sites, id, 0) {
			namesByID[site] = append(namesByID[site], group.Name)
		}
		groups = append(groups, model.Group{
			ID: model.GroupID(id), Name: group.Name, RaiseSites: selectSites(group.RaiseSites, id, 1),
			MaxRaiseKilowatts: uint32(group.MaxKilowatts),
		})
	}
	if err := config.SetGroupSites(cluster, groups, func(id model.NodeID) []string { return namesByID[id] }); err != nil {
		panic(fmt.Sprintf("scenario: %v, expected only the names of the declared groups", err))
	}
}

// getDeclared accepts a nil receiver.
func (g *Groups) getDeclared() []Group {
	if g == nil {
		return nil
	}
	return g.Declared
}
