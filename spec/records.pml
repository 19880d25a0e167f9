/*
 * The record of one site with one source, and its replica group, as in package requests. Member 0 is the site.
 * Any member can be unlisted and listed again, and can restart with its disk, an empty one or an old one.
 * A write is protected once all listed members have it: by replication, or by adoption from a decision.
 *
 * Properties:
 * 1. A census without an unverified copy states at least the protected write, or a lower one that followed it.
 * 2. Once all members exchange their copies, these are verified and equal, and no write from before the protected one is back.
 *
 * Assumptions, each dropped by a macro:
 * - NO_INTACT_MEMBER: one member that has the protected write stays listed, and keeps its disk.
 * - STALE_REPLICA_ALONE: a census does not consist only of replicas that were unlisted when the write became protected.
 * With ANY_ROSTER two others replace them: at most LACKING_MEMBERS members have missed or lost the protected
 * write, and a certificate excludes at most EXCLUDED_MEMBERS listed members. Both default to 1.
 *
 * Only writes and publications advance the slot. A crash before a sync is a restart with an old disk.
 *
 * Parameters: MEMBERS, MAX_LOAD, WRITES, RESTARTS. Each BROKEN_ macro removes one rule.
 */
#include "bits.h"
#include "goals.h"

#define RECORD_RESTORED 1
#define STATED_AFTER_ADOPTION 2
#define WITHDRAWAL_BEFORE_VERIFICATION 3

#define SITE 0
#define ALL_MEMBERS (BIT(MEMBERS) - 1)
#define COUNT_MEMBERS(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3))
#define FOR_MEMBERS(index) for (index : 0 .. MEMBERS - 1)

/* first is 0 if the record has no request. A load of 0 stands for a withdrawal. */
typedef Record { byte version, first, load }

#define SET_RECORD(target, new_version, new_first, new_load) target.version = new_version; target.first = new_first; target.load = new_load
#define COPY(target, source) SET_RECORD(target, source.version, source.first, source.load)
#define IS_EQUAL(left, right) (left.version == right.version && left.first == right.first && left.load == right.load)
#define OWN copies[SITE]

Record copies[MEMBERS], old_disk;
byte listed = ALL_MEMBERS, compared = ALL_MEMBERS;

/* answered has the senders of a copy from a member's start until its comparison. informed has the members that got one since their last start or return. */
byte answered[MEMBERS], informed = ALL_MEMBERS;

/* The site's process. write_first is 0 until it accepts a write. */
byte write_first, write_load;
bool has_published;

byte slot, write_count, restart_count;

/* History variables: the range of the writes since the protected one, and the members that had it and are intact, or were unlisted. */
byte min_load, max_load, intact = ALL_MEMBERS, stale;

/* Step arguments and temporaries. They are 0 between steps. */
Record received, swapped;
byte member, peer, verified, acknowledging, stated_load;
bool is_replicated;

#ifdef BROKEN_COUNTER_AS_VERSION
#define NEXT_VERSION (OWN.version + 1)
#else
#define NEXT_VERSION (slot + 1)
#endif

#ifndef LACKING_MEMBERS
#define LACKING_MEMBERS 1
#endif
#ifndef EXCLUDED_MEMBERS
#define EXCLUDED_MEMBERS 1
#endif

#if defined(ANY_ROSTER)
#define MIN_INTACT (MEMBERS - LACKING_MEMBERS)
#elif defined(NO_INTACT_MEMBER)
#define MIN_INTACT 0
#else
#define MIN_INTACT 1
#endif
#define MAY_FAIL(index) (COUNT_MEMBERS(intact & ~BIT(index)) >= MIN_INTACT)
#define MAY_PROTECT (COUNT_MEMBERS(listed) >= MAX(1, MIN_INTACT))

#ifdef BROKEN_SOLE_MEMBER_VERIFIED
#define IS_VERIFIED(index) HAS(compared, index)
#elif defined(BROKEN_SITE_RELIES_ON_REPLICAS)
#define IS_VERIFIED(index) (HAS(compared, index) && (HAS(informed, index) || COUNT_MEMBERS(listed & ~BIT(index)) >= 2))
#else
#define IS_VERIFIED(index) (HAS(compared, index) && (HAS(informed, index) || index != SITE && COUNT_MEMBERS(listed & ~BIT(index)) >= 2))
#endif

/* Record.Merge of received into a member's copy. */
inline merge_received(index) {
	if
	:: received.version > copies[index].version -> COPY(swapped, copies[index]); COPY(copies[index], received); COPY(received, swapped)
	:: else
	fi;
#if defined(BROKEN_ADOPTED_REQUEST_DROPPED)
	received.first = (received.version < copies[index].version -> 0 : received.first);
#elif !defined(BROKEN_ENDED_REQUEST_MERGED)
	received.first = (received.version < copies[index].version && received.first <= copies[index].version -> 0 : received.first);
#endif
	if
	:: received.first > copies[index].first || received.first > 0 && received.first == copies[index].first && received.load > copies[index].load ->
		copies[index].first = received.first; copies[index].load = received.load
	:: else
	fi
}

inline send_copy(sender, receiver) {
	COPY(received, copies[sender]); merge_received(receiver);
	SET_BIT(informed, receiver);
	answered[receiver] = (HAS(compared, receiver) -> 0 : answered[receiver] | BIT(sender))
}

/* Replicas.ObserveRoster. */
inline compare_copy(index) {
	if
#ifdef BROKEN_VERIFIED_BY_ONE_ANSWER
	:: answered[index] != 0 ->
#else
	:: (listed & ~answered[index] & ~BIT(index)) == 0 ->
#endif
		SET_BIT(compared, index); answered[index] = 0
	:: else
	fi
}

#ifdef BROKEN_PUBLISHED_BEFORE_VERIFICATION
#define MAY_PUBLISH true
#elif defined(BROKEN_PUBLISHED_WITHOUT_ANSWER)
#define MAY_PUBLISH HAS(compared, SITE)
#else
#define MAY_PUBLISH (HAS(compared, SITE) && HAS(informed, SITE))
#endif

/* Registry.publishRecord. Until the comparison with a replica, a write is merged into the record without a new version. */
inline publish_record() {
	if
	:: MAY_PUBLISH ->
		received.version = NEXT_VERSION;
		received.load = (write_first > 0 -> write_load : OWN.load);
		received.first = (received.load == 0 -> 0 : (write_first > 0 -> write_first : OWN.first));
		if
		:: !has_published && OWN.version + OWN.first > 0 || received.load != OWN.load || received.load > 0 && received.first != OWN.first ->
			COPY(OWN, received); has_published = true; slot++
		:: else
		fi
	:: !MAY_PUBLISH && write_first > 0 && write_load + OWN.load > 0 ->
		CHECK_GOAL(WITHDRAWAL_BEFORE_VERIFICATION, write_load == 0);
		SET_RECORD(received, 0, write_first, write_load); merge_received(SITE)
	:: else
	fi
}

inline protect_write() { min_load = write_load; max_load = write_load; intact = listed; stale = ALL_MEMBERS & ~listed }

inline adopt_write() {
	FOR_MEMBERS(member) {
		if
		:: HAS(listed, member) -> SET_RECORD(received, 0, write_first, write_load); merge_received(member)
		:: else
		fi
	}
	protect_write()
}

inline protect_if_replicated() {
	is_replicated = MAX(OWN.version, OWN.first) >= write_first && OWN.load == write_load;
	FOR_MEMBERS(member) { is_replicated = is_replicated && (!HAS(listed, member) || IS_EQUAL(copies[member], OWN)) }
	if
	:: is_replicated -> protect_write()
	:: else
	fi
}

inline restart_member() {
	restart_count++; CLEAR_BIT(compared, member); CLEAR_BIT(informed, member); answered[member] = 0;
	if
	:: member == SITE -> write_first = 0; write_load = 0; has_published = false
	:: else
	fi;
	if
	:: skip
	:: MAY_FAIL(member) -> CLEAR_BIT(intact, member); COPY(copies[member], old_disk)
	:: MAY_FAIL(member) -> CLEAR_BIT(intact, member); SET_RECORD(copies[member], 0, 0, 0)
	fi;
	if
	:: restart_count == RESTARTS -> SET_RECORD(old_disk, 0, 0, 0)
	:: else
	fi
}

/* Property 1, for every set of listed members whose statements a certificate can hold. */
inline check_censuses() {
	FOR_MEMBERS(member) { verified = verified | IS_VERIFIED(member) << member }
	for (acknowledging : 1 .. ALL_MEMBERS) {
		stated_load = 0;
		FOR_MEMBERS(member) {
			peer = (member == SITE && write_first > 0 -> write_load : copies[member].load);
			stated_load = (HAS(acknowledging, member) -> MAX(stated_load, peer) : stated_load)
		}
		if
		:: (acknowledging & ~listed) != 0
#ifndef BROKEN_UNVERIFIED_COPY_COUNTS
		:: (acknowledging & ~verified) != 0
#endif
#if defined(ANY_ROSTER)
		/* The replicas of a listed site need not state their copies. */
		:: !HAS(acknowledging, SITE) && COUNT_MEMBERS(listed & ~acknowledging) > EXCLUDED_MEMBERS
#elif !defined(STALE_REPLICA_ALONE)
		:: !HAS(acknowledging, SITE) && (acknowledging & ~stale) == 0
#endif
		:: else ->
			assert(stated_load >= min_load);
			CHECK_GOAL(RECORD_RESTORED, acknowledging == BIT(SITE) && min_load > 0 && write_first == 0 && !HAS(intact | stale, SITE));
			CHECK_GOAL(STATED_AFTER_ADOPTION, acknowledging == BIT(1) && min_load > 0 && copies[1].first > copies[1].version)
		fi
	}
}

/* Property 2. It ends in the initial state, so that its exchanges add no states. */
inline check_convergence() {
	listed = ALL_MEMBERS;
	FOR_MEMBERS(member) {
		FOR_MEMBERS(peer) { send_copy(peer, member) }
		compare_copy(member)
	}
	publish_record();
	FOR_MEMBERS(member) { send_copy(SITE, member); assert(IS_VERIFIED(member) && IS_EQUAL(copies[member], OWN)) }
	assert(min_load <= OWN.load && OWN.load <= max_load);
	assert(write_first == 0 || OWN.load == write_load);

	FOR_MEMBERS(member) { SET_RECORD(copies[member], 0, 0, 0) }
	SET_RECORD(old_disk, 0, 0, 0);
	write_first = 0; write_load = 0; has_published = false; slot = 0; write_count = 0; restart_count = 0;
	protect_write()
}

active proctype run_group() {
	do
	:: atomic {
		if
		:: write_count < WRITES ->
			select(write_load : 0 .. MAX_LOAD);
			write_first = NEXT_VERSION; slot++; write_count++;
			min_load = MIN(min_load, write_load); max_load = MAX(max_load, write_load)
		:: d_step { publish_record() }
		:: d_step { write_load > 0 && MAY_PROTECT -> adopt_write() }
		:: d_step { write_first > 0 && MAY_PROTECT -> protect_if_replicated() }
		:: d_step { check_convergence() }
		:: select(member : 0 .. MEMBERS - 1);
			if
			:: select(peer : 1 .. MEMBERS - 1); peer = (member + peer) % MEMBERS; d_step { send_copy(peer, member) }
			:: !HAS(compared, member) -> compare_copy(member)
			:: member == SITE -> SET_BIT(listed, SITE)
			:: member != SITE && !HAS(listed, member) ->
#ifdef BROKEN_ANSWER_FROM_BEFORE_RETURN
				informed = informed & ~(compared & BIT(member));
#else
				CLEAR_BIT(informed, member); answered[member] = 0;
#endif
				SET_BIT(listed, member)
#ifdef ANY_ROSTER
			:: CLEAR_BIT(listed, member)
#else
			:: HAS(listed, member) && MAY_FAIL(member) -> CLEAR_BIT(listed, member); CLEAR_BIT(intact, member)
#endif
			:: restart_count < RESTARTS -> COPY(old_disk, copies[member])
			:: restart_count < RESTARTS -> restart_member()
			fi
		fi;
		skip;
		d_step {
			check_censuses();
			SET_RECORD(received, 0, 0, 0); SET_RECORD(swapped, 0, 0, 0);
			member = 0; peer = 0; verified = 0; acknowledging = 0; stated_load = 0; is_replicated = false
		}
	}
	od
}
