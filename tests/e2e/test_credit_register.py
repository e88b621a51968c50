"""examples/credit_register, against DuckDB running the banks' scripts, the view and the queries."""

import subprocess
import sys
import tempfile
from pathlib import Path
from xml.etree import ElementTree

import duckdb
import pytest

from harness import TIMEOUT_SECONDS
from source_harness import ROOT, install_postgresql

EXAMPLE_DIRECTORY = ROOT / "examples" / "credit_register"
BANK_IDS = [1, 2, 3, 4]
BUSINESS_DATES = ["2026-03-02", "2026-03-03", "2026-03-04"]


def run_example(executable, output_directory):
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        Path(directory).chmod(0o755)
        options = [
            f"--executable={executable}",
            f"--output-directory={output_directory}",
            f"--postgresql-directory={install_postgresql(Path(directory, 'environment'))}",
        ]
        command = [sys.executable, EXAMPLE_DIRECTORY / "run_register.py", *options]
        subprocess.run(command, check=True, timeout=TIMEOUT_SECONDS)


def execute_file(connection, name):
    return connection.execute((EXAMPLE_DIRECTORY / name).read_text()).fetchall()


def check_chart(path, expected_bars):
    """A bar is a sector, a business date and a percentage."""
    expected_texts = []
    for sector, business_date, percent in expected_bars:
        if sector not in expected_texts:
            expected_texts.append(sector)
        expected_texts += [business_date, f"{percent}%"]
    chart = ElementTree.parse(path)
    assert [element.text for element in chart.findall("{*}text")[1:]] == expected_texts
    widths = [int(element.get("width")) for element in chart.findall("{*}rect")]
    percentages = [percent for _, _, percent in expected_bars]
    scale = max(widths) / max(percentages)
    assert widths == pytest.approx([percent * scale for percent in percentages], abs=1)


@pytest.mark.xdist_group("test_database_sources")  # both may install PostgreSQL from one package cache
def test_feedback_files_answers_and_chart_equal_duckdb(executable, tmp_path):
    run_example(executable, tmp_path)
    answers = {}
    with duckdb.connect() as reference:
        reference.execute(f"CREATE TABLE bank AS SELECT unnest({BANK_IDS}) AS bank_id")
        execute_file(reference, "bank/create_loans.sql")
        execute_file(reference, "views.sql")
        for business_date in BUSINESS_DATES:
            execute_file(reference, "bank/close_day.sql")
            feedback = execute_file(reference, "queries/borrower_feedback.sql")
            for bank_id in BANK_IDS:
                expected_rows = sorted(row for row in feedback if row[0] == bank_id)
                path = tmp_path / f"bank{bank_id}" / business_date / "borrower_feedback.parquet"
                assert len(expected_rows) > 100
                assert sorted(reference.read_parquet(str(path)).fetchall()) == expected_rows
            expected_rows = execute_file(reference, "queries/overdue_by_sector.sql")
            path = tmp_path / "office" / business_date / "overdue_by_sector.csv"
            assert expected_rows not in answers.values()
            assert reference.read_csv(str(path)).fetchall() == expected_rows
            answers[business_date] = expected_rows
    bars = sorted((sector, date, percent) for date, rows in answers.items() for sector, percent in rows)
    check_chart(tmp_path / "office" / "overdue_by_sector.svg", bars)
    check_chart(ROOT / "docs" / "images" / "overdue_by_sector.svg", bars)
