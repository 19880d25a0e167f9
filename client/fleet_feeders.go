package client

import (
	"context"
	"net/http"
	"strconv"
)

// FeederSource says who has reported the feeders of a site.
type FeederSource string

// Feeder sources.
const (
	FeederSourceSite FeederSource = "site"
	// FeederSourceWitness is an acceptor that has the shed and stranded loads of an absent site.
	FeederSourceWitness FeederSource = "witness"
	FeederSourceNone    FeederSource = "none"
)

// SiteFeeders is one site of FleetFeeders. Its ShortfallKilowatts and UnconfirmedKilowatts are nil.
type SiteFeeders struct {
	FleetSite
	Source FeederSource `json:"source"`
	// FeederList is nil unless Source is FeederSourceSite.
	*FeederList
}

// FleetFeeders is the reply of GET /v1/fleet/feeders.
type FleetFeeders struct {
	// Sites is ascending by ID, and omits the sites without feeders.
	Sites []SiteFeeders `json:"sites"`
	// NextID, unless 0, is the first matching site for which the time did not suffice.
	NextID int `json:"next_id,omitzero"`
}

// FetchFeeders makes the controller ask the sites that match query for their loads and feeders, over the control
// links. That takes about a second for 30 sites.
func (c *Client) FetchFeeders(ctx context.Context, query FleetQuery) ([]SiteFeeders, error) {
	sites, values := []SiteFeeders{}, query.encodeValues()
	for {
		page, err := requestJSON[FleetFeeders](ctx, c, http.MethodGet, "/v1/fleet/feeders?"+values.Encode(), nil)
		if sites = append(sites, page.Sites...); err != nil || page.NextID == 0 {
			return sites, err
		}
		values.Set("from_id", strconv.Itoa(page.NextID))
	}
}
