/*
 * What an acceptor without a trusted vote log concludes from the others' disks, as in consensus.DiskTally.
 * The model follows one output, which is applied once a majority has stored it. Any number of disks can be
 * erased, or replaced by a recognized copy from before the output. A read reaches any subset of the acceptors,
 * and is one step: chain.pml covers votes during a read, and old disks that are not recognized.
 *
 * Properties, once the output is applied:
 * 1. No read shows a first start.
 * 2. A read that lets an acceptor catch up returns the output, unless no disk has it any more.
 *
 * Parameters: ACCEPTORS, MAX_FAULTS. Each BROKEN_ macro removes one rule.
 */
#include "bits.h"
#include "goals.h"

#define FIRST_START 1
#define CATCH_UP_FROM_COPIES 2

#define MAJORITY (ACCEPTORS / 2 + 1)

/* Masks of acceptors. An acceptor in neither has_log nor has_copy has an empty disk. */
byte has_token = BIT(ACCEPTORS) - 1, has_log, has_copy, has_output;
bool is_applied;

/* Temporaries. They are 0 between steps. */
byte acceptor, repliers, mask, index, count, log_count;

inline count_bits(result) {
	result = 0;
	for (index : 0 .. ACCEPTORS - 1) {
		result = result + HAS(mask, index)
	}
}

inline create_log() {
#ifndef BROKEN_TOKEN_KEPT
	CLEAR_BIT(has_token, acceptor);
#endif
	SET_BIT(has_log, acceptor);
	CLEAR_BIT(has_copy, acceptor)
}

#ifdef BROKEN_ALL_EMPTY_IS_FIRST_START
#define HAS_EVIDENCE (count >= ACCEPTORS - MAX_FAULTS || repliers == BIT(ACCEPTORS) - 1)
#else
#define HAS_EVIDENCE (count >= ACCEPTORS - MAX_FAULTS)
#endif

#ifdef BROKEN_COPIED_DISK_COUNTS
#define COUNTED_LOGS (has_log | has_copy)
#else
#define COUNTED_LOGS (repliers == BIT(ACCEPTORS) - 1 -> has_log | has_copy : has_log)
#endif

inline read_disks() {
	mask = repliers & (has_token | has_log);
	count_bits(count);
	mask = repliers & COUNTED_LOGS;
	count_bits(log_count);
	if
	:: (repliers & has_output) == 0 && HAS_EVIDENCE ->
		assert(!is_applied);
		CHECK_GOAL(FIRST_START, has_log == 0);
		create_log()
	:: else ->
		if
		:: log_count >= MAJORITY ->
			assert(!is_applied || has_output == 0 || (repliers & has_output) != 0);
			CHECK_GOAL(CATCH_UP_FROM_COPIES, is_applied && has_log == 0 && has_output != 0);
			has_output = has_output | ((repliers & has_output) != 0 -> BIT(acceptor) : 0);
			/* Every disk with the output is gone, so the run continues as one without it. */
			is_applied = is_applied && has_output != 0;
			create_log()
		:: else
		fi
	fi
}

active proctype cluster() {
	do
	:: atomic {
		select(acceptor : 0 .. ACCEPTORS - 1);
		if
		:: HAS(has_log, acceptor) ->
			SET_BIT(has_output, acceptor);
			mask = has_output & has_log;
			count_bits(count);
			is_applied = is_applied || count >= MAJORITY
		:: !HAS(has_log, acceptor) ->
			select(repliers : 1 .. BIT(ACCEPTORS) - 1);
			read_disks()
		:: HAS(has_log, acceptor) ->
			CLEAR_BIT(has_log, acceptor);
			if
			:: CLEAR_BIT(has_output, acceptor) /* erased */
			:: CLEAR_BIT(has_output, acceptor); SET_BIT(has_copy, acceptor) /* restored from a backup */
			:: SET_BIT(has_copy, acceptor) /* moved */
			fi
		fi;
		acceptor = 0; repliers = 0; mask = 0; index = 0; count = 0; log_count = 0
	}
	od
}
