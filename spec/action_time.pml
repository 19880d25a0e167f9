/*
 * Action times within a slot, for one arbitrary controller, the subject, and any peer that has applied a later slot.
 * Property: if a read of the subject's output is valid, the peer has no other output before that read's valid_until,
 * apart from the offset of their clocks.
 *
 * now is the peer's time, in ticks. Each slot has an arbitrary output, roster and action time, so that time rises and
 * falls by any amount. Slot 0 is applied everywhere at the start. Any other slots can be skipped, as under a stride.
 * The subject learns decisions in any order, with the value or only as a record, which has no action time.
 * Its clock is behind the peer's by up to CLOCK_OFFSET, and steps freely within that range. A clock that is ahead only
 * shortens the validity. A lease ends one slot after its own slot is due, less a margin, in the committee's time.
 *
 * A named certificate of an anchor travels in the verdict of a carrier: the anchor or a later slot. It shows that the
 * subject holds a slot up to the anchor, or it counts the subject out and waits for its earlier leases.
 * It acts at the first boundary by which the carrier is due.
 * An action certificate shows nothing about the subject. It acts at any instant from its slot's due time on, once the
 * leases from all earlier slots have ended. If the action time has fallen so far that an earlier slot is due within one
 * slot of the boundary, it acts no sooner than that boundary, and a subject that knows both slots stays valid until then.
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

/* Step arguments. They are 0 between steps. */
byte slot, anchor, carrier, offset;
hidden byte other_slot, earlier_slot, until, not_before, is_deferred;

#define START(slot) ((slot) * SLOT_TICKS)
#define DUE(slot) (START(slot) + action_time[slot])
#define ROUND_UP(time) (((time) + SLOT_TICKS - 1) / SLOT_TICKS * SLOT_TICKS)
#define IS_TIMELY(slot) (!HAS(skipped, slot) && START(slot) <= now)
#define LEASE_END(slot) (DUE(slot) + SLOT_TICKS - MARGIN)

#ifdef BROKEN_VALID_WHILE_ARMED
#define VALIDITY_LIMIT(slot) (ROUND_UP(DUE(slot)) + SLOT_TICKS - MARGIN)
#else
#define VALIDITY_LIMIT(slot) LEASE_END(slot)
#endif

#if defined(BROKEN_VALID_UNTIL_DUE_SLOT)
#define VALUE_DUE(slot) ROUND_UP(DUE(slot))
#elif defined(BROKEN_ACTION_TIME_OF_APPLIED_SLOT)
#define VALUE_DUE(slot) (START(slot) + action_time[applied_slot])
#else
#define VALUE_DUE(slot) (is_deferred -> ROUND_UP(DUE(slot)) : DUE(slot))
#endif

/* decisions.Table.GetEarliestApplyTime */
#define DEFERS(earlier, slot) (!HAS(skipped, earlier) && DUE(earlier) + SLOT_TICKS >= ROUND_UP(DUE(slot)))

#ifdef BROKEN_VALID_ACROSS_BOUNDARY
#define NEXT_BOUNDARY 200
#else
#define NEXT_BOUNDARY ROUND_UP(now - offset + 1)
#endif

#if defined(BROKEN_APPLIED_WHEN_CARRIER_IS_DUE)
#define NAMED_APPLY_TIME ROUND_UP(DUE(carrier))
#elif defined(BROKEN_NAMED_MARK_BETWEEN_BOUNDARIES)
#define NAMED_APPLY_TIME MAX(DUE(slot), DUE(carrier))
#else
#define NAMED_APPLY_TIME MAX(ROUND_UP(DUE(slot)), ROUND_UP(DUE(carrier)))
#endif

/* lease.GetEarlierLeaseEnd. A holder that has acknowledged can have been read before it had the slot's action time. */
#if defined(BROKEN_COMPLETE_ROUND_AWAITS_NO_LEASE)
#define IS_LEASE_AWAITED(other_slot) (knowledge[slot] != VALUE && !HAS(skipped, other_slot))
#elif defined(BROKEN_ONLY_PREVIOUS_LEASE_CHECKED)
#define IS_LEASE_AWAITED(other_slot) ((other_slot) == slot - 1 && !HAS(skipped, other_slot))
#else
#define IS_LEASE_AWAITED(other_slot) (!HAS(skipped, other_slot))
#endif

#ifdef BROKEN_ACTION_BEFORE_DUE_TIME
#define EARLIEST_ACTION(slot) START(slot)
#else
#define EARLIEST_ACTION(slot) DUE(slot)
#endif

/* A read under the lease from slot. */
inline read_output() {
	until = MIN(VALIDITY_LIMIT(slot), NEXT_BOUNDARY + offset);
	for (other_slot : applied_slot + 1 .. SLOTS - 1) {
		is_deferred = false;
		for (earlier_slot : 0 .. other_slot - 1) {
			is_deferred = is_deferred || knowledge[earlier_slot] == VALUE && DEFERS(earlier_slot, other_slot)
		}
		if
		:: !HAS(skipped, other_slot) && knowledge[other_slot] == UNKNOWN && other_slot <= slot -> until = 0
		:: knowledge[other_slot] != UNKNOWN && HAS(outputs, other_slot) != HAS(outputs, applied_slot) ->
			until = MIN(until, (knowledge[other_slot] == VALUE -> VALUE_DUE(other_slot) : START(other_slot)) + offset)
		:: else
		fi
	}
	valid_until = (until > now -> until : 0);
	read_slot = (until > now -> applied_slot : 0)
}

inline issue_named_certificate() {
	not_before = 0;
	for (other_slot : 0 .. slot - 1) {
		if
		:: knowledge[slot] == UNKNOWN && HAS(listed, other_slot) -> not_before = MAX(not_before, LEASE_END(other_slot))
		:: else
		fi
	}
	marked_slot = slot;
	apply_at = MAX(NAMED_APPLY_TIME, not_before)
}

/* The earliest instant is the least safe one. */
inline issue_action_certificate() {
	not_before = now;
	for (other_slot : 0 .. slot - 1) {
		if
		:: IS_LEASE_AWAITED(other_slot) -> not_before = MAX(not_before, LEASE_END(other_slot));
#ifndef BROKEN_ISSUER_IGNORES_DEFERRAL
			not_before = MAX(not_before, (DEFERS(other_slot, slot) -> ROUND_UP(DUE(slot)) : 0))
#endif
		:: else
		fi
	}
	marked_slot = slot;
	apply_at = MAX(EARLIEST_ACTION(slot), not_before)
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
			skip;
			d_step { read_output() }
		:: marked_slot == 0 && slot > 0 && IS_TIMELY(slot) ->
			select(anchor : slot .. SLOTS - 1);
			select(carrier : anchor .. SLOTS - 1);
			if
			:: IS_TIMELY(anchor) && !HAS(skipped, carrier) && now + VERDICT_TAIL <= ROUND_UP(DUE(carrier)) ->
				d_step { issue_named_certificate() }
			:: else
			fi
		:: marked_slot == 0 && slot > 0 && IS_TIMELY(slot) -> d_step { issue_action_certificate() }
		:: skip
		fi;
		assert(marked_slot <= read_slot || HAS(outputs, marked_slot) == HAS(outputs, read_slot) || apply_at + CLOCK_OFFSET >= valid_until);
		slot = 0; anchor = 0; carrier = 0; offset = 0
	}
	od
}
