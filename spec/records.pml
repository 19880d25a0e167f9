/*
 * The record of one site with one source, and its replica group, as in package requests. Member 0 is the site.
 * Any member can restart with its disk, an empty one or an old one. A write is confirmed once all members but one have it.
 *
 * Properties:
 * 1. Any verified copies that suffice for a fall hold at least the confirmed write, or a lower one that followed it. The site's holds no earlier one.
 * 2. Once all members exchange their copies, these are verified and equal, and no write from before the confirmed one is back.
 *
 * It assumes that at most LOST_DISKS members lose their disks. quorums.pml covers syncs, the age of acknowledgements and changes of the group.
 * Only writes and publications advance the slot.
 *
 * Parameters: MEMBERS, MAX_LOAD, WRITES, RESTARTS, LOST_DISKS. Each BROKEN_ macro removes one rule.
 */
#include "bits.h"
#include "goals.h"
#include "replicas.h"

#define RECORD_RESTORED 1
#define STATED_AFTER_ADOPTION 2
#define WITHDRAWAL_BEFORE_VERIFICATION 3
#define CONFIRMED_BEFORE_VERIFICATION 4

#define FOR_MEMBERS(index) for (index : 0 .. MEMBERS - 1)

/* first is 0 if the record has no request. A load of 0 stands for a withdrawal. */
typedef Record { byte version, first, load }

#define SET_RECORD(target, new_version, new_first, new_load) target.version = new_version; target.first = new_first; target.load = new_load
#define COPY(target, source) SET_RECORD(target, source.version, source.first, source.load)
#define IS_EQUAL(left, right) (left.version == right.version && left.first == right.first && left.load == right.load)
#define OWN copies[SITE]

Record copies[MEMBERS], old_disk;
byte verified = ALL_MEMBERS, intact = ALL_MEMBERS;
Answers answers[MEMBERS];

/* The site's process. write_first is 0 until it accepts a write, and acknowledged until it publishes that. */
byte write_first, write_load, acknowledged;
bool has_published, is_unconfirmed;

byte slot, write_count, restart_count, lost_count;

/* History variables: the range of the writes since the confirmed one. */
byte min_load, max_load;

/* Step arguments and temporaries. They are 0 between steps. */
Record received, swapped, previous;
byte member, peer, lacking;

#ifdef BROKEN_COUNTER_AS_VERSION
#define NEXT_VERSION (OWN.version + 1)
#else
#define NEXT_VERSION (slot + 1)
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

/* A replica acknowledges only a record that its own does not supersede. A record that changes the site's ends its publication. */
inline send_copy(sender, receiver) {
	COPY(received, copies[sender]); COPY(previous, OWN); merge_received(receiver);
	if
	:: !IS_EQUAL(previous, OWN) -> acknowledged = 0
	:: sender == SITE && acknowledged != 0 && IS_EQUAL(copies[receiver], OWN) -> SET_BIT(acknowledged, receiver)
	:: else
	fi;
	if
	:: !HAS(verified, receiver) && sender != receiver -> add_answer(receiver, sender)
	:: else
	fi
}

inline verify_copy(index) {
	if
	:: HAS_ENOUGH_ANSWERS(index, ALL_MEMBERS) -> SET_BIT(verified, index); SET_BIT(intact, index); clear_answers(index)
	:: else
	fi
}

#ifdef BROKEN_PUBLISHED_BEFORE_VERIFICATION
#define MAY_PUBLISH true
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
		:: !has_published && OWN.version + OWN.first > 0 || is_unconfirmed && acknowledged == 0 ||
				received.load != OWN.load || received.load > 0 && received.first != OWN.first ->
			COPY(OWN, received); has_published = true; slot++
		:: else
		fi
	:: !MAY_PUBLISH && write_first > 0 && (write_load + OWN.load > 0 || is_unconfirmed) ->
		CHECK_GOAL(WITHDRAWAL_BEFORE_VERIFICATION, write_load == 0);
		SET_RECORD(received, 0, write_first, write_load); merge_received(SITE)
	:: else
	fi;
	acknowledged = acknowledged | is_unconfirmed
}

inline confirm_write() {
	CHECK_GOAL(CONFIRMED_BEFORE_VERIFICATION, !HAS(verified, SITE));
	min_load = write_load; max_load = write_load; is_unconfirmed = false; acknowledged = 0
}

inline restart_member() {
	restart_count++; CLEAR_BIT(verified, member); clear_answers(member);
	if
	:: member == SITE -> write_first = 0; write_load = 0; has_published = false; is_unconfirmed = false; acknowledged = 0
	:: else -> CLEAR_BIT(acknowledged, member)
	fi;
	if
	:: skip
	:: lost_count < LOST_DISKS -> lost_count++; SET_BIT(intact, member); COPY(copies[member], old_disk)
	:: lost_count < LOST_DISKS ->
		lost_count++; CLEAR_BIT(intact, member); SET_RECORD(copies[member], 0, 0, 0)
	fi;
	if
	:: restart_count == RESTARTS || lost_count == LOST_DISKS -> SET_RECORD(old_disk, 0, 0, 0)
	:: else
	fi
}

#ifdef BROKEN_UNVERIFIED_COPY_COUNTS
#define STATING_MEMBERS ALL_MEMBERS
#else
#define STATING_MEMBERS verified
#endif
#define STATED_LOAD(index) (index == SITE && write_first > 0 -> write_load : copies[index].load)

/* Property 1. */
inline check_statements() {
	FOR_MEMBERS(member) { lacking = lacking | (STATED_LOAD(member) < min_load) << member }
	assert(!MAY_STATE(STATING_MEMBERS & lacking));
	assert(!HAS(verified, SITE) || STATED_LOAD(SITE) <= max_load);
	CHECK_GOAL(RECORD_RESTORED, HAS(verified, SITE) && lost_count == restart_count && min_load > 0 && write_first == 0);
	CHECK_GOAL(STATED_AFTER_ADOPTION, HAS(verified, 1) && copies[1].load > 0 && copies[1].first > copies[1].version)
}

/* Property 2. It ends in the initial state, so that its exchanges add no states. */
inline check_convergence() {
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
	write_first = 0; write_load = 0; has_published = false; slot = 0; write_count = 0; restart_count = 0; lost_count = 0;
	confirm_write()
}

active proctype run_group() {
	do
	:: atomic {
		if
		:: write_count < WRITES ->
			select(write_load : 0 .. MAX_LOAD);
			write_first = NEXT_VERSION; slot++; write_count++; is_unconfirmed = true; acknowledged = 0;
			min_load = MIN(min_load, write_load); max_load = MAX(max_load, write_load)
		:: d_step { publish_record() }
		:: d_step { is_unconfirmed && HAS_WRITE_QUORUM(acknowledged) -> confirm_write() }
		:: d_step { check_convergence() }
		:: select(member : 0 .. MEMBERS - 1);
			if
			:: select(peer : 1 .. MEMBERS - 1); peer = (member + peer) % MEMBERS; d_step { send_copy(peer, member) }
			:: !HAS(verified, member) -> verify_copy(member)
			:: d_step { write_load > 0 && member != SITE -> SET_RECORD(received, 0, write_first, write_load); merge_received(member) }
			:: restart_count < RESTARTS && lost_count < LOST_DISKS -> COPY(old_disk, copies[member])
			:: restart_count < RESTARTS -> restart_member()
			fi
		fi;
		skip;
		d_step {
			check_statements();
			SET_RECORD(received, 0, 0, 0); SET_RECORD(swapped, 0, 0, 0); SET_RECORD(previous, 0, 0, 0);
			member = 0; peer = 0; lacking = 0
		}
	}
	od
}
