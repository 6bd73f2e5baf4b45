"""Cinder's attachments as Baton's connections.

Baton decides what each connection means for the VM: an attachment, or the beginning or the end of a
migration. What is left to do here is to name the VM, and to clear away leftovers. Cinder records a
connector only once the driver has answered. So it never asks to undo a call that was cut short.

Nor does Cinder say which attachment a call is for. So each has a connection of its own, whose name the
driver adds to the connector. Cinder records that, and hands it back when the attachment is deleted.
The records of an earlier driver share their host's connection, so each is given its own id instead.
"""

import contextlib
import threading
import uuid
from collections.abc import Callable, Iterator
from typing import Any

from cinder import context, exception, objects
from cinder.message import api as message_api
from cinder.message.message_field import Action, Detail
from cinder.objects.fields import VolumeAttachStatus
from oslo_log import log
from oslo_utils import excutils

from baton_cinder.client import BatonError

LOG = log.getLogger(__name__)
# The connector's key for its connections' names, by volume. Cinder uses one connector for both ends of a copy.
NAMES = "baton_connections"
# Its key for the id of a record that names no connection.
RECORD = "baton_record"
# Its key for the mark of a record that has been disconnected, and that Cinder is about to delete.
ENDED = "baton_ended"
# The states of a volume that Cinder is reading itself. A connection for that has the state in its name.
LOANS = ("uploading", "backing-up")

Json = dict[str, Any]


class Connections:
    def __init__(self, client, wants_devices):
        self._client = client
        self._wants_devices = wants_devices
        # By volume, the thread that writes an image to it.
        self._writers: dict[str, int] = {}

    @contextlib.contextmanager
    def writing(self, volume: "objects.Volume") -> Iterator[None]:
        """Cinder lets a server attach a volume meanwhile, and its records then show nothing of the image."""
        self._writers[volume.name] = threading.get_ident()
        try:
            yield
        finally:
            self._writers.pop(volume.name, None)

    def _is_written_by_another(self, volume_name: str) -> bool:
        return self._writers.get(volume_name) not in (None, threading.get_ident())

    def connect(self, volume: "objects.Volume", connector: Json) -> Json:
        """Returns the volume's `export` on the host, and its `device`."""
        if self._is_written_by_another(volume.name):
            raise BatonError("attached", f"Cinder is still writing an image to {volume.name}")
        host, records = connector["host"], _records_of_users(volume)
        ours = [it for it in records if _is_reserved(it) or _host(it) == host]
        if records and not ours:
            raise BatonError("attached", f"{volume.name} is in use on another host")
        vm = _vm(volume, next((it.instance_uuid for it in ours if it.instance_uuid), None))
        self._clear_leftovers(volume, host, vm)

        # Always under a new name, since a call to delete an older one may still be on its way.
        _, existing = self._of(volume)
        # The server's return would end the state that alone shows the loan. Only Nova gives a mount point.
        if "mountpoint" in connector and any(map(_is_shelved, records)):
            if loan := next(filter(_is_on_loan, existing), None):
                raise _still_read(loan)
        prefix = f"{volume.status}-" if volume.status in LOANS else ""
        new = {"name": prefix + uuid.uuid4().hex, "volume": volume.name}
        body = {"name": new["name"], "attachment": vm, "host": host, "device": self._wants_devices}
        try:
            connected = self._client.call("POST", f"volumes/{volume.name}/connections", body)
        except BatonError:
            with excutils.save_and_reraise_exception():
                self._delete(new)
        connector.pop(ENDED, None)
        connector[NAMES] = {**connector.get(NAMES, {}), volume.name: new["name"]}
        # Of those that no record names, the first may be an older record's, and any may be a reservation's.
        older = [it for it in existing if it["host"] == host]
        spare = [it for it in older if it["is_closed"]]
        if not any(map(_is_reserved, records)):
            named = [_name(it.connector, volume) for it in records]
            spare += [it for it in older if it not in spare and it["name"] not in named][1:]
        with contextlib.suppress(BatonError):
            for connection in spare:
                self._delete(connection)
        if not existing:
            self._gather(volume, vm)
        return connected

    def _gather(self, volume: "objects.Volume", vm: str) -> None:
        """Only now is the VM known. A new disk joins its first one's nodes, so that a failure stops fewer VMs.

        Baton refuses if there is much to copy. The disk works wherever it is, so this is tried only once.
        """
        with contextlib.suppress(BatonError):
            first = self._client.call("GET", f"attachments/{vm}", is_patient=False)["volumes"][0]
            if first != volume.name:
                self._client.call("POST", f"volumes/{volume.name}/move", {"beside": first}, is_patient=False)

    def disconnect(self, volume: "objects.Volume", connector: Json) -> None:
        # Cinder's record of this attachment is still there. Cinder's own use of a volume has no record,
        # and so must not be taken for the VM's, nor for one in the making.
        host, records = connector["host"], _records_of_users(volume)
        there = [it for it in records if _host(it) == host]
        name = _name(connector, volume)
        own = [it for it in there if (_name(it.connector, volume) == name if name else it.id == connector.get(RECORD))]
        if own and len(there) > 1:
            # Each call marks its record before it reads the others again, so one of them finds itself the last.
            _add_to_connector(own[0], {ENDED: True})
        if name:
            self._end_named(volume, host, name)
        elif own:
            self._end_unnamed(volume, own[0])
        elif not there:
            self._end_unrecorded(volume, host)
        elif len(there) == 1 and RECORD not in connector and _as_given(there[0].connector) == _as_given(connector):
            if name := _name(there[0].connector, volume):
                self._end_named(volume, host, name)
            else:
                self._end_unnamed(volume, there[0])

    def _end_named(self, volume: "objects.Volume", host: str, name: str) -> None:
        vm, existing = self._of(volume)
        names = [it["name"] for it in existing if it["host"] == host]
        if name not in names:
            # This is a repeat, or else the volume has been salvaged, and Baton knows the old one.
            self._delete({"name": name, "volume": volume.name})
            return
        there = [it for it in _records_of(volume) if _host(it) == host]
        own = [it.id for it in there if _name(it.connector, volume) == name]
        # The host's last record takes the earlier connections with it. A later one may be of the next.
        ended = names[: names.index(name) + 1] if own and _is_last(own[0], there) else [name]
        self._end(volume, vm, ended, own)

    def _end_unnamed(self, volume: "objects.Volume", record: "objects.VolumeAttachment") -> None:
        """The record is from an earlier release of the driver, and has all of its host's connections."""
        vm = self._of(volume)[0] or self._client.find(f"attachments/{_vm(volume, record.instance_uuid)}")
        host = _host(record)
        # A repeat may have overtaken this call, and what was read may be of the next attachment.
        if vm and _is_last(record.id, [it for it in _records_of(volume) if _host(it) == host]):
            # A salvage adds a suffix to the old volume's name.
            its = [it for it in vm["connections"] if it["volume"].partition(".")[0] == volume.name]
            # An earlier call may have left the fence undone. The deletion of any name completes that.
            self._end(volume, vm, [it["name"] for it in its if it["host"] == host] or [record.id], [record.id])

    def _end_unrecorded(self, volume: "objects.Volume", host: str) -> None:
        vm, existing = self._of(volume)
        records = _records_of_users(volume)
        if not vm or host in map(_host, records):
            return
        # A reservation may be stale, so it must not keep open a migration that Cinder's own use has begun.
        if host != vm["host"] or not any(map(_is_reserved, records)):
            self._end(volume, vm, [it["name"] for it in existing if it["host"] == host], [])

    def _end(self, volume: "objects.Volume", vm: Json, names: list[str], record_ids: list[str]) -> None:
        """Deletes the connections, whose records Cinder will delete next, and then any leftovers."""
        for name in names:
            connection = {"name": name, "volume": volume.name}
            try:
                self._delete(connection, is_patient=not vm["migration"])
            except BatonError:
                if not vm["migration"]:
                    raise
                # No guest has gone where no record has a connector, though Nova has reserved its next place.
                self._clear_leftovers(volume, None, vm["name"], is_ignored=_is_reserved)
                self._delete(connection)
        self._clear_leftovers(volume, None, vm["name"], is_ignored=lambda it: it.id in record_ids)

    def disconnect_everywhere(self, volume):
        vm, existing = self._of(volume)
        # A migration's destination first, so that the VM's other disks stay where they are.
        for connection in sorted(existing, key=lambda it: it["host"] == vm["host"]):
            self._delete(connection)

    def _clear_leftovers(
        self, volume: "objects.Volume", host: str | None, vm: str,
        is_ignored: Callable[["objects.VolumeAttachment"], bool] = lambda _: False,
    ) -> None:
        """Deletes the connections that Cinder has no record of. `host` is being connected, or None.

        Baton is read first. A record is made before its connection, so none can be missed.
        """
        holder, existing = self._of(volume)
        siblings = self._client.find(f"attachments/{vm}") or {"connections": []}
        # The reservation is this call's own, and so excuses no other connection.
        records = [it for it in _records_of(volume) if not (host and _is_reserved(it) or is_ignored(it))]
        for connection in existing:
            is_wanted = (holder["name"], connection["host"]) == (vm, host)
            if not is_wanted and not _may_stand_for(records, connection):
                self._delete_leftover(connection, host)

        # The VM's other disks may hold a migration open. Those that it is running on are let be.
        records = objects.VolumeAttachmentList.get_all_by_instance_uuid(_admin(), vm.partition(".")[0])
        # If Cinder has it on its host no longer, as in an evacuation, a leftover there would hold it back.
        has_left = host not in (None, siblings.get("host")) and siblings.get("host") not in map(_host, records)
        for connection in siblings["connections"]:
            if connection["volume"] != volume.name and (has_left or connection["host"] != siblings["host"]):
                its = [it for it in records if it.volume.name == connection["volume"] and not _is_shelved(it)]
                if not _may_stand_for([it for it in its if not is_ignored(it)], connection):
                    self._delete_leftover(connection, host)

    def _of(self, volume):
        """Returns Baton's attachment that has the volume, and the volume's connections."""
        name = (self._client.find(f"volumes/{volume.name}") or {}).get("attachment")
        vm = name and self._client.find(f"attachments/{name}")
        return vm, [it for it in vm["connections"] if it["volume"] == volume.name] if vm else []

    def _delete_leftover(self, connection: Json, for_host: str | None) -> None:
        if self._is_written_by_another(connection["volume"]):
            return
        if _is_on_loan(connection) and for_host != connection["host"]:
            if for_host:
                raise _still_read(connection)
            return
        LOG.warning("Deleting a connection that Cinder has no record of: %s", connection)
        self._delete(connection)

    def _delete(self, connection: Json, is_patient: bool = True) -> None:
        path = "volumes/{volume}/connections/{name}".format(**connection)
        if answer := self._client.call("DELETE", path, is_patient=is_patient):
            for name in answer.get("may_have_lost_writes", []):
                _report_loss(name)


def _report_loss(volume_name: str) -> None:
    """The detach is complete, and an error would only leave Cinder's record behind. So its user gets a message."""
    LOG.error("%s is detached, but writes that its host had buffered may be lost.", volume_name)
    name_id = volume_name[-len(str(uuid.UUID(int=0))):]
    for key in "id", "_name_id":
        for volume in objects.VolumeList.get_all(_admin(), filters={key: name_id}):
            if volume.name == volume_name:
                owner = context.RequestContext(volume.user_id, volume.project_id, is_admin=True, overwrite=False)
                message_api.API().create(
                    owner, Action.UPDATE_ATTACHMENT,
                    resource_uuid=volume.id, detail=Detail.UNKNOWN_ERROR)


def identify_old_records(volume: "objects.Volume") -> None:
    """Comes before any call. Two records may have the same connector, and a call gets nothing else."""
    for record in _records_of(volume):
        if _host(record) and not _name(record.connector, volume) and record.connector.get(RECORD) != record.id:
            _add_to_connector(record, {RECORD: record.id})


def _add_to_connector(record: "objects.VolumeAttachment", keys: Json) -> None:
    record.connector = {**record.connector, **keys}
    with contextlib.suppress(exception.VolumeAttachmentNotFound):
        record.save()


def _is_on_loan(connection: Json) -> bool:
    """Cinder's own use of a volume has no record, and shows only in the volume's state."""
    state = connection["name"].rpartition("-")[0]
    volumes = objects.VolumeList.get_all(_admin(), filters={"status": state}) if state in LOANS else []
    return any(it.name == connection["volume"] for it in volumes)


def _still_read(connection: Json) -> BatonError:
    return BatonError("attached", "Cinder is still reading {volume} on {host}".format(**connection))


def _as_given(connector: Json) -> Json:
    return {key: it for key, it in connector.items() if key not in (NAMES, RECORD, ENDED)}


def _is_last(id: str, records: list["objects.VolumeAttachment"]) -> bool:
    return [it.id for it in records if it.id == id or ENDED not in it.connector] == [id]


def _vm(volume: "objects.Volume", instance: str | None) -> str:
    """With no VM, as when Cinder itself copies an image, the volume is an attachment by itself.

    Any project can name any instance, so each project's volumes are an attachment of their own.
    """
    return f"{instance}.{volume.project_id}" if instance else volume.name


def _admin():
    return context.get_admin_context()


def _records_of(volume):
    """From the database, since those that came with the volume may be out of date."""
    return objects.VolumeAttachmentList.get_all_by_volume_id(_admin(), volume.id).objects


def _records_of_users(volume):
    """While Cinder writes an image to it, the VM's reservation only keeps its place."""
    return [it for it in _records_of(volume) if not (volume.status == "downloading" and _is_reserved(it))]


def _host(record):
    return (record.connector or {}).get("host")


def _name(connector: Json | None, volume: "objects.Volume") -> str | None:
    return (connector or {}).get(NAMES, {}).get(volume.name)


def _is_reserved(record):
    return record.attach_status == VolumeAttachStatus.RESERVED or _is_shelved(record)


def _is_shelved(record):
    """Nova completes a shelved server's reservation. What an older client has really attached has a mount point."""
    is_blank = not (_host(record) or record.attached_host or record.mountpoint)
    return record.attach_status == VolumeAttachStatus.ATTACHED and is_blank


def _may_stand_for(records, connection):
    """A record that names no host yet may be for any."""
    return any(_host(it) in (None, connection["host"]) for it in records)
