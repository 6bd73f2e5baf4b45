"""Doctored records of snapshots and of lost catalogs."""

from check.judge import promises
from check.payload import GARBAGE, ZEROS
from check.tests.test_judge import Story


class Pictured(Story):
    """The VM has two more disks of one block. It wrote c again from 3 to 4, and d from 5 to 6."""

    def setUp(self):
        super().setUp()
        self.old = [self.io("write", 1, 2, volume=name) for name in "cd"]
        self.new = [self.io("write", 3, 4, volume="c"), self.io("write", 5, 6, volume="d")]
        for name in "cd":
            self.add("volume", name=name, sectors=8)
            self.read(999, 1000, ZEROS, volume=name, sweep=True, turn=2)
            self.io("trim", 900, 901, volume=name)

    def snapshot(self, start, end, writers, name="s", status=200):
        self.add("snapshot", name=name, vm="vm", volumes=["c", "d"], start=start, end=end,
                 ok=status == 200, status=status)
        if writers:
            self.viewing(writers, name)

    def viewing(self, writers, snapshot="s", way="export", overwritten=0):
        vm = f"view{next(self.ids)}"
        self.add("turn", vm=vm, turn=0, host="h3", style="attach")
        self.add("viewing", vm=vm, snapshot=snapshot, way=way, volumes=list("cd"[:len(writers)]))
        for volume, writer in zip("cd", writers):
            about = dict(vm=vm, turn=0, volume=f"{vm}/{volume}", first=0, result="ok")
            saw = writer if isinstance(writer, list) else [[writer, 8]]
            if overwritten:
                self.add("io", id=777, op="write", start=48, end=49, count=overwritten, **about)
            self.add("io", id=next(self.ids), op="read", start=50, end=51, count=8, saw=saw,
                     **about)

    def expect_of(self, start, end, writers, *broken):
        sound = list(self.entries)
        self.snapshot(start, end, writers)
        self.expect(*broken)
        self.entries = sound


class Instants(Pictured):
    def test_any_instant_of_the_call_will_do(self):
        for writers in (self.old, [self.new[0], self.old[1]], self.new):
            self.expect_of(2.5, 7, writers)

    def test_each_disk_is_right_alone_but_not_at_the_same_instant(self):
        self.expect_of(2.5, 7, [self.old[0], self.new[1]], promises.ONE_INSTANT)

    def test_it_lacks_a_write_from_before_the_call(self):
        self.expect_of(4.1, 7, self.old, promises.ONE_INSTANT)

    def test_it_has_a_write_from_after_the_answer(self):
        self.expect_of(2.5, 4.9, self.new, promises.ONE_INSTANT)

    def test_of_two_rival_writes_it_has_the_one_that_lost(self):
        lost, won = (self.io("write", 7, 8, volume="c") for _ in range(2))
        self.read(20, 21, won, volume="c")
        self.expect_of(9, 10, [won, self.new[1]])
        self.expect_of(9, 10, [lost, self.new[1]], promises.ONE_INSTANT)

    def test_zeros_need_a_trim_at_that_instant(self):
        self.expect_of(0, 7, [ZEROS, ZEROS])
        self.expect_of(2.5, 9, [ZEROS, self.new[1]], promises.ONE_INSTANT)
        self.io("trim", 7, 8, volume="c")
        self.expect_of(2.5, 9, [ZEROS, self.new[1]])
        self.expect_of(2.5, 9, [ZEROS, self.old[1]], promises.ONE_INSTANT)

    def test_it_has_garbage_or_a_torn_block(self):
        for writer in (GARBAGE, [[self.new[0], 3], [self.old[0], 5]]):
            self.expect_of(2.5, 7, [writer, self.old[1]], promises.ONE_INSTANT)

    def test_it_has_an_aborted_destinations_write(self):
        self.call("abort", 7, 8)
        stray = self.io("write", 7, 9, "closed", volume="c", turn=1)
        self.expect_of(6.5, 9, [stray, self.new[1]], promises.ONE_INSTANT)


class Viewings(Pictured):
    def test_it_changes(self):
        self.snapshot(2.5, 7, self.old)
        self.viewing(self.old)
        self.expect()
        self.viewing(self.new)
        self.expect(promises.UNCHANGING)

    def test_a_clone_differs(self):
        self.snapshot(2.5, 7, self.old)
        self.viewing([[[777, 3], [self.old[0], 5]]], way="clone", overwritten=3)
        self.expect()
        self.viewing([[[777, 3], [ZEROS, 5]]], way="clone", overwritten=3)
        self.expect(promises.CLONES)

    def test_a_fill_undoes_a_clones_own_write(self):
        self.snapshot(2.5, 7, self.old)
        self.viewing(self.old[:1], way="clone", overwritten=3)
        self.expect(promises.CLONES)

    def test_a_disk_is_missing(self):
        self.expect_of(2.5, 7, self.old[:1], promises.WHOLE_OR_ABSENT)
        self.expect_of(2.5, 7, [], promises.WHOLE_OR_ABSENT)

    def test_a_call_that_is_repeated_never_succeeds(self):
        self.snapshot(2.5, 7, [], status=503)
        self.expect(promises.WHOLE_OR_ABSENT)

    def test_it_is_refused_though_there_is_room(self):
        self.add("refused_snapshot", name="t", start=20, end=21)
        self.add("no_room", start=3, end=10)
        self.expect(promises.WHOLE_OR_ABSENT)
        self.add("no_room", start=3, end=12)
        self.expect()

    def test_something_is_left_of_an_attempt(self):
        self.add("leftovers", count=1)
        self.expect(promises.WHOLE_OR_ABSENT)


class Bitmaps(Pictured):
    def expect_bitmap(self, dirty, *broken, result="ok"):
        self.add("bitmap", snapshot="t", since="s", volume="c", result=result, dirty=dirty)
        self.expect(*broken)
        self.entries.pop()

    def test_a_block_that_differs(self):
        self.snapshot(2.5, 3.5, self.old)
        self.snapshot(3.6, 7, self.new, name="t")
        self.expect_bitmap([[0, 4096]])
        self.expect_bitmap([[0, 2048]], promises.BITMAPS)
        self.expect_bitmap([[0, 4096]], promises.BITMAPS, result="no such context")

    def test_a_block_that_was_written_and_trimmed_again(self):
        self.io("trim", 7, 8, volume="c")
        self.snapshot(9, 10, [ZEROS, self.new[1]])
        self.snapshot(20, 21, [ZEROS, self.new[1]], name="t")
        self.expect_bitmap([])
        self.io("write", 11, 12, volume="c")
        self.io("trim", 13, 14, volume="c")
        self.expect_bitmap([], promises.BITMAPS)


class Catalog(Story):
    def lose(self, start, end, status=503):
        self.add("catalog_loss", start=start, end=end, status=status, problems=["it is empty"])

    def test_a_lost_catalog_answers_as_if_it_knew(self):
        self.lose(3, 4, status=404)
        self.expect(promises.REBUILT)

    def test_something_comes_back_otherwise(self):
        before = {"status": 200, "state": "open", "health": "healthy"}
        for after, broken in (({**before, "health": "degraded"}, False), ({"status": 404}, True),
                              ({**before, "state": "aborted"}, True)):
            self.add("inventory", before={"/x": before}, after={"/x": after}, returned=None)
            self.expect(*[promises.REBUILT] * broken)
            self.entries.pop()

    def test_a_host_that_was_away_has_its_exports_only_once_it_has_fitted_in(self):
        known, unknown = ({"/x": {"exported": [{"host": "h2", "exports": exports}]}}
                          for exports in ({"a": "uri"}, {}))
        for after, returned, broken in ((unknown, known, False), (unknown, unknown, True),
                                        (unknown, None, True), ({"/x": {}}, known, True)):
            self.add("inventory", before=known, after=after, returned=returned)
            self.expect(*[promises.REBUILT] * broken)
            self.entries.pop()

    def test_an_id_is_used_again(self):
        self.add("created", name="a", id=1)
        self.add("created", name="b", id=1)
        self.expect(promises.NO_REUSE)

    def test_a_generation_is_used_again(self):
        self.add("settled", vm="vm", turn=0, host="h1", owners=[["h1", 5]])
        self.add("settled", vm="vm", turn=2, host="h1", owners=[["h1", 5]])
        self.expect(promises.NO_REUSE)

    def test_only_an_abort_before_a_loss_may_be_forgotten(self):
        self.lose(3, 4)
        self.call("abort", 5, 6)
        self.call("look", 7, 9, status=404)
        self.expect(promises.MOVES_END)
        self.lose(6.5, 8)
        self.expect()

    def test_an_open_migration_may_not(self):
        self.lose(3, 4)
        self.call("finish", 2.5, 5, status=404)
        self.expect(promises.MOVES_END)
