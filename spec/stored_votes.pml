/*
 * Closing a slot from stored votes and adopted copies, without a recovery quorum.
 * Property: if the disks prove a majority for a value, every quorum of promises for a further round forces that value.
 *
 * The round ballots 1..BALLOTS run in ascending order, each with any quorum of promises and any set of voters.
 * Ballots 1 and 2 belong to round 1, so an acceptor votes in at most one of them. Every disk can be old. A current one
 * can hold a vote that its acceptor cast in a recovery ballot while intact. The leader reads a copy of any cast vote.
 * A replier that is absent equals one whose disk has no vote.
 *
 * Parameters: ACCEPTORS, BALLOTS. Each BROKEN_ macro removes one rule.
 */
#define LAST_BALLOT 0
#define STORED_BALLOTS 1 /* mask: the stored vote and its EarlierBallots */
#define IS_OLD 2         /* the disk lacks the last vote */
#define FIELDS 3

#include "committee.h"

byte ballot_values, voted_ballots; /* masks by ballot */
byte ballot, acceptor, reply_count, highest_ballot;
byte first_ballot, last_ballot, copied_ballots, evidence_end, voter_count;

#define VALUE(ballot) HAS(ballot_values, ballot)
#define SEQUENCE (BIT(last_ballot + 1) - BIT(first_ballot))

#ifdef BROKEN_TWO_VOTES_IN_ROUND_1
#define MAY_VOTE true
#else
#define MAY_VOTE (ballot != 2 || FIELD(acceptor, LAST_BALLOT) == 0)
#endif

#ifdef BROKEN_OLD_DISK_COUNTS_AS_INTACT
#define MAY_BE_INTACT true
#else
#define MAY_BE_INTACT (!FIELD(acceptor, IS_OLD))
#endif

#ifdef BROKEN_UNKNOWN_VOTER_ALWAYS_COUNTS
#define HAS_DISTINCT_VOTER (copied_ballots != 0)
#else
#define HAS_DISTINCT_VOTER ((copied_ballots & (BIT(evidence_end + 1) - 1)) != 0)
#endif

#define UNKNOWN_VOTER_COUNT MAX(HAS(copied_ballots, 1) + HAS(copied_ballots, 2), HAS_DISTINCT_VOTER)

/* Sets highest_ballot to the highest vote of any quorum of promises. */
inline gather_promises() {
	select(acceptor : QUORUM - 1 .. ACCEPTORS - 1); /* The rows are sorted by LAST_BALLOT. */
	highest_ballot = FIELD(acceptor, LAST_BALLOT)
}

inline run_ballot() {
	gather_promises();
	if
	:: highest_ballot == 0 || VALUE(highest_ballot) == 0
	:: highest_ballot == 0 || VALUE(highest_ballot) == 1 -> SET_BIT(ballot_values, ballot)
	fi;
	for (acceptor : 0 .. ACCEPTORS - 1) {
		if
		:: skip
		:: MAY_VOTE ->
			if
			:: FIELD(acceptor, IS_OLD) = true
			:: !FIELD(acceptor, IS_OLD) ->
				FIELD(acceptor, STORED_BALLOTS) = BIT(ballot) |
					(VALUE(FIELD(acceptor, LAST_BALLOT)) == VALUE(ballot) -> FIELD(acceptor, STORED_BALLOTS) : 0)
			fi;
			FIELD(acceptor, LAST_BALLOT) = ballot;
			SET_BIT(voted_ballots, ballot)
		fi
	}
	d_step { highest_ballot = 0; sort_acceptors() }
}

/* Sets voter_count to the identified and the unknown voters of SEQUENCE. */
inline count_voters() {
	copied_ballots = SEQUENCE;
	evidence_end = BALLOTS;
	for (acceptor : 0 .. ACCEPTORS - 1) {
		if
		:: (FIELD(acceptor, STORED_BALLOTS) & SEQUENCE) != 0 ->
			voter_count++;
			copied_ballots = copied_ballots & ~FIELD(acceptor, STORED_BALLOTS);
			do
			:: MAY_BE_INTACT || BIT(evidence_end) <= FIELD(acceptor, STORED_BALLOTS) -> break
			:: BIT(evidence_end) > FIELD(acceptor, STORED_BALLOTS) -> evidence_end--
			od
		:: else
		fi
	}
	voter_count = voter_count + UNKNOWN_VOTER_COUNT
}

active proctype run_slot() {
	for (ballot : 1 .. BALLOTS) {
		atomic { run_ballot() }
	}
	skip;
	atomic {
		select(first_ballot : 1 .. BALLOTS);
		select(last_ballot : first_ballot .. BALLOTS);
		if
		:: (voted_ballots & SEQUENCE) == SEQUENCE && (ballot_values & SEQUENCE) == VALUE(first_ballot) * SEQUENCE ->
			count_voters();
			gather_promises();
			assert(voter_count < QUORUM || (highest_ballot >= first_ballot && VALUE(highest_ballot) == VALUE(first_ballot)))
		:: else
		fi
	}
}
