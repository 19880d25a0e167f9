package model

// defaultExcludedPercent is the share of the members that may be missing by default, if that exceeds twice max_faults.
const defaultExcludedPercent = 6

// MassLossCommand sets max_excluded to GetLargestMinority.
const MassLossCommand = "gridpact config mass-loss continue"

// GetLargestMinority returns the highest number of controllers that is less than half of memberCount.
func GetLargestMinority(memberCount int) int { return (memberCount - 1) / 2 }

// GetDefaultMaxExcluded returns the limit beyond which a cluster holds its outputs, unless its operator chooses to continue.
// A missing site can be cut off and keep its old output, so acting without many of them splits the grid.
func GetDefaultMaxExcluded(memberCount, maxFaults int) int {
	return min(max(2*maxFaults, memberCount*defaultExcludedPercent/100), GetLargestMinority(memberCount))
}
