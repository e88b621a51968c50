"""The web page never says that nothing has left unless the ledgers show it."""

import json
import re

import test_web_page
from test_web_page import sign_in, wait_for_text

browser = test_web_page.browser


def test_page_shows_permissions_without_counts(tercet, running_federation, browser):
    tercet.run("run", "--batch-id=night", running_federation.customers_query)
    browser.get(re.search(r"https://\S+", tercet.run("doctor", "--as=north").stdout).group())
    sign_in(browser, tercet.run("token", "--as=north").stdout)
    wait_for_text(browser, "#egress", "visible_to of sales.customer")

    workers = ["north/worker1", "north/worker2"]
    tercet.run("dev", "kill", *workers)
    wait_for_text(browser, "#egress", "worker1, worker2 is missing")
    paths = list(tercet.directory.rglob("north/state/worker*/egress.ledger"))
    assert len(paths) == 2
    for path in paths:  # as after a crash before the first counts were synced
        lines = [json.loads(line) for line in path.read_text().splitlines() if line.endswith('"}')]
        for line in lines[1:]:
            del line["checksum"]
            line["records"] = [{**record, "messages": 0, "bytes": 0} for record in line["records"]]
        path.write_text("\n".join(json.dumps(line, separators=(",", ":")) for line in lines))
    tercet.run("dev", "restart", *workers)
    wait_for_text(browser, "#egress", "visible_to of sales.customernone counted")
    wait_for_text(browser, "#egress", "may have left")
