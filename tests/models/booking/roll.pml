/* The roll call (B13): keeper 0 starts on an empty or an earlier file, and does not know it. The leader is wiped at will.
 *
 * There is one slot. Any member can be out of reach for any time, so each answer is a step that need not be taken. A keeper
 * that falls into doubt stops here, since booking.pml has the recovery.
 */
#ifndef LEADER
#define LEADER 15          /* the leader's stake */
#endif
#ifndef OWN
#define OWN 15             /* that of keeper 0 */
#endif
#ifndef SECOND
#define SECOND 15
#endif
#define THIRD 15
#define L 3                /* members 0 to 2 are the keepers */
#define FILES 3

#define HAS(set, i) (((set) >> (i)) & 1)
#define WEIGHT(m) (HAS(m, 0) * OWN + HAS(m, 1) * SECOND + HAS(m, 2) * THIRD + HAS(m, L) * LEADER)
#define KEEPERS 7
#define ENOUGH(m) (3 * WEIGHT((m) & KEEPERS) >= 2 * WEIGHT(KEEPERS))
#define QUORUM(m) (3 * WEIGHT(m) > 2 * WEIGHT(15) && (m) != 1)

#ifdef LEADER_WEIGHS
#define WITNESSES(m) (5 * WEIGHT(m) > WEIGHT(14))
#else
#define WITNESSES(m) (5 * WEIGHT(m) > WEIGHT(6))
#endif

#if defined(NO_QUORUM)
#define BACKED true
#elif defined(LEADER_COUNTS)
#define BACKED QUORUM(heard)
#elif defined(OBJECTORS_COUNT)
#define BACKED (QUORUM(heard) && ENOUGH(heard))
#else
#define BACKED (QUORUM(heard) && ENOUGH(heard & ~objectors))
#endif

/* No design is safe if all who know better are away. So either both other keepers know each file that books, or
 * keeper 1 does and is always heard. */
#ifdef ONE_WITNESS
#define IS_KNOWN HAS(heard, 1)
#else
#define KNOWS(m) (lowest[m] <= file && file <= highest[m])
#define IS_KNOWN (KNOWS(1) && KNOWS(2))
#endif

byte file = 1, files = 1;  /* keeper 0's present file, and how many it has had; each takes itself for the first */
byte entry[FILES + 1];     /* the reference that each file has, */
byte others[3];            /* and each other keeper */
byte lowest[4], highest[4];/* the ids that each member knows */
byte heard = 1, objectors;
byte reference = 1, yes;
bit is_signed, has_signed;

inline answer(m) {
    d_step {
        !HAS(heard, m) -> printf("> member %d answers the roll\n", m);
        if :: lowest[m] == 0 || file < lowest[m] -> lowest[m] = file :: else fi;
        if :: file > highest[m] -> highest[m] = file :: else fi;
        heard = heard | 1 << m;
        if :: lowest[m] != file || highest[m] != file -> objectors = objectors | 1 << m :: else fi
    }
}

inline start_on(id) { file = id; heard = 1; objectors = 0; printf("> keeper 0 starts on file %d\n", id) }

inline book(k, held) { held = reference; yes = yes | 1 << k; printf("> keeper %d books reference %d\n", k, reference) }

#define FREE(held) (held == 0 || held == reference)

init {
end:
    do
    :: answer(1) :: answer(2) :: answer(L)
    :: d_step { files < FILES -> files++; start_on(files) }
    :: d_step { start_on(1) }
    :: d_step { files > 1 -> start_on(2) }
    :: d_step {
        reference < 3 -> printf("> the leader is wiped\n");
        reference++; yes = 0; has_signed = 0; lowest[L] = 0; highest[L] = 0 }
#ifdef ONE_WITNESS
    :: d_step { FREE(entry[file]) && IS_KNOWN && !WITNESSES(objectors) && BACKED -> book(0, entry[file]) }
#else
    :: d_step { FREE(entry[file]) && (is_signed || IS_KNOWN) && !WITNESSES(objectors) && BACKED -> book(0, entry[file]) }
#endif
    :: d_step { FREE(others[1]) -> book(1, others[1]) }
    :: d_step { FREE(others[2]) -> book(2, others[2]) }
    :: d_step { ENOUGH(yes) && !has_signed -> printf("> the leader signs\n"); assert(!is_signed); is_signed = 1; has_signed = 1 }
    od
}
