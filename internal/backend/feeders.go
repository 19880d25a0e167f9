package backend

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Feeder is the state of one feeder.
type Feeder struct {
	model.FeederStatus
	Name string
}

// FeederList is the state of a site's feeders at one instant.
type FeederList struct {
	IsSiteInhibited bool
	// Problem is the reason of model.HostProblemInhibits, or empty.
	Problem string
	// Feeders is ascending by point.
	Feeders []Feeder
}

// HasPoint reports whether a feeder has point.
func (l FeederList) HasPoint(point int) bool {
	return slices.ContainsFunc(l.Feeders, func(feeder Feeder) bool { return int(feeder.Point) == point })
}

// ListCommands returns the commands of the feeders at the pointCount points from firstPoint on.
func (l FeederList) ListCommands(firstPoint, pointCount int) (reads []model.FeederCommandRead) {
	for _, feeder := range l.Feeders {
		if offset := int(feeder.Point) - firstPoint; 0 <= offset && offset < pointCount {
			reads = append(reads, model.FeederCommandRead{Point: feeder.Point, Command: feeder.Command})
		}
	}
	return reads
}

// ListFeeders returns the feeders that c gives site. Each has the state of the entry of statuses with its point, if any.
func (c *Configuration) ListFeeders(site model.NodeID, statuses []model.FeederStatus) (feeders []Feeder) {
	table := c.Cluster.Policy.Feeders
	comparePoints := func(status model.FeederStatus, point uint8) int { return cmp.Compare(status.Point, point) }
	for index, end := table.FindSite(site); index < end; index++ {
		feeder := Feeder{Name: c.Content.FeederNames[index]}
		if match, found := slices.BinarySearchFunc(statuses, table[index].Point, comparePoints); found {
			feeder.FeederStatus = statuses[match]
		}
		feeder.Feeder = table[index]
		feeders = append(feeders, feeder)
	}
	return feeders
}

// RemoteSite is the result of the queries for one site. Page has all of its feeders, and is nil without an answer.
type RemoteSite struct {
	ID   model.NodeID
	Page *model.FeederPage
}

// Inhibit sets or clears the inhibit of the whole site, or else of the feeder at Point.
type Inhibit struct {
	IsForSite bool
	Point     uint8
	IsOn      bool
	// ConfirmsLoss is that of model.InhibitChange.
	ConfirmsLoss bool
	// SentAfter precedes the sending of the request, or is zero if the protocol cannot tell. It ends no inhibit that was set since.
	SentAfter time.Time
	// Connection orders the request after the earlier ones on the same connection. It can be nil.
	Connection net.Conn
}

// FeederBackend is the controller's allocation.Site as the servers see it. Its methods are called concurrently.
// An error wraps model.ErrRefused for a point without a feeder. The other errors are those of Backend.
type FeederBackend interface {
	// ListFeeders omits the readings that are stale at the time of the call.
	ListFeeders(ctx context.Context) (FeederList, error)
	// RecordReading stores the values that reading has. The caller has checked them against model.MaxMeasuredKilowatts.
	RecordReading(ctx context.Context, client model.Source, point uint8, reading model.FeederReading) error
	// RecordCommandReads must get each command that a server passes to equipment, because an unread one is withdrawn.
	// client identifies the reader as in RecordReading, and is zero for a publisher.
	RecordCommandReads(client model.Source, reads []model.FeederCommandRead)
	// StartInhibit puts inhibit into force, and does not block. The confirmation is nil once the change is audited and
	// would survive a restart and the loss of the disk. Otherwise it wraps ErrOutcomeUnknown.
	StartInhibit(ctx context.Context, inhibit Inhibit, source model.Source) (Confirmation, error)
}
