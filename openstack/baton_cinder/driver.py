"""Cinder's calls, each as one or a few of Baton's. Volumes and snapshots keep Cinder's names."""

import time
from typing import Any

from cinder import exception, interface, objects
from cinder.volume import configuration, driver, volume_utils
from oslo_config import cfg
from oslo_log import log
from oslo_utils import units

from baton_cinder.client import PAUSE_S, BatonError, Client
from baton_cinder.connections import Connections, Json, identify_old_records

LOG = log.getLogger(__name__)
REPLICAS = 3

# Every copy of a growth meets these refusals, however late it arrives.
LASTING_REFUSALS = ("malformed", "not_found", "changed", "conflict")

OPTIONS = [
    cfg.ListOpt("baton_api", default=[], help="The URL of each controller's API."),
    cfg.StrOpt("baton_token", secret=True, help="One of the controllers' admin tokens."),
    cfg.StrOpt("baton_ca_file", help="The cluster's ca.pem, by which the API is recognised."),
    cfg.StrOpt(
        "baton_connection", default="device", choices=["device", "socket"],
        help="What a host is given: a block device, which Nova needs, or an NBD socket's URI."),
    cfg.IntOpt(
        "baton_patience_s", default=30, min=0,
        help="How long a call is repeated while Baton can't answer it."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


@interface.volumedriver
class BatonDriver(driver.VolumeDriver):
    """Thin volumes with three replicas, whose writes are fenced when a VM moves."""

    VERSION = "0.4.0"

    def __init__(self, *args, **kwargs):
        super().__init__(*args, **kwargs)
        self.configuration.append_config_values(OPTIONS)
        options = self.configuration
        self._client = Client(
            options.baton_api, options.baton_token, options.baton_ca_file, options.baton_patience_s)
        self._connections = Connections(self._client, options.baton_connection == "device")

    @staticmethod
    def get_driver_options():
        return OPTIONS

    def check_for_setup_error(self):
        for option in ("baton_api", "baton_token"):
            if not self.configuration.safe_get(option):
                raise exception.InvalidConfigurationValue(option=option, value="")
        self._client.call("GET", "status")

    def update_provider_info(
        self, volumes: "objects.VolumeList", snapshots: "objects.SnapshotList",
    ) -> tuple[None, None]:
        """Cinder calls this as it starts, before it takes any call for these volumes."""
        for volume in volumes:
            identify_old_records(volume)
        return None, None

    def _update_volume_stats(self):
        options = self.configuration
        nodes = self._nodes()
        usable = [node for node in nodes if node["up"] and node["mode"] == "active"]
        free_bytes = sum(max(node["capacity_bytes"] - node["used_bytes"], 0) for node in usable)
        self._stats = {
            "volume_backend_name": options.safe_get("volume_backend_name") or "baton",
            "vendor_name": "Baton",
            "driver_version": self.VERSION,
            "storage_protocol": "NBD",
            "total_capacity_gb": _gib_of_volumes(sum(node["capacity_bytes"] for node in nodes)),
            "free_capacity_gb": _gib_of_volumes(free_bytes),
            "reserved_percentage": options.reserved_percentage,
            "max_over_subscription_ratio": volume_utils.get_max_over_subscription_ratio(
                options.max_over_subscription_ratio, supports_auto=True),
            "thin_provisioning_support": True,
            "thick_provisioning_support": False,
            # Cinder would then skip zeros also when it reimages a used volume from a snapshot.
            "sparse_copy_volume": False,
            "multiattach": False,
        }

    def _nodes(self) -> list[Json]:
        """A controller that has just started shows running nodes as down, and Cinder would keep that."""
        deadline = time.monotonic() + self.configuration.baton_patience_s
        while (status := self._client.call("GET", "status")).get("waiting_for_reports"):
            if time.monotonic() >= deadline:
                raise BatonError("unavailable", "its nodes have yet to report")
            time.sleep(PAUSE_S)
        return list(status["nodes"])

    def create_volume(self, volume):
        self._client.call("POST", "volumes", _described(volume))

    def delete_volume(self, volume):
        if not volume.host:
            # Cinder is clearing up after a creation that it has already scheduled again, perhaps here.
            return
        found = self._client.find(f"volumes/{volume.name}")
        self._delete_snapshot(_origin(volume))
        if found:
            self._client.call("DELETE", f"volumes/{volume.name}?{self._release(volume, found)}")
            return
        try:
            # No volume has id 0, so this only confirms an earlier deletion that got no answer.
            self._client.call("DELETE", f"volumes/{volume.name}?if_id=0")
        except BatonError as error:
            if error.reason != "changed":
                raise

    def extend_volume(self, volume: "objects.Volume", new_size: int) -> None:
        """Nobody waits for this call. So the volume stays `extending` for as long as the outcome is unknown."""
        id = self._client.call("GET", f"volumes/{volume.name}")["id"]
        is_in_doubt = False
        while True:
            try:
                return self._grow(volume, id, new_size)
            except BatonError as error:
                is_in_doubt = is_in_doubt or not error.is_final
                if not is_in_doubt or error.reason in LASTING_REFUSALS:
                    raise
                LOG.warning("The extension of %s has no answer yet: %s", volume.name, error)
            time.sleep(PAUSE_S)

    def _grow(self, volume: "objects.Volume", id: int, size_gib: int) -> None:
        path, size_bytes = f"volumes/{volume.name}", size_gib * units.Gi
        try:
            self._client.call("PATCH", f"{path}?if_id={id}", {"size_bytes": size_bytes})
        except BatonError as error:
            # A growth that Baton has accepted is completed when its nodes and its host are back.
            try:
                found = self._client.call("GET", path)
            except BatonError:
                raise error from None
            if (found["id"], found["growing_to_bytes"] or found["size_bytes"]) != (id, size_bytes):
                raise

    def _complete_growth(self, volume):
        """A growth that Baton had only accepted is lost with its catalog, but Cinder has the size."""
        found = self._client.call("GET", f"volumes/{volume.name}")
        if found["size_bytes"] < volume.size * units.Gi:
            self._grow(volume, found["id"], volume.size)

    def create_snapshot(self, snapshot):
        self._take_snapshot(snapshot.name, snapshot.volume)

    def delete_snapshot(self, snapshot):
        self._delete_snapshot(snapshot.name)

    def create_volume_from_snapshot(self, volume, snapshot):
        self._clone(volume, snapshot.name, snapshot.volume)

    def create_cloned_volume(self, volume, src_vref):
        try:
            self._take_snapshot(_origin(volume), src_vref)
            self._clone(volume, _origin(volume), src_vref)
        except BatonError as error:
            # An earlier attempt may have made it, from a snapshot that has been taken anew since.
            if error.reason != "exists" or not self._is_cloned(volume, src_vref):
                raise
        finally:
            self._delete_snapshot(_origin(volume))

    def revert_to_snapshot(self, context, volume, snapshot):
        # Cinder reverts only a volume that it holds to be detached.
        path = f"volumes/{volume.name}"
        id = self._client.call("GET", f"snapshots/{snapshot.name}")["id"]
        meant = self._release(volume, self._client.call("GET", path))
        self._client.call("POST", f"{path}/revert?{meant}&if_snapshot={id}", {"snapshot": snapshot.name})

    def snapshot_revert_use_temp_snapshot(self):
        """A revert is one record in the volume's log, and so can't stop half-way."""
        return False

    def _copy_image_data_to_volume(self, context: Any, volume: "objects.Volume", *args: Any, **kwargs: Any) -> None:
        """Each of Cinder's ways to write an image comes here, encrypted or not."""
        with self._connections.writing(volume):
            super()._copy_image_data_to_volume(context, volume, *args, **kwargs)

    def validate_connector(self, connector):
        if not connector.get("host"):
            raise exception.InvalidConnectorException(missing="host")

    def initialize_connection(self, volume, connector):
        self._complete_growth(volume)
        connected = self._connections.connect(volume, connector)
        if connected["device"]:
            kind, data = "local", {"device_path": connected["device"]}
        else:
            kind, data = "nbd", {"uri": connected["export"]}
        return {"driver_volume_type": kind, "data": {**data, "discard": True}}

    def terminate_connection(self, volume, connector, **kwargs):
        if connector:
            self._connections.disconnect(volume, connector)
        else:
            self._connections.disconnect_everywhere(volume)

    def create_export(self, context, volume, connector):
        """An export is made with its connection, and its host keeps it across restarts."""

    def ensure_export(self, context, volume):
        """See create_export."""

    def remove_export(self, context, volume):
        """See create_export."""

    def _release(self, volume, found):
        """Disconnects the volume. Returns the query by which a call means it as it is then."""
        self._connections.disconnect_everywhere(volume)
        found_now = self._client.find(f"volumes/{volume.name}") or found
        return f"if_id={found['id']}&if_revision={found_now['revision']}"

    def _delete_snapshot(self, name):
        deadline = time.monotonic() + self.configuration.baton_patience_s
        while True:
            # One that is half taken is not shown. No snapshot has id 0, so that only asks for it.
            found = self._client.find(f"snapshots/{name}")
            try:
                self._client.call("DELETE", f"snapshots/{name}?if_id={found['id'] if found else 0}")
                return
            except BatonError as error:
                if found or error.reason != "changed" or time.monotonic() >= deadline:
                    raise
            time.sleep(PAUSE_S)

    def _is_cloned(self, volume, source):
        """Once it has a target, it no longer needs its snapshot's name."""
        found = self._client.find(f"volumes/{volume.name}")
        wanted = {**_described(volume), "from": {"snapshot": _origin(volume), "volume": source.name}}
        return found and found["target"] and all(found[key] == it for key, it in wanted.items())

    def _take_snapshot(self, name, volume):
        self._client.call("POST", "snapshots", {"name": name, "volumes": [volume.name]})

    def _clone(self, volume, snapshot_name, source):
        origin = {"snapshot": snapshot_name, "volume": source.name}
        self._client.call("POST", "volumes", {**_described(volume), "from": origin})


def _described(volume):
    return {"name": volume.name, "size_bytes": volume.size * units.Gi}


def _origin(volume):
    """The snapshot that exists while the volume is cloned from another. The clone outlives it."""
    return f"{volume.name}.origin"


def _gib_of_volumes(raw_bytes):
    return round(raw_bytes / REPLICAS / units.Gi, 2)
