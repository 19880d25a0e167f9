// Package timeconst holds the timing constants of the schedule, each with its derivation.
// The times within a slot follow from these and from the links; see overlay.Timing.
package timeconst

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Allowances for what the links do not describe.
const (
	// HandlingAllowance is the time from a datagram's arrival to the first send that it causes.
	HandlingAllowance = 500 * time.Microsecond
	// HostAllowance covers 1 ms of timer lateness at a scheduled instant, and an fsync of 1 ms.
	HostAllowance = 2 * time.Millisecond
	// SkewAllowance is the clock offset between two controllers that costs no round: 2 ms from the true time each.
	SkewAllowance = 4 * time.Millisecond
	// MinHop keeps the timeouts of a very fast link above the jitter of the hosts and their clocks.
	MinHop = HostAllowance + SkewAllowance
	// SlowSyncAllowance is the time until a majority of slow disks has synced. Their threshold is 20 ms, and SD cards take about 30.
	SlowSyncAllowance = 35 * time.Millisecond
	// QueuedDatagrams can be ahead of a round's datagram without any fault: an offer, a decision, an acknowledgement and a verdict.
	QueuedDatagrams = 4
	// MaxHostDelay bounds the scheduling delay that a head presumes: 15 ms at a leaf and at its relay, as measured with 100 controllers per host.
	MaxHostDelay = 30 * time.Millisecond
	// HostDelayPerSender is how long a head waits after an offer, for each sender so far.
	// MaxDelayedSenders bounds that at 6 ms, a shared host's usual delay.
	HostDelayPerSender, MaxDelayedSenders = 120 * time.Microsecond, 50
)

// Time that a slot may spend to save datagrams or timers. The reference link decides about 50 ms before the deadline.
const (
	// DecisionGoal is the latency below which a slot that changes the output spends no datagrams to be faster.
	// The rest of model.DecisionDeadline is reserved for a slot in which every site offers, and for slow hosts.
	DecisionGoal = 85 * time.Millisecond
	// MinLeaseEnd is the least offset into the next slot until which a lease lasts. It is that of 1,000 sites on the reference link.
	// A small cluster could act sooner, but the stalls of its hosts are no shorter, and would fence it.
	MinLeaseEnd = 136 * time.Millisecond
	// DatagramPrice is the latency that a layout must save to justify one more datagram per controller and slot.
	DatagramPrice = 5 * time.Millisecond
	// MeteredPenalty is the delay that a metered link counts as having in addition when roles are assigned.
	// An unmetered link that is slower by more would make every slot miss model.DecisionDeadline.
	MeteredPenalty = 40 * time.Millisecond
	// MaxLeadFreeCollect is how long the collection may take to spare slow leaves a cut-off of their own.
	MaxLeadFreeCollect = 38 * time.Millisecond
	// MaxLeadSlots is how many slots before its own an offer can leave. It covers the longest link that a roster can state.
	MaxLeadSlots = 3
	// MaxCutOffLead keeps the cut-off of a slow leaf within those slots.
	MaxCutOffLead = MaxLeadSlots*model.SlotDuration - model.SlotDuration/10
	// RelayPenalty is what a new relay must gain over a further child of an existing one. Each relay costs a copy and a role.
	RelayPenalty = time.Millisecond
	// MaxBackupDelay is how much later a slot may be decided so that backup offers queue behind the first offers.
	MaxBackupDelay = 2 * time.Millisecond
	// MaxPairingDelay is how much later a slot may be decided because votes in pairs halve the reports.
	MaxPairingDelay = 3 * time.Millisecond
	// MaxTotalsDelay is how much unusually long totals may lengthen the broadcast of a verdict.
	MaxTotalsDelay = 20 * time.Millisecond
	// PollBatchTime is the least time between two batches of a parent's polls. It is short enough for the answer to meet the parent's AckTimeout.
	PollBatchTime = 2500 * time.Microsecond
	// ExpiryBatchTime is how far apart the timeouts can be that expire together. A few late polls must not delay the report of a mass failure.
	ExpiryBatchTime = model.SlotDuration / 4
)

// Stalls and the backoff.
const (
	// ReactionSlots is how long the roster takes to reflect a crash or a slower link: it is observed, acknowledged, drafted and decided, in one
	// slot each. So a datagram is evidence about a link for that long, and only lateness or an absence that lasts longer calls for another response.
	ReactionSlots = 4
	// ReturningSlots is how long a controller has been without marks when it counts as returning:
	// the two slots that a tolerated pause can touch, and the one after them that fetches their decisions.
	ReturningSlots = 3
	// StaleSlots, with the action delay, is the age of the newest decision from which the cluster counts as stalled, which no tolerated pause
	// reaches. It is also the period of the slots that end a backlog, before that becomes a stall.
	StaleSlots = ReturningSlots + 1
	// MaxFastRound is the longest time for which two rounds in one slot can each occupy a link, after the collection. Longer ones delay the next slot.
	MaxFastRound = model.SlotDuration * 2 / 5
	// MaxBackoffLevel stretches a timeout of the reference link as far as a link with a sixteenth of its rate, 64 kbit/s, needs.
	MaxBackoffLevel = 4
	// MaxRetryDelay bounds how far the backoff stretches the wait for an answer. None arrives later, because receivers drop datagrams of that age.
	MaxRetryDelay = 2 * time.Second
	// MinAddedDelay is the least that congestion adds to the action delay. One slot is added for other reasons too.
	MinAddedDelay = 2
	// MaxRoundStretch covers the four hops of a gathered ballot on the longest link that a roster can state.
	MaxRoundStretch = 2 * model.SlotDuration
)

// Link discovery and the roster.
const (
	// MinTotalLateness is by how much the round trips of a run must be late in all before they count as a slower link. One round trip
	// on a cellular link reaches it. A busy host's 2 ms reach it only if ten round trips in a row have them.
	MinTotalLateness = 10 * HostAllowance
	// MinRecoveredRoundTrips in a row within the declared delay end a slowdown. A leaf has as many in two slots.
	// A link that delays half of its datagrams passes once in 256 attempts.
	MinRecoveredRoundTrips = 4
	// MaxQueueDelay is the most undeclared delay that a controller reports if a queue can be its cause.
	MaxQueueDelay = 137 * time.Millisecond
	// MaxJitterMargin bounds what a recorded delay adds to the measured one.
	MaxJitterMargin = 25 * time.Millisecond
	// ConditionPeriod is the period in slots of the drafts that adopt all requests. It is even, because odd slots can lack a round. A controller with
	// a recorded low rate requests one burst per period, which adds a tenth to a leaf's traffic.
	ConditionPeriod = 16
	// MaxConditionChanges within two such periods allow for their two regular drafts, and for the ReactionSlots and two more in which one event is reported.
	MaxConditionChanges = 2 + ReactionSlots + 2
	// A controller that is unlisted FlapCount times within FlapWindowSlots flaps: each unlisting and each listing takes ReactionSlots.
	FlapCount, FlapWindowSlots = 5, 2 * ConditionPeriod
	// DampingSlots is how long it then stays unlisted: the 20 s that the problem report names.
	DampingSlots = 80
	// AbsenceRequestSlots is how long a request for a planned absence can take, beyond the action delays: slots without acknowledgements, and a lost request.
	AbsenceRequestSlots = 6
	// RotationLeadSlots is the span before a rotation over which controllers build the next tree, so that those of one host do not build it at once.
	RotationLeadSlots = 32
	// MaxTreeBuildsPerSlot lengthens that span in a large cluster, whose trees also take longer.
	MaxTreeBuildsPerSlot = 40
)

// Clock checks.
const (
	// ClockTolerance is the offset from the committee's time that never fences a controller on its scheduled link.
	ClockTolerance = 12 * time.Millisecond
	// MaxCommandDeferral is the longest wait of a release or an order for cut-offs: three quarters of its lifetime.
	MaxCommandDeferral = model.CommandLifetimeSlots * model.SlotDuration * 3 / 4
	// MaxClockBound limits the clock bound of any link, so that this wait covers two clocks and an early cut-off.
	MaxClockBound = (MaxCommandDeferral - MaxCutOffLead) / 2
	// MaxTimestampCorrection limits how far timestamps widen the lease frame, and so what a peer's wrong clock or a queue can cost.
	MaxTimestampCorrection = 40 * time.Millisecond
	// ProbeTimeout is the longest round trip of a probe, including the time for which it is held.
	ProbeTimeout = 3 * time.Second
	// DiskWaitValidity is for how long one observation holds that the committee waits for disks. It outlasts two reads, which are ProbeTimeout apart.
	DiskWaitValidity = 4 * ProbeTimeout
	// MaxProbeDelay bounds the backoff of probes that get no answer, so that service resumes within 2 s of the end of an outage.
	MaxProbeDelay = 2 * model.SlotDuration
	// MinClockCheckPeriod and MaxClockCheckPeriod bound the period in slots of the probes that a suspicion
	// causes: implausible timestamps, failed tags or a stall. An acceptor's periods are shorter by the factor MinClockCheckPeriod.
	MinClockCheckPeriod, MaxClockCheckPeriod model.Slot = 4, 32
)

// Catch-up and recovery.
const (
	// FetchAttemptsPerStep is the number of failures after which a gap is fetched one slot less often, up to a period of MaxFetchPeriod slots.
	FetchAttemptsPerStep, MaxFetchPeriod = 16, 64
	// RecoveryDeferralSlots is how long an acceptor that saw an attempt starts none of its own. A leader repeats its requests in every slot, and each request renews it.
	RecoveryDeferralSlots = 6
	// RecoveryTimeoutSlots is how long an attempt lasts without a reply: a request and a reply of the greatest age.
	RecoveryTimeoutSlots = model.Slot(2 * MaxRetryDelay / model.SlotDuration)
	// RequestBurstDatagrams is how many background requests leave at once. A longer queue would delay a vote by more than QueuedDatagrams.
	RequestBurstDatagrams = QueuedDatagrams + 1
)
