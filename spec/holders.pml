/*
 * The registration of one site among the holders of the output state, as in shedding/registration.go. Any offer, decision
 * or certificate can be lost. Other sites move the floor, register, and exceed the bound of the holders at will.
 * The confirmation count can change in any slot.
 *
 * Property: while the site has a confirmed hold, every state has it among its holders, and does not waive it. So no fall disregards it.
 *
 * It assumes the property of quorums.pml for a census that states the site. With a confirmation
 * count of 1, it also assumes that of requests.pml: the floor does not fall below a confirmed hold.
 *
 * Parameters: MAX_AGE of a census in slots, and PERIOD of the expiry. Each BROKEN_ macro removes one rule.
 */
#include "goals.h"

#define EXPIRED 1
#define WAIVED_AMONG_MANY 2
#define REGISTERED_BY_CENSUS 3

mtype = { NO_HOLD, WRITTEN, CONFIRMED, UNLISTED, LISTED, OMITTED }
mtype hold = NO_HOLD;
bool needs_one_site;

/* The newest state. phase is its slot modulo PERIOD. */
mtype entry = UNLISTED;
bool has_floor, is_expiring, is_waived, has_lone_holders;
byte phase;

/* The census of each recent anchor, the newest first. */
typedef Census { bool is_certified, was_expiring, states_site, registers_site }
Census censuses[MAX_AGE];

/* Step arguments. They are 0 between steps. */
byte age, index;
mtype previous_entry;

#define NEEDS_REGISTRATION (hold != NO_HOLD && (entry == UNLISTED || is_expiring))

#ifdef BROKEN_CONFIRMED_WITHOUT_REGISTRATION
#define IS_REGISTERED (!is_expiring && !is_waived)
#elif defined(BROKEN_CONFIRMED_WHILE_EXPIRING)
#define IS_REGISTERED (entry != UNLISTED && !is_waived)
#elif defined(BROKEN_CONFIRMED_WHILE_WAIVED)
#define IS_REGISTERED (entry != UNLISTED && !is_expiring)
#else
#define IS_REGISTERED (entry != UNLISTED && !is_expiring && !is_waived)
#endif
#ifdef BROKEN_CONFIRMED_WITHOUT_FLOOR
#define IS_SERVED true
#else
#define IS_SERVED (has_floor || !needs_one_site)
#endif
#ifdef BROKEN_IDLE_STATE_HAS_NO_HOLDER
#define HAS_IMPLIED_HOLDERS (!has_floor && entry == OMITTED && !is_expiring && !has_lone_holders)
#else
#define HAS_IMPLIED_HOLDERS (!has_floor && entry == OMITTED && !is_expiring && !has_lone_holders && needs_one_site)
#endif
#ifdef BROKEN_UNSTATED_HOLDER_EXPIRES
#define MAY_EXPIRE (censuses[age].was_expiring && age < phase)
#elif defined(BROKEN_EXPIRY_BY_EARLIER_CENSUS)
#define MAY_EXPIRE (censuses[age].was_expiring && censuses[age].states_site)
#else
#define MAY_EXPIRE (censuses[age].was_expiring && age < phase && (censuses[age].states_site || is_waived))
#endif
#ifdef BROKEN_HOLDER_WAIVED
#define MAY_WAIVE (previous_entry != OMITTED)
#else
#define MAY_WAIVE (previous_entry == UNLISTED)
#endif

inline clear_census(census) { census.is_certified = false; census.was_expiring = false; census.states_site = false; census.registers_site = false }

inline register_site() { entry = (entry == UNLISTED -> LISTED : entry); is_expiring = false }

inline certify_census() {
	censuses[0].is_certified = true; censuses[0].was_expiring = is_expiring;
	if
	:: skip
	:: censuses[0].states_site = true; censuses[0].registers_site = NEEDS_REGISTRATION
	/* Its replicas state the site. */
	:: censuses[0].states_site = true;
#ifndef BROKEN_REPLICAS_DO_NOT_REGISTER
		censuses[0].registers_site = hold == CONFIRMED && is_expiring
#endif
	fi
}

inline apply_census() {
	if
	:: censuses[age].registers_site -> CHECK_GOAL(REGISTERED_BY_CENSUS, entry == UNLISTED); register_site()
	:: !censuses[age].registers_site && is_expiring && MAY_EXPIRE -> CHECK_GOAL(EXPIRED, !needs_one_site); entry = UNLISTED; is_expiring = false
	:: else
	fi;
	is_waived = is_waived && !censuses[age].states_site
}

inline decide_slot() {
	phase = (phase + 1) % PERIOD;
	entry = (HAS_IMPLIED_HOLDERS -> UNLISTED : entry);
	if
	:: skip
	:: needs_one_site = !needs_one_site;
#ifndef BROKEN_LOWER_COUNT_FORGETS_HOLDERS
		has_lone_holders = has_lone_holders || needs_one_site
#endif
	fi;
	if
	:: skip
	/* A release. */
	:: hold = NO_HOLD; entry = UNLISTED; is_waived = true
	fi;
	previous_entry = entry;
	if
	:: has_floor = true
	:: hold != CONFIRMED || !needs_one_site -> entry = (has_floor && needs_one_site -> UNLISTED : entry); has_floor = false
	:: skip
	fi;
	is_expiring = (is_expiring || phase == 0) && !has_floor;
	if
	:: skip
	/* The offer rests on any earlier state, so it can register the site in any slot. */
	:: register_site()
	:: is_expiring = false
	:: is_expiring = false;
#ifndef BROKEN_OVERFLOW_FORGETS_HOLDERS
		has_lone_holders = has_lone_holders || entry == LISTED;
#endif
		entry = OMITTED
	fi;
	select(age : 0 .. MAX_AGE - 1);
	if
	:: skip
	:: censuses[age].is_certified -> apply_census()
	fi;
	if
	:: is_waived = is_waived && entry != LISTED
	:: entry == OMITTED && MAY_WAIVE -> CHECK_GOAL(WAIVED_AMONG_MANY, !is_waived && !needs_one_site); is_waived = true
	fi;
	d_step {
		has_lone_holders = has_lone_holders && entry == OMITTED && !has_floor;
		for (age : 1 .. MAX_AGE - 1) {
			index = MAX_AGE - age;
			censuses[index].is_certified = censuses[index - 1].is_certified; censuses[index].was_expiring = censuses[index - 1].was_expiring;
			censuses[index].states_site = censuses[index - 1].states_site; censuses[index].registers_site = censuses[index - 1].registers_site
		}
		clear_census(censuses[0]); age = 0; index = 0; previous_entry = 0
	}
}

active proctype run_cluster() {
	if
	:: needs_one_site = true
	:: skip
	fi;
	do
	:: atomic {
		if
		:: hold = (hold == NO_HOLD -> WRITTEN : NO_HOLD)
		:: hold == WRITTEN && IS_REGISTERED && IS_SERVED -> hold = CONFIRMED
		:: !censuses[0].is_certified -> certify_census()
		:: decide_slot()
		fi;
		assert(hold != CONFIRMED || entry != UNLISTED && !is_waived)
	}
	od
}
