# Weights that liars cannot raise at all

This is a stricter fix of [bug 3406](../bugs/3406-one-liar-turned-off-the-law.md). In `law/flows.rs`, a flow's weight is `sample.known - before.known`, whatever the peer says, and this runs before the medians:

```rust
fn limit_weights(heard: &mut Vec<Heard>) {
    heard.retain(|it| it.weights[1] > 0.0);
    let by_weight = |one: &Heard, other: &Heard| other.weights[0].total_cmp(&one.weights[0]);
    if heard.len() > 1 {
        let (heaviest, next, rest) = heard.select_nth_unstable_by(1, by_weight);
        let others = next.weights[0] + rest.iter().map(|it| it.weights[0]).sum::<f64>();
        heaviest[0].weights[0] = heaviest[0].weights[0].min(next.weights[0].max(others / 2.0));
    }
}
```

**It gains:** in the law's rig, three liars of eight hid no limit of the way out, and one flooding member with stake none of the way in.

**Why it is not merged.** It changes what honest peers weigh, and three seeded tests of overload failed in a build that had it and also shortened every debt of repair. The two were not told apart.
The script of bug 779 failed with it too, in one run on a crowded machine, and passed in two without it. So did that of 780, but on such a machine that also fails with the released program.
The cap may do real harm: among few nodes the leader's flow is the only one thick enough to measure well, and the cap hands both medians to the thin ones. This was not traced.
