# Bug 1880: fresh seeds with lanes fail the explorer

- **Found by** the last search of 4,000 fresh seeds, at `442c86d7`: 1,000 each from 44,000,000 on, plain, with worker threads, with lanes, and with a lane that lags.
- **How it shows:** The first two kinds all pass. Of each kind with lanes, 31 fail. The one that was tried at `7af1a356`, 8633934593, fails there too.
- **Cause:** Four faults of the explorer's model, and none of the node.
- **Fix:** The model follows the documents in those. [A second reader](../the-explorers-excuses.md) has checked each change.
- **Test:** `just bugs -k 1880`.

From seed 8633934592 on:

         9  a subscriber misses a completion: [8633934626, 8633934832, 8633934900, 8633935070, 8633935122, 8633935236]
        22  ends a subscription: [8633934593, 8633934645, 8633934739, 8633934786, 8633934801, 8633934811]
         1  never becomes ready: [8633935053]
         1  reports a fault of a sound disk: [8633935211]

From seed 25813803776 on:

         8  a subscriber misses a completion: [25813803776, 25813803825, 25813803865, 25813804137, 25813804253, 25813804419]
         1  begins its chain elsewhere than at its start: [25813804193]
         1  connects a loose block: [25813804193]
        22  ends a subscription: [25813803777, 25813803827, 25813803934, 25813803954, 25813804040, 25813804091]
         1  gives a slot no verdict: [25813804193]
         1  reports a fault of a sound disk: [25813804552]
