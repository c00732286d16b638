/* The leader's record in a recovery (B10): the leader and three keepers lose their files at will, and know it.
 *
 * There is one slot, and one process of the leader at a time. A loss and its wait are one step, so the answers that a
 * keeper has given lapse with its file (B11). booking.pml has the requests that are on their way.
 */
#define L 3                /* members 0 to 2 are the keepers */
#define NOBODY 255
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(m) (HAS(m, 0) + HAS(m, 1) + HAS(m, 2))

byte entry[4];             /* what each keeper has booked, and what the leader has asked for */
byte doubting;
byte told[4];              /* the members that have answered each as sound, since it started */
byte covered[4];           /* those whose word each has on its disk: the leader's at a keeper, and the keepers' at the leader */
byte reference = 1, yes;   /* It is 0 once three have been drawn. */
bit is_signed, has_signed;
byte losers;               /* only for AWAY */

#if defined(NO_COVER)
#define COVERS(j, k) false
#elif defined(COVERS_ALL)
#define COVERS(j, k) (covered[j] != 0)
#else
#define COVERS(j, k) HAS(covered[j], k)
#endif

/* With AWAY, keeper 2 never comes up, and keeper 1 only once the leader and keeper 0 have both lost their files. */
#ifdef AWAY
#define IS_UP(k) (k != 2 && (k != 1 || losers == 9))
#else
#define IS_UP(k) true
#endif
#define IN_REACH (IS_UP(1) || IS_UP(2))

inline add(k, held) {
    if
    :: held == 0 || held == entry[k]
    :: else -> entry[k] = (entry[k] == 0 -> held : NOBODY)
    fi
}

inline recall(k, j) {
    d_step {
        j != k && IS_UP(k) && IS_UP(j) && HAS(doubting, k) && (!HAS(doubting, j) || COVERS(j, k)) ->
        printf("> member %d tells member %d what it holds\n", j, k);
        add(k, entry[j]);
        told[k] = told[k] | BIT(j);
#ifndef NO_COVER
        if :: j == L || k == L -> covered[k] = covered[k] | BIT(j) :: else fi
#endif
    }
}

proctype member(byte k) {
end:
    do
    :: recall(k, 0) :: recall(k, 1) :: recall(k, 2) :: recall(k, L)
    :: d_step {
        IS_UP(k) -> printf("> member %d loses its file\n", k);
        entry[k] = 0; told[k] = 0; doubting = doubting | BIT(k);
#ifndef COVER_OUTLASTS_FILE
        covered[k] = 0;
#endif
#ifdef AWAY
        losers = losers | BIT(k); told[0] = 0; told[L] = 0;    /* The next loss comes after an inquiry has lapsed. */
#endif
        if
        :: k == L -> reference = (reference % 3 != 0 -> reference + 1 : 0); yes = 0; has_signed = 0
        :: else -> if :: COUNT(yes) < 2 -> yes = yes & ~BIT(k) :: else fi
        fi }
    :: d_step {
        HAS(doubting, k) && (COUNT(told[k]) > 1 || (k != L && IN_REACH && HAS(told[k] | covered[k], L))) ->
        printf("> member %d has recovered\n", k);
        doubting = doubting & ~BIT(k); told[k] = 0; covered[k] = 0 }
    :: d_step {
        k != L && IS_UP(k) && reference != 0 && !HAS(doubting, k) && (entry[k] == 0 || entry[k] == reference) ->
        printf("> keeper %d books reference %d\n", k, reference);
        add(L, reference); entry[k] = reference; yes = yes | BIT(k) }
    :: d_step {
        k == L && COUNT(yes) > 1 && !has_signed -> printf("> the leader signs\n");
#ifdef CAN_SIGN
        assert(false);
#endif
        assert(!is_signed); is_signed = 1; has_signed = 1 }
    od
}

init { atomic { run member(0); run member(1); run member(2); run member(L) } }
