package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
)

// TestOrderResult is the reply of POST /v1/order/test.
type TestOrderResult struct {
	// Slot has decided the test order.
	Slot int64 `json:"slot"`
	// AnsweredCount of the cluster's SiteCount sites have acknowledged that decision.
	SiteCount     int `json:"site_count"`
	AnsweredCount int `json:"answered_count"`
	// Unanswered holds the other sites: they are down, cut off or in maintenance.
	Unanswered []Site `json:"unanswered"`
	// Fenced holds the sites that have answered, but whose wrong clock or missing lease would keep them from acting.
	Fenced []Site `json:"fenced"`
	// FeederCount is how many feeders a rise from 0 kW to the order would select at first, and EstimatedKilowatts is their
	// load at the sites that have answered, inhibited or not. Both are nil without a feeder table.
	FeederCount        *int   `json:"feeder_count"`
	EstimatedKilowatts *int64 `json:"estimated_kw"`
	// InoperableCount is the number of sites that have answered, but would move no breaker. It is nil without
	// a feeder table, and if the reports of the slot are incomplete. Inoperable has up to eight of those sites.
	InoperableCount *int             `json:"inoperable_count"`
	Inoperable      []InoperableSite `json:"inoperable,omitempty"`
	// Shares has, for a test of groups, each of their sites. All other fields then cover only those sites, and
	// EstimatedKilowatts is the sum of RiseKilowatts over those that would follow.
	Shares []TestShare `json:"shares,omitempty"`
}

// TestShare is what one site would shed after an order, beside the present orders and outside shadow mode.
type TestShare struct {
	Site
	ShareKilowatts int64 `json:"share_kw"`
	// RiseKilowatts is the difference from the site's present share.
	RiseKilowatts int64 `json:"rise_kw"`
}

// InoperableReason is why a site would move no breaker.
type InoperableReason string

// Inoperable reasons.
const (
	InoperableInhibited InoperableReason = "inhibited"
	// InoperableNoGateway means that no client has read the site's commands for 10 s, or for a longer breaker timeout.
	InoperableNoGateway InoperableReason = "no_gateway"
	// InoperableWaiting means that the site has yet to learn its inhibits or its open feeders from its peers.
	InoperableWaiting  InoperableReason = "waiting"
	InoperableDisarmed InoperableReason = "disarmed"
)

// InoperableSite is a site that would move no breaker.
type InoperableSite struct {
	Site
	Reason InoperableReason `json:"reason"`
}

// RunTestOrder sends a test order of kilowatts to every site, and reports which have answered. It sheds and restores nothing.
func (c *Client) RunTestOrder(ctx context.Context, kilowatts int64) (TestOrderResult, error) {
	body := fmt.Appendf(nil, `{"setpoint_kw": %d}`, kilowatts)
	return requestJSON[TestOrderResult](ctx, cmp.Or(c.commandClient, c), http.MethodPost, "/v1/order/test", body)
}
