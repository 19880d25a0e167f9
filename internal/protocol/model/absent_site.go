package model

// AbsentSite is a site that the marks of the applied slot count out. Its equipment keeps its last value.
type AbsentSite struct {
	ID NodeID
	// IsKnown is false if the history does not show the site's last contact. The bounds are then 0.
	IsKnown bool
	// MinKilowatts and MaxKilowatts bound the value that the site's equipment followed at its last contact:
	// its share, or the output if the configuration lists no sheddable load.
	MinKilowatts, MaxKilowatts uint32
}
