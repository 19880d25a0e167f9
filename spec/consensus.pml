/*
 * Consensus on one slot: multicoordinated ballots, restarts, and background closing.
 * Property: all ballots that reach a quorum of votes have the same value.
 *
 * Ballot 0 has no gather. Ballots 1..ROUND_BALLOTS-1 are gathered by two rival
 * coordinator sets. The CLOSING_BALLOTS above them have a single leader each.
 *
 * A sent message stays in the global state, where any later step may read it. That
 * covers loss, duplication, reordering and timeouts. A restart puts the slot at or
 * below the controller's floor, which horizon.pml establishes.
 *
 * Parameters: ACCEPTORS, MAX_FAULTS, ROUND_BALLOTS, CLOSING_BALLOTS, LOST_DISKS,
 * FIRST_COORDINATORS. Each BROKEN_ macro removes one rule.
 */
#ifndef FIRST_COORDINATORS
#define FIRST_COORDINATORS 3
#endif

#define BALLOTS (ROUND_BALLOTS + CLOSING_BALLOTS)
#define IS_CLOSING (ballot >= ROUND_BALLOTS)
#define COORDINATORS (IS_CLOSING -> 1 : (ballot == 0 -> FIRST_COORDINATORS : 3))

/* A vote encodes (ballot, value), ordered by ballot. Vote 0 is "none". */
#define VOTE(ballot, value) (2 * (ballot) + 2 + (value))
#define VOTE_COUNT (2 * BALLOTS + 2)

/* A report encodes the last vote and a tag: the named set in a round, the restarted flag in closing. */
#define ENCODE_REPORT(vote, tag) (2 * (vote) + 2 + (tag))
#define REPORTED_VOTE(report) ((report) / 2 - 1)
#define REPORTED_TAG(report) ((report) % 2)

/* Fields of an acceptor. PROMISED and LAST_VOTE are on its disk. */
#define PROMISED 0
#define LAST_VOTE 1
#define RESTARTED 2
#define SENT_VOTES 3              /* mask of votes */
#define SENT_FLAGGED_VOTES 4      /* closing votes first sent after a restart */
#define SENT_REPORT(ballot) (4 + (ballot)) /* 0 if none; ballot 0 has none */
#define FIELDS (4 + BALLOTS)

#include "committee.h"

byte proposal_count[VOTE_COUNT];  /* coordinators that proposed (ballot, value) */
byte proposer_count[2 * BALLOTS]; /* members of (ballot, set) that have proposed */
byte decided_values;              /* mask */
bool any_proposal, coordinator_restarted;

/* Step arguments and temporaries. They are 0 between steps. */
byte acceptor, ballot, set, value, vote, old_promise, reply_count, restarted_count;

#define RAISED_QUORUM (QUORUM + MIN(restarted_count, MAX_FAULTS))

#ifdef BROKEN_PLAIN_PROMISE_QUORUM
#define PROMISE_QUORUM QUORUM
#else
#define PROMISE_QUORUM RAISED_QUORUM
#endif

#ifdef BROKEN_PLAIN_VOTE_QUORUM
#define VOTE_QUORUM QUORUM
#else
#define VOTE_QUORUM RAISED_QUORUM
#endif

#ifdef BROKEN_ONE_OF_THREE
#define REQUIRED_PROPOSALS 1
#else
#define REQUIRED_PROPOSALS (COORDINATORS / 2 + 1)
#endif

#ifdef BROKEN_NO_SET_NAMING
#define NAMES_SET(report) true
#else
#define NAMES_SET(report) (IS_CLOSING || REPORTED_TAG(report) == set)
#endif

#ifdef BROKEN_RIVAL_FIRST_SETS
#define HAS_RIVAL_SET (!IS_CLOSING)
#else
#define HAS_RIVAL_SET (!IS_CLOSING && ballot > 0)
#endif

#ifdef BROKEN_IGNORED_PROMISE
#define KEEPS_PROMISE true
#else
#define KEEPS_PROMISE (ballot >= FIELD(acceptor, PROMISED))
#endif

#ifdef BROKEN_IGNORED_VOTES
#define VALUE_IS_FREE true
#else
#define VALUE_IS_FREE (vote == 0)
#endif

#ifdef BROKEN_NO_ACCEPTOR_FLOOR
#define REPLIES_AFTER_RESTART true
#else
#define REPLIES_AFTER_RESTART IS_CLOSING
#endif
#define MAY_REPLY (REPLIES_AFTER_RESTART || !FIELD(acceptor, RESTARTED))

/* A correct coordinator never proposes again in a ballot, so its restart needs no step. */
#if defined(BROKEN_NO_COORDINATOR_FLOOR)
#define FORGETS_PROPOSAL (!IS_CLOSING)
#elif defined(BROKEN_REUSED_CLOSING_BALLOT)
#define FORGETS_PROPOSAL IS_CLOSING
#else
#define FORGETS_PROPOSAL false
#endif

inline select_set() {
	if
	:: set = 0
	:: HAS_RIVAL_SET -> set = 1
	fi
}

/* A second report replaces the first. That loses no behavior: a closing leader reads only one of them. */
inline send_report() {
	FIELD(acceptor, PROMISED) = ballot;
	FIELD(acceptor, SENT_REPORT(ballot)) = ENCODE_REPORT(FIELD(acceptor, LAST_VOTE), (IS_CLOSING -> FIELD(acceptor, RESTARTED) : set))
}

/* Receives any subset of the reports, and sets vote to the highest one in them. */
inline gather_reports() {
	for (acceptor : 0 .. ACCEPTORS - 1) {
		if
		:: skip
		:: ballot > 0 && FIELD(acceptor, SENT_REPORT(ballot)) != 0 && NAMES_SET(FIELD(acceptor, SENT_REPORT(ballot))) ->
			d_step {
				reply_count++;
				restarted_count = restarted_count + (IS_CLOSING -> REPORTED_TAG(FIELD(acceptor, SENT_REPORT(ballot))) : 0);
				vote = MAX(vote, REPORTED_VOTE(FIELD(acceptor, SENT_REPORT(ballot))))
			}
		fi
	}
}

/* The two values are symmetric, so the first proposal of all is 0. */
inline send_proposal() {
	if
	:: !VALUE_IS_FREE -> value = vote % 2
	:: VALUE_IS_FREE -> value = 0
	:: VALUE_IS_FREE && any_proposal -> value = 1
	fi;
	any_proposal = true;
	proposer_count[2 * ballot + set]++;
	proposal_count[VOTE(ballot, value)]++
}

#define HAS_PROPOSALS(value) (proposal_count[VOTE(ballot, value)] >= REQUIRED_PROPOSALS)
#define MAY_VOTE(value) (MAY_REPLY && KEEPS_PROMISE && FIELD(acceptor, LAST_VOTE) < VOTE(ballot, 0) && HAS_PROPOSALS(value))

inline send_vote(voted_value) {
	d_step {
		vote = VOTE(ballot, voted_value);
		FIELD(acceptor, PROMISED) = MAX(FIELD(acceptor, PROMISED), ballot);
		FIELD(acceptor, LAST_VOTE) = vote;
		if
		:: IS_CLOSING && FIELD(acceptor, RESTARTED) && !HAS(FIELD(acceptor, SENT_VOTES), vote) ->
			SET_BIT(FIELD(acceptor, SENT_FLAGGED_VOTES), vote)
		:: else
		fi;
		SET_BIT(FIELD(acceptor, SENT_VOTES), vote);
		count_acceptors(reply_count, HAS(FIELD(row, SENT_VOTES), vote));
		count_acceptors(restarted_count, HAS(FIELD(row, SENT_FLAGGED_VOTES), vote));
		decided_values = decided_values | (reply_count >= VOTE_QUORUM -> BIT(voted_value) : 0);
		assert(decided_values != 3)
	}
}

inline send_reply() {
	if
	:: MAY_REPLY && ballot > FIELD(acceptor, PROMISED) -> select_set(); send_report()
	:: MAY_VOTE(0) -> send_vote(0)
	:: MAY_VOTE(1) -> send_vote(1)
	fi
}

#define REPLY_FOLLOWS (old_promise < ballot || (vote < VOTE(ballot, 0) && (HAS_PROPOSALS(0) || HAS_PROPOSALS(1))))

/*
 * The disk returns with any earlier promise, and with any vote sent up to that promise, or none.
 * Only the acceptor's next reply can reveal a restart, so both happen in one step.
 */
inline restart_and_reply() {
	d_step { count_acceptors(restarted_count, FIELD(row, RESTARTED) || row == acceptor) }
	select(old_promise : 0 .. MIN(ballot, FIELD(acceptor, PROMISED)));
	select(vote : 0 .. VOTE(old_promise, 1));
	if
	:: restarted_count <= LOST_DISKS && (vote == 0 || HAS(FIELD(acceptor, SENT_VOTES), vote)) && REPLY_FOLLOWS ->
		FIELD(acceptor, RESTARTED) = true;
		FIELD(acceptor, PROMISED) = old_promise;
		FIELD(acceptor, LAST_VOTE) = vote;
		send_reply()
	:: else
	fi
}

/* Merges states that differ only in reports to a closing leader that has already proposed. */
inline discard_unreadable_reports() {
	if
	:: IS_CLOSING && proposer_count[2 * ballot] > 0 && !FORGETS_PROPOSAL ->
		for (row : 0 .. ACCEPTORS - 1) {
			FIELD(row, SENT_REPORT(ballot)) = 0
		}
	:: else
	fi
}

active proctype run_slot() {
	do
	:: atomic {
		select(ballot : 0 .. BALLOTS - 1);
		if
		:: select(acceptor : 0 .. ACCEPTORS - 1);
			if
			:: send_reply()
			:: REPLIES_AFTER_RESTART -> restart_and_reply()
			:: else
			fi
		:: select_set();
			if
			:: proposer_count[2 * ballot + set] < COORDINATORS ->
				gather_reports();
				if
				:: ballot == 0 || reply_count >= PROMISE_QUORUM -> send_proposal()
				:: else
				fi
			:: FORGETS_PROPOSAL && !coordinator_restarted && proposer_count[2 * ballot + set] > 0 ->
				coordinator_restarted = true;
				proposer_count[2 * ballot + set]--
			:: else
			fi
		fi;
		d_step {
			discard_unreadable_reports();
			acceptor = 0; ballot = 0; set = 0; value = 0; vote = 0; old_promise = 0; reply_count = 0; restarted_count = 0;
			sort_acceptors()
		}
	}
	od
}
