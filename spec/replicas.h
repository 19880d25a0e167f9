/* The quorums of a replica group of MEMBERS, and the verification of a copy. A model defines the masks verified and intact, and the array answers. */
#define SITE 0
#define ALL_MEMBERS (BIT(MEMBERS) - 1)
#define COUNT_MEMBERS(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3) + HAS(mask, 4))

#ifdef BROKEN_SMALL_WRITE_QUORUM
#define HAS_WRITE_QUORUM(mask) (COUNT_MEMBERS(mask) >= MEMBERS - 2)
#else
#define HAS_WRITE_QUORUM(mask) (COUNT_MEMBERS(mask) >= MAX(2, MEMBERS - 1))
#endif
#define HAS_READ_QUORUM(mask) (HAS(mask, SITE) || COUNT_MEMBERS(mask) >= MIN(2, MEMBERS - 1))

#ifdef BROKEN_ONE_REPLICA_STATES
#define MAY_STATE(mask) ((mask) != 0)
#else
#define MAY_STATE(mask) HAS_READ_QUORUM(mask)
#endif
#ifdef BROKEN_ONE_REPLICA_VERIFIES
#define MAY_VERIFY(mask) ((mask) != 0)
#else
#define MAY_VERIFY(mask) HAS_READ_QUORUM(mask)
#endif
#ifdef BROKEN_TWO_DISKS_VERIFY
#define DISK_QUORUM 2
#else
#define DISK_QUORUM 3
#endif

/* The members that have answered an unverified member's process, and those of them with a verified copy, or an intact one. */
typedef Answers { byte senders, from_verified, from_intact }

inline clear_answers(index) { answers[index].senders = 0; answers[index].from_verified = 0; answers[index].from_intact = 0 }

inline add_answer(index, sender) {
	SET_BIT(answers[index].senders, sender);
	answers[index].from_verified = answers[index].from_verified | verified & BIT(sender);
	answers[index].from_intact = answers[index].from_intact | (verified | intact) & BIT(sender)
}

/* recordCopy.hasEnoughAnswers, while the site is a holder. */
#define HAS_ENOUGH_ANSWERS(index, group) (MAY_VERIFY(answers[index].from_verified) || ((answers[index].senders | BIT(index)) & (group)) == (group) || \
	COUNT_MEMBERS(answers[index].from_intact | intact & BIT(index) & (group)) >= DISK_QUORUM)
