#!/usr/bin/env python3
"""Generate the Parquet files of the payments workload.

Parties are numbered in blocks of 100. A party's position in its block (its slot) determines its
banks, so any file can sample a bank's customers without reading another file. Transfers repeat a
fixed cycle of routes, so both banks derive the same transfer from its index.
"""

import random
import sys
from pathlib import Path
from typing import NamedTuple

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

from generation import DatasetWriter, create_argument_parser, format_literal, parse_arguments  # noqa: E402

MINIMUM_ROW_COUNT = 24_000
MAXIMUM_ROW_COUNT = 4_000_000_000  # Party identifiers would repeat above this.

BANK_SHARES = {1: 0.70, 2: 0.10, 3: 0.08, 4: 0.06, 5: 0.04, 6: 0.02}
NON_MEMBER = 0
MEMBER_BICS = ["ALDRZZ21", "BRCHZZ22", "CEDRZZ23", "DGWDZZ24", "ELMBZZ25", "FIRSZZ26"]
FOREIGN_BICS = ["GLOBXA2L", "HANSXB33", "ISLAXC44", "JADEXD55"]

# The banks of each slot: 150 relationships per 100 parties.
SLOT_BANKS = (
    [(1,)] * 50 + [(2,)] * 3 + [(3,)] * 2 + [(4,)] * 2 + [(5,), (6,)]
    + [(1, 2)] * 11 + [(1, 3)] * 8 + [(1, 4)] * 6 + [(1, 5)] * 4 + [(1, 6)] * 2 + [(2, 3), (4, 5)]
    + [(1, 2, 3), (1, 2, 4), (1, 2, 6), (1, 3, 5), (1, 4, 6), (2, 5, 6), (1, 3, 4), (1, 2, 3, 5)])
random.Random(0).shuffle(SLOT_BANKS)
SLOT_COUNT = len(SLOT_BANKS)
MULE_SLOT = SLOT_BANKS.index((1, 3, 4))
STRUCTURING_SLOT = SLOT_BANKS.index((1, 2, 3, 5))

# Transfers of each kind in one cycle of routes.
ROUTE_COUNTS = {
    "ordinary": 3950, "own_account": 250, "foreign_out": 200, "foreign_in": 170, "cash_in": 170,
    "cash_out": 150, "structuring": 40, "mule_in": 50, "mule_out": 20}
CYCLE_LENGTH = sum(ROUTE_COUNTS.values())

REGIONS = ["Capital", "Harbour", "Midlands", "North", "South", "East", "West", "Lakes",
           "Highlands", "Islands"]
SECTORS = [
    ("G4711", "Supermarkets", "Retail", 0.0020, True),
    ("I5610", "Restaurants", "Hospitality", 0.0030, True),
    ("G4791", "Internet retail", "Retail", 0.0060, True),
    ("F4120", "Building contractors", "Industry", 0.0030, True),
    ("G4730", "Fuel stations", "Retail", 0.0015, True),
    ("K6619", "Financial services", "Finance", 0.0080, False),
    ("I5510", "Hotels", "Hospitality", 0.0050, True),
    ("H4932", "Taxis", "Transport", 0.0030, True),
    ("J6201", "Software", "Services", 0.0060, True),
    ("R9200", "Gambling", "Services", 0.0110, True),
    ("C1071", "Bakeries", "Industry", 0.0020, True),
    ("H5110", "Airlines", "Transport", 0.0070, True),
    ("L6820", "Property letting", "Services", 0.0040, True),
    ("Q8621", "Medical practices", "Public services", 0.0020, True),
    ("K6512", "Insurance", "Finance", 0.0040, False),
    ("O8411", "Public administration", "Public services", 0.0010, False),
]
PRODUCTS = [
    ("CUR", "Personal current account", 0, 0.05),
    ("BUS", "Business current account", 0, 0.25),
    ("SAV", "Instant-access savings", 0, 0.10),
    ("MMD", "Money-market deposit", 7, 0.40),
    ("N90", "90-day notice account", 90, 0.03),
    ("TRM", "One-year term deposit", 365, 0.00),
]
GIVEN_NAMES = ["Ada", "Ben", "Clara", "David", "Elif", "Farid", "Greta", "Hugo", "Ines", "Jonas",
               "Katya", "Luca", "Mei", "Noor", "Oskar", "Priya"]
SURNAMES = ["Andersen", "Bauer", "Costa", "Dubois", "Eriksson", "Ferrari", "Garcia", "Horvat",
            "Ivanova", "Jansen", "Kowalski", "Lindqvist", "Murphy", "Novak", "Okafor", "Yilmaz"]

MACROS = """
CREATE MACRO compute_party_id(party_index) AS 10000000 + (party_index * 7368787 + 4711) % 16777213;
CREATE MACRO compute_account_id(bank_number, party_index, account_number) AS
    10000000 + bank_number * 1234567 + party_index * 3 + account_number;
-- Of every 13 parties, the first is a merchant, the second a business, and the rest are persons.
CREATE MACRO is_person(party_index) AS party_index % 13 > 1;
-- A Pareto-distributed factor that correlates a party's income, balances and transfers.
CREATE MACRO sample_party_size(party_index) AS
    if(is_person(party_index), 1, 5)
    * pow(1 - sample_uniform('size', party_index), if(is_person(party_index), -0.4e0, -0.7e0));
CREATE MACRO clamp_value(value, minimum, maximum) AS least(greatest(value, minimum), maximum);
CREATE MACRO format_terminal_id(terminal_index) AS 'T' || (10000000 + terminal_index);
"""


class Scale(NamedTuple):
    row_count: int
    block_count: int
    merchant_count: int
    terminal_count: int
    cycle_count: int


class Route(NamedTuple):
    """The banks of a transfer. A slot of None stands for any customer of the bank."""

    kind: str
    payer_bank: int
    payee_bank: int
    payer_slot: int | None = None
    payee_slot: int | None = None


class Leg(NamedTuple):
    route_index: int
    direction: str
    route: Route


def compute_scale(row_count: int) -> Scale:
    block_count = round(row_count / 240 / SLOT_COUNT)
    return Scale(
        row_count=row_count,
        block_count=block_count,
        merchant_count=block_count * SLOT_COUNT // 13,
        terminal_count=row_count // 1200,
        cycle_count=max(1, round(row_count * 0.2 / CYCLE_LENGTH)))


def count_card_payments(scale: Scale, bank: int) -> int:
    return round(scale.row_count * 0.40 * BANK_SHARES[bank])


def count_customers(scale: Scale, bank: int) -> int:
    return scale.block_count * len(list_slots(bank))


def list_slots(bank: int) -> list[int]:
    return [slot for slot, banks in enumerate(SLOT_BANKS) if bank in banks]


def sample_route(generator: random.Random, kind: str) -> Route:
    payer_bank, payee_bank = generator.choices(list(BANK_SHARES), list(BANK_SHARES.values()), k=2)
    if kind == "own_account":
        slot = generator.choice([slot for slot, banks in enumerate(SLOT_BANKS) if len(banks) > 1])
        return Route(kind, *generator.sample(SLOT_BANKS[slot], 2), slot, slot)
    if kind in ("foreign_out", "cash_out"):
        return Route(kind, payer_bank, NON_MEMBER)
    if kind in ("foreign_in", "cash_in"):
        return Route(kind, NON_MEMBER, payee_bank)
    if kind == "structuring":
        payee_bank = generator.choice(SLOT_BANKS[STRUCTURING_SLOT])
        return Route(kind, NON_MEMBER, payee_bank, payee_slot=STRUCTURING_SLOT)
    if kind == "mule_in":
        payee_bank = generator.choice(SLOT_BANKS[MULE_SLOT])
        return Route(kind, payer_bank, payee_bank, payee_slot=MULE_SLOT)
    if kind == "mule_out":
        payer_bank = generator.choice(SLOT_BANKS[MULE_SLOT])
        return Route(kind, payer_bank, NON_MEMBER, payer_slot=MULE_SLOT)
    return Route(kind, payer_bank, payee_bank)


def sample_routes(seed: int) -> list[Route]:
    generator = random.Random(seed)
    routes = [
        sample_route(generator, kind) for kind, count in ROUTE_COUNTS.items() for _ in range(count)]
    generator.shuffle(routes)
    return routes


def list_legs(routes: list[Route], bank: int) -> list[Leg]:
    """Return the legs that bank reports in one cycle."""
    return [
        Leg(route_index, direction, route)
        for route_index, route in enumerate(routes)
        for direction, reporting_bank in (("OUT", route.payer_bank), ("IN", route.payee_bank))
        if reporting_bank == bank]


def create_macros(writer: DatasetWriter, scale: Scale) -> None:
    slots = [list_slots(bank) for bank in BANK_SHARES]
    slot_counts = [len(bank_slots) for bank_slots in slots]
    offsets = [sum(slot_counts[:index]) for index in range(len(slots))]
    writer.connection.execute(MACROS + f"""
        CREATE MACRO count_slots(bank_number) AS {slot_counts}[bank_number];
        CREATE MACRO count_customers(bank_number) AS count_slots(bank_number) * {scale.block_count};
        CREATE MACRO find_party(bank_number, customer_rank, fixed_slot) AS
            customer_rank // count_slots(bank_number) * {SLOT_COUNT}
            + coalesce(fixed_slot, {sum(slots, [])}[
                1 + {offsets}[bank_number] + customer_rank % count_slots(bank_number)]);""")


def create_leg_table(writer: DatasetWriter, bank: int, legs: list[Leg]) -> None:
    rows = [(index, leg.route_index, leg.direction, *leg.route) for index, leg in enumerate(legs)]
    values = ", ".join("(" + ", ".join(map(format_literal, row)) + ")" for row in rows)
    writer.connection.execute(f"""
        CREATE TABLE legs_{bank} (
            leg_index BIGINT, route_index BIGINT, direction VARCHAR, kind VARCHAR,
            payer_bank BIGINT, payee_bank BIGINT, payer_slot BIGINT, payee_slot BIGINT);
        INSERT INTO legs_{bank} VALUES {values}""")


def build_register_query(scale: Scale) -> str:
    return f"""
        SELECT compute_party_id(row_index) AS party_id,
            CASE row_index % 13 WHEN 0 THEN 'merchant' WHEN 1 THEN 'business' ELSE 'person' END
                AS party_type,
            if(is_person(row_index),
               sample_element('given_name', row_index, {GIVEN_NAMES}) || ' '
                   || chr(CAST(65 + sample_integer('initial', row_index, 26) AS INTEGER)) || '. '
                   || sample_element('surname', household_index, {SURNAMES}),
               sample_element('founder', row_index, {SURNAMES})
                   || if(row_index % 13 = 0, ' Trading ', ' Enterprises ') || firm_index || ' Ltd')
                AS name,
            CASE WHEN is_person(row_index) AND sample_uniform('has_household', row_index) < 0.97
                 THEN 'H' || compute_party_id(household_index) END AS household_id,
            compute_party_id(1 + 13 * CASE
                WHEN is_person(row_index) OR firm_index >= {scale.merchant_count}
                     OR sample_uniform('is_independent', row_index) < 0.45 THEN NULL
                WHEN row_index % 13 = 0 OR firm_index % 2 = 1 THEN firm_index // 2 * 2
                WHEN firm_index % 8 > 0
                THEN 8 * sample_zipf('group', row_index, {max(1, scale.merchant_count // 8)}, 0.7)
                END) AS parent_id,
            CASE WHEN NOT is_person(row_index)
                 THEN {[sector[0] for sector in SECTORS]}[
                     1 + sample_zipf('sector', row_index, {len(SECTORS)}, 0.6)] END AS sector_code,
            {REGIONS}[1 + sample_zipf('region', household_index, {len(REGIONS)}, 0.7)] AS region,
            CASE WHEN is_person(row_index) THEN 1938 + sample_integer('birth', row_index, 70) END
                AS birth_year,
            CASE WHEN sample_uniform('has_income', row_index) < 0.06 THEN NULL
                 WHEN sample_uniform('has_income', row_index) < 0.07 THEN 0
                 ELSE least(5e10, sample_party_size(row_index) * sample_lognormal(
                     'income', row_index, if(is_person(row_index), 22000, 30000), 0.45))
            END AS annual_income,
            CASE WHEN risk_score > 0.95 THEN 'high' WHEN risk_score > 0.78 THEN 'medium'
                 ELSE 'low' END AS risk_rating
        FROM (
            SELECT row_index, row_index // 13 AS firm_index,
                if(sample_uniform('lives_alone', row_index) < 0.25, row_index, row_index // 4 * 4)
                    AS household_index,
                sample_uniform('risk', row_index)
                    + if(row_index % {SLOT_COUNT} IN ({MULE_SLOT}, {STRUCTURING_SLOT}), 0.3, 0)
                    AS risk_score
            FROM source_rows)
        WHERE NOT is_person(row_index) OR sample_uniform('is_registered', row_index) < 0.99"""


def build_terminal_query() -> str:
    return f"""
        SELECT format_terminal_id(row_index) AS terminal_id,
            sample_skewed_element('terminal_type', row_index,
                ['countertop', 'mobile', 'self_checkout', 'unattended']) AS terminal_type,
            {REGIONS}[1 + sample_zipf('terminal_region', row_index, {len(REGIONS)}, 0.7)] AS region,
            DATE '2016-01-01' + sample_days('certified', row_index, 3650) AS certified_on
        FROM source_rows"""


def build_account_query(bank: int) -> str:
    """Each customer has three indexes: a current account and up to two savings accounts."""
    probabilities = [1.0, 0.65, 0.25] if bank == 1 else [1.0, 0.15, 0.03]
    return f"""
        SELECT {bank} AS bank_id, party_index, account_key, account_number,
            compute_account_id({bank}, party_index, account_number) AS account_id,
            compute_party_id(party_index) AS customer_id,
            CASE WHEN account_number > 0
                 THEN sample_skewed_element('product', account_key, ['SAV', 'TRM', 'N90', 'MMD'])
                 WHEN is_person(party_index) THEN 'CUR' ELSE 'BUS' END AS product_code,
            if(account_number = 0, DATE '2025-12-31', DATE '2026-06-30') - CAST(
                pow(sample_uniform('opened', account_key), 1.3)
                * if(party_index % {SLOT_COUNT} = {MULE_SLOT}, 500, 9000) AS INTEGER) AS opened_on,
            CASE WHEN account_number > 0 AND sample_uniform('is_closed', account_key) < 0.08
                 THEN DATE '2026-07-01' + sample_days('closed', account_key, 184) END AS closed_on,
            sample_skewed_element('opening_channel', account_key,
                ['branch', 'app', NULL, 'web', 'broker']) AS opening_channel
        FROM (
            SELECT find_party({bank}, (row_index // 3), NULL) AS party_index,
                row_index % 3 AS account_number, row_index * 8 + {bank} AS account_key
            FROM source_rows)
        WHERE sample_uniform('has_account', account_key) < {probabilities}[1 + account_number]"""


def build_balance_query(bank: int) -> str:
    """Each account index has 24 indexes. Bank 4 suffers a deposit run from September 2026."""
    return f"""
        WITH account_rows AS (
            SELECT row_index // 24 AS row_index FROM source_rows WHERE row_index % 24 = 0)
        SELECT bank_id, account_id, customer_id, month_end,
            clamp_value(
                typical_balance * exp(trend * month_index)
                * if(account_number = 0,
                     sample_lognormal('balance', account_key * 24 + month_index, 1.5, 0.4) - 0.7, 1)
                * if(is_flighty AND month_index >= 20, {0.15 if bank == 4 else 1.06}, 1),
                -1e6, 5e9) AS balance
        FROM (
            WITH source_rows AS (FROM account_rows)
            SELECT *, sample_party_size(party_index) * sample_lognormal(
                    'typical_balance', account_key, if(account_number = 0, 3000, 8000), 1.3)
                    AS typical_balance,
                0.002 + 0.02 * sample_normal('trend', account_key) AS trend,
                sample_uniform('is_flighty', party_index) < 0.4 AS is_flighty
            FROM ({build_account_query(bank)}))
        CROSS JOIN (
            SELECT range AS month_index,
                last_day(DATE '2025-01-01' + to_months(CAST(range AS INTEGER))) AS month_end
            FROM range(24))
        WHERE month_end >= opened_on AND (closed_on IS NULL OR month_end < closed_on)
        ORDER BY account_id, month_end"""


def build_transfer_query(scale: Scale, bank: int, source: str) -> str:
    """A few IN legs from other member banks are missing, late or reduced by a fee."""
    leg_count = f"(SELECT count(*) FROM legs_{bank})"
    return f"""
        WITH events AS (
            SELECT *, cycle_index * {CYCLE_LENGTH} + route_index AS event_index,
                if(direction = 'OUT', payee_bank, payer_bank) AS other_bank
            FROM (
                SELECT *, row_index // {leg_count} AS cycle_index,
                    row_index % {leg_count} AS leg_index
                FROM {source})
            JOIN legs_{bank} USING (leg_index)),
        payer_ranks AS (
            SELECT *, sample_zipf('payer', event_index, count_customers(payer_bank), 0.45e0)
                AS payer_rank
            FROM events),
        payee_ranks AS (
            -- Half of the transfers go to one of the payer's three regular payees at a bank.
            SELECT *, sample_zipf('payee',
                if(payer_rank IS NOT NULL AND sample_integer('regular', event_index, 6) < 3,
                   -1 - payer_rank * 3 - sample_integer('regular', event_index, 6), event_index),
                count_customers(payee_bank), if(payee_slot IS NULL, 0.75e0, 0.45e0)) AS payee_rank
            FROM payer_ranks),
        parties AS (
            SELECT *, find_party(payer_bank, payer_rank, payer_slot) AS payer_index,
                if(kind = 'own_account', payer_index,
                   find_party(payee_bank, payee_rank, payee_slot)) AS payee_index,
                if(direction = 'IN' AND other_bank NOT IN ({NON_MEMBER}, {bank}),
                   sample_uniform('defect', event_index), 1) AS defect_draw
            FROM payee_ranks),
        amounts AS (
            SELECT *, CASE kind
                WHEN 'structuring' THEN 9990 - 10 * sample_integer('amount', event_index, 130)
                WHEN 'mule_in' THEN sample_lognormal('amount', event_index, 1800, 0.7)
                WHEN 'mule_out' THEN sample_lognormal('amount', event_index, 4800, 0.5)
                ELSE sample_party_size(coalesce(payer_index, payee_index)) * sample_lognormal(
                    'amount', event_index, if(kind = 'own_account', 700, 140), 1.6)
                END AS sent_amount
            FROM parties)
        SELECT *, {bank} AS bank_id, 'TR26' || (1000000000 + event_index) AS reference,
            compute_account_id({bank}, if(direction = 'OUT', payer_index, payee_index), 0)
                AS account_id,
            compute_party_id(if(direction = 'OUT', payer_index, payee_index)) AS customer_id,
            CASE WHEN other_bank <> {NON_MEMBER}
                 THEN compute_party_id(if(direction = 'OUT', payee_index, payer_index))
            END AS counterparty_id,
            CASE WHEN kind IN ('cash_in', 'cash_out', 'structuring') THEN 'cash'
                 WHEN other_bank = {NON_MEMBER} THEN 'international'
                 WHEN sent_amount >= 15000 THEN 'rtgs'
                 WHEN kind = 'mule_in' OR sample_uniform('channel', event_index)
                     < 0.25 + 0.15 * cycle_index / {scale.cycle_count} THEN 'instant'
                 ELSE 'batch' END AS channel,
            CASE WHEN other_bank <> {NON_MEMBER} THEN {MEMBER_BICS}[other_bank]
                 WHEN kind IN ('foreign_in', 'foreign_out', 'mule_out')
                 THEN sample_skewed_element('foreign_bank', event_index, {FOREIGN_BICS})
            END AS counterparty_bic,
            DATE '2026-01-01' + CAST(
                event_index * 365 // {scale.cycle_count * CYCLE_LENGTH}
                + if(defect_draw BETWEEN 0.012 AND 0.1,
                     1 + sample_zipf('delay', event_index, 5, 1.8), 0) AS INTEGER) AS booked_on,
            clamp_value(sent_amount - if(defect_draw < 0.015, 2.5e0, 0), 0.01, 5e8) AS amount
        FROM amounts
        WHERE defect_draw >= 0.007"""


def build_card_payment_query(scale: Scale, bank: int, source: str) -> str:
    """Rows are in time order, with most payments in the daytime."""
    return f"""
        WITH draws AS (
            SELECT *, row_index * 8 + {bank} AS payment_key,
                sample_zipf('cardholder', payment_key, {count_customers(scale, bank)}, 0.35e0)
                    AS customer_rank,
                sample_zipf('merchant', payment_key, {scale.merchant_count}, 0.9e0)
                    AS merchant_index,
                sample_uniform('entry_mode', payment_key) AS mode_draw,
                sample_uniform('status', payment_key) AS status_draw,
                row_index * 365 / {count_card_payments(scale, bank)} AS elapsed_days
            FROM {source}),
        payments AS (
            SELECT *, sample_uniform('is_online', payment_key)
                    < 0.05 + 0.8 * pow(sample_uniform('online_share', merchant_index), 3)
                    AS is_online,
                2 * (elapsed_days - floor(elapsed_days)) - 1 AS day_position
            FROM draws)
        SELECT *, {bank} AS bank_id, 1 + row_index AS payment_id,
            compute_party_id(find_party({bank}, customer_rank, NULL)) AS customer_id,
            compute_party_id(merchant_index * 13) AS merchant_id,
            CASE WHEN NOT is_online THEN format_terminal_id(
                merchant_index + {scale.merchant_count} * sample_integer('terminal', payment_key,
                    1 + ({scale.terminal_count - 1} - merchant_index) // {scale.merchant_count}))
            END AS terminal_id,
            TIMESTAMP '2026-01-01' + to_minutes(CAST(
                1440 * floor(elapsed_days) + floor(1439.9 * acos(-day_position) / pi()) AS BIGINT))
                AS paid_at,
            CASE WHEN is_online THEN 'online' WHEN mode_draw < 0.68 THEN 'contactless'
                 WHEN mode_draw < 0.98 THEN 'chip' ELSE 'magstripe' END AS entry_mode,
            CASE WHEN status_draw < if(is_online, 0.05e0, 0.02e0)
                     / sqrt(1.01 - sample_uniform('decline_rate', merchant_index)) THEN 'declined'
                 WHEN status_draw > 1 - 0.04 * sample_uniform('refund_rate', merchant_index)
                 THEN 'refunded' ELSE 'settled' END AS status,
            clamp_value(
                sample_lognormal('card_amount', payment_key, 14, 1.1)
                * exp(2 * sample_uniform('ticket_size', merchant_index)), 0.01, 50000) AS amount
        FROM payments"""


def build_fraud_case_query(scale: Scale, bank: int, legs: list[Leg]) -> str:
    """Each case recomputes the card payment or outgoing transfer that it concerns."""
    outgoing_kinds = {
        index: leg.route.kind for index, leg in enumerate(legs) if leg.direction == "OUT"}
    mule_legs = [index for index, kind in outgoing_kinds.items() if kind == "mule_in"]
    other_legs = [
        index for index, kind in outgoing_kinds.items() if kind in ("ordinary", "foreign_out")]
    disputed_legs = mule_legs * 8 + other_legs[::8]
    return f"""
        WITH card_rows AS (
            SELECT source_rows.row_index AS case_index,
                sample_integer('disputed_payment', source_rows.row_index * 8 + {bank},
                    {count_card_payments(scale, bank)}) AS row_index
            FROM source_rows WHERE source_rows.row_index % 5 < 3),
        transfer_rows AS (
            SELECT source_rows.row_index AS case_index,
                sample_integer('disputed_cycle', case_index * 8 + {bank}, {scale.cycle_count})
                    * {len(legs)} + sample_element('disputed_leg', case_index, {disputed_legs})
                    AS row_index
            FROM source_rows WHERE source_rows.row_index % 5 >= 3),
        disputes AS (
            SELECT case_index, customer_id, payment_id, merchant_id, amount,
                CAST(paid_at AS DATE) AS occurred_on,
                if(is_online, 'card_not_present', sample_skewed_element(
                    'fraud_type', payment_key, ['stolen_card', 'counterfeit_card'])) AS fraud_type
            FROM ({build_card_payment_query(scale, bank, "card_rows")})
            WHERE status <> 'declined'
            UNION ALL BY NAME
            SELECT case_index, customer_id, reference AS transfer_reference,
                counterparty_id AS beneficiary_id, amount, booked_on AS occurred_on,
                sample_skewed_element('fraud_type', event_index,
                    ['impersonation', 'investment_scam', 'account_takeover']) AS fraud_type
            FROM ({build_transfer_query(scale, bank, "transfer_rows")}))
        SELECT *, {bank} AS bank_id, 1 + case_index AS case_id, amount AS loss_amount,
            case_index * 8 + {bank} AS case_key,
            occurred_on + CAST(sample_zipf('report_delay', case_key, 31, 0.8) AS INTEGER)
                AS reported_on,
            sample_element('case_status', case_key,
                ['confirmed', 'confirmed', 'confirmed', 'confirmed', 'open', 'rejected']) AS status,
            CASE WHEN status = 'confirmed'
                 THEN amount * sample_element('reimbursed', case_key, [1, 1, 1, 0.5, 0])
            END AS reimbursed_amount
        FROM disputes
        ORDER BY case_index"""


def add_bank_tables(writer: DatasetWriter, scale: Scale, bank: int, routes: list[Route]) -> None:
    organization = f"bank{bank}"
    bank_row_count = round(scale.row_count * BANK_SHARES[bank])
    account_index_count = 3 * count_customers(scale, bank)
    legs = list_legs(routes, bank)
    create_leg_table(writer, bank, legs)
    writer.add_rows(organization, "banks", [
        (bank, MEMBER_BICS[bank - 1], bank_row_count * (50 + bank * 23 % 30), bank_row_count * 2)])
    writer.add_query(organization, "accounts", build_account_query(bank), account_index_count)
    writer.add_query(organization, "balances", build_balance_query(bank), 24 * account_index_count)
    writer.add_query(organization, "transfers", build_transfer_query(scale, bank, "source_rows"),
                     scale.cycle_count * len(legs))
    writer.add_query(organization, "card_payments",
                     build_card_payment_query(scale, bank, "source_rows"),
                     count_card_payments(scale, bank))
    writer.add_query(organization, "fraud_cases", build_fraud_case_query(scale, bank, legs),
                     bank_row_count // 400)


def generate_dataset() -> None:
    parser = create_argument_parser(__doc__)
    arguments = parse_arguments(parser, MINIMUM_ROW_COUNT)
    if arguments.rows > MAXIMUM_ROW_COUNT:
        parser.error(f"--rows must be at most {MAXIMUM_ROW_COUNT}, got {arguments.rows}")
    scale = compute_scale(arguments.rows)
    routes = sample_routes(arguments.seed)
    writer = DatasetWriter(arguments, WORKLOAD_DIRECTORY)
    create_macros(writer, scale)
    writer.add_rows("public", "sectors", SECTORS)
    writer.add_rows("public", "products", PRODUCTS)
    writer.add_query("public", "terminals", build_terminal_query(), scale.terminal_count)
    writer.add_query(
        "office", "register", build_register_query(scale), scale.block_count * SLOT_COUNT)
    for bank in BANK_SHARES:
        add_bank_tables(writer, scale, bank, routes)
    writer.write_files()


if __name__ == "__main__":
    generate_dataset()
