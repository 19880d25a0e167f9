/*
 * Leases and certificates, for one slot's knowledge level and one arbitrary controller,
 * the subject.
 * Property: whenever any controller uses a certificate, the subject either holds the
 * certified level or is not live by any reading of its clock.
 *
 * Time advances in ticks. Each reading of a verified clock differs from true time by up
 * to CLOCK_ERROR, independently, which covers drift and small steps. Each decided roster
 * lists the subject or not, arbitrarily, so an old roster can be decided again. A slot is
 * decided no earlier than 2*CLOCK_ERROR before its start, and messages take any time.
 * The rules are those of knowledge.LeaseRules.
 *
 * Parameters: SLOTS, CHAIN, and in ticks SLOT_TICKS, LEASE_TICKS, CLOCK_ERROR.
 * Each BROKEN_ macro removes one rule.
 */
#include "bits.h"

#define START(slot) ((slot) * SLOT_TICKS)

#ifdef BROKEN_NO_CLOCK_MARGIN
#define MARGIN 0
#else
#define MARGIN (2 * CLOCK_ERROR)
#endif

short now = START(CHAIN);
short listed; /* mask of slots whose decided roster lists the subject */

/* The subject. */
bool has_level, clock_verified = true;
byte first_lease_slot;
short acknowledged; /* mask of anchors in whose wave it acknowledged the level */

/* Step arguments. They are 0 between steps. */
byte anchor, slot;
short reading, maturity;

inline read_clock() {
	reading = now - CLOCK_ERROR;
	do
	:: reading < now + CLOCK_ERROR -> reading++
	:: break
	od
}

#ifdef BROKEN_LEASE_FROM_ONE_DECISION
#define GRANTS_LEASE(slot) HAS(listed, slot)
#else
#define GRANTS_LEASE(slot) (((~listed >> ((slot) - CHAIN)) & (BIT(CHAIN + 1) - 1)) == 0)
#endif

#define MAY_HOLD_LEASE(slot) (clock_verified && (slot) >= first_lease_slot && GRANTS_LEASE(slot) && \
	now + CLOCK_ERROR >= START(slot) && now - CLOCK_ERROR < START(slot) + LEASE_TICKS)

#if defined(BROKEN_NO_RESTART_DELAY)
#define FIRST_LEASE_SLOT ((reading + 3 * CLOCK_ERROR) / SLOT_TICKS + CHAIN)
#elif defined(BROKEN_NO_RESTART_MARGIN)
#define FIRST_LEASE_SLOT ((reading + 2 * CLOCK_ERROR) / SLOT_TICKS + CHAIN + 1)
#else
#define FIRST_LEASE_SLOT ((reading + 3 * CLOCK_ERROR) / SLOT_TICKS + CHAIN + 1)
#endif

/* An acceptor votes at most CLOCK_ERROR before the slot starts on its own clock. */
#ifdef BROKEN_EARLY_DECISION
#define IS_DECIDED(anchor) true
#else
#define IS_DECIDED(anchor) (now + 2 * CLOCK_ERROR >= START(anchor))
#endif

#ifdef BROKEN_NO_COVER
#define COVERS_ROSTER(anchor) true
#else
#define COVERS_ROSTER(anchor) (HAS(acknowledged, anchor) || !HAS(listed, anchor))
#endif

#ifdef BROKEN_NO_EXPIRY
#define EXPIRY(anchor) (START((anchor) + CHAIN + 2) - MARGIN)
#else
#define EXPIRY(anchor) (START((anchor) + CHAIN + 1) - MARGIN)
#endif

/* A user that lacks an earlier roster waits longer, which is a subset of these behaviors. */
inline compute_maturity() {
	maturity = START(anchor);
#ifndef BROKEN_NO_MATURITY
	for (slot : 0 .. anchor - 1) {
		if
		:: HAS(listed, slot) && !HAS(acknowledged, anchor) && START(slot) + LEASE_TICKS + MARGIN > START(anchor) ->
			maturity = START(slot) + LEASE_TICKS + MARGIN
		:: else
		fi
	}
#endif
	skip
}

inline use_certificate() {
	compute_maturity();
	read_clock();
	if
	:: reading >= maturity && reading < EXPIRY(anchor) ->
		for (slot : CHAIN .. SLOTS - 1) {
			assert(has_level || !MAY_HOLD_LEASE(slot))
		}
	:: else
	fi
}

active proctype run_cluster() {
	atomic {
		do
		:: listed < BIT(SLOTS) - 1 -> listed++
		:: break
		od
	}
	do
	:: atomic {
		select(anchor : CHAIN + 1 .. SLOTS - 1);
		if
		:: now < START(SLOTS) + LEASE_TICKS -> now++
		:: has_level = true
		:: has_level && IS_DECIDED(anchor) -> acknowledged = acknowledged | BIT(anchor)
		:: has_level = false; clock_verified = false; first_lease_slot = 0 /* restart */
		:: !clock_verified ->
			read_clock();
			clock_verified = true;
			first_lease_slot = FIRST_LEASE_SLOT
		:: IS_DECIDED(anchor) && COVERS_ROSTER(anchor) -> use_certificate()
		fi;
		anchor = 0; slot = 0; reading = 0; maturity = 0
	}
	od
}
