"""The judge can fail: each test doctors a sound record, and expects the promise that it breaks."""

import contextlib
import io
import itertools
import json
import random
import tempfile
import unittest
from pathlib import Path

from check import judge, payload, record
from check.__main__ import passes
from check.judge import aims, promises
from check.judge.service import waits_behind_roomless_writes
from check.judge.turns import Turns
from check.payload import GARBAGE, ZEROS


class Story(unittest.TestCase):
    """A VM on h1 has written disks a and b. Its turn 1 would be on h2, and turn 2 on h1 again."""

    def setUp(self):
        self.entries, self.ids = [], itertools.count(1)
        for turn, host in enumerate(("h1", "h2", "h1")):
            self.add("turn", vm="vm", turn=turn, host=host, style="")
        self.add("volume", name="b", sectors=16)
        self.first = self.io("write", 1, 2)
        self.read(999, 1000, self.io("write", 1, 2, volume="b", first=8), volume="b", first=8,
                  sweep=True, turn=2)

    def add(self, kind, **fields):
        self.entries.append({"kind": kind, **fields})

    def io(self, op, start, end, result="ok", **fields):
        fields = {"id": next(self.ids), "turn": 0, "volume": "a", "first": 0, "count": 8, **fields}
        self.add("io", op=op, vm="vm", start=start, end=end, result=result, **fields)
        return fields["id"]

    def read(self, start, end, writer, **fields):
        self.io("read", start, end, saw=[[writer, 8]], **fields)

    def call(self, step, start, end, status=200, code=None, state=None):
        self.add("call", step=step, vm="vm", turn=1, start=start, end=end, ok=status == 200,
                 status=status, code=code, state=state)

    def view(self, start, epoch=1, target="n1", generation=1, owner="h1"):
        self.add("view", volume="a", start=start, end=start + 0.1, epoch=epoch, target=target,
                 generation=generation, owner=owner)

    def expect(self, *broken):
        found = judge.violations(record.by_kind(self.entries))
        self.assertEqual({promise for promise, _ in found}, set(broken), found)


class Holds(Story):
    def hold(self, style: str) -> None:
        self.add("turn", vm="vm", turn=1, host="h2", style=style, held_by="h1")

    def test_a_held_write_is_acknowledged_before_the_switch_is_called(self) -> None:
        self.hold("held_live")
        self.call("switch", 5, 6)
        self.io("write", 3, 5.5, turn=1)
        self.expect()
        self.io("write", 3, 4, turn=1)
        self.expect(promises.ONE_OWNER)

    def test_a_held_write_may_wait_only_for_its_call(self) -> None:
        self.hold("held_live")
        self.call("switch", 20, 21)
        self.io("write", 3, 30, turn=1)
        self.expect()
        self.io("write", 3, 30.5, turn=1)
        self.expect(promises.TEN_SECONDS)

    def test_a_slow_call_excuses_a_held_write_only_while_it_has_no_controller(self) -> None:
        self.hold("held_live")
        self.call("switch", 5, 25)
        self.io("write", 3, 25, turn=1)
        for victim, broken in ("n1", [promises.TEN_SECONDS]), ("c1", []):
            self.add("fault", name="kill", victims=[victim], start=4, end=24, most_changes=None,
                     before={}, after={})
            self.expect(*broken)

    def test_a_hold_excuses_no_write_if_the_source_has_not_written(self) -> None:
        self.hold("held_live")
        self.call("begin", 2.2, 2.4, state="open")
        self.call("switch", 20, 21)
        self.io("write", 3, 21, turn=1)
        self.expect(promises.TEN_SECONDS)
        self.io("write", 2.5, 2.6)
        self.expect()

    def test_a_hold_excuses_only_those_reads_that_lie_behind_a_backlog(self) -> None:
        self.hold("held_live")
        self.call("switch", 20, 21)
        self.io("write", 3, 21, turn=1)
        self.read(4, 21, self.first, turn=1)
        self.expect(promises.TEN_SECONDS)
        self.io("write", 3, 21, turn=1, count=4096)
        self.expect()

    def test_an_idle_vms_write_may_wait_only_for_its_sources_agent(self) -> None:
        self.hold("idle")
        self.io("write", 3, 20, turn=1)
        self.expect(promises.TEN_SECONDS)
        self.add("outage", start=3, end=15, host="h1")
        self.expect()


class Queues(Story):
    """The same VM by vhost-user-blk."""

    def setUp(self):
        super().setUp()
        for turn, host in enumerate(("h1", "h2")):
            self.add("turn", vm="vm", turn=turn, host=host, style="", is_vhost=True)

    def test_a_request_goes_unanswered_only_once_its_disk_may_be_fenced(self):
        self.io("write", 3, 30, "closed")
        self.expect(promises.TEN_SECONDS, promises.NO_ERRORS)
        self.call("switch", 14, 15)
        self.expect(promises.TEN_SECONDS)
        self.call("switch", 12, 13)
        self.expect()

    def test_a_request_is_served_while_its_destinations_write_is_held(self):
        self.add("turn", vm="vm", turn=1, host="h2", style="held_live", held_by="h1", is_vhost=True)
        self.io("write", 3, 21, turn=1)
        self.call("switch", 20, 21)
        self.io("write", 11.5, 30, "closed")
        self.expect()
        self.io("write", 4, 30, "closed")
        self.expect(promises.TEN_SECONDS)

    def test_a_fenced_guest_gets_no_error(self):
        self.call("switch", 3, 4)
        self.io("write", 5, 6, "EIO")
        self.expect(promises.NO_ERRORS)

    def test_its_connection_outlives_its_agent(self):
        self.add("outage", start=3, end=5, host="h1")
        self.io("write", 3, 4, "closed")
        self.expect(promises.NO_ERRORS)

    def test_a_lack_of_room_holds_up_only_what_is_behind_a_write(self):
        self.add("no_room", start=3, end=20)
        self.io("trim", 4, 21, first=8)
        self.expect(promises.TEN_SECONDS)
        self.io("write", 3.5, 21, first=8)
        self.read(4, 21, self.first)
        self.expect()
        entries = record.by_kind(self.entries)
        self.assertEqual(len(waits_behind_roomless_writes(entries, Turns(entries))), 2)
        self.io("write", 4, 31, first=8)
        self.expect(promises.TEN_SECONDS)


class Data(Story):
    def test_a_write_under_way_may_be_seen_or_not(self):
        second = self.io("write", 3, 9)
        self.read(4, 5, self.first)
        self.read(6, 7, second)
        self.expect()

    def test_but_not_seen_and_then_unseen(self):
        self.read(4, 5, self.io("write", 3, 9))
        self.read(6, 7, self.first)
        self.expect(promises.FRESH)

    def test_a_stale_read_on_the_destination(self):
        self.io("write", 3, 4, first=7, count=1)
        self.read(5, 6, self.first, turn=1)
        self.expect(promises.FRESH)

    def test_a_write_lost_to_zeros(self):
        self.io("trim", 0, 0.5)
        self.read(3, 4, ZEROS)
        self.expect(promises.FRESH)

    def test_a_lost_trim(self):
        self.io("trim", 3, 4)
        self.read(5, 6, ZEROS)
        self.expect()
        self.read(7, 8, self.first)
        self.expect(promises.FRESH)

    def test_a_write_applied_twice(self):
        one, other = self.io("write", 3, 12), self.io("write", 3, 12)
        self.read(4, 5, one)
        self.read(6, 7, other)
        self.expect()
        self.read(8, 9, one)
        self.expect(promises.FRESH)

    def test_a_dead_agents_write_lands_after_its_successors_request(self):
        self.add("outage", start=3, end=5, host="h1")
        lost = self.io("write", 3, 4, "closed")
        self.read(8, 9, lost)
        self.expect()
        self.read(6, 6.5, self.first)
        self.read(7, 7.5, self.first)
        self.expect(promises.FRESH)

    def test_damaged_data(self):
        self.read(3, 4, GARBAGE)
        self.expect(promises.UNDAMAGED)

    def test_another_volumes_data(self):
        self.read(3, 4, self.first, volume="b")
        self.expect(promises.UNDAMAGED)

    def test_a_torn_block(self):
        self.io("read", 4, 5, saw=[[self.io("write", 3, 6), 3], [self.first, 5]])
        self.expect(promises.ATOMIC)

    def test_any_flipped_bit_or_misplaced_sector_is_garbage(self):
        data = payload.make(7, 40, 1)
        self.assertEqual(payload.identify(data + bytes(1024), 40), [[7, 1], [ZEROS, 2]])
        self.assertEqual(payload.identify(data, 41), [[GARBAGE, 1]])
        for bit in range(4096):
            flipped = (int.from_bytes(data, "big") ^ 1 << bit).to_bytes(512, "big")
            self.assertEqual(payload.identify(flipped, 40), [[GARBAGE, 1]])

    def test_it_agrees_with_trying_every_order(self):
        rng = random.Random(1)
        for _ in range(1500):
            self.setUp()
            spans = [sorted(rng.uniform(3, 9) for _ in "se") for _ in range(6)]
            writes = [(*span, self.io("write", *span), True) for span in spans[:3]]
            reads = [(*span, rng.choice([self.first] + [write[2] for write in writes]), False)
                     for span in spans[3:]]
            for start, end, writer, _ in reads:
                self.read(start, end, writer)
            is_sound = not judge.violations(record.by_kind(self.entries))
            self.assertEqual(is_sound, _has_order(self.first, writes + reads), self.entries)


def _has_order(value, ops):
    return not ops or any(
        _has_order(writer, ops[:at] + ops[at + 1:])
        for at, (start, _, writer, is_write) in enumerate(ops)
        if (is_write or writer == value) and all(start < other[1] for other in ops))


class Ownership(Story):
    def test_a_zombie_is_refused(self):
        self.io("write", 3, 5, turn=1)
        self.io("write", 4, 4.5, "EPERM")
        self.io("write", 6, 7, "closed")
        self.expect()

    def test_a_zombie_is_acknowledged_on_the_other_disk(self):
        self.io("write", 3, 4, turn=1)
        self.io("write", 5, 6, volume="b")
        self.expect(promises.ONE_OWNER)

    def test_a_zombie_is_acknowledged_after_a_forced_switch(self):
        self.call("switch", 3, 4)
        self.io("trim", 5, 6)
        self.expect(promises.ONE_OWNER)

    def test_a_zombie_is_refused_yet_applied_once_the_vm_is_back(self):
        self.io("write", 3, 4, turn=2)
        self.read(7, 8, self.io("write", 5, 6, "EPERM"), turn=2)
        self.expect(promises.ONE_OWNER)

    def test_a_write_in_flight_lands_over_the_new_owners(self):
        self.io("write", 4, 5, turn=1)
        self.read(10, 11, self.io("write", 3, 9), turn=1)
        self.expect(promises.ONE_OWNER)

    def test_a_guest_is_acknowledged_after_its_detach(self):
        self.call("detach", 3, 4)
        self.io("write", 3, 3.5, "EPERM")
        self.expect()
        self.io("write", 5, 6)
        self.expect(promises.ONE_OWNER)

    def test_a_write_of_one_piece_lands_and_is_told_that_it_was_fenced(self):
        for first, count, broken in ((0, 8, True), (1, 2, True), (512, 512, True),
                                     (0, 9, False), (0, 520, False), (2040, 16, False)):
            self.setUp()
            self.call("switch", 4, 5)
            refused = self.io("write", 3, 6, "EPERM", first=first, count=count)
            self.io("read", 7, 8, turn=1, first=first, count=count, saw=[[refused, count]])
            self.expect(*[promises.REFUSED] * broken)

    def test_a_trim_lands_and_is_told_that_it_was_fenced(self):
        self.call("switch", 4, 5)
        self.io("trim", 3, 6, "EPERM")
        self.read(7, 8, ZEROS, turn=1)
        self.expect(promises.FRESH)

    def test_a_trim_on_a_full_volume_gets_eio_from_a_change_of_owner(self):
        self.add("no_room", start=3, end=9)
        self.call("switch", 4, 5)
        self.io("trim", 3, 6, "EIO")
        self.expect(promises.NO_ERRORS)

    def test_the_owner_is_refused(self):
        self.io("write", 3, 4, "EPERM")
        self.expect(promises.NO_ERRORS)

    def test_a_write_lacks_room_for_too_long(self):
        self.add("no_room", start=4, end=9)
        self.io("write", 3, 5, "ENOSPC")
        self.expect()
        self.io("write", 19, 19.5, "ENOSPC")
        self.expect(promises.NO_ERRORS)

    def test_a_trim_lacks_room(self):
        self.add("no_room", start=4, end=9)
        self.io("trim", 5, 6, "ENOSPC")
        self.expect(promises.NO_ERRORS)

    def test_a_write_that_lacked_room_lands_later(self):
        self.add("no_room", start=4, end=9)
        refused = self.io("write", 5, 6, "ENOSPC")
        self.read(7, 8, self.first)
        self.read(9, 10, refused)
        self.expect(promises.FRESH)

    def test_the_source_is_refused_after_an_abort(self):
        self.call("abort", 3, 4)
        self.io("write", 3, 4, "EPERM", turn=1)
        self.expect()
        self.io("write", 5, 6, "EPERM")
        self.expect(promises.NO_ERRORS)

    def test_an_aborted_destination_is_acknowledged(self):
        self.call("abort", 3, 5)
        self.io("write", 3, 4, turn=1)
        self.expect(promises.SAFE_ABORT)

    def test_an_aborted_destination_is_applied(self):
        self.call("abort", 3, 5)
        self.read(6, 7, self.io("write", 3, 4, "EPERM", turn=1))
        self.expect(promises.SAFE_ABORT)

    def test_both_abort_and_switch_win(self):
        self.call("abort", 3, 5)
        self.call("switch", 3, 5)
        self.expect(promises.SAFE_ABORT)

    def test_an_abort_leaves_the_disks_elsewhere(self):
        self.call("abort", 3, 5)
        self.add("settled", vm="vm", turn=1, host="h1", owners=[["h1", 1], ["h2", 2]])
        self.expect(promises.SAFE_ABORT)

    def test_an_abort_is_too_late_though_nobody_claimed(self):
        self.call("abort", 3, 5, 409, "already_switched")
        self.expect(promises.MOVES_END)

    def test_half_a_vm_moves(self):
        self.add("settled", vm="vm", turn=1, host="h2", owners=[["h2", 2], ["h1", 1]])
        self.expect(promises.WHOLE_VMS)

    def test_a_migration_stays_open(self):
        self.call("look", 3, 4, state="open")
        self.expect(promises.MOVES_END)

    def test_two_owners_in_one_generation(self):
        self.view(3)
        self.view(4, owner="h2")
        self.expect(promises.ONE_OWNER)


class Service(Story):
    def test_a_long_stall(self):
        self.add("outage", start=3, end=20, host="h2")
        self.io("write", 3, 13.1)
        self.expect(promises.TEN_SECONDS)

    def test_only_the_outage_itself_is_excused(self):
        self.add("outage", start=4, end=20, host=None)
        self.io("write", 3, 28)
        self.expect()
        self.io("write", 3, 30)
        self.expect(promises.TEN_SECONDS)

    def test_a_host_that_is_cut_off_excuses_only_its_own_waits(self):
        self.add("cut_off", start=3, end=20, host="h1")
        self.io("write", 3, 20)
        self.expect()
        self.io("read", 3, 20, turn=1, saw=[[self.first, 8]])
        self.io("write", 4, 5, "closed")
        self.expect(promises.TEN_SECONDS, promises.NO_ERRORS)

    def test_a_dropped_request(self):
        self.add("outage", start=0, end=200, host=None)
        self.io("write", 3, 123, "unanswered")
        self.expect(promises.TEN_SECONDS)

    def test_an_export_does_not_come_back(self):
        self.io("connect", 3, 30, "closed")
        self.expect(promises.TEN_SECONDS)

    def test_two_targets_in_one_epoch(self):
        self.view(3)
        self.view(4, target="n2")
        self.expect(promises.ONE_TARGET)

    def test_a_deposed_target_answers(self):
        self.view(3, epoch=2, target="n2")
        self.view(4)
        self.expect(promises.ONE_TARGET)

    def test_a_target_flaps(self):
        self.add("fault", name="kill-node", victims=["n1"], start=3, end=9, most_changes=1,
                 before={"a": 1}, after={"a": 4})
        self.view(6, epoch=4, target="n3")
        self.expect()
        self.view(4, epoch=2, target="n2")
        self.expect(promises.NO_FLAPPING)

    def fault(self, epochs, most_changes):
        self.view(2)
        self.add("fault", name="false-reports", victims=[], start=3, end=9,
                 most_changes=most_changes, before={"a": 1}, after={"a": 1 + epochs})

    def hand_over(self, epoch, target):
        self.add("takeover", volume="a", epoch=epoch, target=target, time=6,
                 reason="handed over, for a move")

    def order(self, **fields):
        self.add("ordered", **{**dict(volume="a", time=5, cause="Load", source="n1", target="n2"),
                               **fields})

    def test_a_handover_is_the_faults_unless_it_obeys_an_order(self):
        self.fault(1, most_changes=0)
        self.hand_over(2, "n2")
        for other in (dict(volume="b"), dict(time=1), dict(time=7), dict(source="n3"),
                      dict(target="n3"), dict(cause="Filling", source="n3", target=None),
                      dict(cause="Lost", source="n3", target=None)):
            self.order(**other)
            self.expect(promises.NO_FLAPPING)
        self.order()
        self.expect()

    def test_only_one_handover_that_is_for_load_is_not_the_faults(self):
        self.fault(2, most_changes=0)
        self.order(cause="Filling", target=None)
        self.order(source="n2", target="n3")
        self.hand_over(2, "n2")
        self.expect()
        self.hand_over(3, "n3")
        self.expect(promises.NO_FLAPPING)

    def test_a_failover_is_no_handover_for_load(self):
        self.fault(1, most_changes=0)
        self.add("takeover", volume="a", epoch=2, target="n2", reason="both other replicas lost it")
        self.order()
        self.expect(promises.NO_FLAPPING)

    def test_elections_run_in_circles(self):
        """T980."""
        self.fault(4, most_changes=1)
        self.view(8, epoch=5, target="n2")
        self.expect(promises.NO_FLAPPING)

    def test_a_target_chases_room(self):
        """T981."""
        self.fault(4, most_changes=None)
        for epoch, target in enumerate(("n2", "n3", "n1"), 2):
            self.hand_over(epoch, target)
        self.expect()
        self.hand_over(5, "n2")
        self.expect(promises.NO_FLAPPING)

    def test_two_replicas_share_a_zone(self):
        self.add("zones", of={"n1": "z1", "n2": "z2", "n3": "z3", "n4": "z1"})
        self.view(3)
        self.entries[-1]["nodes"] = ["n2", "n3", "n4"]
        self.expect()
        self.entries[-1]["nodes"] = ["n1", "n3", "n4"]
        self.expect(promises.ZONES)

    def test_a_node_never_catches_up(self):
        self.add("unhealed", start=3, volumes={"a": {}})
        self.expect(promises.RECOVERY)

    def test_a_volume_is_refused_though_there_is_room_again(self):
        self.add("full_device", start=3, end=9)
        self.add("refused_volume", time=5)
        self.expect()
        self.add("refused_volume", time=20)
        self.expect(promises.RECOVERY)

    def test_no_read_back(self):
        self.io("write", 1001, 1002, volume="b")
        self.expect(promises.COMPLETE)


class Aims(Story):
    def test_a_full_volume_must_refuse_a_write(self):
        self.add("no_room", start=3, end=9)
        self.add("aim", name=aims.NO_ROOM, start=3, end=9)
        self.io("write", 10, 11, "ENOSPC")
        self.expect(promises.AIMED)
        self.io("write", 4, 5, "ENOSPC")
        self.expect()

    def test_a_move_must_catch_a_trim_behind_a_refused_write(self):
        self.add("no_room", start=3, end=9)
        self.add("aim", name=aims.CAUGHT_TRIM, start=3, end=9)
        self.call("switch", 4, 5)
        self.io("write", 3, 4.5, "ENOSPC")
        self.io("trim", 4.7, 4.8, "EPERM")
        self.expect(promises.AIMED)
        self.io("trim", 4.4, 4.51, "EPERM")
        self.expect()

    def test_the_image_must_make_a_node_write_directly(self):
        self.add("aim", name=aims.DIRECT, start=3, end=9)
        for time, direct, broken in ((4, 0, True), (10, 5, True), (5, 5, False)):
            self.add("counters", time=time, direct_blocks=direct, halts=0, replica_panics=0)
            self.expect(*[promises.AIMED] * broken)


class Parts(Story):
    def passes_beside_a_sound_record(self):
        with tempfile.TemporaryDirectory() as folder, contextlib.redirect_stdout(io.StringIO()):
            for name, entries in (("record", self.sound), ("record.busy", self.entries)):
                Path(folder, f"{name}.jsonl").write_text("\n".join(map(json.dumps, entries)))
            return passes(Path(folder, "record.jsonl"))

    def test_a_busy_vms_lost_write_fails_the_run(self):
        self.sound = list(self.entries)
        self.assertTrue(self.passes_beside_a_sound_record())
        self.read(3, 4, ZEROS)
        self.assertFalse(self.passes_beside_a_sound_record())
