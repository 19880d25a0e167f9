/*
 * Adoption of the vote of one open slot by the rounds of later slots.
 * Property: once a quorum has voted for a value in a round, or has accepted it in an adoption ballot, every higher
 * ballot has that value. Recovery therefore decides it. With lost disks, this is checked for the rounds only.
 *
 * Ballots 0 and 1 are the slot's rounds, and 2 and 3 are adoption ballots. A round has one value, which
 * consensus.pml establishes. Later slots overlap, so an acceptor promises the adoption ballots in any order.
 * A promise whose reply is lost only excludes votes, so it has no step.
 *
 * Parameters: ACCEPTORS, MAX_FAULTS, LOST_DISKS. Each BROKEN_ macro removes one rule.
 */
#define FIRST_ADOPTION 2
#define BALLOTS 4
#define IS_ADOPTION (ballot >= FIRST_ADOPTION)

/* A vote encodes (ballot, value), ordered by ballot. Vote 0 is "none". */
#define VOTE(ballot, value) (2 * (ballot) + 2 + (value))
#define VOTE_COUNT VOTE(BALLOTS, 0)

/* Fields of an acceptor. */
#define PROMISED 0
#define LAST_VOTE 1
#define RESTARTED 2
#define PROMISED_ADOPTION 3
#define REPORTED_BALLOTS 4 /* mask */
#define FIELDS 5

#include "committee.h"

short proposed_votes, chosen_votes; /* masks */
byte lost_disk_count;
/* The promises for ballot 1. */
byte promise_count, highest_vote;
/* By adoption ballot and reported vote. */
byte holder_count[2 * VOTE_COUNT], restarted_holder_count[2 * VOTE_COUNT];
byte voter_count[VOTE_COUNT];

/* Step arguments and temporaries. They are 0 between steps. */
byte acceptor, ballot, value, index;

#ifdef BROKEN_PLAIN_HOLDER_QUORUM
#define HOLDER_QUORUM QUORUM
#else
#define HOLDER_QUORUM (QUORUM + MIN(restarted_holder_count[index], MAX_FAULTS))
#endif

#ifdef BROKEN_HOLDER_VOTES_IN_ROUNDS
#define IS_FINAL true
#else
#define IS_FINAL (FIELD(acceptor, PROMISED) >= FIRST_ADOPTION)
#endif

inline send_promise() {
	FIELD(acceptor, PROMISED) = ballot;
	promise_count++;
	highest_vote = MAX(highest_vote, FIELD(acceptor, LAST_VOTE));
	if
	:: promise_count == QUORUM -> SET_BIT(proposed_votes, VOTE(ballot, (highest_vote == 0))); highest_vote = 0
	:: else
	fi
}

inline report_predecessor() {
	FIELD(acceptor, PROMISED_ADOPTION) = MAX(FIELD(acceptor, PROMISED_ADOPTION), ballot);
	if
	:: FIELD(acceptor, LAST_VOTE) != 0 && IS_FINAL ->
		index = (ballot - FIRST_ADOPTION) * VOTE_COUNT + FIELD(acceptor, LAST_VOTE);
		holder_count[index]++;
		restarted_holder_count[index] = restarted_holder_count[index] + FIELD(acceptor, RESTARTED);
		proposed_votes = proposed_votes | (holder_count[index] >= HOLDER_QUORUM -> BIT(VOTE(ballot, FIELD(acceptor, LAST_VOTE) % 2)) : 0)
	:: else
	fi
}

inline count_vote() {
	index = VOTE(ballot, value);
	voter_count[index] = MIN(voter_count[index] + 1, QUORUM);
	chosen_votes = chosen_votes | (voter_count[index] == QUORUM -> BIT(index) : 0)
}

#ifdef BROKEN_COPY_COUNTS
#define IS_ACCEPTED IS_ADOPTION
#else
#define IS_ACCEPTED (IS_ADOPTION && ballot >= FIELD(acceptor, PROMISED))
#endif

inline adopt_vote() {
	FIELD(acceptor, PROMISED) = MAX(FIELD(acceptor, PROMISED), FIRST_ADOPTION);
#ifndef BROKEN_REPORT_IS_NO_PROMISE
	if
	:: FIELD(acceptor, LAST_VOTE) == 0 || FIELD(acceptor, LAST_VOTE) % 2 != value ->
		FIELD(acceptor, PROMISED) = MAX(FIELD(acceptor, PROMISED), FIELD(acceptor, PROMISED_ADOPTION))
	:: else
	fi;
#endif
	FIELD(acceptor, LAST_VOTE) = VOTE(ballot, value);
	if
	:: IS_ACCEPTED && LOST_DISKS == 0 -> count_vote()
	:: else
	fi
}

#define IS_PROPOSED(value) HAS(proposed_votes, VOTE(ballot, value))
#define IS_HIGHER (IS_PROPOSED(value) && FIELD(acceptor, LAST_VOTE) < VOTE(ballot, 0))
#define EVERY_SECOND_BIT 85

active proctype run_slot() {
	proposed_votes = BIT(VOTE(0, 0));
	do
	:: atomic {
		select(ballot : 0 .. BALLOTS - 1);
		select(acceptor : 0 .. ACCEPTORS - 1);
		select(value : 0 .. 1);
		if
		:: !IS_ADOPTION && ballot > FIELD(acceptor, PROMISED) && !IS_PROPOSED(0) && !IS_PROPOSED(1) -> d_step { send_promise() }
		:: !IS_ADOPTION && ballot >= FIELD(acceptor, PROMISED) && IS_HIGHER ->
			d_step { FIELD(acceptor, PROMISED) = ballot; FIELD(acceptor, LAST_VOTE) = VOTE(ballot, value); count_vote() }
		:: IS_ADOPTION && !HAS(FIELD(acceptor, REPORTED_BALLOTS), ballot) ->
			d_step { SET_BIT(FIELD(acceptor, REPORTED_BALLOTS), ballot); report_predecessor() }
		:: IS_HIGHER -> d_step { adopt_vote() }
		/* A request to adopt the own vote only ends the acceptor's rounds. */
		:: FIELD(acceptor, PROMISED) < FIRST_ADOPTION -> FIELD(acceptor, PROMISED) = FIRST_ADOPTION
		/* The floor excludes the rounds. */
		:: lost_disk_count < LOST_DISKS ->
			lost_disk_count++; FIELD(acceptor, RESTARTED) = true; FIELD(acceptor, PROMISED) = FIRST_ADOPTION; FIELD(acceptor, LAST_VOTE) = 0
		:: else
		fi;
		d_step {
			for (index : VOTE(0, 0) .. VOTE_COUNT - 1) {
				assert(!HAS(chosen_votes, index) || ((proposed_votes >> (index ^ 1)) & EVERY_SECOND_BIT) == 0)
			}
			acceptor = 0; ballot = 0; value = 0; index = 0;
			sort_acceptors()
		}
	}
	od
}
