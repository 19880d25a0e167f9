/*
 * Inheritance of the output state across slots, which are independent consensus instances.
 * Property: if a slot has an output at any controller, its decided value is an ancestor of
 * every state that is ever proposed for a later slot.
 *
 * Ballot 0 is prepared: it needs the previous slot's decision, and takes that as its base.
 * The next GATHERED_BALLOTS take the newest earlier vote or decision that a quorum of promises
 * reports. In RECOVERED_SLOTS, a last ballot is background recovery, which proposes no new state.
 * A ballot has one value and a slot one decision, which consensus.pml establishes.
 *
 * A promise can also pass on the proposal of any earlier ballot of its slot, even one without a vote.
 * Unless a vote is reported, a plain quorum then suffices to propose that again.
 *
 * Only a promise for a later slot makes a vote late here. The engine flags more votes, which
 * only removes outputs. A promise whose reply is lost does the same, so it has no step.
 *
 * With ADOPTION, every state inherits its base's setpoint. A gathered ballot then proposes a state only
 * if its base is decided or reported by a quorum, acceptors can copy votes, and recovery waits for a later
 * output. Second property: the slot of an output's ancestor decides that value, or one from a later ballot.
 * WITHOUT_LATER_BALLOTS drops that exception, and fails: it needs the adoption ballots of adoption.pml, and so a recovery quorum.
 *
 * Parameters: ACCEPTORS, MAX_FAULTS, SLOTS, GATHERED_BALLOTS, RECOVERED_SLOTS (a mask). LOST_DISKS are old ones, which
 * nobody notices, and EMPTY_DISKS those whose acceptors catch up. Neither is combined with RECOVERED_SLOTS.
 * With CONFIRMATION, a restarted acceptor can become informed by a read. It is not combined with EMPTY_DISKS.
 * Each BROKEN_ macro removes one rule.
 */
#ifndef EMPTY_DISKS
#define EMPTY_DISKS 0
#endif

#if RECOVERED_SLOTS
#define BALLOTS (GATHERED_BALLOTS + 2)
#else
#define BALLOTS (GATHERED_BALLOTS + 1)
#endif
#define IS_RECOVERY (ballot > GATHERED_BALLOTS)

/* A round is a (slot, ballot) pair, ordered by slot, then ballot. A slot's decision follows its ballots. Round 0 is "none". */
#define ROUND(slot, ballot) (1 + (slot) * (BALLOTS + 1) + (ballot))
#define DECISION(slot) ROUND(slot, BALLOTS)
#define ROUNDS ROUND(SLOTS, 0)
#define SLOT_OF(round) (((round) - 1) / (BALLOTS + 1))

/* A value is named by the round that computed its state. 0 is "none", and the base of the first state. */
#define STATELESS 255
#define HAS_STATE(round) (value_of[round] != 0 && value_of[round] != STATELESS)

/* Fields of an acceptor. */
#define FIRST_TIMELY_SLOT 0 /* votes for earlier slots are late */
#define FIRST_USABLE_SLOT 1 /* the restart floor */
#define DISK 2              /* one of the five constants below */
#define HAS_ANSWERED 3      /* the state read in progress */
#define PROMISED(slot) (4 + 2 * (slot))
#define VOTED_ROUND(slot) (5 + 2 * (slot))
#define FIELDS (4 + 2 * SLOTS)

#define HAS_LOG 0
#define EMPTY 1
#define READING 2
#define CONFIRMING 3
#define CONFIRMED 4
#define HAS_VOTE_LOG (FIELD(acceptor, DISK) != EMPTY && FIELD(acceptor, DISK) != READING)

#include "committee.h"

byte value_of[ROUNDS];
int ancestors[ROUNDS]; /* by value: mask of values */
byte promise_count[ROUNDS], uninformed_count[ROUNDS], highest_vote[ROUNDS], newest_earlier[ROUNDS]; /* 0 once the round has a value */
byte vote_count[ROUNDS], timely_vote_count[ROUNDS];
byte slots_with_output; /* mask */
byte holder_count[ROUNDS]; /* promises that report newest_earlier */
byte lost_disk_count, empty_disk_count;
/* One state read runs at a time. These are 0 between reads. */
bool is_reading;
byte read_floor, read_newest, read_answer_count, read_log_count, read_unconfirmed_count;

/* Step arguments and temporaries. They are 0 between steps. */
byte acceptor, slot, ballot, round, report, passed_round;
hidden byte slot_index, other;

#ifdef BROKEN_UNFLAGGED_LATE_VOTES
#define IS_TIMELY true
#else
#define IS_TIMELY (slot >= FIELD(acceptor, FIRST_TIMELY_SLOT))
#endif

#ifdef BROKEN_ONE_TIMELY_VOTE
#define TIMELY_QUORUM 1
#else
#define TIMELY_QUORUM QUORUM
#endif

#ifdef BROKEN_BASE_IGNORES_BALLOT
#define IS_NEWER(left, right) ((left) != 0 && ((right) == 0 || SLOT_OF(left) > SLOT_OF(right)))
#else
#define IS_NEWER(left, right) ((left) > (right))
#endif

#ifdef BROKEN_STATELESS_VOTE_HIDES_EARLIER
#define IS_REPORTABLE(round) ((round) != 0)
#else
#define IS_REPORTABLE(round) HAS_STATE(round)
#endif

/* A promise is uninformed if what it reports is older than the acceptor's floor. */
#ifdef BROKEN_UNINFORMED_PROMISE_COUNTS
#define IS_UNINFORMED false
#else
#define IS_UNINFORMED (FIELD(acceptor, DISK) != CONFIRMED && FIELD(acceptor, FIRST_USABLE_SLOT) > 0 && report < ROUND(FIELD(acceptor, FIRST_USABLE_SLOT) - 1, 0))
#endif

#if defined(ADOPTION) && !defined(BROKEN_MINORITY_VOTE_INHERITED)
#define IS_BASE_SAFE (newest_earlier[round] == 0 || newest_earlier[round] == DECISION(SLOT_OF(newest_earlier[round])) || holder_count[round] >= QUORUM)
#else
#define IS_BASE_SAFE true
#endif

#if defined(ADOPTION) && !defined(BROKEN_EARLY_RECOVERY)
#define MAY_RECOVER (HAS(RECOVERED_SLOTS, slot) && (slots_with_output >> (slot + 1)) != 0)
#else
#define MAY_RECOVER HAS(RECOVERED_SLOTS, slot)
#endif

#ifdef BROKEN_PROMISES_RAISED_BY_SLACK_ONLY
#define MAX_RAISE SLACK
#else
#define MAX_RAISE OLD_DISK_LIMIT
#endif

#if defined(BROKEN_EMPTY_DISK_ANSWERS_COUNT)
#define IS_READ_COMPLETE (read_answer_count >= QUORUM + OLD_DISK_LIMIT)
#else
#define READ_RAISE MIN(read_unconfirmed_count, MAX(SLACK - (read_answer_count - read_log_count), 1))
#define IS_READ_COMPLETE (read_log_count >= QUORUM + (read_answer_count == ACCEPTORS -> 0 : READ_RAISE))
#endif

#ifdef BROKEN_EMPTY_DISK_REPLIES
#define COUNTS_FOR_QUORUMS true
#else
#define COUNTS_FOR_QUORUMS HAS_VOTE_LOG
#endif

#ifdef BROKEN_PASSED_PROPOSAL_OVERRIDES_VOTE
#define USES_PASSED_PROPOSAL (passed_round != 0)
#else
#define USES_PASSED_PROPOSAL (passed_round != 0 && highest_vote[round] == 0)
#endif

/* Raises result to the newest vote with a state that reporter has for a slot below limit. */
inline find_newest_vote(result, reporter, limit) {
	for (slot_index : 0 .. limit - 1) {
		result = MAX(result, (IS_REPORTABLE(FIELD(reporter, VOTED_ROUND(slot_index))) -> FIELD(reporter, VOTED_ROUND(slot_index)) : 0))
	}
	skip
}

inline propose_new_state(base_round) {
	value_of[round] = round;
	ancestors[round] = (HAS_STATE(base_round) -> ancestors[value_of[base_round]] | BIT(value_of[base_round]) : 0)
}

inline propose_after_gather() {
	if
	:: USES_PASSED_PROPOSAL -> value_of[round] = value_of[passed_round]
#ifdef BROKEN_RECOVERY_DROPS_STATE
	:: IS_RECOVERY -> value_of[round] = STATELESS
	:: !IS_RECOVERY && highest_vote[round] != 0 -> value_of[round] = value_of[highest_vote[round]]
#else
	:: IS_RECOVERY && highest_vote[round] == 0 -> value_of[round] = STATELESS
	:: highest_vote[round] != 0 && !USES_PASSED_PROPOSAL -> value_of[round] = value_of[highest_vote[round]]
#endif
	:: else ->
		if
		:: IS_BASE_SAFE -> propose_new_state(newest_earlier[round])
		:: else -> value_of[round] = STATELESS
		fi
	fi;
	holder_count[round] = 0; promise_count[round] = 0; uninformed_count[round] = 0; highest_vote[round] = 0; newest_earlier[round] = 0
}

/* report holds an earlier decision that the acceptor has learned, or 0. passed_round is the proposal that it passes on, or 0. */
inline send_promise() {
	FIELD(acceptor, PROMISED(slot)) = ballot;
	highest_vote[round] = MAX(highest_vote[round], FIELD(acceptor, VOTED_ROUND(slot)));
	if
	:: !IS_RECOVERY ->
		FIELD(acceptor, FIRST_TIMELY_SLOT) = MAX(FIELD(acceptor, FIRST_TIMELY_SLOT), slot);
#if defined(BROKEN_ONLY_NEWEST_VOTE_KEPT)
		find_newest_vote(report, acceptor, SLOTS);
		report = (report < ROUND(slot, 0) -> report : 0);
#elif defined(BROKEN_BASE_FROM_LATER_SLOT)
		find_newest_vote(report, acceptor, SLOTS);
#elif !defined(BROKEN_ONLY_DECISIONS_REPORTED)
		find_newest_vote(report, acceptor, slot);
#endif
		uninformed_count[round] = MIN(uninformed_count[round] + IS_UNINFORMED, MAX_RAISE);
#ifdef ADOPTION
		holder_count[round] = (IS_NEWER(report, newest_earlier[round]) -> 1 : holder_count[round] + (report == newest_earlier[round]));
#endif
		newest_earlier[round] = (IS_NEWER(report, newest_earlier[round]) -> report : newest_earlier[round])
	:: else
	fi;
	newest_earlier[round] = (highest_vote[round] == 0 -> newest_earlier[round] : 0);
	promise_count[round]++;
	if
	:: promise_count[round] >= QUORUM + (highest_vote[round] == 0 && passed_round == 0 -> uninformed_count[round] : 0) -> propose_after_gather()
	:: else
	fi
}

/* Merges states that differ only in the vote counts of a slot that has an output. */
inline discard_unused_counts() {
	for (other : ROUND(slot, 0) .. DECISION(slot) - 1) {
		vote_count[other] = (HAS(slots_with_output, slot) -> 0 : vote_count[other]);
		timely_vote_count[other] = (HAS(slots_with_output, slot) -> 0 : timely_vote_count[other])
	}
	skip
}

inline send_vote() {
	FIELD(acceptor, PROMISED(slot)) = ballot;
	FIELD(acceptor, VOTED_ROUND(slot)) = round;
	vote_count[round] = MIN(vote_count[round] + 1, QUORUM);
	timely_vote_count[round] = MIN(timely_vote_count[round] + (IS_TIMELY && !IS_RECOVERY && HAS_STATE(round)), QUORUM);
	if
	:: vote_count[round] == QUORUM && value_of[DECISION(slot)] == 0 -> value_of[DECISION(slot)] = value_of[round]
	:: else
	fi;
	if
	:: vote_count[round] == QUORUM && timely_vote_count[round] >= TIMELY_QUORUM -> SET_BIT(slots_with_output, slot)
	:: else
	fi;
	discard_unused_counts()
}

/* The acceptor restarts without its votes. Its floor covers every slot in which it has acted, which horizon.pml establishes. */
inline restart_without_votes() {
	for (slot_index : 0 .. SLOTS - 1) {
		report = (FIELD(acceptor, PROMISED(slot_index)) + FIELD(acceptor, VOTED_ROUND(slot_index)) > 0 -> slot_index + 1 : report);
		FIELD(acceptor, PROMISED(slot_index)) = 0;
		FIELD(acceptor, VOTED_ROUND(slot_index)) = 0
	}
	FIELD(acceptor, FIRST_USABLE_SLOT) = MAX(FIELD(acceptor, FIRST_USABLE_SLOT), report)
}

/* The copy ends the acceptor's promises in the slot's rounds. */
inline adopt_vote(adopted_round) {
	if
	:: adopted_round > FIELD(acceptor, VOTED_ROUND(SLOT_OF(adopted_round))) ->
		FIELD(acceptor, VOTED_ROUND(SLOT_OF(adopted_round))) = adopted_round;
		FIELD(acceptor, PROMISED(SLOT_OF(adopted_round))) = MAX(FIELD(acceptor, PROMISED(SLOT_OF(adopted_round))), GATHERED_BALLOTS)
	:: else
	fi
}

inline answer_read() {
	FIELD(acceptor, HAS_ANSWERED) = true;
#ifndef BROKEN_TIMELY_VOTE_AFTER_READ
	FIELD(acceptor, FIRST_TIMELY_SLOT) = MAX(FIELD(acceptor, FIRST_TIMELY_SLOT), read_floor);
#endif
	find_newest_vote(report, acceptor, SLOTS);
	read_newest = MAX(read_newest, report);
	read_answer_count++;
	read_log_count = read_log_count + HAS_VOTE_LOG;
	read_unconfirmed_count = read_unconfirmed_count + (HAS_VOTE_LOG && IS_UNINFORMED)
}

inline finish_read() {
	adopt_vote(read_newest);
	FIELD(acceptor, DISK) = HAS_LOG;
	for (other : 0 .. ACCEPTORS - 1) {
		FIELD(other, HAS_ANSWERED) = false
	}
	is_reading = false; read_floor = 0; read_newest = 0; read_answer_count = 0; read_log_count = 0; read_unconfirmed_count = 0
}

#ifdef WITHOUT_LATER_BALLOTS
#define IS_TRACEABLE(decided, ancestor) ((decided) == 0 || (decided) == (ancestor))
#else
#define IS_TRACEABLE(decided, ancestor) ((decided) == 0 || ((decided) >= (ancestor) && (decided) != STATELESS))
#endif

inline check_traceability() {
	for (slot_index : 1 .. SLOTS - 1) {
		for (other : 1 .. ROUND(slot_index, 0) - 1) {
			assert(!HAS(slots_with_output, slot_index) || !HAS(ancestors[value_of[DECISION(slot_index)]], other) ||
				IS_TRACEABLE(value_of[DECISION(SLOT_OF(other))], other))
		}
	}
	skip
}

inline check_inheritance() {
	for (other : 1 .. ROUNDS - 1) {
		if
		:: value_of[other] == other ->
			assert((ancestors[other] >> ROUND(SLOT_OF(other), 0)) == 0);
			for (slot_index : 0 .. SLOT_OF(other) - 1) {
				assert(!HAS(slots_with_output, slot_index) || HAS(ancestors[other], value_of[DECISION(slot_index)]))
			}
		:: else
		fi
	}
	skip
}

/* Votes in the last slot cannot affect any base, unless a promise reveals them to an earlier slot. */
#if defined(BROKEN_ONLY_NEWEST_VOTE_KEPT) || defined(BROKEN_BASE_FROM_LATER_SLOT) || defined(ADOPTION)
#define HAS_VOTES true
#else
#define HAS_VOTES (slot < SLOTS - 1)
#endif

#define MAY_REPLY (COUNTS_FOR_QUORUMS && slot >= FIELD(acceptor, FIRST_USABLE_SLOT) && ballot >= FIELD(acceptor, PROMISED(slot)))
#define MAY_PROMISE (MAY_REPLY && ballot > FIELD(acceptor, PROMISED(slot)) && value_of[round] == 0 && (!IS_RECOVERY || MAY_RECOVER))
#define MAY_VOTE (MAY_REPLY && HAS_VOTES && value_of[round] != 0 && FIELD(acceptor, VOTED_ROUND(slot)) < round)
#define MAY_PREPARE (ballot == 0 && value_of[round] == 0)

#ifdef BROKEN_MAJORITY_CONFIRMS_DISK
#define CONFIRMATION_QUORUM QUORUM
#else
#define CONFIRMATION_QUORUM (QUORUM + MIN(read_unconfirmed_count, OLD_DISK_LIMIT))
#endif

active proctype run_slots() {
	do
	:: atomic {
		select(slot : 0 .. SLOTS - 1);
		select(ballot : 0 .. BALLOTS - 1);
		select(acceptor : 0 .. ACCEPTORS - 1);
		round = ROUND(slot, ballot);
		if
		:: MAY_PREPARE && slot == 0 -> d_step { propose_new_state(0) }
		:: MAY_PREPARE && slot >= 1 && HAS_STATE(DECISION(slot - 1)) -> d_step { propose_new_state(DECISION(slot - 1)) }
#ifdef BROKEN_PREPARED_ACROSS_GAP
		:: MAY_PREPARE && slot >= 2 && HAS_STATE(DECISION(slot - 2)) -> d_step { propose_new_state(DECISION(slot - 2)) }
#endif
#ifdef BROKEN_PREPARED_FROM_VOTE
		:: MAY_PREPARE && slot >= 1 && HAS_STATE(FIELD(acceptor, VOTED_ROUND(slot - 1))) ->
			d_step { propose_new_state(FIELD(acceptor, VOTED_ROUND(slot - 1))) }
#endif
		:: MAY_PROMISE ->
			select(report : 0 .. slot);
			report = (report > 0 && HAS_STATE(DECISION(report - 1)) -> DECISION(report - 1) : 0);
			select(passed_round : 0 .. ballot);
			passed_round = (passed_round > 0 && !IS_RECOVERY && HAS_STATE(ROUND(slot, passed_round - 1)) -> ROUND(slot, passed_round - 1) : 0);
			d_step { send_promise() }
		:: MAY_VOTE -> d_step { send_vote() }
		:: round == 1 && lost_disk_count < LOST_DISKS && FIELD(acceptor, DISK) < CONFIRMING -> d_step { lost_disk_count++; restart_without_votes() }
		:: round == 1 && empty_disk_count < EMPTY_DISKS && FIELD(acceptor, DISK) == HAS_LOG ->
			d_step { empty_disk_count++; restart_without_votes(); FIELD(acceptor, DISK) = EMPTY }
		:: round == 1 && !is_reading && FIELD(acceptor, DISK) == EMPTY ->
			is_reading = true; read_floor = FIELD(acceptor, FIRST_USABLE_SLOT); FIELD(acceptor, DISK) = READING
		:: round == 1 && is_reading && !FIELD(acceptor, HAS_ANSWERED) -> d_step { answer_read() }
		:: round == 1 && FIELD(acceptor, DISK) == READING && IS_READ_COMPLETE -> d_step { finish_read() }
#ifdef CONFIRMATION
		:: round == 1 && !is_reading && FIELD(acceptor, DISK) == HAS_LOG && FIELD(acceptor, FIRST_USABLE_SLOT) > 0 ->
			is_reading = true; read_floor = FIELD(acceptor, FIRST_USABLE_SLOT); FIELD(acceptor, DISK) = CONFIRMING
		:: round == 1 && FIELD(acceptor, DISK) == CONFIRMING && read_log_count >= CONFIRMATION_QUORUM ->
			d_step { finish_read(); FIELD(acceptor, DISK) = CONFIRMED }
#endif
#ifdef ADOPTION
		:: slot < SLOTS - 1 && HAS_STATE(round) -> d_step { adopt_vote(round) }
#endif
		:: else
		fi;
		d_step {
			check_inheritance();
#ifdef ADOPTION
			check_traceability();
#endif
			acceptor = 0; slot = 0; ballot = 0; round = 0; report = 0; passed_round = 0;
			sort_acceptors()
		}
	}
	od
}
