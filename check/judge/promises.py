"""The names under which violations are reported, and how evidence is put."""

FRESH = "P1, P3: an acknowledged write stays, and every later read reflects it"
ONE_OWNER = "P2, P6: once a new owner has any of a VM's disks, no earlier owner writes to any"
ONE_TARGET = "P4: a volume has one target at a time"
TEN_SECONDS = "P4: I/O stalls for at most 10 s, and is never dropped"
SAFE_ABORT = "P5: an aborted migration leaves ownership with the source"
WHOLE_VMS = "P6: a VM's disks switch together or not at all"
UNDAMAGED = "P7: damaged data is never served"
ONE_INSTANT = "P8: a snapshot is all its volumes at one instant between the call and its answer"
UNCHANGING = "P8: a snapshot never changes"
WHOLE_OR_ABSENT = "A snapshot is whole or absent"
CLONES = "A clone starts with its snapshot's data"
BITMAPS = "`since` marks every block that was written or trimmed"
REBUILT = "A rebuilt catalog has what the lost one had"
NO_REUSE = "No id or generation is used twice"
ATOMIC = "A write is atomic for each 4 KiB block"
REFUSED = "A request of one piece that gets EPERM has not landed"
NO_ERRORS = "The owner's I/O is held through a fault, and gets no error"
NO_FLAPPING = "A fault changes a target at most once, and a glitch or a report not at all"
ZONES = "Where there are three zones, a healthy volume is in all three"
MOVES_END = "Every migration ends finished or aborted, and the API says which"
RECOVERY = "The cluster heals by itself, and says what is wrong until then"
COMPLETE = "The check ran to its end"
AIMED = "Each fault brought about what it is there for"
ALL = (FRESH, ONE_OWNER, ONE_TARGET, TEN_SECONDS, SAFE_ABORT, WHOLE_VMS, UNDAMAGED,
       ONE_INSTANT, UNCHANGING, WHOLE_OR_ABSENT, CLONES, BITMAPS, REBUILT, NO_REUSE, ATOMIC,
       REFUSED, NO_ERRORS, NO_FLAPPING, ZONES, MOVES_END, RECOVERY, COMPLETE, AIMED)


def show(io):
    place = f" sectors {io.first}+{io.count}" if hasattr(io, "first") else ""
    return (f"{io.op} #{io.id} ({io.volume}{place}, turn {io.turn}, "
            f"{io.start:.4f} to {io.end:.4f} s, {io.result})")
