/*
 * The verification of one replica group after an upgrade from data format 3, as in requests/verification.go. Member 0 is the site.
 *
 * Property: the verified site, and one of any two verified replicas, has the hold. That is either one of format 3, which
 * any disks have, or a write that a quorum has synced since. A member whose copy is still migrated can have acknowledged it.
 *
 * It assumes that the site's disk is intact only if it has the hold of format 3, and that at most one replica's disk is intact
 * without a hold that it should have: a directory of format 2, or an old disk. quorums.pml has the acknowledgements and empty disks.
 *
 * Parameter: RESTARTS. Each BROKEN_ macro removes one rule.
 */
#define MEMBERS 4
#include "bits.h"
#include "goals.h"
#include "replicas.h"

#define VERIFIED_WITH_OWN_MIGRATED_COPY 1
#define SITE_VERIFIED_BY_MIGRATED_COPIES 2

/* Member masks. A copy that is not intact is migrated. */
byte in_memory, on_disk, verified, intact;
Answers answers[MEMBERS];
byte restart_count;

/* Step arguments. They are 0 between steps. */
byte member, peer, counted;

/* recordCopy.isIntactFor and recordCopy.hasEnoughAnswers. */
inline count_disks() {
	counted = (member == SITE -> answers[member].senders | intact & BIT(SITE) : answers[member].from_intact | BIT(member));
#if defined(BROKEN_MIGRATED_COPY_IS_INTACT)
	counted = counted | answers[member].senders
#elif defined(BROKEN_TWO_MIGRATED_COPIES_COUNT)
	counted = (answers[member].from_intact != 0 -> counted | answers[member].senders : counted)
#elif defined(BROKEN_SITE_COUNTS_OWN_MIGRATED_COPY)
	counted = counted | BIT(member)
#endif
}

inline query_peer() {
	in_memory = in_memory | HAS(in_memory, peer) << member;
	add_answer(member, peer);
	count_disks();
	if
	:: HAS_ENOUGH_ANSWERS(member, ALL_MEMBERS) || COUNT_MEMBERS(counted) >= DISK_QUORUM ->
		CHECK_GOAL(VERIFIED_WITH_OWN_MIGRATED_COPY, member != SITE && !HAS_ENOUGH_ANSWERS(member, ALL_MEMBERS));
		CHECK_GOAL(SITE_VERIFIED_BY_MIGRATED_COPIES, member == SITE && !HAS_ENOUGH_ANSWERS(member, ALL_MEMBERS));
		SET_BIT(verified, member); clear_answers(member)
	:: else
	fi
}

active proctype run_group() {
	atomic {
		select(on_disk : 1 .. 15);
		select(intact : 0 .. 15);
		select(member : 1 .. MEMBERS - 1);
		if
		/* A hold of format 3. */
		:: intact = intact & (on_disk & BIT(SITE) | BIT(member))
		:: HAS_WRITE_QUORUM(on_disk)
		:: HAS_WRITE_QUORUM(on_disk) -> CLEAR_BIT(on_disk, member)
		fi;
		in_memory = on_disk; member = 0
	}
	do
	:: atomic {
		select(member : 0 .. MEMBERS - 1);
		select(peer : 0 .. MEMBERS - 1);
		if
		:: peer == member -> on_disk = on_disk | in_memory & BIT(member); intact = intact | verified & BIT(member)
		:: peer == member && restart_count < RESTARTS ->
			restart_count++; in_memory = in_memory & (on_disk | ~BIT(member)); CLEAR_BIT(verified, member); clear_answers(member)
		:: peer != member -> in_memory = in_memory | HAS(in_memory, peer) << member
		:: d_step { peer != member && !HAS(verified, member) -> query_peer() }
		fi;
		assert(!MAY_STATE(verified & ~in_memory));
		member = 0; peer = 0; counted = 0
	}
	od
}
