/*
 * The record of one site with one source, and its replica group, as in package requests. Member 0 is the site.
 * Any member can be unlisted and listed again, and can restart with its disk, an empty one or an old one.
 * A write is protected once all listed members have it: by replication, or by adoption from a decision.
 *
 * Properties:
 * 1. A verified copy holds at least the protected write, or a lower one that followed it. So one such statement suffices for a fall.
 * 2. Once all members exchange their copies, these are verified and equal, and no write from before the protected one is back.
 *
 * It assumes that one member that has the protected write stays listed, and keeps its disk. NO_INTACT_MEMBER drops that.
 * With ANY_ROSTER, every member can be unlisted, and at most LACKING_MEMBERS, by default 1, have missed or lost the protected write.
 * With ANY_ROSTER and NO_OLD_DISK, all but one can lack it, but the site has stored it, and every lost disk is known to be empty.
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
#define VERIFIED_BY_PAIR 4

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
byte listed = ALL_MEMBERS, verified = ALL_MEMBERS, from_empty_disk;

/* The senders of a copy since a member's start or return, and those of them without an empty disk. They are 0 for a verified member. */
byte answered[MEMBERS], answered_with_disk[MEMBERS];

/* The members with an answer from a verified copy, or from the site's disk. */
byte has_verified_answer;

/* State.staleReplicas. */
byte stale_replicas;

/* The site's process. write_first is 0 until it accepts a write. */
byte write_first, write_load;
bool has_published;

byte slot, write_count, restart_count;

/* History variables: the range of the writes since the protected one, and the members that had it and are intact. */
byte min_load, max_load, intact = ALL_MEMBERS;

/* Step arguments and temporaries. They are 0 between steps. */
Record received, swapped;
byte member, peer, with_disk, next_stale;
bool is_replicated;

#ifdef BROKEN_COUNTER_AS_VERSION
#define NEXT_VERSION (OWN.version + 1)
#else
#define NEXT_VERSION (slot + 1)
#endif

#ifndef LACKING_MEMBERS
#define LACKING_MEMBERS 1
#endif

#if defined(ANY_ROSTER) && !defined(NO_OLD_DISK)
#define MIN_INTACT (MEMBERS - LACKING_MEMBERS)
#elif defined(NO_INTACT_MEMBER)
#define MIN_INTACT 0
#else
#define MIN_INTACT 1
#endif
#define MAY_FAIL(index) (COUNT_MEMBERS(intact & ~BIT(index)) >= MIN_INTACT)
#ifdef NO_OLD_DISK
#define HAS_OLD_DISKS false
#else
#define HAS_OLD_DISKS true
#endif
#define MAY_PROTECT (COUNT_MEMBERS(listed) >= MAX(1, MIN_INTACT) && (HAS_OLD_DISKS || HAS(listed, SITE)))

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

inline clear_answers(index) { answered[index] = 0; answered_with_disk[index] = 0; CLEAR_BIT(has_verified_answer, index) }

/* A replica discards its answers when it is listed again. The model does so while it is unlisted, which saves states. */
#ifdef BROKEN_ANSWER_FROM_BEFORE_RETURN
#define KEEPS_ANSWERS(index) true
#else
#define KEEPS_ANSWERS(index) HAS(listed | BIT(SITE), index)
#endif

inline send_copy(sender, receiver) {
	COPY(received, copies[sender]); merge_received(receiver);
	if
	:: !HAS(verified, receiver) && sender != receiver && KEEPS_ANSWERS(receiver) ->
		SET_BIT(answered[receiver], sender);
		has_verified_answer = has_verified_answer | HAS(verified | BIT(SITE) & ~from_empty_disk, sender) << receiver;
		answered_with_disk[receiver] = (HAS(has_verified_answer, receiver) -> 0 : answered_with_disk[receiver] | BIT(sender) & ~from_empty_disk)
	:: else
	fi
}

#ifdef BROKEN_VERIFIED_BY_ONE_ANSWER
#define HAS_ALL_LISTED_ANSWERS(index) (answered[index] != 0)
#else
#define HAS_ALL_LISTED_ANSWERS(index) ((listed & ~answered[index] & ~BIT(index)) == 0)
#endif
#ifdef BROKEN_SOLE_MEMBER_VERIFIED
#define IS_SOLE_MEMBER_VERIFIED true
#else
#define IS_SOLE_MEMBER_VERIFIED false
#endif

/* Replicas.hasEnoughAnswers, while there is a floor. */
inline verify_copy(index) {
	with_disk = answered_with_disk[index] | BIT(index) & ~from_empty_disk;
	if
	:: HAS(listed, index) && HAS_ALL_LISTED_ANSWERS(index) && (answered[index] == 0 -> IS_SOLE_MEMBER_VERIFIED :
			HAS(has_verified_answer, index) || (answered[index] | BIT(index)) == ALL_MEMBERS ||
			HAS(with_disk, SITE) || COUNT_MEMBERS(with_disk) >= 2 && (with_disk & ~stale_replicas) != 0) ->
		CHECK_GOAL(VERIFIED_BY_PAIR, verified == 0 && !HAS(with_disk, SITE) && !HAS(answered[index] | BIT(index), SITE) && min_load > 0);
		SET_BIT(verified, index); CLEAR_BIT(from_empty_disk, index); clear_answers(index)
	:: else
	fi
}

/* State.updateStaleReplicas, then Replicas.observeState. */
inline set_stale_replicas() {
	next_stale = (COUNT_MEMBERS(next_stale) >= 2 -> next_stale : 0);
#ifndef BROKEN_ANSWER_FROM_STALE_REPLICA_KEPT
	FOR_MEMBERS(peer) {
		if
		:: next_stale != stale_replicas -> clear_answers(peer)
		:: else
		fi
	}
#endif
#ifndef BROKEN_NO_STALE_REPLICAS
	stale_replicas = next_stale;
#endif
	next_stale = 0
}

#ifdef BROKEN_PUBLISHED_BEFORE_VERIFICATION
#define MAY_PUBLISH true
#elif defined(BROKEN_PUBLISHED_WITHOUT_ANSWER)
#define MAY_PUBLISH (HAS(verified, SITE) || HAS_ALL_LISTED_ANSWERS(SITE))
#else
#define MAY_PUBLISH HAS(verified, SITE)
#endif

/* Registry.publishRecord. Until the verification, a write is merged into the record without a new version. */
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

inline protect_write() {
	min_load = write_load; max_load = write_load; intact = listed;
	next_stale = stale_replicas | ALL_MEMBERS & ~listed & ~BIT(SITE); set_stale_replicas()
}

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
	restart_count++; CLEAR_BIT(verified, member); clear_answers(member);
	if
	:: member == SITE -> write_first = 0; write_load = 0; has_published = false
	:: else
	fi;
	if
	:: skip
	:: HAS_OLD_DISKS && MAY_FAIL(member) -> CLEAR_BIT(intact, member); COPY(copies[member], old_disk)
	:: MAY_FAIL(member) ->
#if defined(NO_OLD_DISK) && !defined(BROKEN_EMPTY_DISK_COUNTS)
		SET_BIT(from_empty_disk, member);
#endif
		CLEAR_BIT(intact, member); SET_RECORD(copies[member], 0, 0, 0)
	fi;
	if
	:: restart_count == RESTARTS -> SET_RECORD(old_disk, 0, 0, 0)
	:: else
	fi
}

#ifdef BROKEN_UNVERIFIED_COPY_COUNTS
#define STATING_MEMBERS listed
#else
#define STATING_MEMBERS (listed & verified)
#endif

/* Property 1. */
inline check_statements() {
	FOR_MEMBERS(member) {
		assert(!HAS(STATING_MEMBERS, member) || (member == SITE && write_first > 0 -> write_load : copies[member].load) >= min_load)
	}
	CHECK_GOAL(RECORD_RESTORED, HAS(STATING_MEMBERS & ~intact, SITE) && min_load > 0 && write_first == 0);
	CHECK_GOAL(STATED_AFTER_ADOPTION, HAS(STATING_MEMBERS, 1) && min_load > 0 && copies[1].first > copies[1].version)
}

/* Property 2. It ends in the initial state, so that its exchanges add no states. */
inline check_convergence() {
	listed = ALL_MEMBERS;
	FOR_MEMBERS(member) {
		FOR_MEMBERS(peer) { send_copy(peer, member) }
		verify_copy(member)
	}
	publish_record();
	FOR_MEMBERS(member) { send_copy(SITE, member); assert(HAS(verified, member) && IS_EQUAL(copies[member], OWN)) }
	assert(min_load <= OWN.load && OWN.load <= max_load);
	assert(write_first == 0 || OWN.load == write_load);

	FOR_MEMBERS(member) { SET_RECORD(copies[member], 0, 0, 0) }
	SET_RECORD(old_disk, 0, 0, 0);
	write_first = 0; write_load = 0; has_published = false; slot = 0; write_count = 0; restart_count = 0; stale_replicas = 0;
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
			:: !HAS(verified, member) -> verify_copy(member)
			:: HAS(verified & stale_replicas, member) -> d_step { next_stale = stale_replicas & ~BIT(member); set_stale_replicas() }
			:: SET_BIT(listed, member)
#ifdef ANY_ROSTER
			:: HAS(listed, member) ->
#else
			:: HAS(listed, member) && MAY_FAIL(member) -> CLEAR_BIT(intact, member);
#endif
#ifndef BROKEN_VERIFIED_WHILE_UNLISTED
				verified = verified & (BIT(SITE) | ~BIT(member));
#endif
				CLEAR_BIT(listed, member);
				if
				:: !KEEPS_ANSWERS(member) -> clear_answers(member)
				:: else
				fi
			:: HAS_OLD_DISKS && restart_count < RESTARTS -> COPY(old_disk, copies[member])
			:: restart_count < RESTARTS -> restart_member()
			fi
		fi;
		skip;
		d_step {
			check_statements();
			SET_RECORD(received, 0, 0, 0); SET_RECORD(swapped, 0, 0, 0);
			member = 0; peer = 0; with_disk = 0; is_replicated = false
		}
	}
	od
}
