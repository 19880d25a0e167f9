/*
 * The output chain across the start of a term. The old committee has the slots 1 to OLD_SLOTS, and the new one the next.
 * Properties of every state that is proposed in the new term:
 *   - its base is no older than any old slot that ever has an output, so it descends from that slot (chain.pml);
 *   - a majority of the old committee has stored its base, so that recovery of the base's slot finds it;
 *   - a majority of the old committee has stored the choice, so that no horizon read completes in the old term any more.
 *
 * Each old slot has one value. The last one is decided only by acceptors that know the choice: seal.pml establishes that the others
 * are no majority, and the datagram's tag keeps the votes of both groups apart. A new acceptor is reduced to what it reports in a promise,
 * and any report can become the base. Every old acceptor can be a new one too. One read runs at a time.
 *
 * Parameters: ACCEPTORS and MAX_FAULTS of the old committee, OLD_SLOTS, LOST_DISKS. Each BROKEN_ macro removes one rule.
 */

/* Fields of an old acceptor. */
#define KNOWS_CHOICE 0
#define FIRST_TIMELY_SLOT 1 /* votes for earlier slots are late */
#define STORED 2            /* mask of the slots whose value is on its disk */
#define EVER_STORED 3       /* the same with what it has lost */
#define VOTED 4             /* mask */
#define IS_UNCONFIRMED 5    /* it has restarted */
#define ANSWER 6            /* 1 + the slot that it has reported to the read in progress, or 0 */
#define FIELDS 7

#include "committee.h"
#include "goals.h"

#define GOAL_UNDECIDED_BASE 1

byte timely_vote_count[OLD_SLOTS + 1];
byte bases; /* mask of the bases of the new term's states. Slot 0 is a decided one before the others. */
byte lost_disk_count;
/* The read in progress. */
byte read_newest, read_unconfirmed_count;

/* Step arguments and temporaries. They are 0 between steps. */
byte acceptor, slot, newest, vote_count, answer_count, holder_count, other_count;
hidden byte slot_index;

#define OWN(field) FIELD(acceptor, field)

#ifdef BROKEN_PLAIN_HANDOVER_QUORUM
#define COVERS_EVERY_MAJORITY (answer_count >= QUORUM)
#else
#define COVERS_EVERY_MAJORITY (answer_count >= QUORUM + MIN(read_unconfirmed_count, OLD_DISK_LIMIT))
#endif

#ifdef BROKEN_NO_WRITE_BACK
#define IS_ON_MAJORITY true
#else
#define IS_ON_MAJORITY (read_newest == 0 || holder_count >= QUORUM)
#endif

#ifdef BROKEN_ANY_DECISION_HANDS_OVER
#define IS_FINAL_SLOT true
#else
#define IS_FINAL_SLOT (slot == OLD_SLOTS)
#endif

inline store_value(stored_slot) {
	SET_BIT(OWN(STORED), stored_slot);
	SET_BIT(OWN(EVER_STORED), stored_slot)
}

inline send_vote() {
	store_value(slot);
	SET_BIT(OWN(VOTED), slot);
	timely_vote_count[slot] = timely_vote_count[slot] + (slot >= OWN(FIRST_TIMELY_SLOT));
	OWN(FIRST_TIMELY_SLOT) = MAX(OWN(FIRST_TIMELY_SLOT), slot)
}

inline answer_read() {
#ifndef BROKEN_TIMELY_VOTE_AFTER_HANDOVER
	OWN(FIRST_TIMELY_SLOT) = OLD_SLOTS + 1;
#endif
	read_unconfirmed_count = read_unconfirmed_count + (OWN(ANSWER) == 0 && OWN(IS_UNCONFIRMED));
	OWN(ANSWER) = 1 + newest;
	read_newest = MAX(read_newest, newest)
}

inline propose_from(base) {
	SET_BIT(bases, base);
	count_acceptors(other_count, HAS(FIELD(row, EVER_STORED), base));
	assert(base == 0 || other_count >= QUORUM);
	count_acceptors(other_count, FIELD(row, KNOWS_CHOICE));
	assert(other_count >= QUORUM);
	count_acceptors(other_count, HAS(FIELD(row, VOTED), base));
	CHECK_GOAL(GOAL_UNDECIDED_BASE, base != 0 && other_count < QUORUM)
}

inline finish_read() {
#ifdef BROKEN_OWN_OLD_VOTE_REPORTED
	read_newest = MAX(read_newest, newest);
#endif
	propose_from(read_newest);
	for (row : 0 .. ACCEPTORS - 1) {
		FIELD(row, ANSWER) = 0
	}
	read_newest = 0; read_unconfirmed_count = 0
}

#ifdef BROKEN_TAG_WITHOUT_TERM
#define ACCEPTS_TAG true
#else
#define ACCEPTS_TAG OWN(KNOWS_CHOICE)
#endif

active proctype start_term() {
	do
	:: atomic {
		select(slot : 1 .. OLD_SLOTS);
		select(acceptor : 0 .. ACCEPTORS - 1);
		skip;
		d_step {
			count_acceptors(vote_count, HAS(FIELD(row, VOTED), slot));
			count_acceptors(answer_count, FIELD(row, ANSWER) != 0);
			count_acceptors(holder_count, FIELD(row, ANSWER) == 1 + read_newest);
			for (slot_index : 1 .. OLD_SLOTS) {
				newest = (HAS(OWN(STORED), slot_index) -> slot_index : newest)
			}
			skip
		}
		if
		:: !HAS(OWN(EVER_STORED), slot) && (slot < OLD_SLOTS || ACCEPTS_TAG) -> d_step { send_vote() }
		:: ACCEPTS_TAG -> d_step { answer_read() }
		:: ACCEPTS_TAG && read_newest != 0 -> d_step { store_value(read_newest) }
		:: COVERS_EVERY_MAJORITY && IS_ON_MAJORITY -> d_step { finish_read() }
		:: vote_count >= QUORUM && IS_FINAL_SLOT -> d_step { propose_from(slot) }
#ifdef BROKEN_LAST_VOTE_HANDS_OVER
		:: newest == OLD_SLOTS -> d_step { propose_from(newest) }
#endif
		:: OWN(KNOWS_CHOICE) = true
		:: lost_disk_count < LOST_DISKS -> lost_disk_count++; OWN(STORED) = 0; OWN(IS_UNCONFIRMED) = true
		fi;
		d_step {
			for (slot_index : 1 .. OLD_SLOTS) {
				assert(timely_vote_count[slot_index] < QUORUM || (bases & (BIT(slot_index) - 1)) == 0)
			}
			acceptor = 0; slot = 0; newest = 0; vote_count = 0; answer_count = 0; holder_count = 0; other_count = 0;
			sort_acceptors()
		}
	}
	od
}
