/*
 * Leases and certificates, for one certificate and one arbitrary controller, the holder.
 * Property: whenever any controller uses the certificate, the holder either has what it states or is not live.
 *
 * Every certificate states that each live controller holds the anchor's decision. A full one also states one other
 * level of any slot. A timeout certificate counts out a holder that may be listed, and states nothing else.
 * An action certificate names nobody, so it counts out every holder, and states nothing else either.
 * The holder has the decisions of the run of slots from which it takes its lease, and need not have any other.
 *
 * Each slot's roster lists the holder or not, and has any action delay up to MAX_DELAY. The slot is due at that boundary,
 * or ADVANCE ticks before it. Its leases end one slot later, less a margin. Its lookback is
 * the least that rounds.selectRoster permits; a larger one only removes behaviors. One slot may be late,
 * and the next may then skip it as a base. chain.pml establishes that no slot skips a timely one.
 * Messages take any time. The other rules are those of the packages lease and certification.
 *
 * now is the committee's time, in ticks. A controller's frame gives it bounds Low <= now <= High, each
 * up to its own uncertainty away. Every test is monotonic in a bound, so it takes the least safe reading.
 *
 * Parameters: SLOTS, MAX_DELAY, ADVANCE, RESTARTS and TIMEOUTS (0 or 1), and FRAME_SKEW: by how many ticks the committee's clocks
 * can have moved between the holder's frame and the user's. Each BROKEN_ macro removes one rule.
 */
#include "bits.h"

#ifndef FRAME_SKEW
#define FRAME_SKEW 1
#endif

#ifndef TIMEOUTS
#define TIMEOUTS 1
#endif

#ifndef ADVANCE
#define ADVANCE 0
#endif

#define SLOT_TICKS 4
#define VOTE_LEAD 2
#define HOLDER_UNCERTAINTY 3
#define USER_UNCERTAINTY 1
#define START(slot) (((slot) + 1) * SLOT_TICKS)

#ifdef BROKEN_NO_SKEW_ALLOWANCE
#define SKEW_ALLOWANCE 0
#else
#define SKEW_ALLOWANCE 1
#endif

byte listed; /* mask of the slots whose rosters list the holder */
byte advanced; /* mask of the slots that are due before their boundary */
byte delay[SLOTS], lookback[SLOTS];
byte late_slot, anchor, now;

/* The holder. first_slot is the first one that was decided after its start. */
bool has_level, has_acknowledged, has_restarted;
byte first_slot;

/* Step arguments and temporaries. They are 0 between steps. */
byte slot, base, not_before;
bool lacks_anchor;
hidden byte first, granting;

#if defined(BROKEN_LEASE_END_BY_LOW_BOUND)
#define HOLDER_HIGH (now - HOLDER_UNCERTAINTY)
#elif defined(BROKEN_ONE_UNCERTAINTY_FOR_ALL_LINKS)
#define HOLDER_HIGH (now - HOLDER_UNCERTAINTY + USER_UNCERTAINTY)
#else
#define HOLDER_HIGH (now - FRAME_SKEW)
#endif

#ifdef BROKEN_LEASE_START_BY_HIGH_BOUND
#define HOLDER_LOW (now + HOLDER_UNCERTAINTY)
#else
#define HOLDER_LOW (now + FRAME_SKEW)
#endif

#ifdef BROKEN_NOT_BEFORE_BY_HIGH_BOUND
#define USER_LOW (now + USER_UNCERTAINTY)
#else
#define USER_LOW now
#endif

#ifdef BROKEN_EXPIRY_BY_LOW_BOUND
#define USER_HIGH (now - USER_UNCERTAINTY)
#else
#define USER_HIGH now
#endif

/* Slower links have both a longer action delay and a wider margin. */
#define MARGIN(slot) delay[slot]
#define DUE(slot) (START((slot) + delay[slot]) - (HAS(advanced, slot) -> ADVANCE : 0))
#define LEASE_END(slot, margin) (DUE(slot) + SLOT_TICKS - (margin))
#define LOOKBACK_END(slot) START((slot) + lookback[slot])

/* Without the lease rule in the schedule digest, a holder could run a release whose leases ignore the advance. */
#ifdef BROKEN_HOLDER_WITH_LONGER_LEASES
#define HOLDER_LEASE_END(slot) (START((slot) + delay[slot] + 1) - MARGIN(slot))
#else
#define HOLDER_LEASE_END(slot) LEASE_END(slot, MARGIN(slot))
#endif

#ifdef BROKEN_MARGIN_OF_LATER_ROSTER
#define ASSUMED_LEASE_END(later) LEASE_END((later) - 1, MARGIN(later))
#else
#define ASSUMED_LEASE_END(later) LEASE_END((later) - 1, MARGIN((later) - 1))
#endif

#ifdef BROKEN_LATE_EXPIRY
#define ANCHOR_EXPIRY START(anchor + delay[anchor] + 3)
#else
#define ANCHOR_EXPIRY START(anchor + delay[anchor] + 2)
#endif

/* In the verdict of a timely next slot, a certificate lasts until one slot after that is due. */
#if defined(BROKEN_EXPIRY_BY_LATE_SLOT)
#define VERDICT_EXPIRY (anchor + 1 < SLOTS -> START(anchor + delay[anchor + 1] + 2) : 0)
#elif defined(BROKEN_LATE_VERDICT_EXPIRY)
#define VERDICT_EXPIRY (anchor + 1 < SLOTS && anchor + 1 != late_slot -> START(anchor + delay[anchor + 1] + 3) : 0)
#else
#define VERDICT_EXPIRY (anchor + 1 < SLOTS && anchor + 1 != late_slot -> START(anchor + delay[anchor + 1] + 2) : 0)
#endif
#define EXPIRY MAX(ANCHOR_EXPIRY, VERDICT_EXPIRY)

#ifdef BROKEN_EARLY_LEASE_START
#define LEASE_START(slot) LOOKBACK_END(slot)
#else
#define LEASE_START(slot) (LOOKBACK_END(slot) + SLOT_TICKS)
#endif

#if defined(BROKEN_LOOKBACK_OF_OWN_DELAY)
#define MIN_LOOKBACK 0
#elif defined(BROKEN_LOOKBACK_OF_BASE_DELAY)
#define MIN_LOOKBACK delay[base]
#else
#define MIN_LOOKBACK MAX(delay[base], lookback[base] - 1)
#endif

#ifdef BROKEN_LOOKBACK_FALLS_TWICE_IN_GAP
#define GAP (2 * (slot - 1 - base))
#else
#define GAP (slot - 1 - base)
#endif

#ifdef BROKEN_LEASE_FROM_LATE_SLOT
#define MAY_GRANT(slot) true
#else
#define MAY_GRANT(slot) ((slot) != late_slot)
#endif

#ifdef BROKEN_LATE_ANCHOR
#define MAY_CERTIFY true
#else
#define MAY_CERTIFY (anchor != late_slot)
#endif

#define LACKS_DECISION(slot) (lacks_anchor && (slot) == anchor)

#if defined(BROKEN_GAP_IN_LISTINGS)
#define BREAKS_RUN(slot) ((slot) < first_slot || LACKS_DECISION(slot))
#elif defined(BROKEN_GAP_IN_DECISIONS)
#define BREAKS_RUN(slot) ((slot) < first_slot || !HAS(listed, slot))
#else
#define BREAKS_RUN(slot) ((slot) < first_slot || !HAS(listed, slot) || LACKS_DECISION(slot))
#endif

/* A run may omit the late slot, which stands for a skipped one. skipped.pml establishes that such a slot is not timely. */
#ifdef BROKEN_TIMELY_SLOT_SKIPPED
#define IS_SKIPPED(slot) BREAKS_RUN(slot)
#else
#define IS_SKIPPED(slot) (BREAKS_RUN(slot) && (slot) == late_slot)
#endif

/* A decision, its acknowledgement and a restart together take longer than FRAME_SKEW. */
#if defined(BROKEN_LISTINGS_FROM_BEFORE_START)
#define FIRST_SLOT 0
#elif defined(BROKEN_START_SLOT_WITHOUT_VOTE_LEAD)
#define FIRST_SLOT (now / SLOT_TICKS)
#else
#define FIRST_SLOT ((now + VOTE_LEAD) / SLOT_TICKS)
#endif

#ifdef BROKEN_EARLY_DECISION
#define IS_DECIDED(slot) true
#else
#define IS_DECIDED(slot) ((slot) < SLOTS && now + VOTE_LEAD >= START(slot))
#endif

#ifdef BROKEN_LISTED_HOLDER_EXCLUDED
#define EXCUSES(slot) IS_DECIDED(slot)
#else
#define EXCUSES(slot) (IS_DECIDED(slot) && !HAS(listed, slot))
#endif

#ifdef BROKEN_UNLISTED_BY_SKIPPED_SLOT
#define MAY_EXCUSE_BY_NEXT true
#else
#define MAY_EXCUSE_BY_NEXT (anchor + 1 != late_slot)
#endif

#ifdef BROKEN_NOT_BEFORE_OF_ANCHOR
#define NEXT_NOT_BEFORE_SLOT anchor
#else
#define NEXT_NOT_BEFORE_SLOT (anchor + 1)
#endif

inline decide_rosters() {
	select(late_slot : 0 .. SLOTS);
	for (slot : 0 .. SLOTS - 1) {
		if
		:: SET_BIT(listed, slot)
		:: skip
		fi;
		select(base : 1 .. MAX_DELAY);
		delay[slot] = base;
		if
		:: ADVANCE > 0 -> SET_BIT(advanced, slot)
		:: skip
		fi;
		if
		:: slot == 0 || (slot == 1 && late_slot == 0) -> lookback[slot] = delay[slot]
		:: slot >= 1 -> base = slot - 1; lookback[slot] = MAX(delay[slot], MIN_LOOKBACK - GAP)
		:: slot >= 2 && late_slot == slot - 1 -> base = slot - 2; lookback[slot] = MAX(delay[slot], MIN_LOOKBACK - GAP)
		fi
	}
	select(anchor : 0 .. SLOTS - 1)
}

/* lease.GetLastLeaseEnd. The certifier can lack any earlier roster. */
inline compute_not_before(unlisting_slot) {
	slot = unlisting_slot;
	not_before = START(slot);
	do
	:: slot > 0 && LOOKBACK_END(slot) > START(unlisting_slot) ->
		if
		:: not_before = MAX(not_before, (HAS(listed, slot - 1) -> ASSUMED_LEASE_END(slot) : 0));
			slot--;
#ifdef BROKEN_ONLY_PREVIOUS_LEASE_AWAITED
			break
#endif
		::
#ifndef BROKEN_UNKNOWN_ROSTER_SKIPPED
			not_before = MAX(not_before, LOOKBACK_END(slot));
#endif
			break
		fi
	:: else -> break
	od
}

/* lease.Renew grants no lease that has started and has not ended. */
inline assert_fenced() {
	for (granting : 0 .. SLOTS - 1) {
		first = granting + 1;
		do
		:: first > 0 && first <= granting && IS_SKIPPED(first - 1) -> first--
		:: first > 0 && !(first <= granting && IS_SKIPPED(first - 1)) && HAS(listed, granting) && MAY_GRANT(granting) && !BREAKS_RUN(first - 1) ->
			first--;
			assert(!HAS(listed, first) || LACKS_DECISION(first) || LACKS_DECISION(granting) || HOLDER_LOW < LEASE_START(first) + SKEW_ALLOWANCE ||
				HOLDER_HIGH >= HOLDER_LEASE_END(granting) - SKEW_ALLOWANCE)
		:: else -> break
		od
	}
	skip
}

/* The timeout can expire at any time. The certificate is false only if the holder is live without the anchor's decision. */
inline issue_timeout_certificate() {
#ifdef BROKEN_TIMEOUT_BEFORE_LEASE_END
	not_before = START(anchor);
#else
	compute_not_before(anchor);
#endif
#ifndef BROKEN_TIMEOUT_STATES_ALL_LEVELS
	lacks_anchor = true
#endif
}

/* lease.GetEarlierLeaseEnd. The issuer can lack any earlier roster, and passes over a skipped slot. */
inline compute_earlier_lease_end() {
	slot = anchor;
	not_before = START(anchor);
	do
	:: slot > 0 && LOOKBACK_END(slot) > not_before ->
		if
		:: if
			:: slot--
			:: slot > 1 && slot - 1 == late_slot -> slot = slot - 2
			fi;
			not_before = MAX(not_before, LEASE_END(slot, MARGIN(slot)));
#ifdef BROKEN_ACTION_AWAITS_ONLY_PREVIOUS_LEASE
			break
#endif
		::
#ifndef BROKEN_ACTION_SKIPS_UNKNOWN_ROSTER
			not_before = LOOKBACK_END(slot);
#endif
			break
		fi
	:: else -> break
	od
}

/* An issuer can be late by any time, and any holder can be among the missing. */
inline use_action_certificate() {
#ifdef BROKEN_ACTION_AT_DUE_TIME
	not_before = DUE(anchor);
#else
	compute_earlier_lease_end();
#endif
	lacks_anchor = true;
	if
#ifdef BROKEN_ACTION_WITHOUT_EXPIRY
	:: USER_LOW >= not_before && !has_level -> d_step { assert_fenced() }
#else
	:: USER_LOW >= not_before && USER_HIGH < ANCHOR_EXPIRY && !has_level -> d_step { assert_fenced() }
#endif
	:: else
	fi
}

inline use_certificate() {
	if
	:: has_acknowledged -> not_before = START(anchor)
	:: EXCUSES(anchor) -> compute_not_before(anchor)
	:: MAY_EXCUSE_BY_NEXT && EXCUSES(anchor + 1) && HAS(listed, anchor) -> compute_not_before(NEXT_NOT_BEFORE_SLOT)
	:: TIMEOUTS -> issue_timeout_certificate()
	:: else -> not_before = EXPIRY + SLOT_TICKS
	fi;
	if
	:: USER_LOW >= not_before && USER_HIGH < EXPIRY && !has_level -> d_step { assert_fenced() }
	:: else
	fi
}

active proctype run_cluster() {
	atomic { decide_rosters(); slot = 0; base = 0 }
end:
	do
	:: atomic {
		if
		:: MAY_CERTIFY && now < EXPIRY + SLOT_TICKS -> now++
		:: RESTARTS && IS_DECIDED(anchor) -> has_level = true; has_acknowledged = true
		:: RESTARTS && !has_restarted -> has_level = false; has_restarted = true; first_slot = FIRST_SLOT
		:: MAY_CERTIFY -> use_certificate()
		:: MAY_CERTIFY -> use_action_certificate()
		fi;
		slot = 0; not_before = 0; lacks_anchor = false
	}
	od
}
