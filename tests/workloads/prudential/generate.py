#!/usr/bin/env python3
"""Generate the Parquet files of the prudential workload.

An entity's index modulo 100 (its slot) determines its banks. Accounts, cash flows, positions and
trades are Zipf-distributed over each bank's clients. Bank 5 has a deposit run from November 2026.
"""

import calendar
import random
import sys
from datetime import date
from pathlib import Path

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

from generation import DatasetWriter, create_argument_parser, parse_arguments  # noqa: E402

MINIMUM_ROW_COUNT = 240_000
MAXIMUM_ROW_COUNT = 4_000_000_000  # The declared ranges hold up to this value.
ROWS_PER_ENTITY = 240
SECURITY_COUNT = 2000
MONTH_COUNT = 12
QUARTER_COUNT = 8
LEGAL_BLOCK_STRIDE = 5  # Every fifth block of SLOT_COUNT entities consists of legal entities.

BANK_SHARES = {1: 0.70, 2: 0.09, 3: 0.08, 4: 0.06, 5: 0.04, 6: 0.03}
# The banks of each slot: 150 (bank, client) pairs per 100 entities.
SLOT_BANKS: list[tuple[int, ...]] = [
    *[(1,)] * 54, *[(2,)] * 3, *[(3,)] * 3, *[(4,)] * 2, (5,), (6,),
    *[(1, 2)] * 8, *[(1, 3)] * 6, *[(1, 4)] * 5, *[(1, 5)] * 4, *[(1, 6)] * 3, (3, 5),
    (1, 2, 3), (1, 2, 5), (1, 3, 6), (1, 4, 5), (2, 4, 6), (1, 3, 4), (1, 2, 3, 4), (1, 2, 5, 6)]
random.Random(2).shuffle(SLOT_BANKS)
SLOT_BANKS.insert(0, (1, 2, 3, 4, 5, 6))
SLOT_COUNT = len(SLOT_BANKS)

COUNTRIES = [
    ("ZZ", "Home country", "domestic"), ("DE", "Germany", "union"), ("FR", "France", "union"),
    ("GB", "United Kingdom", "third_country"), ("LU", "Luxembourg", "union"),
    ("US", "United States", "third_country"), ("KY", "Cayman Islands", "offshore"),
    ("CH", "Switzerland", "third_country"), ("IT", "Italy", "union"), ("JE", "Jersey", "offshore"),
    ("SG", "Singapore", "third_country"), ("BM", "Bermuda", "offshore")]
DEPOSIT_TYPES = [
    ("current", True, 0.10), ("savings", True, 0.05), ("term", True, 0.02), ("notice", True, 0.03),
    ("brokered", True, 0.40), ("certificate", False, 0.25)]
EURO_RATES = {"EUR": 1.0, "USD": 0.92, "GBP": 1.17, "CHF": 1.05, "SEK": 0.09}
RISK_FACTORS = ["rates", "fx", "equity", "credit", "commodity"]
SCENARIOS = {
    "rate_increase": [-0.08, 0.02, -0.10, -0.05, 0.0],
    "recession": [0.03, -0.05, -0.35, -0.12, -0.25],
    "energy_crisis": [-0.04, 0.08, -0.18, -0.07, 0.60],
    "sovereign_crisis": [-0.15, 0.15, -0.28, -0.16, -0.05]}
LEGAL_SECTORS = ["small_business", "corporate", "fund", "insurer", "government", "bank"]
GIVEN_NAMES = ["Anton", "Bianca", "Cyril", "Dora", "Emil", "Freya", "Goran", "Hanna", "Ivo",
               "Julia", "Kasper", "Lena", "Milan", "Nora", "Otto", "Paula"]
SURNAMES = ["Adler", "Blom", "Castro", "Dahl", "Esposito", "Falk", "Girard", "Holm", "Iversen",
            "Jovanovic", "Kranz", "Lopes", "Marin", "Nyberg", "Ortega", "Popescu", "Roux", "Sommer"]

MACROS = f"""
CREATE MACRO format_entity_code(entity_index) AS
    'EN' || (1000000000 + (entity_index * 2654435761 + 97) % 4294967296);
CREATE MACRO format_isin(security_index) AS 'ZZ' || (1000000000 + security_index * 104729);
CREATE MACRO is_legal_entity(entity_index) AS
    entity_index % {SLOT_COUNT * LEGAL_BLOCK_STRIDE} < {SLOT_COUNT};
CREATE MACRO find_legal_entity(legal_rank) AS
    legal_rank // {SLOT_COUNT} * {SLOT_COUNT * LEGAL_BLOCK_STRIDE} + legal_rank % {SLOT_COUNT};
CREATE MACRO sample_size(entity_index) AS if(is_legal_entity(entity_index), 4, 1)
    * pow(1 - sample_uniform('size', entity_index), -0.55e0);
CREATE TABLE months AS
    SELECT range AS month_index, last_day(make_date(2026, 1 + range, 1)) AS as_of
    FROM range({MONTH_COUNT});
CREATE TABLE quarters AS
    SELECT range AS quarter_index,
        last_day(make_date(2025 + range // 4, 3 + range % 4 * 3, 1)) AS as_of
    FROM range({QUARTER_COUNT});
"""


def list_slots(bank: int) -> list[int]:
    return [slot for slot, banks in enumerate(SLOT_BANKS) if bank in banks]


def list_fx_rates(seed: int) -> list[tuple[str, date, float]]:
    generator = random.Random(seed)
    return [
        (currency, date(2026, month, calendar.monthrange(2026, month)[1]),
         rate if currency == "EUR" else round(rate * generator.uniform(0.96, 1.04), 4))
        for currency, rate in EURO_RATES.items() for month in range(1, MONTH_COUNT + 1)]


def build_client_source(bank: int, rank_expression: str, row_stride: int = 1,
                        block_stride: int = 1) -> str:
    """Return a relation with one row and one client for every row_stride source indexes."""
    slots = list_slots(bank)
    return f"""(
        SELECT *, {bank} AS bank_id, format_entity_code(entity_index) AS entity_code,
            sample_size(entity_index) AS entity_size
        FROM (
            SELECT *, client_rank // {len(slots)} * {SLOT_COUNT * block_stride}
                + {slots}[1 + client_rank % {len(slots)}] AS entity_index
            FROM (
                SELECT row_index // {row_stride} AS item_index, item_index * 8 + {bank} AS item_key,
                    {rank_expression} AS client_rank
                FROM source_rows WHERE row_index % {row_stride} = 0)))"""


def build_trading_client_source(bank: int, block_count: int) -> str:
    """Only legal entities trade derivatives."""
    client_count = block_count // LEGAL_BLOCK_STRIDE * len(list_slots(bank))
    return build_client_source(
        bank, f"sample_zipf('trader', item_key, {client_count}, 1.05)",
        block_stride=LEGAL_BLOCK_STRIDE)


def build_entity_query(legal_entity_count: int) -> str:
    """Every 20th legal entity can be a parent and has no parent itself."""
    return f"""
        SELECT format_entity_code(row_index) AS entity_code,
            if(is_legal_entity(row_index),
               sample_element('surname', row_index, {SURNAMES}) || ' Partners ' || row_index,
               sample_element('given_name', row_index, {GIVEN_NAMES}) || ' '
                   || sample_element('surname', row_index, {SURNAMES})) AS legal_name,
            if(is_legal_entity(row_index),
               sample_skewed_element('sector', row_index, {LEGAL_SECTORS}), 'household') AS sector,
            if(sample_uniform('is_resident', row_index) < if(is_legal_entity(row_index), 0.6, 0.9),
               'ZZ', sample_skewed_element('country', row_index, {[row[0] for row in COUNTRIES]}))
                AS country_code,
            CASE WHEN is_legal_entity(row_index) AND row_index % 20 > 0
                      AND sample_uniform('has_parent', row_index) < 0.4
                 THEN format_entity_code(find_legal_entity(
                     20 * sample_zipf('parent', row_index, {legal_entity_count // 20}, 0.7)))
            END AS parent_code,
            CASE WHEN is_legal_entity(row_index) THEN sample_element('rating', row_index,
                ['AAA', 'AA', 'A', 'A', 'BBB', 'BBB', 'BBB', 'BB', 'BB', 'B', 'CCC', NULL, NULL])
            END AS rating,
            CASE WHEN is_legal_entity(row_index) AND sample_uniform('has_filed', row_index) < 0.9
                 THEN least(1e12,
                     sample_size(row_index) * sample_lognormal('assets', row_index, 900000, 1))
            END AS total_assets,
            sample_uniform('is_watchlisted', row_index)
                < if(is_legal_entity(row_index), 0.03, 0.002) AS is_watchlisted
        FROM source_rows"""


def build_security_query(legal_entity_count: int) -> str:
    return f"""
        SELECT format_isin(row_index) AS isin,
            format_entity_code(find_legal_entity(
                sample_zipf('issuer', row_index, {min(legal_entity_count, 5000)}, 0.8)))
                AS issuer_code,
            1 + sample_integer('instrument', row_index, 4) AS type_index,
            ['covered_bond', 'senior_bond', 'subordinated_bond', 'share'][type_index]
                AS instrument_type,
            ['rates', 'credit', 'credit', 'equity'][type_index] AS risk_factor,
            CASE WHEN type_index < 4 THEN 0.2 + 14 * pow(sample_uniform('duration', row_index), 2)
            END AS modified_duration,
            [0.07, 0.15, 1.0, 0.5][type_index] AS liquidity_haircut
        FROM source_rows"""


def build_capital_query(bank: int, bank_row_count: int) -> str:
    return f"""
        SELECT {bank} AS bank_id, as_of, quarter_index * 8 + {bank} AS return_key,
            {bank_row_count} * (75 + 20 * sample_uniform('cet1', return_key)) AS cet1_capital,
            {bank_row_count} * (520 + 40 * sample_uniform('risk', return_key))
                AS risk_exposure_amount,
            {bank_row_count} * (160 + 70 * sample_uniform('liquid', return_key)) AS liquid_assets
        FROM quarters"""


def build_client_query(bank: int) -> str:
    return f"""
        SELECT bank_id, entity_code AS client_code,
            DATE '2024-12-31' - sample_days('onboarded', item_key, 9000) AS onboarded_on,
            if(sample_uniform('class', item_key) < if(is_legal_entity(entity_index), 0.7, 0.04),
               'professional', 'retail') AS investor_class,
            CASE WHEN sample_uniform('is_reviewed', item_key) < 0.96 THEN greatest(
                onboarded_on, DATE '2026-12-31' - sample_days('reviewed', item_key, 1400))
            END AS reviewed_on
        FROM {build_client_source(bank, "item_index")}"""


def build_deposit_query(bank: int, client_count: int) -> str:
    """Every client has one account; the remaining accounts are Zipf-distributed."""
    rank_expression = (f"if(item_index < {client_count}, item_index, "
                       f"sample_zipf('depositor', item_key, {client_count}, 0.7))")
    return f"""
        WITH accounts AS (
            SELECT bank_id, item_key, 500000000 + item_index AS account_number,
                entity_code AS client_code,
                sample_skewed_element('type', item_key, {[row[0] for row in DEPOSIT_TYPES]})
                    AS deposit_type,
                if(sample_uniform('is_euro', item_key) < 0.8, 'EUR',
                   sample_skewed_element('currency', item_key, {list(EURO_RATES)})) AS currency,
                entity_size * sample_lognormal('balance', item_key, 3500, 1.3) AS typical_balance,
                0.003 + 0.03 * sample_normal('trend', item_key) AS trend,
                sample_uniform('is_unstable', entity_index) < 0.35 AS is_unstable,
                sample_integer('spread', item_key, 90) + {60 if bank == 5 else 5 * bank} AS spread,
                sample_integer('opened', item_key, 120) - 108 AS first_month,
                greatest(first_month, 0) + sample_integer('closed', item_key, 120) AS last_month
            FROM {build_client_source(bank, rank_expression, MONTH_COUNT)})
        SELECT *,
            least(5e9, typical_balance * exp(trend * month_index)
                * (0.8 + 0.4 * sample_uniform('noise', item_key * {MONTH_COUNT} + month_index))
                * if(is_unstable AND month_index >= 10, {0.2 if bank == 5 else 1.05}, 1))
                AS balance,
            if(deposit_type = 'current', spread // 5, 120 + spread + month_index * {3 + bank})
                AS rate_bp
        FROM accounts CROSS JOIN months
        WHERE least(month_index - first_month, last_month - month_index) >= 0"""


def build_cash_flow_query(bank: int, client_count: int, flow_count: int) -> str:
    rank_expression = f"sample_zipf('payer', item_key, {client_count}, 0.8)"
    return f"""
        SELECT bank_id, 1 + item_index AS flow_id, entity_code AS client_code,
            item_index * 92 // {flow_count} AS day_index,
            TIMESTAMP '2026-10-01 07:00:00'
                + to_seconds(day_index * 86400 + sample_integer('second', item_key, 39600))
                AS settled_at,
            least(1e9, 1 + entity_size * sample_lognormal('flow', item_key, 150, 1.5))
                * if(sample_uniform('direction', item_key)
                     < if(day_index BETWEEN 40 AND 60, {0.7 if bank == 5 else 0.49}, 0.5), -1, 1)
                AS amount,
            nullif([1, 1, 1, 1, 2, 3, 4, 5, 6, NULL][1 + sample_integer('peer', item_key, 10)],
                   {bank}) AS peer_bank_id
        FROM {build_client_source(bank, rank_expression)}"""


def build_holding_query(bank: int, client_count: int) -> str:
    rank_expression = f"sample_zipf('holder', item_key, {client_count}, 0.85)"
    return f"""
        WITH positions AS (
            SELECT bank_id, 1 + item_index AS position_id,
                if(item_index % 16 > 0, entity_code, NULL) AS client_code,
                if(item_index % 16 > 0, 'custody', sample_element('portfolio', item_key,
                    ['trading', 'fair_value', 'amortised_cost', 'amortised_cost'])) AS portfolio,
                sample_zipf('security', item_key, {SECURITY_COUNT}, 0.8) AS security_index,
                least(2e9, if(item_index % 16 > 0, entity_size, 20)
                    * sample_lognormal('cost', item_key, 3000, 1.2)) AS acquisition_cost,
                sample_uniform('is_pledged', item_key) < if(item_index % 16 > 0, 0.05, 0.3)
                    AS is_pledged,
                sample_integer('bought', item_key, 32) - 24 AS first_quarter,
                greatest(first_quarter, 0) + sample_integer('sold', item_key, 32) AS last_quarter
            FROM {build_client_source(bank, rank_expression, QUARTER_COUNT)}),
        priced_positions AS (
            SELECT *, format_isin(security_index) AS isin,
                0.05 * sample_uniform('return', security_index) - 0.03 AS quarterly_return
            FROM positions)
        SELECT *, acquisition_cost
            * exp(quarterly_return * (1 + quarter_index - greatest(first_quarter, -4)))
            AS market_value
        FROM priced_positions CROSS JOIN quarters
        WHERE least(quarter_index - first_quarter, last_quarter - quarter_index) >= 0"""


def build_derivative_query(bank: int, block_count: int) -> str:
    return f"""
        SELECT *, 1 + item_index AS trade_id, entity_code AS client_code,
            sample_skewed_element('risk_factor', item_key, {RISK_FACTORS}) AS risk_factor,
            if(sample_uniform('side', item_key) < 0.4 + 0.2 * sample_uniform('bias', entity_index),
               'long', 'short') AS side,
            DATE '2026-12-31' - sample_days('traded', item_key, 1800) AS traded_on,
            DATE '2027-01-01' + CAST(sample_zipf('maturity', item_key, 10000, 0.8) AS INTEGER)
                AS matures_on,
            notional * (0.12 * sample_uniform('value', item_key)
                + 0.02 * sample_uniform('value_bias', entity_index) - 0.07) AS fair_value,
            sample_uniform('is_cleared', item_key) < sample_uniform('clearing', entity_index)
                AS is_cleared
        FROM (
            SELECT *, 1000 * ceil(
                least(5e6, entity_size * sample_lognormal('notional', item_key, 2, 1.2)))
                AS notional
            FROM {build_trading_client_source(bank, block_count)})"""


def build_margin_call_query(bank: int, block_count: int, call_count: int) -> str:
    return f"""
        SELECT *, called_amount * CASE outcome WHEN 'met' THEN 1 WHEN 'disputed' THEN 0.6 ELSE 0 END
            AS received_amount
        FROM (
            SELECT bank_id, 1 + item_index AS call_id, entity_code AS client_code,
                CAST(item_index * 92 // {call_count} AS INTEGER) AS day_index,
                DATE '2026-10-01' + day_index AS called_on,
                least(1e9, 1 + entity_size * sample_lognormal('call', item_key, 15, 1.2)
                    * if(day_index BETWEEN 40 AND 46, 3, 1)) AS called_amount,
                CASE WHEN sample_uniform('outcome', item_key)
                          < if(sample_uniform('is_illiquid', entity_index) < 0.06, 0.3, 0.002)
                     THEN 'failed'
                     WHEN sample_uniform('outcome', item_key) > 0.97 THEN 'disputed'
                     ELSE 'met' END AS outcome
            FROM {build_trading_client_source(bank, block_count)})"""


def add_bank_tables(writer: DatasetWriter, bank: int, row_count: int, block_count: int) -> None:
    bank_row_count = round(row_count * BANK_SHARES[bank])
    client_count = block_count * len(list_slots(bank))
    account_count = round(bank_row_count * 0.028)
    position_count = round(bank_row_count * 0.028)
    flow_count = round(bank_row_count * 0.37)
    trade_count = round(bank_row_count * 0.09)
    call_count = round(bank_row_count * 0.05)
    for table, query, index_count in [
        ("capital_returns", build_capital_query(bank, bank_row_count), 0),
        ("clients", build_client_query(bank), client_count),
        ("deposits", build_deposit_query(bank, client_count), account_count * MONTH_COUNT),
        ("cash_flows", build_cash_flow_query(bank, client_count, flow_count), flow_count),
        ("holdings", build_holding_query(bank, client_count), position_count * QUARTER_COUNT),
        ("derivatives", build_derivative_query(bank, block_count), trade_count),
        ("margin_calls", build_margin_call_query(bank, block_count, call_count), call_count),
    ]:
        writer.add_query(f"bank{bank}", table, query, index_count)


def generate_dataset() -> None:
    parser = create_argument_parser(__doc__)
    arguments = parse_arguments(parser, MINIMUM_ROW_COUNT)
    if arguments.rows > MAXIMUM_ROW_COUNT:
        parser.error(f"--rows must be at most {MAXIMUM_ROW_COUNT}, got {arguments.rows}")
    block_count = round(arguments.rows / ROWS_PER_ENTITY / SLOT_COUNT)
    legal_entity_count = block_count // LEGAL_BLOCK_STRIDE * SLOT_COUNT
    writer = DatasetWriter(arguments, WORKLOAD_DIRECTORY)
    writer.connection.execute(MACROS)
    writer.add_rows("public", "countries", COUNTRIES)
    writer.add_rows("public", "deposit_types", DEPOSIT_TYPES)
    writer.add_rows("public", "fx_rates", list_fx_rates(arguments.seed))
    writer.add_rows("public", "scenario_shocks", [
        (scenario, risk_factor, price_change)
        for scenario, price_changes in SCENARIOS.items()
        for risk_factor, price_change in zip(RISK_FACTORS, price_changes, strict=True)])
    writer.add_query(
        "public", "securities", build_security_query(legal_entity_count), SECURITY_COUNT)
    writer.add_query(
        "office", "entities", build_entity_query(legal_entity_count), block_count * SLOT_COUNT)
    for bank in BANK_SHARES:
        add_bank_tables(writer, bank, arguments.rows, block_count)
    writer.write_files()


if __name__ == "__main__":
    generate_dataset()
