/*
 * Strides. Property: no acceptor ever votes in a slot that a decision implies. So neither a round nor recovery can
 * decide that slot otherwise than as refused.
 *
 * Each slot has at most one value, of which only the stride matters; consensus.pml establishes that no later ballot
 * replaces a chosen value. A slot gets its value from a quorum of promises, or from a direct predecessor without promises.
 * One slot at a time collects promises, which stay usable until the next does.
 * A restart forgets the promises and any votes: the disk can be old or empty.
 * The floor then covers the slots that the acceptor's votes imply: either by the stored horizons (horizon.pml), or by the
 * clock, if those slots have started before the restart. INSTANT_RESTART drops both assumptions.
 *
 * A second committee decides the slots from TERM_SLOT on, and its handover may lose every vote of the first.
 *
 * Parameters: ACCEPTORS, SLOTS, MAX_STRIDE, TERM_SLOT, and RESTARTS, which allows any number of them unless it is 0.
 * Each BROKEN_ macro removes one rule.
 */
/* The masks of the slots with a vote on the disk, with a vote that preceded its implied slots, and with a promise or a vote. */
#define VOTES 0
#define IMPLYING 1
#define BOUND 2
/* Each _END is the slot after the last one that it covers. */
#define NEXT_FLOOR_END 3
#define FLOOR_END 4
/* A promise for gather_slot: 0 for none, 1 without a predecessor, and else 2 plus the slot of its predecessor. */
#define PROMISE 5
#define FIELDS 6
#include "committee.h"

#define ROUND_UP(slot, stride) (((slot) + (stride) - 1) / (stride) * (stride))
#define NEXT_INSTANCE(slot) next_instances[slot]

#ifdef BROKEN_TERM_STARTS_IN_ANY_SLOT
#define TERM_START TERM_SLOT
#else
#define TERM_START ROUND_UP(TERM_SLOT, MAX_STRIDE)
#endif
#define IS_SAME_TERM(left, right) (((left) >= TERM_START) == ((right) >= TERM_START))

#ifdef INSTANT_RESTART
#define VOTE_FLOOR_END (slot + 1)
#else
#define VOTE_FLOOR_END NEXT_INSTANCE(slot)
#endif

#ifdef BROKEN_LATE_DECISION_IMPLIES_SLOTS
#define PRECEDES_IMPLIED true
#else
/* consensus.Acceptor.PrecedesSlotsUntil. It holds for every vote that is not late. */
#define PRECEDES_IMPLIED ((FIELD(id, BOUND) & (BIT(NEXT_INSTANCE(slot)) - BIT(slot + 1))) == 0)
#endif

/* The instance after each slot by the stride of its value, or 0 without a value. */
byte next_instances[SLOTS];
byte gather_slot;

/* Step arguments and temporaries. They are 0 between steps. */
byte id, slot, earlier, count;

inline count_implying_votes(voted_slot) {
	d_step { count_acceptors(count, HAS(FIELD(row, IMPLYING), voted_slot)) }
}

inline raise_next_floor(end_slot) {
	FIELD(id, NEXT_FLOOR_END) = (RESTARTS -> MAX(FIELD(id, NEXT_FLOOR_END), end_slot) : 0)
}

inline bind_slot() {
	/* No slot implies slot 0. */
	FIELD(id, BOUND) = (FIELD(id, BOUND) | BIT(slot)) & ~1;
	raise_next_floor(slot + 1)
}

inline send_promise() {
	earlier = slot;
	do
	:: earlier > 0 && !(HAS(FIELD(id, VOTES), earlier - 1) && IS_SAME_TERM(earlier - 1, slot)) -> earlier--
	:: else -> break
	od;
	FIELD(id, PROMISE) = earlier + 1;
	bind_slot()
}

inline choose_value() {
	select(count : 0 .. MAX_STRIDE / 2);
	NEXT_INSTANCE(slot) = MIN(ROUND_UP(slot + 1, BIT(count)), SLOTS)
}

inline start_gather() {
	gather_slot = slot;
	d_step {
		for (row : 0 .. ACCEPTORS - 1) {
			FIELD(row, PROMISE) = 0
		}
		skip
	}
}

/* rounds.Coordinator.selectValueOrWait, for a quorum whose newest predecessor is that of acceptor id. */
inline propose_gathered() {
	earlier = FIELD(id, PROMISE) - 1;
#ifdef BROKEN_UNDECIDED_PREDECESSOR_IGNORED
	if
	:: earlier > 0 -> earlier--; count_implying_votes(earlier); earlier = (count >= QUORUM -> earlier + 1 : 0)
	:: else
	fi;
#endif
	d_step { count_acceptors(count, FIELD(row, PROMISE) > 0 && FIELD(row, PROMISE) <= FIELD(id, PROMISE)) }
	if
	:: count >= QUORUM && (earlier == 0 || NEXT_INSTANCE(earlier - 1) <= slot) -> choose_value(); slot = SLOTS; start_gather()
	:: else
	fi
}

/* decisions.Table.FindDirectPredecessor. Any value may be decided, in time or not. */
inline propose_prepared() {
	select(earlier : 0 .. slot - 1);
	count_implying_votes(earlier);
#ifdef BROKEN_PREPARED_AFTER_LATE_DECISION
	count = QUORUM;
#endif
	if
	:: NEXT_INSTANCE(earlier) == slot && (count >= QUORUM || earlier == slot - 1) -> choose_value()
	:: else
	fi
}

inline cast_vote() {
	if
	:: PRECEDES_IMPLIED -> SET_BIT(FIELD(id, IMPLYING), slot)
	:: else
	fi;
	SET_BIT(FIELD(id, VOTES), slot);
	raise_next_floor(VOTE_FLOOR_END);
	bind_slot()
}

/* The disk keeps the votes before slot. */
inline restart_acceptor() {
	FIELD(id, VOTES) = FIELD(id, VOTES) & (BIT(slot) - 1);
	FIELD(id, FLOOR_END) = FIELD(id, NEXT_FLOOR_END);
	FIELD(id, BOUND) = 0
}

#define MAY_ACT (slot >= FIELD(id, FLOOR_END))

active proctype run_committee() {
end:
	do
	:: atomic {
		select(id : 0 .. ACCEPTORS - 1);
		select(slot : 0 .. SLOTS - 1);
		if
		:: id == 0 && NEXT_INSTANCE(slot) == 0 && slot != gather_slot -> start_gather()
		:: MAY_ACT && slot == gather_slot && FIELD(id, PROMISE) == 0 -> send_promise()
		:: slot == gather_slot && NEXT_INSTANCE(slot) == 0 && FIELD(id, PROMISE) > 0 -> propose_gathered()
		:: id == 0 && slot > 0 && NEXT_INSTANCE(slot) == 0 -> propose_prepared()
		:: MAY_ACT && NEXT_INSTANCE(slot) > 0 && slot < SLOTS - 1 && !HAS(FIELD(id, VOTES), slot) -> cast_vote()
		:: RESTARTS -> restart_acceptor()
		:: skip
		fi;
		d_step {
			/* A slot without a value has no vote. */
			for (earlier : 0 .. SLOTS - 2) {
				count_acceptors(count, HAS(FIELD(row, IMPLYING), earlier));
				for (slot : earlier + 1 .. SLOTS - 1) {
					assert(count < QUORUM || NEXT_INSTANCE(slot) == 0 || slot >= NEXT_INSTANCE(earlier))
				}
			}
			id = 0; slot = 0; earlier = 0; count = 0;
			sort_acceptors()
		}
	}
	od
}
