/*
 * The floor, the census and the effects of commands, for any number of slots, as in shedding.Decide.
 * Each site has one source, whose requests last until its next write, and one replica. In any slot its
 * offer can be lost, it can be unlisted, and a certificate can exclude it or its replica. A site that
 * dies or restarts is one whose request lapses. The replica stands for a read quorum; quorums.pml and records.pml cover those, and disks.
 *
 * Properties:
 * 1. Silence never restores load: the output is at least every value that was confirmed, for as long as
 *    CONFIRMATIONS sites have decided requests of that value that no write or command has ended.
 * 2. Only requests that were active in one slot confirm a rise: no dead, lapsed or ended one,
 *    and no older census undoes a fall.
 * 3. From every state, SETTLING_SLOTS slots without loss lower the output to what is still requested.
 * 4. No refused slot keeps a setpoint from the slot of an order, or from before it.
 *
 * The number of a site's write stands for the request's first slot, and certificates are indexed by age.
 *
 * Parameters: SITES, CONFIRMATIONS, MAX_LOAD, WRITES (of all sites), DELAY (the action delay), LIFETIME (of evidence).
 * Options: EXTRA_SITE adds a site that offers anything and has no record. OVERDUE adds offers
 * that count a slot late, and RELEASES, BLOCKS and ORDERS add commands.
 * UNLISTED_REPLICA drops an assumption. Each BROKEN_ macro removes one rule.
 */
#include "bits.h"
#include "goals.h"

#define FALL_BY_REPLICA 1
#define HOLD_BY_REPLICA 2
#define RISE_BY_CENSUS 3
#define RISE_BY_OVERDUE 4
#define FALL_BY_WAIVER 5
#define RISE_AFTER_COMMAND 6
#define FALL_BY_EARLIER_CENSUS 7

#define MAX_AGE (DELAY + LIFETIME - 1)
#define SETTLING_SLOTS (2 * DELAY + 1)
#define ALL_SITES (BIT(SITES) - 1)
#define FOR_SITES for (site : 0 .. SITES - 1)

/* The requests of an offer or a census. Index SITES is the extra site's. */
typedef Ranking {
	byte load[SITES + 1];
	byte first[SITES];  /* 0 unless the request has its source, so that a replica can adopt it */
	/* History variables: masks of the requests that property 2 allows to confirm a rise, and of those that are their site's newest write. */
	byte admissible, newest
}

typedef Certificate {
	bool is_present, has_census, has_standing_request;
	byte max_floor; /* the highest floor from the anchor on */
	byte unstated;
	byte ended; /* mask of the sites whose requests a command has ended after the anchor */
	Ranking requests
}

/* The sites' newest writes, and the replicas' copies. */
byte request_first[SITES], request_load[SITES], active_sites, copy_first[SITES], copy_load[SITES], write_count;

/* shedding.State. usable_ages is 1 + the age of censusFrom, and named_* is the list of unreplicated requests. */
byte floor, peak, usable_ages = MAX_AGE + 1, retained, order_load, waived, blocked, ended_through[SITES], named_first[SITES], named_load[SITES];

/* The part of the state that only the slot's own acknowledgements read. */
bool has_setpoint;
byte standing_setpoint, proposer;

Ranking overdue;
Certificate certificates[MAX_AGE + 1];

/* History variables. ended_sites has the sites whose newest write a command has ended. */
byte owed_load[SITES], owed_output, ended_sites;

/* 0 between slots, and else 1 + the index of the site whose group acknowledges next. */
byte phase;

/* Step arguments and temporaries. They are 0 between steps. */
mtype = { RELEASE, ORDER, BLOCK, UNBLOCK };
mtype command;
Ranking offer, scratch;
byte argument, delivered, evidence_age, extra_site_load, site, other, age, count, confirmed, confirming, offered, stated_load, blockers;
byte present_sites, replicated_sites, iteration, initial_floor;
bool has_extra_site, is_extra_site_standing, has_overdue, is_standing, is_listed, has_site_ack, has_replica_ack, is_copy_stated, is_lost, is_refreshed;

#define EVIDENCE certificates[evidence_age]
#define NEWEST certificates[0]
/* The output that a refused slot keeps. Only in the slot of an order can the setpoint exceed it. */
#define OUTPUT MAX(floor, MAX(retained, order_load))
#define HAS_ENDED(index, first) (HAS(blocked, index) || (first) <= ended_through[index])
#define CHOOSE(flag) if :: flag = true :: flag = false fi

#ifdef UNLISTED_REPLICA
/* A site does not wait for an unlisted replica, which then returns without the site or another replica. */
#define IS_REPLICATED(index) true
#else
#define IS_REPLICATED(index) (copy_first[index] == request_first[index] && copy_load[index] == request_load[index])
#endif

#ifdef BROKEN_RISE_TO_ANCHOR_FLOOR
#define WAS_ACTIVE(load, max_floor) true
#else
#define WAS_ACTIVE(load, max_floor) ((load) > (max_floor))
#endif

inline clear_ranking(target) {
	FOR_SITES { target.load[site] = 0; target.first[site] = 0 }
	target.load[SITES] = 0; target.admissible = 0; target.newest = 0
}

inline copy_ranking(target, source) {
	FOR_SITES { target.load[site] = source.load[site]; target.first[site] = source.first[site] }
	target.load[SITES] = source.load[SITES]; target.admissible = source.admissible; target.newest = source.newest
}

inline clear_certificate(index) {
	certificates[index].is_present = false; certificates[index].has_census = false; certificates[index].has_standing_request = false;
	certificates[index].max_floor = 0; certificates[index].unstated = 0; certificates[index].ended = 0;
	clear_ranking(certificates[index].requests)
}

/* Sets confirming to the CONFIRMATIONS highest of candidates, by load and then site, and confirmed to their lowest load. */
inline rank_requests(ranked, candidates) {
	confirmed = 0; confirming = 0;
	for (site : 0 .. SITES) {
		count = 1;
		for (other : 0 .. SITES) {
			count = count + (HAS(candidates, other) && (ranked.load[other] > ranked.load[site] || ranked.load[other] == ranked.load[site] && other > site))
		}
		confirming = confirming | (HAS(candidates, site) && count <= CONFIRMATIONS) << site;
		confirmed = (HAS(candidates, site) && count == CONFIRMATIONS -> ranked.load[site] : confirmed)
	}
}

inline discard_earlier_censuses() { usable_ages = 1; peak = 0 }

/* Names the confirming requests in the decision, and makes them owed. */
inline name_confirming(decided) {
	FOR_SITES {
		if
		:: HAS(confirming, site) && confirmed > 0 && decided.first[site] > 0 && decided.first[site] >= named_first[site] ->
			named_first[site] = decided.first[site];
#ifdef BROKEN_NAMED_AT_CONFIRMED_VALUE
			named_load[site] = confirmed
#else
			named_load[site] = decided.load[site]
#endif
		:: else
		fi;
		owed_load[site] = (HAS(confirming, site) && HAS(decided.newest, site) -> MAX(owed_load[site], confirmed) : owed_load[site])
	}
#ifndef BROKEN_WAIVER_OUTLASTS_REQUEST
	waived = (confirmed > 0 -> waived & ~confirming : waived);
#endif
	owed_output = MAX(owed_output, confirmed)
}

inline raise_floor(raising) {
	rank_requests(raising, 255);
	if
	:: confirmed > floor ->
		assert((confirming & ~raising.admissible) == 0); /* property 2 */
		floor = confirmed;
#ifndef BROKEN_CENSUS_FROM_BEFORE_RISE
		discard_earlier_censuses();
#endif
		name_confirming(raising)
	:: else -> confirmed = 0
	fi
}

inline mark_ended(index) {
	SET_BIT(ended_sites, index); owed_load[index] = 0;
	CLEAR_BIT(offer.admissible, index); CLEAR_BIT(overdue.admissible, index);
	for (age : 1 .. MAX_AGE) { CLEAR_BIT(certificates[age].requests.admissible, index) }
}

/* Removes a site's requests from the overdue offer, and from what earlier censuses can raise the floor with. */
inline exclude_earlier_requests(index) {
#ifndef BROKEN_ENDED_OVERDUE_ACCEPTED
	overdue.load[index] = 0; overdue.first[index] = 0;
#endif
#ifndef BROKEN_RISE_FROM_BEFORE_COMMAND
	for (age : 1 .. MAX_AGE) { certificates[age].ended = certificates[age].ended | certificates[age].has_census << index }
#endif
}

inline apply_command() {
	if
	:: command == RELEASE ->
		floor = 0; retained = 0; order_load = 0; discard_earlier_censuses();
		waived = EVIDENCE.unstated;
		FOR_SITES {
#ifndef BROKEN_NO_RELEASE_MARKER
			ended_through[site] = request_first[site];
#endif
			exclude_earlier_requests(site); mark_ended(site)
		}
	:: command == ORDER ->
#ifdef BROKEN_ORDER_REPLACES_FLOOR
		floor = 0;
#endif
		order_load = argument; retained = 0
	:: command == BLOCK ->
		SET_BIT(blocked, argument); discard_earlier_censuses();
		exclude_earlier_requests(argument); mark_ended(argument)
	:: command == UNBLOCK ->
#ifndef BROKEN_UNBLOCK_WITHOUT_MARKER
		ended_through[argument] = request_first[argument];
#endif
		CLEAR_BIT(blocked, argument)
	:: else
	fi
}

/* Sets offer to the active requests that reach the coordinator. A site may not know that a command has ended its request. */
inline collect_offers() {
	offered = active_sites & delivered;
	FOR_SITES {
		if
		:: HAS(offered, site) ->
			offer.load[site] = request_load[site];
			offer.first[site] = (IS_REPLICATED(site) -> 0 : request_first[site]);
			offer.admissible = offer.admissible | (!HAS(ended_sites, site)) << site; SET_BIT(offer.newest, site)
		:: else
		fi
	}
	offered = offered | has_extra_site << SITES; offer.load[SITES] = extra_site_load; SET_BIT(offer.admissible, SITES)
}

inline remove_ended_requests() {
	FOR_SITES {
#ifndef BROKEN_ENDED_OFFER_ACCEPTED
		if
		:: HAS_ENDED(site, request_first[site]) -> CLEAR_BIT(offered, site); offer.load[site] = 0
		:: else
		fi;
#endif
		if
		:: HAS_ENDED(site, named_first[site]) -> named_first[site] = 0; named_load[site] = 0
#ifdef BROKEN_NAME_DROPPED_BY_ANY_CERTIFICATE
		:: EVIDENCE.is_present -> named_first[site] = 0; named_load[site] = 0
#endif
		:: else
		fi
	}
}

#if defined(BROKEN_ABSENT_GROUP_IGNORED)
#define FALL_BLOCKERS 0
#elif defined(BROKEN_NO_WAIVER)
#define FALL_BLOCKERS (EVIDENCE.unstated & ~blocked)
#elif defined(BROKEN_BLOCKED_SITE_AWAITED)
#define FALL_BLOCKERS (EVIDENCE.unstated & ~waived)
#else
#define FALL_BLOCKERS (EVIDENCE.unstated & ~blocked & ~waived)
#endif

#ifdef BROKEN_PEAK_NEVER_RESET
#define IS_PEAK_STALE false
#else
#define IS_PEAK_STALE (peak > standing_setpoint)
#endif

#ifdef BROKEN_EARLIER_CENSUS_FROM_BEFORE_RISE
#define IS_EARLIER_USABLE(index) certificates[index].has_census
#else
#define IS_EARLIER_USABLE(index) (certificates[index].has_census && index < usable_ages)
#endif

/* State.mergeCensuses, into scratch and blockers. The code stops at an unusable census, unless the coordinator lacks that certificate. */
inline merge_censuses() {
	copy_ranking(scratch, EVIDENCE.requests); blockers = FALL_BLOCKERS;
	for (age : evidence_age + 1 .. MAX_AGE) {
		if
		:: blockers != 0 && IS_EARLIER_USABLE(age) ->
#ifndef BROKEN_EARLIER_REQUESTS_DROPPED
			for (site : 0 .. SITES) { scratch.load[site] = MAX(scratch.load[site], certificates[age].requests.load[site]) }
#endif
			blockers = blockers & certificates[age].unstated
		:: else
		fi
	}
	skip
}

inline lower_floor() {
	rank_requests(scratch, 255);
#ifndef BROKEN_NO_PEAK
	confirmed = MAX(confirmed, peak);
#endif
	if
	:: confirmed < floor ->
		CHECK_GOAL(FALL_BY_WAIVER, (EVIDENCE.unstated & waived) != 0);
		CHECK_GOAL(FALL_BY_EARLIER_CENSUS, FALL_BLOCKERS != 0);
		for (age : evidence_age + 1 .. MAX_AGE) {
			FOR_SITES { certificates[age].requests.admissible = certificates[age].requests.admissible & ~((certificates[age].requests.load[site] <= floor) << site) }
		}
		floor = confirmed; discard_earlier_censuses()
	:: confirmed >= floor && IS_PEAK_STALE -> discard_earlier_censuses()
	:: else
	fi
}

inline apply_evidence() {
	waived = waived & EVIDENCE.unstated;
	merge_censuses();
	if
	:: EVIDENCE.has_census && evidence_age < usable_ages && blockers == 0 -> lower_floor()
	:: else
	fi;
#ifndef BROKEN_LAST_SETPOINT_KEPT
	retained = (EVIDENCE.has_standing_request && !has_setpoint -> 0 : retained);
#endif
	copy_ranking(scratch, EVIDENCE.requests);
	FOR_SITES {
		scratch.load[site] = (WAS_ACTIVE(scratch.load[site], EVIDENCE.max_floor) && !HAS(EVIDENCE.ended, site) -> scratch.load[site] : 0)
	}
	raise_floor(scratch);
	CHECK_GOAL(RISE_BY_CENSUS, confirmed > 0)
}

inline age_certificates() {
	for (other : 1 .. MAX_AGE) {
		age = MAX_AGE - other;
		certificates[age + 1].is_present = certificates[age].is_present; certificates[age + 1].has_census = certificates[age].has_census;
		certificates[age + 1].has_standing_request = certificates[age].has_standing_request; certificates[age + 1].ended = certificates[age].ended;
		certificates[age + 1].max_floor = certificates[age].max_floor; certificates[age + 1].unstated = certificates[age].unstated;
		copy_ranking(certificates[age + 1].requests, certificates[age].requests)
	}
	clear_certificate(0);
	usable_ages = MIN(usable_ages, MAX_AGE) + 1
}

/* If has_overdue, the offers that missed this slot and exceed the floor count in the next one. */
inline collect_overdue() {
	delivered = (has_overdue -> ALL_SITES : 0); has_extra_site = false; extra_site_load = 0;
	clear_ranking(offer); clear_ranking(overdue); collect_offers();
	FOR_SITES {
		if
		:: offer.load[site] > floor && !HAS_ENDED(site, request_first[site]) ->
			overdue.load[site] = offer.load[site]; overdue.first[site] = offer.first[site];
			overdue.admissible = overdue.admissible | offer.admissible & BIT(site); SET_BIT(overdue.newest, site)
		:: else
		fi
	}
}

inline decide_slot() {
	collect_offers(); apply_command(); remove_ended_requests();

	rank_requests(offer, offered);
	count = 0;
	for (site : 0 .. SITES) { count = count + HAS(confirming, site) }
	has_setpoint = count == CONFIRMATIONS;
	is_standing = has_setpoint && (is_extra_site_standing || !HAS(confirming, SITES));
#ifdef BROKEN_ORDER_RETAINS_SETPOINT
	retained = (has_setpoint -> confirmed : retained);
#else
	retained = (has_setpoint && command != ORDER -> confirmed : retained);
#endif
	standing_setpoint = (is_standing -> confirmed : 0);
	for (other : 0 .. SITES) {
		site = SITES - other;
		proposer = (standing_setpoint > 0 && HAS(confirming, site) && offer.load[site] == confirmed -> site : proposer)
	}

	if
	:: EVIDENCE.is_present -> apply_evidence()
	:: else
	fi;
	raise_floor(overdue);
	CHECK_GOAL(RISE_BY_OVERDUE, confirmed > 0);
	if
	:: is_standing ->
		raise_floor(offer);
		CHECK_GOAL(RISE_AFTER_COMMAND, confirmed > 0 && HAS(confirming, 0) && ended_through[0] > 0);
		peak = MAX(peak, standing_setpoint);
		rank_requests(offer, offered); name_confirming(offer)
	:: else
	fi;
	/* The encoding of a state whose setpoint confirms the floor discards all censuses, including the slot's own. */
	if
#ifndef BROKEN_PEAK_NEVER_RESET
	:: floor == standing_setpoint -> usable_ages = 0; peak = 0
#endif
	:: else
	fi;

	clear_ranking(scratch);
	FOR_SITES { scratch.load[site] = owed_load[site] }
	rank_requests(scratch, 255);
	owed_output = MIN(owed_output, confirmed);
	assert(OUTPUT >= owed_output); /* property 1 */
	assert(command != ORDER || OUTPUT == MAX(floor, order_load)); /* property 4 */

#ifndef BROKEN_RISE_FROM_SUPERSEDED_CENSUS
	for (age : 1 .. MAX_AGE) { certificates[age].max_floor = (certificates[age].has_census -> MAX(certificates[age].max_floor, floor) : 0) }
#endif
	collect_overdue(); clear_certificate(MAX_AGE)
}

/* Statement.AddActive. The replica's and the site's statements merge to the higher one. */
inline state_request(index, stated_first, is_active) {
	if
#ifdef BROKEN_ENDED_REQUEST_STATED
	:: stated_first > 0 ->
#else
	:: !HAS_ENDED(index, stated_first) ->
#endif
		NEWEST.has_standing_request = NEWEST.has_standing_request || !has_setpoint && retained > 0;
		if
		:: stated_load > NEWEST.requests.load[index] && (stated_load > standing_setpoint || stated_load == standing_setpoint && index >= proposer) ->
			NEWEST.requests.load[index] = stated_load;
			if
			:: is_active && stated_load > floor ->
				NEWEST.requests.first[index] = (IS_REPLICATED(index) -> 0 : stated_first); SET_BIT(NEWEST.requests.newest, index)
			:: else
			fi;
			NEWEST.requests.admissible = NEWEST.requests.admissible |
				(HAS(active_sites & ~ended_sites, index) && stated_load <= request_load[index] && WAS_ACTIVE(stated_load, floor)) << index
		:: else
		fi
	:: else
	fi
}

inline state_recorded(index, recorded_first, recorded_load) {
#ifdef BROKEN_RECORD_ABOVE_FLOOR
	stated_load = recorded_load;
#else
	stated_load = MIN(recorded_load, floor);
#endif
	state_request(index, recorded_first, false)
}

/* Adds the statements of a site and its replica to the slot's certificate. */
inline acknowledge_slot(group) {
#ifndef BROKEN_NO_ADOPTION
	if
	:: has_replica_ack ->
		if
		:: named_first[group] > copy_first[group] || named_first[group] == copy_first[group] && named_load[group] > copy_load[group] ->
			copy_first[group] = named_first[group]; copy_load[group] = named_load[group]
		:: else
		fi;
		/* The code names the request until this certificate is evidence. A second adoption has no effect. */
		named_first[group] = 0; named_load[group] = 0
	:: else
	fi;
#endif
	if
	:: has_site_ack && HAS(active_sites, group) -> stated_load = request_load[group]; state_request(group, request_first[group], true)
	:: else
	fi;
#ifndef BROKEN_LAPSED_REQUEST_OMITTED
	if
	:: has_site_ack && is_listed -> state_recorded(group, request_first[group], request_load[group])
	:: else
	fi;
#endif
	if
	:: has_replica_ack && is_copy_stated -> state_recorded(group, copy_first[group], copy_load[group])
	:: else
	fi;
#ifdef BROKEN_TIMEOUT_WITHOUT_STATEMENT
	is_copy_stated = true;
#endif
#ifdef BROKEN_ONLY_SITE_STATES
	is_copy_stated = false;
#endif
	NEWEST.unstated = NEWEST.unstated | (!(has_site_ack && is_listed) && !(has_replica_ack && is_copy_stated)) << group
}

/* shedding.CertifyCensus, which may omit a census without an effect. */
inline certify_slot() {
	rank_requests(NEWEST.requests, 255);
	NEWEST.is_present = true;
	NEWEST.has_census = is_refreshed && floor > 0 || NEWEST.has_standing_request || confirmed > floor ||
		floor > standing_setpoint && (confirmed < floor || peak > standing_setpoint);
	if
	:: is_lost -> clear_certificate(0)
	:: !is_lost && !NEWEST.has_census -> clear_ranking(NEWEST.requests)
	:: else -> NEWEST.max_floor = floor
	fi;
	has_setpoint = false; standing_setpoint = 0; proposer = 0;
	age_certificates()
}

inline write_request(index) {
	write_count++; request_first[index]++; request_load[index] = stated_load; SET_BIT(active_sites, index);

	owed_load[index] = MIN(owed_load[index], stated_load);
	ended_sites = ended_sites & ~BIT(index) | blocked;
	CLEAR_BIT(overdue.newest, index);
	for (age : 1 .. MAX_AGE) { CLEAR_BIT(certificates[age].requests.newest, index) }
}

inline clear_temporaries() {
	clear_ranking(offer); clear_ranking(scratch);
	command = 0; argument = 0; delivered = 0; evidence_age = 0; extra_site_load = 0; site = 0; other = 0; age = 0; count = 0;
	confirmed = 0; confirming = 0; offered = 0; stated_load = 0; blockers = 0;
	has_extra_site = false; is_extra_site_standing = false; has_overdue = false; is_standing = false; is_listed = false;
	has_site_ack = false; has_replica_ack = false; is_copy_stated = false; is_lost = false; is_refreshed = false
}

/* Property 3. A site outside present_sites is dead, and so is its replica unless the site is in replicated_sites. */
inline check_settling() {
	for (iteration : 1 .. SETTLING_SLOTS) {
		clear_temporaries();
		delivered = present_sites; evidence_age = DELAY;
		decide_slot();
		for (argument : 0 .. SITES - 1) {
			is_listed = HAS(present_sites, argument); has_site_ack = is_listed; is_copy_stated = !is_listed;
			has_replica_ack = HAS(present_sites | replicated_sites, argument);
			acknowledge_slot(argument)
		}
		certify_slot()
	}
	clear_temporaries();
	FOR_SITES {
		offered = offered | (request_first[site] > 0 && HAS((present_sites | replicated_sites) & ~ended_sites, site)) << site;
		scratch.load[site] = request_load[site]
	}
	rank_requests(scratch, offered);
	if
	:: (present_sites | replicated_sites | blocked | waived) == ALL_SITES ->
		assert(floor <= confirmed);
		/* Without any standing request, refused slots keep the last setpoint. */
		assert(offered == 0 || OUTPUT <= MAX(confirmed, order_load))
	:: else /* A waiver has ended, so the absent group prevents a fall. */
	fi;
	CHECK_GOAL(FALL_BY_REPLICA, present_sites == 0 && ended_sites == 0 && initial_floor > 0 && OUTPUT == 0);
	CHECK_GOAL(HOLD_BY_REPLICA, present_sites == 0 && owed_output == MAX_LOAD && retained == 0)
}

/* Returns to the initial state, so that the slots of check_settling add no states. */
inline clear_state() {
	FOR_SITES {
		request_first[site] = 0; request_load[site] = 0; copy_first[site] = 0; copy_load[site] = 0;
		ended_through[site] = 0; named_first[site] = 0; named_load[site] = 0; owed_load[site] = 0
	}
	for (age : 1 .. MAX_AGE) { clear_certificate(age) }
	active_sites = 0; write_count = 0; floor = 0; peak = 0; usable_ages = MAX_AGE + 1; retained = 0; order_load = 0; waived = 0; blocked = 0;
	owed_output = 0; ended_sites = 0; present_sites = 0; replicated_sites = 0; iteration = 0; initial_floor = 0
}

inline choose_survivors() {
	FOR_SITES {
		if
		:: SET_BIT(present_sites, site)
		:: IS_REPLICATED(site) || HAS(ended_sites, site) -> SET_BIT(replicated_sites, site)
		:: HAS(blocked | waived, site)
		fi
	}
}

inline choose_slot_inputs() {
	FOR_SITES { if :: HAS(active_sites, site) -> SET_BIT(delivered, site) :: skip fi }
#ifdef OVERDUE
	if :: delivered != active_sites -> has_overdue = true :: skip fi;
#endif
	for (age : DELAY .. MAX_AGE) { if :: evidence_age == 0 && certificates[age].is_present -> evidence_age = age :: skip fi }
#ifdef EXTRA_SITE
	if :: has_extra_site = true; select(extra_site_load : 0 .. MAX_LOAD); CHOOSE(is_extra_site_standing) :: skip fi;
#endif
	if
	:: skip
#ifdef RELEASES
	:: command = RELEASE
#endif
#ifdef ORDERS
	:: command = ORDER; select(argument : 0 .. 1)
#endif
#ifdef BLOCKS
	:: command = (HAS(blocked, 0) -> UNBLOCK : BLOCK)
#endif
	fi
}

/* A replica states its copy if the site is unlisted. */
inline choose_acknowledgements() {
	if :: has_site_ack = true; is_listed = true :: has_site_ack = true :: is_listed = true fi;
	if :: has_replica_ack = true; is_copy_stated = !is_listed :: skip fi
}

active proctype run_cluster() {
end:
	do
	:: atomic {
		if
		:: phase == 0 -> choose_slot_inputs(); phase = 1; d_step { decide_slot() }
		:: phase > 0 ->
			choose_acknowledgements(); argument = phase - 1;
			d_step { acknowledge_slot(argument); phase = (phase + 1) % (SITES + 1) }
			if
			:: phase == 0 -> if :: is_lost = true :: is_refreshed = true :: skip fi; d_step { certify_slot() }
			:: else
			fi
		:: phase == 0 && write_count < WRITES ->
			select(argument : 0 .. SITES - 1); select(stated_load : 0 .. MAX_LOAD); write_request(argument)
		:: phase == 0 ->
			select(site : 0 .. SITES - 1);
			if
			:: CLEAR_BIT(active_sites, site)
			:: copy_first[site] = request_first[site]; copy_load[site] = request_load[site]
			fi
		:: phase == 0 ->
			choose_survivors(); initial_floor = floor; d_step { check_settling(); clear_state() }
		fi;
		skip;
		d_step { clear_temporaries() }
	}
	od
}
