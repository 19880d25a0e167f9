package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
)

// FeederCommand is what a controller asks of a breaker.
type FeederCommand string

// Feeder commands.
const (
	FeederCommandOpen FeederCommand = "open"
	// FeederCommandClose ends a FeederCommandOpen. It does not override another reason for a breaker to be open.
	FeederCommandClose FeederCommand = "close"
	// FeederCommandNone leaves the breaker as it is: the feeder is exempt or inhibited, or the controller has just started.
	FeederCommandNone FeederCommand = "none"
)

// FeederState is the state of a feeder at its site.
type FeederState string

// Feeder states. docs/feeders.md describes them.
const (
	FeederClosed      FeederState = "closed"
	FeederSkipped     FeederState = "skipped"
	FeederOpening     FeederState = "opening"
	FeederUnconfirmed FeederState = "unconfirmed"
	FeederOff         FeederState = "off"
	FeederUnverified  FeederState = "unverified"
	FeederClosing     FeederState = "closing"
	FeederStranded    FeederState = "stranded"
)

// BreakerPosition is a breaker's reported state.
type BreakerPosition string

// Breaker positions.
const (
	BreakerOpen   BreakerPosition = "open"
	BreakerClosed BreakerPosition = "closed"
)

// FeederReading is equipment's report on one feeder. It can lack either value.
type FeederReading struct {
	// MeasuredKilowatts is negative for a feeder that exports.
	MeasuredKilowatts *int64          `json:"measured_kw,omitzero"`
	Breaker           BreakerPosition `json:"breaker,omitempty"`
}

// Feeder is one breaker of a site, with the load behind it.
type Feeder struct {
	Name string `json:"name"`
	// Point determines the feeder's Modbus, IEC 104 and DNP3 addresses.
	Point            int   `json:"point"`
	NominalKilowatts int64 `json:"nominal_kw"`
	// Priority is nil for an exempt feeder. 1 is shed first.
	Priority    *int          `json:"priority"`
	State       FeederState   `json:"state"`
	Command     FeederCommand `json:"command"`
	IsInhibited bool          `json:"inhibited"`
	// FeederReading omits stale values.
	FeederReading
}

// FeederList is the reply of GET /v1/feeders.
type FeederList struct {
	// IsInhibited is the inhibit of the whole site.
	IsInhibited bool `json:"inhibited"`
	// Problem says why the site withholds commands that no operator has inhibited, and names the remedy.
	Problem string `json:"problem,omitempty"`
	// Feeders is ascending by point.
	Feeders []Feeder `json:"feeders"`
}

// DisplayHeader, with any value, marks a GET /v1/feeders whose client operates no breaker, so it delivers no command.
// It is no query parameter, because earlier releases refuse unknown ones.
const DisplayHeader = "Gridpact-Display"

// ViewFeeders is ListFeeders for a display.
func (c *Client) ViewFeeders(ctx context.Context) (FeederList, error) {
	header := http.Header{DisplayHeader: {"true"}}
	return requestJSONWithHeader[FeederList](ctx, c, http.MethodGet, "/v1/feeders", nil, header)
}

// ListFeeders returns the feeders of the controller's own site to a gateway. Their commands then count as delivered.
func (c *Client) ListFeeders(ctx context.Context) (FeederList, error) {
	return requestJSON[FeederList](ctx, c, http.MethodGet, "/v1/feeders", nil)
}

// SendFeederReading reports the values that reading has. Each is stale 30 s later.
func (c *Client) SendFeederReading(ctx context.Context, feederName string, reading FeederReading) error {
	body, err := json.Marshal(reading)
	if err == nil {
		_, err = requestJSON[struct{}](ctx, c, http.MethodPut, "/v1/feeders/"+url.PathEscape(feederName), body)
	}
	return err
}

// SetFeederInhibit withdraws all commands from a feeder, or permits them again. An inhibit moves no breaker.
func (c *Client) SetFeederInhibit(ctx context.Context, feederName string, isInhibited bool) error {
	return c.setInhibit(ctx, "/v1/feeders/"+url.PathEscape(feederName)+"/inhibit", isInhibited)
}

// SetSiteInhibit acts like SetFeederInhibit on all feeders of the site, and leaves their own inhibits as they are.
func (c *Client) SetSiteInhibit(ctx context.Context, isInhibited bool) error {
	return c.setInhibit(ctx, "/v1/inhibit", isInhibited)
}

// ConfirmLostInhibits states that the inhibits that the site can have lost are set again, or not needed.
// It ends no other.
func (c *Client) ConfirmLostInhibits(ctx context.Context) error {
	return c.setInhibit(ctx, "/v1/inhibit/lost", false)
}

func (c *Client) setInhibit(ctx context.Context, path string, isInhibited bool) error {
	method := http.MethodDelete
	if isInhibited {
		method = http.MethodPut
	}
	_, err := sendCommand[struct{}](ctx, c, method, path, nil, http.Header{})
	return err
}
