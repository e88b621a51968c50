"""The web page shows only what happened."""

import re

import pytest

import test_web_page
from harness import wait_until
from test_web_page import sign_in, wait_for_text

browser = test_web_page.browser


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


@pytest.mark.xfail(reason="bug_750: the list shows one state per batch", raises=AssertionError, strict=True)
def test_batch_list_shows_every_state(tercet, running_federation, browser):
    (tercet.directory / "draft.sql").write_text("SELECT count(*) + 750 FROM sales")
    tercet.run("run", "--batch-id=mixed", running_federation.totals_query, "draft.sql", expected_exit_code=1)
    sign_in(browser, open_page(tercet, browser))
    wait_for_text(browser, "#batches", "1 refused")
    assert "1 released" in read_text(browser, "batches")
