"""Headless Chromium, driven through the DevTools protocol."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import aiohttp

from tests.support.cluster import wait_until
from tests.support.trainers import poll_until


@contextlib.contextmanager
def run_chromium(directory):
    """Yield the URL of its DevTools endpoint."""
    binary = shutil.which("chromium") or shutil.which(Path(__file__).parents[2] / ".tools/bin/chromium")
    assert binary, "chromium is missing: run scripts/install-chromium.sh"
    arguments = [
        *("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking"),
        *("--disable-component-update", "--disable-sync", "--no-proxy-server", "--remote-debugging-port=0"),
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
        *("--window-size=1280,700", f"--user-data-dir={directory}", "about:blank"),
    ]
    port_path = directory / "DevToolsActivePort"
    with subprocess.Popen([binary, *arguments], start_new_session=True) as process:
        try:
            poll_until(lambda: port_path.exists() and "\n" in port_path.read_text())
            yield f"http://127.0.0.1:{port_path.read_text().split()[0]}"
        finally:
            os.killpg(process.pid, signal.SIGTERM)


@contextlib.asynccontextmanager
async def open_page(browser_url, url):
    """Yield a tab that shows `url`. An uncaught exception in its scripts fails the test."""
    async with aiohttp.ClientSession() as session:
        async with session.put(f"{browser_url}/json/new") as response:
            target = await response.json()
        async with session.ws_connect(target["webSocketDebuggerUrl"], max_msg_size=0) as connection:
            page = Page(connection)
            await page.send_command("Runtime.enable")
            await page.send_command("Page.navigate", url=url)
            try:
                yield page
            finally:
                (await session.get(f"{browser_url}/json/close/{target['id']}")).close()


class Page:
    def __init__(self, connection):
        self._connection = connection
        self._command_ids = itertools.count(1)

    async def send_command(self, method, **parameters):
        command_id = next(self._command_ids)
        await self._connection.send_json({"id": command_id, "method": method, "params": parameters})
        while (message := await self._connection.receive_json()).get("id") != command_id:
            assert message.get("method") != "Runtime.exceptionThrown", message
        assert "result" in message and "exceptionDetails" not in message["result"], message
        return message["result"]

    async def evaluate_script(self, expression):
        response = await self.send_command("Runtime.evaluate", expression=expression, returnByValue=True)
        return response["result"].get("value")

    async def map_elements(self, selector, expression):
        """Return the value of `expression` for each `element` that matches `selector`."""
        elements = f"[...document.querySelectorAll({json.dumps(selector)})]"
        return await self.evaluate_script(f"{elements}.map((element) => ({expression}))")

    async def read_text(self, selector):
        return " | ".join(await self.map_elements(selector, "element.innerText"))

    async def read_rows(self, selector):
        return await self.map_elements(f"{selector} tr", "[...element.cells].map((cell) => cell.innerText)")

    async def set_value(self, selector, value):
        await self.map_elements(selector, f"element.value = {json.dumps(value)}")
        await self.map_elements(selector, "element.dispatchEvent(new Event('input'))")

    async def wait_for_text(self, selector, pattern):
        async def find_pattern():
            return re.search(pattern, await self.read_text(selector))

        try:
            return await wait_until(find_pattern)
        except TimeoutError:
            raise AssertionError(f"{pattern!r} is not in {await self.read_text(selector)!r}") from None
