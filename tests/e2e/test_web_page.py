"""The web page in Chromium. Debian's packages chromium and chromium-driver provide it."""

import os
import re
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By

from harness import wait_until

MARKUP = "<img src=x onerror=alert(1)>"
BROWSER_FLAGS = [
    "headless",
    "window-size=1400,1000",
    "disable-gpu",
    "disable-quic",
    "disable-background-networking",
    "disable-component-update",
    "disable-sync",
]


@pytest.fixture
def browser(tmp_path):
    browser_path, driver_path = shutil.which("chromium"), shutil.which("chromedriver")
    if not (browser_path and driver_path):
        end_test = pytest.fail if os.environ.get("CI") else pytest.skip
        end_test("chromium and chromedriver are not on PATH")
    options = webdriver.ChromeOptions()
    options.binary_location = browser_path
    options.accept_insecure_certs = True  # the page's certificate is self-signed
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    for flag in [*BROWSER_FLAGS, f"user-data-dir={tmp_path / 'profile'}"]:
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium's sandbox does not start as root
    with webdriver.Chrome(options, webdriver.ChromeService(driver_path)) as driver:
        yield driver


def wait_for_text(browser, selector, text):
    script = "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent).join()"
    wait_until(lambda: text in browser.execute_script(script, selector))


def sign_in(browser, token):
    field = browser.find_element(By.ID, "token")
    wait_until(field.is_displayed)
    browser.execute_script("arguments[0].value = arguments[1]", field, token)  # as if pasted
    browser.find_element(By.CSS_SELECTOR, "#sign-in button").click()


@pytest.mark.smoke
def test_page_follows_a_batch(tercet, running_federation, browser):
    federation = running_federation
    browser.get(re.search(r"https://\S+", tercet.run("doctor", "--as=north").stdout).group())
    sign_in(browser, tercet.run("token", "--as=south").stdout)
    wait_for_text(browser, "#problem", "is not a user of north")
    browser.get_log("browser")  # discards the report of that refusal
    sign_in(browser, tercet.run("token", "--as=north").stdout)
    wait_for_text(browser, "#batches", "no batch")

    tercet.run("dev", "kill", "south/worker1", "south/worker2")
    refused_query = federation.write_query("refused", f'SELECT "{MARKUP}" FROM sales')
    tercet.run("submit", "--batch-id=night", federation.customers_query, refused_query, expected_exit_code=1)
    wait_for_text(browser, "#waiting", "south")
    wait_for_text(browser, "#timeline", "Waiting for")

    tercet.run("dev", "restart", "south/worker1", "south/worker2")
    wait_for_text(browser, "#summary", "1 released")
    wait_for_text(browser, "#timeline", "1 / 1 tasks")
    wait_for_text(browser, "#egress", "visible_to of sales.customer")
    get_color = "return getComputedStyle(document.querySelector(`.node.${arguments[0]} rect`)).stroke"
    assert len({browser.execute_script(get_color, kind) for kind in ["cleartext", "hybrid", "secret"]}) == 3

    browser.execute_script("document.querySelector('#queries a:last-child').click()")
    wait_for_text(browser, "#sql", MARKUP)
    wait_for_text(browser, "#plan .alert", MARKUP)
    assert not browser.find_elements(By.CSS_SELECTOR, "main img")
    assert browser.get_log("browser") == []

    tercet.run("dev", "kill", "north/worker2")
    wait_for_text(browser, "#workers", "worker2missing")
