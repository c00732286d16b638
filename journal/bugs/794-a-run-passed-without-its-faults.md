# A run passed without its faults

An independent test of networks found this. The checker skipped faults that began after the end or picked no node. Such a run is now not whole.
A first fix missed the late faults that the script drops, so the scenario's own list is read.
The random search ignores that finding, since it draws such faults. The test is `a_run_whose_planned_fault_never_happens_proves_nothing`.
