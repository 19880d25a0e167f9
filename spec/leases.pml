/*
 * Leases and certificates, for one slot's knowledge level and one arbitrary controller,
 * the subject.
 * Property: whenever any controller uses a certificate, the subject either holds the
 * certified level or is not live by any reading of its clock.
 *
 * Time advances in ticks. Each reading of a verified clock differs from true time by up
 * to CLOCK_ERROR, independently, which covers drift and small steps. Each decided roster
 * lists the subject or not, arbitrarily, so an old roster can be decided again. Decisions
 * and certificates arrive at any time, even before their slot starts.
 *
 * Parameters: SLOTS, and in ticks SLOT_TICKS, LEASE_TICKS, CLOCK_ERROR.
 * Each BROKEN_ macro removes one rule.
 */
#include "bits.h"

#define START(slot) ((slot) * SLOT_TICKS)

#ifdef BROKEN_NO_CLOCK_MARGIN
#define MARGIN 0
#else
#define MARGIN (2 * CLOCK_ERROR)
#endif

short now = START(1);
short listed; /* mask of slots whose decided roster lists the subject */

/* The subject. */
bool has_level, clock_verified = true;
byte first_lease_slot;
byte uptime = 2 * CLOCK_ERROR; /* saturates */
short acknowledged;            /* mask of anchors in whose wave it acknowledged the level */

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
#define GRANTS_LEASE(slot) (HAS(listed, slot) && HAS(listed, (slot) - 1))
#endif

#define MAY_HOLD_LEASE(slot) (clock_verified && (slot) >= first_lease_slot && GRANTS_LEASE(slot) && \
	now + CLOCK_ERROR >= START(slot) && now - CLOCK_ERROR < START(slot) + LEASE_TICKS)

#ifdef BROKEN_NO_RESTART_DELAY
#define RESTART_DELAY_SLOTS 1
#else
#define RESTART_DELAY_SLOTS 2
#endif

#ifdef BROKEN_INSTANT_VERIFICATION
#define MAY_VERIFY_CLOCK true
#else
#define MAY_VERIFY_CLOCK (uptime == 2 * CLOCK_ERROR)
#endif

#ifdef BROKEN_EARLY_ACKNOWLEDGEMENT
#define MAY_ACKNOWLEDGE(anchor) true
#else
#define MAY_ACKNOWLEDGE(anchor) (now + CLOCK_ERROR >= START(anchor))
#endif

#ifdef BROKEN_NO_COVER
#define COVERS_ROSTER(anchor) true
#else
#define COVERS_ROSTER(anchor) (HAS(acknowledged, anchor) || !HAS(listed, anchor))
#endif

#ifdef BROKEN_NO_EXPIRY
#define EXPIRY(anchor) (START((anchor) + 3) - MARGIN)
#else
#define EXPIRY(anchor) (START((anchor) + 2) - MARGIN)
#endif

/*
 * The certifier checks only roster(anchor - 1), and waits out every older lease.
 * A certifier that lacks that roster waits longer, which is a subset of these behaviors.
 */
inline compute_maturity() {
#if defined(BROKEN_NO_MATURITY)
	maturity = START(anchor - 2) + LEASE_TICKS + MARGIN
#elif defined(BROKEN_EARLY_USE)
	maturity = (HAS(listed, anchor - 1) && !HAS(acknowledged, anchor) -> START(anchor - 1) + LEASE_TICKS + MARGIN : 0)
#else
	maturity = START((HAS(listed, anchor - 1) && !HAS(acknowledged, anchor) -> anchor - 1 : anchor - 2)) + LEASE_TICKS + MARGIN
#endif
}

inline use_certificate() {
	compute_maturity();
	read_clock();
	if
	:: reading >= maturity && reading < EXPIRY(anchor) ->
		for (slot : 1 .. SLOTS - 1) {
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
		select(anchor : 2 .. SLOTS - 1);
		if
		:: now < START(SLOTS + 1) -> now++; uptime = (uptime < 2 * CLOCK_ERROR -> uptime + 1 : uptime)
		:: has_level = true
		:: has_level && MAY_ACKNOWLEDGE(anchor) -> acknowledged = acknowledged | BIT(anchor)
		:: has_level = false; clock_verified = false; first_lease_slot = 0; uptime = 0 /* restart */
		:: !clock_verified && MAY_VERIFY_CLOCK ->
			read_clock();
			clock_verified = true;
			first_lease_slot = reading / SLOT_TICKS + RESTART_DELAY_SLOTS
		:: COVERS_ROSTER(anchor) -> use_certificate()
		fi;
		anchor = 0; slot = 0; reading = 0; maturity = 0
	}
	od
}
