package model

// AbsentSite is a site that the marks of the applied slot count out. Its equipment keeps its last value.
type AbsentSite struct {
	ID NodeID
	// IsKnown is false if the site's last contact can be in a slot that the history lacks.
	// MaxKilowatts then refers to the last contact that the history has, if any, and the other values are 0.
	IsKnown bool
	// HasNoContact is set if no mark has included the site since it was added. Both bounds are then 0.
	HasNoContact bool
	// MinKilowatts and MaxKilowatts bound the value that the site's equipment followed at its last contact:
	// its share, or the output if the configuration lists no sheddable load.
	MinKilowatts, MaxKilowatts uint32
	// LaterFallKilowatts and LaterRiseKilowatts are how far the site's value was below MinKilowatts and above MaxKilowatts
	// in any later slot. A running site can have adopted that output from a peer, although no mark has included it.
	LaterFallKilowatts, LaterRiseKilowatts uint32
}

// AddLaterRange widens LaterFallKilowatts and LaterRiseKilowatts of a known site to include the given values.
func (s *AbsentSite) AddLaterRange(minKilowatts, maxKilowatts uint32) {
	if s.IsKnown {
		s.LaterFallKilowatts = max(s.LaterFallKilowatts, s.MinKilowatts-min(minKilowatts, s.MinKilowatts))
		s.LaterRiseKilowatts = max(s.LaterRiseKilowatts, max(maxKilowatts, s.MaxKilowatts)-s.MaxKilowatts)
	}
}
