"""`tercet snapshot add --source` from objects, Delta tables and Iceberg tables in MinIO."""

import subprocess
import textwrap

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

    def declare_local_catalog(self):
        self.environment = "iceberg"
        catalog_uri = self.bank.write_credential("catalog_uri", f"sqlite:///{self.bank.directory}/catalog.db")
        self.bank.declare_source("iceberg", kind="iceberg", catalog_name="bank", catalog_uri=catalog_uri)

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
    lake.put_objects(dict.fromkeys(keys, "1,A,10\n"))
    for location, expected_error in [
        ("new", ": lake/risk/new has the subdirectory _temporary"),
        ("old/region=EU", "of a Delta Lake table"),
        ("missing", "has no objects"),
        ("../sales", "below the source's root"),
    ]:
        assert expected_error in bank.add_snapshot(location, expected_exit_code=1)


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
