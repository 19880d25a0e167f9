package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

// GroupLevel is the decided level of a load group.
type GroupLevel struct {
	ID        int    `json:"id"`
	Name      string `json:"name"`
	Kilowatts int64  `json:"level_kw"`
}

// Amount is a level. At most one field is set.
type Amount struct {
	Kilowatts *int64 `json:"kw,omitzero"`
	// Percent refers to the group's load, and has at most 2 decimals.
	Percent *float64 `json:"percent,omitzero"`
	// IsAll follows the group's whole load.
	IsAll bool `json:"all,omitzero"`
}

func (a Amount) String() string {
	switch {
	case a.IsAll:
		return "all"
	case a.Percent != nil:
		return fmt.Sprint(*a.Percent, "%")
	default:
		return fmt.Sprint(*cmp.Or(a.Kilowatts, new(int64)), " kW")
	}
}

// GroupRequest is the body of POST /v1/groups/{names}/order.
type GroupRequest struct {
	// Amount applies to each of the groups.
	Amount
	// From is zero for now. Without Until and SlotCount, only a release ends the order.
	From      time.Time `json:"from,omitzero"`
	Until     time.Time `json:"until,omitzero"`
	SlotCount int64     `json:"slot_count,omitzero"`
	// IsForced accepts an order for now although at least half of a group's sites are absent.
	IsForced bool `json:"force,omitzero"`
}

// GroupRelease is the body of POST /v1/groups/{names}/release. The zero value ends all orders of the groups.
type GroupRelease struct {
	// Amount is the level that remains. It cannot be IsAll.
	Amount
	// KeepsSchedule keeps the orders that have not started. A release to more than 0 kW always keeps them.
	KeepsSchedule bool `json:"keep_schedule,omitzero"`
}

// GroupOrder is a decided order or raise.
type GroupOrder struct {
	Group string `json:"group"`
	// Amount.Kilowatts is always set. For a percentage or IsAll, it follows from the group's present load.
	Amount
	// From is nil once the order has started. Until is nil if only a release ends it.
	From  *time.Time `json:"from"`
	Until *time.Time `json:"until"`
}

// Group is a load group as one controller knows it.
type Group struct {
	// ID is the group's number in the field protocols.
	ID   int    `json:"id"`
	Name string `json:"name"`
	// LoadKilowatts is the sheddable load of the group's SiteCount sites.
	LoadKilowatts int64 `json:"load_kw"`
	SiteCount     int   `json:"site_count"`
	// LevelKilowatts is the level in the controller's output, also in shadow mode. It is nil without an output.
	LevelKilowatts *int64 `json:"level_kw"`
	// ShedKilowatts is the load that is known to be shed for this group and for the groups nested in it.
	// It and the following pointers are nil if the controller is not armed.
	ShedKilowatts *int64 `json:"shed_kw"`
	// MissingKilowatts is the rest of the level. UnconfirmedKilowatts is what absent sites may not shed.
	MissingKilowatts     *int64 `json:"missing_kw"`
	UnconfirmedKilowatts *int64 `json:"unconfirmed_kw"`
	// StrandedKilowatts is what the group's absent sites may still shed beyond their shares, for any earlier order.
	StrandedKilowatts *int64 `json:"stranded_kw"`
	AbsentSiteCount   *int   `json:"absent_site_count"`
	// UnknownShareCount counts the sites with FleetSite.IsShareUnknown, at which more load can be shed or stranded.
	UnknownShareCount int `json:"unknown_share_count,omitzero"`
	// Orders has the started orders, and then the others by their start. It is never nil.
	Orders []GroupOrder `json:"orders"`
}

// IsOrdered reports whether the group has a level, or an order that has started or is scheduled.
func (g *Group) IsOrdered() bool {
	return len(g.Orders) > 0 || g.LevelKilowatts != nil && *g.LevelKilowatts > 0
}

// GroupList is the reply of GET /v1/groups.
type GroupList struct {
	Slot int64 `json:"slot"`
	// NotArmedReason is set if the controller is not armed. The levels and the orders can then be outdated.
	NotArmedReason string `json:"not_armed_reason,omitempty"`
	// Valid and Shadow are those of the controller's Output.
	Valid  bool `json:"valid"`
	Shadow bool `json:"shadow"`
	// LoadKilowatts is the sheddable load of the whole cluster, or the nominal load of its feeders.
	LoadKilowatts int64 `json:"load_kw"`
	// Groups is ascending by ID. It is never nil.
	Groups []Group `json:"groups"`
}

// ListGroups returns all load groups.
func (c *Client) ListGroups(ctx context.Context) (GroupList, error) {
	return requestJSON[GroupList](ctx, c, http.MethodGet, "/v1/groups", nil)
}

// OrderGroups adds an order to each of the groups names, or to none. An order for now succeeds only once the
// controller has applied it.
func (c *Client) OrderGroups(ctx context.Context, names []string, order GroupRequest) (CommandResult, error) {
	return c.executeGroupCommand(ctx, names, "order", order)
}

// RaiseGroups raises the level of each of the groups names to at least amount, until a release.
// It needs only the role propose, at one of the raise_sites of each group.
func (c *Client) RaiseGroups(ctx context.Context, names []string, amount Amount) (CommandResult, error) {
	return c.executeGroupCommand(ctx, names, "raise", amount)
}

// ReleaseGroups ends or lowers the orders of the groups names. It leaves those of the groups nested in them.
func (c *Client) ReleaseGroups(ctx context.Context, names []string, release GroupRelease) (CommandResult, error) {
	return c.executeGroupCommand(ctx, names, "release", release)
}

// RunGroupTestOrder is RunTestOrder for an order of amount to each of the groups names. It covers only their sites.
func (c *Client) RunGroupTestOrder(ctx context.Context, names []string, amount Amount) (TestOrderResult, error) {
	path, body, err := encodeGroupCommand(names, "test", amount)
	if err != nil {
		return TestOrderResult{}, err
	}
	return requestJSON[TestOrderResult](ctx, cmp.Or(c.commandClient, c), http.MethodPost, path, body)
}

func (c *Client) executeGroupCommand(
	ctx context.Context, names []string, verb string, terms any,
) (CommandResult, error) {
	path, body, err := encodeGroupCommand(names, verb, terms)
	if err != nil {
		return CommandResult{}, err
	}
	return c.executeCommand(ctx, http.MethodPost, path, body)
}

func encodeGroupCommand(names []string, verb string, terms any) (path string, body []byte, err error) {
	// A server would remove such a segment from the path.
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return strings.Trim(name, ".") == "" }) {
		return "", nil, fmt.Errorf("groups=%q, expected at least one name, and none that is empty or has only dots",
			names)
	}
	body, err = json.Marshal(terms)
	return "/v1/groups/" + url.PathEscape(strings.Join(names, ",")) + "/" + verb, body, err
}
