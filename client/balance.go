package client

// Balance compares the output that equipment sees with what the sites shed, as of the applied slot.
// Its sums are 0 if the configuration lists no sheddable load. With a feeder table, it has only Feeders and the
// StrandedKilowatts of Fleet.
type Balance struct {
	// UnnamedSiteCount is how many sites had not answered when the output changed, and are not yet named as absent.
	// The other figures still count them as live.
	UnnamedSiteCount int `json:"unnamed_site_count,omitzero"`
	// ShortfallKilowatts is the part of the output that exceeds the total sheddable load.
	ShortfallKilowatts int64 `json:"shortfall_kw"`
	Deviation
	// IsStrandedLoadIncomplete means that StrandedKilowatts is only a lower bound. It is set only in a CommandResult with
	// a feeder table, where StrandedKilowatts omits the breakers that are closing. PossiblyStrandedKilowatts, unless 0, is then
	// the most that can be stranded in addition.
	IsStrandedLoadIncomplete bool `json:"stranded_incomplete,omitzero"`
	// Sites lists, in ascending order, the other sites that the marks of the applied slot count out.
	Sites []AbsentSite `json:"sites"`
	// Feeders is set only in a Status, with a feeder table.
	Feeders *FeederBalance `json:"feeders,omitzero"`
}

// FeederBalance compares the output with the breakers' reports. Its pointers are those of FleetLoad.
// They are nil if no slot of the last 10 s has summed the reports.
type FeederBalance struct {
	ShedKilowatts        *int64 `json:"shed_kw"`
	ShortfallKilowatts   *int64 `json:"shortfall_kw"`
	UnconfirmedKilowatts *int64 `json:"unconfirmed_kw"`
	FeederDetails
}

// FeederDetails qualifies the measured loads.
type FeederDetails struct {
	// UnverifiedKilowatts is the part of the shed load whose breakers have not reported for 30 s, or since a restart of their site.
	UnverifiedKilowatts int64 `json:"unverified_kw,omitzero"`
	// ClosingKilowatts is the part of the stranded load whose command to close is younger than about one breaker timeout.
	ClosingKilowatts int64 `json:"closing_kw,omitzero"`
	// FailedCount is the number of selected feeders whose breakers have not opened in time, or carry their load although they report open.
	FailedCount int `json:"failed_count,omitzero"`
	// InoperableSiteCount is the number of live sites that would move no breaker. A test order names them.
	InoperableSiteCount int `json:"inoperable_site_count,omitzero"`
	// IsRotationBlocked means that unconfirmed breakers keep the rotation from opening another one.
	IsRotationBlocked bool `json:"rotation_blocked,omitzero"`
}

// Deviation is the difference between the shares of absent sites, and those that they had at their last contact.
type Deviation struct {
	// UntakenKilowatts is known not to be shed, because a site in maintenance keeps its share.
	UntakenKilowatts int64 `json:"untaken_kw"`
	// UnconfirmedKilowatts is the further load that is not known to be shed.
	// An absent site sheds it only if it still receives the decisions.
	UnconfirmedKilowatts int64 `json:"unconfirmed_kw"`
	// StrandedKilowatts is the most that was shed at the last contact, and that the output no longer asks for.
	StrandedKilowatts int64 `json:"stranded_kw"`
	LaterDeviation
}

// LaterDeviation bounds the error of the figures for absent sites. Such a site can have taken any output since its
// last contact from a peer that it still reached, and can then have missed the following ones.
type LaterDeviation struct {
	// PossiblyStrandedKilowatts is the load beyond the stranded one that is off if each site has its highest later share.
	PossiblyStrandedKilowatts int64 `json:"possibly_stranded_kw,omitzero"`
	// PossiblyRestoredKilowatts is the load that counts as shed, and is on if each site has its lowest later share.
	PossiblyRestoredKilowatts int64 `json:"possibly_restored_kw,omitzero"`
}

// Add adds the values of other.
func (d *LaterDeviation) Add(other LaterDeviation) {
	d.PossiblyStrandedKilowatts += other.PossiblyStrandedKilowatts
	d.PossiblyRestoredKilowatts += other.PossiblyRestoredKilowatts
}

// AbsentSite is one site of a Balance. Without sheddable loads, its values refer to the whole output instead of a share.
type AbsentSite struct {
	Site
	// LastMinKilowatts and LastMaxKilowatts bound the site's share at its last contact.
	// They are nil if this controller's history does not show that.
	LastMinKilowatts *int64 `json:"last_min_kw"`
	LastMaxKilowatts *int64 `json:"last_max_kw"`
	// HasNoContact is set if the site has had no contact since it was added. Both bounds are then 0.
	HasNoContact bool `json:"no_contact,omitzero"`
	Deviation
}
