/*
 * Skipped slots. Property: a slot that a quorum has reported as skipped is never timely, earlier or later.
 *
 * An acceptor promises and votes in any slot above its floor, in any order and in any ballot. All votes of a slot that
 * are not late count together, which only adds timely slots. A report counts for good, as the coordinator keeps it.
 * A restart forgets the promises, and any votes: the disk can be old or empty. horizon.pml establishes that the floor
 * then covers every slot in which the acceptor has acted.
 *
 * The slots before FIRST_SLOT belong to another committee, and can become timely at any time.
 *
 * Parameters: ACCEPTORS, SLOTS, FIRST_SLOT and RESTARTS. Each BROKEN_ macro removes one rule.
 */
/* The masks of the slots with a vote, with a vote that was not late, and that were reported as skipped. */
#define VOTES 0
#define TIMELY 1
#define SKIPPED 2
/* Each _END is the slot after the last one that it covers. */
#define NEWEST_BOUND 3
#define ACTED_END 4
#define FLOOR_END 5
#define RETIRED_END 6
#define FIELDS 7
#include "committee.h"

#ifdef BROKEN_SKIPPED_BY_MINORITY
#define SKIP_QUORUM (QUORUM - 1)
#else
#define SKIP_QUORUM QUORUM
#endif

#ifdef BROKEN_SKIPPED_BELOW_FLOOR
#define IS_ABOVE_FLOOR(slot) true
#else
#define IS_ABOVE_FLOOR(slot) ((slot) >= FIELD(id, FLOOR_END))
#endif

#ifdef BROKEN_SKIPPED_IN_EARLIER_TERM
#define IS_IN_TERM(slot) true
#else
#define IS_IN_TERM(slot) ((slot) >= FIRST_SLOT)
#endif

#ifdef BROKEN_SKIPPED_AFTER_RETIREMENT
#define IS_RETAINED(slot) true
#else
#define IS_RETAINED(slot) ((slot) >= FIELD(id, RETIRED_END))
#endif

#ifdef BROKEN_SKIPPED_DESPITE_VOTE
#define LACKS_VOTE(slot) true
#else
#define LACKS_VOTE(slot) !HAS(FIELD(id, VOTES), slot)
#endif

#ifdef BROKEN_VOTE_AFTER_PROMISE_IS_TIMELY
#define IS_LATE false
#else
#define IS_LATE (FIELD(id, NEWEST_BOUND) > slot)
#endif

byte restart_count;

/* Step arguments and temporaries. They are 0 between steps. */
byte id, slot, earlier;
hidden byte reporter_count, voter_count;

/* consensus.Acceptor.Promise or Accept, followed by CountSkippedSlots. */
inline bind_slot() {
	FIELD(id, NEWEST_BOUND) = MAX(FIELD(id, NEWEST_BOUND), slot);
	FIELD(id, ACTED_END) = MAX(FIELD(id, ACTED_END), slot + 1);
	earlier = slot;
	do
	:: earlier > 0 && IS_ABOVE_FLOOR(earlier - 1) && IS_IN_TERM(earlier - 1) && IS_RETAINED(earlier - 1) && LACKS_VOTE(earlier - 1) ->
		earlier--;
		SET_BIT(FIELD(id, SKIPPED), earlier)
	:: else -> break
	od
}

inline cast_vote() {
	if
	:: !IS_LATE -> SET_BIT(FIELD(id, TIMELY), slot)
	:: else
	fi;
	SET_BIT(FIELD(id, VOTES), slot);
	bind_slot()
}

/* The disk keeps the votes before slot. */
inline restart_acceptor() {
	restart_count++;
	FIELD(id, VOTES) = FIELD(id, VOTES) & (BIT(slot) - 1);
	FIELD(id, FLOOR_END) = FIELD(id, ACTED_END);
	FIELD(id, NEWEST_BOUND) = 0;
	FIELD(id, RETIRED_END) = 0
}

#define MAY_ACT (slot >= FIRST_SLOT && slot >= FIELD(id, FLOOR_END) && slot >= FIELD(id, RETIRED_END))

active proctype run_committee() {
end:
	do
	:: atomic {
		select(id : 0 .. ACCEPTORS - 1);
		select(slot : 0 .. SLOTS - 1);
		if
		:: MAY_ACT -> bind_slot()
		:: MAY_ACT -> cast_vote()
		:: HAS(FIELD(id, VOTES), slot) -> CLEAR_BIT(FIELD(id, VOTES), slot); FIELD(id, RETIRED_END) = MAX(FIELD(id, RETIRED_END), slot + 1)
		:: restart_count < RESTARTS -> restart_acceptor()
		:: skip
		fi;
		for (slot : 0 .. SLOTS - 1) {
			count_acceptors(reporter_count, HAS(FIELD(row, SKIPPED), slot));
			count_acceptors(voter_count, HAS(FIELD(row, TIMELY), slot));
			assert(reporter_count < SKIP_QUORUM || slot >= FIRST_SLOT && voter_count < QUORUM)
		}
		id = 0; slot = 0; earlier = 0;
		d_step { sort_acceptors() }
	}
	od
}
