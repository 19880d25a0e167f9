/*
 * Action times within a slot, for one arbitrary controller, the subject, and any peer that has applied a later slot.
 * Property: if a read of the subject's output is valid, the peer has no other output before that read's valid_until,
 * apart from the offset of their clocks.
 *
 * now is the peer's time, in ticks. Each slot has an arbitrary output, roster and action time, so that time rises and
 * falls by any amount. Slot 0 is applied everywhere at the start. Any other slots can be skipped, as under a stride.
 * The subject learns decisions in any order, with the value or only as a record, which has no action time.
 * Its clock is behind the peer's by up to CLOCK_OFFSET, and steps freely within that range. A clock that is ahead only
 * shortens the validity. Leases last whole slots in the committee's time, which leases.pml establishes.
 *
 * A certificate of an anchor travels in the verdict of a carrier: the anchor or a later slot. It shows that the
 * subject holds a slot up to the anchor, or it counts the subject out and waits for its earlier leases.
 * It acts at the first boundary by which the carrier is due or, in the anchor's verdict, early: at the due time itself.
 *
 * Parameters: SLOTS, SLOT_TICKS, MAX_ACTION_TICKS and CLOCK_OFFSET. Each BROKEN_ macro removes one rule.
 */
#include "bits.h"

#define MARGIN 1
#define VERDICT_TAIL 1

#define UNKNOWN 0
#define RECORD 1
#define VALUE 2

byte now;
byte action_time[SLOTS];
byte outputs, listed, skipped; /* masks of slots */

byte knowledge[SLOTS];
byte applied_slot;

/* One valid read, and one certificate, which lets the peer apply marked_slot from apply_at. */
byte read_slot, valid_until, marked_slot, apply_at;
byte postponed; /* mask of the slots whose postponement the subject had at the read */
bool has_early_certificate;

/* Step arguments. They are 0 between steps. */
byte slot, anchor, carrier, offset;
bool acts_early;
hidden byte other_slot, until, not_before, is_allowed;

#define START(slot) ((slot) * SLOT_TICKS)
#define DUE(slot) (START(slot) + action_time[slot])
#define ROUND_UP(time) (((time) + SLOT_TICKS - 1) / SLOT_TICKS * SLOT_TICKS)
#define IS_TIMELY(slot) (!HAS(skipped, slot) && START(slot) <= now)
#define LEASE_END(slot) (ROUND_UP(DUE(slot)) + SLOT_TICKS - MARGIN)
#define ADVANCED_LEASE_END(slot) (DUE(slot) + SLOT_TICKS - MARGIN)

/* lease.GetValidityLimit */
#if defined(BROKEN_VALID_UNTIL_LEASE_END)
#define VALIDITY_LIMIT(slot) LEASE_END(slot)
#elif defined(BROKEN_VALID_BEYOND_VERDICT_TAIL)
#define VALIDITY_LIMIT(slot) MIN(LEASE_END(slot), MAX(ADVANCED_LEASE_END(slot), now + VERDICT_TAIL + 1))
#else
#define VALIDITY_LIMIT(slot) MIN(LEASE_END(slot), MAX(ADVANCED_LEASE_END(slot), now + VERDICT_TAIL))
#endif

#define ACT_TIME (acts_early -> DUE(carrier) : ROUND_UP(DUE(carrier)))

/* A postponement from all certifiers excludes an early certificate. */
#ifdef BROKEN_POSTPONED_BY_SOME_CERTIFIERS
#define IS_EXCLUDED false
#else
#define IS_EXCLUDED (has_early_certificate && HAS(postponed, marked_slot))
#endif

#if defined(BROKEN_VALID_UNTIL_DUE_SLOT)
#define VALUE_DUE(slot) ROUND_UP(DUE(slot))
#elif defined(BROKEN_ACTION_TIME_OF_APPLIED_SLOT)
#define VALUE_DUE(slot) (START(slot) + action_time[applied_slot])
#else
#define VALUE_DUE(slot) (HAS(postponed, slot) -> ROUND_UP(DUE(slot)) : DUE(slot))
#endif

#ifdef BROKEN_VALID_ACROSS_BOUNDARY
#define NEXT_BOUNDARY 200
#else
#define NEXT_BOUNDARY ROUND_UP(now - offset + 1)
#endif

#if defined(BROKEN_APPLIED_WHEN_CARRIER_IS_DUE)
#define APPLY_TIME ACT_TIME
#elif defined(BROKEN_EARLY_ACTION_BY_ANY_CERTIFICATE)
#define APPLY_TIME MAX(DUE(slot), ACT_TIME)
#else
#define APPLY_TIME (has_early_certificate -> DUE(slot) : MAX(ROUND_UP(DUE(slot)), ROUND_UP(DUE(carrier))))
#endif

/* lease.CanActEarly. A holder of such a lease can have been read before it had the anchor's action time. */
#if defined(BROKEN_ACTION_WITHIN_EARLIER_LEASE)
#define IS_LEASE_AWAITED(other_slot) false
#elif defined(BROKEN_ONLY_PREVIOUS_LEASE_CHECKED)
#define IS_LEASE_AWAITED(other_slot) ((other_slot) == anchor - 1 && !HAS(skipped, other_slot))
#else
#define IS_LEASE_AWAITED(other_slot) (!HAS(skipped, other_slot))
#endif

/* A read under the lease from slot. */
inline read_output() {
	until = MIN(VALIDITY_LIMIT(slot), NEXT_BOUNDARY + offset);
	for (other_slot : applied_slot + 1 .. SLOTS - 1) {
		if
		:: !HAS(skipped, other_slot) && knowledge[other_slot] == UNKNOWN && other_slot <= slot -> until = 0
		:: knowledge[other_slot] != UNKNOWN && HAS(outputs, other_slot) != HAS(outputs, applied_slot) ->
			until = MIN(until, (knowledge[other_slot] == VALUE -> VALUE_DUE(other_slot) : START(other_slot)) + offset)
		:: else
		fi
	}
	/* Only the postponements on which valid_until rests are kept. */
	for (other_slot : 0 .. SLOTS - 1) {
		if
		:: other_slot > applied_slot && knowledge[other_slot] == VALUE && until > MAX(now, DUE(other_slot) + offset)
		:: else -> CLEAR_BIT(postponed, other_slot)
		fi
	}
	valid_until = (until > now -> until : 0);
	read_slot = (until > now -> applied_slot : 0)
}

inline issue_certificate() {
	is_allowed = true;
	not_before = 0;
	for (other_slot : 0 .. anchor - 1) {
		is_allowed = is_allowed && (!acts_early || !IS_LEASE_AWAITED(other_slot) || ADVANCED_LEASE_END(other_slot) <= DUE(carrier));
		if
		:: knowledge[slot] == UNKNOWN && other_slot < slot && HAS(listed, other_slot) -> not_before = MAX(not_before, LEASE_END(other_slot))
		:: else
		fi
	}
	marked_slot = (is_allowed -> slot : 0);
	has_early_certificate = is_allowed && acts_early && slot == anchor;
	apply_at = (is_allowed -> MAX(APPLY_TIME, not_before) : 0)
}

/* The subject keeps its last output, and takes no lease from a slot that has started. */
inline restart_subject() {
	for (other_slot : 0 .. MIN(now / SLOT_TICKS, SLOTS - 1)) {
		knowledge[other_slot] = UNKNOWN;
#ifndef BROKEN_LEASE_FROM_BEFORE_RESTART
		CLEAR_BIT(listed, other_slot)
#endif
	}
	skip
}

inline decide_slots() {
	for (slot : 0 .. SLOTS - 1) {
		if
		:: slot > 0 -> SET_BIT(skipped, slot)
		:: select(offset : 1 .. MAX_ACTION_TICKS);
			action_time[slot] = offset;
			if :: slot > 0 -> SET_BIT(outputs, slot) :: skip fi;
			if :: SET_BIT(listed, slot) :: skip fi
		fi
	}
	skip
}

active proctype run_cluster() {
	atomic { decide_slots(); slot = 0; offset = 0 }
end:
	do
	:: atomic {
		valid_until == 0 || marked_slot == 0 ->
		select(slot : 0 .. SLOTS - 1);
		if
		:: slot == 0 && now < START(SLOTS - 1) + MAX_ACTION_TICKS && (valid_until == 0 || now + 1 < valid_until) -> now++
		:: slot == 0 && valid_until == 0 -> d_step { restart_subject() }
		:: valid_until == 0 && IS_TIMELY(slot) && knowledge[slot] == UNKNOWN -> knowledge[slot] = RECORD
		:: IS_TIMELY(slot) -> knowledge[slot] = VALUE
		:: valid_until == 0 && slot > applied_slot && knowledge[slot] == VALUE && DUE(slot) <= now -> applied_slot = slot
		:: valid_until == 0 && knowledge[slot] == VALUE && HAS(listed, slot) ->
			if :: now >= CLOCK_OFFSET -> offset = CLOCK_OFFSET :: skip fi;
			select(postponed : 0 .. BIT(SLOTS) - 1);
			skip;
			d_step { read_output() }
		:: marked_slot == 0 && slot > 0 && IS_TIMELY(slot) ->
			select(anchor : slot .. SLOTS - 1);
			select(carrier : anchor .. SLOTS - 1);
			if :: acts_early = carrier == anchor :: skip fi;
			if
			:: IS_TIMELY(anchor) && !HAS(skipped, carrier) && now + VERDICT_TAIL <= ACT_TIME -> d_step { issue_certificate() }
			:: else
			fi
		:: skip
		fi;
		assert(IS_EXCLUDED || marked_slot <= read_slot || HAS(outputs, marked_slot) == HAS(outputs, read_slot) || apply_at + CLOCK_OFFSET >= valid_until);
		slot = 0; anchor = 0; carrier = 0; offset = 0; acts_early = false
	}
	od
}
