package main

import "time"

// Check is one promise.
type Check struct {
	Name string
	// LagLimit is the host lag above which a failure is inconclusive.
	LagLimit time.Duration
}

var (
	recordCompleteCheck   = Check{"record-complete", never}
	agreementCheck        = Check{"agreement", never}
	validityCheck         = Check{"validity", never}
	proposalReplyCheck    = Check{"proposal-reply", never}
	keptDiskCheck         = Check{"kept-disk", never}
	durabilityCheck       = Check{"durability", never}
	markIncludedCheck     = Check{"mark-included", never}
	markLiveCheck         = Check{"mark-live", never}
	maxExcludedCheck      = Check{"max-excluded", never}
	leaseCheck            = Check{"lease", never}
	validOutputCheck      = Check{"valid-output", never}
	outputDepthCheck      = Check{"output-depth", never}
	countsEqualCheck      = Check{"counts-equal", never}
	countsKernelCheck     = Check{"counts-kernel", never}
	countsFlagCheck       = Check{"counts-flag", never}
	countsRoundsCheck     = Check{"counts-rounds", never}
	budgetCheck           = Check{"budget", never}
	statusFieldsCheck     = Check{"status-fields", never}
	statusEventsCheck     = Check{"status-events", never}
	slotFieldsCheck       = Check{"slot-fields", never}
	eventOrderCheck       = Check{"event-order", never}
	eventResumeCheck      = Check{"event-resume", never}
	badRequestCheck       = Check{"bad-request", never}
	noQuorumCheck         = Check{"no-quorum", never}
	quorumDecidesCheck    = Check{"quorum-decides", recoveryLagLimit}
	outputOnTimeCheck     = Check{"output-on-time", roundLagLimit}
	countsPresentCheck    = Check{"counts-present", roundLagLimit}
	countsLinearCheck     = Check{"counts-linear", roundLagLimit}
	roundsCheck           = Check{"rounds", roundLagLimit}
	deadlineCheck         = Check{"deadline", roundLagLimit}
	highestCheck          = Check{"highest", roundLagLimit}
	stragglersCheck       = Check{"stragglers", recoveryLagLimit}
	healthyIncludedCheck  = Check{"healthy-included", roundLagLimit}
	restartTimeCheck      = Check{"restart-time", recoveryLagLimit}
	repairTimeCheck       = Check{"repair-time", recoveryLagLimit}
	slowdownEndCheck      = Check{"slowdown-end", alarmLagLimit}
	outputAgreementCheck  = Check{"output-agreement", never}
	validEqualCheck       = Check{"valid-equal", never}
	holdCheck             = Check{"hold", never}
	releaseCheck          = Check{"release", never}
	outputKeptCheck       = Check{"output-kept", never}
	disarmedCheck         = Check{"disarmed", never}
	undeliverableCheck    = Check{"undeliverable", never}
	mistakeCheck          = Check{"mistake-refused", never}
	countsUncountedCheck  = Check{"counts-uncounted", never}
	holdEndCheck          = Check{"hold-end", alarmLagLimit}
	catchUpCheck          = Check{"output-catch-up", alarmLagLimit}
	validInTimeCheck      = Check{"valid-in-time", alarmLagLimit}
	commandReplyCheck     = Check{"command-reply", alarmLagLimit}
	proposalAcceptedCheck = Check{"proposal-accepted", roundLagLimit}
	armedCurrentCheck     = Check{"armed-current", never}
	lowerBoundCheck       = Check{"lower-bound", never}
	upperBoundCheck       = Check{"upper-bound", never}
	shedTimeCheck         = Check{"shed-time", alarmLagLimit}
	historyFilledCheck    = Check{"history-filled", never}
	changeReplyCheck      = Check{"change-reply", never}
	changeTimeCheck       = Check{"change-time", alarmLagLimit}
	epochOriginCheck      = Check{"epoch-origin", never}
	epochAgreementCheck   = Check{"epoch-agreement", never}
	outOfServiceCheck     = Check{"out-of-service", never}
	operationCheck        = Check{"operation-status", alarmLagLimit}
	releaseAbsentCheck    = Check{"release-absent", never}
	revokedKeyCheck       = Check{"revoked-key", never}
	strideSlotsCheck      = Check{"stride-slots", never}
	strideProposalCheck   = Check{"stride-proposal", recoveryLagLimit}
	strideCountsCheck     = Check{"stride-counts", recoveryLagLimit}
	strideEndCheck        = Check{"stride-end", alarmLagLimit}

	allChecks = []Check{
		recordCompleteCheck, agreementCheck, validityCheck, proposalReplyCheck, keptDiskCheck, durabilityCheck,
		markIncludedCheck, markLiveCheck, maxExcludedCheck, leaseCheck, validOutputCheck, outputDepthCheck,
		outputAgreementCheck, validEqualCheck, holdCheck, releaseCheck, outputKeptCheck, disarmedCheck, undeliverableCheck, mistakeCheck,
		statusFieldsCheck, statusEventsCheck, slotFieldsCheck, eventOrderCheck, eventResumeCheck, badRequestCheck,
		countsEqualCheck, countsKernelCheck, countsFlagCheck, countsUncountedCheck, countsRoundsCheck, budgetCheck, noQuorumCheck,
		countsPresentCheck, countsLinearCheck, roundsCheck, deadlineCheck, quorumDecidesCheck, outputOnTimeCheck,
		highestCheck, stragglersCheck, healthyIncludedCheck, restartTimeCheck, repairTimeCheck, slowdownEndCheck, historyFilledCheck,
		armedCurrentCheck, lowerBoundCheck, upperBoundCheck, shedTimeCheck, holdEndCheck, catchUpCheck, validInTimeCheck, commandReplyCheck, proposalAcceptedCheck,
		changeReplyCheck, changeTimeCheck, epochOriginCheck, epochAgreementCheck, outOfServiceCheck, operationCheck,
		releaseAbsentCheck, revokedKeyCheck, strideSlotsCheck, strideProposalCheck, strideCountsCheck, strideEndCheck,
	}
)

// Host lag can explain the failure of a check that depends on a round's timeouts, or on a limit of seconds.
const (
	roundLagLimit    = 10 * time.Millisecond
	recoveryLagLimit = 100 * time.Millisecond
	// alarmLagLimit is for states that have lasted for all of 2 s, which no single late slot explains.
	alarmLagLimit = 500 * time.Millisecond
)
