/*
 * The validity rule, for one arbitrary controller, the subject, and any peer that has applied a later slot.
 * Property: if the subject's output is valid, it equals the peer's.
 *
 * Time advances in slots, and slot s starts at time s. Each slot has an arbitrary output or none, action delay and
 * roster. Slot 0 is applied everywhere at the start. The subject learns decisions in any order: with an output,
 * late (with the value, but no output), or from recovery (without the value, and so without the action delay).
 *
 * The peer applies a slot once it is due and certified. The certificate shows that the subject holds the decision,
 * or it counts the subject out, listed or not, and names a boundary by which its leases from earlier slots have ended, which leases.pml
 * establishes. Any later boundary is covered, because no step is forced. The subject is armed whenever it has a lease,
 * which is more often than in the engine. Clock errors are not modelled.
 *
 * Parameters: SLOTS, MAX_DELAY, LEASE_SLOTS. Each BROKEN_ macro removes one rule.
 */
#include "bits.h"

#define UNKNOWN 0
#define RECOVERED 1
#define LATE 2
#define WITH_OUTPUT 3

/* The output of a value without an output state. */
#define NO_STATE 2

byte now = 1;
byte output[SLOTS], delay[SLOTS];
byte listed; /* mask of slots whose decision gives the subject a lease */

byte knowledge[SLOTS];
byte applied_slot, peer_slot;
bool was_valid; /* only for BROKEN_CACHED_VALIDITY */

/* Step arguments and temporaries. They are 0 between steps. */
byte slot, index, lease_slot, newest_due, assumed_delay;
bool is_valid, is_certified;

#define IS_DUE(slot) ((slot) + delay[slot] <= now)
#define HAS_LEASE(slot) (HAS(listed, slot) && now < (slot) + LEASE_SLOTS)

#ifdef BROKEN_APPLIED_BEFORE_DUE
#define MAY_APPLY(slot) ((slot) < now && output[slot] != NO_STATE)
#elif defined(BROKEN_STATELESS_SLOT_APPLIED)
#define MAY_APPLY(slot) IS_DUE(slot)
#else
#define MAY_APPLY(slot) (IS_DUE(slot) && output[slot] != NO_STATE)
#endif

/* A slot of unknown delay is due from its first boundary, unless it is newer than the slot that grants the lease. */
#ifdef BROKEN_ASSUMED_DELAY_IN_GAP
#define UNKNOWN_DELAY assumed_delay
#else
#define UNKNOWN_DELAY (index > lease_slot -> assumed_delay : 1)
#endif
#ifdef BROKEN_ASSUMED_DELAY_OF_RECOVERED_SLOT
#define RECOVERED_DELAY assumed_delay
#else
#define RECOVERED_DELAY 1
#endif
#define SEEMS_DUE (index + (knowledge[index] >= LATE -> delay[index] : (knowledge[index] == RECOVERED -> RECOVERED_DELAY : UNKNOWN_DELAY)) <= now)

/* A late slot is compared by its value. A rule that makes it invalidate the output is a subset of this one. */
#if defined(BROKEN_SLOT_WITHOUT_OUTPUT_SKIPPED)
#define LEAVES_OUTPUT (knowledge[index] != UNKNOWN && (knowledge[index] != WITH_OUTPUT || output[index] == output[applied_slot]))
#elif defined(BROKEN_UNKNOWN_SLOT_SKIPPED)
#define LEAVES_OUTPUT (knowledge[index] == UNKNOWN || (knowledge[index] >= LATE && output[index] == output[applied_slot]))
#else
#define LEAVES_OUTPUT (knowledge[index] >= LATE && (output[index] == output[applied_slot] || output[index] == NO_STATE))
#endif

#ifdef BROKEN_ONLY_NEWEST_DUE_SLOT
#define IS_CHECKED (index == newest_due)
#else
#define IS_CHECKED SEEMS_DUE
#endif

/* The earliest slot whose lease lasts is the least safe choice. */
#ifdef BROKEN_GAP_AFTER_EXPIRED_LEASE
#define IS_LEASE_SLOT (!is_valid && !(knowledge[lease_slot] >= LATE && HAS(listed, lease_slot)))
#else
#define IS_LEASE_SLOT (!is_valid)
#endif

inline compute_validity() {
	assumed_delay = delay[applied_slot];
	for (index : 0 .. SLOTS - 1) {
		lease_slot = (IS_LEASE_SLOT -> index : lease_slot);
		assumed_delay = (knowledge[index] >= LATE -> delay[index] : assumed_delay);
		is_valid = is_valid || (knowledge[index] >= LATE && HAS_LEASE(index))
	}
#ifdef BROKEN_VALID_WITHOUT_LEASE
	lease_slot = (is_valid -> lease_slot : 0);
	is_valid = true;
#endif
	for (index : 0 .. SLOTS - 1) {
		newest_due = (SEEMS_DUE -> index : newest_due)
	}
	for (index : applied_slot + 1 .. SLOTS - 1) {
		is_valid = is_valid && (!IS_CHECKED || LEAVES_OUTPUT)
	}
#ifdef BROKEN_CACHED_VALIDITY
	is_valid = is_valid || was_valid;
	was_valid = is_valid;
#endif
	skip
}

inline check_certificate() {
	is_certified = true;
#ifndef BROKEN_NAMED_BOUNDARY_IGNORED
	for (index : 0 .. slot - 1) {
		is_certified = is_certified && !HAS_LEASE(index)
	}
#endif
#ifdef BROKEN_APPLIED_WITHOUT_CERTIFICATE
	is_certified = true;
#endif
	is_certified = is_certified || knowledge[slot] != UNKNOWN
}

/* The subject keeps its last output, and takes no lease from a slot that has started. */
inline restart_subject() {
	for (index : 0 .. MIN(now, SLOTS - 1)) {
		knowledge[index] = UNKNOWN;
#ifndef BROKEN_OLD_LEASE_AFTER_RESTART
		listed = listed & ~BIT(index)
#endif
	}
	was_valid = false
}

active proctype run_cluster() {
	atomic {
		for (slot : 0 .. SLOTS - 1) {
			if :: slot > 0 -> output[slot] = 1 :: slot > 0 -> output[slot] = NO_STATE :: skip fi;
			if :: SET_BIT(listed, slot) :: skip fi;
			select(index : 1 .. MAX_DELAY);
			delay[slot] = index
		}
		knowledge[0] = WITH_OUTPUT; slot = 0; index = 0
	}
	do
	:: atomic {
		select(slot : 1 .. SLOTS - 1);
		if
		:: now < SLOTS - 1 + MAX_DELAY -> now++; was_valid = false
		:: slot <= now && knowledge[slot] < RECOVERED -> knowledge[slot] = RECOVERED
		:: slot <= now && knowledge[slot] < LATE -> knowledge[slot] = LATE
		:: slot <= now -> knowledge[slot] = WITH_OUTPUT
		:: slot > applied_slot && knowledge[slot] == WITH_OUTPUT && MAY_APPLY(slot) -> applied_slot = slot
		:: slot > peer_slot && MAY_APPLY(slot) ->
			d_step { check_certificate(); peer_slot = (is_certified -> slot : peer_slot) }
		:: d_step { restart_subject() }
		fi;
		d_step {
			compute_validity();
			assert(peer_slot <= applied_slot || !is_valid || output[peer_slot] == output[applied_slot]);
			slot = 0; index = 0; lease_slot = 0; newest_due = 0; assumed_delay = 0;
			is_valid = false; is_certified = false
		}
	}
	od
}
