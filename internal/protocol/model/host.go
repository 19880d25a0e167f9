package model

// HostProblemKind classifies a HostProblem. It is a metric label.
type HostProblemKind string

// Kinds of host problems.
const (
	HostProblemDuplicateID    HostProblemKind = "duplicate_id"
	HostProblemSendFailure    HostProblemKind = "send_failure"
	HostProblemReceiveDrops   HostProblemKind = "receive_drops"
	HostProblemClockRate      HostProblemKind = "clock_rate"
	HostProblemLeapSecond     HostProblemKind = "leap_second"
	HostProblemNeighborLimits HostProblemKind = "neighbor_limits"
	HostProblemClusterFile    HostProblemKind = "cluster_file"
	HostProblemListenAddress  HostProblemKind = "listen_address"
	HostProblemDiskFull       HostProblemKind = "disk_full"
	HostProblemLostFile       HostProblemKind = "lost_file"
	HostProblemSiteKey        HostProblemKind = "site_key"
	HostProblemKeyReload      HostProblemKind = "key_reload"
	HostProblemInhibits       HostProblemKind = "inhibits"
)

// ListHostProblemKinds returns every kind.
func ListHostProblemKinds() []HostProblemKind {
	return []HostProblemKind{
		HostProblemDuplicateID, HostProblemSendFailure, HostProblemReceiveDrops, HostProblemClockRate, HostProblemLeapSecond, HostProblemNeighborLimits,
		HostProblemClusterFile, HostProblemListenAddress, HostProblemDiskFull, HostProblemLostFile, HostProblemSiteKey,
		HostProblemKeyReload, HostProblemInhibits,
	}
}

// MaxClockRatePPM is the assumed limit of the rate difference between a controller's oscillator and the committee's clocks.
const MaxClockRatePPM = 100

// HostProblem is a fault that the driver observes outside the protocol. Reason gives the cause and the remedy.
type HostProblem struct {
	Kind   HostProblemKind
	Reason string
}

// ByteCounts is the traffic of a controller's link, with all headers and the link's declared overhead.
type ByteCounts struct {
	Sent, Received uint64
}

// Usage is the traffic by calendar day and month in UTC.
type Usage struct {
	Today, Yesterday, ThisMonth, LastMonth ByteCounts
	// ProjectedMonthBytes is the expected total of both directions at the end of the month, or 0 if that is unknown.
	ProjectedMonthBytes uint64
}

// HostStatus is the part of Status that the driver sets. Its counts are totals since the start.
type HostStatus struct {
	Problems []HostProblem
	// UnsentDatagrams were refused by the kernel, or dropped by its send queue. Counters.SentDatagrams excludes them.
	UnsentDatagrams uint64
	// UnreadDatagrams were dropped by the kernel because the receive buffer was full.
	UnreadDatagrams uint64
	// DuplicateIDDatagrams came from a second process with a peer's ID, and were dropped.
	DuplicateIDDatagrams uint64
	// ClockRatePPM is how much faster the wall clock runs than the oscillator.
	ClockRatePPM float64
	Usage        Usage
}
