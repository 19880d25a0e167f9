package model

// MaxFeedersPerPage keeps a FeederPage below half a datagram.
const MaxFeedersPerPage = 64

// FeederQuery requests the loads of Site, and the states of its feeders from FirstPoint on.
type FeederQuery struct {
	ID         uint32
	Site       NodeID
	FirstPoint uint8
}

// FeederPage answers the FeederQuery with QueryID. The loads have the meanings of FeederTotals.
type FeederPage struct {
	QueryID uint32
	// Epoch is that of the sender's feeder table.
	Epoch uint32
	// IsFromRow is set if the site is absent. Such a page has only its share of the shed and stranded loads of its row.
	IsFromRow                                            bool
	ShedKilowatts, StrandedKilowatts, AvailableKilowatts int64
	IsSiteInhibited                                      bool
	// Feeders is ascending by point. Of each embedded Feeder, only Point is transmitted.
	Feeders []FeederStatus
	// NextPoint is the FirstPoint of the next page, or 0 after the last one.
	NextPoint uint8
}
