/*
 * Consensus on one slot: multicoordinated ballots, restarts, and background recovery.
 * Property: all ballots that reach a quorum of votes have the same value. So has a quorum of votes in consecutive
 * round ballots with one value, from which recovery closes a slot.
 *
 * Ballot 0 has no gather. Ballots 1..ROUND_BALLOTS-1 are gathered, and each report follows one of two
 * schedules. Both give index 0 to one controller, and the other indexes to different ones.
 * The RECOVERY_BALLOTS above them have a single leader each.
 *
 * A sent message stays in the global state, where any later step may read it. That
 * covers loss, duplication, reordering and timeouts. A restart puts the slot at or
 * below the controller's floor, which horizon.pml establishes.
 *
 * Parameters: ACCEPTORS, MAX_FAULTS, ROUND_BALLOTS, RECOVERY_BALLOTS, LOST_DISKS,
 * FIRST_COORDINATORS. With WITNESSES, more than t controllers outside the committee store a value that
 * the rounds choose. With COMPETING_FIRST_SETS, ballot 0 has two sets of coordinators.
 * With ADOPTION, an acceptor can copy a higher vote of another. One that has pruned the slot never replies, so it needs
 * no step. Each BROKEN_ macro removes one rule.
 */
#ifndef FIRST_COORDINATORS
#define FIRST_COORDINATORS 3
#endif

#define BALLOTS (ROUND_BALLOTS + RECOVERY_BALLOTS)
#define IS_RECOVERY (ballot >= ROUND_BALLOTS)
#define COORDINATORS (IS_RECOVERY -> 1 : (ballot == 0 -> FIRST_COORDINATORS : 3))

/* A vote encodes (ballot, value), ordered by ballot. Vote 0 is "none". */
#define VOTE(ballot, value) (2 * (ballot) + 2 + (value))
#define VOTE_COUNT (2 * BALLOTS + 2)

/* A report encodes the last vote and a tag: the schedule in a round, the restarted flag in recovery. */
#define ENCODE_REPORT(vote, tag) (2 * (vote) + 2 + (tag))
#define REPORTED_VOTE(report) ((report) / 2 - 1)
#define REPORTED_TAG(report) ((report) % 2)

/* Fields of an acceptor. PROMISED and LAST_VOTE are on its disk. */
#define PROMISED 0
#define LAST_VOTE 1
#define RESTARTED 2
#define SENT_VOTES 3              /* mask of votes */
#define SENT_FLAGGED_VOTES 4      /* recovery votes first sent after a restart */
#define HAS_ADOPTED 5
#define SENT_REPORT(ballot) (5 + (ballot)) /* 0 if none; ballot 0 has none */
#define FIELDS (5 + BALLOTS)

#include "committee.h"

byte proposal_count[VOTE_COUNT];  /* coordinators that proposed (ballot, value) */
byte proposer_count[3 * BALLOTS]; /* members of (ballot, set) that have proposed */
short sent_votes;                 /* mask of the votes of all acceptors */
byte decided_values;              /* mask */
bool any_proposal, coordinator_restarted;

/* Step arguments and temporaries. They are 0 between steps. */
byte acceptor, ballot, set, value, vote, old_promise, reply_count, restarted_count;

/* Sets 0 and 1 hold the coordinators that only one schedule names. */
#define SHARED_SET 2
#define SET_SIZE (set == SHARED_SET -> 1 : COORDINATORS - HAS_RIVAL_SET)

#if defined(WITNESSES) && !defined(BROKEN_WITNESSES_NOT_ASKED)
#define HAS_WITNESSES (restarted_count <= MAX_FAULTS || decided_values == 0)
#else
#define HAS_WITNESSES true
#endif

/* Beyond t lost disks, witnesses protect only a value that was chosen before they were asked. */
#ifdef WITNESSES
#define IS_PROTECTED (IS_RECOVERY || proposer_count[3 * ROUND_BALLOTS] == 0)
#else
#define IS_PROTECTED true
#endif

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
#elif defined(BROKEN_TWO_OF_FIVE)
#define REQUIRED_PROPOSALS 2
#else
#define REQUIRED_PROPOSALS (COORDINATORS / 2 + 1)
#endif

#ifdef BROKEN_INDEX_WITHOUT_QUORUM
#define NAMES_SET(report) true
#else
#define NAMES_SET(report) (IS_RECOVERY || set == SHARED_SET || REPORTED_TAG(report) == set)
#endif

#ifdef COMPETING_FIRST_SETS
#define HAS_RIVAL_SET (!IS_RECOVERY)
#else
#define HAS_RIVAL_SET (!IS_RECOVERY && ballot > 0)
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
#define REPLIES_AFTER_RESTART IS_RECOVERY
#endif
#define MAY_REPLY (REPLIES_AFTER_RESTART || !(FIELD(acceptor, RESTARTED) || FIELD(acceptor, HAS_ADOPTED)))

/* A correct coordinator never proposes again in a ballot, so its restart needs no step. */
#if defined(BROKEN_NO_COORDINATOR_FLOOR)
#define FORGETS_PROPOSAL (!IS_RECOVERY)
#elif defined(BROKEN_REUSED_RECOVERY_BALLOT)
#define FORGETS_PROPOSAL IS_RECOVERY
#else
#define FORGETS_PROPOSAL false
#endif

inline select_set() {
	if
	:: set = 0
	:: HAS_RIVAL_SET -> set = 1
	fi
}

/* A second report replaces the first. That loses no behavior: a recovery leader reads only one of them. */
inline send_report() {
	FIELD(acceptor, PROMISED) = ballot;
	FIELD(acceptor, SENT_REPORT(ballot)) = ENCODE_REPORT(FIELD(acceptor, LAST_VOTE), (IS_RECOVERY -> FIELD(acceptor, RESTARTED) : set))
}

/* Receives any subset of the reports, and sets vote to the highest one in them. */
inline gather_reports() {
	for (acceptor : 0 .. ACCEPTORS - 1) {
		if
		:: skip
		:: ballot > 0 && FIELD(acceptor, SENT_REPORT(ballot)) != 0 && NAMES_SET(FIELD(acceptor, SENT_REPORT(ballot))) ->
			d_step {
				reply_count++;
				restarted_count = restarted_count + (IS_RECOVERY -> REPORTED_TAG(FIELD(acceptor, SENT_REPORT(ballot))) : 0);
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
	proposer_count[3 * ballot + set]++;
	proposal_count[VOTE(ballot, value)]++
}

#ifdef BROKEN_REPROPOSED_IN_LATER_BALLOT
#define IS_REPROPOSED(value) HAS(sent_votes, VOTE(0, value))
#else
#define IS_REPROPOSED(value) (ballot == 0 && HAS(sent_votes, VOTE(0, value)))
#endif

#ifdef BROKEN_VOTES_GROUPED_BY_BALLOT
#define HAS_SENT(row, vote) (HAS(FIELD(row, SENT_VOTES), vote) || HAS(FIELD(row, SENT_VOTES), (vote) ^ 1))
#else
#define HAS_SENT(row, vote) HAS(FIELD(row, SENT_VOTES), vote)
#endif

#define HAS_PROPOSALS(value) (proposal_count[VOTE(ballot, value)] >= REQUIRED_PROPOSALS || IS_REPROPOSED(value))
#define MAY_VOTE(value) (MAY_REPLY && KEEPS_PROMISE && FIELD(acceptor, LAST_VOTE) < VOTE(ballot, 0) && HAS_PROPOSALS(value))

#ifdef BROKEN_BALLOT_GAP_IGNORED
#define CONTINUES_SEQUENCE(vote) true
#else
#define CONTINUES_SEQUENCE(vote) HAS(sent_votes, vote)
#endif

hidden byte round_ballot, other_ballot;
hidden short sequence_votes; /* mask */

/* Each round vote for the other value is below the votes of a quorum, so no ballot beyond those of the model proposes it. */
inline assert_other_value_is_outranked(chosen_value) {
	for (other_ballot : 0 .. ROUND_BALLOTS - 1) {
		count_acceptors(reply_count, (FIELD(row, SENT_VOTES) & sequence_votes) >= BIT(VOTE(other_ballot, 0)));
		assert(reply_count >= QUORUM || !HAS(sent_votes, VOTE(other_ballot, 1 - chosen_value)))
	}
	skip
}

inline count_consecutive_votes(counted_value) {
	sequence_votes = 0;
	for (round_ballot : 0 .. ROUND_BALLOTS - 1) {
		vote = VOTE(round_ballot, counted_value);
		sequence_votes = (CONTINUES_SEQUENCE(vote) -> sequence_votes | BIT(vote) : 0);
		count_acceptors(reply_count, (FIELD(row, SENT_VOTES) & sequence_votes) != 0);
		if
		:: reply_count >= QUORUM && !IS_RECOVERY && IS_PROTECTED ->
			SET_BIT(decided_values, counted_value);
			assert_other_value_is_outranked(counted_value)
		:: else
		fi
	}
	skip
}

inline send_vote(voted_value) {
	d_step {
		vote = VOTE(ballot, voted_value);
		FIELD(acceptor, PROMISED) = MAX(FIELD(acceptor, PROMISED), ballot);
		FIELD(acceptor, LAST_VOTE) = vote;
		if
		:: IS_RECOVERY && FIELD(acceptor, RESTARTED) && !HAS(FIELD(acceptor, SENT_VOTES), vote) ->
			SET_BIT(FIELD(acceptor, SENT_FLAGGED_VOTES), vote)
		:: else
		fi;
		SET_BIT(FIELD(acceptor, SENT_VOTES), vote);
		SET_BIT(sent_votes, vote);
		count_acceptors(reply_count, HAS_SENT(row, vote));
		count_acceptors(restarted_count, HAS(FIELD(row, SENT_FLAGGED_VOTES), vote));
		decided_values = decided_values | (reply_count >= VOTE_QUORUM && IS_PROTECTED -> BIT(voted_value) : 0);
		count_consecutive_votes(voted_value);
		assert(decided_values != 3)
	}
}

inline send_reply() {
	if
	:: MAY_REPLY && ballot > FIELD(acceptor, PROMISED) -> select_set(); send_report()
#ifdef BROKEN_BINDING_REPEATED_VOTE
	/* The repeat of a vote only lets further controllers count it, which send_vote covers. Here it passes for a promise. */
	:: ballot == 2 && FIELD(acceptor, LAST_VOTE) / 2 == 1 -> FIELD(acceptor, SENT_REPORT(ballot)) = ENCODE_REPORT(FIELD(acceptor, LAST_VOTE), 0)
#endif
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

#define MAY_ADOPT (HAS(sent_votes, vote) && FIELD(acceptor, LAST_VOTE) < VOTE(ballot, 0))

/* An adoption ignores the acceptor's promise, so the copy must not count as a vote. */
inline adopt_vote() {
	select(value : 0 .. 1);
	vote = VOTE(ballot, value);
	if
	:: MAY_ADOPT ->
		FIELD(acceptor, LAST_VOTE) = vote;
		FIELD(acceptor, HAS_ADOPTED) = true;
#ifdef BROKEN_ADOPTED_VOTE_COUNTS
		send_vote(value)
#endif
	:: else
	fi
}

/* Merges states that differ only in reports to a recovery leader that has already proposed. */
inline discard_unreadable_reports() {
	if
	:: IS_RECOVERY && proposer_count[3 * ballot] > 0 && !FORGETS_PROPOSAL ->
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
#ifdef ADOPTION
			:: adopt_vote()
#endif
#ifdef BROKEN_PRUNED_SLOT_ANSWERED
			:: decided_values != 0 -> FIELD(acceptor, LAST_VOTE) = 0; FIELD(acceptor, RESTARTED) = true
#endif
			:: else
			fi
		:: if
			:: select_set()
			:: HAS_RIVAL_SET -> set = SHARED_SET
			fi;
			if
			:: proposer_count[3 * ballot + set] < SET_SIZE ->
				gather_reports();
				if
				:: ballot == 0 || (reply_count >= PROMISE_QUORUM && HAS_WITNESSES) -> send_proposal()
				:: else
				fi
			:: FORGETS_PROPOSAL && !coordinator_restarted && proposer_count[3 * ballot + set] > 0 ->
				coordinator_restarted = true;
				proposer_count[3 * ballot + set]--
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
