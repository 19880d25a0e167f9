/*
 * Recovery of one slot while disks are lost, knowingly or not.
 * Property: the slot has one outcome, if at most MAX_FAULTS disks are lost, or none of the lost ones is old.
 *
 * Ballot 0 stands for the rounds, and has the value 1. Each of the BALLOTS above it has one recovery leader,
 * which proposes the highest reported vote, or else the refusal 0. A sent message stays readable.
 *
 * Parameters: ACCEPTORS, MAX_FAULTS, BALLOTS, LOST_DISKS, and OLD_DISKS, which is how many of the lost ones can be old.
 * Each BROKEN_ macro removes one rule.
 */

/* A vote encodes (ballot, value), ordered by ballot. Vote 0 is "none". */
#define VOTE(ballot, value) (2 * (ballot) + 2 + (value))
#define DECIDED_BALLOT (BALLOTS + 1)

#define INTACT 0
#define RESTARTED 1
#define LOST 2

/* Fields of an acceptor. A sent message is 0 if there is none. */
#define PROMISED 0
#define LAST_VOTE 1
#define INTEGRITY 2
#define SENT_VOTE(ballot) (3 + (ballot))              /* 1 + integrity */
#define SENT_PROMISE(ballot) (3 + BALLOTS + (ballot)) /* 1 + integrity + 3 * vote */
#define FIELDS (4 + 2 * BALLOTS)

#define GOAL_CLOSED_BEYOND_MAX_FAULTS 1

#include "committee.h"
#include "goals.h"

byte proposed_vote[BALLOTS + 1] = 0;
byte outcomes; /* mask */
byte lost_disk_count, old_disk_count;

/* Step arguments and temporaries. They are 0 between steps. */
byte acceptor, ballot, vote, reply_count, restarted_count, lost_count;

#ifdef BROKEN_LOSS_COUNTS_AS_RESTART
#define RECOVERY_QUORUM (QUORUM + MIN(restarted_count, MAX_FAULTS))
#elif defined(BROKEN_ONLY_KNOWN_LOSSES_COUNT)
#define RECOVERY_QUORUM (QUORUM + lost_count)
#else
#define RECOVERY_QUORUM (QUORUM + MAX(lost_count, MIN(restarted_count, MAX_FAULTS)))
#endif

inline count_reply(integrity) {
	reply_count++;
	restarted_count = restarted_count + ((integrity) != INTACT);
	lost_count = lost_count + ((integrity) == LOST)
}

/* The leader uses any subset of the promises: some are lost, and it can omit those that outrank a copy. */
inline propose_value() {
	for (acceptor : 0 .. ACCEPTORS - 1) {
		if
		:: skip
		:: FIELD(acceptor, SENT_PROMISE(ballot)) != 0 ->
			count_reply((FIELD(acceptor, SENT_PROMISE(ballot)) - 1) % 3);
			vote = MAX(vote, (FIELD(acceptor, SENT_PROMISE(ballot)) - 1) / 3)
#ifdef BROKEN_OMITTED_PROMISE_COUNTS
		:: FIELD(acceptor, SENT_PROMISE(ballot)) != 0 -> count_reply((FIELD(acceptor, SENT_PROMISE(ballot)) - 1) % 3)
#endif
		fi
	}
	if
	:: reply_count >= RECOVERY_QUORUM ->
		proposed_vote[ballot] = VOTE(ballot, vote % 2);
		for (acceptor : 0 .. ACCEPTORS - 1) {
			FIELD(acceptor, SENT_PROMISE(ballot)) = 0
		}
	:: else
	fi
}

/* A further vote never ends a quorum, so the leader can count all of them. */
inline send_vote(integrity) {
	d_step {
		FIELD(acceptor, SENT_VOTE(ballot)) = 1 + integrity;
		count_acceptors(reply_count, FIELD(row, SENT_VOTE(ballot)) != 0);
		count_acceptors(restarted_count, FIELD(row, SENT_VOTE(ballot)) > 1 + INTACT);
		count_acceptors(lost_count, FIELD(row, SENT_VOTE(ballot)) == 1 + LOST);
		outcomes = outcomes | (reply_count >= RECOVERY_QUORUM -> BIT(proposed_vote[ballot] % 2) : 0);
		assert(outcomes != 3);
		CHECK_GOAL(GOAL_CLOSED_BEYOND_MAX_FAULTS, reply_count >= RECOVERY_QUORUM && lost_count > MAX_FAULTS)
	}
}

#define MAY_PROMISE (proposed_vote[ballot] == 0 && FIELD(acceptor, SENT_PROMISE(ballot)) == 0)
#define MAY_VOTE (proposed_vote[ballot] != 0 && FIELD(acceptor, SENT_VOTE(ballot)) == 0)

inline send_reply() {
	if
	:: ballot >= FIELD(acceptor, PROMISED) && MAY_PROMISE ->
		FIELD(acceptor, PROMISED) = ballot;
		FIELD(acceptor, SENT_PROMISE(ballot)) = 1 + FIELD(acceptor, INTEGRITY) + 3 * FIELD(acceptor, LAST_VOTE)
	/* The floor keeps a restarted acceptor out of the rounds. */
	:: ballot >= FIELD(acceptor, PROMISED) && MAY_VOTE && (ballot > 0 || FIELD(acceptor, INTEGRITY) == INTACT) ->
		FIELD(acceptor, PROMISED) = ballot;
		FIELD(acceptor, LAST_VOTE) = proposed_vote[ballot];
		send_vote(FIELD(acceptor, INTEGRITY))
	/* An acceptor without a vote log stores nothing. */
	:: FIELD(acceptor, INTEGRITY) == LOST && MAY_PROMISE -> FIELD(acceptor, SENT_PROMISE(ballot)) = 1 + LOST
	:: FIELD(acceptor, INTEGRITY) == LOST && MAY_VOTE && ballot > 0 -> send_vote(LOST)
	:: else
	fi
}

inline lose_disk() {
	lost_disk_count++;
	if
	:: FIELD(acceptor, INTEGRITY) = LOST; FIELD(acceptor, PROMISED) = 0; FIELD(acceptor, LAST_VOTE) = 0
	/* A running acceptor loses the decision that has replaced its vote. */
	:: FIELD(acceptor, LAST_VOTE) >= VOTE(DECIDED_BALLOT, 0) ->
		FIELD(acceptor, LAST_VOTE) = 0;
#ifndef BROKEN_ZEROED_DECISION_UNNOTICED
		FIELD(acceptor, INTEGRITY) = LOST
#endif
	:: old_disk_count < OLD_DISKS ->
		old_disk_count++;
		FIELD(acceptor, INTEGRITY) = RESTARTED;
		FIELD(acceptor, PROMISED) = MIN(ballot, FIELD(acceptor, PROMISED));
		FIELD(acceptor, LAST_VOTE) = 0;
		if
		:: skip
		:: FIELD(acceptor, SENT_VOTE(ballot)) != 0 -> FIELD(acceptor, LAST_VOTE) = proposed_vote[ballot]
		fi
	fi
}

active proctype run_slot() {
	proposed_vote[0] = VOTE(0, 1);
	do
	:: atomic {
		select(ballot : 0 .. BALLOTS);
		if
		:: proposed_vote[ballot] == 0 -> propose_value()
		:: select(acceptor : 0 .. ACCEPTORS - 1);
			if
			:: send_reply()
			:: lost_disk_count < LOST_DISKS -> lose_disk()
			:: ballot == 0 && outcomes != 0 -> FIELD(acceptor, LAST_VOTE) = VOTE(DECIDED_BALLOT, outcomes / 2)
			/* A first start without a token looks like a loss, and is none. */
			:: ballot == 0 && FIELD(acceptor, PROMISED) == 0 && FIELD(acceptor, LAST_VOTE) == 0 -> FIELD(acceptor, INTEGRITY) = LOST
#ifdef BROKEN_LOSS_NOT_STORED
			:: FIELD(acceptor, INTEGRITY) = RESTARTED
#endif
			fi
		fi;
		d_step {
			acceptor = 0; ballot = 0; vote = 0; reply_count = 0; restarted_count = 0; lost_count = 0;
			sort_acceptors()
		}
	}
	od
}
