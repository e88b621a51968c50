"""`tercet snapshot add --source` from objects, Delta tables and Iceberg tables in MinIO."""

import json
import subprocess
import textwrap
import uuid

import pytest

from source_harness import ACCESS_KEY_ID, ENVIRONMENTS, PASSWORD, run_object_store, run_source_federation

# The tests write with the makers' libraries, which are only in the connectors' environments.
ROWS_PRELUDE = """
import datetime, pyarrow
def make_rows(first, end):
    ids = list(range(first, end))
    regions = [["EU", "US", None][index % 3] for index in ids]
    constants = {"customer": ["C"] * len(ids), "sold_at": [datetime.datetime(9999, 12, 31)] * len(ids)}
    return pyarrow.table({"sale_id": ids, "region": regions, "amount": ids} | constants)
"""
PRELUDES = {
    "storage": """
import boto3
from deltalake import DeltaTable, write_deltalake
keys = dict(aws_access_key_id=key_id, aws_secret_access_key=password, endpoint_url=endpoint)
bucket = boto3.resource("s3", region_name="us-east-1", **keys).Bucket("lake")
options = dict(storage_options=keys | dict(aws_region="us-east-1"))
""",
    "iceberg": """
import os, pyarrow.parquet
from pyiceberg import manifest
from pyiceberg.catalog.sql import SqlCatalog
keys = {"s3.access-key-id": key_id, "s3.secret-access-key": password, "s3.endpoint": endpoint}
keys |= {"s3.region": "us-east-1", "s3.resolve-region": "false"}
catalog = SqlCatalog("bank", uri="sqlite:///catalog.db", warehouse="s3://lake/risk", **keys)
def create_local_table(name, schema):
    catalog.create_namespace_if_not_exists("local")
    return catalog.create_table(("local", name), schema, f"file://{os.getcwd()}/{name}")
def add_file(table, rows, content, *partition):
    path = f"{table.location().removeprefix('file://')}/{len(table.snapshots())}.parquet"
    pyarrow.parquet.write_table(rows, path, use_deprecated_int96_timestamps=True, store_schema=False)
    file = manifest.DataFile.from_args(
        content=manifest.DataFileContent[content], file_path=path, file_format=manifest.FileFormat.PARQUET,
        partition=manifest.Record(*partition), record_count=len(rows),
        file_size_in_bytes=os.path.getsize(path))
    file.spec_id = table.spec().spec_id
    if content != "DATA":  # PyIceberg has no writer of delete manifests
        manifest.ManifestWriterV2.content = lambda self: manifest.ManifestContent.DELETES
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(file)
""",
}
SELECT_LIST = "count(*), sum(amount), count(region)"


class Lake:
    def __init__(self, bank, endpoint, ca_file):
        self.bank, self.endpoint, self.ca_file = bank, endpoint, ca_file

    def declare_source(self, kind, **overrides):
        keys = {
            "root": "s3://lake/risk",
            "endpoint": self.endpoint,
            "ca_file": self.ca_file,
            "region": "us-east-1",
            "access_key_id": {"environment": "AWS_ACCESS_KEY_ID"},
            "secret_access_key": self.bank.write_credential("secret", PASSWORD),
        } | overrides
        self.environment = "iceberg" if kind == "iceberg" else "storage"
        self.bank.declare_source(self.environment, kind=kind, **{key: keys[key] for key in keys if keys[key]})

    def declare_local_catalog(self, **keys):
        self.environment = "iceberg"
        catalog_uri = self.bank.write_credential("catalog_uri", f"sqlite:///{self.bank.directory}/catalog.db")
        self.bank.declare_source(
            "iceberg", kind="iceberg", catalog_name="bank", catalog_uri=catalog_uri, **keys
        )

    def run_script(self, script):
        variables = f"endpoint, key_id, password = {(self.endpoint, ACCESS_KEY_ID, PASSWORD)}"
        program = variables + ROWS_PRELUDE + PRELUDES[self.environment] + textwrap.dedent(script)
        # Arrow's threads can abort the interpreter's finalization.
        program += "\nimport os; os._exit(0)"
        environment = dict.fromkeys(["SSL_CERT_FILE", "AWS_CA_BUNDLE"], self.ca_file)
        return subprocess.check_output(
            [ENVIRONMENTS / self.environment / "bin" / "python", "-uc", program],
            env=environment | {"AWS_EC2_METADATA_DISABLED": "true", "HOME": self.bank.directory},
            cwd=self.bank.directory,
            text=True,
        ).strip()

    def put_objects(self, rows_by_key):
        self.run_script(f"""
            for key, rows in {rows_by_key}.items():
                body = "sale_id,customer,amount,sold_at\\n" + rows.replace("\\n", ",\\n")
                bucket.put_object(Key="risk/" + key, Body=body)""")


@pytest.fixture(scope="module")
def bank(executable, tmp_path_factory):
    directory = tmp_path_factory.mktemp("sources")
    with run_source_federation(executable, directory, ", sold_at TIMESTAMP") as federation:
        yield federation


@pytest.fixture(scope="module")
def lake(bank, tmp_path_factory):
    directory = tmp_path_factory.mktemp("minio")
    with run_object_store(directory) as endpoint:
        yield Lake(bank, endpoint, directory / "public.crt")


def test_objects_are_read_like_a_directory_unless_they_change(bank, lake):
    lake.declare_source("s3")
    lake.put_objects(
        {
            "sales/region=EU/0.csv": "1,A,10\n",
            "sales/region=US/0.csv": "2,B,20\n3,C,30\n",
            "sales/_SUCCESS": "",
            "sales_old/region=EU/0.csv": "4,D,40\n",
        }
    )
    assert "2 rows from 1 files" in bank.add_snapshot("sales/region=US/0.csv")
    assert "3 rows from 2 files" in bank.add_snapshot("sales")
    with bank.pause_after_plan("sales", expected_error="has changed since the command started"):
        lake.put_objects({"sales/region=EU/0.csv": "1,A,11\n"})
    assert bank.query_row(SELECT_LIST) == "3,60.00,3"


def test_unfinished_exports_and_invalid_locations_are_refused(bank, lake):
    lake.declare_source("s3")
    keys = ["new/0.csv", "new/_temporary/1.csv", "old/_delta_log/0.json", "old/region=EU/0.csv"]
    keys += [f"{name}/region=EU/0.csv" for name in ["s3a", "emrfs", "finished"]]
    lake.put_objects(dict.fromkeys(keys, "1,A,10\n"))
    lake.run_script("""
        for key in ["s3a/_temporary/0/", "emrfs/_temporary_$folder$", "finished/", "finished/region=US/"]:
            bucket.put_object(Key="risk/" + key)""")
    assert "1 rows from 1 files" in bank.add_snapshot("finished")
    for location, expected_error in [
        ("new", ": lake/risk/new has the subdirectory _temporary"),
        ("s3a", "has the subdirectory _temporary"),
        ("emrfs", "has the subdirectory _temporary"),
        ("old/region=EU", "of a Delta Lake table"),
        ("missing", "has no objects"),
        ("../sales", "below the source's root"),
    ]:
        assert expected_error in bank.add_snapshot(location, expected_exit_code=1)
    lake.declare_source("s3", root="s3://lake/risk/old/region=EU")
    assert "of a Delta Lake table" in bank.add_snapshot("0.csv", expected_exit_code=1)


def test_only_declared_credentials_are_used(bank, lake):
    lake.declare_source("s3", secret_access_key=None)
    assert "needs a value for secret_access_key" in bank.add_snapshot("sales", expected_exit_code=1)
    lake.declare_source("s3", secret_access_key=bank.write_credential("wrong", PASSWORD + "0"))
    assert "SignatureDoesNotMatch" in bank.add_snapshot("sales", expected_exit_code=3)


def test_delta_table_is_read_at_one_version(bank, lake):
    lake.declare_source("delta")
    lake.run_script("""
        layout = dict(partition_by="region", configuration={"delta.dataSkippingNumIndexedCols": "1"})
        write_deltalake("s3://lake/risk/delta", make_rows(0, 30), **layout, **options)
        DeltaTable("s3://lake/risk/delta", **options).delete("sale_id >= 9")
        features = {"delta.enableDeletionVectors": "true"}
        write_deltalake("s3://lake/risk/vectors", make_rows(0, 3), configuration=features, **options)""")
    with bank.pause_after_plan("delta"):
        lake.run_script(
            'write_deltalake("s3://lake/risk/delta", make_rows(50, 53), mode="overwrite", **options)'
        )
    assert bank.query_row(SELECT_LIST) == "9,36.00,6"
    assert "30 rows" in bank.add_snapshot("delta", "--source-version=0")
    assert "no version 9" in bank.add_snapshot("delta", "--source-version=9", expected_exit_code=1)
    assert "deletionVectors" in bank.add_snapshot("vectors", expected_exit_code=1)


def test_local_delta_table_keeps_nulls_and_fails_without_a_data_file(bank, lake):
    """Arrow derives values from a file's statistics, and here the minimum equals the maximum."""
    lake.declare_source("delta", root=bank.directory)
    lake.run_script("""
        write_deltalake("local", make_rows(1, 3))
        rows = make_rows(3, 6).drop_columns("region")
        write_deltalake("local", rows, mode="append", schema_mode="merge")""")
    bank.add_snapshot("local")
    next((bank.directory / "local").glob("*.parquet")).unlink()
    assert "not found" in bank.add_snapshot("local", expected_exit_code=3)
    assert bank.query_row(SELECT_LIST) == "5,15.00,1"


def test_iceberg_table_is_read_at_one_snapshot(bank, lake):
    catalog_uri = bank.write_credential("catalog_uri", f"sqlite:///{bank.directory}/catalog.db")
    lake.declare_source("iceberg", root=None, catalog_name="bank", catalog_uri=catalog_uri)
    metadata_url = lake.run_script("""
        catalog.create_namespace("shop")
        table = catalog.create_table("shop.sales", make_rows(0, 3).schema)
        table.update_spec().add_identity("region").commit()
        table.append(make_rows(0, 30))
        table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "year_end").commit()
        table.delete("sale_id >= 9")
        print(table.metadata_location)""")
    with bank.pause_after_plan("shop.sales"):
        lake.run_script('catalog.load_table("shop.sales").overwrite(make_rows(50, 53))')
    assert bank.query_row(SELECT_LIST) == "9,36.00,6"
    lake.declare_source("iceberg")
    location = metadata_url.removeprefix("s3://lake/risk/")
    assert "30 rows" in bank.add_snapshot(location, "--source-version=year_end")
    assert "no snapshot, tag or branch 9" in bank.add_snapshot(
        location, "--source-version=9", expected_exit_code=1
    )


def test_delta_column_may_have_another_letter_case_in_a_data_file(bank, lake):
    """Spark matches columns in any case, and CONVERT TO DELTA keeps the files."""
    lake.declare_source("delta", root=bank.directory)
    lake.run_script('write_deltalake("converted", make_rows(0, 6).rename_columns({"amount": "AMOUNT"}))')
    log_path = next((bank.directory / "converted" / "_delta_log").glob("*.json"))
    log_path.write_text(log_path.read_text().replace("AMOUNT", "amount"))
    bank.add_snapshot("converted")
    assert bank.query_row(SELECT_LIST) == "6,15.00,4"


def test_iceberg_table_that_was_migrated_from_hive_keeps_its_values(bank, lake):
    """Its files lack the partition column, and have INT96 timestamps."""
    lake.declare_local_catalog()
    lake.run_script("""
        rows = make_rows(0, 3)
        table = create_local_table("migrated", rows.schema)
        table.update_spec().add_identity("amount").commit()
        with table.transaction() as transaction:
            mapping = table.schema().name_mapping.model_dump_json()
            transaction.set_properties({"schema.name-mapping.default": mapping})
        for index, amount in enumerate([0, 7, None]):
            add_file(table, rows.slice(index, 1).drop_columns("amount"), "DATA", amount)""")
    bank.add_snapshot("local.migrated")
    assert bank.query_row("count(amount), sum(amount), min(sold_at)") == "2,7.00,9999-12-31 00:00:00"


@pytest.mark.parametrize(
    ("value", "expected_text"),
    [
        ('pyarrow.array([4000], "timestamp[ns]")', "1970-01-01 00:00:00.000004"),
        ('pyarrow.array([4789], "timestamp[ns]")', "has nanoseconds"),
        ('pyarrow.array([253402214400], "timestamp[s]")', "rewrite the file as Parquet"),
    ],
)
def test_iceberg_timestamp_of_an_orc_file_is_unchanged_or_refused(bank, lake, value, expected_text):
    name = f"orc_{uuid.uuid4().hex}"
    lake.declare_local_catalog()
    lake.run_script(f"""
        import pyarrow.orc
        rows = make_rows(0, 1).drop_columns("sold_at")
        table = create_local_table("{name}", make_rows(0, 1).schema)
        path = os.path.abspath("{name}.orc")
        pyarrow.orc.write_table(rows.append_column("sold_at", {value}), path)
        file = manifest.DataFile.from_args(
            content=manifest.DataFileContent.DATA, file_path=path, file_format=manifest.FileFormat.ORC,
            partition=manifest.Record(), record_count=1, file_size_in_bytes=os.path.getsize(path))
        file.spec_id = 0
        with table.transaction() as transaction:
            mapping = table.schema().name_mapping.model_dump_json()
            transaction.set_properties({{"schema.name-mapping.default": mapping}})
            with transaction.update_snapshot().fast_append() as append:
                append.append_data_file(file)""")
    if expected_text.startswith("1970"):
        bank.add_snapshot(f"local.{name}")
        assert bank.query_row("max(sold_at)") == expected_text
    else:
        assert expected_text in bank.add_snapshot(f"local.{name}", expected_exit_code=1)


def test_iceberg_position_deletes_are_applied_and_equality_deletes_refused(bank, lake):
    lake.declare_local_catalog()
    lake.run_script("""
        table = create_local_table("deletes", make_rows(0, 3).schema)
        table.append(make_rows(0, 6))
        path = next(iter(table.scan().plan_files())).file.file_path
        table.append(make_rows(6, 9))
        add_file(table, pyarrow.table({"file_path": [path] * 2, "pos": [1, 5]}), "POSITION_DELETES")""")
    bank.add_snapshot("local.deletes")
    assert bank.query_row(SELECT_LIST) == "7,30.00,5"
    lake.run_script('add_file(catalog.load_table("local.deletes"), make_rows(0, 3), "EQUALITY_DELETES")')
    assert "equality deletes" in bank.add_snapshot("local.deletes", expected_exit_code=1)


def test_iceberg_position_deletes_of_a_nan_partition_are_applied(bank, lake):
    lake.declare_local_catalog()
    lake.run_script("""
        nan = float("nan")
        rows = make_rows(0, 6).append_column("rate", [[nan] * 6])
        table = create_local_table("nan_deletes", rows.schema)
        table.update_spec().add_identity("rate").commit()
        with table.transaction() as transaction:
            mapping = table.schema().name_mapping.model_dump_json()
            transaction.set_properties({"schema.name-mapping.default": mapping})
        add_file(table, rows, "DATA", nan)
        path = next(iter(table.scan().plan_files())).file.file_path
        add_file(table, pyarrow.table({"file_path": [path] * 2, "pos": [1, 5]}), "POSITION_DELETES", nan)""")
    bank.add_snapshot("local.nan_deletes")
    assert bank.query_row(SELECT_LIST) == "4,9.00,3"


def test_no_line_of_a_session_token_is_quoted(bank, lake):
    lines = ["VG9rZW5PZlRoZVJpc2tEZXBhcnRtZW50", "U2Vjb25kTGluZU9mVGhlVG9rZW4"]
    lake.declare_source("s3", session_token=bank.write_credential("token", "\n".join(lines)))
    error = bank.add_snapshot("sales", expected_exit_code=1)
    assert "session_token, must have one line" in error and not any(line in error for line in lines)


def test_delta_values_come_from_the_data_files_whatever_their_statistics(bank, lake):
    """delta-rs records the null count of a map's values under the name of a column."""
    lake.declare_source("delta", root=bank.directory)
    lake.run_script('write_deltalake("statistics", make_rows(0, 6), partition_by="customer")')
    log_path = next((bank.directory / "statistics" / "_delta_log").glob("*.json"))
    actions = [json.loads(line) for line in log_path.read_text().splitlines()]
    for action in actions:
        if "add" in action:
            statistics = json.loads(action["add"]["stats"])
            statistics["nullCount"]["amount"] = 6
            action["add"]["stats"] = json.dumps(statistics)
    log_path.write_text("\n".join(map(json.dumps, actions)))
    bank.add_snapshot("statistics")
    assert bank.query_row("sum(amount), count(customer)") == "15.00,6"


def test_delta_location_is_no_url(bank, lake):
    lake.declare_source("delta")
    lake.run_script("""
        for name, end in [("run", 1), ("run%232", 2), ("run%3F3", 3)]:
            write_deltalake("s3://lake/risk/" + name, make_rows(0, end), **options)""")
    assert "2 rows" in bank.add_snapshot("run#2")
    assert "3 rows" in bank.add_snapshot("run?3")
    assert "would decode the %" in bank.add_snapshot("run%232", expected_exit_code=1)


def test_delta_table_with_an_empty_commit_or_a_binary_partition_is_refused(bank, lake):
    lake.declare_source("delta", root=bank.directory)
    lake.run_script("""
        for index in range(3):
            write_deltalake("commits", make_rows(index, index + 1), mode="append")
        rows = make_rows(0, 1).drop_columns("customer").append_column("customer", [[b"AB"]])
        write_deltalake("binary", rows, partition_by="customer")""")
    (bank.directory / "commits" / "_delta_log" / f"{1:020}.json").write_text("")
    assert "01.json is empty" in bank.add_snapshot("commits", expected_exit_code=1)
    assert "1 rows" in bank.add_snapshot("commits", "--source-version=0")
    assert "binary partition column customer" in bank.add_snapshot("binary", expected_exit_code=1)


def test_delta_partition_value_that_cannot_be_parsed_is_a_user_error(bank, lake):
    lake.declare_source("delta", root=bank.directory)
    lake.run_script("""
        import decimal
        rows = make_rows(0, 1).append_column("rate", [[decimal.Decimal("0.05")]])
        write_deltalake("rates", rows, partition_by="rate")""")
    commit = bank.directory / "rates" / "_delta_log" / f"{0:020}.json"
    commit.write_text(commit.read_text().replace('"0.05"', '"0.-5"'))  # as delta-rs writes -0.05
    assert "its log has an invalid value" in bank.add_snapshot("rates", expected_exit_code=1)


@pytest.mark.parametrize("kind", ["delta", "iceberg"])
def test_data_file_that_is_not_parquet_is_a_user_error(bank, lake, kind):
    name = f"overwritten_{kind}"
    if kind == "delta":
        lake.declare_source("delta", root=bank.directory)
        lake.run_script(f'write_deltalake("{name}", make_rows(0, 3))')
    else:
        lake.declare_local_catalog()
        lake.run_script(f'create_local_table("{name}", make_rows(0, 3).schema).append(make_rows(0, 3))')
    path = next((bank.directory / name).rglob("*.parquet"))
    path.write_bytes(bytes(path.stat().st_size))
    error = bank.add_snapshot(name if kind == "delta" else f"local.{name}", expected_exit_code=1)
    assert f"{path.name} cannot be read" in error


def test_delta_table_with_an_incomplete_log_is_refused(bank, lake):
    lake.declare_source("delta", root=bank.directory)
    lake.run_script("""
        for index in range(5):
            rows = make_rows(index, index + 1).drop_columns("customer").append_column("customer", [["A B%"]])
            write_deltalake("gaps", rows, mode="append", partition_by="customer")
            if index == 1:
                DeltaTable("gaps").alter.add_constraint({"positive": "sale_id >= 0"})
        DeltaTable("gaps").compact_logs(3, 4)""")
    log = bank.directory / "gaps" / "_delta_log"
    first_commit, last_commit = log / f"{0:020}.json", log / f"{5:020}.json"
    for path, content, cause in [
        (first_commit, None, "lacks commit 0"),
        (next(log.glob("*.compacted.json")), "", "delete the compacted files"),
        (last_commit, last_commit.read_text().splitlines()[0], "records num_added_files = 1"),
    ]:
        original_content = path.read_text()
        path.unlink() if content is None else path.write_text(content)
        assert cause in bank.add_snapshot("gaps", expected_exit_code=1)
        path.write_text(original_content)
    assert ": 5 rows" in bank.add_snapshot("gaps")
    lake.run_script("DeltaTable('gaps').create_checkpoint()")
    first_commit.unlink()
    assert ": 5 rows" in bank.add_snapshot("gaps")
    (log / "_last_checkpoint").unlink()
    checkpoint = log / f"{5:020}.checkpoint.parquet"
    for suffix in [f"{1:010}.{2:010}.parquet", "parquet.tmp"]:
        checkpoint = checkpoint.rename(log / f"{5:020}.checkpoint.{suffix}")
        assert "lacks commit 0" in bank.add_snapshot("gaps", expected_exit_code=1)
    checkpoint.rename(log / f"{5:020}.checkpoint.{1:010}.{1:010}.parquet")
    assert ": 5 rows" in bank.add_snapshot("gaps")


# `rewrite` replaces a data file of three rows, and returns its size.
REWRITE_PRELUDE = """
import pathlib, pyarrow.parquet
def rewrite(path, sold_at=None, unit="us", marks={}, row_count=3, flips_bit=False, **options):
    rows = pyarrow.parquet.read_table(path).slice(0, row_count)
    if sold_at is not None:
        index = rows.schema.get_field_index("sold_at")
        field = rows.schema.field(index).with_type(pyarrow.timestamp(unit))
        rows = rows.set_column(index, field, pyarrow.array([sold_at] * row_count, field.type))
    options.update(write_page_checksum=True, compression="none", use_dictionary=False, write_statistics=False)
    pyarrow.parquet.write_table(rows.replace_schema_metadata(marks), path, **options)
    content = bytearray(pathlib.Path(path).read_bytes())
    content[content.rindex((1002).to_bytes(8, "little"))] ^= flips_bit
    pathlib.Path(path).write_bytes(content)
    return len(content)
"""
INT96 = "use_deprecated_int96_timestamps=True"
YEAR_ONE = "datetime.datetime(1, 1, 2)"


@pytest.mark.parametrize("kind", ["delta", "iceberg"])
@pytest.mark.parametrize(
    "arguments, expected_exit_code, expected_text",
    [
        (f"{YEAR_ONE}, {INT96}", 0, "3 rows"),
        ("1000, 'ns'", 0, "3 rows"),
        ("flips_bit=True", 3, "checksum"),
        ("row_count=2", 1, "has 2 rows, but the table's metadata records 3"),
        ("1001, 'ns'", 1, "has nanoseconds"),
        (f"1001, 'ns', {INT96}", 1, "has nanoseconds"),
        (f"{YEAR_ONE}, marks={{'org.apache.spark.legacyDateTime': ''}}", 1, "legacy calendar"),
        (f"{YEAR_ONE}, marks={{'writer.date.proleptic': 'false'}}", 1, "legacy calendar"),
        (f"{YEAR_ONE}, marks={{'org.apache.spark.legacyINT96': ''}}, {INT96}", 1, "legacy calendar"),
    ],
)
def test_data_files_are_checked_like_plain_files(
    bank, lake, kind, arguments, expected_exit_code, expected_text
):
    name = f"checked_{uuid.uuid4().hex}"
    if kind == "delta":
        lake.declare_source("delta", root=bank.directory)
        script = f"""
write_deltalake("{name}", make_rows(1001, 1004))
[path] = pathlib.Path("{name}").glob("*.parquet")
[log_path] = pathlib.Path("{name}").glob("_delta_log/*.json")
old_size = path.stat().st_size
new_size = rewrite(path, {arguments})
log_path.write_text(log_path.read_text().replace(f'"size":{{old_size}}', f'"size":{{new_size}}'))"""
    else:
        lake.declare_local_catalog()
        script = f"""
create_local_table("{name}", make_rows(0, 3).schema).append(make_rows(1001, 1004))
rewrite(*pathlib.Path("{name}").glob("data/*.parquet"), {arguments})"""
    lake.run_script(REWRITE_PRELUDE + script)
    location = name if kind == "delta" else f"local.{name}"
    assert expected_text in bank.add_snapshot(location, expected_exit_code=expected_exit_code)


def test_iceberg_deletes_apply_if_their_entry_inherits_its_snapshot_id(bank, lake):
    lake.declare_local_catalog()
    lake.run_script("""
        table = create_local_table("inherited", make_rows(0, 3).schema)
        table.append(make_rows(0, 6))
        path = next(iter(table.scan().plan_files())).file.file_path
        manifest.ManifestWriterV2.prepare_entry = lambda writer, entry: entry.__setitem__(1, None) or entry
        add_file(table, pyarrow.table({"file_path": [path] * 2, "pos": [1, 5]}), "POSITION_DELETES")""")
    bank.add_snapshot("local.inherited")
    assert bank.query_row(SELECT_LIST) == "4,9.00,3"


def test_iceberg_branch_has_the_current_schema_and_a_snapshot_its_own(bank, lake):
    lake.declare_local_catalog()
    lake.run_script("""
        rows = make_rows(0, 3).append_column("amount_eur", [[10, 20, 30]])
        table = create_local_table("renamed", rows.schema)
        table.append(rows)
        first_id = table.current_snapshot().snapshot_id
        table.append(rows.slice(0, 0))
        table.delete("sale_id = 1")
        table.update_schema().rename_column("amount", "amount_jpy").commit()
        table.update_schema().rename_column("amount_eur", "amount").commit()
        with open(table.metadata_location.removeprefix("file://"), "r+") as file:
            text = file.read().replace(f":{first_id}", ":0")
            file.seek(0), file.truncate(), file.write(text)""")
    for version, expected_row in [("main", "2,40.00,1"), ("0", "3,3.00,2")]:
        bank.add_snapshot("local.renamed", f"--source-version={version}")
        assert bank.query_row(SELECT_LIST) == expected_row


@pytest.mark.parametrize("extra_byte_count", [0, 1])
@pytest.mark.parametrize("file", ["manifests(table.io)[0].manifest_path", "manifest_list"])
def test_iceberg_manifest_that_is_cut_after_a_block_is_refused(bank, lake, file, extra_byte_count):
    name = f"truncated_{uuid.uuid4().hex}"
    lake.declare_local_catalog()
    lake.run_script(f"""
        table = create_local_table("{name}", make_rows(0, 3).schema)
        table.append(make_rows(0, 3))
        table.append(make_rows(3, 6))
        with open(table.current_snapshot().{file}.removeprefix("file://"), "r+b") as file:
            content = file.read()
            file.truncate(content.rindex(content[-16:], 0, -16) + 16 + {extra_byte_count})""")
    assert "; restore it" in bank.add_snapshot(f"local.{name}", expected_exit_code=1)


@pytest.mark.parametrize(
    "change",
    [
        'metadata["snapshots"].pop()',
        'metadata.pop("current-snapshot-id")',
        'metadata["current-snapshot-id"] = metadata["snapshots"][0]["snapshot-id"]',
    ],
)
def test_iceberg_metadata_without_its_current_snapshot_is_refused(bank, lake, change):
    name = f"inconsistent_{uuid.uuid4().hex}"
    lake.declare_local_catalog()
    lake.run_script(f'create_local_table("{name}", make_rows(0, 3).schema)')
    assert ": 0 rows" in bank.add_snapshot(f"local.{name}")
    lake.run_script(f"""
        import json
        table = catalog.load_table("local.{name}")
        table.append(make_rows(0, 3))
        table.append(make_rows(3, 6))
        with open(table.metadata_location.removeprefix("file://"), "r+") as file:
            metadata = json.load(file)
            {change}
            file.seek(0), json.dump(metadata, file), file.truncate()""")
    assert "is inconsistent" in bank.add_snapshot(f"local.{name}", expected_exit_code=1)


def test_iceberg_manifest_list_without_totals_that_is_cut_after_a_block_is_refused(bank, lake):
    lake.declare_local_catalog()
    lake.run_script("""
        import json
        table = create_local_table("without_totals", make_rows(0, 3).schema)
        table.append(make_rows(0, 3))
        table.append(make_rows(3, 6))
        with open(table.metadata_location.removeprefix("file://"), "r+") as file:
            metadata = json.load(file)
            metadata["snapshots"][-1]["summary"] = {"operation": "append"}
            file.seek(0)
            json.dump(metadata, file)
            file.truncate()
        with open(table.current_snapshot().manifest_list.removeprefix("file://"), "r+b") as file:
            content = file.read()
            file.truncate(content.rindex(content[-16:], 0, -16) + 16)""")
    assert "; restore it" in bank.add_snapshot("local.without_totals", expected_exit_code=1)


@pytest.mark.parametrize("key", ["total-data-files", "total-delete-files"])
def test_iceberg_snapshot_without_a_total_is_read_only_if_that_is_declared(bank, lake, key):
    name = key.replace("-", "_")
    lake.declare_local_catalog()
    lake.run_script(f"""
        import json
        table = create_local_table("{name}", make_rows(0, 3).schema)
        table.append(make_rows(0, 3))
        with open(table.metadata_location.removeprefix("file://"), "r+") as file:
            metadata = json.load(file)
            del metadata["snapshots"][-1]["summary"]["{key}"]
            file.seek(0), file.truncate(), json.dump(metadata, file)""")
    message = bank.add_snapshot(f"local.{name}", expected_exit_code=1)
    assert f"has no {key}" in message and "require_totals = false" in message
    lake.declare_local_catalog(require_totals=False)
    assert ": 3 rows" in bank.add_snapshot(f"local.{name}")


def test_iceberg_partition_value_keeps_all_digits_of_a_double(bank, lake):
    lake.declare_local_catalog()
    lake.run_script("""
        rows = make_rows(0, 1).drop_columns("amount")
        table = create_local_table("rates", rows.schema.append(pyarrow.field("amount", pyarrow.float64())))
        table.update_spec().add_identity("amount").commit()
        with table.transaction() as transaction:
            mapping = table.schema().name_mapping.model_dump_json()
            transaction.set_properties({"schema.name-mapping.default": mapping})
        add_file(table, rows, "DATA", 0.1)""")
    bank.add_snapshot("local.rates")
    assert bank.query_row("sum(amount)") == "0.10"
