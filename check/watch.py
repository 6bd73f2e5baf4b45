"""Records what the API says of each volume's target, owner and health."""

import asyncio
import time
from typing import Any

RECOVERY_S = 60


class Watch:
    def __init__(self, api, recorder, volumes, passing=()):
        """The `passing` ones come and go. They must heal too, but have no history to judge."""
        self.volumes, self.passing = volumes, list(passing)
        self._api, self._recorder = api, recorder

    async def run(self, stopping):
        while not stopping.is_set():
            await self._look_at_all()
            await asyncio.sleep(0.3)

    async def wait_healthy(self):
        """Returns each volume's epoch, once all are healthy. Gives up with None."""
        start = self._recorder.now()
        while True:
            views = await self._look_at_all()
            ailing = {name: view for name, view in views.items() if not _is_whole(view)}
            for name in list(self.passing):
                status, view = await self._api.attempt("GET", f"/volumes/{name}")
                if status != 404 and not _is_whole(view):
                    ailing[name] = view
            if not ailing:
                return {name: view["epoch"] for name, view in views.items()}
            if self._recorder.now() > start + RECOVERY_S:
                self._recorder.add("unhealed", start=start, volumes=ailing)
                return None
            await asyncio.sleep(0.2)

    async def wait_retired(self, authority):
        await self._wait_for("unhealed", "/authority", lambda said: (
            said["number"] > authority and not said.get("replacing") and not said["behind"]))

    async def wait_removed(self, node: str) -> None:
        await self._wait_for("unhealed", f"/nodes/{node}", lambda said: said["mode"] == "removed")

    async def wait_moving(self, node: str) -> None:
        """Returns as soon as one of this node's replicas has a successor, or has gone."""
        def stays(view: dict[str, Any]) -> bool:
            replicas = [replica["node"] for replica in view.get("replicas", ())]
            return node in replicas and len(replicas) == 3

        start = self._recorder.now()
        names = [name for name, view in (await self._look_at_all()).items() if stays(view)]
        while names and all(map(stays, await asyncio.gather(*map(self._look, names)))):
            if self._recorder.now() > start + RECOVERY_S:
                raise RuntimeError(f"no replica began to leave {node}")
            await asyncio.sleep(0.02)

    async def wait_no_snapshots(self):
        await self._wait_for("leftovers", "/snapshots", lambda page: not page["items"])
        await self._wait_for("leftovers", "/status", lambda status: not status["snapshots"])

    async def _wait_for(self, kind, path, is_so):
        """Records an entry of that kind if it gives up."""
        start = self._recorder.now()
        while not is_so(answer := await self._api.require("GET", path)):
            if self._recorder.now() > start + RECOVERY_S:
                return self._recorder.add(kind, start=start, path=path, answer=answer)
            await asyncio.sleep(0.2)

    async def nodes(self):
        views = (await self._look_at_all()).values()
        return sorted({replica["node"] for view in views for replica in view["replicas"]})

    async def drain(self, node):
        return await self.drain_all(f"/nodes/{node}", {node})

    async def drain_all(self, path: str, nodes: set[str]) -> dict[str, str]:
        """Returns each volume's target, once none is among these nodes."""
        start = self._recorder.now()
        while True:
            # It is refused until the controller has heard that all is healthy.
            status, _ = await self._api.call("POST", f"{path}/drain")
            targets = {name: view.get("target")
                       for name, view in (await self._look_at_all()).items()}
            if status < 300 and not {*nodes, None} & set(targets.values()):
                return targets
            if self._recorder.now() > start + RECOVERY_S:
                raise RuntimeError(f"draining {path} gave {status}, and these targets: {targets}")
            await asyncio.sleep(0.2)

    async def pile_targets(self, node):
        """Drains the others in turn, twice. A target that comes to this node stays there."""
        for other in [other for other in await self.nodes() if other != node] * 2:
            await self.drain(other)
            await self._api.require("POST", f"/nodes/{other}/undrain")

    async def note_histories(self):
        for name in self.volumes:
            history = await self._api.require("GET", f"/volumes/{name}/history")
            for event in history["events"]:
                if event["change"] == "target":
                    self._recorder.add("takeover", volume=name, epoch=event["number"],
                                       target=event["to"], reason=event["reason"],
                                       time=self._time_of(event["at_ms"] / 1000))

    async def note_orders(self, orders: list[dict[str, Any]]) -> None:
        for name in self.volumes:
            its_id = str((await self._api.require("GET", f"/volumes/{name}"))["id"])
            for order in (it for it in orders if it["volume"] in (name, its_id)):
                self._recorder.add("ordered", volume=name, time=self._time_of(order["at"]),
                                   **{key: order[key] for key in ("cause", "source", "target")})

    def _time_of(self, unix_time: float) -> float:
        return float(self._recorder.now() - (time.time() - unix_time))

    async def _look_at_all(self):
        return dict(zip(self.volumes, await asyncio.gather(*map(self._look, self.volumes))))

    async def _look(self, name):
        start = self._recorder.now()
        status, view = await self._api.attempt("GET", f"/volumes/{name}")
        if status == 200 and view["target"] and view["health"] != "unavailable":
            fields = {key: view[key] for key in ("owner", "generation", "target", "epoch")}
            if _is_whole(view):
                fields["nodes"] = [replica["node"] for replica in view["replicas"]]
            self._recorder.add("view", volume=name, start=start, end=self._recorder.now(), **fields)
        return view


def _is_whole(view):
    states = [replica["state"] for replica in view.get("replicas", ())]
    return view.get("health") == "healthy" and states == ["current"] * 3
