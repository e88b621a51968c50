"""The web page shows only what happened."""

import re
import time

from selenium.webdriver import Keys
from selenium.webdriver.common.by import By

import test_failover
import test_web_page
from harness import wait_until
from test_failover import wait_for_active_coordinator
from test_web_page import sign_in, wait_for_text

browser = test_web_page.browser
postgres_url = test_failover.postgres_url

# The lowest WCAG contrast ratio between the text and the background of a badge.
CONTRAST_SCRIPT = """
const context = document.createElement("canvas").getContext("2d");
const computeLuminance = (color) => {
  context.fillStyle = color;
  context.fillRect(0, 0, 1, 1);
  const [red, green, blue] = [...context.getImageData(0, 0, 1, 1).data].map((byte) =>
    byte <= 10 ? byte / 255 / 12.92 : ((byte / 255 + 0.055) / 1.055) ** 2.4);
  return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
};
return Math.min(...["released", "running", "failed", "cancelled", "partial"].map((state) => {
  const badge = document.body.appendChild(document.createElement("span"));
  badge.className = `badge ${state}`;
  const style = getComputedStyle(badge);
  const ratio = computeLuminance(style.color) / computeLuminance(style.backgroundColor);
  badge.remove();
  return Math.max(ratio, 1 / ratio);
}));
"""


def open_page(tercet, browser):
    browser.get(re.search(r"https://\S+", tercet.run("doctor", "--as=north").stdout).group())
    return tercet.run("token", "--as=north").stdout.strip()


def read_text(browser, element_id):
    return browser.execute_script("return document.getElementById(arguments[0]).textContent", element_id)


def test_page_names_a_malformed_token(tercet, running_federation, browser):
    token = open_page(tercet, browser)
    for password in [token[:-1], token[:-2], "x" * 9000]:
        browser.refresh()
        sign_in(browser, password)
        wait_for_text(browser, "#problem", "not an access token")
    browser.refresh()
    sign_in(browser, token)
    wait_for_text(browser, "#batches", "no batch")


def test_page_shows_dates_by_owner_and_no_task_of_a_cancelled_query(tercet, running_federation, browser):
    federation = running_federation
    sign_in(browser, open_page(tercet, browser))
    tercet.run(
        "snapshot", "add", "sales", federation.get_sales_path("north"), "--as-of=2027-01-07", "--as=north"
    )
    tercet.run("dev", "kill", "south/worker1", "south/worker2")
    tercet.run("submit", "--batch-id=night", federation.totals_query, federation.customers_query)
    wait_for_text(browser, "#summary", "north 2027-01-07, south no date")
    wait_for_text(browser, "#summary", "mixes the business dates")
    wait_for_text(browser, "#timeline", "0 / 1 tasks")

    tercet.run("cancel", "night", "totals")
    tercet.run("dev", "restart", "south/worker1", "south/worker2")
    wait_for_text(browser, "#summary", "1 released")
    wait_until(lambda: "Duration" in read_text(browser, "summary"))
    assert "0 / 1 tasks" in read_text(browser, "timeline")


def test_page_does_not_deny_the_batches_while_its_coordinator_catches_up(tercet, running_federation, browser):
    tercet.run("run", running_federation.totals_query)
    sign_in(browser, open_page(tercet, browser))
    wait_for_text(browser, "#batches", "1 released")
    tercet.run("dev", "kill", "office/coordinator")
    tercet.run("dev", "restart", "north/coordinator")
    wait_for_text(browser, "#problem", "catching up")
    assert read_text(browser, "batches") == "The list of batches is unavailable."


def test_batch_list_shows_every_state(tercet, running_federation, browser):
    (tercet.directory / "draft.sql").write_text("SELECT count(*) + 750 FROM sales")
    tercet.run("run", "--batch-id=mixed", running_federation.totals_query, "draft.sql", expected_exit_code=1)
    sign_in(browser, open_page(tercet, browser))
    wait_for_text(browser, "#batches", "1 refused")
    assert "1 released" in read_text(browser, "batches")


def test_page_keeps_focus_contrast_and_narrow_layout(tercet, running_federation, browser):
    tercet.run("run", running_federation.totals_query, running_federation.customers_query)
    sign_in(browser, open_page(tercet, browser))
    wait_for_text(browser, "#timeline", "1 / 1 tasks")
    numbers = browser.execute_script(
        "return [...document.querySelectorAll('.lane:has(.wait) .number')].map((node) => node.textContent)"
    )
    assert "0 s" not in numbers
    assert browser.execute_script(CONTRAST_SCRIPT) >= 4.5

    browser.find_element(By.CSS_SELECTOR, "#queries a:last-child").send_keys(Keys.ENTER)
    wait_for_text(browser, "#queries [aria-current=true]", "customers")
    assert browser.execute_script("return document.activeElement.matches('#queries a:last-child')")

    screen = {"width": 320, "height": 600, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    header, button = (browser.find_element(By.CSS_SELECTOR, name).rect for name in ("header", "#sign-out"))
    assert button["x"] + button["width"] <= header["width"]
    assert 0 <= button["y"] <= header["height"] - button["height"]


def test_egress_mentions_a_crash_only_after_a_restart(tercet, running_federation, browser):
    sign_in(browser, open_page(tercet, browser))
    time.sleep(1)  # the log's times have whole seconds
    tercet.run("dev", "kill", "south/worker1", "south/worker2")
    tercet.run("submit", "--batch-id=night", running_federation.customers_query)
    wait_for_text(browser, "#egress", "not sent yet")
    assert "crash" not in read_text(browser, "egress")

    tercet.run("cancel", "night")
    wait_for_text(browser, "#summary", "1 cancelled")
    wait_until(lambda: "yet" not in read_text(browser, "egress"))
    assert "not sent" in read_text(browser, "egress") and "crash" not in read_text(browser, "egress")

    time.sleep(1)
    tercet.run("dev", "restart", "north/worker1")
    wait_for_text(browser, "#egress", "If it crashed")
    assert "not sent" not in read_text(browser, "egress")


def test_page_follows_a_takeover(tercet, federation, postgres_url, browser):
    active = wait_for_active_coordinator(tercet, "--as=north")
    token = open_page(tercet, browser)
    sign_in(browser, token)
    tercet.run("dev", "kill", "south/worker1", "south/worker2")
    tercet.run("submit", "--batch-id=night", federation.totals_query)
    wait_for_text(browser, "#timeline", "Waiting for")
    script = """fetch("api/organization", {headers: {Authorization: `Bearer ${arguments[0]}`}})
        .then((response) => response.json()).then((body) => arguments[1](body.other_coordinator_url))"""
    wait_until(lambda: browser.execute_async_script(script, token))
    browser.find_element(By.CSS_SELECTOR, "#batches a").click()
    wait_for_text(browser, "#batches", "1 running")
    time.sleep(2)  # the page refreshes each second

    tercet.run("dev", "kill", f"north/{active}")
    wait_for_text(browser, "#outage", "If the other coordinator has taken over")
    url = browser.find_element(By.CSS_SELECTOR, "#outage a").get_attribute("href")
    assert url.endswith("/#batch=night")
    base_url = url.partition("#")[0]
    wait_until(lambda: base_url in tercet.run("doctor", "--as=north", expected_exit_code=None).stdout, 0.5)
    browser.find_element(By.CSS_SELECTOR, "#outage a").click()
    sign_in(browser, token)
    wait_for_text(browser, "#timeline", "Not observed by this coordinator")

    tercet.run("dev", "kill", "office/coordinator", "office/standby")
    wait_for_text(browser, "#problem", "sequencer at office")
    wait_for_text(browser, "#waiting", "sequencer at office")
    wait_for_text(browser, "#timeline", "sequencer at office")
    for element_id in ("problem", "waiting", "timeline"):
        text = read_text(browser, element_id)
        assert text.count("sequencer at office") == 1 and "call to" not in text, text


def test_batch_list_marks_a_partial_answer(tercet, running_federation, browser):
    query = running_federation.totals_query
    tercet.run("approve", "--as=north", "--allow-detail", "--allow-absent=south", query)
    tercet.run("run", query, "--without=south")
    sign_in(browser, open_page(tercet, browser))
    wait_for_text(browser, "#batches", "1 released")
    assert "1 partial" in read_text(browser, "batches")
