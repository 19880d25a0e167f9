package client

import (
	"context"
	"maps"
	"net/http"
	"net/url"
)

// SiteState is what one controller knows about a site.
type SiteState string

// Site states.
const (
	SiteLive SiteState = "live"
	// SiteDown means that the site does not acknowledge: it is stopped, or cut off in one or both directions.
	SiteDown SiteState = "down"
	// SiteFenced means that the site runs, but may not act.
	SiteFenced      SiteState = "fenced"
	SiteMaintenance SiteState = "maintenance"
	// SiteUnknown is the state of all other sites at a controller that is not armed.
	SiteUnknown SiteState = "unknown"
	// SiteRemoved occurs only in FleetFeeders, for a former member that can have a part of the fleet's stranded load.
	SiteRemoved SiteState = "removed"
)

// FleetLoad describes the load of a site, a zone or the fleet. The values follow from the sites' shares.
// With a feeder table they are measured instead, and Client.FetchFeeders has those of sites.
// All are nil if the controller is not armed, or the configuration has neither sheddable loads nor feeders.
type FleetLoad struct {
	// AvailableKilowatts is the sheddable load of the live sites, plus ShedKilowatts of the others.
	AvailableKilowatts *int64 `json:"available_kw"`
	// ShedKilowatts is the part of the output that live sites have, or that the others had at their last contact.
	ShedKilowatts *int64 `json:"shed_kw"`
	// ShortfallKilowatts is the rest of the output. UnconfirmedKilowatts of it may be shed by sites that still receive.
	ShortfallKilowatts   *int64 `json:"shortfall_kw"`
	UnconfirmedKilowatts *int64 `json:"unconfirmed_kw"`
	// StrandedKilowatts is the most that sites shed at their last contact, and that the output no longer asks for.
	StrandedKilowatts *int64 `json:"stranded_kw"`
	// LaterDeviation is 0 with a feeder table.
	LaterDeviation
}

// FleetTotals sums the sites of a zone or of the fleet.
type FleetTotals struct {
	FleetLoad
	// SiteCounts has an entry for each SiteState.
	SiteCounts map[SiteState]int `json:"site_counts"`
	// UnknownShareCount counts the sites with FleetSite.IsShareUnknown.
	UnknownShareCount int `json:"unknown_share_count"`
	// UncertainShareCount counts the sites with FleetSite.IsShareUncertain.
	UncertainShareCount int `json:"uncertain_share_count,omitzero"`
}

// FleetZone is one zone of a Fleet.
type FleetZone struct {
	Name string `json:"name"`
	FleetTotals
}

// FleetSite is one site of a Fleet.
type FleetSite struct {
	Site
	Zone    string    `json:"zone"`
	State   SiteState `json:"state"`
	Problem string    `json:"problem,omitempty"`
	FleetLoad
	// IsShareUnknown is set for a site that is not live, and whose last share this armed controller does not know.
	// Either LaterDeviation gives its range, or the history lacks slots: the site then counts as stranded with the last share
	// that the history has, if any, and not as shed.
	IsShareUnknown bool `json:"share_unknown,omitzero"`
	// IsShareUncertain is set for a site that is not live, and whose last share is known only as a range.
	// The lower bound gives its shortfall, and the upper bound its stranded load.
	IsShareUncertain bool `json:"share_uncertain,omitzero"`
}

// Fleet is the reply of GET /v1/fleet: the whole cluster as one controller knows it.
type Fleet struct {
	// UnnamedSiteCount is how many sites had not answered when the output changed, and are not yet named as absent.
	// The other figures still count them as live.
	UnnamedSiteCount int   `json:"unnamed_site_count,omitzero"`
	Controller       Site  `json:"controller"`
	Slot             int64 `json:"slot"`
	// NotArmedReason is set if the controller is not armed, so that it knows no current figure.
	NotArmedReason string `json:"not_armed_reason,omitempty"`
	// Valid and Shadow are those of the controller's Output.
	Valid  bool `json:"valid"`
	Shadow bool `json:"shadow"`
	// OutputKilowatts is the load that equipment is to shed, for the grid and the groups together, and OrderKilowatts
	// the operator's grid-wide order, if there is one. Both are nil if the controller is not armed.
	OutputKilowatts *int64 `json:"output_kw"`
	OrderKilowatts  *int64 `json:"order_kw"`
	// GroupKilowatts is the part of OutputKilowatts that the Levels of groups ask for.
	GroupKilowatts int64        `json:"group_kw,omitzero"`
	Levels         []GroupLevel `json:"levels,omitempty"`
	// NeedsCommand and Restoring are those of Status, and false if the controller is not armed.
	NeedsCommand bool `json:"needs_command,omitzero"`
	Restoring    bool `json:"restoring,omitzero"`
	FleetTotals
	// Feeders is nil without a feeder table.
	Feeders *FleetFeederState `json:"feeders,omitzero"`
	// Zones and Sites are nil unless a FleetQuery requests them. Sites is ascending by ID.
	Zones []FleetZone `json:"zones,omitzero"`
	Sites []FleetSite `json:"sites,omitzero"`
}

// FleetFeederState describes the measurement behind the loads of a Fleet.
type FleetFeederState struct {
	// MeasuredSlot is the slot that the loads describe, or 0. In it, SelectedCount of the Count feeders that are not
	// exempt were selected to open.
	MeasuredSlot  int64 `json:"measured_slot"`
	Count         int   `json:"count"`
	SelectedCount int   `json:"selected_count"`
	// AvailableSlot is the slot that the available load and Inoperable describe, or 0.
	AvailableSlot int64 `json:"available_slot,omitzero"`
	// Inoperable has up to eight of the live sites that would move no breaker.
	Inoperable []InoperableSite `json:"inoperable,omitempty"`
	// IsAtLimit means that no further feeder can be selected, although the output is not covered.
	IsAtLimit bool `json:"at_limit"`
	// IsLoadImplausible means that the measured load is outside 40 to 150% of the nominal load.
	IsLoadImplausible bool `json:"load_implausible"`
	FeederDetails
}

// Values of FleetQuery.Sites, besides each SiteState.
const (
	AllSites = "all"
	// AbsentSites selects the sites that are not live.
	AbsentSites = "absent"
)

// FleetQuery requests details. It never limits the totals.
type FleetQuery struct {
	ListsZones bool
	// Any of these requests the sites that match all of them. Zone is a whole name, and Name a part of one.
	// Both ignore letter case. Name also matches the site that has it as its ID.
	Sites, Zone, Name string
}

// GetFleet returns the load and the states of all sites. It causes no traffic on the control links.
func (c *Client) GetFleet(ctx context.Context, query FleetQuery) (Fleet, error) {
	return requestJSON[Fleet](ctx, c, http.MethodGet, "/v1/fleet?"+query.encodeValues().Encode(), nil)
}

func (q FleetQuery) encodeValues() url.Values {
	values := url.Values{"sites": {q.Sites}, "zone": {q.Zone}, "name": {q.Name}}
	maps.DeleteFunc(values, func(_ string, value []string) bool { return value[0] == "" })
	if q.ListsZones {
		values.Set("zones", "true")
	}
	return values
}
