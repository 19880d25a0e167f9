package backend

import (
	"context"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Feeder is the state of one feeder of the controller's own site.
type Feeder struct {
	model.FeederStatus
	Name string
}

// FeederList is the state of a site's feeders at one instant.
type FeederList struct {
	IsSiteInhibited bool
	// Feeders is ascending by point.
	Feeders []Feeder
}

// HasPoint reports whether a feeder has point.
func (l FeederList) HasPoint(point int) bool {
	return slices.ContainsFunc(l.Feeders, func(feeder Feeder) bool { return int(feeder.Point) == point })
}

// Inhibit sets or clears the inhibit of the whole site, or else of the feeder at Point.
type Inhibit struct {
	IsForSite bool
	Point     uint8
	IsOn      bool
}

// FeederBackend is the controller's allocation.Site as the servers see it. Its methods are called concurrently.
// An error wraps model.ErrRefused for a point without a feeder. The other errors are those of Backend.
type FeederBackend interface {
	// ListFeeders omits the readings that are stale at the time of the call.
	ListFeeders(ctx context.Context) (FeederList, error)
	// RecordReading stores the values that reading has. The caller has checked them against model.MaxMeasuredKilowatts.
	RecordReading(ctx context.Context, point uint8, reading model.FeederReading) error
	// SetInhibit returns nil once inhibit is audited and would survive a restart. Otherwise it is like SetMaintenance.
	SetInhibit(ctx context.Context, inhibit Inhibit, source model.Source) error
}
