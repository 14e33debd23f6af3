# W4: recovery was not judged near the limit

Status: fixed

Found by a model comparing the checks with their history. `RecoveryCheck` excused any pacing if the demand without faults was above 85% of the limit, and `benchmark-overload` judged peer expiries and the gate only under joins.

**Verdict.** Pacing is excused only if the run without faults paces too, in the same last 30 s. The benchmark judges expiries and the gate in every overload; `member-overload` misses its peer expiries (K26). Recovery is still judged only after a join storm, because `member-overload` lasts to the end of its run.

**Cost.** More of `fault-loaded`'s schedules may be reported than the three of K15; the 10,002 were not run again.
