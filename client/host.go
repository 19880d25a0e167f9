package client

// HostProblem is a fault outside the protocol.
type HostProblem struct {
	// Kind is "duplicate_id", "send_failure", "receive_drops", "clock_rate", "leap_second",
	// "cluster_file", "listen_address", "disk_full", "lost_file" or "neighbor_limits".
	Kind string `json:"kind"`
	// Reason gives the cause and the remedy.
	Reason string `json:"reason"`
}

// Host is what a controller observes of its machine and network. The counts are totals since its start.
type Host struct {
	Problems []HostProblem `json:"problems"`
	// UnsentDatagrams were refused by the kernel or dropped by its send queue. Counters.SentDatagrams excludes them.
	UnsentDatagrams uint64 `json:"unsent_datagrams"`
	// UnreadDatagrams did not fit the receive buffer.
	UnreadDatagrams uint64 `json:"unread_datagrams"`
	// DuplicateIDDatagrams came from a second process with a peer's ID, and were dropped.
	DuplicateIDDatagrams uint64 `json:"duplicate_id_datagrams"`
	// ClockRatePPM is how much faster the wall clock runs than the oscillator.
	ClockRatePPM float64 `json:"clock_rate_ppm"`
}

// ByteCounts is protocol traffic, with IP and UDP headers and the link's declared overhead.
type ByteCounts struct {
	Sent     uint64 `json:"sent_bytes"`
	Received uint64 `json:"received_bytes"`
}

// Usage is a controller's traffic by calendar day and month in UTC. It survives restarts.
type Usage struct {
	Today     ByteCounts `json:"today"`
	Yesterday ByteCounts `json:"yesterday"`
	ThisMonth ByteCounts `json:"this_month"`
	LastMonth ByteCounts `json:"last_month"`
	// ProjectedMonthBytes is the expected total of both directions at the end of the month. It is 0 in a process's first minute.
	ProjectedMonthBytes uint64 `json:"projected_month_bytes,omitempty"`
}
