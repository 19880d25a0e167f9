/*
 * The order of operator commands and their results, as in shedding.CommandQueue and State.checkCommand.
 * Each origin takes one command, whose slot its client has read at any earlier time, or from a controller that is
 * a slot ahead. Any offer can be lost, any slot can stay undecided, and an origin can miss any decision.
 * requests.pml covers what the commands do.
 *
 * Properties:
 * 1. Commands apply in strictly ascending order of their slots, so none applies twice or overrides a newer one.
 * 2. No command applies after its lifetime.
 * 3. A command that is reported as done was applied, and one that is reported as failed never is.
 *
 * Parameters: ORIGINS, SLOTS, LIFETIME. With RESTART, origins 0 and 1 are successive processes of one controller.
 * Each BROKEN_ macro removes one rule.
 */
#include "bits.h"
#include "goals.h"

#define ALL_DONE 1
#define SUPERSEDED 2
#define APPLIED_WITHOUT_RESULT 3

#ifdef BROKEN_SHORT_RECEIPT
#define RECEIPT_LIFETIME (LIFETIME - 1)
#else
#define RECEIPT_LIFETIME (LIFETIME + 1)
#endif

#define FOR_ORIGINS for (origin : 0 .. ORIGINS - 1)

byte slot = 1;
bool is_decided;

/* State.lastCommand. */
byte receipt_slot, receipt_origin;

/* The state refuses the command of origin 0, as it does an order through a blocked controller. Unlike expiry, that can end. */
bool is_blocked;

/* The origins' queues. */
byte issued[ORIGINS], last_offered[ORIGINS], checked_through[ORIGINS], pending;
byte offers[ORIGINS]; /* bit i is set if the command was offered for slot + i */

/* The first slot for which the restarted process can offer, or 0 before the restart. */
byte restart_slot;
byte observed_receipt_slot;
bool has_observed_restart_slot;

/* History variables. */
byte applied, done, failed, newest_applied_slot;

/* Temporaries. They are 0 between steps. */
byte origin, chosen_slot;

#ifdef BROKEN_NO_EXPIRY
#define IS_EXPIRED(in_slot) false
#else
#define IS_EXPIRED(in_slot) ((in_slot) >= issued[origin] + LIFETIME)
#endif

#if defined(BROKEN_ORDER_OF_ARRIVAL)
#define IS_SUPERSEDED (issued[origin] == receipt_slot)
#elif defined(BROKEN_EQUAL_SLOT_ACCEPTED)
#define IS_SUPERSEDED (issued[origin] < receipt_slot)
#else
#define IS_SUPERSEDED (issued[origin] <= receipt_slot)
#endif

#define IS_APPLICABLE(in_slot) (!IS_EXPIRED(in_slot) && !IS_SUPERSEDED && !(is_blocked && origin == 0))

#ifdef RESTART
#define IS_RUNNING (origin == (restart_slot != 0))
#else
#define IS_RUNNING true
#endif

#ifdef BROKEN_AMBIGUOUS_RECEIPT
#define IS_RECEIPT_AMBIGUOUS false
#else
#define IS_RECEIPT_AMBIGUOUS (issued[origin] <= restart_slot && !has_observed_restart_slot)
#endif

#if defined(BROKEN_RECEIPT_WITHOUT_ORIGIN) || defined(RESTART)
#define HAS_RECEIPT (receipt_slot == issued[origin])
#else
#define HAS_RECEIPT (receipt_slot == issued[origin] && receipt_origin == origin)
#endif

#ifdef BROKEN_FAILURE_BEFORE_LAST_OFFER
#define OFFERED_THROUGH MIN(last_offered[origin], slot)
#else
#define OFFERED_THROUGH last_offered[origin]
#endif

/* CommandQueue.AddOldest. The cut-off can be a slot ahead of the decisions, and the origin's state too old to rule the command out. */
inline offer_command() {
	select(chosen_slot : slot + 1 .. slot + 2);
	if
	:: chosen_slot > last_offered[origin] && chosen_slot >= MAX(issued[origin], restart_slot) && !IS_EXPIRED(chosen_slot) && !IS_RECEIPT_AMBIGUOUS ->
		checked_through[origin] = (last_offered[origin] <= checked_through[origin] -> chosen_slot - 1 : checked_through[origin]);
		last_offered[origin] = chosen_slot; SET_BIT(offers[origin], chosen_slot - slot)
	:: else
	fi
}

inline advance_slot() {
	FOR_ORIGINS { offers[origin] = offers[origin] >> 1 }
	slot++
}

inline decide_slot() {
	if
	:: slot >= receipt_slot + RECEIPT_LIFETIME -> receipt_slot = 0; receipt_origin = 0
	:: else
	fi;
	/* The loss of the other offers can make any command the oldest. */
	select(origin : 0 .. ORIGINS - 1);
	if
	:: HAS(offers[origin], 0) && IS_APPLICABLE(slot) ->
		assert(issued[origin] > newest_applied_slot); /* property 1 */
		assert(slot < issued[origin] + LIFETIME);     /* property 2 */
		receipt_slot = issued[origin]; receipt_origin = origin;
		newest_applied_slot = issued[origin]; SET_BIT(applied, origin)
	:: is_blocked = !is_blocked
	:: skip
	fi
}

/* CommandQueue.CollectResults for the current slot. */
inline collect_result() {
#ifdef BROKEN_MISSED_SLOT_IGNORED
	checked_through[origin] = MAX(checked_through[origin], slot);
#else
	if
	:: checked_through[origin] == slot - 1 || receipt_slot <= issued[origin] && slot < issued[origin] + RECEIPT_LIFETIME ->
		checked_through[origin] = MAX(checked_through[origin], slot)
	:: else
	fi;
#endif
	if
	:: HAS_RECEIPT && last_offered[origin] != 0 -> CLEAR_BIT(pending, origin); SET_BIT(done, origin)
	:: else ->
		if
		:: IS_APPLICABLE(slot + 1) || slot < OFFERED_THROUGH
		:: else ->
			CLEAR_BIT(pending, origin);
			failed = failed | (checked_through[origin] >= OFFERED_THROUGH) << origin;
			CHECK_GOAL(SUPERSEDED, HAS(failed, origin) && last_offered[origin] != 0 && !IS_EXPIRED(slot + 1) && IS_SUPERSEDED);
			CHECK_GOAL(APPLIED_WITHOUT_RESULT, HAS(applied, origin))
		fi
	fi
}

/* A command that is submitted later is checked against the observed state. */
inline observe_slot() {
	observed_receipt_slot = receipt_slot;
	if
	:: HAS(pending, origin) -> collect_result()
	:: else
	fi
}

active proctype run_cluster() {
	do
	:: atomic {
		if
		:: slot < SLOTS -> advance_slot(); is_decided = true; decide_slot()
		:: slot < SLOTS -> advance_slot(); is_decided = false
#ifdef RESTART
		:: restart_slot == 0 -> restart_slot = MAX(slot + 1, last_offered[0]); pending = 0
		:: restart_slot != 0 && slot >= restart_slot && is_decided -> has_observed_restart_slot = true; origin = 1; observe_slot()
#endif
		:: select(origin : 0 .. ORIGINS - 1);
			if
			:: IS_RUNNING && issued[origin] == 0 ->
				select(chosen_slot : 1 .. slot + 1);
				issued[origin] = chosen_slot; checked_through[origin] = slot;
				pending = pending | (chosen_slot > observed_receipt_slot) << origin
			:: HAS(pending, origin) -> offer_command()
			:: HAS(pending, origin) && is_decided -> collect_result()
			:: skip
			fi
		fi;
		assert((done & ~applied) == 0 && (failed & applied) == 0); /* property 3 */
		CHECK_GOAL(ALL_DONE, done == BIT(ORIGINS) - 1);
		FOR_ORIGINS { CLEAR_BIT(offers[origin], 0) }
		origin = 0; chosen_slot = 0
	}
	od
}
