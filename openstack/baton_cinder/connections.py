"""Cinder's attachments as Baton's connections.

Baton decides what each connection means for the VM: an attachment, or the beginning or the end of a
migration. What is left to do here is to name the VM, and to clear away leftovers. Cinder records a
connector only once the driver has answered. So it never asks to undo a call that was cut short.
"""

import contextlib
import uuid

from cinder import context, objects
from cinder.objects.fields import VolumeAttachStatus
from oslo_log import log
from oslo_utils import excutils

from baton_cinder.client import BatonError

LOG = log.getLogger(__name__)


class Connections:
    def __init__(self, client, wants_devices):
        self._client = client
        self._wants_devices = wants_devices

    def connect(self, volume, host):
        """Returns the volume's `export` on the host, and its `device`."""
        records = _records_of_users(volume)
        ours = [it for it in records if _is_reserved(it) or _host(it) == host]
        if records and not ours:
            raise BatonError("attached", f"{volume.name} is in use on another host")
        # With no VM, as when Cinder itself copies an image, the volume is an attachment by itself.
        # Any project can name any instance, so each project's volumes are an attachment of their own.
        instance = next((it.instance_uuid for it in ours if it.instance_uuid), None)
        vm = f"{instance}.{volume.project_id}" if instance else volume.name
        self._clear_leftovers(volume, host, vm)

        # Always under a new name, since a call to delete an older one may still be on its way.
        _, existing = self._of(volume)
        new = {"name": uuid.uuid4().hex, "volume": volume.name}
        body = {"name": new["name"], "attachment": vm, "host": host, "device": self._wants_devices}
        try:
            connected = self._client.call("POST", f"volumes/{volume.name}/connections", body)
        except BatonError:
            with excutils.save_and_reraise_exception():
                self._delete(new)
        # The new one has the same export. Any that stay go with it, when the host is disconnected.
        with contextlib.suppress(BatonError):
            for older in existing:
                if older["host"] == host:
                    self._delete(older)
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

    def disconnect(self, volume, connector):
        # Cinder's record of this attachment is still there. Any other keeps the connection. Cinder's own
        # use of a volume has no record, and so must not be taken for the VM's, nor for one in the making.
        host, records = connector["host"], _records_of_users(volume)
        there = [it.connector for it in records if _host(it) == host]
        if there != [connector] and (there or any(map(_is_reserved, records))):
            return
        vm, existing = self._of(volume)
        for connection in existing:
            if connection["host"] == host:
                self._delete(connection)
        if vm:
            self._clear_leftovers(volume, None, vm["name"])

    def disconnect_everywhere(self, volume):
        vm, existing = self._of(volume)
        # A migration's destination first, so that the VM's other disks stay where they are.
        for connection in sorted(existing, key=lambda it: it["host"] == vm["host"]):
            self._delete(connection)

    def _clear_leftovers(self, volume, host, vm):
        """Deletes the connections that Cinder has no record of. `host` is being connected, or None.

        Baton is read first. A record is made before its connection, so none can be missed.
        """
        holder, existing = self._of(volume)
        siblings = self._client.find(f"attachments/{vm}") or {"connections": []}
        # The reservation is this call's own, and so excuses no other connection.
        records = [it for it in _records_of(volume) if not (host and _is_reserved(it))]
        for connection in existing:
            is_wanted = (holder["name"], connection["host"]) == (vm, host)
            if not is_wanted and not _may_stand_for(records, connection):
                self._delete_leftover(connection)

        # The VM's other disks may hold a migration open. Those that it is running on are let be.
        records = objects.VolumeAttachmentList.get_all_by_instance_uuid(_admin(), vm.partition(".")[0])
        # If Cinder has it on its host no longer, as in an evacuation, a leftover there would hold it back.
        has_left = host not in (None, siblings.get("host")) and siblings.get("host") not in map(_host, records)
        for connection in siblings["connections"]:
            if connection["volume"] != volume.name and (has_left or connection["host"] != siblings["host"]):
                its = [it for it in records if it.volume.name == connection["volume"] and not _is_shelved(it)]
                if not _may_stand_for(its, connection):
                    self._delete_leftover(connection)

    def _of(self, volume):
        """Returns Baton's attachment that has the volume, and the volume's connections."""
        name = (self._client.find(f"volumes/{volume.name}") or {}).get("attachment")
        vm = name and self._client.find(f"attachments/{name}")
        return vm, [it for it in vm["connections"] if it["volume"] == volume.name] if vm else []

    def _delete_leftover(self, connection):
        LOG.warning("Deleting a connection that Cinder has no record of: %s", connection)
        self._delete(connection)

    def _delete(self, connection):
        self._client.call("DELETE", "volumes/{volume}/connections/{name}".format(**connection))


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


def _is_reserved(record):
    return record.attach_status == VolumeAttachStatus.RESERVED or _is_shelved(record)


def _is_shelved(record):
    """Nova completes a shelved server's reservation. What an older client has really attached has a mount point."""
    is_blank = not (_host(record) or record.attached_host or record.mountpoint)
    return record.attach_status == VolumeAttachStatus.ATTACHED and is_blank


def _may_stand_for(records, connection):
    """A record that names no host yet may be for any."""
    return any(_host(it) in (None, connection["host"]) for it in records)
