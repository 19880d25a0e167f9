/*
 * The end of a term: its committee chooses the successor and the successor's start slot, in one Paxos instance whose
 * requests also seal the acceptors. The model follows one arbitrary slot S, and the acceptors that do not know the choice.
 * Properties: at most one successor is chosen; and if its start slot is S or earlier, those acceptors never decide S.
 *
 * Seals and start slots are only compared with S and combined with max, so each is one bit: "excludes S". Each ballot has
 * another leader with another configuration, and a leader that is killed is one that takes no further step.
 * A restarted acceptor's floor covers its earlier vote in S, which horizon.pml establishes. A lost disk has no seal record.
 * The horizon read takes the fewest replies that the engine accepts, and one read runs at a time.
 *
 * Parameters: ACCEPTORS, MAX_FAULTS, BALLOTS, RESTARTS, LOST_DISKS, and optionally LACKS_ACCEPTORS. Each BROKEN_ macro removes one rule.
 */

/* Fields of an acceptor. */
#define SEAL 0         /* one of the three constants below */
#define PROMISED 1
#define ACCEPTED 2
#define VOTE 3         /* in S: one of the three constants below */
#define IS_RESTARTED 4 /* it found a seal at its start */
#define READ 5         /* one of the three constants below */
#define HAS_ANSWERED_READ 6
#define REPLIED 7      /* mask of the ballots whose current phase has counted its reply */
#define FIELDS 8

#define UNSEALED 0
#define SEALED_AFTER_SLOT 1
#define SEALED_FROM_SLOT 2

#define NEVER 0
#define SINCE_START 1
#define BEFORE_START 2

#define HAS_FLOOR 0
#define READ_PENDING 1
#define READ_RUNNING 2

#include "committee.h"
#include "goals.h"

#define GOAL_CHOSEN_AFTER_LOST_DISK 1
#define GOAL_RIVAL_COMPLETES_CHOICE 2

#define PHASE_SEAL 0
#define PHASE_PREPARE 1
#define PHASE_ACCEPT 2
#define PHASE_CHOSEN 3

/* A successor is named by the ballot that created it. */
byte phase[BALLOTS + 1], reply_count[BALLOTS + 1], restarted_count[BALLOTS + 1], highest_accepted[BALLOTS + 1], successor_of[BALLOTS + 1];
bool permits_slot[BALLOTS + 1]; /* a seal that the ballot has counted does not exclude S */
byte chosen, restart_count, lost_disk_count;
/* The horizon read in progress. These are 0 between reads. */
bool is_reading, read_has_seal;
byte read_count, read_promised, read_accepted;

/* Step arguments and temporaries. They are 0 between steps. */
byte acceptor, ballot, requested_seal, vote_count;

#define OWN(field) FIELD(acceptor, field)

/* A leader that finds more than MAX_FAULTS acceptors down does without the margin for more than OLD_DISK_LIMIT lost disks. */
#if defined(BROKEN_PLAIN_MAJORITY)
#define PHASE_QUORUM QUORUM
#elif defined(LACKS_ACCEPTORS) || defined(BROKEN_MAJORITY_OF_SEALS)
#define PHASE_QUORUM (QUORUM + MIN(restarted_count[ballot], OLD_DISK_LIMIT))
#elif defined(BROKEN_RESTARTED_REPLY_COUNTS)
#define PHASE_QUORUM (ACCEPTORS - MAX_FAULTS)
#else
#define PHASE_QUORUM MAX(ACCEPTORS - MAX_FAULTS, QUORUM + MIN(restarted_count[ballot], OLD_DISK_LIMIT))
#endif

#if defined(BROKEN_SEAL_BELOW_VOTE)
#define REPORT_EXCLUDES_SLOT (OWN(SEAL) == SEALED_FROM_SLOT)
#elif defined(BROKEN_SEAL_BELOW_FLOOR)
#define REPORT_EXCLUDES_SLOT (OWN(SEAL) == SEALED_FROM_SLOT && OWN(VOTE) != SINCE_START)
#elif defined(BROKEN_START_BEFORE_A_SEAL)
#define REPORT_EXCLUDES_SLOT (OWN(VOTE) == NEVER)
#else
#define REPORT_EXCLUDES_SLOT (OWN(SEAL) == SEALED_FROM_SLOT && OWN(VOTE) == NEVER)
#endif

#ifdef BROKEN_SUCCESSOR_PROMISE_IGNORED
#define ADMITS_BALLOT true
#else
#define ADMITS_BALLOT (phase[ballot] == PHASE_SEAL || ballot >= OWN(PROMISED))
#endif

inline finish_phase() {
	if
	:: phase[ballot] == PHASE_PREPARE -> successor_of[ballot] = (highest_accepted[ballot] != 0 -> successor_of[highest_accepted[ballot]] : ballot)
	:: phase[ballot] == PHASE_ACCEPT ->
		assert(chosen == 0 || chosen == successor_of[ballot]);
		chosen = successor_of[ballot];
		CHECK_GOAL(GOAL_CHOSEN_AFTER_LOST_DISK, lost_disk_count > 0 && restarted_count[ballot] > 0 && !permits_slot[chosen]);
		CHECK_GOAL(GOAL_RIVAL_COMPLETES_CHOICE, chosen != ballot)
	:: else
	fi;
	for (row : 0 .. ACCEPTORS - 1) {
		CLEAR_BIT(FIELD(row, REPLIED), ballot)
	}
	phase[ballot]++; reply_count[ballot] = 0; restarted_count[ballot] = 0; highest_accepted[ballot] = 0
}

inline handle_request() {
	OWN(SEAL) = (OWN(SEAL) == UNSEALED -> requested_seal : OWN(SEAL));
#if BALLOTS > 1
	OWN(PROMISED) = MAX(OWN(PROMISED), (phase[ballot] == PHASE_SEAL -> 0 : ballot));
	OWN(ACCEPTED) = (phase[ballot] >= PHASE_ACCEPT -> ballot : OWN(ACCEPTED))
#endif
}

inline count_reply() {
	SET_BIT(OWN(REPLIED), ballot);
	reply_count[ballot]++;
	restarted_count[ballot] = MIN(restarted_count[ballot] + OWN(IS_RESTARTED), OLD_DISK_LIMIT);
	if
	:: phase[ballot] == PHASE_PREPARE ->
#ifndef BROKEN_ACCEPTED_SUCCESSOR_IGNORED
		highest_accepted[ballot] = MAX(highest_accepted[ballot], OWN(ACCEPTED));
#endif
		permits_slot[ballot] = permits_slot[ballot] || !REPORT_EXCLUDES_SLOT
	:: else
	fi;
	if
	:: reply_count[ballot] >= PHASE_QUORUM -> finish_phase()
	:: else
	fi
}

inline restart_acceptor() {
	restart_count++;
	OWN(READ) = READ_PENDING;
	OWN(IS_RESTARTED) = false;
#ifdef BROKEN_SEAL_BELOW_FLOOR
	OWN(VOTE) = (OWN(VOTE) == NEVER -> NEVER : BEFORE_START);
#endif
	if
	:: skip
	:: lost_disk_count < LOST_DISKS -> lost_disk_count++; OWN(SEAL) = UNSEALED; OWN(PROMISED) = 0; OWN(ACCEPTED) = 0
#ifdef BROKEN_SEAL_NOT_SYNCED
	:: OWN(SEAL) = UNSEALED
#endif
	fi
}

inline answer_read() {
	OWN(HAS_ANSWERED_READ) = true;
	read_count++;
#ifdef BROKEN_READ_WITHOUT_SEALS
	read_has_seal = read_has_seal || OWN(READ) == READ_RUNNING && OWN(SEAL) != UNSEALED;
#else
	read_has_seal = read_has_seal || OWN(SEAL) != UNSEALED;
#endif
	read_promised = MAX(read_promised, OWN(PROMISED));
	read_accepted = MAX(read_accepted, OWN(ACCEPTED))
}

/* The seal of an earlier process can have begun at any slot, so the acceptor stops at once. */
inline finish_read() {
	OWN(READ) = HAS_FLOOR;
	OWN(SEAL) = (read_has_seal -> SEALED_FROM_SLOT : UNSEALED);
	OWN(IS_RESTARTED) = read_has_seal;
	OWN(PROMISED) = read_promised;
	OWN(ACCEPTED) = read_accepted;
	for (row : 0 .. ACCEPTORS - 1) {
		FIELD(row, HAS_ANSWERED_READ) = false
	}
	is_reading = false; read_has_seal = false; read_count = 0; read_promised = 0; read_accepted = 0
}

#define MAY_REPLY (OWN(READ) == HAS_FLOOR && ADMITS_BALLOT && phase[ballot] != PHASE_CHOSEN && !HAS(OWN(REPLIED), ballot))

active proctype end_term() {
#ifdef BROKEN_NO_SEAL_PHASE
	d_step {
		for (row : 1 .. BALLOTS) {
			phase[row] = PHASE_PREPARE
		}
		skip
	}
#endif
	do
	:: atomic {
		select(ballot : 1 .. BALLOTS);
		select(acceptor : 0 .. ACCEPTORS - 1);
		if
		:: ballot == BALLOTS && OWN(READ) == HAS_FLOOR && OWN(VOTE) == NEVER && OWN(SEAL) != SEALED_FROM_SLOT -> OWN(VOTE) = SINCE_START
		:: MAY_REPLY ->
			select(requested_seal : SEALED_AFTER_SLOT .. SEALED_FROM_SLOT);
			if
			:: d_step { handle_request() } /* the reply is lost */
			:: d_step { handle_request(); count_reply() }
			fi
		:: ballot == BALLOTS && OWN(READ) == HAS_FLOOR && restart_count < RESTARTS -> restart_acceptor()
		:: ballot == BALLOTS && OWN(READ) == READ_PENDING && !is_reading -> d_step { is_reading = true; OWN(READ) = READ_RUNNING; answer_read() }
		:: ballot == BALLOTS && is_reading && !OWN(HAS_ANSWERED_READ) -> d_step { answer_read() }
		:: ballot == BALLOTS && OWN(READ) == READ_RUNNING && read_count >= QUORUM + OLD_DISK_LIMIT -> d_step { finish_read() }
		:: else
		fi;
		d_step {
			count_acceptors(vote_count, FIELD(row, VOTE) != NEVER);
			assert(chosen == 0 || permits_slot[chosen] || vote_count < QUORUM);
			acceptor = 0; ballot = 0; requested_seal = 0; vote_count = 0;
			sort_acceptors()
		}
	}
	od
}
