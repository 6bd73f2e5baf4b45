"""Baton's HTTP API. Every call is safe to repeat, so each is repeated until its answer is final."""

import time

import requests
from cinder import exception

# A controller answers within ten seconds.
ATTEMPT_S = 12
PAUSE_S = 0.25


class BatonError(exception.VolumeBackendAPIException):
    def __init__(self, reason: str, text: str, is_final: bool = True) -> None:
        super().__init__(data=f"Baton: {text}")
        # Otherwise the call may yet take effect.
        self.is_final = is_final
        self.reason = reason


class Client:
    def __init__(self, urls, token, ca_file, patience_s):
        self._urls = [url.rstrip("/") for url in urls]
        self._headers = {"Authorization": f"Bearer {token}"}
        self._verify = ca_file or True
        self._patience_s = patience_s
        # The controller that answered last is asked first.
        self._preferred = 0

    def call(self, method, path, body=None, is_patient=True):
        """Returns the answer's JSON, or None if it has no body. `path` follows /v1/."""
        deadline = time.monotonic() + (self._patience_s if is_patient else 0)
        index, is_final = self._preferred, True
        while True:
            is_success, answer = self._attempt(method, f"{self._urls[index]}/v1/{path}", body)
            if is_success:
                self._preferred = index
                return answer
            # A refusal says nothing of an earlier attempt that had no answer.
            is_final = is_final and not answer.get("retryable")
            if not answer.get("retryable") or time.monotonic() >= deadline:
                raise BatonError(answer.get("code"), answer.get("message"), is_final)
            index = (index + 1) % len(self._urls)
            time.sleep(PAUSE_S)

    def find(self, path):
        """Returns what is at the path, or None."""
        try:
            return self.call("GET", path)
        except BatonError as error:
            if error.reason != "not_found":
                raise
            return None

    def _attempt(self, method, url, body):
        try:
            response = requests.request(
                method, url, json=body, headers=self._headers, verify=self._verify,
                timeout=ATTEMPT_S)
            return response.ok, None if response.status_code == 204 else response.json()
        except requests.RequestException as error:
            return False, {"code": "unavailable", "message": f"{url}: {error}", "retryable": True}
