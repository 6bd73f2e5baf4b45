"""The HTTP API, as an orchestrator would call it."""

import asyncio
import http.client
import json
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

NO_ANSWER, NO_ROOM = 0, 507
ATTEMPT_S = 10
PATIENCE_S = 120


def is_final(status, answer):
    return status != NO_ANSWER and not answer.get("retryable")


class Api:
    def __init__(self, url, token, ca=None):
        self._arguments = url, token, ca
        self._url = urlsplit(url)
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._tls = ssl.create_default_context(cafile=ca) if self._url.scheme == "https" else None
        self._threads = ThreadPoolExecutor(96)

    def __reduce__(self):
        return Api, self._arguments

    async def attempt(self, method, path, body=None):
        """Calls once, and returns (status, JSON)."""
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._threads, self._send, method, path, body)

    async def call(self, method, path, body=None):
        """Repeats a call until its answer is final, since every call is safe to repeat."""
        deadline = time.monotonic() + PATIENCE_S
        while True:
            status, answer = await self.attempt(method, path, body)
            if is_final(status, answer) or time.monotonic() > deadline:
                return status, answer
            await asyncio.sleep(0.1)

    async def require(self, method, path, body=None):
        status, answer = await self.call(method, path, body)
        if not 200 <= status < 300:
            raise RuntimeError(f"{method} {path}: {status} {answer}")
        return answer

    def _send(self, method, path, body):
        if self._tls:
            link = http.client.HTTPSConnection(
                self._url.netloc, timeout=ATTEMPT_S, context=self._tls)
        else:
            link = http.client.HTTPConnection(self._url.netloc, timeout=ATTEMPT_S)
        try:
            link.request(method, "/v1" + path, body and json.dumps(body), self._headers)
            response = link.getresponse()
            return response.status, json.loads(response.read() or "{}")
        except (OSError, http.client.HTTPException) as error:
            return NO_ANSWER, {"message": repr(error)}
        finally:
            link.close()
